package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.ledger.Ledger;
import shardproof.log.Machine;
import shardproof.log.local.LocalLog;
import shardproof.rules.custody.Custody;

/** An act has its whole effect although it is cut off and repeated, or comes in the middle of an audit. */
class InterruptedActTest extends OnErasures {

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepeatedWithdrawalGetsItsActAndMakesTheRemaindersOfOtherErasures(boolean keyed) throws Exception {
        ActRecord mistake = overlappedMistake(3, 0);
        Request.Withdraw plain = withdrawal(List.of(mistake.id()));
        Request<Reply.Acted> request = keyed ? new Request.Named<>("ticket", plain) : plain;

        site.move("archive", "unmounted");
        Reply.Acted first = site.call(request);
        site.move("unmounted", "archive");
        Reply.Acted second = site.call(request);

        assertThat(recorded(second)).isEqualTo(recorded(first));
        site.delete(archive(3));
        passes();
        assertThat(first.warnings()).singleElement().asString().contains("notes");
        assertThat(second.warnings()).isEmpty();
    }

    @Test
    void anAcceptanceMovesTheHomesInItsOwnEntry() throws Exception {
        releaseAll();
        site.move("archive", "moved");
        site.write("job.yaml", Site.JOB.replace("archive/", "moved/"));
        site.delete("moved/workspace=3");
        site.verify();
        String act = recorded(ask(null, true, false, 0)).id();
        var killed = new Ledger();

        LocalLog.read(site.path("state/ledger"), new Machine() {
            @Override
            public byte[] apply(byte[] entry) {
                return killed.knowsAct(act) ? entry : killed.apply(entry);
            }

            @Override
            public void snapshot(OutputStream out) {
                killed.snapshot(out);
            }

            @Override
            public void restore(InputStream in) {
                killed.restore(in);
            }

            @Override
            public byte[] recoveryEntry(String cause) {
                return killed.recoveryEntry(cause);
            }
        });

        assertThat(killed.state("notes").custody().open(0))
                .singleElement()
                .satisfies(owed -> assertThat(owed.home().path()).contains("/moved/"));
    }

    @Test
    void aRepeatedAcceptanceNamesTheLossThatTheFirstHasAccepted() throws Exception {
        releaseAll();
        assertThat(ask(null, true, false, 0).warnings()).isEmpty();
        site.delete(archive(3));
        Reply.Acted first = ask(null, true, false, 0);

        assertThat(first.warnings()).isEmpty();
        assertThat(ask(null, true, false, 0).warnings())
                .singleElement()
                .asString()
                .contains(recorded(first).id());
    }

    @ParameterizedTest
    @CsvSource({
        "false, false, false, 0 VERIFIED",
        "true, false, false, 0 VERIFIED",
        "true, true, false, 0 VERIFIED",
        "false, false, true, 0 unaccounted",
        "true, false, true, 0 released-rows-differ"
    })
    void anAuditGoesByAWithdrawalThatCameWhileItRead(boolean released, boolean detached, boolean gone, String finding)
            throws Exception {
        site.verify();
        var _ = released ? site.deletable(0) : site.certificate(0);
        ActRecord mistake = erase(tenants(0));
        erase(tenants(3));
        site.write(archive(3), Row.range(3, 1, 1));
        if (gone) {
            site.delete(archive(0));
        }
        var withdrawn = new CompletableFuture<Reply.Acted>();

        site.store.once(WatchedStore.Moment.BEFORE_READ, "archive/", 1, () -> {
            withdrawn.completeAsync(() -> withdraw(mistake), Thread::startVirtualThread);
            Site.await(() -> site.status().erasures().size() == 1);
        });

        Reply.Auditing audit = site.call(new Request.Audit(site.job(), null, List.of(0), detached));
        var status = new Request.Status(audit.job().name(), null, null, false);
        Site.await(() -> site.call(status).finishedRun() >= audit.run());

        recorded(withdrawn.get());
        JobStatus ended = site.call(status);
        assertThat(Auditor.findings(ended)).containsExactly(finding);
    }

    @ParameterizedTest
    @CsvSource({
        "archive, false, true",
        "archive, true, true",
        "archive, true, false",
        "archive/workspace=0, false, true"
    })
    void anArchiveThatIsNotMountedClosesNoErasure(String folder, boolean mountPoint, boolean released)
            throws Exception {
        site.verify();
        if (released) {
            site.deletable(0);
        }
        erase(tenants(1));
        site.delete(archive(1));
        site.move(folder, "unmounted");
        if (mountPoint) {
            Files.createDirectory(site.path(folder));
        }
        var _ = released ? audit() : site.verify();
        Files.deleteIfExists(site.path(folder));
        site.move("unmounted", folder);
        site.write(archive(1), Row.all(1));

        releaseAll();
        passes(3);
        site.delete(archive(1));
        passes();
    }

    @Test
    void norOneThatSelectsAllOfItsRows() throws Exception {
        releaseAll();
        ActRecord mistake = erase(idsBefore(100));
        site.move("archive", "unmounted");
        audit();
        site.move("unmounted", "archive");

        recorded(withdraw(mistake));
        passes();

        erase(idsBefore(100));
        site.delete("archive");
        Files.createDirectory(site.path("archive"));
        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRemainderThatAWithdrawalLeavesKeepsAnErasedTenantErased(boolean lostBefore) throws Exception {
        site.writeBoth(6, Row.all(6));
        releaseAll();
        passes();
        ActRecord mistake = erase(tenants(0));
        erase(tenants(3));
        if (lostBefore) {
            site.delete(archive(6));
        }
        recorded(withdraw(mistake));
        site.write(archive(3), Row.range(3, 1, 1));
        if (lostBefore) {
            assertThat(damaged()).isEmpty();
            assertThat(ask(tenants(6), true, false).code()).isEqualTo(Code.TALLY_NEEDED);
            recorded(ask(null, true, false, 0));
        } else {
            site.delete(archive(6));
            assertThat(damaged()).containsExactly("6 3 0");
            assertThat(gone(6).rows()).isEqualTo(3);
        }

        site.delete(archive(3));
        passes();
        site.write(archive(3), Row.all(3));
        assertThat(damaged()).containsExactly("3 0 3");
    }

    @Test
    void anErasureThatWasRecordedWithoutItsTallyGetsOneFromItsRepeat() throws Exception {
        releaseAll();
        passes();
        List<String> tallies = Lists.transform(ledger().state("notes").custody().tallies(), Custody.Counted::tally);
        for (String tally : tallies) {
            site.move("state/work/evidence/" + tally, "hidden/" + tally);
        }
        ActRecord first = erase(tenants(3));
        for (String tally : tallies) {
            site.move("hidden/" + tally, "state/work/evidence/" + tally);
        }
        assertThat(ledger().state("notes").custody().lacksTallies()).isTrue();

        assertThat(erase(tenants(3))).isEqualTo(first);

        site.delete(archive(3));
        site.delete(archive(0));
        assertThat(gone(0).rows()).isEqualTo(3);
        passes();
        site.write(archive(3), Row.all(3));
        assertThat(damaged()).containsExactly("3 0 3");
    }

    @Test
    void anOverlappingErasureIsCarriedOutBeforeTheWithdrawalIsRepeated() throws Exception {
        ActRecord mistake = overlappedMistake(3, 0);
        site.move("archive", "unmounted");
        withdraw(mistake);
        site.move("unmounted", "archive");
        site.delete(archive(3));
        withdraw(mistake);
        passes();
    }

    @Test
    void anAuditPassesNothingOnAnErasureThatWasWithdrawnAfterItsReads() throws Exception {
        releaseAll();
        passes();
        ActRecord mistake = erase(tenants(3));
        site.delete(archive(3));
        site.store.once(
                WatchedStore.Moment.AFTER_READ,
                "archive/",
                1,
                () -> site.store.once(
                        WatchedStore.Moment.BEFORE_LISTING, "archive/", 2, () -> recorded(withdraw(mistake))));

        assertThat(new Auditor(site).findings()).contains("0 try-again");

        assertThat(damaged()).containsExactly("3 3 0");
    }

    @Test
    void theValuesOfAnErasureThatTheLedgerHasForgottenAreDeleted() throws Exception {
        releaseAll();
        site.write("state/work/scratch/5e1ec7025e1ec7020123456789abcdef/0/selection", "forgotten value");

        erase(tenants(1));

        assertThat(holding("forgotten value")).isEmpty();
    }

    /** A deletion that had begun when that of tenant 3 was announced, and whose row has been put back. */
    private ActRecord overlappedMistake(Object... tenants) throws IOException {
        releaseAll();
        ActRecord mistake = erase(tenants(tenants));
        site.write(archive(0), Row.range(0, 2, 3));
        erase(tenants(3));
        site.write(archive(0), Row.all(0));
        return mistake;
    }

    private static Request.Withdraw withdrawal(List<String> ids) {
        return new Request.Withdraw(null, List.of(), ids, "a mistake", false);
    }
}
