package shardproof.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.PENDING;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Event;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.log.Machine;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;
import shardproof.task.Chunk;
import shardproof.task.CompareResult;
import shardproof.task.JobContext;
import shardproof.workstore.Ref;

/** The state machine alone: every command goes through its encoding, as it does in a log. */
class LedgerTest {
    private static final String NAME = "notes";
    private static final Command.Stamp STAMP = new Command.Stamp("ann", "2027-01-03T00:00:00Z");
    private static final Digest FILES = new Digest(1, 2, 3);
    private static final Digest OTHER_FILES = new Digest(1, 2, 4);
    private static final Job.Source SOURCE = new Job.Source("/source/{shard}/", null, null);
    private static final Job JOB = job(List.of(SOURCE, SOURCE), 10);
    private static final Decision.Basis BASIS = new Decision.Basis(
            "root",
            "node",
            1,
            5,
            new Decision.Source(SOURCE, List.of(), FILES, new Digest(5, -1, -2), "encoding", 0),
            null);

    private Ledger ledger = new Ledger();

    @BeforeEach
    void submitAndList() {
        assertThat(submit(JOB, false, true)).isEqualTo(1);
        observe(FILES, FILES, FILES);
    }

    @Test
    void aDecisionCountsOnlyInItsOwnGenerationAndOnlyTheFirst() {
        Decision stale = decision(0, VERIFIED);
        observe(FILES, OTHER_FILES, FILES);
        decide(stale);
        assertThat(verdicts()).containsExactly(PENDING, PENDING);
        assertThat(shard(0).statement()).isNull();

        decide(decision(0, MISMATCH));
        decide(decision(0, VERIFIED));
        decide(Decision.refused(0, shard(0).generation(), new Refusal(Code.FILE_DAMAGED, "late")));

        assertThat(verdicts()).containsExactly(MISMATCH, PENDING);
        assertThat(shard(0).statement()).isNull();
        assertThat(ledger.history(NAME))
                .containsExactly(new Event(STAMP.at(), 0, 2, "MISMATCH", "ann", "sha256:root", null));
    }

    @Test
    void aRefusalGivesWayToAVerdictAndAChangeMakesItPending() {
        Decision refusal = Decision.refused(0, 1, new Refusal(Code.FILE_DAMAGED, "x".repeat(5000)));
        decide(refusal);
        decide(refusal);
        decide(Decision.refused(1, 1, new Refusal(Code.FILE_DAMAGED, "bad")));
        assertThat(verdicts()).containsOnly(REFUSED);
        assertThat(ledger.history(NAME)).map(event -> event.cause().length()).containsExactly(4000, 3);

        decide(decision(0, VERIFIED));
        observe(FILES, FILES, OTHER_FILES);

        assertThat(verdicts()).containsExactly(VERIFIED, PENDING);
        assertThat(ledger.history(NAME)).map(Event::what).doesNotContain("VOID");
    }

    @Test
    void aSourceVoidsItsShardAndTheArchiveVoidsAllAndNeitherComesBack() {
        verifyBoth();
        observe(FILES, FILES, FILES);
        assertThat(verdicts()).containsOnly(VERIFIED);

        observe(FILES, FILES, OTHER_FILES);
        assertThat(verdicts()).containsExactly(VERIFIED, VOID);
        observe(OTHER_FILES, FILES, OTHER_FILES);
        observe(FILES, FILES, FILES);

        assertThat(verdicts()).containsOnly(VOID);
        assertThat(shard(1).standing()).isNull();
        assertThat(shard(1).statement()).isNull();
        assertThat(state().shards())
                .map(ShardState::raisedBecause)
                .containsExactly("an archive file", "the source's files changed");
        assertThat(state().shards()).map(ShardState::generation).containsExactly(3L, 4L);
        assertThat(ledger.history(NAME)).map(Event::what).containsExactly("VERIFIED", "VERIFIED", "VOID", "VOID");
        assertThat(state().comparedAt()).isEqualTo(STAMP.at());
    }

    @Test
    void aListingUnderAnEarlierRevisionIsIgnored() {
        verifyBoth();
        String before = state().revision();
        submit(JOB, false, false);
        assertThat(state().revision()).isEqualTo(before);
        submit(JOB, true, false);
        assertThat(state().archiveReads()).isEqualTo(1);

        apply(listing(before, OTHER_FILES, List.of(FILES, FILES), Set.of()));

        assertThat(verdicts()).containsOnly(VERIFIED);
    }

    @Test
    void aRaiseAndARecoveryVoidWithoutAListing() {
        verifyBoth();
        apply(new VerdictCommand.Invalidate(NAME, List.of(1), "other content", STAMP));
        assertThat(verdicts()).containsExactly(VERIFIED, VOID);

        decide(decision(1, VERIFIED));
        assertThat(shard(1).raisedBecause()).isNull();
        ledger.apply(ledger.recoveryEntry("two disks died"));

        assertThat(verdicts()).containsOnly(VOID);
        apply(new VerdictCommand.Invalidate(NAME, List.of(1), "a later cause", STAMP));
        assertThat(shard(1).raisedBecause()).contains("two disks died");
    }

    @Test
    void onlyAShardThatIsVerifiedInTheReceiptsGenerationIsReleased() {
        release(0, 1, "pending");
        decide(decision(1, MISMATCH));
        release(1, 1, "mismatch");
        decide(decision(0, VERIFIED));
        observe(FILES, OTHER_FILES, FILES);
        release(0, 2, "void");
        decide(decision(0, VERIFIED));
        release(0, 1, "stale");
        assertThat(state().shards()).map(ShardState::release).containsOnlyNulls();

        release(0, 2, "first");
        release(0, 2, "second");

        assertThat(shard(0).release())
                .isEqualTo(new Release(BASIS, "statement 2", "first", Terms.of(JOB, List.of("id")), null)
                        .withBorneOut(true));
        assertThat(shard(0).receipt()).isEqualTo("first");
        assertThat(ledger.history(NAME)).map(Event::what).containsOnlyOnce("RELEASED");
    }

    @Test
    void aReleaseOutlastsAVoidButItsReceiptCoversNoLaterCertificate() {
        verifyBoth();
        release(1, 1, "first");
        submit(job(List.of(SOURCE, new Job.Source(SOURCE.path(), "later", null)), 10), false, false);
        submit(JOB, false, false);
        observe(FILES, FILES, FILES);
        decide(decision(1, VERIFIED));

        assertThat(shard(1).release().receipt()).isEqualTo("first");
        assertThat(shard(1).receipt()).isNull();
        release(1, shard(1).generation(), "second");
        assertThat(shard(1).receipt()).isEqualTo("second");
        assertThat(shard(1).releases()).map(Release::receipt).containsExactly("first", "second");
    }

    @Test
    void anEditVoidsTheShardsThatItBearsOnAndEndsRequestsToRelease() {
        verifyBoth();
        submit(JOB, false, false);
        assertThat(state().runs().get(1L).release()).isTrue();

        submit(job(List.of(SOURCE, new Job.Source(SOURCE.path(), "later", null)), 10), false, true);

        assertThat(verdicts()).containsExactly(VERIFIED, VOID);
        assertThat(state().runs().values()).map(Run::release).containsExactly(false, false, true);
        assertThat(state().context().hashKey()).isEqualTo("key 10");
    }

    @Test
    void anotherCapVoidsOnlyListsOfOffenders() {
        decide(decision(0, VERIFIED));
        decide(decision(1, MISMATCH));
        submit(job(List.of(new Job.Source(SOURCE.path(), "later", null), SOURCE), 10), false, false);
        assertThat(verdicts()).containsExactly(VOID, MISMATCH);
        decide(decision(0, VERIFIED));

        submit(job(state().job().sources(), 11), false, false);

        assertThat(verdicts()).containsExactly(VERIFIED, VOID);
        assertThat(state().context().hashKey()).isEqualTo("key 10");
    }

    @Test
    void runsAreNumberedOnAndEndOnce() {
        assertThat(submit(JOB, false, false)).isEqualTo(2);
        assertThat(submit(JOB, false, false)).isEqualTo(3);
        apply(new Command.Finish(NAME, 2, "cancelled", List.of("a: bad")));
        apply(new Command.Finish(NAME, 2, null, List.of()));
        assertThat(state())
                .returns(2L, JobState::finishedRun)
                .returns("cancelled", JobState::note)
                .returns(List.of("a: bad"), JobState::faults);
        assertThat(state().runs()).containsOnlyKeys(3L);

        apply(new Command.Finish(NAME, 3, null, List.of()));
        assertThat(submit(JOB, false, false)).isEqualTo(4);
        assertThat(state().notedRun()).isEqualTo(2);
    }

    @Test
    void aTaskKeepsItsFirstResultUntilItOrItsObjectIsForgotten() {
        apply(new TaskCommand.RecordResults(
                NAME, Map.of("a", merged("x"), "b", merged("y"), "c", merged("z")), Map.of("n", 2L)));
        apply(new TaskCommand.RecordResults(NAME, Map.of("a", merged("other")), Map.of("n", 3L)));
        assertThat(ledger.result(NAME, "a")).isEqualTo(merged("x"));
        assertThat(state().counters()).containsEntry("n", 5L).containsEntry("ledgerEntries", 3L);

        apply(new TaskCommand.Forget(NAME, List.of("a"), List.of()));
        apply(new TaskCommand.Forget(NAME, List.of(), List.of("y")));

        assertThat(ledger.results(NAME)).containsOnlyKeys("c");
    }

    @Test
    void aPlanAddsAndRemovesChunks() {
        apply(new TaskCommand.Plan(NAME, List.of(), List.of(chunk("a"), chunk("b"))));
        apply(new TaskCommand.Plan(NAME, List.of("a"), List.of(chunk("c"))));

        assertThat(ledger.chunks(NAME)).containsExactly(chunk("b"), chunk("c"));
    }

    @Test
    void aSnapshotHoldsEverythingAndReplacesEverything() {
        apply(new Command.Bootstrap(new Deployment("first", "secret")));
        apply(new Command.Bootstrap(new Deployment("second", "other")));
        verifyBoth();
        release(0, 1, "receipt");
        observe(FILES, FILES, OTHER_FILES);
        apply(new TaskCommand.Plan(NAME, List.of(), List.of(chunk("b"), chunk("a"))));
        apply(new TaskCommand.RecordResults(NAME, Map.of("a", merged("x")), Map.of("n", 1L)));
        submit(JOB, true, false);
        apply(new Command.Finish(NAME, 1, "note", List.of("a: bad")));
        Ledger restored = new Ledger();
        Job other = new Job("other", JOB.columns(), JOB.key(), "id", null, JOB.sources(), JOB.archivePath(), 1);
        restored.apply(Ledger.encode(
                new Command.Submit(new JobContext("id", other, "key"), new Run(List.of(), false, false, STAMP))));

        restored.restore(new ByteArrayInputStream(snapshot(ledger)));

        assertThat(restored.jobNames()).containsExactly(NAME);
        assertThat(restored.deployment()).isEqualTo(new Deployment("first", "secret"));
        assertThat(restored.state(NAME)).isEqualTo(state());
        assertThat(restored.chunks(NAME)).containsExactlyInAnyOrderElementsOf(ledger.chunks(NAME));
        assertThat(restored.results(NAME)).isEqualTo(ledger.results(NAME));
        assertThat(restored.history(NAME)).isEqualTo(ledger.history(NAME));
        assertThat(snapshot(restored)).isEqualTo(snapshot(ledger));
    }

    @Test
    void aFrozenStateIgnoresLaterEntries() throws IOException {
        byte[] before = snapshot(ledger);
        Machine.Frozen frozen = ledger.freeze();
        apply(new TaskCommand.Plan(NAME, List.of(), List.of(chunk("a"))));
        apply(new TaskCommand.RecordResults(NAME, Map.of("a", merged("x")), Map.of("n", 1L)));
        decide(decision(0, VERIFIED));
        ByteArrayOutputStream written = new ByteArrayOutputStream();

        frozen.write(written);

        assertThat(written.toByteArray()).isEqualTo(before).isNotEqualTo(snapshot(ledger));
    }

    @Test
    void aRosterSurvivesASnapshotAndLastsAsLongAsItsSource() {
        byte[] part = new byte[100_000];
        new Random(1).nextBytes(part);
        apply(new TaskCommand.StoreFingerprints(NAME, "released", 0, FILES, part));
        apply(new TaskCommand.StoreFingerprints(NAME, "never released", 1, FILES, part));
        apply(new TaskCommand.StoreFingerprints(NAME, "of other files", 0, OTHER_FILES, part));
        verifyBoth();
        release(0, shard(0).generation(), "receipt");
        observe(FILES, FILES, FILES);
        assertThat(ledger.fingerprintPart(NAME, "never released")).isNotNull();
        assertThat(ledger.fingerprintPart(NAME, "of other files")).isNull();
        byte[] snapshot = snapshot(ledger);
        ledger = new Ledger();
        ledger.restore(new ByteArrayInputStream(snapshot));

        observe(FILES, OTHER_FILES, OTHER_FILES);
        assertThat(ledger.fingerprintPart(NAME, "never released")).isNull();
        assertThat(ledger.fingerprintPart(NAME, "released").content().bytes()).isEqualTo(part);

        apply(listing(state().revision(), FILES, List.of(FILES, FILES), Set.of(0)));
        assertThat(ledger.fingerprintPart(NAME, "released")).isNull();
    }

    @Test
    void aLaterFormatIsRefused() {
        UnaryOperator<byte[]> later = json -> new String(json, UTF_8)
                .replaceFirst("\"version\":" + Entry.VERSION, "\"version\":" + (Entry.VERSION + 1))
                .getBytes(UTF_8);

        assertThatThrownBy(() -> ledger.apply(later.apply(ledger.recoveryEntry("cause"))))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("format " + (Entry.VERSION + 1));
        assertThatThrownBy(() -> ledger.restore(new ByteArrayInputStream(later.apply(snapshot(ledger)))))
                .hasMessageContaining("format " + (Entry.VERSION + 1));
    }

    private static Job job(List<Job.Source> sources, int cap) {
        return new Job(
                NAME, List.of(new Column("id", ColumnType.INT)), List.of("id"), "id", null, sources, "/archive/", cap);
    }

    private static KeptResult merged(String object) {
        return new KeptResult(FileRole.ARCHIVE, new CompareResult.Merged(new Ref(object, 4), 5));
    }

    private static Chunk chunk(String id) {
        return new Chunk(0, new Span(id, 1, "/a", "/a"), 9);
    }

    private static byte[] snapshot(Ledger of) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        of.snapshot(out);
        return out.toByteArray();
    }

    private long apply(Command command) {
        return Ledger.decodeReply(ledger.apply(Ledger.encode(command)));
    }

    private long submit(Job job, boolean afresh, boolean release) {
        JobContext context = new JobContext("id", job, "key " + job.offenderCap());
        return apply(new Command.Submit(context, new Run(List.of(0), afresh, release, STAMP)));
    }

    private void observe(Digest archive, Digest... sources) {
        apply(listing(state().revision(), archive, List.of(sources), Set.of()));
    }

    private static Command listing(String revision, Digest archive, List<Digest> sources, Set<Integer> emptied) {
        Map<Integer, String> causes = Map.of(FileRole.ARCHIVE, "an archive file");
        Strays strays = new Strays(List.of("/source/x"), 1);
        return new ListingCommand.Observe(NAME, revision, archive, sources, null, causes, emptied, null, strays, STAMP);
    }

    /** It carries a statement whatever its verdict, which only VERIFIED may show. */
    private Decision decision(int shard, Verdict verdict) {
        long generation = shard(shard).generation();
        return new Decision(
                shard,
                generation,
                verdict,
                null,
                null,
                BASIS,
                Decision.Offences.UNKNOWN,
                "statement " + generation,
                Decision.READER);
    }

    private void decide(Decision decision) {
        apply(new VerdictCommand.Decide(NAME, List.of(decision), STAMP));
    }

    private void verifyBoth() {
        decide(decision(0, VERIFIED));
        decide(decision(1, VERIFIED));
    }

    private void release(int shard, long generation, String receipt) {
        apply(TestLedger.release(ledger, NAME, shard, generation, receipt, null, STAMP));
    }

    private JobState state() {
        return ledger.state(NAME);
    }

    private ShardState shard(int shard) {
        return state().shard(shard);
    }

    private List<Verdict> verdicts() {
        return state().shards().stream().map(ShardState::verdict).toList();
    }
}
