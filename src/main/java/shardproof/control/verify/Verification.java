package shardproof.control.verify;

import com.google.common.base.Suppliers;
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
import java.util.function.Supplier;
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

/** Serves the runs that were waiting when it began, with as many {@link Round}s as their shards need. */
public final class Verification {
    private static final String NOT_COMPARED = "the stores could not be compared: ";
    private static final int MAX_CHANGED_ROUNDS = 8;

    /** Each round finds the losses of one more stage. */
    private static final int MAX_LOSS_ROUNDS = 24;

    /** A read that fails under a standing verdict is tried in one more round, and after that by the next run. */
    private static final int MAX_DOUBT_ROUNDS = 1;

    /** A smaller job is listed too soon for its workers to miss their scans. */
    private static final int LEAST_RESUMED_CHUNKS = 512;

    private final Session session;
    private final ChangeDetector detector;
    private final Precedence.Ticket ticket;
    /** It reads the job's results, so it is made only once the run begins. */
    private final Supplier<Housekeeping> housekeeping;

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
        housekeeping = Suppliers.memoize(() -> new Housekeeping(session));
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
    public CompletableFuture<Void> run(boolean mayRepeat) {
        Housekeeping tidying = housekeeping.get();
        hooks.begin(caller);
        if (session.resumes(lastRun)
                && !session.ledger.chunks(session.job.name()).isEmpty()) {
            pause.storesHaveWorked();
        }
        return Futures.done()
                .thenRun(() -> session.places.begin(runs))
                .thenCompose(begun -> forgetOldestReads())
                .thenCompose(forgotten -> surveyTables())
                .thenCompose(surveyed -> round(() -> session.manifests
                        .vouchesFor(afresh ? List.of() : scope())
                        .thenCompose(this::findReviews)))
                .thenCompose(done -> reviewLists())
                .whenComplete((_, _) -> ticket.end())
                .thenCompose(done -> release())
                .thenCompose(done -> hooks.afterVerdicts(scope(), Objects.requireNonNull(lastListing), tidying, caller))
                // A doubt concerns only the verdicts that stand.
                .thenCompose(done -> session.state().standing().isEmpty()
                        ? Findings.resolve(session, session.state())
                        : Futures.done())
                .thenRun(() -> meter.phase("tidying"))
                .thenCompose(done -> keeping)
                .thenCompose(done -> detector.betweenListings(tidying::clear))
                .exceptionallyCompose(this::giveUp)
                .thenCompose(done -> refuseUnreadTables())
                .thenCompose(done -> hooks.recordAudits(note))
                .thenCompose(done -> finish(mayRepeat))
                .whenComplete((_, _) -> session.scheduler.endRun(pause));
    }

    /** An act or a restore may have voided a verdict since the last round, and may do so until the log has the runs' end. */
    private CompletableFuture<Void> finish(boolean mayRepeat) {
        JobState state = session.state();
        session.manifests.endRun(scope().stream()
                .filter(shard -> note == null && state.shard(shard).standing() != null)
                .toList());
        boolean voided = shardsOf(run -> run.audit() == null).stream()
                .map(shard -> state.shard(shard).verdict())
                .anyMatch(verdict -> verdict == Verdict.VOID || verdict == Verdict.PENDING);
        if (note == null && voided) {
            if (mayRepeat) {
                return Futures.done();
            }
            note =
                    "verdicts keep being voided as the run ends; verify again once the writers and other commands have paused";
        }
        JobLog.phase(session.job, "run " + lastRun + " has ended" + (note == null ? "" : ": " + note));
        return session.commit(new Command.Finish(
                session.job.name(),
                lastRun,
                note,
                faults.stream().map(Refusal::reason).toList(),
                note == null && mayRepeat ? Command.Finish.generationsOf(state.shards()) : null));
    }

    private CompletableFuture<Void> forgetOldestReads() {
        return Futures.inTurn(
                List.copyOf(runs),
                run -> run.audit() == null || run.audit().reread() == null
                        ? Futures.done()
                        : session.scans.reread(
                                run.audit().reread(), Instant.parse(run.stamp().at())));
    }

    private CompletableFuture<Void> surveyTables() {
        return detector.survey(tables -> tables.beforeRun(shardsOf(run -> run.audit() == null), unreadTables::put))
                .thenRun(() -> TableRead.require(
                        scope().isEmpty() && !unreadTables.isEmpty()
                                ? unreadTables.firstEntry().getValue()
                                : null))
                .thenCompose(read -> detector.surveys.unknown(runs.stream()
                        .filter(run -> run.audit() != null)
                        .flatMap(run -> run.shards().stream())
                        .filter(shard -> shard < session.job.shardCount())
                        .distinct()
                        .toList()))
                .thenAccept(unknownTables::addAll);
    }

    /** An outage shows no change, so only a fault of the table itself voids a verdict that stands. */
    private CompletableFuture<Void> refuseUnreadTables() {
        if (unreadTables.isEmpty()) {
            return Futures.done();
        }
        note = Objects.requireNonNullElse(
                note, NOT_COMPARED + unreadTables.firstEntry().getValue().reason());
        faults = Stream.concat(
                        faults.stream(), Stream.of(unreadTables.firstEntry().getValue()))
                .distinct()
                .toList();
        Map<Integer, Refusal> findings = Maps.filterValues(unreadTables, TableSurveys::isFinding);
        return Futures.inTurn(
                        List.copyOf(findings.entrySet()),
                        found -> session.state().shard(found.getKey()).standing() == null
                                ? Futures.done()
                                : session.commit(new VerdictCommand.Invalidate(
                                        session.job.name(),
                                        List.of(found.getKey()),
                                        found.getValue().reason(),
                                        session.environment.stamp(caller))))
                .thenCompose(voided -> refuse(unreadTables));
    }

    private CompletableFuture<Void> reviewLists() {
        return session.state().temporary()
                ? Futures.done()
                : hooks.reviewLists(scope(), afresh)
                        .thenCompose(voided -> voided ? round(Futures::done) : Futures.done());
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

    private CompletableFuture<Void> round(Supplier<CompletableFuture<?>> besideListing) {
        meter = new Meter();
        JobLog.phase(session.job, "listing, for run " + lastRun + " of " + caller);
        List<Integer> owners = new ArrayList<>(scope());
        owners.add(FileRole.ARCHIVE);
        owners.addAll(hooks.auditedSources());
        return resumeOrList(owners)
                .thenCombine(besideListing.get(), (listed, done) -> listed)
                .thenCompose(listed -> {
                    ListingSnapshot listing = listed.listing();
                    lastListing = listing;
                    pause.storesHaveWorked();
                    List<Integer> shards = open(listing.state());
                    Round round = new Round(session, detector, listing, meter, caller, afresh, hooks);
                    return housekeeping
                            .get()
                            .plan(listing, hooks.needsArchive() ? concat(shards, FileRole.ARCHIVE) : shards)
                            .thenCompose(planned -> round.run(shards, listed.ticks(), hooks.needsArchive()))
                            .thenCompose(done -> after(round));
                });
    }

    private CompletableFuture<KeptListing.Timed> resumeOrList(List<Integer> owners) {
        var kept = new KeptListing(session, lastRun);
        return (lastListing == null
                        ? kept.find()
                        : CompletableFuture.completedFuture(Optional.<KeptListing.Timed>empty()))
                .thenCompose(found -> {
                    if (found.isPresent()) {
                        JobLog.phase(session.job, "going on with the last leader's listing");
                        return detector.admitWorkers().thenApply(admitted -> found.get());
                    }
                    long began = session.alarms.ticks();
                    CompletableFuture<ListingSnapshot> listed = list(owners);
                    scanSourcesMeanwhile();
                    resumeScansMeanwhile();
                    return listed.thenApply(listing -> {
                        var timed = new KeptListing.Timed(listing, session.alarms.ticks() - began);
                        keeping = CompletableFuture.allOf(keeping, kept.keep(timed));
                        return timed;
                    });
                });
    }

    /** An audit needs only the archive, so it goes on without sources that are released and cannot be listed. */
    private CompletableFuture<ListingSnapshot> list(List<Integer> owners) {
        // A round reads a live archive's new files itself, beside the sources, but no round begins for verdicts that
        // stand.
        boolean newFiles = !afresh && !session.state().standing().isEmpty();
        boolean needsSources = !needsOnlyArchive();
        pause.waitOnlyFor(_ -> needsSources);
        return detector.listAndRecord(owners, new ChangeDetector.Scope(true, newFiles), caller)
                .whenComplete((_, _) -> pause.waitOnlyFor(_ -> true))
                .exceptionallyCompose(failure -> {
                    if (!(TaskFailedException.of(failure) instanceof Result.Refused && needsOnlyArchive())) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    // A probe also asks whether a source's bucket replicates its deletions.
                    pause.waitOnlyFor(task -> !(task instanceof ProbeTask));
                    return detector.listAndRecord(owners, new ChangeDetector.Scope(false, false), caller);
                });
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

    private CompletableFuture<Void> after(Round round) {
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
        if (open(state).isEmpty() && !hooks.isAuditOpen() && !reviewsOverruledDoubt(round, state)) {
            return Futures.done();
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
            return session.forgetObjects(round.failures.lost).thenCompose(forgotten -> round(Futures::done));
        }
        return Futures.done();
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
    private CompletableFuture<Void> release() {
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
        return Futures.inTurn(
                List.copyOf(byCallers.keySet()), callers -> release(List.copyOf(byCallers.get(callers)), callers));
    }

    private CompletableFuture<Void> release(List<Request.Claim> claims, String callers) {
        meter.phase("releasing");
        return hooks.release(claims, callers)
                .thenAccept(checked -> checked.outcomes().stream()
                        .filter(outcome -> outcome.refusal() != null)
                        .findFirst()
                        .ifPresent(outcome ->
                                note = "shard " + outcome.shard() + " is not released: " + outcome.refusal()))
                .exceptionallyCompose(failure -> {
                    if (!(Futures.cause(failure) instanceof UnavailableException unavailable)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    note = "no shard is released for " + callers + ": " + unavailable.getMessage();
                    return Futures.done();
                });
    }

    /** Ends a run whose stores cannot be listed. Verdicts that stand are left alone: no change was seen. */
    private CompletableFuture<Void> giveUp(Throwable failure) {
        if (!(TaskFailedException.of(failure) instanceof Result.Refused refused)) {
            throw new IllegalStateException("a round handles its own losses", failure);
        }
        Refusal reason = refused.refusals().getFirst();
        note = NOT_COMPARED + reason.reason();
        faults = reason.code() == Code.PLACE_DIFFERS ? List.of() : List.of(reason);
        hooks.giveUp(reason);
        return refuse(Maps.toMap(scope(), _ -> reason));
    }

    private CompletableFuture<Void> refuse(Map<Integer, Refusal> reasons) {
        JobState state = session.state();
        List<Decision> refusals = reasons.entrySet().stream()
                .map(each -> Decision.refused(
                        each.getKey(), state.shard(each.getKey()).generation(), each.getValue()))
                .toList();
        return session.commit(
                refusals,
                part -> new VerdictCommand.Decide(session.job.name(), part, session.environment.stamp(caller)));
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
