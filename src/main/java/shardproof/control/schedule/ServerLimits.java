package shardproof.control.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.input.database.ConnectionLease;
import shardproof.job.SourceDatabase;
import shardproof.task.DatabaseResult;
import shardproof.task.ServerLoad;

/**
 * Holds back the tasks of all jobs that read one database server, so that they keep to its limits on connections and rows.
 * The pauses lie between slices, since a pause within one would keep its snapshot open, which delays vacuuming.
 *
 * <p>A connection counts until its worker says that the task has ended, or else until its {@link ConnectionLease} must have.
 */
final class ServerLimits {

    private static final long LEASE_TICKS = ConnectionLease.TERM.toSeconds() * TICKS_PER_SECOND;

    /** A server is waited for about as long as a store is. One that has never answered may be mistyped. */
    private static final long OUTAGE_TICKS = 600 * TICKS_PER_SECOND;

    private static final long UNKNOWN_OUTAGE_TICKS = 15 * TICKS_PER_SECOND;

    private final Map<String, Server> servers = new LinkedHashMap<>();
    private final LongSupplier ticks;
    private long admitsFrom;

    /** The connection of a task that was taken from a worker after its poll with this sequence number. */
    private record Lingering(KnownWorker worker, String task, long sequence, long until) {
        boolean hasEnded(long now) {
            return now >= until
                    || worker.hasLeft()
                    || (worker.poll.sequence() > sequence
                            && !worker.poll.running().contains(task));
        }
    }

    private static final class Server {
        final SequencedSet<OpenTask> waiting = new LinkedHashSet<>();
        final Set<OpenTask> admitted = new HashSet<>();
        final List<Lingering> lingering = new ArrayList<>();

        /** Those that have answered, or whose reads this leader has taken over from an earlier one. */
        final Set<String> knownUrls = new HashSet<>();

        /** Its open tasks that have met an outage. */
        final Set<OpenTask> failed = new HashSet<>();

        /** Whether its last answer was a failure that no single table explains. */
        boolean down;

        /** The tick since which its open tasks have only failed. */
        @Nullable
        Long downSince;

        /** The tick at which the rows so far are paid for. Idle time earns no credit. */
        double paidAt;
    }

    ServerLimits(LongSupplier ticks) {
        this.ticks = ticks;
    }

    static boolean applyTo(OpenTask task) {
        return task.assignment.load() != null;
    }

    void awaitEarlierLeases() {
        admitsFrom = ticks.getAsLong() + LEASE_TICKS;
    }

    void answered(OpenTask task) {
        if (applyTo(task)) {
            serverOf(task).knownUrls.add(databaseOf(task).url());
            serverOf(task).downSince = null;
            serverOf(task).down = false;
        }
    }

    /** Takes a refusal that no other worker is left to disprove, and returns whether it is an outage to wait out. */
    boolean awaitsReturn(OpenTask task, Refusal refusal) {
        if (!applyTo(task) || refusal.code() != Code.STORE_UNAVAILABLE) {
            return false;
        }
        // The fault was not those workers' own.
        task.unserved.clear();
        Server server = serverOf(task);
        long since = requireNonNullElse(server.downSince, ticks.getAsLong());
        server.downSince = since;
        server.failed.add(task);
        server.down = refusal.path() == null;
        boolean known = server.knownUrls.contains(databaseOf(task).url());
        return ticks.getAsLong() - since < (known ? OUTAGE_TICKS : UNKNOWN_OUTAGE_TICKS);
    }

    /** Whether some of the job's reads have failed, but another one is still running or waiting, and may well succeed. */
    boolean hasOtherReads(String job) {
        return servers.values().stream()
                        .flatMap(server -> server.failed.stream())
                        .anyMatch(task -> task.job().equals(job))
                && servers.values().stream()
                        .filter(server -> !server.down)
                        .flatMap(server ->
                                Sets.difference(Sets.union(server.waiting, server.admitted), server.failed).stream())
                        .anyMatch(task -> task.job().equals(job) && task.stalledAt < 0);
    }

    /** A task that its worker may still be running keeps its turn, but needs another connection. */
    void takeBack(OpenTask task, KnownWorker worker) {
        if (applyTo(task) && linger(task, worker)) {
            serverOf(task).admitted.remove(task);
            serverOf(task).waiting.addFirst(task);
        }
    }

    /** A task that has stalled goes behind those of other tables, since the fault may be its own table's lock. */
    void endTurn(OpenTask task) {
        if (applyTo(task)
                && serverOf(task).waiting.stream()
                        .anyMatch(other -> !databaseOf(other).equals(databaseOf(task)))) {
            serverOf(task).admitted.remove(task);
        }
    }

    /** Returns whether the task must wait until {@link #admit} names it. */
    boolean holdBack(OpenTask task) {
        if (!applyTo(task) || serverOf(task).admitted.contains(task)) {
            return false;
        }
        if (ticks.getAsLong() < admitsFrom) {
            serverOf(task).knownUrls.add(databaseOf(task).url());
        }
        serverOf(task).waiting.add(task);
        return true;
    }

    /** Counts a task that a worker already runs for an earlier leader, and returns whether it had yet to be admitted. */
    boolean adopt(OpenTask task) {
        boolean heldBack = holdBack(task);
        if (heldBack) {
            start(serverOf(task), task);
        }
        return heldBack;
    }

    /** The waiting tasks that may start now. */
    List<OpenTask> admit() {
        List<OpenTask> started = new ArrayList<>();
        for (Server server : servers.values()) {
            server.lingering.removeIf(connection -> connection.hasEnded(ticks.getAsLong()));
            while (!server.waiting.isEmpty() && hasRoom(server, server.waiting.getFirst())) {
                started.add(server.waiting.getFirst());
                start(server, started.getLast());
            }
        }
        return started;
    }

    void close(OpenTask task) {
        if (applyTo(task)) {
            Server server = serverOf(task);
            server.waiting.remove(task);
            server.admitted.remove(task);
            server.failed.remove(task);
            task.holders.forEach(worker -> linger(task, worker));
            if (server.waiting.isEmpty() && server.admitted.isEmpty()) {
                server.downSince = null;
                server.down = false;
            }
        }
    }

    private boolean linger(OpenTask task, KnownWorker worker) {
        // The worker's term began before its last poll arrived, which was within the tick after heardAt.
        long until = worker.heardAt + 1 + Math.ceilDiv(loadOf(task).leaseTerm().toMillis() * TICKS_PER_SECOND, 1000);
        return !worker.equals(task.reporter)
                && serverOf(task).lingering.add(new Lingering(worker, task.id(), worker.poll.sequence(), until));
    }

    /** Where jobs give one server different limits, the least of those under way holds. */
    private boolean hasRoom(Server server, OpenTask next) {
        boolean paid = loadOf(next).rows() == 0 || server.paidAt <= (double) ticks.getAsLong();
        int open = server.admitted.size() + server.lingering.size();
        return paid
                && ticks.getAsLong() >= admitsFrom
                && Stream.concat(Stream.of(next), server.admitted.stream())
                        .allMatch(task -> open < databaseOf(task).connections());
    }

    private void start(Server server, OpenTask task) {
        server.waiting.remove(task);
        server.admitted.add(task);
        Long rowsPerSecond = databaseOf(task).rowsPerSecond();
        long booked = loadOf(task).rows();
        if (rowsPerSecond != null && booked > 0) {
            double ticksPerRow = TICKS_PER_SECOND / (double) rowsPerSecond;
            server.paidAt = Math.max(server.paidAt, (double) ticks.getAsLong()) + booked * ticksPerRow;
            var _ = task.future.thenAccept(result -> {
                if (result instanceof DatabaseResult.SliceRead read) {
                    server.paidAt += (read.rows() - booked) * ticksPerRow;
                }
            });
        }
    }

    private Server serverOf(OpenTask task) {
        return servers.computeIfAbsent(databaseOf(task).address().server(), _ -> new Server());
    }

    private static SourceDatabase databaseOf(OpenTask task) {
        return loadOf(task).database();
    }

    private static ServerLoad loadOf(OpenTask task) {
        return requireNonNull(task.assignment.load());
    }
}
