package shardproof.control.verify;

import static shardproof.control.runtime.Procedures.await;
import static shardproof.control.runtime.Procedures.awaitEnd;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.database.TableRead;
import shardproof.control.database.TableSurveys;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.Findings;
import shardproof.control.listing.Housekeeping;
import shardproof.control.listing.ListingPass;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.JobLog;
import shardproof.control.runtime.Precedence;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.Meter;
import shardproof.control.schedule.RunPause;
import shardproof.control.tasks.ManifestInspector;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.ledger.Command;
import shardproof.ledger.JobState;
import shardproof.ledger.Run;
import shardproof.ledger.VerdictCommand;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.task.Chunk;
import shardproof.task.ProbeTask;
import shardproof.task.Result;

/**
 * Serves the runs that were waiting when it began, with as many {@link Round}s as their shards need. It is a
 * {@linkplain shardproof.control.runtime.Procedures procedure}.
 */
public final class Verification {
    private static final String NOT_COMPARED = "the stores could not be compared: ";
    private static final int MAX_CHANGED_ROUNDS = 8;

    /** Each round finds the losses of one more stage. */
    private static final int MAX_LOSS_ROUNDS = 24;

    /** A read that fails under a standing verdict is tried in one more round, and after that by the next run. */
    private static final int MAX_DOUBT_ROUNDS = 1;

    /** A smaller job is listed so quickly that resuming its scans early would gain nothing. */
    private static final int LEAST_RESUMED_CHUNKS = 512;

    private final Session session;
    private final ChangeDetector detector;
    private final Precedence.Ticket ticket;

    private final long lastRun;
    private final RunHooks hooks;
    private final RunPause pause;

    private final Collection<Run> runs;
    private final String caller;
    private final boolean afresh;

    /** Shards whose verdict stands, but has to be borne out by reading again. */
    private final Set<Integer> toReview = new TreeSet<>();

    /** Shards whose table could not be read. The run goes on without them, and refuses them at its end. */
    private final NavigableMap<Integer, Refusal> unreadTables = new TreeMap<>();

    /** Shards whose table may hold any rows, as far as an audit knows. It reviews their verdicts, but makes none. */
    private final Set<Integer> unknownTables = new TreeSet<>();

    private final Set<Integer> settled = new TreeSet<>();
    private List<Refusal> faults = List.of();
    private Meter meter = new Meter();
    private @Nullable ListingSnapshot lastListing;
    private CompletableFuture<?> keeping = Futures.done();
    private int doubtRounds;
    private int changedRounds;
    private int lossRounds;
    private @Nullable String note;

    public Verification(
            Session session,
            ChangeDetector detector,
            SortedMap<Long, Run> waiting,
            Precedence.Ticket ticket,
            RunHooks hooks) {
        this.ticket = ticket;
        this.session = session;
        this.detector = detector;
        lastRun = waiting.lastKey();
        runs = waiting.values();
        this.hooks = hooks;
        pause = session.scheduler.beginRun(session.job.name());

        caller = callersOf(runs);
        afresh = runs.stream().anyMatch(Run::afresh);
    }

    public Meter meter() {
        return meter;
    }

    /** With {@code mayRepeat}, it leaves the runs waiting for another verification if a verdict is voided as they end. */
    public void run(boolean mayRepeat) {
        // It reads the job's results, so it is made only once the run begins.
        var housekeeping = new Housekeeping(session);
        hooks.begin(caller);
        if (session.resumes(lastRun)
                && !session.ledger.chunks(session.job.name()).isEmpty()) {
            pause.storesHaveWorked();
        }
        try {
            try {
                reachVerdicts(housekeeping);
                release();
                tidy(housekeeping);
            } catch (TaskFailedException failure) {
                giveUp(failure);
            }
            refuseUnreadTables();
            hooks.recordAudits(note);
            finish(mayRepeat);
        } finally {
            session.scheduler.endRun(pause);
        }
    }

    private void reachVerdicts(Housekeeping housekeeping) {
        try {
            session.places.begin(runs);
            forgetOldestReads();
            surveyTables();
            runRounds(housekeeping);
            if (!session.state().temporary() && hooks.reviewLists(scope(), afresh)) {
                runRounds(housekeeping);
            }
        } finally {
            ticket.end();
        }
    }

    private void tidy(Housekeeping housekeeping) {
        hooks.afterVerdicts(scope(), Objects.requireNonNull(lastListing), housekeeping, caller);
        // A doubt concerns only the verdicts that stand.
        if (session.state().standing().isEmpty()) {
            await(Findings.resolve(session, session.state()));
        }
        meter.phase("tidying");
        await(keeping);
        await(detector.betweenListings(housekeeping::clear));
    }

    /** An act or a restore may have voided a verdict since the last round, and may do so until the log has the runs' end. */
    private void finish(boolean mayRepeat) {
        JobState state = session.state();
        session.manifests.endRun(scope().stream()
                .filter(shard -> note == null && state.shard(shard).standing() != null)
                .toList());
        boolean voided = shardsOf(run -> run.audit() == null).stream()
                .map(shard -> state.shard(shard).verdict())
                .anyMatch(verdict -> verdict == Verdict.VOID || verdict == Verdict.PENDING);
        if (note == null && voided) {
            if (mayRepeat) {
                return;
            }
            note =
                    "verdicts keep being voided as the run ends; verify again once the writers and other commands have paused";
        }
        JobLog.phase(session.job, "run " + lastRun + " has ended" + (note == null ? "" : ": " + note));
        await(session.commit(new Command.Finish(
                session.job.name(),
                lastRun,
                note,
                faults.stream().map(Refusal::reason).toList(),
                note == null && mayRepeat ? Command.Finish.generationsOf(state.shards()) : null)));
    }

    private void forgetOldestReads() {
        for (Run run : List.copyOf(runs)) {
            if (run.audit() != null && run.audit().reread() != null) {
                await(session.scans.reread(
                        run.audit().reread(), Instant.parse(run.stamp().at())));
            }
        }
    }

    private void surveyTables() {
        await(detector.survey(tables -> tables.beforeRun(shardsOf(run -> run.audit() == null), unreadTables::put)));
        if (scope().isEmpty() && !unreadTables.isEmpty()) {
            TableRead.require(unreadTables.firstEntry().getValue());
        }
        List<Integer> audited = runs.stream()
                .filter(run -> run.audit() != null)
                .flatMap(run -> run.shards().stream())
                .filter(shard -> shard < session.job.shardCount())
                .distinct()
                .toList();
        unknownTables.addAll(await(detector.surveys.unknown(audited)));
    }

    /** An outage shows no change, so only a fault of the table itself voids a verdict that stands. */
    private void refuseUnreadTables() {
        if (unreadTables.isEmpty()) {
            return;
        }
        Refusal first = unreadTables.firstEntry().getValue();
        note = Objects.requireNonNullElse(note, NOT_COMPARED + first.reason());
        faults = Stream.concat(faults.stream(), Stream.of(first)).distinct().toList();
        for (var unread : unreadTables.entrySet()) {
            int shard = unread.getKey();
            if (TableSurveys.isFinding(unread.getValue())
                    && session.state().shard(shard).standing() != null) {
                await(session.commit(new VerdictCommand.Invalidate(
                        session.job.name(),
                        List.of(shard),
                        unread.getValue().reason(),
                        session.environment.stamp(caller))));
            }
        }
        refuse(unreadTables);
    }

    private CompletableFuture<?> findReviews(boolean manifestsAreWhole) {
        JobState state = session.state();
        ManifestInspector evidence = new ManifestInspector(session);
        toReview.addAll(state.doubt() != null ? scope() : shardsOf(Run::afresh));
        return Futures.each(scope(), shard -> {
            Decision.Basis basis = state.shard(shard).standing();
            return basis == null
                    ? Futures.done()
                    : (manifestsAreWhole ? CompletableFuture.completedFuture(true) : evidence.intact(basis))
                            .thenAccept(intact -> {
                                if (!intact || state.shard(shard).isProvisional()) {
                                    toReview.add(shard);
                                }
                            });
        });
    }

    private void runRounds(Housekeeping housekeeping) {
        Round round = runRound(housekeeping);
        while (needsAnother(round)) {
            await(session.forgetObjects(round.failures.lost));
            round = runRound(housekeeping);
        }
    }

    private Round runRound(Housekeeping housekeeping) {
        meter = new Meter();
        JobLog.phase(session.job, "listing, for run " + lastRun + " of " + caller);
        KeptListing.Timed listed = lastListing == null ? listFirst() : list();
        ListingSnapshot listing = listed.listing();
        lastListing = listing;
        pause.storesHaveWorked();

        List<Integer> shards = open(listing.state());
        Round round = new Round(session, detector, listing, meter, caller, afresh, hooks);
        await(housekeeping.plan(listing, hooks.needsArchive() ? concat(shards, FileRole.ARCHIVE) : shards));
        round.run(shards, listed.ticks(), hooks.needsArchive());
        takeNoteOf(round);
        return round;
    }

    /** The standing verdicts' manifests are inspected beside the first listing. */
    private KeptListing.Timed listFirst() {
        CompletableFuture<KeptListing.Timed> listed =
                session.environment.procedures().call(this::resumeOrList);
        CompletableFuture<?> inspected =
                session.manifests.vouchesFor(afresh ? List.of() : scope()).thenCompose(this::findReviews);
        return await(listed.thenCombine(inspected, (listing, _) -> listing));
    }

    private KeptListing.Timed resumeOrList() {
        Optional<KeptListing.Timed> kept = await(new KeptListing(session, lastRun).find());
        if (kept.isEmpty()) {
            return list();
        }
        JobLog.phase(session.job, "going on with the last leader's listing");
        await(detector.admitWorkers());
        return kept.get();
    }

    private KeptListing.Timed list() {
        long began = session.alarms.ticks();
        var listed = new KeptListing.Timed(listStores(), session.alarms.ticks() - began);
        keeping = CompletableFuture.allOf(keeping, new KeptListing(session, lastRun).keep(listed));
        return listed;
    }

    /** An audit needs only the archive, so it goes on without sources that are released and cannot be listed. */
    private ListingSnapshot listStores() {
        List<Integer> owners = new ArrayList<>(scope());
        owners.add(FileRole.ARCHIVE);
        owners.addAll(hooks.auditedSources());
        // A round reads a live archive's new files itself, beside the sources, but no round begins for verdicts that
        // stand.
        boolean newFiles = !afresh && !session.state().standing().isEmpty();
        boolean needsSources = !needsOnlyArchive();
        pause.waitOnlyFor(_ -> needsSources);
        var listing = detector.listAndRecord(owners, new ChangeDetector.Scope(true, newFiles), caller);
        scanSourcesMeanwhile();
        resumeScansMeanwhile();
        awaitEnd(listing);
        pause.waitOnlyFor(_ -> true);
        try {
            return await(listing);
        } catch (TaskFailedException failure) {
            if (!(failure.trouble() instanceof Result.Refused && needsOnlyArchive())) {
                throw failure;
            }
            // A probe also asks whether a source's bucket replicates its deletions.
            pause.waitOnlyFor(task -> !(task instanceof ProbeTask));
            return await(detector.listAndRecord(owners, new ChangeDetector.Scope(false, false), caller));
        }
    }

    private boolean needsOnlyArchive() {
        JobState state = session.state();
        return runs.stream().allMatch(run -> run.afresh() && !run.release())
                && scope().stream().allMatch(shard -> state.shard(shard).sourceIsReleased());
    }

    /** Whatever a new job's listing finds, its sources will be read, so they need not wait for the archive's files. */
    private void scanSourcesMeanwhile() {
        ListingPass pass = detector.pass();
        boolean isNew = session.state().shards().stream()
                .allMatch(shard -> shard.sourceFiles() == null && shard.decision() == null && shard.release() == null);
        if (pass != null && isNew && session.ledger.chunks(session.job.name()).isEmpty()) {
            Set<Integer> shards = Set.copyOf(scope());
            pass.tell(files -> {
                if (files.list() != null && shards.contains(files.chunk().owner())) {
                    session.scanAhead(files);
                }
            });
        }
    }

    /** A new leader must list again, but each chunk that the last one had planned can be scanned as soon as it is seen unchanged. */
    private void resumeScansMeanwhile() {
        ListingPass pass = detector.pass();
        if (pass == null || lastListing != null || afresh) {
            return;
        }
        JobState state = session.state();
        Set<Integer> owners = scope().stream()
                .filter(shard -> state.shard(shard).standing() == null
                        && state.shard(shard).release() == null)
                .collect(Collectors.toSet());
        Set<Chunk> planned = session.resumes(lastRun) && !owners.isEmpty()
                ? Set.copyOf(session.ledger.chunks(session.job.name()))
                : Set.of();
        if (planned.size() >= LEAST_RESUMED_CHUNKS) {
            pass.tell(files -> {
                int owner = files.chunk().owner();
                if (session.resumes(lastRun)
                        && files.list() != null
                        && planned.contains(files.chunk())
                        && (owner == FileRole.ARCHIVE || owners.contains(owner))) {
                    var _ = session.scans.scan(files);
                }
            });
        }
    }

    private void takeNoteOf(Round round) {
        settled.addAll(round.settled());
        unreadTables.putAll(round.unreadTables);
        JobState state = session.state();
        // A later round may cover fewer shards, so earlier faults stay for as long as any shard is refused.
        round.failures.add(faults);
        boolean refused = hooks.isAuditRefused()
                || scope().stream().anyMatch(shard -> state.shown(shard).verdict() == Verdict.REFUSED);
        round.failures.add(Stream.ofNullable(state.unread())
                .filter(_ -> round.failures.faults.isEmpty())
                .toList());
        faults = refused ? List.copyOf(round.failures.faults) : List.of();
    }

    /** Whether work is left that a further round may finish. If it may not, the note says why. */
    private boolean needsAnother(Round round) {
        JobState state = session.state();
        if (open(state).isEmpty() && !hooks.isAuditOpen() && !reviewsOverruledDoubt(round, state)) {
            return false;
        }
        String map = session.job.mapSha256();
        boolean hasPrecedence = round.isOvertaken() && ticket.overtaken();
        if (round.unreadable() != null && ++doubtRounds > MAX_DOUBT_ROUNDS) {
            note = round.unreadable();
        } else if (map != null && round.failures.lost.contains(map)) {
            note = "the work store has lost the shard map; verify again to restore it";
        } else if (round.failures.anyLost() && ++lossRounds > MAX_LOSS_ROUNDS) {
            note = "the work store keeps losing objects; check that all nodes share it, and verify again";
        } else if (!round.failures.anyLost() && !hasPrecedence && ++changedRounds > MAX_CHANGED_ROUNDS) {
            note = round.isOvertaken()
                    ? "files keep changing, or other shards keep passing the gate; verify again once those have paused"
                    : "files keep changing; pause the writers, and verify again";
        } else {
            return true;
        }
        return false;
    }

    /** Another worker has read the files that one could not, but only a round that begins after a doubt can end it. */
    private boolean reviewsOverruledDoubt(Round round, JobState state) {
        List<Integer> standing = scope().stream()
                .filter(shard -> state.shard(shard).standing() != null)
                .toList();
        if (state.doubt() == null || standing.isEmpty() || doubtRounds >= MAX_DOUBT_ROUNDS || !round.hasReadArchive()) {
            return false;
        }
        doubtRounds++;
        toReview.addAll(standing);
        standing.forEach(settled::remove);
        return true;
    }

    /** The shards that still need a round. */
    private List<Integer> open(JobState state) {
        return scope().stream()
                .filter(shard -> switch (state.shard(shard).verdict()) {
                    case VERIFIED, MISMATCH -> toReview.contains(shard) && !settled.contains(shard);
                    case REFUSED -> !settled.contains(shard);
                    case PENDING, VOID -> true;
                })
                .toList();
    }

    /** Releases through the same check as any client. A request to release is withdrawn if its caller is revoked. */
    private void release() {
        JobState state = session.state();
        if (note == null && state.doubt() != null && !state.standing().isEmpty()) {
            note = "a verdict's files cannot be read again: " + state.doubt();
        }
        List<Run> releasing = state.runs().headMap(lastRun + 1).values().stream()
                .filter(run -> note == null && run.release())
                .toList();
        // A receipt names only those who asked for its shard.
        ListMultimap<String, Request.Claim> byCallers = LinkedListMultimap.create();
        for (int shard : scope()) {
            List<Run> asking = releasing.stream()
                    .filter(run -> run.shards().contains(shard))
                    .toList();
            if (!asking.isEmpty() && state.shard(shard).verdict() == Verdict.VERIFIED) {
                byCallers.put(callersOf(asking), new Request.Claim(shard, null, null));
            }
        }
        for (String callers : byCallers.keySet()) {
            release(List.copyOf(byCallers.get(callers)), callers);
        }
    }

    private void release(List<Request.Claim> claims, String callers) {
        meter.phase("releasing");
        try {
            hooks.release(claims, callers).outcomes().stream()
                    .filter(outcome -> outcome.refusal() != null)
                    .findFirst()
                    .ifPresent(outcome -> note = "shard " + outcome.shard() + " is not released: " + outcome.refusal());
        } catch (UnavailableException unavailable) {
            note = "no shard is released for " + callers + ": " + unavailable.getMessage();
        }
    }

    /** Ends a run whose stores cannot be listed. Verdicts that stand are left alone: no change was seen. */
    private void giveUp(TaskFailedException failure) {
        if (!(failure.trouble() instanceof Result.Refused refused)) {
            throw new IllegalStateException("a round handles its own losses", failure);
        }
        Refusal reason = refused.refusals().getFirst();
        note = NOT_COMPARED + reason.reason();
        faults = reason.code() == Code.PLACE_DIFFERS ? List.of() : List.of(reason);
        hooks.giveUp(reason);
        refuse(Maps.toMap(scope(), _ -> reason));
    }

    private void refuse(Map<Integer, Refusal> reasons) {
        JobState state = session.state();
        List<Decision> refusals = reasons.entrySet().stream()
                .map(each -> Decision.refused(
                        each.getKey(), state.shard(each.getKey()).generation(), each.getValue()))
                .toList();
        await(session.commit(
                refusals,
                part -> new VerdictCommand.Decide(session.job.name(), part, session.environment.stamp(caller))));
    }

    private static String callersOf(Collection<Run> runs) {
        return runs.stream().map(run -> run.stamp().by()).distinct().collect(Collectors.joining(", "));
    }

    private List<Integer> scope() {
        return shardsOf(_ -> true);
    }

    /** An audit reads no source, so it gives a verdict only to a shard whose source is known to be released. A copy gives none. */
    private List<Integer> shardsOf(Predicate<Run> which) {
        JobState state = session.state();
        return runs.stream()
                .filter(which)
                .flatMap(run -> run.shards().stream()
                        .filter(shard -> shard < session.job.shardCount() && !unreadTables.containsKey(shard))
                        .filter(shard -> run.audit() == null
                                || (!state.temporary()
                                        && state.shard(shard).sourceIsReleased()
                                        && (state.shard(shard).standing() != null || !unknownTables.contains(shard)))))
                .distinct()
                .sorted()
                .toList();
    }

    private static List<Integer> concat(List<Integer> shards, int owner) {
        return Stream.concat(shards.stream(), Stream.of(owner)).toList();
    }
}
