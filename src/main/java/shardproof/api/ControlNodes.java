package shardproof.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's control nodes, as its leader sees them.
 *
 * @param controls the value of {@code --controls} that lists them
 * @param changes the latest, the oldest first
 */
public record ControlNodes(List<Node> nodes, String controls, List<Change> changes) {
    /** One member, or a node that is becoming one. */
    public record Node(String name, String url, State state) {}

    /** What a node does now. */
    public enum State {
        LEADER,
        FOLLOWER,
        CATCHING_UP,
        SILENT,
        REVOKED
    }

    /**
     * One node's coming or going.
     *
     * @param url that of a node that was to be added, and null for one that was to be removed
     * @param by the credential that asked for it
     */
    public record Change(
            String time, String by, String name, @Nullable String url, Outcome outcome) {}

    /** How a change has ended. */
    public enum Outcome {
        UNDER_WAY,
        DONE,
        UNDONE
    }
}
