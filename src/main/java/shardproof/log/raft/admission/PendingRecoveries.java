package shardproof.log.raft.admission;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import shardproof.log.raft.Epoch;

/**
 * Keeps a node from serving against the word of an operator who has given {@code --recover} to any node. A new work store
 * has nothing else to show that the disks are old. model/recovery.pml checks this.
 */
public final class PendingRecoveries {
    private final Map<String, PendingRecovery> byNode = new TreeMap<>();

    /** A node is silent while it recovers, so its word holds until it takes it back in an epoch that it had given up. */
    public void hear(PeerState own, List<PeerState> others) {
        Stream.concat(Stream.of(own), others.stream())
                .forEach(node -> byNode.compute(
                        node.name(),
                        (_, before) -> node.recovery() == null
                                        && before != null
                                        && before.givenUpEpoch() != null
                                        && !before.givesUp(node.epoch().number())
                                ? before
                                : node.recovery()));
    }

    /** Why no node may serve in this epoch. */
    public Optional<Admission.Wait> givingUp(Epoch epoch) {
        return byNode.entrySet().stream()
                .filter(entry -> entry.getValue().givesUp(epoch.number()))
                .findFirst()
                .map(entry -> waitFor(entry.getKey(), "This node's epoch is given up"));
    }

    /** Why no node may take a floor that is {@link Admission#isUnwitnessed}. */
    public static Optional<Admission.Wait> doubting(PeerState own, List<PeerState> others) {
        return Stream.concat(Stream.of(own), others.stream())
                .filter(node -> node.recovery() != null)
                .map(PeerState::name)
                .sorted()
                .findFirst()
                .map(name -> waitFor(name, "No mark in the work store shows that the disks are current"));
    }

    private static Admission.Wait waitFor(String name, String cause) {
        return new Admission.Wait(
                cause + ", so it waits for the recovery that " + name + " was started with. Do what that node"
                        + " advises, or restart it without the option.",
                false);
    }
}
