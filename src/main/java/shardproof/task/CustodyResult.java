package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.job.SourceTraits;
import shardproof.reconcile.Digest;
import shardproof.store.PathRange;

/** How a {@link CustodyTask} ended. */
public sealed interface CustodyResult extends Result {
    @JsonTypeName("file-count")
    record FileCount(long files) implements CustodyResult {}

    @SuppressWarnings("ArrayRecordComponent")
    @JsonTypeName("fingerprints")
    record Fingerprints(byte[] part) implements CustodyResult {}

    /**
     * The files that have no fingerprint in a release.
     *
     * @param arrivals the first few such data files
     * @param strangers the digest of all such files
     * @param compared how many data files were looked at
     */
    @JsonTypeName("matched")
    record Matched(List<String> arrivals, Digest strangers, long compared) implements CustodyResult {}

    /** The first few files that were recognized, and whether every file that was looked for has been. A {@link CustodyTask.Remains} also tells the shards that lack none, or why it could not list an archive. */
    @JsonTypeName("recognized")
    record Recognized(
            List<String> paths,
            boolean all,
            Set<Integer> wholeShards,
            @Nullable Refusal unseen) implements CustodyResult {
        public Recognized(List<String> paths, boolean all, Set<Integer> wholeShards) {
            this(paths, all, wholeShards, null);
        }

        public Recognized(List<String> paths, boolean all) {
            this(paths, all, Set.of());
        }
    }

    /** Ranges that tile a folder. */
    @JsonTypeName("cuts")
    record Cuts(List<Cut> all) implements CustodyResult {}

    /** A range, with about how many known files it has. */
    record Cut(PathRange range, long files) {}

    /** {@code whole} is false if a footer could not be read, so that a later look may find otherwise. */
    @JsonTypeName("traits")
    record Traits(SourceTraits traits, boolean whole) implements CustodyResult {}

    /** By their paths. */
    @JsonTypeName("folder-ids")
    record FolderIds(Map<String, String> ids) implements CustodyResult {}

    /** The tables' names, and whether status files name the folder of every file. */
    @JsonTypeName("tables")
    record Tables(Set<String> names, boolean all) implements CustodyResult {}
}
