package shardproof.log.raft.admission;

import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Position;
import shardproof.log.raft.Quorum;
import shardproof.log.raft.Recovery;
import shardproof.log.raft.Roster;

/**
 * What a closed node may conclude from its peers' states and the work store's marks. These are pure functions. They are
 * sound while at most a minority of the disks lack something that they acknowledged, and they detect what they can of
 * anything worse. model/admission.pml checks them, and model/founding.pml the beginning of an epoch.
 */
public final class Admission {
    private static final String RECOVER = "start the control node with the newest log with --recover.";

    public sealed interface Outcome {}

    public record Admit(Floor floor) implements Outcome {}

    public record BeginEpoch(Epoch epoch) implements Outcome {}

    public record Wait(String reason, boolean needsRecovery) implements Outcome {}

    /** Each such floor lies some terms ahead of the nodes, so a node that kept taking the newest would never reach one. */
    public record AdmitByMarks(Floor floor) implements Outcome {}

    /** This node must not recover, now or once the node named has gone out of sight. */
    public record Yield(String newer) implements Outcome {}

    private Admission() {}

    /** Why a node must take no floor at all, if its work store shows such a reason. */
    public static Optional<Wait> barred(PeerState own, List<PeerState> others, Marks marks) {
        if (marks.showsSuccessorOf(own.presence())) {
            return Optional.of(new Wait(
                    own.name() + " has run under a newer credential, so this node counts as replaced. Stop it, or give"
                            + " it the newest credential if it is the right machine after all.",
                    false));
        }
        List<PeerState> sharing = others.stream().filter(PeerState::sharesStore).toList();
        boolean apart = marks.unread() == null
                && !sharing.isEmpty()
                && sharing.stream().map(PeerState::presence).noneMatch(marks.presences()::contains);
        return apart ? Optional.of(unshared()) : Optional.empty();
    }

    /**
     * Bars a node whose work store shows a later epoch. That epoch may be serving where this node cannot see it, and a
     * further recovery would shut it and drop its entries. So none is advised, and one must give that epoch up by its number.
     */
    public static Optional<Wait> superseded(PeerState own, Marks marks, @Nullable Recovery recovery) {
        long latest = marks.latestEpoch();
        if (latest <= own.epoch().number() || (recovery != null && recovery.givesUpEpoch(latest))) {
            return Optional.empty();
        }
        return Optional.of(new Wait(
                "The work store shows that the cluster was recovered without this node, and has gone on in epoch "
                        + latest + ". "
                        + (recovery == null
                                ? ""
                                : "This node refuses a further recovery, which would drop that epoch's releases. ")
                        + "Stop this node, or start it with the recovered cluster's --controls, so that it joins. If that"
                        + " cluster has lost all its disks too, see \"After a recovery\" in docs/replication.md.",
                false));
    }

    /** What a node that is not on the roster tells its operator. */
    public static Wait outsider(String name, Roster roster) {
        String members =
                "The control nodes are " + String.join(", ", roster.members().keySet()) + ". ";
        return new Wait(
                roster.removed().contains(name)
                        ? "This node has been removed, and takes no part. " + members
                                + "Stop it, and delete its folder."
                        : "This node is not a member. " + members + "Run 'members add' to make it one.",
                false);
    }

    public static Wait unshared() {
        return new Wait(
                "This node's work store does not show what the other control nodes write to theirs. Check that it takes"
                        + " writes, and that all nodes reach the same one: the same mount, or the same S3 endpoint.",
                false);
    }

    /**
     * A leader committed a barrier, an empty entry, after this node started, and so without this node's help. That entry
     * follows all that the node ever acknowledged, and no election in which it voted can still be won. Or else the epoch
     * has just been founded, and there is nothing that the node could have forgotten.
     */
    public static Optional<Floor> byBarrier(PeerState own, List<PeerState> others) {
        for (PeerState peer : others) {
            if (peer.epoch().equals(own.epoch())) {
                if (peer.barrier() != null) {
                    return Optional.of(new Floor(peer.barrier().term(), peer.barrier()));
                }
                if (peer.founding()) {
                    return Optional.of(new Floor(peer.term(), peer.last()));
                }
            }
        }
        return Optional.empty();
    }

    /**
     * Only nodes count that answered twice without restarting in between. With one round, an entry could move from a node
     * not yet asked to one already asked, and then be lost on the first.
     *
     * <p>If all nodes count, whoever this node promised anything is among them. If a majority does, one of them has a sound
     * disk, and so holds what all nodes knew; the marks, read before the second round, have the rest.
     */
    public static Outcome byPeers(
            Quorum quorum, PeerState own, List<PeerState> first, List<PeerState> second, Marks marks) {
        List<String> names = quorum.names();
        List<PeerState> heard = with(own, steady(first, second))
                .filter(node -> node.epoch().equals(own.epoch()) && names.contains(node.name()))
                .toList();
        List<String> absent = names.stream()
                .filter(name -> heard.stream().noneMatch(node -> node.name().equals(name)))
                .toList();
        if (!quorum.isMetBy(PeerState.names(heard))) {
            return new Wait(withoutMajority(absent), false);
        }
        // A lone node elects itself without a vote, so what it has logged before it joined shows no past.
        Function<PeerState, Position> past = node -> names.size() == 1 && !node.joined() ? Position.EMPTY : node.last();
        Floor floor = heard.stream()
                .map(node -> new Floor(node.term(), past.apply(node)))
                .reduce(Floor::max)
                .orElseThrow();
        // Those that join a recovery set their own logs aside, and the marks of its epoch begin only once it has a
        // leader.
        if (!floor.last().reaches(own.epoch().base())) {
            return waitFor(
                    absent,
                    "No running control node holds the log that the last recovery began from, although one that joined it may"
                            + " have an earlier log in a folder set-aside-epoch-*");
        }
        List<String> blank = heard.stream()
                .filter(node -> !node.joined())
                .map(PeerState::name)
                .sorted()
                .toList();
        if (quorum.isOutweighedBy(blank) && !floor.last().equals(Position.EMPTY)) {
            return waitFor(
                    absent,
                    "A majority of the disks are empty (" + String.join(", ", blank)
                            + "), so a void may have been lost");
        }
        if (marks.unread() != null) {
            return unread(marks.unread());
        }
        if (marks.areBeyond(own.epoch(), floor.last())) {
            return waitFor(
                    absent,
                    "The work store records a later log entry than any running control node holds, so a void may have"
                            + " been lost");
        }
        if (absent.isEmpty()) {
            return new Admit(floor);
        }
        List<String> unmarked = marks.lacking(names);
        if (!unmarked.isEmpty()) {
            return withoutMarks(unmarked, absent);
        }
        long term = Math.max(floor.term(), marks.highestTerm(own.epoch())) + HighWaterMarkStore.TERM_MARGIN;
        return new AdmitByMarks(new Floor(term, floor.last()));
    }

    /**
     * Whether every disk could be old, with nothing to show it: there are entries, no mark records any, and no node
     * remembers a floor.
     */
    public static boolean isUnwitnessed(Floor floor, List<PeerState> others, Marks marks) {
        return !floor.last().equals(Position.EMPTY)
                && marks.byNode().values().stream()
                        .allMatch(mark -> mark.position().equals(Position.EMPTY))
                && others.stream().allMatch(peer -> peer.floor() == null);
    }

    /**
     * Settings stand for the members only until a node has joined, and nothing else checks them. An even number would
     * found a cluster that nobody meant, and a list that leaves out the members makes them look lost.
     */
    public static Outcome checkSettings(Outcome outcome, Roster roster, PeerState own, Marks marks) {
        if (!roster.isAssumed()) {
            return outcome;
        }
        int listed = roster.members().size();
        if (outcome instanceof Admit && own.epoch().number() == 0 && !Roster.FOUNDING_SIZES.contains(listed)) {
            return new Wait(
                    "A new cluster has 3 or 5 control nodes, or 1 for a trial, and --controls lists " + listed + ".",
                    false);
        }
        List<String> strangers = strangers(roster, marks);
        if (outcome instanceof Wait(String reason, boolean needsRecovery) && !strangers.isEmpty()) {
            return new Wait(
                    "The work store knows the control nodes " + String.join(", ", strangers)
                            + ". If this node is to join them, list them in --controls. Otherwise: " + reason,
                    needsRecovery);
        }
        return outcome;
    }

    /** The nodes that have a mark, though the roster knows nothing of them. */
    private static List<String> strangers(Roster roster, Marks marks) {
        return marks.byNode().keySet().stream()
                .filter(name -> !roster.includes(name) && !roster.removed().contains(name))
                .sorted()
                .toList();
    }

    /** The peers' second answers, unless they have restarted since the first. */
    public static List<PeerState> steady(List<PeerState> first, List<PeerState> second) {
        Set<UUID> runs = first.stream().map(PeerState::run).collect(toSet());
        return second.stream().filter(peer -> runs.contains(peer.run())).toList();
    }

    /** Every disk may have gone back, which only the marks can show. */
    private static Wait unread(String cause) {
        return new Wait("This node waits to read the high-water marks in the work store: " + cause, false);
    }

    /** Tells the operator why nothing can be answered while these nodes are away. */
    public static String withoutMajority(List<String> absent) {
        return waitFor(absent, "Fewer than a majority of the control nodes are in touch")
                .reason();
    }

    public static Wait withoutMarks(List<String> unmarked, List<String> absent) {
        return waitFor(
                absent,
                "The work store gives no high-water mark of " + String.join(", ", unmarked)
                        + ", so it cannot show that this disk is current");
    }

    /** Names the cures, from the least harmful on. */
    private static Wait waitFor(List<String> absent, String cause) {
        if (absent.isEmpty()) {
            return new Wait(
                    cause + ". Put the control nodes' disks back, or, only if they are gone for good, " + RECOVER,
                    true);
        }
        return new Wait(
                cause + ", and this node waits for " + String.join(", ", absent) + ". Bring the missing nodes back, or"
                        + " replace a lost one by starting it under its name with an empty folder; only if that does not"
                        + " open the cluster, " + RECOVER,
                false);
    }

    /**
     * The operator has given up on the missing disks. A silent node may hold any entry, and a mark shows what its node's
     * disk held, so the recovery drops neither unless the operator has named that node.
     */
    public static Outcome byOperator(
            Recovery recovery, Roster roster, PeerState own, List<PeerState> others, Marks marks) {
        String cause = recovery.reason();
        Quorum quorum = roster.quorum();
        List<String> names = quorum.names();
        if (marks.unread() == null
                && own.epoch().cause().equals(cause)
                && !own.last().equals(own.epoch().base())) {
            return new Wait(
                    "The recovery with this reason has been done. For another, give a new reason. Otherwise start without --recover.",
                    true);
        }
        Comparator<PeerState> newness = Comparator.comparing(PeerState::hasEntries)
                .thenComparingLong(node -> node.hasEntries() ? node.epoch().number() : 0)
                .thenComparing(PeerState::last);
        PeerState newest = with(own, others).max(newness).orElseThrow();
        if (newness.compare(newest, own) > 0) {
            return new Yield(newest.name());
        }
        if (!quorum.isMetBy(PeerState.names(with(own, others).toList()))) {
            return new Wait(
                    "A recovery needs " + quorum.majority() + " control nodes running. They may have empty disks.",
                    false);
        }
        if (marks.unread() != null) {
            return unread(marks.unread());
        }
        List<String> silent = names.stream()
                .filter(name -> with(own, others).noneMatch(node -> node.name().equals(name)))
                .toList();
        List<String> ahead = Stream.concat(names.stream(), strangers(roster, marks).stream())
                .filter(name -> !silent.contains(name) && marks.of(name).isBeyond(own.epoch(), own.last()))
                .toList();
        List<String> doubtful =
                Stream.concat(silent.stream(), ahead.stream()).sorted().toList();
        if (!recovery.lost().containsAll(doubtful)) {
            return new Wait(
                    "The recovery waits, since it could drop entries for good"
                            + (silent.isEmpty() ? "" : ": no answer comes from " + String.join(", ", silent))
                            + (ahead.isEmpty()
                                    ? ""
                                    : (silent.isEmpty() ? ":" : ", and")
                                            + " the marks show later entries on the disk of "
                                            + String.join(", ", ahead))
                            + ". Bring those nodes back with their disks, or, only if they are gone for good, add --lost "
                            + String.join(",", doubtful) + " to --recover.",
                    silent.isEmpty());
        }
        long latest = with(own, others)
                .flatMap(node -> Stream.of(
                        node.epoch().number(),
                        recovery.latestEpochGivenUp(),
                        node.recovery() == null ? null : node.recovery().givenUpEpoch()))
                .filter(Objects::nonNull)
                .reduce(marks.latestEpoch(), Math::max);
        return new BeginEpoch(
                new Epoch(latest + 1, UUID.randomUUID(), cause, own.last(), roster.recovered(latest + 1, own.name())));
    }

    /**
     * An epoch for which this node must give up its log. A recovery that was cut short and then forgotten on one disk
     * has neither a floor nor a majority, and so displaces no log.
     */
    public static Optional<Epoch> superseding(int majority, PeerState own, List<PeerState> others) {
        return others.stream()
                .filter(peer -> !peer.epoch().equals(own.epoch()))
                .filter(peer -> (peer.epoch().number() > own.epoch().number()
                                && (peer.floor() != null || !own.hasEntries()))
                        || (peer.epoch().number() >= own.epoch().number() && holders(peer.epoch(), others) >= majority))
                .map(PeerState::epoch)
                .max(Comparator.comparingLong(Epoch::number));
    }

    private static long holders(Epoch epoch, List<PeerState> reports) {
        return reports.stream().filter(node -> node.epoch().equals(epoch)).count();
    }

    private static Stream<PeerState> with(PeerState own, List<PeerState> others) {
        return Stream.concat(Stream.of(own), others.stream());
    }
}
