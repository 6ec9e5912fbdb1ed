package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.certificate.ActRecord;
import shardproof.common.BadInputException;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.SiteActs;
import shardproof.reconcile.Verdict;

/** A ledger and a bundle know different parts of a job's acts. */
class RestoredActsTest extends OnRestores {
    private static final List<String> FIRST_DIFFERS = List.of("0 released-rows-differ", "1 VERIFIED", "2 VERIFIED");

    @Test
    void aWithdrawalCountsAlthoughTheOlderLedgerHasClosedItsErasure() throws Exception {
        site.verifyAndRelease();
        ActRecord mistake = erase(tenants(3));
        var backup = new Backup("state");
        site.delete(archive(3));
        recorded(withdraw(mistake));
        Path latest = bundle();
        backup.putBack();
        passes();

        restore(latest);

        site.verify();
        assertThat(site.release(0, null).refusal()).isNotNull();
        assertThat(findings()).isEqualTo(FIRST_DIFFERS);
        site.write(archive(3), Row.all(3));
        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itAlsoCountsForAnotherJobThatSharedTheErasure(boolean closed) throws Exception {
        String twin = Site.JOB.replace("name: notes", "name: twin");
        site.verifyAs(twin);
        site.deletable(0);
        site.verifyAs(Site.JOB);
        site.deletable(1);
        ActRecord mistake = erase(tenants(3));
        var backup = new Backup("state");
        site.delete(archive(3));
        recorded(withdraw(mistake));
        Path latest = bundle();
        backup.putBack();
        for (String job : closed ? List.of(Site.JOB, twin) : List.<String>of()) {
            site.write("job.yaml", job);
            audit();
        }
        assertThat(ledger().hasOpenErasures()).isNotEqualTo(closed);

        restore(latest);

        site.write("job.yaml", twin);
        assertThat(findings()).contains("0 released-rows-differ");
        site.write(archive(3), Row.all(3));
        assertThat(findings()).contains("0 VERIFIED");
    }

    @Test
    void aSecondWithdrawalOfOneErasureUndoesNoOther() throws Exception {
        String twin = Site.JOB.replace("name: notes", "name: twin");
        site.verifyAs(twin);
        site.deletable(0);
        site.verifyAs(Site.JOB);
        site.deletable(1);
        erase(tenants(0));
        site.delete(archive(0));
        for (String job : List.of(twin, Site.JOB)) {
            site.write("job.yaml", job);
            audit();
        }
        ActRecord mistake = erase(tenants(3));
        var backup = new Backup("state");
        recorded(withdraw(mistake));
        Path latest = bundle();
        backup.putBack();
        recorded(withdraw(mistake));

        restore(latest);

        site.write("job.yaml", twin);
        assertThat(findings()).contains("0 VERIFIED");
    }

    @Test
    void aLossThatWasMendedIsNotAcceptedAgain() throws Exception {
        releaseAll();
        passes();
        site.delete(archive(3));
        gone(3);
        var backup = new Backup("state");
        site.write(archive(3), Row.all(3));
        gone(3);
        Path latest = bundle();
        backup.putBack();

        restore(latest);

        passes();
        site.delete(archive(3));
        assertThat(findings()).isEqualTo(FIRST_DIFFERS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOlderBundleBesideTheLatestLetsNoErasedRowBack(boolean latestFirst) throws Exception {
        releaseAll();
        eraseAndDelete(3);
        Path older = bundle();
        eraseAndDelete(0);
        Path latest = bundle();
        loseTheState();

        restore(latestFirst ? latest : older, latestFirst ? older : latest);

        passes();
        site.write(archive(0), Row.all(0));
        assertThat(findings()).isEqualTo(FIRST_DIFFERS);
    }

    @Test
    void erasuresOfBothSidesStandIfTheyConcernOtherShards() throws Exception {
        releaseAll();
        var backup = new Backup("state");
        eraseAndDelete(3);
        Path latest = bundle();
        backup.putBack();
        site.write(archive(3), Row.all(3));
        erase(tenants(4));
        site.delete(archive(3));
        site.delete(archive(4));

        restore(latest);

        passes();
        site.write(archive(3), Row.all(3));
        assertThat(findings()).isEqualTo(FIRST_DIFFERS);
    }

    @Test
    void aShardWithAnErasureOfEachSidePassesNothingUntilItIsAccepted() throws Exception {
        releaseAll();
        var state = new Backup("state");
        var whole = new Backup("archive");
        eraseAndDelete(3);
        var withoutThree = new Backup("archive");
        Path latest = bundle();
        state.putBack();
        whole.putBack();
        eraseAndDelete(0);

        assertThatThrownBy(() -> restore(latest))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("erase JOB --gone --shards 0 --reason TEXT`");

        for (Backup archive : List.of(new Backup("archive"), whole, withoutThree)) {
            archive.putBack();
            assertThat(findings()).isEqualTo(FIRST_DIFFERS);
        }
        site.delete(archive(0));
        recorded(ask(null, true, false, 0));
        restore(latest);
        passes();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aWithdrawalVoidsTheVerdictsOfANewLedgerWhateverTheirGenerations(int repairs) throws Exception {
        for (int repair = 0; repair < repairs; repair++) {
            site.verify();
            site.write(archive(0), repair % 2 == 0 ? Row.all(0).reversed() : Row.all(0));
        }
        site.verifyAndRelease();
        ActRecord mistake = erase(tenants(3, 4));
        Path latest = bundle();
        loseTheState();
        restore(latest);
        site.delete(archive(3));
        assertThat(Site.verdicts(site.verify())).containsOnly(Verdict.VERIFIED);

        recorded(withdraw(mistake));

        assertThat(site.release(0, null).refusal()).isNotNull();
    }

    @Test
    void aCertificateFromBeforeTheRestoreAdmitsNoErasedRow() throws Exception {
        site.verifyAndRelease();
        eraseAndDelete(3);
        Path latest = bundle();
        loseTheState();
        site.write(archive(3), Row.all(3));
        site.verify();
        site.certificate(0);

        restore(latest);

        assertThat(findings()).isEqualTo(FIRST_DIFFERS);
        site.delete(archive(3));
        SiteActs.withdraw(site, "notes", 0);
        passes();
    }

    /** Each day a tenant's rows arrive in shard 0. Those of the second day are checked, and then lost on both sides. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVerdictOfAReusedGenerationProvesNoRowThatItLacks(boolean verifiedFirst) throws Exception {
        site.verify();
        site.deletable(1);
        site.certificate(0);
        var backup = new Backup("state");
        for (int tenant = 6; tenant <= 21; tenant += 3) {
            site.writeBoth(tenant, Row.all(tenant));
            site.verify();
            assertThat(tenant > 6 || site.check(0, null).refusal() == null).isTrue();
        }
        Path latest = bundle();
        backup.putBack();
        site.delete(Site.source(6));
        site.delete(archive(6));
        if (verifiedFirst) {
            site.verify();
        }

        restore(latest);

        for (int tenant : List.of(30, 33)) {
            site.writeBoth(tenant, Row.all(tenant));
            site.verify();
            assertThat(findings()).contains("0 unaccounted");
        }
        site.write(archive(6), Row.all(6));
        assertThat(findings()).contains("0 VERIFIED");
    }

    private void eraseAndDelete(int tenant) throws Exception {
        erase(tenants(tenant));
        site.delete(archive(tenant));
        passes();
    }
}
