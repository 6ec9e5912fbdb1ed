package shardproof.control;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import shardproof.control.runtime.Alarms;
import shardproof.control.runtime.Appender;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.control.service.EvidenceRemoval;
import shardproof.control.service.ScratchRemoval;
import shardproof.ledger.Command;
import shardproof.ledger.Entry;
import shardproof.ledger.ErasureCommand;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.rules.custody.Act;

/** Removes jobs. The ledger remembers each one's scratch until it is gone, so that any leader can finish the work. */
record Removals(Environment environment, Ledger ledger, Log log, Alarms alarms) {
    /** Time for workers to hear that a removed job's tasks are dropped, so that they write no more scratch. */
    private static final int DROP_TICKS = 3 * Environment.TICKS_PER_SECOND;

    private static final int SWEEP_TICKS = 10 * Environment.TICKS_PER_SECOND;

    /** How long a paused leader may take to wake, and finish a write that it had begun. */
    private static final long LATE_WRITE_TICKS = Duration.ofDays(1).toSeconds() * Environment.TICKS_PER_SECOND;

    /** A repeat succeeds, and leaves alone a job that has taken the name since the {@code request} first came. */
    CompletableFuture<Void> remove(String job, @Nullable Act withdrawal, @Nullable String request) {
        if (ledger.answerTo(request) != null) {
            return sweep(job, true);
        }
        if (ledger.wasRemoved(job)) {
            // Cancelling no job changes nothing, but has the ledger remember that the request was answered.
            var answer = Entry.of(new Command.Cancel(List.of(), "")).answering(request);
            return (request == null ? Futures.done() : append(answer)).thenCompose(recorded -> sweep(job, true));
        }
        JobState before = ledger.state(job);
        var manifests = new EvidenceRemoval(environment, ledger, log, before);
        return append(Entry.of(new Command.Remove(job, withdrawal))
                        .about(before.context().id())
                        .answering(request))
                .thenCompose(removed -> manifests.note())
                .thenCompose(noted -> sweep(job, !before.runs().isEmpty()))
                .thenCompose(swept -> manifests.removeNoted());
    }

    /**
     * Deletes the scratch of the removed jobs of this name. No later job gets their ids.
     *
     * @param busy whether workers may still have their tasks
     */
    CompletableFuture<Void> sweep(String job, boolean busy) {
        List<String> ids = idsOf(job);
        return (busy && !ids.isEmpty() ? alarms.after(DROP_TICKS) : Futures.done())
                .thenCompose(quiet -> Futures.inTurn(ids, this::deleteScratch));
    }

    /** Finishes, in the background, what earlier leaders left, and from then on whatever this one fails to delete. */
    void resume(boolean busy) {
        keepSweeping(busy);
        for (String folder : idsOf(ErasureCommand.StageSelector.OWNER)) {
            keepDeleting(folder, alarms.ticks() + (busy ? LATE_WRITE_TICKS : 0));
        }
    }

    private void keepSweeping(boolean busy) {
        var _ = Futures.each(
                        ledger.unswept().values().stream()
                                .distinct()
                                // An erasure may be about to open with a selector that this leader has staged.
                                .filter(owner -> !owner.equals(ErasureCommand.StageSelector.OWNER))
                                .toList(),
                        job -> logged(job, sweep(job, busy)))
                .thenCompose(tried -> alarms.after(SWEEP_TICKS))
                .thenRun(() -> keepSweeping(true));
    }

    /** Deletes a selector that an earlier leader has staged. That leader may yet write it, so the ledger keeps the folder until the given tick. */
    private void keepDeleting(String folder, long untilTicks) {
        var _ = logged(
                        ErasureCommand.StageSelector.OWNER,
                        alarms.ticks() < untilTicks ? empty(folder) : deleteScratch(folder))
                .thenCompose(tried -> alarms.after(SWEEP_TICKS))
                .thenRun(() -> {
                    if (ledger.unswept().containsKey(folder)) {
                        keepDeleting(folder, untilTicks);
                    }
                });
    }

    private static CompletableFuture<Void> logged(String owner, CompletableFuture<Void> deletion) {
        return deletion.exceptionally(failure -> {
            LoggerFactory.getLogger(Removals.class)
                    .info(
                            "Some scratch of {} stays: {}",
                            owner,
                            Futures.cause(failure).getMessage());
            return null;
        });
    }

    private List<String> idsOf(String owner) {
        return List.copyOf(Maps.filterValues(ledger.unswept(), owner::equals).keySet());
    }

    private CompletableFuture<Void> deleteScratch(String id) {
        return empty(id).thenCompose(deleted -> append(Entry.of(new Command.Swept(id))));
    }

    private CompletableFuture<Void> empty(String id) {
        return environment.onLoop(CompletableFuture.runAsync(
                () -> ScratchRemoval.run(environment.store(), environment.workFolder(), id), environment.readers()));
    }

    private CompletableFuture<Void> append(Entry entry) {
        return new Appender(environment, log).append(entry).thenRun(() -> {});
    }
}
