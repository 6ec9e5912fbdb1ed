package shardproof.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Json;
import shardproof.log.Machine;
import shardproof.log.local.LocalLog;
import shardproof.rules.ShardState;
import tools.jackson.databind.JsonNode;

/**
 * One state that 0.3.0, 0.4.0 and 0.5.0 worked on in turn, with its entries and that release's own snapshot after each.
 * Each released one shard of the job {@code notes}, whose shard 3 was last borne out by 0.4.0. Besides there are an edit
 * and its undoing, an audit, a forgotten job, a restore, and a list of extra keys that other jobs' verdicts have voided.
 */
class ReplayTest {
    private static final Path KEPT = Path.of("src/test/resources/upgraded-twice.zip");

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
    void entriesAndSnapshotsGiveOneState(String release) throws IOException {
        List<byte[]> entries = entries(release);
        assertThat(entries).hasSizeGreaterThan(10);
        assertThat(upgraded(fromSnapshot(release))).isEqualTo(upgraded(replay(new Ledger(), entries)));

        List<byte[]> all = entries("0.5.0");
        assertThat(upgraded(replay(fromSnapshot(release), all.subList(entries.size(), all.size()))))
                .isEqualTo(upgraded(fromSnapshot("0.5.0")));
    }

    @Test
    void everyReleaseAndVoidStaysAndEveryVerdictIsJudgedAgain() throws IOException {
        for (Ledger ledger : List.of(fromSnapshot("0.5.0"), replay(new Ledger(), entries("0.5.0")))) {
            assertThat(ledger.jobNames()).containsExactly("extra", "late", "notes");
            assertThat(ledger.state("notes").lastReleases()).containsOnlyKeys(0, 1, 2);
            assertThat(ledger.state("late").lastReleases()).containsOnlyKeys(0);
            assertThat(ledger.state("extra").shards()).map(ShardState::verdict).containsExactly(VERIFIED, VOID);
            assertThat(ledger.state("notes").shards())
                    .allMatch(shard -> shard.verdict() == VERIFIED && shard.needsReview());
        }
    }

    @Test
    void theRevisionIsTheOneThatTheOldListingsName() throws IOException {
        JsonNode written = Json.MAPPER.readTree(read("0.5.0/snapshot.json"));

        assertThat(replay(new Ledger(), entries("0.5.0")).state("notes").revision())
                .isEqualTo(written.requiredAt("/jobs/notes/state/revision").asString());
    }

    /** All that the ledger holds after its first entry of today's format. */
    private static JsonNode upgraded(Ledger ledger) {
        ledger.apply(Ledger.encode(new Command.AdmitWorker("worker")));
        var snapshot = new ByteArrayOutputStream();
        ledger.snapshot(snapshot);
        return Json.MAPPER.readTree(snapshot.toString(UTF_8));
    }

    private static Ledger replay(Ledger ledger, List<byte[]> entries) {
        entries.forEach(ledger::apply);
        return ledger;
    }

    private static Ledger fromSnapshot(String release) throws IOException {
        Ledger ledger = new Ledger();
        ledger.restore(new ByteArrayInputStream(read(release + "/snapshot.json")));
        return ledger;
    }

    private static byte[] read(String name) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(KEPT)) {
            return Files.readAllBytes(zip.getPath(name));
        }
    }

    private List<byte[]> entries(String release) throws IOException {
        Path copy = Files.createTempDirectory(folder, release);
        for (String name : List.of("entries-0", "head")) {
            Files.write(copy.resolve(name), read(release + "/ledger/" + name));
        }
        List<byte[]> entries = new ArrayList<>();
        LocalLog.read(copy, new Machine() {
            @Override
            public byte[] apply(byte[] entry) {
                entries.add(entry);
                return entry;
            }

            @Override
            public void snapshot(OutputStream out) {
                throw new AssertionError("a reader takes no snapshot");
            }

            @Override
            public void restore(InputStream in) {
                throw new AssertionError("these logs begin with their first entry");
            }

            @Override
            public byte[] recoveryEntry(String cause) {
                throw new AssertionError("a reader appends nothing");
            }
        });
        return entries;
    }
}
