package shardproof.log.raft.replica;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.api.Caller;
import shardproof.common.BadInputException;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.Membership;
import shardproof.log.raft.Position;
import shardproof.log.raft.Quorum;
import shardproof.log.raft.Revocations;
import shardproof.log.raft.Roster;
import shardproof.log.raft.admission.HighWaterMarkStore;
import shardproof.log.raft.admission.Marks;
import shardproof.log.raft.admission.PeerState;
import shardproof.log.raft.admission.Peers;

/**
 * Adds and removes members during one term, one node at a time. Each change takes these steps, which model/members.pml checks:
 *
 * <ol>
 *   <li>A newcomer gets a floor and writes its mark, so that it can never keep the others from a restart.
 *   <li>A roster with the change goes to the work store, and to the disks of a majority on both sides of the change.
 *   <li>Ratis lets a newcomer catch up, and logs first both sets of members and then the new one.
 *   <li>Once that is settled, a roster gives the outcome. If the leader dies, its successor takes this step.
 * </ol>
 *
 * <p>A change that has been made already succeeds at once, so a request can be repeated at the next leader. A change
 * is dropped if its caller leaves before the second step.
 */
public final class MemberChanges {
    public static final int MOST_MEMBERS = 7;
    private static final int FEWEST_MEMBERS = 3;

    private static final Logger LOG = LoggerFactory.getLogger(MemberChanges.class);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** Time for a newcomer that was started a moment ago on a busy machine, and for any other step but its catching up. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final Duration CATCH_UP = Duration.ofMinutes(30);

    /**
     * The leader's view of the members.
     *
     * @param addresses where it reaches their logs
     * @param current those that follow it and have caught up, and the leader itself
     * @param silent those that give no answer
     */
    public record View(Roster roster, Map<String, String> addresses, List<String> current, List<String> silent) {}

    private final String name;
    private final Replica replica;
    private final long term;
    private final TermLog log;
    private final Membership membership;
    private final Peers peers;
    private final HighWaterMarkStore marks;
    private final Lock turn = new ReentrantLock(true);
    private final Stopwatch sinceLook = Stopwatch.createStarted();
    private Future<?> tidying = CompletableFuture.completedFuture(null);

    MemberChanges(String name, Replica replica, long term, TermLog log, Peers peers, HighWaterMarkStore marks) {
        this.name = name;
        this.replica = replica;
        this.term = term;
        this.log = log;
        this.membership = replica.membership();
        this.peers = peers;
        this.marks = marks;
    }

    public CompletableFuture<View> view() {
        return log.confirm().thenApplyAsync(_ -> look(), Thread::startVirtualThread);
    }

    /** Fails with a {@link BadInputException} if the node was not added, and otherwise only as the log does. */
    public CompletableFuture<View> add(String node, String address, Caller by) {
        return add(node, address, by, PATIENCE);
    }

    @VisibleForTesting
    CompletableFuture<View> add(String node, String address, Caller by, Duration patience) {
        return inTurn(() -> join(node, address, by, patience)).thenCompose(_ -> view());
    }

    /** The same. A leader that is to go hands over and fails, so that its successor removes it. */
    public CompletableFuture<View> remove(String node, Caller by) {
        return inTurn(() -> leave(node, by)).thenCompose(_ -> view());
    }

    /** Ends a change that an earlier leader has left open. It returns at once, and only one thread may call. */
    void tidy() {
        if (tidying.isDone() && sinceLook.elapsed().compareTo(RETRY) > 0) {
            sinceLook.reset().start();
            tidying = isAtRest() ? tidying : inTurn(() -> {});
        }
    }

    private CompletableFuture<Void> inTurn(Runnable change) {
        return CompletableFuture.runAsync(
                () -> {
                    turn.lock();
                    try {
                        // A new leader may not have heard the last roster yet.
                        var _ = peers.askAll(null);
                        end();
                        change.run();
                    } finally {
                        membership.endInvitation();
                        turn.unlock();
                    }
                },
                work -> Thread.ofPlatform().name("log-members").daemon().start(work));
    }

    private void join(String node, String address, Caller by, Duration patience) {
        by.requireWaiting();
        Roster roster = membership.roster();
        if (address.equals(roster.members().get(node))
                || address.equals(membership.addresses().get(node))) {
            return;
        }
        String refused = node + " is not added";
        refuse(refused, objectionToAdding(roster, node, address));
        membership.invite(node, address);
        peers.hangUp(node);
        await(refused, patience, () -> {
            by.requireWaiting();
            return obstacleOf(refused, node, address);
        });
        var change = change(node, address, by);
        requireMajorities(refused, change);
        carryOut(refused, change, by);
    }

    private Optional<String> objectionToAdding(Roster roster, String node, String address) {
        Revocations revoked = replica.revocations();
        if (roster.includes(node)) {
            return Optional.of("it is a member already, at another address");
        }
        if (roster.removed().contains(node) || revoked.refuses(node)) {
            return Optional.of(
                    "a name that was removed or revoked can never be used again, so give the node a new one");
        }
        if (membership.addresses().containsValue(address)) {
            return Optional.of("another member has that address");
        }
        return roster.members().size() < MOST_MEMBERS
                ? Optional.empty()
                : Optional.of("a cluster has at most " + MOST_MEMBERS + " control nodes, so remove one first");
    }

    private Optional<String> obstacleOf(String refused, String newcomer, String address) {
        Optional<PeerState> state = peers.ask(newcomer, null).join();
        if (state.isEmpty()) {
            // No wait would mend its settings.
            refuse(refused, peers.refusalBy(newcomer).map(reason -> "it refuses the cluster: " + reason));
            return Optional.of("no control node of that name answers at " + address + ", its port for the log. Start it"
                    + " first, with an empty folder and a credential of this cluster for that host");
        }
        if (state.get().floor() == null || !state.get().epoch().equals(replica.epoch())) {
            return Optional.of("it answers, but has not been admitted. Its log says what it waits for");
        }
        Marks found = marks.beginReading().join();
        return state.get().sharesStore() && found.lacking(List.of(newcomer)).isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "the work store does not show its high-water mark. Check that it can write to the same store");
    }

    private void leave(String node, Caller by) {
        by.requireWaiting();
        Roster roster = membership.roster();
        if (roster.removed().contains(node)) {
            return;
        }
        String refused = node + " is not removed";
        if (!roster.includes(node)) {
            refuse(
                    refused,
                    Optional.of("the control nodes are "
                            + String.join(", ", roster.members().keySet())));
        }
        if (roster.members().size() <= FEWEST_MEMBERS) {
            refuse(
                    refused,
                    Optional.of("fewer than three control nodes survive no failure, so add its successor first"));
        }
        var change = change(node, null, by);
        List<String> current = requireMajorities(refused, change);
        if (node.equals(name)) {
            current.remove(name);
            handOver(current);
        }
        carryOut(refused, change, by);
    }

    private void handOver(List<String> successors) {
        for (String successor : successors) {
            replica.handOver(successor, "it is to be removed");
            for (var waited = Stopwatch.createStarted(); waited.elapsed().compareTo(RETRY.multipliedBy(2)) < 0; ) {
                pause();
            }
        }
        throw new NotLeaderException("this node is to be removed, and no other has taken over yet");
    }

    /** Returns the nodes that have caught up. A newcomer counts among them, since Ratis waits until it has. */
    private List<String> requireMajorities(String refused, Roster.Change change) {
        Quorum quorum = membership.roster().beginning(change, 0, Position.EMPTY).quorum();
        List<String> current = new ArrayList<>(look().current());
        if (change.joinsAt() != null) {
            current.add(change.name());
        }
        if (!quorum.isMetBy(current)) {
            List<String> lacking = quorum.names().stream()
                    .filter(node -> !current.contains(node))
                    .toList();
            refuse(
                    refused,
                    Optional.of("the cluster would have no majority, since these nodes are down or catching up: "
                            + String.join(", ", lacking) + ". Bring them back, or remove them first"));
        }
        return current;
    }

    private void carryOut(String refused, Roster.Change change, Caller by) {
        Roster next = membership.roster().beginning(change, replica.epoch().number(), log.settleBarrier(PATIENCE));
        by.requireWaiting();
        try {
            marks.publish(next);
        } catch (IOException e) {
            refuse(refused, Optional.of("the work store takes no write: " + e.getMessage()));
        }
        membership.hear(next);
        try {
            await(refused, PATIENCE, () -> unawareOf(next));
            replica.ratis()
                    .reconfigure(
                            term,
                            Maps.filterKeys(
                                    membership.addresses(), next.quorum().after()::contains),
                            CATCH_UP);
        } finally {
            end();
        }
        if (!membership.quorum().after().equals(next.quorum().after())) {
            refuse(refused, Optional.of("a node stopped answering while it was catching up, so the change was undone"));
        }
    }

    private Optional<String> unawareOf(Roster roster) {
        List<PeerState> states = new ArrayList<>(peers.askAll(null));
        states.add(replica.state());
        List<String> aware = states.stream()
                .filter(node -> node.roster().equals(roster))
                .map(PeerState::name)
                .toList();
        return roster.quorum().isMetBy(aware)
                ? Optional.empty()
                : Optional.of("only " + aware + " could store the change, so it was undone");
    }

    private boolean isAtRest() {
        Roster roster = membership.roster();
        return roster.change() == null
                && roster.quorum().equals(replica.ratis().voters())
                && roster.followsAChange() == roster.wasPublished();
    }

    /** Publishes who the members now are in the log, unless the roster says so already. */
    private void end() {
        if (isAtRest()) {
            return;
        }
        // Ratis goes on from both sets of members to the new one by itself.
        while (!replica.ratis().voters().isStable()) {
            pause();
        }
        Position barrier = log.settleBarrier(PATIENCE);
        Map<String, String> known = membership.addresses();
        Map<String, String> voters = Maps.transformEntries(replica.ratis().votersAddresses(), known::getOrDefault);
        Roster next = membership.roster().ending(voters, replica.epoch().number(), barrier);
        membership.hear(next);
        try {
            marks.publish(next);
        } catch (IOException e) {
            LOG.debug("Any node that misses the roster in the work store writes it later", e);
        }
    }

    private View look() {
        List<PeerState> states = peers.askAll(null);
        List<String> current = new ArrayList<>(List.of(name));
        List<String> silent = new ArrayList<>(membership.others());
        for (PeerState peer : states) {
            silent.remove(peer.name());
            if (LeadershipCheck.wouldFollow(peer, replica.epoch(), term) && peer.hasReachedItsFloor()) {
                current.add(peer.name());
            }
        }
        return new View(membership.roster(), membership.addresses(), current, silent);
    }

    private void await(String refused, Duration patience, Supplier<Optional<String>> obstacle) {
        var waited = Stopwatch.createStarted();
        for (Optional<String> found = obstacle.get(); found.isPresent(); found = obstacle.get()) {
            if (waited.elapsed().compareTo(patience) > 0) {
                refuse(refused, found);
            }
            pause();
        }
    }

    private void pause() {
        if (!replica.isOpen() || !replica.ratis().leads(term)) {
            throw new NotLeaderException("this node no longer leads");
        }
        Uninterruptibles.sleepUninterruptibly(POLL);
    }

    private static Roster.Change change(String node, @Nullable String address, Caller by) {
        return new Roster.Change(
                node,
                address,
                by.name(),
                Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
                false);
    }

    private static void refuse(String refused, Optional<String> reason) {
        if (reason.isPresent()) {
            throw new BadInputException(refused + ": " + reason.get() + ".");
        }
    }
}
