package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.KeptFiles;
import tools.jackson.databind.JsonNode;

/**
 * A state and a bundle as the launcher of each format really wrote them, with their archive, which has moved since. Shards 0
 * and 1 are released, and shard 2 has a withdrawn and an open certificate. From format 7 on, workspace 3 has been erased, and
 * an open erasure has taken workspace 4, but not yet 5. From format 8 on, workspace 1 has been topped up, and the loss of
 * workspace 7 has been accepted. From format 9 on, an erasure of workspace 6 has been withdrawn, the first acts have
 * been shelved, and there is an earlier bundle from just after the first erasure. {@code scripts/write-fixtures}
 * writes this story for a new format.
 */
@ParameterizedClass
@ValueSource(ints = {6, 7, 8, 9, 10, 11, 12, 13})
class KeptStatesTest {
    @Parameter
    private int format;

    @TempDir
    Path root;

    @BeforeEach
    void unpack() throws IOException {
        unpack("launcher-format-" + format + ".zip", root);
        // The witnesses stayed on the machine that wrote the state, and the manual has the operator give them up.
        Files.deleteIfExists(root.resolve("state/ledger/witnesses"));
    }

    static void unpack(String resource, Path root) throws IOException {
        KeptFiles.unpack(resource, root);
        Files.writeString(root.resolve("passphrase"), "seven tall ledgers");
    }

    @Test
    void theStateOwesWhatItOwed() throws IOException {
        auditsWith(state());
    }

    @Test
    void soDoesTheBundle() throws IOException {
        auditsWith("--bundle", root.resolve("bundle.zip"), "--passphrase-file", root.resolve("passphrase"));
    }

    @Test
    void theOpenErasureClosesOnceItsRowsAreGone() throws IOException {
        assumeTrue(format >= 7);
        Files.delete(Site.dataFiles(root.resolve("archive/workspace=5")).getFirst());

        // An audit of a moved archive changes nothing. A verify closes the erasure, although it misses the source.
        Result.run("verify", root.resolve("job.yaml"), "--state", root.resolve("state"))
                .expect(3);

        assertThat(findsAllRows(state()).required("erasures")).isEmpty();
    }

    @Test
    void withdrawingTheOpenErasureLeavesTheOtherActsStanding() throws IOException {
        assumeTrue(format >= 8);
        String id = findsAllRows(state()).requiredAt("/erasures/0/id").asString();

        Result.run("withdraw", "--id", id, "--reason", "a mistake", "--state", root.resolve("state"))
                .expect(0);

        assertThat(audit(state()).expect(1).json().required("shards").findValuesAsString("verdict"))
                .containsExactly("VERIFIED", "MISMATCH", "VERIFIED");
        Files.move(root.resolve("taken/workspace=4"), root.resolve("archive/workspace=4"));
        findsAllRows(state());
    }

    @Test
    void bothBundlesJoinTheStateWithoutAForkOrASecondEventForAnyAct() throws IOException {
        assumeTrue(format >= 9);

        restore("earlier.zip", "bundle.zip");

        assertHistoryHasEveryErasure();
        auditsWith(state());
    }

    @Test
    void soDoTheyAnEmptyState() throws IOException {
        assumeTrue(format >= 9);
        Files.move(root.resolve("state"), root.resolve("lost"));
        // A bundle has no selector, so the open erasure must not be half done.
        Files.delete(Site.dataFiles(root.resolve("archive/workspace=5")).getFirst());

        restore("earlier.zip", "bundle.zip", "earlier.zip");

        assertHistoryHasEveryErasure();
        auditsWith(state());
    }

    @Test
    void acceptingTheOneShardInDoubtIsEnoughEvenAfterItsOwnBundleIsRestored() {
        assumeTrue(format == 9);
        restore("bundle.zip");
        Result.run("verify", root.resolve("job.yaml"), "--state", root.resolve("state"));

        Result.run(
                        "erase",
                        root.resolve("job.yaml"),
                        "--gone",
                        "--shards=1",
                        "--reason=checked",
                        "--state",
                        root.resolve("state"))
                .expect(0);

        audit(state()).expect(0);
    }

    private void restore(String... bundles) {
        for (String bundle : bundles) {
            Result.run(
                            "restore",
                            "--bundle",
                            root.resolve(bundle),
                            "--passphrase-file",
                            root.resolve("passphrase"),
                            "--state",
                            root.resolve("state"))
                    .expect(0);
        }
    }

    private void assertHistoryHasEveryErasure() {
        JsonNode history = Result.run("history", root.resolve("job.yaml"), "--json", "--state", root.resolve("state"))
                .expect(0)
                .json();
        assertThat(history.findValuesAsString("what"))
                .filteredOn("ERASED"::equals)
                .hasSize(36);
        assertThat(history.findValuesAsString("cause"))
                .containsOnlyOnce("a trial", "the first to leave", "the wrong tenant", "lost for good");
    }

    private void auditsWith(Object... where) throws IOException {
        JsonNode whole = findsAllRows(where);
        assertThat(whole.required("shards")).hasSize(3);
        assertThat(whole.required("erasures")).hasSize(format == 6 ? 0 : 1);

        Files.delete(Site.dataFiles(root.resolve("archive/workspace=6")).getFirst());
        if (format >= 8) {
            Files.delete(root.resolve("archive/workspace=1/late.parquet"));
        }

        JsonNode damaged = audit(where).expect(1).json();
        assertThat(damaged.requiredAt("/shards/0/damaged").findValuesAsString("value"))
                .isEqualTo(format == 6 ? List.of() : List.of("6"));
        assertThat(damaged.requiredAt("/shards/1/verdict").asString()).isEqualTo(format >= 8 ? "MISMATCH" : "VERIFIED");
    }

    /** The records of format 9 look like those of two mistakes of 0.7.0, so their audit refuses until the shards are accepted. */
    private JsonNode findsAllRows(Object... where) {
        JsonNode audit = audit(where).expect(format == 9 ? 3 : 0).json();
        assertThat(audit.required("shards"))
                .filteredOn(shard -> !shard.required("verdict").asString().equals("VERIFIED"))
                .allSatisfy(shard ->
                        assertThat(shard.required("reason").asString()).startsWith("version 0.7.0 may have freed"));
        // The state's own history rules out the mistake in shard 0.
        boolean withHistory = where[0].equals("--state") && !Files.exists(root.resolve("lost"));
        assertThat(audit.required("shards").findValuesAsString("verdict"))
                .containsExactly(
                        format == 9 && !withHistory ? "REFUSED" : "VERIFIED",
                        format == 9 ? "REFUSED" : "VERIFIED",
                        "VERIFIED");
        return audit;
    }

    private Result audit(Object... where) {
        return Result.run(
                ObjectArrays.concat(new Object[] {"audit", root.resolve("job.yaml"), "--json"}, where, Object.class));
    }

    private Object[] state() {
        return new Object[] {"--state", root.resolve("state"), "--shards", "0-2"};
    }
}
