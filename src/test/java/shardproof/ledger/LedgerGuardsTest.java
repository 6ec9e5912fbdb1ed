package shardproof.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.PENDING;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.lang.reflect.RecordComponent;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Event;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.Verdict;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;
import shardproof.task.JobContext;

/** What the ledger refuses by itself, whatever the leader hands it. */
class LedgerGuardsTest {
    private static final String NAME = "notes";
    private static final String KEY = Base64.getEncoder().encodeToString(new byte[32]);
    private static final Command.Stamp STAMP = new Command.Stamp("ann", "2027-01-03T00:00:00Z");
    private static final Digest FILES = new Digest(1, 2, 3);
    private static final Job.Source SOURCE = new Job.Source("/source/{shard}/", null, null);
    private static final Job JOB = job(NAME, 2);

    private final Ledger ledger = new Ledger();
    private int ids;

    @BeforeEach
    void verify() {
        submit(JOB, false);
        decide(NAME, 0, VERIFIED);
    }

    @Test
    void theNamesOfCommandsAreTheStoredOnes() {
        assertThat(Stream.of(
                                Command.class,
                                Command.OfJob.class,
                                TaskCommand.class,
                                ListingCommand.class,
                                VerdictCommand.class,
                                EvidenceCommand.class,
                                CustodyCommand.class,
                                ErasureCommand.class,
                                OldCommand.class)
                        .flatMap(kind -> Stream.of(kind.getPermittedSubclasses()))
                        .filter(Class::isRecord)
                        .map(kind -> kind.getAnnotation(JsonTypeName.class).value()
                                + Stream.of(kind.getRecordComponents())
                                        .map(RecordComponent::getName)
                                        .toList()))
                .containsExactlyInAnyOrder(
                        "Found[deployment]",
                        "Submit[context, run, moves]",
                        "Import[context, releases]",
                        "Restore[context, releases, temporary, stamp, custody, forgotten, chain, removed]",
                        "Remove[job, withdrawal]",
                        "PinPlaces[job, revision, places]",
                        "Owe[job, shards, fence, stamp, waiver, moved, voids, cautions, keeps]",
                        "Prove[job, revision, proofs]",
                        "End[act, voids, obligations]",
                        "StageSelector[folder]",
                        "KeepDoubts[doubts]",
                        "Subtract[obligations, act, opened, jobs, remainders, outdated, again, relisted, unlisted, stamp, homes]",
                        "ListErasure[job, list, request]",
                        "FoldLists[job, lists]",
                        "FinishErasures[jobs, finished, outdates, verified]",
                        "CloseErasures[ids, spared, keepsVerdicts]",
                        "KeepTallies[tallies]",
                        "ShelveActs[job, ids, earlier, volume]",
                        "RecordAudit[job, report, proofs, readAs]",
                        "Recover[cause, stamp]",
                        "AdmitWorker[name]",
                        "Revoke[name, stamp]",
                        "Audit[job, run]",
                        "Finish[job, run, note, faults, generations]",
                        "Plan[job, removedChunks, addedChunks]",
                        "Keep[job, results, counts]",
                        "Forget[job, tasks, objects]",
                        "Observe[job, revision, archive, sources, dataFiles, causes, emptied, live, strays, stamp, shards, left, outgrown]",
                        "Raise[job, shards, cause, stamp]",
                        "Decide[job, decisions, stamp, earlierRows, obligations, proofs, erasures]",
                        "CountDeletable[job, counts]",
                        "NoteIntact[job, listings]",
                        "Confirm[job, generations, reader, objection]",
                        "NoteTable[job, shard, differing]",
                        "Reread[job, shard, rows, borneOut]",
                        "ReadReleases[job, shards]",
                        "Doubt[job, cause]",
                        "Resolve[job, doubts]",
                        "Enroll[job, id, shard, files, part]",
                        "Pass[job, generations, certificateOnly, otherPermissions]",
                        "Swept[jobId]",
                        "NoteInherited[list, doubts]",
                        "NoteUnused[list]",
                        "UnusedRemoved[lists]",
                        "Unlisted[job, cause]",
                        "Cancel[jobs, note]",
                        "Part[id, index, count, bytes]",
                        "DiscardParts[]",
                        "AlignTimeline[blocks]",
                        "DoubtHistory[cause, stamp]",
                        "Misplaced[job, values, stamp, lists]",
                        "Release[job, shards, otherReleases, stamp, unrelated]");
        assertThat(new String(Ledger.encode(new Command.Remove(NAME)), UTF_8))
                .isEqualTo("{\"version\":13,\"command\":{\"command\":\"Remove\",\"job\":\"notes\"}}");
    }

    @Test
    void nothingIsReleasedUntilTheLastDoubtIsResolved() {
        apply(new ListingCommand.Doubt(NAME, "a: 403"));
        long first = state().doubts();
        apply(new ListingCommand.Doubt(NAME, "b: 403"));
        apply(new ListingCommand.Resolve(NAME, first));
        assertThat(release(NAME)).isZero();

        apply(new ListingCommand.Resolve(NAME, state().doubts()));
        assertThat(release(NAME)).isOne();
    }

    @Test
    void anEntryThatBreaksOffVoidsEverythingAndStopsNothing() {
        assertThatThrownBy(() -> apply(new ListingCommand.Unlisted("absent", "cause")))
                .isInstanceOf(BadInputException.class);
        assertThat(state().shard(0).verdict()).isEqualTo(VERIFIED);

        assertThatThrownBy(() -> apply(new VerdictCommand.Invalidate(NAME, List.of(7), "cause", STAMP)))
                .isInstanceOf(BadInputException.class);
        assertThat(state().shard(0).verdict()).isEqualTo(VOID);

        decide(NAME, 0, VERIFIED);
        ledger.apply("{\"version\":3,\"command\":{\"command\":\"Unheard\"}}".getBytes(UTF_8));
        assertThat(state().shard(0).verdict()).isEqualTo(VOID);
    }

    @Test
    void anOldImportOfAShardThatTheJobLacksIsReplayed() {
        byte[] entry =
                Ledger.encode(new OldCommand.Import(context(job("old", 2), KEY), Map.of(1, kept("a"), 7, kept("b"))));

        ledger.apply(new String(entry, UTF_8)
                .replace("\"version\":" + Entry.VERSION, "\"version\":2")
                .getBytes(UTF_8));

        assertThat(ledger.state("old").lastReleases()).containsOnlyKeys(1);
        assertThat(ledger.state("old").shard(1).release().origin()).isNotNull();
        assertThat(state().shard(0).verdict()).isEqualTo(VERIFIED);
    }

    @Test
    void aMalformedRestoreChangesNothing() {
        JobState before = state();
        Map<Integer, List<Release>> one = Map.of(1, List.of(kept("a")));
        List<Command> malformed = List.of(
                new Command.Restore(new JobContext("../../archive", JOB, KEY), one, false, STAMP),
                new Command.Restore(before.context(), one, false, STAMP),
                new Command.Restore(context(JOB, "short"), one, false, STAMP),
                new Command.Restore(context(JOB, KEY), Map.of(2, List.of(kept("a"))), false, STAMP),
                new Command.Restore(context(JOB, KEY), Map.of(1, List.of()), false, STAMP),
                new Command.Restore(context(JOB, KEY), one, true, STAMP));

        for (Command command : malformed) {
            assertThatThrownBy(() -> apply(command)).isInstanceOf(BadInputException.class);
            assertThat(state()).isEqualTo(before);
        }
    }

    @Test
    void aJobWithoutAReleaseGivesWayAndItsLateDecisionsFitNoShard() {
        Decision late = decision(NAME, 1, VERIFIED);

        restore(JOB, KEY, 1, kept("a"));
        apply(new VerdictCommand.Decide(NAME, List.of(late), STAMP));

        assertThat(state().shards()).map(ShardState::verdict).containsOnly(PENDING);
        assertThat(state().shard(1).sourceIsReleased()).isTrue();
        assertThat(state().restored()).isTrue();
    }

    @Test
    void aRestoreAddsReleasesUnderTheSameKeyAndTermsAndVoidsTheVerdicts() {
        release(NAME);
        String otherKey = "B" + KEY.substring(1);

        assertThatThrownBy(() -> restore(JOB, otherKey, 1, kept("a"))).hasMessageContaining("hash key");
        assertThatThrownBy(() -> restore(job(NAME, 3), KEY, 1, kept("a").withTerms(terms(job(NAME, 3)))))
                .hasMessageContaining("shard rule");
        restore(JOB, KEY, 1, kept("a"));
        restore(JOB, KEY, 1, kept("a"));

        assertThat(state().shards()).map(shard -> shard.releases().size()).containsExactly(1, 1);
        assertThat(state().shard(0).verdict()).isEqualTo(VOID);
        assertThatThrownBy(() -> apply(new Command.Remove(NAME))).hasMessageContaining("released");
    }

    @Test
    void aTemporaryJobReleasesNothingAndLeavesNoTrace() {
        apply(new Command.Restore(context(job("audit", 2), KEY), Map.of(1, List.of(kept("a"))), true, STAMP));
        decide("audit", 0, VERIFIED);

        assertThat(release("audit")).isZero();
        assertThat(ledger.others(NAME)).isEmpty();
        apply(new Command.Remove("audit"));
        assertThat(ledger.jobNames()).containsExactly(NAME);
        assertThat(state().restored()).isFalse();
    }

    @Test
    void aRevokedOperatorsRunsReleaseNothingAndARevokedWorkerVoidsAll() {
        submit(JOB, true);
        String reading = state().readingOf(0);
        apply(new Command.AdmitWorker("worker-1"));

        apply(new Command.Revoke("ann", STAMP));
        assertThat(state().runs().values()).noneMatch(Run::release);
        assertThat(state().shard(0).verdict()).isEqualTo(VERIFIED);

        apply(new Command.Revoke("worker-1", STAMP));
        assertThat(state().shard(0).verdict()).isEqualTo(VOID);
        assertThat(state().readingOf(0)).isNotEqualTo(reading);
    }

    @Test
    void historyKeepsEveryReleaseAndTheLatestOtherEvents() {
        release(NAME);
        for (int round = 0; round < History.MAX_EVENTS_PER_SHARD; round++) {
            apply(new VerdictCommand.Invalidate(NAME, List.of(0), "round " + round, STAMP));
            decide(NAME, 0, MISMATCH);
        }

        assertThat(ledger.history(NAME)).hasSize(History.MAX_EVENTS_PER_SHARD + 1);
        assertThat(ledger.history(NAME))
                .map(Event::what)
                .startsWith(Ledger.RELEASED)
                .endsWith("MISMATCH");
    }

    @Test
    void tenThousandOffendersTakeAFewBytesEachAndComeBackWhole() {
        List<Offender> offenders = IntStream.range(0, Job.MAX_OFFENDER_CAP)
                .mapToObj(id -> new Offender(
                        Offender.Kind.ALTERED,
                        Map.of("id", Integer.toString(id)),
                        List.of("/source/1/part-0.parquet"),
                        List.of("/archive/part-" + id % 100 + ".parquet")))
                .toList();

        byte[] json = Json.bytes(OffenderList.of(offenders));

        assertThat(json).hasSizeLessThan(16 * offenders.size());
        assertThat(Json.parse(json, OffenderList.class).read()).isEqualTo(offenders);
        assertThat(Json.parse(json, OffenderList.class).read(3)).isEqualTo(offenders.subList(0, 3));
    }

    @Test
    void aReleaseVoidsTheJobThatTookItsFilesForAnArchive() {
        var swapped = new Job.Source("/archive/{shard}/", null, null);
        submit(
                job("swapped", 2)
                        .withArchive("/other/", false, null, SideSettings.NONE)
                        .withSources(List.of(swapped, swapped))
                        .withArchive("/source/", false, null, SideSettings.NONE),
                false);
        decide("swapped", 0, VERIFIED);

        assertThat(release(NAME)).isOne();

        assertThat(ledger.state("swapped").shard(0).verdict()).isEqualTo(VOID);
    }

    private static Job job(String name, int shards) {
        return new Job(
                name,
                List.of(new Column("id", ColumnType.INT)),
                List.of("id"),
                "id",
                null,
                Collections.nCopies(shards, SOURCE),
                "/archive/",
                10);
    }

    private static Terms terms(Job job) {
        return Terms.of(job, List.of("id"));
    }

    private static Decision.Basis basis() {
        return new Decision.Basis(
                "root", "node", 1, 1, new Decision.Source(SOURCE, List.of(), FILES, FILES, "encoding", 0), null);
    }

    private static Release kept(String receipt) {
        return new Release(basis(), "certificate", receipt, terms(JOB), null);
    }

    private JobContext context(Job job, String hashKey) {
        return new JobContext("%032x".formatted(ids++), job, hashKey);
    }

    private void submit(Job job, boolean release) {
        apply(new Command.Submit(context(job, KEY), new Run(job.shards(), false, release, STAMP)));
    }

    private void restore(Job job, String hashKey, int shard, Release release) {
        apply(new Command.Restore(context(job, hashKey), Map.of(shard, List.of(release)), false, STAMP));
    }

    private Decision decision(String job, int shard, Verdict verdict) {
        long generation = ledger.state(job).shard(shard).generation();
        return new Decision(
                shard,
                generation,
                verdict,
                null,
                null,
                basis(),
                Decision.Offences.UNKNOWN,
                "statement",
                Decision.READER);
    }

    private void decide(String job, int shard, Verdict verdict) {
        apply(new VerdictCommand.Decide(job, List.of(decision(job, shard, verdict)), STAMP));
    }

    /** Releases shard 0, and returns how many releases were recorded. */
    private long release(String job) {
        long generation = ledger.state(job).shard(0).generation();
        return apply(TestLedger.release(ledger, job, 0, generation, "receipt", null, STAMP));
    }

    private long apply(Command command) {
        return Ledger.decodeReply(ledger.apply(Ledger.encode(command)));
    }

    private JobState state() {
        return ledger.state(NAME);
    }
}
