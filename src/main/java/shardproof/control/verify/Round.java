package shardproof.control.verify;

import static shardproof.control.runtime.Procedures.await;
import static shardproof.control.runtime.Procedures.awaitEnd;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.LiveArchive;
import shardproof.control.listing.OtherJobs;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.JobLog;
import shardproof.control.runtime.Procedures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.Meter;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.ManifestInspector;
import shardproof.control.tasks.Session;
import shardproof.ledger.Outcome;
import shardproof.ledger.VerdictCommand;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.task.Result;

/**
 * One attempt to bring shards from a listing to their verdicts: scan, compare, drill down, list again, commit. A shard
 * whose files change or whose work objects are lost meanwhile gets no decision, and is left to the next round.
 */
final class Round {

    final TaskFailures failures = new TaskFailures();

    /** The shards that got no verdict because their tables could not be read just before it. */
    final Map<Integer, Refusal> unreadTables = new TreeMap<>();

    private final Session session;
    private final ChangeDetector detector;
    private final ListingSnapshot listing;
    private final Meter meter;
    private final ScanStage sides;
    private final CompareStage stage;
    private final RoundHooks hooks;
    private final Review review;
    private final Decisions decisions;
    private final String caller;
    private final boolean afresh;

    /** The ledger drops a list of keys if an obligation has arrived since the advice was gathered. */
    private final long obligations;

    private final Set<String> erasures;

    private final Set<Integer> decided = new TreeSet<>();
    private final Set<Integer> listed = new TreeSet<>();
    private Set<Integer> scope = Set.of();

    Round(
            Session session,
            ChangeDetector detector,
            ListingSnapshot listing,
            Meter meter,
            String caller,
            boolean afresh,
            RunHooks runHooks) {
        this.session = session;
        this.detector = detector;
        this.listing = listing;
        this.meter = meter;
        this.caller = caller;
        this.afresh = afresh;
        obligations = session.ledger.fence().obligations();
        erasures = session.ledger.openErasureIds();
        sides = new ScanStage(session, listing, failures, new ManifestInspector(session), meter);
        decisions = new Decisions(session, listing.state());
        stage = new CompareStage(sides, afresh, runHooks::requireArchive);
        hooks = runHooks.round(sides, stage);
        review = new Review(sides, caller, afresh);
    }

    /** The shards whose decision this round has had recorded, or whose standing verdict it has borne out. */
    Set<Integer> settled() {
        return Sets.union(decided, review.borneOut());
    }

    /** Why a standing verdict could be neither borne out nor voided. */
    @Nullable
    String unreadable() {
        return review.unreadable();
    }

    /** Whether this round, which has ended, got a sound scan of every archive file. */
    boolean hasReadArchive() {
        CompletableFuture<ScanStage.Archive> archive = stage.archiveIfRead();
        return archive != null && archive.state() == Future.State.SUCCESS;
    }

    /** Brings the shards to their verdicts, and then shows the archive to the audits, if there are any. */
    void run(List<Integer> shards, long listingTicks, boolean needsArchive) {
        scope = Set.copyOf(shards);
        if (!shards.isEmpty() || needsArchive) {
            verify(shards, listingTicks, needsArchive);
        }
        recordReadings();
        hooks.audit();
        await(session.disputes.forgetResults());
    }

    /** Comes after the verdicts, because a verdict is judged again only for as long as its release counts as unread. */
    private void recordReadings() {
        List<VerdictCommand.ReadRelease> passed = new ArrayList<>();
        for (int shard : settled()) {
            ShardState then = listing.state().shard(shard);
            ShardState now = session.state().shard(shard);
            if (then.hasUnreadRelease()
                    && now.verdict() == Verdict.VERIFIED
                    && Objects.requireNonNull(now.decision()).code() == null) {
                var reading = new Release.Reading(
                        Decision.READER, Objects.requireNonNullElse(then.leftFiles(), listing.digest(shard)));
                passed.add(new VerdictCommand.ReadRelease(shard, then.generation(), reading));
            }
        }
        await(session.commit(passed, part -> new VerdictCommand.ReadReleases(session.job.name(), part)));
    }

    private void verify(List<Integer> shards, long listingTicks, boolean needsArchive) {
        phase("comparing", shards.size());
        Map<Integer, CompletableFuture<ShardComparison>> opened = new TreeMap<>();
        shards.forEach(shard -> opened.put(shard, stage.open(shard)));
        List<Integer> judged = shards.stream().filter(this::isJudged).toList();
        if (needsArchive) {
            awaitEnd(stage.archive());
        }
        awaitEnds(opened.values());
        hooks.separateLaterRows(opened, judged);
        hooks.proveOwedRows(opened, judged);
        awaitEnds(opened.values());
        await(OtherJobs.crossCheck(session));

        CompletableFuture<ScanStage.Archive> archive = stage.archiveIfRead();
        if (archive != null) {
            await(review.archive(archive));
        }
        opened.keySet().removeAll(review.voided());
        if (session.job.live() && archive != null && archive.isCompletedExceptionally()) {
            stopLive(opened.keySet(), Review.liveFault(archive));
        } else {
            decide(opened, listingTicks);
        }
    }

    private static void awaitEnds(Collection<? extends CompletableFuture<?>> steps) {
        awaitEnd(CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new)));
    }

    /** A faulty file of a live archive voids no verdict: the next listing records that it stops them all. */
    private void stopLive(Set<Integer> shards, @Nullable Refusal fault) {
        if (fault == null) {
            return;
        }
        List<Decision> refusals = shards.stream()
                .map(shard ->
                        Decision.refused(shard, listing.state().shard(shard).generation(), fault))
                .toList();
        commit(List.of(CompletableFuture.completedFuture(refusals)));
    }

    private void decide(Map<Integer, CompletableFuture<ShardComparison>> opened, long listingTicks) {
        List<ShardComparison> damaged = opened.values().stream()
                .filter(compared -> !compared.isCompletedExceptionally())
                .map(CompletableFuture::join)
                .filter(found -> isJudged(found.shard()) && found.facts().needsJoin())
                .toList();
        long tasksBefore = session.finishedTasks();
        Map<Integer, CompletableFuture<DrillDown.Outcome>> drilled = drill(damaged);
        var stores = hooks.storeReview(opened.values());

        List<CompletableFuture<List<Decision>>> quick = new ArrayList<>();
        List<CompletableFuture<List<Decision>>> slow = new ArrayList<>();
        opened.forEach((shard, compared) -> {
            CompletableFuture<DrillDown.Outcome> outcome = drilled.get(shard);
            (outcome == null ? quick : slow).add(settle(shard, compared, outcome, stores));
        });

        // Clean shards wait for the drill-down of others as long as the listing that this could save, and that long
        // again
        // if most of its tasks have ended by then. A listing that began just before its end would delay all other
        // verdicts.
        CompletableFuture<?> allDrilled = Futures.each(slow, each -> each);
        await(CompletableFuture.anyOf(allDrilled, session.alarms.after(listingTicks + 1)));
        if (!allDrilled.isDone()
                && session.finishedTasks() - tasksBefore > session.scheduler.openTasks(session.job.name())) {
            await(CompletableFuture.anyOf(allDrilled, session.alarms.after(listingTicks + 1)));
        }
        if (allDrilled.isDone()) {
            commit(Stream.concat(quick.stream(), slow.stream()).toList());
        } else {
            Procedures procedures = session.environment.procedures();
            await(CompletableFuture.allOf(procedures.run(() -> commit(quick)), procedures.run(() -> commit(slow))));
        }
    }

    /** A verdict of today's reader that stands is not made again. */
    private boolean isJudged(int shard) {
        ShardState state = listing.state().shard(shard);
        return state.standing() == null || state.isProvisional();
    }

    private Map<Integer, CompletableFuture<DrillDown.Outcome>> drill(List<ShardComparison> damaged) {
        if (damaged.isEmpty()) {
            return Map.of();
        }
        phase("drilling down", damaged.size());
        ScanStage.Scans archive = stage.archive().join().scans();
        return new DrillDown(sides, archive)
                .start(damaged.stream()
                        .map(found -> new DrillDown.Subject(
                                found.shard(), found.source(), found.facts().comparison()))
                        .toList());
    }

    /** Completes with the shard's new decision, if it is to have one. */
    private CompletableFuture<List<Decision>> settle(
            int shard,
            CompletableFuture<ShardComparison> compared,
            @Nullable CompletableFuture<DrillDown.Outcome> outcome,
            Function<Decision, CompletableFuture<Decision>> stores) {
        ShardState state = listing.state().shard(shard);
        if (state.standing() != null) {
            return review.shard(
                            shard,
                            compared,
                            isJudged(shard) ? judge(compared, outcome).thenCompose(stores) : null)
                    .thenApply(reviewed -> List.of());
        }
        return judge(compared, outcome)
                .thenCompose(stores)
                .thenApply(List::of)
                // A live archive's change raises no generation while no verdict stands, so the ledger would keep that
                // refusal.
                .exceptionally(failure -> TaskFailedException.of(failure) instanceof Result.Refused refused
                                && !(session.job.live() && LiveArchive.fileVanished(refused))
                        ? List.of(Decision.refused(shard, state.generation(), Judge.summary(refused.refusals())))
                        : List.of())
                .thenApply(made -> isDisputed(shard, made) ? List.of() : made);
    }

    /** Results that contradict each other say nothing of the files, so the next round computes them again. */
    private boolean isDisputed(int shard, List<Decision> made) {
        return made.stream().anyMatch(decision -> decision.code() == Code.RESULTS_INCONSISTENT)
                && session.disputes.raise(shard);
    }

    private CompletableFuture<Decision> judge(
            CompletableFuture<ShardComparison> compared, @Nullable CompletableFuture<DrillDown.Outcome> outcome) {
        if (outcome != null) {
            return compared.thenCompose(found -> outcome.thenCompose(joined -> {
                ScanStage.Archive archive = stage.archive().join();
                Decision.Offences offences = decisions.offences(joined, archive);
                return hooks.reviewAdvice(
                                found,
                                archive.scans(),
                                Judge.decide(found.facts(), joined.drilled(), offences),
                                offences)
                        .thenApply(ruling -> decisions.of(found, ruling, offences));
            }));
        }
        return compared.thenApply(found -> decisions.of(
                found,
                Judge.decide(found.facts(), Judge.Drilled.NOTHING, Decision.Offences.UNKNOWN),
                Decision.Offences.UNKNOWN));
    }

    /** Lists again, and only then commits: the ledger drops each decision whose generation that listing has ended. */
    private void commit(List<CompletableFuture<List<Decision>>> pending) {
        if (pending.isEmpty()) {
            return;
        }
        List<Decision> made = await(Futures.each(pending, each -> each)).stream()
                .flatMap(List::stream)
                .toList();
        List<Decision> guarded = await(new MisplacedRows(session, session.environment.stamp(caller)).guard(made));
        List<Decision> current = areOutages(guarded) ? guarded : stillTrue(guarded);
        await(pin(current));
        for (List<Decision> entry : Decisions.entries(current)) {
            record(entry);
        }
    }

    /** Such refusals say nothing of any file, and a further listing would only wait for the same store again. */
    private static boolean areOutages(List<Decision> all) {
        return !all.isEmpty()
                && all.stream()
                        .allMatch(each -> each.verdict() == Verdict.REFUSED && each.code() == Code.STORE_UNAVAILABLE);
    }

    private List<Decision> stillTrue(List<Decision> all) {
        await(surveyTables(all));
        ListingSnapshot again = await(detector.listAndRecord(
                List.of(), new ChangeDetector.Scope(listing.sourcesListed(), true, scope), caller));
        return all.stream()
                .filter(decision -> citesCurrentFiles(decision) && !isNewlyRefused(decision, again))
                .filter(decision -> listing.isInLedger(decision.shard()))
                .filter(decision -> !unreadTables.containsKey(decision.shard()))
                .toList();
    }

    /** An audit, which gives verdicts only to released shards, reads no source. */
    private CompletableFuture<?> surveyTables(List<Decision> decisions) {
        return detector.survey(tables -> tables.beforeVerdicts(
                decisions.stream()
                        .map(Decision::shard)
                        .filter(shard ->
                                !(afresh && listing.state().shard(shard).sourceIsReleased()))
                        .toList(),
                unreadTables::put));
    }

    private CompletableFuture<Void> pin(List<Decision> decisions) {
        return session.places.pinFoldersOf(decisions.stream()
                .filter(decision -> decision.verdict() == Verdict.VERIFIED)
                .map(Decision::shard)
                .toList());
    }

    /** A decision that the ledger drops settles nothing, unless it has the same one already. */
    private void record(List<Decision> entry) {
        entry.stream()
                .filter(decision ->
                        decision.offences() != null || (decision.verdict() == Verdict.VERIFIED && !erasures.isEmpty()))
                .forEach(decision -> listed.add(decision.shard()));
        Outcome outcome = await(session.attempt(new VerdictCommand.Decide(
                session.job.name(),
                entry,
                session.environment.stamp(caller),
                null,
                obligations,
                hooks.proofsOf(entry),
                List.copyOf(erasures))));
        entry.stream()
                .filter(decision -> outcome.shards().contains(decision.shard())
                        || decision.equals(
                                session.state().shard(decision.shard()).decision()))
                .forEach(decision -> decided.add(decision.shard()));
    }

    /** A marker of an unfinished export or of a table format may lie outside every digest, and then ends no generation. */
    private boolean isNewlyRefused(Decision decision, ListingSnapshot again) {
        return again.refusalOf(decision.shard()) != null && listing.refusalOf(decision.shard()) == null;
    }

    /** The ledger holds a decision only against its own shard's files of a live archive, but an offender may cite any. */
    private boolean citesCurrentFiles(Decision decision) {
        Digest cited = decision.offences() == null ? null : decision.offences().allArchiveFiles();
        return cited == null
                || cited.equals(session.state().shards().stream()
                        .limit(session.job.shardCount())
                        .map(ShardState::archiveFiles)
                        .filter(Objects::nonNull)
                        .reduce(Digest.EMPTY, Digest::plus));
    }

    /** Whether the ledger may have dropped a decision because some job has gained an obligation, or an erasure has ended, since this round began. */
    boolean isOvertaken() {
        return obligations != session.ledger.fence().obligations() && !decided.containsAll(listed);
    }

    private void phase(String name, int shards) {
        meter.phase(name);
        JobLog.phase(session.job, name + ", shards: " + shards);
    }
}
