package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.rules.Terms;
import shardproof.workstore.MemoryStore;

/**
 * A state as 0.3.0 wrote it. Shard 0 was released and deleted, and then the map gained an entry; shard 1 is released, and
 * shard 2 only VERIFIED.
 */
class OldVerdictTest extends OnSite {
    private static final Path KEPT = Path.of("src/test/resources/format-2-0.3.0");
    private static final String INPUT = "s3://example/";

    private final MemoryStore store = new MemoryStore();
    private LocalService service;

    @BeforeEach
    void openTheState() throws IOException {
        for (String name : List.of("job.yaml", "map.csv", "ledger/entries-0", "ledger/head")) {
            site.write(name.replace("ledger", "state/ledger"), Files.readAllBytes(KEPT.resolve(name)));
        }
        try (Stream<Path> evidence = Files.list(KEPT.resolve("evidence"))) {
            for (Path file : evidence.toList()) {
                store.objects.put(
                        LocalService.workFolder(site.path("state")) + "evidence/" + file.getFileName(),
                        Files.readAllBytes(file));
            }
        }
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            put(archive(workspace), Row.all(workspace));
            put(source(workspace), Row.all(workspace));
        }
        store.objects.keySet().removeIf(path -> path.contains("/shard=0/"));
        service = LocalService.open(site.path("state"), store, 2);
        site.use(service);
    }

    @AfterEach
    void closeTheState() throws IOException {
        service.close();
    }

    @Test
    void aCertificatePassesOnlyOnceVerifyHasHeldItsFilesToTodaysRules() throws IOException {
        assertThat(verdicts(site.status())).containsOnly(VERIFIED);
        assertThat(site.check(2, certificate(2)).code()).isEqualTo(Code.VERIFY_AGAIN);
        assertThat(site.release(1, certificate(1)).code()).isEqualTo(Code.VERIFY_AGAIN);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        assertThat(site.release(1, certificate(1)).refusal()).isNull();
        assertThat(site.release(2, certificate(2)).refusal()).isNull();
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
    }

    @Test
    void aVerdictThatTodaysRulesRefuseIsVoid() throws IOException {
        put("source/_temporary/0/task", List.of());

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, VERIFIED, REFUSED);
        assertThat(site.check(2, certificate(2)).code()).isEqualTo(Code.CERTIFICATE_VOID);
    }

    @Test
    void soIsOneWhoseFilesNowGiveOtherRows() throws IOException {
        put(source(2), Row.altered(2));

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, VERIFIED, MISMATCH);
    }

    @Test
    void aReleaseGetsItsTermsAsFarAsItsCertificateProvesThem() throws IOException {
        Ledger restored = new Ledger();
        restored.restore(new ByteArrayInputStream(Files.readAllBytes(KEPT.resolve("snapshot.json"))));
        Ledger replayed = new Ledger();
        LocalLog.read(site.path("state/ledger"), replayed);

        JobState state = restored.state("notes");
        assertThat(replayed.state("notes").shards()).isEqualTo(state.shards());
        assertThat(state.shard(1).release().terms())
                .isEqualTo(Terms.of(site.job(), state.context().slots()).withFormerMeanings(true));
        assertThat(state.shard(0).release().terms())
                .isEqualTo(state.shard(1).release().terms().withPlacing(null));
        assertThat(state.custody()).isEqualTo(replayed.state("notes").custody());
    }

    @Test
    void aVerifiedShowsWhereTheRowsOfAnOlderReleaseBelong() throws IOException {
        site.verify();
        site.write("map.csv", Files.readString(KEPT.resolve("map.csv")).replace("3,0", "3,2"));

        assertThatThrownBy(site::verify).isInstanceOf(BadInputException.class).hasMessageContaining("shard 0");
    }

    /** 0.3.0 read the number by which DuckDB stores an infinite date as a finite one, and released it so. */
    @Test
    void anOldReleaseStillAuditsThoughOneOfItsValuesNowMeansSomethingElse() throws IOException {
        site.write("job.yaml", Files.readAllBytes(KEPT.resolve("infinity/job.yaml")));
        store.objects.put(
                INPUT + "dates/part",
                new TestFile(
                                TestColumn.longs("id", 1L),
                                TestColumn.ints("day", Integer.MAX_VALUE).as(ConvertedType.DATE))
                        .bytes());

        site.call(new Request.Import(Files.readAllBytes(KEPT.resolve("infinity/export.json"))));

        assertThat(verdicts(site.audit())).containsExactly(VERIFIED);
    }

    private static String certificate(int shard) throws IOException {
        return Files.readString(KEPT.resolve("certificate-" + shard + ".json"));
    }

    private void put(String name, List<Row> rows) {
        store.objects.put(INPUT + name, Row.file(rows).bytes());
    }
}
