package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
import shardproof.common.KnownBug;
import shardproof.ledger.Command;
import shardproof.ledger.ErasureCommand;

/** An act has its whole effect although it is cut off and repeated, or comes in the middle of an audit. */
class InterruptedActTest extends OnErasures {
    @ParameterizedTest
    @CsvSource({"1, 3", "1, 1", "2, 3"})
    void anErasureIsWithdrawnOnlyWithThoseThatRepeatedItAfterItsValuesWereLost(int repeats, int rowsLeft)
            throws Exception {
        releaseAll();
        List<String> ids = new ArrayList<>(List.of(erase(tenants(3)).id()));
        site.write(archive(3), Row.range(3, 1, rowsLeft));
        for (int repeat = 0; repeat < repeats; repeat++) {
            site.delete("state/work/scratch");
            ids.add(erase(tenants(3)).id());
        }
        recorded(withdraw(erase(tenants(4))));

        for (String id : ids) {
            Reply.Acted alone = site.call(withdrawal(List.of(id)));
            assertThat(alone.code()).isEqualTo(Code.ERASURE_OPEN);
            assertThat(alone.refusal()).contains(ids);
        }
        recorded(site.call(withdrawal(ids)));

        site.write(archive(3), Row.all(3));
        passes();
        site.delete(archive(3));
        assertThat(damaged()).containsExactly("3 3 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneWithoutACheckByteAsVersion070LeftIt(boolean besideAnother) throws Exception {
        releaseAll();
        String first = erase(tenants(3)).id();
        site.append(new ErasureCommand.Subtract(
                ledger().fence().obligations(),
                null,
                null,
                List.of(),
                List.of(),
                Set.of(),
                Set.of(first),
                List.of(),
                new Command.Stamp("test", "2027-01-01T00:00:00Z")));
        site.delete("state/work/scratch");
        recorded(withdraw(erase(tenants(4))));
        List<String> tied = new ArrayList<>(List.of(first));
        if (besideAnother) {
            // Nothing tells it from a repeat.
            tied.add(erase(tenants(0)).id());
        }
        ActRecord repeat = erase(tenants(3));
        tied.addFirst(repeat.id());

        assertThat(withdraw(repeat).code()).isEqualTo(Code.ERASURE_OPEN);
        recorded(site.call(withdrawal(tied)));
        passes();
    }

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
        String folder = ledger().state("notes")
                .custody()
                .erasure(mistake.id())
                .selector()
                .folder();
        var selector = site.filesBelow("state/work/scratch/" + folder).getFirst();
        site.store.once(WatchedStore.Moment.BEFORE_READ, "archive/", 1, () -> {
            withdrawn.completeAsync(() -> withdraw(mistake), Thread::startVirtualThread);
            Site.await(() -> !Files.exists(selector));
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
        site.move("state/work/evidence", "hidden");
        ActRecord first = erase(tenants(3));
        site.delete("state/work/evidence");
        site.move("hidden", "state/work/evidence");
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
    void aWithdrawalNamesTheErasureThatItRepeatedIfThatHasClosed() throws Exception {
        releaseAll();
        String first = erase(tenants(3)).id();
        site.delete("state/work/scratch");
        ActRecord repeat = erase(tenants(3));
        site.append(new ErasureCommand.CloseErasures(List.of(first), List.of()));

        assertThat(withdraw(repeat).warnings()).singleElement().asString().contains(first);

        recorded(ask(null, true, false, 0));
        passes();
        site.delete(archive(3));
        assertThat(damaged()).containsExactly("3 3 0");
    }

    @Test
    void anOverlappingErasureIsCarriedOutBeforeTheWithdrawalIsRepeated() throws Exception {
        ActRecord mistake = overlappedMistake(3);
        site.move("archive", "unmounted");
        withdraw(mistake);
        site.move("unmounted", "archive");
        site.delete(archive(3));
        withdraw(mistake);
        passes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletionExcusesNoValueOfAWithdrawnRedaction(boolean covers) throws Exception {
        recorded(withdraw(covers ? overlappedMistake(3) : overlappedMistake(3, 0)));
        passes(3);
        int redacted = covers ? 3 : 0;
        if (covers) {
            recorded(site.call(withdrawal(List.of(
                    ledger().state("notes").custody().erasures().getFirst().id()))));
        } else {
            site.delete(archive(3));
        }

        site.write(archive(redacted), Lists.transform(Row.all(redacted), row -> row.withBody(null)));
        assertThat(audit().lastAudit().passed()).isFalse();

        site.write(archive(redacted), Row.all(redacted));
        passes();
    }

    @Test
    @KnownBug(
            "no digest says what is owed once a deletion has taken some rows of a begun redaction, and that is withdrawn")
    void aDeletionOfSomeRedactedRowsIsCarriedOutBeforeTheWithdrawal() throws Exception {
        deleteSomeAndWithdraw();

        passes();
    }

    @Test
    void thatShardPassesOnceItIsAccepted() throws Exception {
        deleteSomeAndWithdraw();

        recorded(ask(null, true, false, 0));

        passes();
    }

    private void deleteSomeAndWithdraw() throws IOException {
        ActRecord mistake = overlappedMistake(3, 0);
        site.delete(archive(3));
        recorded(withdraw(mistake));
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theValuesOfAnErasureThatTheLedgerHasForgottenAreDeleted(boolean restored) throws Exception {
        Path older = forgetAnErasure().getFirst();

        if (restored) {
            new Auditor(site).restore(older);
            site.verify();
            backdateForgottenValues(Duration.ofDays(6));
            site.verify();
            assertThat(holding("forgotten value")).hasSize(1);
            backdateForgottenValues(Duration.ofDays(7));
            site.verify();
        } else {
            erase(tenants(1));
        }

        assertThat(holding("forgotten value")).isEmpty();
        assertThat(holding("still open")).hasSize(1);
    }

    @Test
    void butNotBeforeANewerBundleHasBroughtItBack() throws Exception {
        for (Path bundle : forgetAnErasure()) {
            new Auditor(site).restore(bundle);
            audit();
        }

        passes(1, 1);
        assertThat(notesOfForgottenValues()).isEmpty();
    }

    /** Rolls the ledger back to between two erasures, and returns a bundle from after each. */
    private List<Path> forgetAnErasure() throws Exception {
        releaseAll();
        erase(matching("body", "body 0/1", "still open"));
        Path older = Files.move(new Auditor(site).bundle(), site.path("older.zip"));
        site.close();
        for (Path file : site.filesBelow("state/ledger")) {
            site.write("backup/" + file.getFileName(), Files.readAllBytes(file));
        }
        erase(matching("body", "body 3/1", "forgotten value"));
        Path newer = new Auditor(site).bundle();
        site.close();
        site.delete("state/ledger");
        site.move("backup", "state/ledger");
        assertThat(holding("forgotten value")).hasSize(1);
        return List.of(older, newer);
    }

    private void backdateForgottenValues(Duration age) throws IOException {
        assertThat(notesOfForgottenValues()).hasSize(1);
        Path note = notesOfForgottenValues().getFirst();
        Files.move(
                note,
                note.resolveSibling("forgotten-" + Instant.now().minus(age).getEpochSecond()));
    }

    private List<Path> notesOfForgottenValues() throws IOException {
        return site.filesBelow("state/work/scratch").stream()
                .filter(file -> file.getFileName().toString().startsWith("forgotten-"))
                .toList();
    }

    /** A redaction that had begun when its rows' deletion was announced, and whose value has been put back. */
    private ActRecord overlappedMistake(Object... redacted) throws IOException {
        releaseAll();
        ActRecord mistake = erase(setting(tenants(redacted), "body", null));
        site.write(
                archive(3),
                Row.all(3).stream()
                        .map(row -> row.id() == 1 ? row.withBody(null) : row)
                        .toList());
        erase(tenants(3));
        site.write(archive(3), Row.all(3));
        return mistake;
    }

    private static Request.Withdraw withdrawal(List<String> ids) {
        return new Request.Withdraw(null, List.of(), ids, "a mistake", false);
    }
}
