package shardproof.control;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.api.Caller;
import shardproof.api.JobStatus;
import shardproof.control.custody.erase.ArchiveTurns;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.WorkingSets;
import shardproof.control.runtime.Precedence;
import shardproof.control.service.HeapBudget;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;

/** One {@link JobDriver} for each job, replaced when the job's revision changes. Used only on the leader's loop. */
final class Drivers {
    private final Ledger ledger;
    private final Precedence precedence;
    private final WorkingSets workingSets;
    private final Function<JobState, Session> sessions;
    private final Map<String, JobDriver> byJob = new TreeMap<>();

    Drivers(Ledger ledger, Precedence precedence, Function<JobState, Session> sessions) {
        this.ledger = ledger;
        this.precedence = precedence;
        this.sessions = sessions;
        // Adding up all jobs takes a while, and the sum changes slowly.
        workingSets = new WorkingSets(
                Suppliers.memoizeWithExpiration(new HeapBudget(ledger)::freeBytes, Duration.ofSeconds(2))::get);
    }

    /** The driver of the job's current revision. */
    JobDriver current(String job) {
        JobDriver driver = find(job, ledger.state(job).revision());
        return driver != null ? driver : replace(job);
    }

    @Nullable
    JobDriver find(String job, String revision) {
        JobDriver driver = byJob.get(job);
        return driver != null && driver.session.revision.equals(revision) ? driver : null;
    }

    Session session(String job) {
        return current(job).session;
    }

    /** Turns that are waited for only as long as the caller stays. {@code listener} hears of each job whose archive is asked for. */
    ArchiveTurns turnsOf(Caller caller, Consumer<String> listener) {
        return new ArchiveTurns() {
            @Override
            public Session session(String job) {
                return Drivers.this.session(job);
            }

            @Override
            public <T> CompletableFuture<T> take(
                    String job, BiFunction<Session, ChangeDetector, CompletableFuture<T>> step) {
                listener.accept(job);
                return current(job).betweenRuns(caller, step);
            }
        };
    }

    void noteLostEvidence() {
        byJob.values().forEach(driver -> driver.session.manifests.noteLoss());
    }

    /** Cancels all that the old driver began. */
    JobDriver replace(String job) {
        JobDriver driver = new JobDriver(sessions.apply(ledger.state(job)), workingSets);
        driver.session.precedence = precedence;
        driver.session.ofJob = name -> Optional.ofNullable(byJob.get(name)).map(other -> other.session);
        JobDriver old = byJob.put(job, driver);
        if (old != null) {
            driver.session.succeed(old.session);
            old.room.unload();
        }
        driver.resume();
        return driver;
    }

    /** Returns the progress of each job that has a run under way. */
    Map<String, JobStatus.Progress> tick() {
        Map<String, JobStatus.Progress> progress = new TreeMap<>();
        for (String job : List.copyOf(byJob.keySet())) {
            if (ledger.find(job) == null) {
                JobDriver gone = Objects.requireNonNull(byJob.remove(job));
                gone.session.end();
                gone.room.unload();
            } else {
                // The end of a run can start a waiting audit, which needs a new revision.
                current(job);
            }
        }
        byJob.forEach((job, driver) -> {
            JobStatus.Progress measured = driver.tick(byJob.values());
            if (measured != null) {
                progress.put(job, measured);
            }
        });
        return progress;
    }
}
