package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.ShownRisks;
import shardproof.control.Site;
import shardproof.ledger.Command;
import shardproof.ledger.VerdictCommand;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Release;

/** What {@code erase --gone} must not give up: the source's copy of lost rows, and tenants that were not named. */
class AcceptedLossTest extends OnErasures {
    private static final String ADVICE = "stop deleting the source";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceThatCanRepairALossIsReportedSoAndNotLetGo(boolean byTenant) throws Exception {
        site.verifyAndRelease();
        passes();
        site.delete(source(0));
        site.delete(archive(3));
        assertThat(Site.reason(site.verify(), 0)).contains(ADVICE);
        assertThat(Site.reason(audit(), 0)).contains(ADVICE);
        assertThat(damaged()).containsExactly("3 3 0");

        assertThat(accept(byTenant).rows()).isEqualTo(3);

        passes();
        keepsTheSource();
        assertThat(site.deletable(1)).isNotEmpty();
        site.delete(source(3));
        assertThat(site.deletable(0)).isEmpty();
    }

    @Test
    void lateRowsAreToppedUpOnceTheReleasedSourceIsGone() throws Exception {
        releaseAll();
        site.delete(archive(3));
        assertThat(Site.reason(audit(), 0)).doesNotContain(ADVICE);
        site.write(source(0) + "-9", Row.range(0, 9, 9));
        accept(false);
        passes();

        for (int late = 1; late <= 2; late++) {
            writeLate(0, 8 + late);
            site.verify();
            assertThat(site.deletable(0)).hasSize(late);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceThatWasAwayGoesOnlyUnderAWaiver(boolean byTenant) throws Exception {
        site.verifyAndRelease();
        site.move("source", "aside");
        passes();
        site.delete(archive(3));
        ActRecord loss = accept(byTenant);
        site.verify();
        assertThat(site.deletable(0)).isEmpty();

        site.move("aside", "source");

        keepsTheSource();
        var release = new Request.Check(site.job(), List.of(new Request.Claim(0, null, null)), true, false);
        assertThat(ShownRisks.waive(site::call, release, "meant")
                        .waivers()
                        .getFirst()
                        .act()
                        .obligations())
                .containsAll(loss.unproved());
        assertThat(site.deletable(0)).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aLossThatLeavesNoFewerRowsCountsToo(boolean altered, boolean byTenant) throws Exception {
        site.verifyAndRelease();
        passes();
        site.write(archive(3), altered ? Row.altered(3) : Row.range(3, 2, 5));

        ActRecord act = accept(byTenant);

        assertThat(act.exact()).isFalse();
        assertThat(act.unproved()).isNotEmpty().hasSameElementsAs(act.obligations());
        keepsTheSource();
    }

    @Test
    void soDoTheRowsThatAnOpenErasureHasTaken() throws Exception {
        site.verifyAndRelease();
        ActRecord erasure = erase(tenants(3));
        site.write(archive(3), Row.range(3, 2, 3));
        site.write("archive/workspace=0/late.parquet", Row.range(0, 9, 9));

        accept(false);
        recorded(withdraw(erasure));

        keepsTheSource();
    }

    @Test
    void aTopUpDoesNotLetItGoEither() throws Exception {
        releaseAndAcceptALoss();

        writeLate(0, 9);
        keepsTheSource();

        site.delete(source(0) + "-9");
        keepsTheSource();
    }

    @ParameterizedTest
    @CsvSource({"released,false", "released,true", "certified,true", "rewritten,true"})
    void norDoesAJobThatLeavesTheDamagedColumnOut(String first, boolean sameSource) throws Exception {
        site.verify();
        var _ = first.equals("certified") ? site.fetch(0) : site.release(0, null);
        site.write(archive(3), Row.altered(3));
        accept(false);
        if (first.equals("rewritten")) {
            site.write(source(0), Row.all(0).reversed());
            site.write(source(3), Row.all(3).reversed());
        }
        site.write("export/shard=0/part.parquet", Row.range(3, 7, 9));
        site.write("second/workspace=3/part.parquet", Row.range(3, 7, 9).reversed());
        String narrow = Site.JOB
                .replace("notes", "narrow")
                .replace(", title: string, body: string", "")
                .replace("  path:", "  uncompared: [title, body]\n  path:");

        site.verifyAs(sameSource ? narrow : narrow.replace("source/", "export/").replace("archive/", "second/"));

        assertThat(site.release(0, null).code()).isEqualTo(sameSource ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @Test
    void norDoManyLaterErasures() throws Exception {
        releaseAndAcceptALoss();

        for (int day = 0; day < 34; day++) {
            accept(false);
        }

        assertThat(ledger().custodies())
                .anyMatch(custody -> !custody.actVolumes().isEmpty());
        keepsTheSource();
    }

    @Test
    void itMayGoOnceTheRowsAreRestored() throws Exception {
        releaseAndAcceptALoss();

        site.write(archive(3), Row.all(3));
        accept(false);

        site.verify();
        assertThat(site.deletable(0)).hasSize(2);
        site.delete(archive(3));
        assertThat(audit().lastAudit().passed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void evenIfATopUpWasReleasedToo(int restored) throws Exception {
        site.verifyAndRelease();
        writeLate(0, 9);
        releaseAndAcceptALoss();
        site.write(archive(3), Row.range(3, 1, restored));
        accept(false);
        assertThat(site.verify().shards()).allMatch(shard -> shard.verdict() == Verdict.VERIFIED);
        assertThat(site.release(0, null).code()).isEqualTo(restored == 3 ? null : Code.RELEASED_ROWS_AT_RISK);
    }

    /** The archive then equals an earlier verdict's, whose source is not the one that is left. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void theSourceOfATopUpThatIsLostWholeIsKeptToo(boolean byTenant, boolean afterAnother) throws Exception {
        certifyAndRelease();
        site.delete("source");
        passes();
        if (afterAnother) {
            writeLate(0, 4);
            site.verify();
            assertThat(site.fetch(0).refusal()).isNull();
        }
        writeLate(3, 4);
        certifyAndRelease();
        site.delete(archive(3) + "-4");
        accept(byTenant);

        keepsTheSource();

        site.write(archive(3) + "-4", Row.range(3, 4, 4));
        accept(byTenant);
        site.verify();
        assertThat(site.release(0, null).refusal()).isNull();
        assertThat(site.deletable(0)).hasSize(afterAnother ? 2 : 1);
    }

    @Test
    void anEarlierVersionsVerdictAboutTheEarlierSourceDoesNotStand() throws Exception {
        certifyAndRelease();
        Decision first = site.shardState(0).decision();
        site.delete("source");
        passes();
        writeLate(3, 4);
        certifyAndRelease();
        site.delete(archive(3) + "-4");
        accept(false);
        site.verify();
        String job = site.job().name();
        var stamp = new Command.Stamp("operator", "2027-01-07T00:00:00Z");
        site.append(new VerdictCommand.Invalidate(job, List.of(0), "an earlier version decides", stamp));
        long generation = site.shardState(0).generation();
        site.append(new VerdictCommand.Decide(
                job,
                List.of(new Decision(
                        0,
                        generation,
                        Verdict.VERIFIED,
                        null,
                        null,
                        first.basis(),
                        null,
                        first.statement(),
                        Decision.READER)),
                stamp));
        assertThat(site.check(0, null).refusal()).isNull();
        site.append(new VerdictCommand.ReadReleases(
                job, List.of(new VerdictCommand.ReadRelease(0, generation, new Release.Reading(0, null)))));

        assertThat(site.check(0, null).code()).isEqualTo(Code.VERIFY_AGAIN);
        site.verify();
        assertThat(site.check(0, null).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void surplusRowsAreAcceptedBesideTheSource() throws Exception {
        site.verifyAndRelease();
        site.write("archive/workspace=0/late.parquet", Row.range(0, 9, 9));

        assertThat(accept(false).unproved()).isEmpty();

        passes();
        site.verify();
        assertThat(site.deletable(0)).hasSize(2);
    }

    @Test
    void aShardIsNotAcceptedForATenantThatHasLeftIt() throws Exception {
        certifyAndGoToTwoShards();
        site.delete(archive(3));

        assertThat(ask(null, true, false, 0).code()).isEqualTo(Code.TALLY_NEEDED);
        assertThat(audit().lastAudit().passed()).isFalse();

        recorded(ask(null, true, false, 0, 1));
        passes();
    }

    @Test
    void aTenantIsAcceptedInTheShardThatItHad() throws Exception {
        certifyAndGoToTwoShards();
        site.write(archive(3), Row.range(3, 1, 1));
        site.delete(archive(5));
        site.delete(archive(0));

        assertThat(gone(3, 5).rows()).isEqualTo(5);

        assertThat(audit().lastAudit().passed()).isFalse();
        site.write(archive(0), Row.all(0));
        passes();
        site.delete(archive(3));
        assertThat(audit().lastAudit().passed()).isFalse();
    }

    private void certifyAndRelease() {
        site.verify();
        assertThat(site.fetch(0).refusal()).isNull();
        site.verifyAndRelease();
    }

    private void releaseAndAcceptALoss() throws IOException {
        site.verifyAndRelease();
        site.delete(archive(3));
        accept(false);
    }

    private ActRecord accept(boolean byTenant) {
        return byTenant ? gone(3) : recorded(ask(null, true, false, 0));
    }

    private void keepsTheSource() {
        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);
        assertThat(List.of(site.fetch(0), site.check(0, null), site.release(0, null)))
                .map(Reply.Outcome::code)
                .containsOnly(Code.RELEASED_ROWS_AT_RISK);
    }

    private void certifyAndGoToTwoShards() throws IOException, InterruptedException {
        site.verify();
        for (int shard = 0; shard < Site.SHARDS; shard++) {
            assertThat(site.fetch(shard).refusal()).isNull();
        }
        passes();
        site.delete("source");
        site.verifyAs(Site.JOB.replace("count: 3", "count: 2"));
        passes();
    }
}
