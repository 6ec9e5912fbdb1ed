package shardproof.control.schedule;

import static java.util.Objects.requireNonNull;
import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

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
import shardproof.job.SourceDatabase;
import shardproof.task.DatabaseResult;
import shardproof.task.ServerLoad;

/**
 * Holds back the tasks of all jobs that read one database server, so that they keep to its limits on connections and rows.
 * The pauses lie between slices, since a pause within one would keep its snapshot open, which delays vacuuming.
 */
final class ServerLimits {

    private final Map<String, Server> servers = new LinkedHashMap<>();
    private final LongSupplier ticks;

    private static final class Server {
        final SequencedSet<OpenTask> waiting = new LinkedHashSet<>();
        final Set<OpenTask> admitted = new HashSet<>();

        /** The tick at which the rows so far are paid for. Idle time earns no credit. */
        double paidAt;
    }

    ServerLimits(LongSupplier ticks) {
        this.ticks = ticks;
    }

    static boolean applyTo(OpenTask task) {
        return task.assignment.load() != null;
    }

    /** Returns whether the task must wait until {@link #admit} names it. */
    boolean holdBack(OpenTask task) {
        if (!applyTo(task) || serverOf(task).admitted.contains(task)) {
            return false;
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
            while (!server.waiting.isEmpty() && hasRoom(server, server.waiting.getFirst())) {
                started.add(server.waiting.getFirst());
                start(server, started.getLast());
            }
        }
        return started;
    }

    void close(OpenTask task) {
        if (applyTo(task)) {
            serverOf(task).waiting.remove(task);
            serverOf(task).admitted.remove(task);
        }
    }

    /** Where jobs give one server different limits, the least of those under way holds. */
    private boolean hasRoom(Server server, OpenTask next) {
        boolean paid = loadOf(next).rows() == 0 || server.paidAt <= (double) ticks.getAsLong();
        return paid
                && Stream.concat(Stream.of(next), server.admitted.stream())
                        .allMatch(task ->
                                server.admitted.size() < databaseOf(task).connections());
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
