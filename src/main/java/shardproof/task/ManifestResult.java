package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.manifest.Changes;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;

/** How a {@link ManifestTask} ended. */
public sealed interface ManifestResult extends Result {
    /** {@code files} is the digest of the files on the pages. */
    @JsonTypeName("paged")
    record Paged(List<Page> pages, Digest files) implements ManifestResult {
        @Override
        public Stream<String> objects() {
            return pages.stream().map(Page::sha256);
        }
    }

    /** The digest of all the files as a listing has them, and of those that hold each shard's rows. */
    @JsonTypeName("file-sums")
    record FileSums(Digest listed, Map<Integer, Digest> byShard) implements ManifestResult {}

    @JsonTypeName("sealed")
    record Sealed(String sha256) implements ManifestResult {
        @Override
        public Stream<String> objects() {
            return Stream.of(sha256);
        }
    }

    /**
     * The first few names of each kind.
     *
     * @param compared how many of the present files that count were looked at for arrivals
     */
    @JsonTypeName("differences")
    record Differences(List<String> arrivals, List<String> removals, List<String> overwrites, long compared)
            implements ManifestResult {
        public List<String> firstFew() {
            return Stream.concat(arrivals.stream(), removals.stream())
                    .limit(Changes.MAX_NAMES)
                    .toList();
        }

        public boolean anyLoss() {
            return !removals.isEmpty() || !overwrites.isEmpty();
        }
    }

    /**
     * What a cross-check found.
     *
     * @param pages those that hold a contradicted file
     * @param path the first such file
     * @param lost the pages that could not be read
     */
    @JsonTypeName("contradicted")
    record Contradicted(List<Page> pages, @Nullable String path, List<Page> lost) implements ManifestResult {}
}
