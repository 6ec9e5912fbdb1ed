package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.certificate.ActRecord;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.job.Selection;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.AdviceRule;

/** An erasure takes exactly its rows from what the archive owes, at whatever pace they go. */
class ErasureTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void auditsPassBeforeWhileAndAfterATenantIsErased(boolean live) throws Exception {
        site.write("job.yaml", Site.JOB.replace("archive:\n", "archive:\n  live: " + live + "\n"));
        releaseAll();

        ActRecord act = erase(tenants(3));

        assertThat(List.of(act.act(), act.rows(), act.columns())).isEqualTo(List.of("erase", 3L, List.of("workspace")));
        assertThat(act.obligations())
                .containsExactly(site.status()
                        .shards()
                        .getFirst()
                        .obligations()
                        .getFirst()
                        .id());
        passes(3);
        site.write(archive(3), Row.range(3, 2, 2));
        passes(1);
        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
        site.delete(archive(3));
        passes();
        assertThat(withdraw(act).code()).isEqualTo(Code.NOTHING_OWED);
    }

    @Test
    void aLossBesideAnErasureFailsTheAuditWhichNamesItsTenant() throws Exception {
        releaseAll();
        passes();
        erase(tenants(3));
        site.write(archive(3), Row.range(3, 1, 1));
        site.write(archive(0), Row.range(0, 1, 2));
        site.write(archive(4), Row.altered(4));

        assertThat(damaged()).containsExactly("0 3 2", "4 3 3");

        site.delete(archive(3));
        assertThat(audit().erasures()).map(JobStatus.OpenErasure::rowsLeft).containsExactly(0L);
        site.write(archive(0), Row.all(0));
        site.write(archive(4), Row.all(4));
        passes();
    }

    @Test
    void aRowIsSelectedIfItEqualsOneWholeLineAndLiesBeforeTheBound() throws Exception {
        site.writeBoth(1, List.of(new Row(1, 1, null, "a"), Row.of(1, 2), Row.of(1, 3)));
        releaseAll();
        var rows = new Selection(
                List.of("title", "workspace"),
                List.of(List.of("title 1", "0"), List.of("title 2", "1"), List.of("title 3", "2"), List.of("", "1")),
                new Selection.Value("id", "3"),
                List.of());

        assertThat(erase(rows).rows()).isEqualTo(2);
        site.write(archive(0), Row.range(0, 2, 3));
        site.write(archive(1), List.of(new Row(1, 1, null, "a"), Row.of(1, 3)));
        passes();
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"", "removed at the author's own request"})
    void aRedactionGivesUpOneColumnOfItsRows(@Nullable String text) throws Exception {
        releaseAll();
        erase(setting(tenants(3), "body", text));
        site.write(archive(3), List.of(Row.of(3, 1).withBody(text), Row.of(3, 2), Row.of(3, 3)));
        passes(2);

        site.write(archive(3), List.of(Row.of(3, 2), Row.of(3, 3)));
        assertThat(damaged()).containsExactly("3 3 2");
        site.write(archive(3), List.of(new Row(3, 1, text, text), Row.of(3, 2), Row.of(3, 3)));
        assertThat(damaged()).containsExactly("3 3 3");

        site.write(archive(3), Lists.transform(Row.all(3), row -> row.withBody(text)));
        passes();
    }

    @Test
    void noSelectedValueOutlastsTheCommand() throws Exception {
        releaseAll();
        Selection rows = setting(matching("body", "body 3/2"), "body", null);
        assertThat(ask(rows, false, true).act().rows()).isEqualTo(1);
        assertThat(holding("body 3/2")).isEmpty();
        passes();
        recorded(withdraw(erase(rows)));
        assertThat(holding("body 3/2")).isEmpty();

        erase(rows);
        passes(1);
        assertThat(holding("body 3/2")).isEmpty();
        site.write(archive(3), List.of(Row.of(3, 1), Row.of(3, 2).withBody(null), Row.of(3, 3)));
        site.verify();

        assertThat(holding("body 3/2")).isEmpty();
    }

    @Test
    void anErasureIsRefusedWhileAnObligationIsUnproved() throws Exception {
        releaseAll();
        site.write(archive(3), Row.range(3, 1, 2));

        assertThat(ask(tenants(0), false, false).code()).isEqualTo(Code.RELEASED_ROWS_DIFFER);
        assertThat(ask(tenants(3), false, false).code()).isEqualTo(Code.RELEASED_ROWS_DIFFER);
        assertThat(ask(idsBefore(2), false, false).code()).isEqualTo(Code.RELEASED_ROWS_DIFFER);
        assertThat(ask(tenants(1), false, false).code()).isEqualTo(Code.RELEASED_ROWS_DIFFER);
        site.write(archive(3), Row.all(3));
        assertThat(erase(tenants(1)).rows()).isEqualTo(3);
    }

    @Test
    void aRedactionSharesNoRowWithAnotherOpenErasure() throws Exception {
        releaseAll();
        erase(setting(tenants(3), "body", null));
        erase(tenants(1));
        site.write(archive(3), Lists.transform(Row.range(3, 1, 3), row -> row.id() < 3 ? row.withBody(null) : row));

        for (Selection shared : List.of(
                tenants(3),
                matching("id", 1),
                setting(tenants(3, 4), "body", null),
                setting(idsBefore(2), "title", "x"),
                setting(tenants(1), "body", null))) {
            assertThat(ask(shared, false, true).code()).isEqualTo(Code.ERASURE_OPEN);
            assertThat(ask(shared, false, false).code()).isEqualTo(Code.ERASURE_OPEN);
        }
        erase(matching("body", "body 0/1", "body 1/1"));
        erase(setting(tenants(4), "body", "x"));

        passes(1, 3, 2, 3);
    }

    @Test
    void aWithdrawnErasureGivesUpNothing() throws Exception {
        releaseAll();
        passes();
        ActRecord mistake = erase(tenants(3));
        site.write(archive(3), Row.range(3, 1, 2));
        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);

        recorded(withdraw(mistake));

        assertThat(Site.verdicts(site.status()).getFirst()).isEqualTo(Verdict.VOID);
        assertThat(damaged()).containsExactly("3 3 2");
        assertThat(site.status().shards().getFirst().lacksReleasedRows()).isTrue();
    }

    @Test
    void aWithdrawalLeavesTheErasuresThatWereCarriedOutMeanwhile() throws Exception {
        releaseAll();
        ActRecord mistake = erase(tenants(3));
        erase(matching("body", "body 0/1"));
        site.write(archive(0), Row.range(0, 2, 3));
        passes(3);
        erase(matching("body", "body 0/2", "body 3/2"));

        recorded(withdraw(mistake));

        site.write(archive(0), Row.range(0, 3, 3));
        site.write(archive(3), List.of(Row.of(3, 1), Row.of(3, 3)));
        passes();
        site.delete(archive(3));
        assertThat(damaged()).containsExactly("3 2 0");
    }

    @Test
    void aWaveThatIsReleasedDuringAnErasureGetsItsRemainder() throws Exception {
        site.verify();
        site.deletable(0);
        assertThat(erase(tenants(4)).obligations()).isEmpty();

        site.deletable(1);
        site.delete("source/shard=1");
        site.delete(archive(4));

        passes();
    }

    @Test
    void aSourceThatIsReleasedAgainAfterAnErasureOwesNoErasedRow() throws Exception {
        site.verifyAndRelease();
        erase(tenants(3));
        site.delete(archive(3));
        site.delete(source(0));
        site.verify();

        assertThat(Certificate.parse(Envelope.claimed(site.certificate(0)))
                        .terms()
                        .has("erased"))
                .isTrue();
        assertThat(Certificate.parse(Envelope.claimed(site.certificate(1)))
                        .terms()
                        .has("erased"))
                .isFalse();
        assertThat(site.check(0, null).refusal()).isNull();
        assertThat(site.deletable(0)).containsExactly(source(3));
        passes();
        site.write(archive(0), Row.range(0, 1, 2));
        assertThat(damaged()).containsExactly("0 3 2");
    }

    @Test
    void anErasureSubtractsOnlyTheRowsThatAnObligationHas() throws Exception {
        site.verify();
        site.certificate(0);
        site.write("archive/workspace=3/later.parquet", Row.range(3, 4, 5));
        site.write("archive/workspace=0/later.parquet", Row.range(0, 4, 4));

        assertThat(erase(tenants(3)).rows()).isEqualTo(5);

        assertThat(ledger().state("notes").custody().heirs())
                .map(heir -> heir.digest().count())
                .containsExactly(3L);
        site.delete("archive/workspace=3");
        passes();
    }

    @Test
    void anErasureAppliesToEveryJobOfItsArchiveWhateverItCallsTheColumns() throws Exception {
        String early = Site.JOB.replace("notes", "early") + "range: {column: id, before: 2}\n";
        String late =
                Site.JOB.replace("title: string", "name: string").replace("  path:", "  names: {name: title}\n  path:")
                        + "range: {column: id, from: 2}\n";
        for (String job : List.of(late, early)) {
            site.write("job.yaml", job);
            assertThat(site.verifyAndRelease().shards())
                    .map(ShardStatus::released)
                    .containsOnly(true);
        }

        assertThat(erase(setting(matching("title", "title 1", "title 3"), "title", null))
                        .obligations())
                .hasSize(6);
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(
                    archive(workspace),
                    Lists.transform(
                            Row.all(workspace),
                            row -> row.id() == 2 ? row : new Row(row.workspace(), row.id(), null, row.body())));
        }

        passes(0);
        site.write("job.yaml", late);
        passes();
    }

    @Test
    void goneAcceptsOnlyTheNamedTenants() throws Exception {
        releaseAll();
        passes();
        site.delete(archive(3));
        site.write(archive(0), Row.range(0, 1, 2));
        assertThat(damaged()).containsExactly("0 3 2", "3 3 0");

        assertThat(gone(3, 4).rows()).isEqualTo(3);

        assertThat(damaged()).containsExactly("0 3 2");
        site.write(archive(0), Row.all(0));
        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
        passes();
    }

    @Test
    void withoutATallyOnlyAWholeShardCanBeAccepted() throws Exception {
        releaseAll();
        site.loseTallies();
        site.move(archive(0), archive(0) + "-compacted");
        site.delete(archive(3));
        site.write("archive/workspace=1/stray.parquet", Row.range(1, 9, 9));
        assertThat(damaged()).isEmpty();

        assertThat(ask(tenants(3), true, false).code()).isEqualTo(Code.TALLY_NEEDED);
        recorded(ask(null, true, false, 0));

        assertThat(Site.verdicts(site.verify())).containsExactly(Verdict.VERIFIED, Verdict.MISMATCH, Verdict.VERIFIED);
        recorded(ask(null, true, false, 1, 2));
        passes();
    }

    @Test
    void anArchiveThatIsNotThereIsNotAccepted() throws Exception {
        releaseAll();
        site.move("archive", "unmounted");

        assertThat(ask(null, true, false, 0).signed()).isNull();
    }

    @Test
    void aBundleCarriesRemaindersTalliesAndLists() throws Exception {
        releaseAll();
        passes();
        erase(tenants(3));
        var auditor = new Auditor(site);
        Path bundle = auditor.bundle();

        assertThat(auditor.findings(bundle)).isEqualTo(PASSED);
        site.write(archive(3), Row.range(3, 1, 1));
        assertThat(auditor.findings(bundle)).isEqualTo(PASSED);
        site.write(archive(3), Row.range(3, 4, 4));
        assertThat(auditor.findings(bundle)).startsWith("0 released-rows-differ");
        site.delete(archive(3));
        assertThat(auditor.findings(bundle)).isEqualTo(PASSED);

        site.close();
        site.delete("state");
        auditor.restore(bundle);
        site.write(archive(0), Row.altered(0));
        assertThat(damaged()).containsExactly("0 3 3");
        site.write(archive(0), Row.all(0));
        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreReopensNoErasureThatHasEnded(boolean withdrawn) throws Exception {
        releaseAll();
        ActRecord act = erase(tenants(3));
        byte[] export = site.call(new Request.Export("notes")).bytes();
        if (withdrawn) {
            recorded(withdraw(act));
        }
        site.delete(archive(3));
        site.verify();

        site.call(new Request.Import(export));

        assertThat(ledger().state("notes").custody().erasures()).isEmpty();
        assertThat(audit().lastAudit().passed()).isEqualTo(!withdrawn);
    }

    @Test
    void aListSaysThatMissingKeysMayHaveBeenErased() throws Exception {
        site.verifyAndRelease();
        erase(tenants(3));
        site.delete(archive(3));
        site.write("source/shard=0/late", Row.range(0, 9, 9));

        JobStatus listed = site.verify();

        assertThat(Site.offenders(listed, 0)).contains("missing 3/1", "missing 0/9");
        assertThat(Site.reason(listed, 0)).isEqualTo(AdviceRule.ERASED);
    }

    @Test
    void anAuditOfACopyAppliesTheErasureAndClosesNone() throws Exception {
        releaseAll();
        erase(tenants(3));
        for (int workspace : List.of(0, 1, 2, 4, 5)) {
            site.write(archive(workspace).replace("archive/", "copy/"), Row.all(workspace));
        }
        site.write("job.yaml", Site.JOB.replace("archive/", "copy/"));
        passes(0);

        site.write("job.yaml", Site.JOB);
        passes(3);
    }

    @ParameterizedTest
    @CsvSource({"3, 6", "1, 3", "0, 3"})
    void aTopUpAddsToTheOwedRowsHoweverFarTheErasureHasCome(int left, int baseRows) throws Exception {
        releaseAll();
        erase(tenants(3));
        site.write(archive(3), Row.range(3, 1, left));
        site.write(archive(0), Row.range(0, 1, 4));
        site.write("source/shard=0/late.parquet", Row.range(0, 4, 5));
        assertThat(site.verify(0).shards().getFirst().verdict()).isNotEqualTo(Verdict.VERIFIED);

        site.write(archive(0), Row.range(0, 1, 5));
        assertThat(site.verify(0).shards().getFirst().topUp().baseRows()).isEqualTo(baseRows);
        assertThat(site.deletable(0)).containsExactly("source/shard=0/late.parquet");
        site.delete("source");
        site.delete(archive(3));

        passes();
        site.write(archive(0), Row.range(0, 2, 5));
        assertThat(damaged()).containsExactly("0 5 4");
    }

    @Test
    void aTopUpKeepsNoWithdrawnErasureAlive() throws Exception {
        releaseAll();
        ActRecord mistake = erase(tenants(3));
        site.write(archive(0), Row.range(0, 1, 5));
        site.write("source/shard=0/late.parquet", Row.range(0, 4, 5));
        releaseAll();

        recorded(withdraw(mistake));

        passes();
        site.delete(archive(3));
        assertThat(damaged()).containsExactly("3 3 0");
    }

    @Test
    void theBaseOfAnUnreleasedTopUpLosesOnlyItsOwnRows() throws Exception {
        releaseAll();
        site.write("archive/workspace=3/late.parquet", Row.range(3, 4, 4));
        site.write("source/shard=0/late-3.parquet", Row.range(3, 4, 4));
        assertThat(site.verify(0).shards().getFirst().topUp()).isNotNull();
        erase(tenants(3));
        site.delete("archive/workspace=3");

        site.write("archive/workspace=0/late.parquet", Row.range(0, 4, 4));
        site.write("source/shard=0/late-0.parquet", Row.range(0, 4, 4));
        assertThat(site.verify(0).shards().getFirst().verdict()).isNotEqualTo(Verdict.VERIFIED);
        site.delete("source/shard=0/late-3.parquet");
        assertThat(site.verify(0).shards().getFirst().topUp().baseRows()).isEqualTo(3);
    }

    @Test
    void theFirstAuditDuringAnErasureCountsWhatWillBeLeft() throws Exception {
        releaseAll();
        erase(idsBefore(2));
        passes(6);
        site.delete(archive(3));

        assertThat(damaged()).containsExactly("3 2 0");
    }

    @Test
    void anAuditCountsTenantsInItsOneReadAndAgainIfTheTalliesAreLost() throws Exception {
        releaseAll();
        passes();
        assertThat(site.counter("sumTenantsTasks")).isZero();
        assertThat(holding("shardproof-tally")).hasSize(Site.SHARDS);
        site.delete("state/work/evidence");

        passes();

        site.delete(archive(3));
        assertThat(damaged()).containsExactly("3 3 0");
    }

    @Test
    void anErasureReadsOnlyTheFilesThatHaveChangedOrWhosePathsAdmitItsRows() throws Exception {
        releaseAll();
        site.write(archive(1), Row.all(1).reversed());
        long before = site.counter("filesRead");

        erase(tenants(3));

        // The changed file is scanned. The tenant's file is read twice for its sums, and once for its list.
        assertThat(site.counter("filesRead") - before).isEqualTo(4);
    }

    @Test
    void anErasureReachesAJobThatDoesNotCompareItsColumns() throws Exception {
        String narrow = Site.JOB.replace(", body: string", "").replace("  path:", "  uncompared: [body]\n  path:")
                + "range: {column: id, before: 3}\n";
        String wide = Site.JOB.replace("notes", "wide") + "range: {column: id, from: 3}\n";
        for (String job : List.of(narrow, wide)) {
            site.write("job.yaml", job);
            assertThat(site.verifyAndRelease().shards())
                    .map(ShardStatus::released)
                    .containsOnly(true);
        }

        erase(setting(matching("body", "body 0/1"), "title", null));
        site.write(archive(0), List.of(new Row(0, 1, null, "body 0/1"), Row.of(0, 2), Row.of(0, 3)));
        erase(setting(tenants(3), "body", null));

        site.write("job.yaml", narrow);
        passes(3);
        site.write(archive(3), Lists.transform(Row.all(3), row -> row.withBody(null)));
        passes(0);
        site.write("job.yaml", wide);
        passes();
    }

    @Test
    void aJobsOwnObligationIsReducedInACopyThatIsNotYetItsHome() throws Exception {
        site.verify();
        site.certificate(0);
        site.move("archive", "moved");
        site.write(source(0), Row.range(0, 1, 4));
        assertThat(Site.verdicts(site.verifyAs(Site.JOB.replace("archive/", "moved/"))))
                .startsWith(Verdict.MISMATCH);

        assertThat(erase(tenants(3)).obligations()).hasSize(1);

        site.delete("moved/workspace=3");
        passes();
    }

    @Test
    void aRowThatComesAfterAnErasureIsNotHiddenByIt() throws Exception {
        releaseAll();
        erase(tenants(3));
        site.write("archive/workspace=3/stray.parquet", Row.range(3, 9, 9));
        writeLate(0, 4);

        assertThat(Site.verdicts(site.verify()).getFirst()).isNotEqualTo(Verdict.VERIFIED);
        assertThat(new Auditor(site).findings()).startsWith("0 released-rows-differ");
    }

    @Test
    void goneKeepsAnEarlierReleaseProvedByItsTopUp() throws Exception {
        releaseAll();
        passes();
        site.write(archive(0), Row.range(0, 1, 4));
        site.write("source/shard=0/late.parquet", Row.range(0, 4, 4));
        releaseAll();
        passes();
        site.delete(archive(3));
        site.write(archive(0), Row.all(0));

        gone(3);

        assertThat(damaged()).containsExactly("0 4 3");
        site.write(archive(0), Row.range(0, 1, 4));
        passes();
    }
}
