package shardproof.worker.runtime;

import static java.util.Objects.requireNonNull;

import java.util.function.Supplier;
import shardproof.input.SplitOpener;
import shardproof.input.database.ConnectionLease;
import shardproof.input.database.Database;
import shardproof.input.database.DatabaseInput;
import shardproof.job.Job;
import shardproof.job.SourceDatabase;
import shardproof.task.Result;

/** Connects a task to the database that is a shard's source. */
public final class DatabaseConnections {
    /** Bound while a worker runs a task that the leader counts against a server's connections. */
    public static final ScopedValue<ConnectionLease> LEASE = ScopedValue.newInstance();

    private DatabaseConnections() {}

    /** Reads the slices of a shard whose source is a table. A server that fails refuses the task, and is no fault of the rows. */
    static SplitOpener slicesOf(Job job, int shard) {
        return new DatabaseInput(
                to(requireNonNull(job.sources().get(shard).database())),
                shard,
                job.key(),
                outage -> new RefusalException(Result.Refused.of(outage)));
    }

    public static Supplier<Database> to(SourceDatabase source) {
        if (!LEASE.isBound()) {
            return () -> Database.of(source);
        }
        ConnectionLease lease = LEASE.get();
        return () -> Database.of(source).under(lease);
    }
}
