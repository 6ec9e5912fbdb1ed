package shardproof.cluster.http;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.Service;
import shardproof.cluster.access.Token;
import shardproof.job.TopFolders;
import shardproof.store.Place;

/** The control node behind an {@link ApiServer}. No call blocks, unless it says so. */
public interface Backend {
    NodeHealth health();

    /** How many recoveries lie behind this node's answers. It never falls, and is empty until the node has known a leader. */
    default OptionalLong epoch() {
        return OptionalLong.of(0);
    }

    /** False while this node cannot know whether another control node is revoked. */
    default boolean trustsPeers() {
        return true;
    }

    /** Null unless this node leads. */
    @Nullable
    Service service();

    /**
     * A line to whichever node leads, with the caller's own rights.
     *
     * @param answeredIn is told the epoch of each answer
     */
    Api leader(Token caller, LongConsumer answeredIn);

    /** Answers from the work store itself, for which it waits. Empty unless this node follows a leader and has an answer. */
    default <R> Optional<R> transfer(Request.Transfer<R> request, Token caller) {
        return Optional.empty();
    }

    /** Answers {@link Routes#VOTE}. Unlike the other calls, it may wait for a mount or for keys. */
    default Vote vote(TopFolders folders) {
        return new Vote(Map.of());
    }

    /** See {@link TopFolders#vote}. */
    record Vote(Map<String, Place> places) {}
}
