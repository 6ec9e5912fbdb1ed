package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.reconcile.Verdict;

/** No archive from before an act passes after it, and no sound flow is lost by that. */
class OutdatedRowsTest extends OnErasures {
    private static final String WIDER =
            Site.JOB.replace("body: string", "body: string, priority: int") + "defaults: {priority: 0}";

    @Test
    void aBackupFromBetweenTwoVerdictsFailsAfterAnErasure() throws Exception {
        releaseAll();
        for (int id : List.of(4, 5)) {
            writeLate(0, id);
            site.verify();
        }
        erase(tenants(3));
        site.delete(archive(3));
        passes();
        site.write(archive(3), Row.all(3));
        site.delete(archive(0) + "-5");
        fails();
    }

    @Test
    void aBaseThatTheErasureHasLeftUntouchedStaysOne() throws Exception {
        releaseAll();
        writeLate(0, 4);
        site.verify();
        erase(matching("id", 4));
        site.delete(archive(0) + "-4");
        site.delete(Site.source(0) + "-4");
        new Auditor(site).audit(List.of(0));
        assertThat(ledger().hasOpenErasures()).isFalse();
        writeLate(0, 5);
        assertThat(site.verify().shards().getFirst().topUp().baseRows()).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasedRowsThatReturnToACheckedShardFailUntilTheyGoOrAreAccepted(boolean accepted) throws Exception {
        check();
        erase(tenants(3));
        site.delete(archive(3));
        passes();
        site.write(archive(3), Row.all(3));
        fails();
        if (accepted) {
            gone(3);
            passes();
        }
        site.delete(archive(3));
        assertThat(audit().lastAudit().passed()).isEqualTo(!accepted);
    }

    @ParameterizedTest
    @CsvSource({"false, 3", "true, 3", "false, 2", "true, 2"})
    void restoredRowsAreOwedAgainAlthoughATopUpCameInBetween(boolean byTenant, int restored) throws Exception {
        releaseAll();
        passes();
        site.delete(archive(3));
        accept(byTenant);
        writeLate(0, 4);
        releaseAll();
        passes();
        site.write(archive(3), Row.range(3, 1, restored));
        accept(byTenant);
        passes();
        site.delete(archive(3));
        assertThat(damaged()).containsExactly("3 " + restored + " 0");

        site.write(Site.source(0), Row.range(0, 1, 4));
        assertThat(Site.verdicts(site.verify()).getFirst()).isNotEqualTo(Verdict.VERIFIED);
    }

    @Test
    void soAreSomeOfACheckedShard() throws Exception {
        check();
        site.delete(archive(3));
        accept(false);
        passes();
        site.write(archive(3) + "-back", Row.range(3, 1, 2));
        accept(false);
        site.write(archive(0) + "-4", Row.range(0, 4, 4));
        passes();
        site.delete(archive(0) + "-4");
        site.delete(archive(3) + "-back");
        fails();
    }

    @ParameterizedTest
    @CsvSource({"false, verified", "true, verified", "true, followed", "false, unseen", "true, unseen"})
    void anAcceptedLossBlocksNoTopUp(boolean byTenant, String late) throws Exception {
        releaseAll();
        passes();
        writeLate(3, 9);
        if (!late.equals("unseen")) {
            site.verify();
        }
        site.write(archive(3), Row.range(3, 1, 2));
        accept(byTenant);
        if (late.equals("followed")) {
            writeLate(0, 9);
        }
        site.write(Site.source(3) + "-9", List.of(Row.of(3, 9).withBody("other")));
        assertThat(Site.verdicts(site.verify()).getFirst()).isNotEqualTo(Verdict.VERIFIED);
        site.write(Site.source(3) + "-9", Row.range(3, 9, 9));
        assertThat(site.verify().shards().getFirst().topUp().baseRows()).isEqualTo(5);
        releaseAll();
        passes();
        site.delete(archive(3) + "-9");
        fails();
    }

    @Test
    void anOlderTallyCallsNoReleasedRowSurplus() throws Exception {
        releaseAll();
        passes();
        writeLate(0, 4);
        releaseAll();
        site.delete(archive(3));
        assertThat(damaged()).noneMatch(tenant -> tenant.startsWith("0 "));
    }

    @Test
    void aTenantIsAcceptedWithoutAnEarlierAudit() throws Exception {
        releaseAll();
        site.delete(archive(3));
        assertThat(ask(tenants(3), true, false).code()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void someErasedRowsOfACheckedShardAreToldFromLateOnes(boolean wider) throws Exception {
        check();
        site.verifyAs(wider ? WIDER : Site.JOB);
        erase(tenants(3));
        site.delete(archive(3));
        passes();
        site.write(archive(3) + "-late", Row.range(3, 4, 5));
        passes();
        site.write(archive(3) + "-back", Row.range(3, 1, 2));
        fails();
    }

    @Test
    void evenAfterScratchIsLost() throws Exception {
        check();
        erase(tenants(3));
        site.delete(archive(3));
        audit();
        site.delete("state/work/scratch");
        site.write(archive(3) + "-back", Row.range(3, 1, 2));
        fails();
    }

    @Test
    void anExportThatWasKeptAdmitsNoErasedRowAgain() throws Exception {
        site.verify();
        site.check(0, null);
        erase(tenants(3));
        site.delete(archive(3));
        passes();
        site.write(archive(3), Row.all(3));
        assertThat(Site.code(site.verify(), 0)).isEqualTo(Code.RELEASED_ROWS_DIFFER);
        assertThat(site.check(0, null).refusal()).isNotNull();
        fails();

        accept(false);
        site.verify();
        assertThat(site.check(0, null).refusal()).isNull();
        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasedRowsThatAreExportedAnewAreOwedOnceTheyAreAccepted(boolean byTenant) throws Exception {
        releaseAll();
        erase(tenants(3));
        site.delete(archive(3));
        passes();

        site.write(Site.source(3) + "-again", Row.all(3));
        site.write(archive(3) + "-again", Row.all(3));
        assertThat(site.verify().shards().getFirst().code()).isEqualTo(Code.RELEASED_ROWS_DIFFER);
        fails();
        accept(byTenant);
        releaseAll();

        passes();
        writeLate(3, 4);
        releaseAll();
        passes();
        site.delete(archive(3) + "-again");
        fails();
    }

    @Test
    void restoredRowsAreOwedAlthoughAnErasureIsOpen() throws Exception {
        releaseAll();
        passes();
        site.delete(archive(3));
        accept(true);
        erase(matching("body", "body 0/1", "body 1/1"));
        site.write(archive(0), Row.range(0, 2, 3));
        erase(setting(matching("id", 2), "title", null));
        site.write(archive(3), Row.all(3));
        accept(true);
        assertThat(new Auditor(site).findings()).isEqualTo(PASSED);
        site.write(archive(0), Row.all(0));
        site.delete(archive(3));
        fails();
    }

    @Test
    void anAcceptanceOutlastsAColumnThatWasAddedForAWhile() throws Exception {
        releaseAll();
        site.verifyAs(WIDER);
        site.delete(archive(3));
        accept(false);
        site.verifyAs(Site.JOB);
        passes();
        site.write(archive(0) + "-4", Row.range(0, 4, 4));
        fails();
    }

    @Test
    void redactedValuesThatReturnToACheckedShardFailAfterAnEarlierErasureToo() throws Exception {
        check();
        erase(tenants(3));
        site.delete(archive(3));
        site.verify();
        erase(setting(tenants(0), "body", null));
        site.move("archive/workspace=0", "backup");
        site.write(archive(0), Lists.transform(Row.all(0), row -> row.withBody(null)));
        passes();
        site.delete("archive/workspace=0");
        site.move("backup", "archive/workspace=0");
        fails();
    }

    @Test
    void anExportWithFurtherRowsAdmitsNoErasedRowEither() throws Exception {
        site.verify();
        site.check(0, null);
        erase(tenants(3));
        site.delete(archive(3));
        audit();
        site.write(archive(3), Row.all(3));
        for (int id : List.of(4, 5)) {
            writeLate(0, id);
            site.verify();
            fails();
        }
        accept(false);
        writeLate(0, 6);
        site.verify();
        passes();
    }

    @Test
    void aCheckedShardIsToppedUpUnderAnAddedColumn() throws Exception {
        check();
        writeLate(0, 4);
        assertThat(Site.verdicts(site.verifyAs(WIDER)).getFirst()).isEqualTo(Verdict.VERIFIED);
    }

    @Test
    void aCheckedShardIsAcceptedAgainBesideAnOpenErasure() throws Exception {
        check();
        erase(tenants(0));
        site.delete(archive(3));
        accept(false);
        site.write(archive(3), Row.all(3));
        fails();
        accept(false);
        passes(3);
    }

    @Test
    void aBundlePassesAnErasureThatALaterOneHasOvertaken() throws Exception {
        releaseAll();
        erase(tenants(0));
        erase(tenants(3));
        site.delete(archive(3));
        audit();
        var auditor = new Auditor(site);
        assertThat(auditor.findings(auditor.bundle())).isEqualTo(PASSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasureLacksTheRowsThatAnEarlierOneHasTaken(boolean withdrawn) throws Exception {
        releaseAll();
        ActRecord first = erase(matching("body", "body 0/1", "body 3/1"));
        site.write(archive(3), Row.range(3, 2, 3));
        erase(tenants(3));
        site.delete(archive(3));
        passes(1);

        if (withdrawn) {
            recorded(withdraw(first));
            fails();
            site.write(archive(3), Row.range(3, 1, 1));
        } else {
            site.write(archive(0), Row.range(0, 2, 3));
        }

        passes();
        site.write(archive(3), Row.range(3, 1, withdrawn ? 2 : 1));
        fails();
    }

    @Test
    void aTopUpWithoutAnOwedColumnDoesNotProveIt() throws Exception {
        check();
        writeLate(0, 4);
        String narrower = Site.JOB.replace(", body: string", "").replace("  path:", "  uncompared: [body]\n  path:");
        assertThat(Site.verdicts(site.verifyAs(narrower)).getFirst()).isEqualTo(Verdict.VERIFIED);
        passes();

        site.write(archive(3), Lists.transform(Row.all(3), row -> row.withBody(null)));

        fails();
    }

    @Test
    void lateRowsBesideAnAcceptanceExcuseNoRowOfAWithdrawnErasure() throws Exception {
        releaseAll();
        passes();
        ActRecord mistake = erase(tenants(3, 1));
        site.delete(archive(3));
        for (int id = 1; id <= 4; id++) {
            writeLate(6, id);
        }
        writeLate(0, 4);
        assertThat(Site.verdicts(site.verify()).getFirst()).isEqualTo(Verdict.VERIFIED);
        gone(0);
        passes(3);

        recorded(withdraw(mistake));

        fails();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOpenErasureLetsNoTopUpWithAnothersErasedRowPass(boolean erased) throws Exception {
        releaseAll();
        writeLate(6, 1);
        writeLate(0, 4);
        site.verify();
        if (erased) {
            erase(tenants(6));
            site.move("archive/workspace=6", "backup");
            audit();
        }
        erase(tenants(1));
        if (erased) {
            site.move("backup", "archive/workspace=6");
        }

        site.verify();

        assertThat(site.release(0, null).code() != null).as("refused").isEqualTo(erased);
    }

    @Test
    void aKeptSourceWithALateRowProvesNoAcceptedRow() throws Exception {
        site.verifyAndRelease();
        site.write(archive(3) + "-restored", Row.range(3, 8, 9));
        accept(false);
        site.delete(archive(3) + "-restored");
        writeLate(0, 4);

        assertThat(Site.verdicts(site.verify()).getFirst()).isNotEqualTo(Verdict.VERIFIED);
        fails();

        site.write(archive(3) + "-restored", Row.range(3, 8, 9));
        assertThat(Site.verdicts(site.verify()).getFirst()).isEqualTo(Verdict.VERIFIED);
        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAcceptanceOfManyLateRowsAdmitsOnlyTheErasedRowsThatItFinds(boolean found) throws Exception {
        site.verifyAndRelease();
        erase(tenants(3));
        site.delete(archive(3));
        passes();
        for (int id = 4; id <= 7; id++) {
            writeLate(0, id);
        }
        if (found) {
            site.write(archive(3), Row.all(3));
        }
        accept(false);

        site.write(archive(3), Row.all(3));
        writeLate(0, 8);
        site.verify();

        assertThat(site.check(0, null).refusal() == null).isEqualTo(found);
        assertThat(audit().lastAudit().passed()).isEqualTo(found);
    }

    @Test
    void aFurtherLateRowOfAnAcceptedTenantIsToppedUp() throws Exception {
        releaseAll();
        passes();
        writeLate(0, 4);
        writeLate(3, 4);
        gone(0);
        writeLate(0, 5);

        assertThat(Site.verdicts(site.verify()).getFirst()).isEqualTo(Verdict.VERIFIED);
    }

    @Test
    void aTopUpClosesNoErasureThatHasLostItsValues() throws Exception {
        topUpAroundALossOfValues();
        assertThat(audit().erasures()).hasSize(1);
        assertThat(ledger().hasOpenErasures()).isTrue();

        erase(tenants(3));
        site.delete(archive(3));
        passes();
    }

    @Test
    void thatErasureCanBeFinishedWithoutARepeat() throws Exception {
        topUpAroundALossOfValues();
        site.delete(archive(3));

        passes();
    }

    private void topUpAroundALossOfValues() throws IOException {
        releaseAll();
        erase(tenants(3));
        writeLate(0, 4);
        releaseAll();
        site.delete("state/work/scratch");
        writeLate(0, 5);
        releaseAll();
    }

    private void check() throws IOException {
        site.verify(0);
        assertThat(site.check(0, null).refusal()).isNull();
        site.delete("source/shard=0");
    }

    private void accept(boolean byTenant) {
        recorded(byTenant ? ask(tenants(3), true, false) : ask(null, true, false, 0));
    }

    private void fails() throws InterruptedException {
        assertThat(audit().shards().getFirst().verdict()).isNotEqualTo(Verdict.VERIFIED);
    }
}
