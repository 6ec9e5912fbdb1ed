package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.workstore.Ref;

/** Writes manifests, and holds them against listings and each other. */
public sealed interface ManifestTask<R extends Result> extends Task<R> {
    /** Stores manifest pages of exactly those files of a live archive that hold a shard's rows. */
    @JsonTypeName("write-pages")
    record WritePages(int shard, List<Ref> summaries)
            implements ManifestTask<ManifestResult.Paged>, Kept<ManifestResult.Paged> {}

    /** Adds up, by shard, the files of some scans of a live archive. A listing needs no more of them, so it merges no summaries. */
    @JsonTypeName("sum-files")
    record SumFiles(List<Stored> scans)
            implements ManifestTask<ManifestResult.FileSums>, Kept<ManifestResult.FileSums> {}

    /** Stores a manifest node. */
    @JsonTypeName("seal")
    record Seal(Node node) implements ManifestTask<ManifestResult.Sealed>, Kept<ManifestResult.Sealed> {}

    /**
     * Checks that a manifest node, and every {@code parts}th of its pages, is intact.
     *
     * @param findsExport whether it names a file that lies as one of a database's export would, if there is any
     */
    @JsonTypeName("inspect")
    record Inspect(String node, int part, int parts, boolean findsExport) implements ManifestTask<Result.Named> {
        public Inspect(String node, int part, int parts) {
            this(node, part, parts, false);
        }
    }

    /** Checks that some nodes and pages are intact, but not what they lead to. */
    @JsonTypeName("inspect-objects")
    record InspectObjects(List<String> names) implements ManifestTask<Result.Done> {}

    /**
     * Names files that differ from those of a manifest node, or if that is null, from those of {@code pages}.
     *
     * @param shard if not null, only data files that may hold rows of this shard count
     * @param nowNode if set, the pages of this node stand in place of {@code now}
     */
    @JsonTypeName("diff")
    record Diff(
            @Nullable String node,
            List<Page> pages,
            List<Files> now,
            @Nullable Integer shard,
            Scope scope,
            @Nullable String nowNode)
            implements ManifestTask<ManifestResult.Differences> {
        public Diff(@Nullable String node, List<Page> pages, List<Files> now, @Nullable Integer shard, Scope scope) {
            this(node, pages, now, shard, scope, null);
        }

        public static Diff ofNodes(String node, String nowNode, @Nullable Integer shard, Scope scope) {
            return new Diff(node, List.of(), List.of(), shard, scope, nowNode);
        }

        public static Diff ofNode(String node, List<Files> now, @Nullable Integer shard, Scope scope) {
            return new Diff(node, List.of(), now, shard, scope);
        }

        /** What to look for. An arrival is a file that was added or changed; a loss is one whose rows are gone. */
        public enum Scope {
            ARRIVALS,
            /** Arrivals, and then removals if there is room among the names. */
            FIRST_FEW,
            FIRST_LOSS,
            /** The same, but a manifest's root stands for its archive, and not for its source. */
            FIRST_ARCHIVE_LOSS,
            /** The first few losses among the files that were read. */
            LOSSES,
            /** Arrivals, removals and overwrites, so that no kind crowds out another. */
            EACH_KIND
        }
    }

    /**
     * Finds the pages of another job that a read of the same files contradicts.
     *
     * @param read pages of scans, and lists of the chunks that could not be read
     * @param otherJob its id, since the pages of a live archive lie in its scratch
     * @param samePaths whether {@code read} too is that job's, so that only the pages of the same paths need comparing
     */
    @JsonTypeName("cross-check")
    record CrossCheck(List<Files> read, String otherJob, List<Page> pages, List<String> nodes, boolean samePaths)
            implements ManifestTask<ManifestResult.Contradicted> {}
}
