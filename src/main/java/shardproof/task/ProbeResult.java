package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.workstore.Ref;

/** How a {@link ProbeTask} ended. */
public sealed interface ProbeResult extends Result {
    /**
     * What the store says of the archive's files.
     *
     * @param first by shard, or under {@code FileEntry.ANY_SHARD} for files of several, the file that expires first
     * @param absent a file that the store lists but no longer has; the search has then stopped
     * @param untold why nothing is known of some other files than {@code first}
     * @param stoppedAfter the number of the part's pages that are done, if another task has to ask about the rest
     */
    @JsonTypeName("expiries")
    record Expiries(
            Map<Integer, Expiring> first,
            @Nullable String absent,
            Result.@Nullable Refused untold,
            @Nullable Integer stoppedAfter)
            implements ProbeResult {
        public Expiries(Map<Integer, Expiring> first, @Nullable String absent, Result.@Nullable Refused untold) {
            this(first, absent, untold, null);
        }
    }

    record Expiring(String path, Instant at) {}

    /**
     * What the stores say of replication.
     *
     * @param danger why a deletion may reach an archive
     * @param silent the sources that show neither their files nor their rules, although an archive has files under their names
     */
    @JsonTypeName("replicas")
    record Replicas(@Nullable String danger, List<String> silent) implements ProbeResult {}

    /** The other folders that overlap the archive's, and the FUSE mount on which it lies. */
    @JsonTypeName("identified")
    record Identified(List<String> overlapping, @Nullable String fuseMount) implements ProbeResult {}

    /** By shard, an archive file that has the bytes of one of its source files. */
    @JsonTypeName("twins")
    record Twins(Map<Integer, String> paths) implements ProbeResult {}

    @JsonTypeName("screen")
    record Screen(Ref object) implements ProbeResult {}
}
