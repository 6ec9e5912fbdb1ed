package shardproof.control.runtime;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import shardproof.job.TopFolders;
import shardproof.store.Place;

/** The other control nodes, as the leader reaches them. */
public interface Followers {
    Followers NONE = _ -> Map.of();

    /** Asks each for its {@link TopFolders#vote}, without blocking. The answers are by node, and may fail or never come. */
    Map<String, CompletableFuture<Map<String, Place>>> ask(TopFolders folders);
}
