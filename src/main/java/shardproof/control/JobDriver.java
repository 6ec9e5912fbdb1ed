package shardproof.control;

import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import shardproof.api.Caller;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.control.custody.erase.ArchiveTurns;
import shardproof.control.custody.release.Forgetting;
import shardproof.control.custody.release.ReleaseCheck;
import shardproof.control.custody.run.RunCustody;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.Findings;
import shardproof.control.listing.Housekeeping;
import shardproof.control.listing.SharedListing;
import shardproof.control.listing.WorkingSets;
import shardproof.control.offenders.FullLists;
import shardproof.control.places.PlaceCheck;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.JobLog;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.control.verify.Verification;
import shardproof.ledger.Command;
import shardproof.ledger.JobState;
import shardproof.ledger.ListingCommand;
import shardproof.ledger.Run;
import shardproof.log.NotLeaderException;
import shardproof.task.Result;

/** Keeps one {@link Verification} of a job going while runs wait, and lists the stores on a timer in between. */
@SuppressWarnings("FutureReturnValueIgnored") // Nobody waits here: outcomes go to the ledger.
final class JobDriver {
    private static final String TIMER = "timer";

    /** A job lists for itself if the one whose listing or reads it was to share takes this much longer than the timer's period. */
    private static final int SHARING_PATIENCE_TICKS = 900 * Environment.TICKS_PER_SECOND;

    /** A job that is due waits this long for the busy jobs of its archive, since only idle ones can share a listing. */
    private static final int GATHERING_TICKS = 60 * Environment.TICKS_PER_SECOND;

    /** How often in a row runs are served again because a verdict was voided as they ended. */
    private static final int MAX_REPEATS = 3;

    final Session session;
    final Findings findings;
    final WorkingSets.WorkingSet room;

    private final ChangeDetector detector;
    private @Nullable Verification verification;
    private int repeats;
    private boolean tidying;

    /** Whether a step waits for the run under way. The next run then waits for a step, so the two take turns. */
    private boolean stepIsNext;

    private long ticksSinceListing;
    private long busyTicks;

    JobDriver(Session session, WorkingSets workingSets) {
        room = workingSets.new WorkingSet(session);
        this.session = session;
        this.detector = new ChangeDetector(session, room);
        findings = new Findings(session);
        session.onFinding(findings::report);
        session.ledger.listen(JobLog::event);
    }

    void resume() {
        JobState state = session.state();
        SortedMap<Long, Run> runs = state.readyRuns();
        if (verification != null
                || tidying
                || stepIsNext
                || runs.isEmpty()
                || !state.revision().equals(session.revision)) {
            return;
        }
        if (session.precedence.isLull()) {
            session.alarms.after(1).thenRun(this::resume);
            return;
        }
        Verification started = new Verification(
                session, detector, runs, session.precedence.ticket(), new RunCustody(session, detector, runs.values()));
        verification = started;
        room.during(() -> session.environment.procedures().run(() -> started.run(repeats < MAX_REPEATS)))
                .exceptionallyCompose(failure -> abandon(runs.lastKey(), failure))
                .thenRun(() -> {
                    verification = null;
                    repeats = session.state().runs().containsKey(runs.lastKey()) ? repeats + 1 : 0;
                    resume();
                });
    }

    CompletableFuture<Reply.Checked> check(Caller caller, Request.Check request) {
        return PlaceCheck.around(
                session.places,
                request,
                atPin -> room.duringGate(() -> ReleaseCheck.run(session, detector, atPin, caller)));
    }

    /** See {@link ArchiveTurns#take}. A caller that leaves gives up its place, or each would keep a thread through an outage. */
    <T> CompletableFuture<T> betweenRuns(
            Caller caller, BiFunction<Session, ChangeDetector, CompletableFuture<T>> step) {
        if (caller.left().getAsBoolean()) {
            stepIsNext = false;
            resume();
            caller.requireWaiting();
        }
        if (verification != null || tidying) {
            stepIsNext |= verification != null;
            return session.alarms.after(1).thenCompose(later -> betweenRuns(caller, step));
        }
        stepIsNext = false;
        tidying = true;
        return room.during(() -> step.apply(session, detector)).whenComplete((done, failure) -> {
            tidying = false;
            resume();
        });
    }

    Forgetting forgetting(Caller caller) {
        return new Forgetting(session, detector, caller);
    }

    FullLists fullLists() {
        return new FullLists(session, detector);
    }

    /** Returns the progress of the run under way, if there is one. */
    JobStatus.@Nullable Progress tick(Collection<JobDriver> all) {
        session.tick();
        ticksSinceListing = detector.isListingAll() ? 0 : ticksSinceListing + 1;
        busyTicks = isBusy() ? busyTicks + 1 : 0;
        if (isDue(all)) {
            ticksSinceListing = 0;
            if (hasVerdicts()) {
                relistWith(all.stream().filter(this::canServe).toList());
            }
        }
        return verification == null
                ? null
                : verification
                        .meter()
                        .tick(
                                detector.pass(),
                                session.finishedTasks(),
                                session.scheduler.openTasks(session.job.name()),
                                session.scheduler.activity(session.job.name()),
                                session.scheduler.stall(session.job.name()));
    }

    private boolean isDue(Collection<JobDriver> all) {
        long period = session.environment.relistTicks();
        if (period == 0 || ticksSinceListing < period || session.precedence.isLull()) {
            return false;
        }
        if (ticksSinceListing < period + SHARING_PATIENCE_TICKS && all.stream().anyMatch(this::readsForThis)) {
            return false;
        }
        return ticksSinceListing >= period + GATHERING_TICKS
                || all.stream()
                        .filter(job -> job.isBusy() && job.busyTicks < GATHERING_TICKS)
                        .noneMatch(job -> job.hasVerdicts() && SharedListing.serves(session, job.session));
    }

    /** Whether another job's run is reading this live archive's new files, most of which this job's range can then skip. */
    private boolean readsForThis(JobDriver other) {
        return other.verification != null
                && !equals(other)
                && session.job.live()
                && session.job.range() != null
                && other.session.job.range() != null
                && other.session.job.archivePath().equals(session.job.archivePath());
    }

    private boolean isBusy() {
        return tidying || !detector.isIdle();
    }

    private boolean hasVerdicts() {
        JobState state = session.ledger.find(session.job.name());
        return state != null && !state.standing().isEmpty();
    }

    /** A job whose own sources cannot be listed would fail the others each time. */
    private boolean canServe(JobDriver other) {
        return !equals(other)
                && other.ticksSinceListing >= 0
                && detector.isIdle()
                && other.detector.isIdle()
                && SharedListing.serves(session, other.session)
                && other.hasVerdicts()
                && session.state().unlisted() == null;
    }

    /** The others follow once this job has read a live archive's new files, so that they can skip them. */
    private void relistWith(List<JobDriver> others) {
        if (others.isEmpty()) {
            relist(null);
            return;
        }
        var shared = new SharedListing(session, Lists.transform(others, other -> other.detector));
        others.forEach(other -> other.ticksSinceListing = -SHARING_PATIENCE_TICKS);
        relist(shared)
                .handle((_, _) -> others)
                .thenCompose(readers -> Futures.each(
                        readers,
                        reader -> Futures.done()
                                .thenCompose(now -> reader.relist(shared))
                                .handle((_, _) -> true)))
                .thenCompose(done -> shared.close());
    }

    /** Each listing of a live archive reads its new files, and so outdates results that no run may come to tidy. */
    private CompletableFuture<?> relist(@Nullable SharedListing shared) {
        ticksSinceListing = 0;
        if (!session.job.live() || verification != null || tidying) {
            return listForTimer(shared);
        }
        tidying = true;
        return room.during(() -> {
                    Housekeeping housekeeping = new Housekeeping(session);
                    return listForTimer(shared)
                            .thenCompose(listing -> housekeeping.plan(listing, List.of()))
                            .thenCompose(planned -> detector.betweenListings(housekeeping::clear));
                })
                .whenComplete((done, failure) -> {
                    tidying = false;
                    resume();
                });
    }

    /** Nobody waits for this listing, so its failure goes into the status: the verdicts there may be out of date. */
    private CompletableFuture<ListingSnapshot> listForTimer(@Nullable SharedListing shared) {
        CompletableFuture<ListingSnapshot> listing = detector.listForTimer(shared, TIMER);
        return listing.exceptionallyCompose(failure -> TaskFailedException.of(failure) instanceof Result.Refused refused
                ? session.commit(new ListingCommand.Unlisted(
                                session.job.name(),
                                TaskFailures.shortened(refused.refusals().getFirst())
                                        .reason()))
                        .thenCompose(noted -> listing)
                : listing);
    }

    /** A run that breaks off through a defect ends with a note, so that nobody waits for it for ever. */
    private CompletableFuture<Void> abandon(long run, Throwable failure) {
        Throwable cause = Futures.cause(failure);
        boolean forgotten = session.ledger.find(session.job.name()) == null;
        if (cause instanceof CancellationException || cause instanceof NotLeaderException || forgotten) {
            return CompletableFuture.failedFuture(failure);
        }
        LoggerFactory.getLogger(JobDriver.class).error("A run broke off", cause);
        return session.commit(new Command.Finish(session.job.name(), run, "the run broke off: " + cause, List.of()));
    }
}
