package shardproof.log.raft.replica;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.HostedMachine;
import shardproof.log.raft.Membership;
import shardproof.log.raft.Position;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.Revocations;
import shardproof.log.raft.Roster;
import shardproof.log.raft.admission.Floor;
import shardproof.log.raft.admission.HighWaterMarkStore;
import shardproof.log.raft.admission.PeerState;
import shardproof.log.raft.admission.PeerStateRequest;
import shardproof.log.raft.admission.Peers;
import shardproof.log.raft.admission.PendingRecovery;
import shardproof.log.raft.admission.RestartState;
import shardproof.log.raft.admission.VoteFence;
import shardproof.log.raft.ratis.RatisServer;

/**
 * A Ratis server behind its fence, from one loading of the disk to the next. It starts <i>closed</i>, is <i>catching
 * up</i> once it has a floor, and is <i>open</i> once its own log and term reach that floor.
 */
final class Replica implements AutoCloseable {
    private final String name;
    private final Membership membership;
    private final UUID run = UUID.randomUUID();
    private final ReplicaFolder folder;
    private final Epoch epoch;
    private final HighWaterMarkStore marks;
    private final HostedMachine machine;
    private final Revocations revoked;
    private final Supplier<@Nullable PendingRecovery> recovery;

    /** A connection to any other node may outlast its revocation, until the disk is loaded anew. */
    private final Set<String> refusedAtLoad;

    private final VoteFence fence;
    private final RatisServer ratis;
    private volatile boolean open;
    private volatile boolean logReachesFloor;
    private volatile boolean founder;
    private volatile List<PeerState> peerStates = List.of();
    private volatile @Nullable String handOverCause;

    Replica(
            ReplicaConfig config,
            Membership membership,
            ReplicaFolder folder,
            HostedMachine machine,
            Peers peers,
            HighWaterMarkStore marks,
            Supplier<@Nullable PendingRecovery> recovery,
            long minSnapshotGapBytes)
            throws IOException {
        this.name = config.name();
        this.membership = membership;
        this.folder = folder;
        this.epoch = folder.member().epoch();
        this.marks = marks;
        this.recovery = recovery;
        this.machine = machine;
        this.revoked = config.revoked();
        refusedAtLoad = revokedNodes();
        this.fence = new VoteFence(peers, marks, epoch, () -> ratis().info().getCurrentTerm());
        this.ratis = new RatisServer(
                config,
                membership,
                folder.prepare(),
                epoch,
                machine,
                minSnapshotGapBytes,
                peer -> peers.ask(peer, null).thenApply(answer -> answer.map(PeerState::last)),
                server -> server.addService(peers.service(this::answer)).intercept(fence));
        // Voters would refuse it otherwise, in rounds that burden a busy machine. A lone node has none to refuse it.
        ratis.standOnlyIf(this::mayStand);
    }

    /** A log that lacks the roster's barrier cannot win, and may name other voters than the cluster has. */
    private boolean mayStand() {
        Roster roster = membership.roster();
        if (!logReachesFloor) {
            return false;
        }
        Position last = ratis().last();
        if (last.equals(Position.EMPTY) && !ratis().voters().equals(roster.quorum())) {
            return false;
        }
        return roster.includes(name) && (!roster.wasPublished() || last.reaches(roster.version()));
    }

    /** Whether a present or former member has been revoked since this run began. */
    boolean trustsARevokedNode() {
        return !refusedAtLoad.containsAll(revokedNodes());
    }

    private Set<String> revokedNodes() {
        Roster roster = membership.roster();
        return Sets.union(roster.addresses().keySet(), roster.removed()).stream()
                .filter(revoked::refuses)
                .collect(toSet());
    }

    Revocations revocations() {
        return revoked;
    }

    RatisServer ratis() {
        return ratis;
    }

    Membership membership() {
        return membership;
    }

    Epoch epoch() {
        return epoch;
    }

    boolean isOpen() {
        return open;
    }

    Optional<Floor> floor() {
        return fence.floor();
    }

    /** Each floor is sound by itself, so a later one may replace one that has become impossible to reach. */
    void admit(Floor floor) throws IOException {
        boolean hasEntries = ratis.last().reaches(floor.last());
        if (hasEntries) {
            // Before any vote, so that a first start that is cut short never looks like a wiped majority.
            folder.markJoined();
            ratis.takeVotersOfEpoch();
        }
        fence.set(floor);
        logReachesFloor = hasEntries;
        open = hasEntries && ratis.info().getCurrentTerm() >= floor.term();
    }

    /** Opens on an operator's word, as the only log of a new epoch. */
    void found() throws IOException {
        admit(new Floor(ratis.info().getCurrentTerm(), ratis.last()));
        founder = true;
    }

    /** Stands for election if the others' pre-votes, or a change of the members, have kept this node from it for long enough. */
    void standIfHeldBack(Duration extra) {
        ratis.becomeVoterIf(this::mayStand);
        if (logReachesFloor && fence.preVotes().takeTurn(extra)) {
            stand();
        }
    }

    void stand() {
        if (mayStand()) {
            ratis.stand();
        }
    }

    void handOver(String successor, String cause) {
        handOverCause = cause;
        ratis.handOver(RaftPeerId.valueOf(successor));
    }

    /** Why this node last asked for another leader, if it has since the previous call. */
    Optional<String> takeHandOverCause() {
        Optional<String> cause = Optional.ofNullable(handOverCause);
        handOverCause = null;
        return cause;
    }

    /** The peers' states at the last poll. */
    List<PeerState> peerStates() {
        return peerStates;
    }

    /** Those that gave no answer at the last poll. */
    List<String> absentPeers() {
        List<String> absent = new ArrayList<>(membership.others());
        peerStates.forEach(peer -> absent.remove(peer.name()));
        return absent;
    }

    void see(List<PeerState> states) {
        peerStates = states;
    }

    void shut() {
        open = false;
        founder = false;
        logReachesFloor = false;
        fence.set(null);
    }

    PeerState state() {
        return state(null);
    }

    /** What this run leaves to the next in the same process. Valid once it is closed. */
    Optional<RestartState> restartState() {
        return fence.floor().map(floor -> new RestartState(floor, ratis.info().getCurrentTerm(), ratis.flushedIndex()));
    }

    @Override
    public void close() throws IOException {
        open = false;
        ratis.close();
    }

    private PeerState answer(PeerStateRequest request) {
        PeerStateRequest.CatchUp catchUp = request.catchUp();
        long term = ratis.info().getCurrentTerm();
        if (catchUp == null
                || !catchUp.epoch().equals(epoch.id())
                || !membership.welcomes(request.from())
                || !open
                || !ratis.leads(term)) {
            return state();
        }
        Position barrier = null;
        try {
            barrier = ratis.commit(term, List.of()).position();
            if (catchUp.stuckAt() != null && ratis.handOverIfMisled(request.from(), catchUp.stuckAt())) {
                handOverCause = request.from() + " came back with an old disk, which only a new leader can fill";
            }
        } catch (NotLeaderException e) {
            // The asker tries again, unless the barrier was committed before that.
        }
        return state(barrier);
    }

    private PeerState state(@Nullable Position barrier) {
        // The log is read first, so that the term is at least that of its last entry.
        Position last = ratis.last();
        long term = ratis.info().getCurrentTerm();
        boolean founding = founder && last.equals(epoch.base());
        return new PeerState(
                name,
                run,
                epoch,
                folder.member().joined(),
                term,
                last,
                fence.floor().orElse(null),
                founding,
                barrier,
                marks.presence(),
                marks.isShared(),
                marks.access(),
                machine.doubtedTerm(),
                Set.copyOf(Sets.difference(revoked.recorded(), Sets.difference(revokedNodes(), refusedAtLoad))),
                ratis.inbound().total(),
                recovery.get(),
                folder.roster());
    }
}
