package shardproof.log.raft.replica;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.io.IOException;
import java.net.BindException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.HostedMachine;
import shardproof.log.raft.Membership;
import shardproof.log.raft.Position;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.Roster;
import shardproof.log.raft.admission.Admission;
import shardproof.log.raft.admission.Floor;
import shardproof.log.raft.admission.HighWaterMarkStore;
import shardproof.log.raft.admission.MarkDeputy;
import shardproof.log.raft.admission.PeerState;
import shardproof.log.raft.admission.PeerStateRequest;
import shardproof.log.raft.admission.Peers;
import shardproof.log.raft.admission.RestartState;
import shardproof.log.raft.ratis.RatisServer;

/** Keeps a {@link Replica} running and gets it admitted, one {@link #step} at a time, on one thread. */
final class ReplicaSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final Duration REST = Duration.ofMillis(250);
    private static final Duration SHORT_REST = Duration.ofMillis(50);
    private static final Duration LONGEST_ADDED_REST = Duration.ofSeconds(2);
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

    /** Time for a barrier or an election. Admission by the marks forces an election, and a recovery voids all verdicts. */
    private static final Duration GRACE = Duration.ofSeconds(3);

    /** Ratis's election thread dies if it cannot store its term, and leaves the node a candidate. */
    private static final Duration STUCK_ELECTION = Duration.ofSeconds(30);

    /** How many rounds of voting get their extra time before an election counts as stuck. */
    private static final int STUCK_ROUNDS = 10;

    private static final Duration STUCK_STEP = Duration.ofMinutes(1);
    private static final Duration STUCK_LOAD = Duration.ofMinutes(15);

    private final ReplicaConfig config;
    private final Membership membership;
    private final ReplicaFolder folder;
    private final HostedMachine machine;
    private final Peers peers;
    private final HighWaterMarkStore marks;
    private final Watchdog watchdog;
    private final Runnable awaitListener;
    private final long minSnapshotGapBytes;

    private volatile @Nullable Replica replica;
    private volatile Admission.Wait obstacle = new Admission.Wait("This node is loading its disk.", false);
    private final Stopwatch running = Stopwatch.createUnstarted();
    private final Stopwatch standing = Stopwatch.createStarted();
    private final Stopwatch unstored = Stopwatch.createStarted();
    private final FollowerLagDetector lag = new FollowerLagDetector(Ticker.systemTicker());
    private final ElectionBackOff backOff = new ElectionBackOff(Ticker.systemTicker());
    private final AdmissionSeeker seeker;
    private final PeerConnections connections;
    private final MarkDeputy deputy;
    private @Nullable RestartState restartState;
    private @Nullable Position previousLast;

    /** Whether this node has neither known a leader nor stood since it loaded its disk. */
    private boolean beforeFirstElection;

    private boolean founding;
    private boolean suspectDisk;
    private boolean failedToLoad;

    ReplicaSupervisor(
            ReplicaConfig config,
            Membership membership,
            ReplicaFolder folder,
            HostedMachine machine,
            Peers peers,
            HighWaterMarkStore marks,
            Watchdog watchdog,
            Runnable awaitListener,
            long minSnapshotGapBytes) {
        this.config = config;
        this.membership = membership;
        this.folder = folder;
        this.machine = machine;
        this.peers = peers;
        this.marks = marks;
        this.watchdog = watchdog;
        this.awaitListener = awaitListener;
        this.minSnapshotGapBytes = minSnapshotGapBytes;
        seeker = new AdmissionSeeker(config, membership, peers, marks, machine);
        connections = new PeerConnections(peers);
        deputy = new MarkDeputy(config, membership);
    }

    @Nullable
    Replica replica() {
        return replica;
    }

    /** What this node waits for. Its reason is empty if there is nothing. */
    Admission.Wait obstacle() {
        return obstacle;
    }

    /** Returns how long to rest. */
    Duration step() throws InterruptedException {
        watchdog.allow(STUCK_STEP);
        try {
            Replica current = replica;
            return current == null ? load() : tend(current);
        } catch (IOException | RuntimeException e) {
            suspectDisk = true;
            say("This node has stopped, and will try again: " + Objects.toString(e.getMessage(), e.toString()));
            stop();
            return AFTER_FAILURE;
        }
    }

    void stop() {
        Replica stopping = replica;
        if (stopping == null) {
            return;
        }
        replica = null;
        restartState = null;
        try {
            stopping.close();
            restartState = stopping.restartState().orElse(null);
        } catch (IOException | RuntimeException e) {
            LOG.warn("{} did not stop cleanly: {}", config.name(), e.getMessage());
        }
        awaitListener.run();
    }

    private Duration load() throws IOException {
        if (config.revoked().refuses(config.name())) {
            say("This node's credential is revoked, so it neither leads nor votes.");
            return AFTER_FAILURE;
        }
        if (suspectDisk) {
            folder.checkWritable();
        }
        var loading =
                new Replica(config, membership, folder, machine, peers, marks, seeker::pending, minSnapshotGapBytes);
        try {
            watchdog.allow(STUCK_LOAD);
            loading.ratis().start();
        } catch (IOException | RuntimeException e) {
            watchdog.allow(STUCK_STEP);
            loading.close();
            setAsideIfDamaged(e);
            return Duration.ZERO;
        }
        replica = loading;
        suspectDisk = false;
        failedToLoad = false;
        previousLast = loading.ratis().last();
        running.reset().start();
        lag.forget();
        beforeFirstElection = true;
        if (founding) {
            loading.found();
        } else if (restartState != null) {
            loading.admit(restartState.floorFor(loading.ratis().last()));
        }
        founding = false;
        return Duration.ZERO;
    }

    /** Files count as damaged only if they fail twice, the second time on a disk that has just taken a write. */
    private void setAsideIfDamaged(Exception failure) throws IOException {
        Throwable cause = Throwables.getRootCause(failure);
        // A lock that an earlier load has leaked says nothing about the files, unless those made that load fail.
        if (cause instanceof HostedMachine.RefusedException
                || (cause instanceof OverlappingFileLockException && !failedToLoad)
                || cause instanceof Error
                || cause instanceof BindException
                || cause instanceof AccessDeniedException
                || failure instanceof ExitUtils.ExitException) {
            throw new IOException(cause.toString(), failure);
        }
        if (failedToLoad) {
            folder.setAsideUnloadable(cause.toString());
            founding = false;
        }
        failedToLoad = !failedToLoad;
        suspectDisk = true;
    }

    private Duration tend(Replica current) throws IOException, InterruptedException {
        RatisServer ratis = current.ratis();
        Optional<String> failure = ratis.failure();
        if (failure.isPresent()) {
            throw new IOException(failure.get());
        }
        if (ratis.isOverruled()) {
            stop();
            folder.setAsideDamaged(
                    "its snapshot holds an entry that was never reported, and that the cluster has dropped");
            return Duration.ZERO;
        }
        if (ratis.hasLostItsTerm()) {
            throw new IOException("cannot store its term");
        }
        if (current.trustsARevokedNode()) {
            // Only a handshake checks a certificate, so every connection must be made anew.
            stop();
            say("This node drops its connections, since a control node has been revoked.");
            return Duration.ZERO;
        }
        if (!ratis.introduce(membership.addresses())) {
            say("This node drops its connections, since a control node has a new address.");
            stop();
            return Duration.ZERO;
        }
        ratis.snapshotIfDue();
        if (!current.isOpen() && current.floor().isPresent()) {
            current.admit(current.floor().get());
        }
        long polledNanos = marks.lease().nowNanos();
        List<PeerState> heard = current.isOpen()
                ? peers.askAll(null)
                : peers.askContacts(seeker.mayAsk(isEarly()) ? catchUp(current) : null);
        if (folder.remember()) {
            LOG.info("{}: {}", config.name(), describe(folder.roster()));
        }
        Roster roster = membership.roster();
        List<PeerState> states =
                heard.stream().filter(peer -> roster.includes(peer.name())).toList();
        marks.meet(states);
        current.see(states);
        PeerState own = current.state();
        seeker.hear(own, states);
        if (seeker.isEveryPeerIn(own.epoch(), states)) {
            marks.lease().seeEveryNode(polledNanos);
        }
        connections.renew(ratis, own, states);
        Duration extra = backOff.next(hasLeader(ratis, own), couldElect(own, states), peers.roundTrip());
        ratis.extendTimeouts(extra);
        current.standIfHeldBack(extra);
        Optional<Epoch> newer = Admission.superseding(roster.quorum().majority(), own, heard);
        if (newer.isPresent()) {
            say("This node joins the recovery \"" + newer.get().cause() + "\", and sets its own log aside.");
            stop();
            restartState = null;
            folder.adopt(newer.get(), own.hasEntries());
            return Duration.ZERO;
        }
        Optional<Admission.Wait> superseded =
                Admission.superseded(own, marks.recent(), null).or(() -> seeker.givenUp(own.epoch()));
        if (current.floor().isPresent() && superseded.isPresent()) {
            current.shut();
            say(superseded.get());
            return REST;
        }
        if (roster.removed().contains(config.name())) {
            say(Admission.outsider(config.name(), roster));
            if (current.floor().isPresent()) {
                // Only a new run ends an election that this node has called.
                stop();
                restartState = null;
            }
            return AFTER_FAILURE;
        }
        current.floor().ifPresent(floor -> seeker.updateMark(current, floor, own, states));
        if (lag.isStuck(
                current.isOpen(),
                ratis.applied(),
                roster.includes(config.name()) ? leadersLast(ratis, own, states) : null,
                ratis.inbound().ofSnapshot())) {
            throw new IOException("catching up does not end");
        }
        if (!current.isOpen()) {
            standing.reset().start();
            unstored.reset().start();
            return seekAdmission(current, states);
        }
        seeker.opened();
        beforeFirstElection &= ratis.leader().isEmpty();
        if (beforeFirstElection && couldElect(own, states) && hasFirstTurn(own, states)) {
            beforeFirstElection = false;
            current.stand();
        }
        if (ratis.leads(own.term())) {
            deputy.fillIn(
                    own,
                    states,
                    marks.recent(),
                    () -> ratis.commit(own.term(), List.of()).position());
        }
        say(obstacleWhileOpen(states, current.absentPeers()));
        boolean inTouch = membership.isMajorityWith(PeerState.names(states));
        Duration rounds = STUCK_ELECTION.plus(extra.multipliedBy(STUCK_ROUNDS));
        requireEnd(standing, inTouch && ratis.info().isCandidate(), rounds);
        // Each election that a peer calls makes a stuck candidate a follower for a moment.
        requireEnd(unstored, inTouch && ratis.isTermUnstored(), STUCK_ELECTION);
        if (beforeFirstElection && isEarly()) {
            return SHORT_REST;
        }
        // Slow nodes need their time for votes and entries more than for each other's states.
        return REST.plus(Comparators.min(peers.roundTrip().multipliedBy(2), LONGEST_ADDED_REST));
    }

    private static void requireEnd(Stopwatch election, boolean goesOn, Duration limit) throws IOException {
        if (!goesOn) {
            election.reset().start();
        } else if (election.elapsed().compareTo(limit) > 0) {
            election.reset().start();
            throw new IOException("an election does not end");
        }
    }

    private static boolean hasLeader(RatisServer ratis, PeerState own) {
        return ratis.leader().isPresent() && ratis.applied().term() == own.term();
    }

    /** After a start of all nodes, one with the best log need not wait for its timer. Its pre-vote can depose no leader. */
    private static boolean hasFirstTurn(PeerState own, List<PeerState> states) {
        Comparator<PeerState> order = Comparator.comparing(PeerState::last).thenComparing(PeerState::name);
        return states.stream().allMatch(peer -> order.compare(own, peer) > 0);
    }

    /** The terms below a floor are climbed by elections that must fail, and these should be quick. */
    private boolean couldElect(PeerState own, List<PeerState> states) {
        List<String> voters = states.stream()
                .filter(peer -> peer.epoch().equals(own.epoch()) && peer.hasReachedItsTerm())
                .map(PeerState::name)
                .toList();
        return own.hasReachedItsTerm() && membership.isMajorityWith(voters);
    }

    private static String describe(Roster roster) {
        Roster.Change change = roster.change();
        return "The control nodes are " + String.join(", ", roster.members().keySet()) + "."
                + (change == null ? "" : " " + change.request());
    }

    private String obstacleWhileOpen(List<PeerState> states, List<String> absent) {
        if (!membership.includesThisNode()) {
            return Admission.outsider(config.name(), membership.roster()).reason();
        }
        if (!membership.isMajorityWith(PeerState.names(states))) {
            return peers.refusals() + Admission.withoutMajority(absent);
        }
        return marks.failure()
                .or(() -> marks.isShared()
                        ? Optional.empty()
                        : Optional.of(Admission.unshared().reason()))
                .filter(_ -> !absent.isEmpty())
                .map(cause -> "The log needs either every control node or the work store. Bring back "
                        + String.join(", ", absent) + ", or mend the store: " + cause)
                .orElse("");
    }

    private Duration seekAdmission(Replica current, List<PeerState> first) throws IOException, InterruptedException {
        boolean early = isEarly();
        switch (seeker.seek(current, first, early)) {
            case Admission.Admit(Floor floor) -> admit(current, floor);
            case Admission.AdmitByMarks(Floor floor) -> {
                if (current.floor().isEmpty()) {
                    LOG.info("{}: A majority and the work store's marks stand in for the absent nodes.", config.name());
                }
                // An earlier floor stays, unless the only node that reached it has gone.
                admit(
                        current,
                        current.floor()
                                .filter(held -> floor.last().reaches(held.last()))
                                .orElse(floor));
            }
            case Admission.BeginEpoch(Epoch epoch) -> {
                say("This node recovers the cluster from its own log: " + epoch.cause());
                stop();
                restartState = null;
                folder.found(epoch);
                seeker.recovered();
                // With nothing to pass on, the nodes meet as those of a new cluster do.
                founding = !epoch.base().equals(Position.EMPTY);
                return Duration.ZERO;
            }
            case Admission.Yield(String newer) -> {
                seeker.yieldTo(newer);
                return Duration.ZERO;
            }
            case Admission.Wait wait -> say(wait);
        }
        return early ? SHORT_REST : REST;
    }

    private void admit(Replica current, Floor floor) throws IOException {
        current.admit(floor);
        say(current.isOpen() ? "" : "This node is catching up.");
    }

    private static @Nullable Position leadersLast(RatisServer ratis, PeerState own, List<PeerState> states) {
        Optional<String> leader = own.floor() == null ? Optional.empty() : ratis.leader();
        return states.stream()
                .filter(peer -> peer.epoch().equals(own.epoch()))
                .filter(peer -> peer.barrier() != null || leader.equals(Optional.of(peer.name())))
                .map(PeerState::last)
                .findAny()
                .orElse(null);
    }

    private boolean isEarly() {
        return running.elapsed().compareTo(GRACE) < 0;
    }

    private PeerStateRequest.CatchUp catchUp(Replica current) {
        Position last = current.ratis().last();
        Long stuckAt = last.equals(previousLast) ? last.index() : null;
        previousLast = last;
        return new PeerStateRequest.CatchUp(current.epoch().id(), stuckAt, config.address());
    }

    private void say(String reason) {
        say(new Admission.Wait(reason, false));
    }

    private void say(Admission.Wait next) {
        if (!next.equals(obstacle)) {
            obstacle = next;
            LOG.info("{}: {}", config.name(), next.reason().isEmpty() ? "This node is open." : next.reason());
        }
    }
}
