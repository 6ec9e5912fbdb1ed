package shardproof.control.schedule;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.WorkerActivity;
import shardproof.task.Assignment;

/** What the {@link Scheduler} knows of one worker: its last poll, its leases, and what its next answer will say. */
final class KnownWorker {
    /** A sound worker polls at least once a second. */
    private static final int SILENT_TICKS = 3 * TICKS_PER_SECOND / 2;

    private static final int LAG_TICKS = 30 * TICKS_PER_SECOND;

    final Set<OpenTask> leases = new LinkedHashSet<>();
    final Set<String> revoked = new LinkedHashSet<>();

    /** By job, the question that it has yet to answer. */
    final Map<String, OpenTask> questions = new LinkedHashMap<>();

    /** By job, the id of the places on which it has been admitted. */
    final Map<String, String> admitted = new HashMap<>();

    final long joinedAt;

    Request.Poll poll;
    CompletableFuture<Reply.Assigned> reply = new CompletableFuture<>();
    long heardAt;
    long finished;

    /** How many workers there were at its last poll. */
    int fleet;

    /** It holds a task that runs alone. */
    boolean reserved;

    private final List<Assignment> granted = new ArrayList<>();
    private long grantedShares;
    private long lagsUntil;

    KnownWorker(Request.Poll poll, long now) {
        joinedAt = now;
        heardAt = now;
        this.poll = poll;
    }

    WorkerActivity activity(String job) {
        return poll.activity().getOrDefault(job, WorkerActivity.NONE);
    }

    /** It takes no more tasks, but may still be ending those that it has. */
    boolean isLeaving() {
        return poll.slots() == 0;
    }

    boolean hasLeft() {
        return isLeaving() && poll.running().isEmpty();
    }

    /** Whether it has lately been slow to poll or to work. */
    boolean lags(long now) {
        return now < lagsUntil || now - heardAt > SILENT_TICKS;
    }

    void fallBehind(long now) {
        lagsUntil = now + LAG_TICKS;
    }

    void hear(Request.Poll next, long now) {
        if (now - heardAt > SILENT_TICKS) {
            fallBehind(now);
        }
        poll = next;
        heardAt = now;
    }

    boolean hasRoom() {
        return !reserved && grantedShares < (long) Assignment.SHARES_A_PLACE * poll.wanted();
    }

    boolean hasGrants() {
        return !granted.isEmpty();
    }

    /** Leases a task that the worker has yet to hear of. A scan is cut into at least so many parts. */
    void grant(OpenTask task, int parts, long tick) {
        lease(task, tick);
        Assignment plain = task.assignment;
        // A task that runs alone gets all the memory that a task may have.
        granted.add(new Assignment(
                plain.id(),
                plain.job(),
                plain.revision(),
                plain.task(),
                reserved,
                plain.light() && !reserved,
                task.addressee == null ? admitted.get(plain.job()) : null,
                plain.load(),
                task.losses.parts(parts)));
        grantedShares += granted.getLast().shares();
    }

    void lease(OpenTask task, long tick) {
        task.since = tick;
        task.reporter = null;
        task.losses.leased();
        task.holders.add(this);
        task.choice.heldBy(this);
        leases.add(task);
        revoked.remove(task.id());
    }

    /** Ends a lease, and returns whether the task is left with no worker. */
    boolean release(OpenTask task) {
        leases.remove(task);
        return task.holders.remove(this) && task.holders.isEmpty();
    }

    void answer() {
        if (!reply.isDone()) {
            List<String> connected = leases.stream()
                    .filter(ServerLimits::applyTo)
                    .map(OpenTask::id)
                    .toList();
            reply.complete(new Reply.Assigned(List.copyOf(granted), List.copyOf(revoked), connected, fleet));
            granted.clear();
            grantedShares = 0;
        }
    }
}
