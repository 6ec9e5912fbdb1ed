package shardproof.control.custody.erase;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.tasks.Session;

/** Lends a job's archive to one step at a time, between that job's runs. */
public interface ArchiveTurns {
    /** The session of the job's present revision. */
    Session session(String job);

    /** Starts the step once the job has no run under way. No run begins until it has ended. */
    <T> CompletableFuture<T> take(String job, BiFunction<Session, ChangeDetector, CompletableFuture<T>> step);
}
