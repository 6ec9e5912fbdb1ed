package shardproof.log.raft.replica;

import com.google.common.collect.Comparators;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.HostedMachine;
import shardproof.log.raft.Membership;
import shardproof.log.raft.Position;
import shardproof.log.raft.Recovery;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.Roster;
import shardproof.log.raft.admission.Admission;
import shardproof.log.raft.admission.Floor;
import shardproof.log.raft.admission.HighWaterMarkStore;
import shardproof.log.raft.admission.Marks;
import shardproof.log.raft.admission.PeerState;
import shardproof.log.raft.admission.Peers;
import shardproof.log.raft.admission.PendingRecoveries;
import shardproof.log.raft.admission.PendingRecovery;
import shardproof.log.raft.admission.StoreAccess;

/** Gathers what {@link Admission} needs from the peers and the work store. Only the supervisor's thread uses it, apart from {@link #pending}. */
final class AdmissionSeeker {
    /** A first round of states, and a reading of the marks that began after it. It may outlast many steps. */
    private record Poll(UUID run, List<PeerState> first, Future<Marks> marks) {}

    private static final String LOOKING = "This node is looking for the other control nodes.";

    private final ReplicaConfig config;
    private final Membership membership;
    private final Peers peers;
    private final HighWaterMarkStore marks;
    private final HostedMachine machine;
    private final PendingRecoveries recoveries = new PendingRecoveries();
    private @Nullable Recovery recover;

    /** The same, which stays while another node is to carry it out. */
    private volatile @Nullable Recovery asked;

    private @Nullable Poll poll;
    private String yielded = "";

    /** What this node held when its mark was found incomplete, and so what must be committed to complete it. */
    private @Nullable Position owed;

    /** What all nodes together have shown to be lost. It is no less lost once one of them has gone out of sight. */
    private Admission.@Nullable Wait knownLoss;

    AdmissionSeeker(
            ReplicaConfig config, Membership membership, Peers peers, HighWaterMarkStore marks, HostedMachine machine) {
        this.membership = membership;
        this.machine = machine;
        this.config = config;
        this.peers = peers;
        this.marks = marks;
        recover = config.recover();
        asked = recover;
    }

    /**
     * What a node that is not open may do, given a first round of its peers' states.
     *
     * @param early whether the node has only just started, and so takes no floor that would disturb the others
     */
    Admission.Outcome seek(Replica current, List<PeerState> first, boolean early) throws InterruptedException {
        // This comes first, since any other reason to wait may advise a recovery.
        Optional<Admission.Wait> superseded = Admission.superseded(current.state(), marks.recent(), recover);
        Optional<String> distrust = config.revoked().distrust();
        if (distrust.isPresent()) {
            // An empty disk is of no epoch, and may belong to the latest.
            return superseded
                    .filter(_ -> current.state().hasEntries())
                    .orElseGet(() -> new Admission.Wait(early ? LOOKING : peers.refusals() + distrust.get(), false));
        }
        inheritDoubt(first);
        owed = null;
        Optional<Admission.Wait> barred = barred(current.state(), first, marks.recent());
        if (barred.isPresent()) {
            return new Admission.Wait(yielded + barred.get().reason(), false);
        }
        Optional<Floor> afterBarrier = Admission.byBarrier(current.state(), first);
        if (afterBarrier.isPresent() && givenUp(current.epoch()).isEmpty()) {
            completeMark(current.epoch(), afterBarrier.get(), first);
            return new Admission.Admit(afterBarrier.get());
        }
        if (!membership.includesThisNode()) {
            return Admission.outsider(config.name(), membership.roster());
        }
        Admission.Outcome outcome = pollAgain(current, first, early);
        if (outcome instanceof Admission.Wait(String reason, boolean needsRecovery)) {
            return early
                    ? new Admission.Wait(LOOKING, false)
                    : new Admission.Wait(yielded + peers.refusals() + reason, needsRecovery);
        }
        return outcome;
    }

    /** Whether to ask for a barrier, and to make this node's address known. The work store gets a moment to object. */
    boolean mayAsk(boolean early) {
        Marks found = marks.recent();
        return found.unread() == null ? !found.showsSuccessorOf(marks.presence()) : !early;
    }

    void opened() {
        if (recover != null) {
            LoggerFactory.getLogger(AdmissionSeeker.class)
                    .warn(
                            "{}: The cluster has opened without a recovery, so this node has dropped --recover.",
                            config.name());
        }
        poll = null;
        recovered();
        knownLoss = null;
        yielded = "";
    }

    void recovered() {
        recover = null;
        asked = null;
    }

    /** An option with the last recovery's reason may have been left on, or may be meant for disks that have gone back since. */
    @Nullable
    PendingRecovery pending() {
        Recovery recovery = asked;
        return recovery == null ? null : new PendingRecovery(recovery.latestEpochGivenUp());
    }

    void hear(PeerState own, List<PeerState> states) {
        recoveries.hear(own, states);
    }

    Optional<Admission.Wait> givenUp(Epoch epoch) {
        return recoveries.givingUp(epoch);
    }

    /** Drops {@code --recover}: the operator will now restart that node, and the rest may be a majority without it. */
    void yieldTo(String newer) {
        recover = null;
        yielded = newer + " has a newer log, so this node has dropped --recover: start that one with it. ";
    }

    /** Keeps this node's mark in step with the elections, and completes it once the node has caught up. */
    void updateMark(Replica current, Floor floor, PeerState own, List<PeerState> states) {
        Epoch epoch = current.epoch();
        marks.seeTerm(epoch, own.term());
        if (isEveryPeerIn(epoch, states)) {
            marks.seeTermEverywhere(
                    epoch, states.stream().mapToLong(PeerState::term).reduce(own.term(), Math::min));
        }
        if (marks.isComplete(epoch)) {
            owed = null;
        } else if (current.isOpen()) {
            owed = owed == null ? Comparators.max(floor.last(), current.ratis().last()) : owed;
            Position applied = current.ratis().applied();
            if (applied.reaches(owed)) {
                marks.raise(epoch, own.term(), applied);
                owed = null;
            }
        }
        Optional<String> leader = current.ratis().leader();
        if (states.stream()
                .anyMatch(peer -> peer.storeAccess() == StoreAccess.FAILS && leader.equals(Optional.of(peer.name())))) {
            marks.probe();
        }
    }

    boolean isEveryPeerIn(Epoch epoch, List<PeerState> states) {
        return states.stream()
                .filter(peer -> peer.epoch().equals(epoch))
                .map(PeerState::name)
                .toList()
                .containsAll(membership.others());
    }

    private Optional<Admission.Wait> barred(PeerState own, List<PeerState> others, Marks found) {
        return Admission.superseded(own, found, recover).or(() -> Admission.barred(own, others, found));
    }

    /** Whichever node leads first must record it. */
    private void inheritDoubt(List<PeerState> states) {
        states.forEach(peer -> machine.doubt(peer.doubtedTerm()));
    }

    /** A barrier is committed, so the mark can be complete before the node counts as open. A founder's log is not. */
    private void completeMark(Epoch epoch, Floor floor, List<PeerState> states) {
        if (states.stream().anyMatch(peer -> floor.last().equals(peer.barrier()))) {
            marks.raise(epoch, floor.term(), floor.last());
        }
    }

    private Admission.Outcome pollAgain(Replica current, List<PeerState> first, boolean early)
            throws InterruptedException {
        List<String> heard = PeerState.names(first);
        boolean enough = early ? heard.containsAll(membership.others()) : membership.isMajorityWith(heard);
        UUID run = current.state().run();
        Poll begun = poll != null && poll.run().equals(run) ? poll : null;
        if (begun == null && enough) {
            // The marks are read first: one written later may be ahead of the states with nothing lost.
            begun = new Poll(run, first, marks.beginReading());
        }
        Optional<Marks> read = begun == null ? Optional.empty() : HighWaterMarkStore.await(begun.marks());
        poll = read.isPresent() ? null : begun;
        return begun != null && read.isPresent()
                ? judge(current, begun.first(), read.get(), early)
                : judge(current, first, Marks.NOT_YET, early);
    }

    private Admission.Outcome judge(Replica current, List<PeerState> first, Marks found, boolean early) {
        List<PeerState> second = peers.askAgain(first);
        PeerState own = current.state();
        Optional<Admission.Wait> barred = barred(own, second, found);
        if (barred.isPresent()) {
            return barred.get();
        }
        // The marks and the second round may have brought a newer one.
        Roster roster = membership.roster();
        if (!roster.includes(config.name())) {
            return Admission.outsider(config.name(), roster);
        }
        hear(own, second);
        Admission.Outcome outcome = givenUp(own.epoch())
                .map(Admission.Outcome.class::cast)
                .orElseGet(() -> Admission.byPeers(roster.quorum(), own, first, second, found));
        outcome = Admission.checkSettings(outcome, roster, own, found);
        inheritDoubt(second);
        if (outcome instanceof Admission.Admit(Floor floor)
                && own.floor() == null
                && Admission.isUnwitnessed(floor, second, found)) {
            Optional<Admission.Wait> recovery = PendingRecoveries.doubting(own, second);
            if (recovery.isPresent()) {
                outcome = recovery.get();
            } else {
                machine.doubt(floor.term());
            }
        }
        if (outcome instanceof Admission.Wait wait && wait.needsRecovery()) {
            knownLoss = wait;
        } else if (outcome instanceof Admission.AdmitByMarks && knownLoss != null) {
            outcome = new Admission.Wait(knownLoss.reason(), false);
        }
        if (outcome instanceof Admission.Wait && recover != null && !early) {
            outcome = Admission.byOperator(recover, roster, own, Admission.steady(first, second), found);
        }
        boolean restsOnMarks = outcome instanceof Admission.AdmitByMarks || outcome instanceof Admission.BeginEpoch;
        return restsOnMarks && !marks.isShared() ? Admission.unshared() : outcome;
    }
}
