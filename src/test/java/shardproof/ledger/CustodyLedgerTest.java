package shardproof.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static shardproof.ledger.TestLedger.FILES;
import static shardproof.ledger.TestLedger.STAMP;
import static shardproof.ledger.TestLedger.job;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;
import static shardproof.rules.custody.Obligation.Kind.CERTIFICATE;
import static shardproof.rules.custody.Obligation.Kind.CHECK;
import static shardproof.rules.custody.Obligation.Kind.RELEASE;
import static shardproof.rules.custody.Obligation.State.BLANK;
import static shardproof.rules.custody.Obligation.State.PROVED;
import static shardproof.rules.custody.Obligation.State.RETIRED;
import static shardproof.rules.custody.Obligation.State.UNPROVED;
import static shardproof.rules.custody.Obligation.State.WITHDRAWN;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Event;
import shardproof.common.BadInputException;
import shardproof.common.Sha256;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.Provable;
import shardproof.task.JobContext;

class CustodyLedgerTest {
    private static final String NAME = "notes";
    private static final Digest MORE = new Digest(2, 5, 5);

    private final TestLedger test = new TestLedger();

    @BeforeEach
    void verifyTwoShards() {
        test.submit(job(NAME, 3, 10));
        test.decide(NAME, 0, VERIFIED);
        test.decide(NAME, 1, VERIFIED);
    }

    @Test
    void aRepeatAddsNoObligationWhileTheFirstIsOpen() {
        Obligation first = test.owe(NAME, 0, CERTIFICATE);
        test.owe(NAME, 0, CERTIFICATE);
        test.owe(NAME, 0, RELEASE);
        test.owe(NAME, 0, RELEASE);
        assertThat(custody().obligations()).map(Obligation::kind).containsExactly(CERTIFICATE, RELEASE);
        assertThat(state().shard(0).releases()).hasSize(1);

        end(Act.Type.WITHDRAW, first);
        test.owe(NAME, 0, CERTIFICATE);
        assertThat(custody().obligations()).map(Obligation::state).containsExactly(WITHDRAWN, PROVED, PROVED);
    }

    @Test
    void theGateRecordsNothingThatAnotherObligationOrListHasOvertaken() {
        test.submit(job("other", 2, 10));
        test.decide("other", 0, VERIFIED);

        Command beforeObligation = test.owing(NAME, 0, RELEASE);
        test.owe("other", 0, CERTIFICATE);
        assertThat(test.apply(beforeObligation).shards()).isEmpty();

        Command beforeList = test.owing(NAME, 0, RELEASE);
        test.decide("other", 1, MISMATCH);
        assertThat(test.apply(beforeList).shards()).isEmpty();

        Command beforeMove = test.owing(NAME, 0, RELEASE);
        test.submit(moved(job("other", 2, 10), "/elsewhere/"));
        test.decide("other", 0, VERIFIED);
        assertThat(test.apply(beforeMove).shards()).isEmpty();

        assertThat(custody()).isEqualTo(Custody.NONE);
        assertThat(state().lastReleases()).isEmpty();
        assertThat(test.apply(test.owing(NAME, 0, RELEASE)).shards()).containsExactly(0);
    }

    @Test
    void theGateRecordsNothingAfterAVoidADoubtOrARevocation() {
        Command voided = test.owing(NAME, 0, CHECK);
        Command later = test.owing(NAME, 1, CHECK);
        invalidate(0);
        assertThat(test.apply(voided).applied()).isFalse();

        test.apply(new ListingCommand.Doubt(NAME, "a: 403"));
        assertThat(test.apply(later).applied()).isFalse();

        test.apply(new ListingCommand.Resolve(NAME, state().doubts()));
        test.apply(new Command.Revoke(STAMP.by(), STAMP));
        assertThat(test.apply(later).applied()).isFalse();
        assertThat(custody()).isEqualTo(Custody.NONE);
    }

    @Test
    void aListThatAnObligationHasOvertakenIsDropped() {
        long before = test.ledger.fence().obligations();
        test.owe(NAME, 0, CERTIFICATE);
        List<Decision> list = List.of(test.decision(NAME, 2, MISMATCH));

        assertThat(test.apply(new VerdictCommand.Decide(NAME, list, STAMP, null, before, Map.of()))
                        .applied())
                .isFalse();
        assertThat(test.apply(new VerdictCommand.Decide(NAME, list, STAMP, null, before + 1, Map.of()))
                        .applied())
                .isTrue();
    }

    @Test
    void aVerdictOnOtherRowsStandsInOnlyWhereTheLeaderHasProvedThat() {
        Obligation held = test.owe(NAME, 0, CHECK);
        Obligation lost = test.owe(NAME, 1, CHECK);

        verify(0, MORE, held.id());
        verify(1, MORE);

        assertThat(custody().lineage(held)).map(Provable::digest).containsExactly(FILES, MORE);
        assertThat(custody().lineage(lost)).containsExactly(lost);
        assertThat(custody().open()).hasSize(2);
    }

    @Test
    void aVerdictOnTheSameRowsMovesTheirHome() {
        Obligation owed = test.owe(NAME, 0, CHECK);
        Obligation other = test.owe(NAME, 1, CHECK);
        test.apply(new CustodyCommand.Prove(NAME, state().revision(), Proofs.ofStates(Set.of(), Set.of(owed.id()))));
        assertThat(custody().find(owed.id()).state()).isEqualTo(UNPROVED);

        test.submit(moved(state().job(), "/elsewhere/"));
        verify(0, FILES);
        verify(1, MORE);

        assertThat(custody().obligations())
                .extracting(Obligation::state, each -> each.home().path())
                .containsExactly(
                        tuple(PROVED, "/elsewhere/"), tuple(PROVED, other.home().path()));
    }

    @Test
    void noVerdictMovesAHomeIntoAReleasedSource() {
        Obligation owed = test.owe(NAME, 0, RELEASE);
        Job.Source later = new Job.Source("/later/{shard}/", null, null);

        test.submit(moved(state().job().withSources(List.of(later, later, later)), "/source/"));
        verify(0, FILES);

        assertThat(custody().find(owed.id()).home()).isEqualTo(owed.home());
    }

    @Test
    void anActEndsAllThatItNamesOrNothing() {
        Obligation check = test.owe(NAME, 0, CHECK);
        Obligation release = test.owe(NAME, 1, RELEASE);

        assertThat(end(Act.Type.WITHDRAW, check, release).applied()).isFalse();
        assertThat(custody().open()).hasSize(2);

        assertThat(end(Act.Type.WITHDRAW, check).applied()).isTrue();
        assertThat(end(Act.Type.RETIRE, check, release).applied()).isFalse();
        assertThat(end(Act.Type.RETIRE, release).applied()).isTrue();
        assertThat(custody().obligations())
                .extracting(Obligation::state, Obligation::covers)
                .containsExactly(tuple(WITHDRAWN, false), tuple(RETIRED, true));
        assertThat(test.ledger.history(NAME)).map(Event::what).containsSubsequence("WITHDRAWN", "RETIRED");
    }

    @Test
    void aRetiredReleaseBindsNeitherItsVerdictNorTheJob() {
        Obligation release = test.owe(NAME, 1, RELEASE);
        Release documents = state().shard(1).release();
        assertThatThrownBy(() -> test.submit(job(NAME, 1, 10))).isInstanceOf(BadInputException.class);

        end(Act.Type.RETIRE, release);

        assertThat(test.verdict(NAME, 1)).isEqualTo(VOID);
        assertThat(test.verdict(NAME, 0)).isEqualTo(VERIFIED);
        assertThat(custody().shelvedReleases()).containsExactly(documents);
        assertThat(test.submit(job(NAME, 1, 10)).lastReleases()).isEmpty();
    }

    @Test
    void aWaiverHoldsForItsVerdictAlone() {
        CustodyCommand.Owe plain = test.owing(NAME, 0, CHECK);
        String certificate = state().shard(0).statement();
        var waiver = new Act(
                "w",
                Act.Type.WAIVE,
                NAME,
                "ann",
                STAMP.at(),
                "why",
                List.of(),
                List.of(Sha256.hex(certificate)),
                "",
                null);

        test.apply(new CustodyCommand.Owe(NAME, plain.shards(), plain.fence(), STAMP, waiver, Proofs.NONE, List.of()));
        verify(0, FILES);

        assertThat(custody().waivers().anyFor(certificate)).isTrue();
        assertThat(custody().waivers().anyFor(state().shard(0).statement())).isFalse();
    }

    @Test
    void aForgottenJobLeavesItsCoversAndItsOpenCertificates() {
        Obligation withdrawn = test.owe(NAME, 0, CERTIFICATE);
        Obligation open = test.owe(NAME, 1, CERTIFICATE);
        Obligation release = test.owe(NAME, 1, RELEASE);
        var forget = new Command.Remove(NAME, act(Act.Type.WITHDRAW, withdrawn));
        assertThatThrownBy(() -> test.apply(forget)).isInstanceOf(BadInputException.class);
        assertThat(custody().open()).hasSize(3);

        end(Act.Type.RETIRE, release);
        test.apply(forget);

        assertThat(test.ledger.custodies().getLast().obligations())
                .extracting(Obligation::id, Obligation::state)
                .containsExactly(tuple(open.id(), PROVED), tuple(release.id(), RETIRED));
        assertThat(end(Act.Type.WITHDRAW, open).applied()).isTrue();
        assertThat(test.ledger.custodies().getLast().open()).isEmpty();
    }

    @Test
    void aRecoveryGivesABlankToEachUnreleasedShardNowAndLater() {
        test.owe(NAME, 0, RELEASE);

        test.apply(new Command.Recover("from a backup", STAMP));
        test.apply(new Command.Recover("from the same backup", STAMP));
        test.submit(job("later", 1, 10));
        test.submit(job("later", 2, 10));

        assertThat(blanks(NAME)).containsExactly(1, 2);
        assertThat(blanks("later")).containsExactly(0, 1);

        test.decide("later", 0, MISMATCH);
        test.decide("later", 1, VERIFIED);
        end(Act.Type.WITHDRAW, custody().blank(2));
        test.submit(job(NAME, 3, 11));
        test.submit(job("later", 1, 10));
        assertThat(blanks(NAME)).containsExactly(1);
        assertThat(blanks("later")).containsExactly(0);

        test.apply(new Command.Recover("from another backup", STAMP));
        assertThat(custody().of(2)).map(Obligation::state).containsExactly(WITHDRAWN, BLANK);
    }

    @Test
    void aVerdictThatStoodAtADoubtSettlesItsBlankOnlyOnceAListingBearsItOut() {
        test.apply(listing(List.of(FILES, FILES, FILES)));
        test.decide(NAME, 0, VERIFIED);
        test.decide(NAME, 1, VERIFIED);

        test.apply(new Command.DoubtHistory("a mark is missing", STAMP));
        assertThat(blanks(NAME)).containsExactly(0, 1, 2);

        test.apply(listing(List.of(FILES, Digest.EMPTY, FILES)));
        assertThat(blanks(NAME)).containsExactly(1, 2);
    }

    @Test
    void aRestoreIsAUnionInWhichNoActIsUndone() {
        Obligation release = test.owe(NAME, 0, RELEASE);
        Obligation check = test.owe(NAME, 1, CHECK);
        Command.Restore older = bundle();
        end(Act.Type.RETIRE, release);
        Obligation later = test.owe(NAME, 1, RELEASE);

        test.apply(older);

        assertThat(custody().obligations())
                .filteredOn(each -> !each.isBlank())
                .extracting(Obligation::id, Obligation::state)
                .containsExactly(tuple(release.id(), RETIRED), tuple(check.id(), PROVED), tuple(later.id(), PROVED));
        assertThat(state().lastReleases()).containsOnlyKeys(1);
        // A later release of the retired shard may be what the ledger has lost.
        assertThat(blanks(NAME)).containsExactly(0, 2);
    }

    @Test
    void aJobThatGivesWayToABundleGoesOnOwingUnderItsOwnHashKey() {
        test.owe(NAME, 0, RELEASE);
        Command.Restore bundle = bundle();
        TestLedger next = new TestLedger();
        String ownKey = Base64.getEncoder().encodeToString("k".repeat(32).getBytes(UTF_8));
        next.apply(new Command.Submit(
                new JobContext("f".repeat(32), job(NAME, 3, 10), ownKey), new Run(List.of(0), false, false, STAMP)));
        next.decide(NAME, 1, VERIFIED);
        next.owe(NAME, 1, CHECK);

        next.apply(bundle);

        assertThat(next.ledger.state(NAME).custody().open())
                .extracting(Obligation::kind, Obligation::hashKey)
                .containsExactly(
                        tuple(CHECK, ownKey), tuple(RELEASE, bundle.context().hashKey()));
    }

    @Test
    void aCopyForAnAuditGetsNoBlankAndProtectsNothing() {
        test.owe(NAME, 0, CHECK);
        Fence before = test.ledger.fence();

        test.apply(new Command.Restore(test.context(job("audit", 3, 10)), Map.of(), true, STAMP, custody()));

        assertThat(test.ledger.state("audit").custody()).isEqualTo(custody());
        assertThat(test.ledger.custodies()).containsExactly(custody(), Custody.NONE);
        assertThat(test.ledger.fence()).isEqualTo(before);
    }

    @Test
    void onlyAWholeAuditThatPassesAtTheOwnArchiveCountsAsTheLast() {
        audit("1", true, true, VERIFIED);
        audit("1", true, true, VERIFIED);
        audit("2", false, true, VERIFIED);
        audit("3", true, false, VERIFIED);
        audit("4", true, true, MISMATCH);

        assertThat(state().auditedAt()).isEqualTo("start 1");
        assertThat(test.ledger.history(NAME))
                .filteredOn(event -> event.what().equals(Ledger.AUDITED))
                .hasSize(4);

        for (int day = 5; day < 2 * History.MAX_EVENTS_PER_SHARD; day++) {
            audit("" + day, true, true, MISMATCH);
        }
        assertThat(state().auditedAt()).isEqualTo("start 1");
        assertThat(state().audits()).hasSizeLessThan(10);
        assertThat(test.ledger.history(NAME)).hasSize(History.MAX_EVENTS_PER_SHARD + 2);
    }

    @Test
    void aPinStaysUntilItsSideIsEdited() {
        String revision = state().revision();
        test.apply(
                new ListingCommand.PinPlaces(NAME, revision, Map.of("/source/", "here", "/archive/notes/", "there")));
        test.apply(new ListingCommand.PinPlaces(NAME, revision, Map.of("/source/", "elsewhere")));
        assertThat(test.submit(job(NAME, 4, 11)).pins())
                .isEqualTo(Map.of("/source/", "here", "/archive/notes/", "there"));

        assertThat(test.submit(moved(state().job(), "/moved/")).pins()).isEqualTo(Map.of("/source/", "here"));
        assertThat(test.apply(new ListingCommand.PinPlaces(NAME, revision, Map.of("/moved/", "there"))))
                .isEqualTo(Outcome.STALE);
    }

    private JobState state() {
        return test.ledger.state(NAME);
    }

    private Custody custody() {
        return state().custody();
    }

    private List<Integer> blanks(String job) {
        return test.ledger.state(job).custody().obligations().stream()
                .filter(Obligation::isBlank)
                .map(Obligation::shard)
                .toList();
    }

    private void invalidate(int shard) {
        test.apply(new VerdictCommand.Invalidate(NAME, List.of(shard), "a file changed", STAMP));
    }

    /** A new VERIFIED on these rows, in which the leader has found those of the given records. */
    private void verify(int shard, Digest rows, String... found) {
        invalidate(shard);
        Decision verified = test.decision(NAME, shard, VERIFIED, rows);
        Map<Integer, Proofs> proofs = Map.of(shard, state().proofs(verified, List.of(found)));
        assertThat(test.apply(new VerdictCommand.Decide(NAME, List.of(verified), STAMP, null, null, proofs))
                        .applied())
                .isTrue();
    }

    private Outcome end(Act.Type type, Obligation... obligations) {
        return test.apply(new CustodyCommand.End(act(type, obligations), List.of()));
    }

    private static Act act(Act.Type type, Obligation... obligations) {
        List<String> ids = Stream.of(obligations).map(Obligation::id).toList();
        return new Act(type + " " + ids, type, NAME, "ann", STAMP.at(), "why", ids, List.of(), "", null);
    }

    private Command.Restore bundle() {
        Map<Integer, List<Release>> releases = new TreeMap<>();
        state().lastReleases()
                .keySet()
                .forEach(shard -> releases.put(shard, state().shard(shard).releases()));
        return new Command.Restore(test.context(state().job()), releases, false, STAMP, custody());
    }

    private Command listing(List<Digest> sources) {
        return new ListingCommand.Observe(
                NAME, state().revision(), FILES, sources, null, Map.of(), Set.of(), null, Strays.NONE, STAMP);
    }

    private void audit(String id, boolean own, boolean wholeJob, Verdict verdict) {
        var shards = List.of(new AuditReport.Finding(0, verdict, null, null, null, 1L, 1L, List.of()));
        var report = new AuditReport(
                id,
                "ann",
                "start " + id,
                "end " + id,
                "/archive/",
                List.of(),
                null,
                own,
                wholeJob,
                shards,
                List.of(),
                List.of(),
                Map.of(),
                null);
        test.apply(new CustodyCommand.RecordAudit(NAME, report, Proofs.NONE, null));
    }

    private static Job moved(Job job, String archive) {
        return job.withArchive(archive, false, null, SideSettings.NONE);
    }
}
