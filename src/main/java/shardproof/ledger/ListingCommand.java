package shardproof.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.reconcile.Digest;
import shardproof.rules.Trail;

/** Records what a listing or a read has shown of a job's stores. */
public sealed interface ListingCommand extends Command.OfJob {
    /** Pins each top folder that has no place yet. It is stale if the job has another revision by now. */
    @JsonTypeName("PinPlaces")
    record PinPlaces(String job, String revision, Map<String, String> places) implements ListingCommand {}

    /**
     * Records a listing, and raises the generation of each shard whose files differ. It is stale if the job has
     * another revision by now.
     *
     * @param sources by shard; null if only the archive was listed
     * @param dataFiles how many data files each source has; absent before format 3
     * @param causes what changed, by owner, where that is known
     * @param emptied the released shards whose source has no data file left; absent in format 1
     * @param live null unless the job says {@code archive.live} and the listing's new files were read
     * @param shards in ascending order, those that {@code sources} and {@code dataFiles} tell of; null for all
     * @param left by shard, the listing's digest without markers, where that of the released files stands for it in {@code sources}
     * @param outgrown by shard, the manifests of other jobs' releases of its source that lack a listed file
     */
    @JsonTypeName("Observe")
    record Observe(
            String job,
            String revision,
            Digest archive,
            @Nullable List<Digest> sources,
            @Nullable List<Long> dataFiles,
            Map<Integer, String> causes,
            @Nullable Set<Integer> emptied,
            @Nullable LiveArchive live,
            Strays strays,
            Stamp stamp,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Integer> shards,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Digest> left,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Set<String>> outgrown)
            implements ListingCommand {
        public Observe {
            left = Objects.requireNonNullElse(left, Map.of());
            outgrown = Objects.requireNonNullElse(outgrown, Map.of());
        }

        public Observe(
                String job,
                String revision,
                Digest archive,
                @Nullable List<Digest> sources,
                @Nullable List<Long> dataFiles,
                Map<Integer, String> causes,
                @Nullable Set<Integer> emptied,
                @Nullable LiveArchive live,
                Strays strays,
                Stamp stamp) {
            this(
                    job, revision, archive, sources, dataFiles, causes, emptied, live, strays, stamp, null, Map.of(),
                    Map.of());
        }

        /** Null if the shard's source was not listed. */
        public @Nullable Digest sourceOf(int shard) {
            return of(shard, sources);
        }

        @Nullable
        Long dataFilesOf(int shard) {
            return of(shard, dataFiles);
        }

        private <T> @Nullable T of(int shard, @Nullable List<T> values) {
            int index = shards == null ? shard : Collections.binarySearch(shards, shard);
            return values == null || index < 0 ? null : values.get(index);
        }
    }

    /**
     * What reading a live archive's new files gave.
     *
     * @param files by shard, the digest of the files that hold its compared rows; null if some rows could not be read
     * @param unread why some file could not be read as a table of the job
     */
    record LiveArchive(
            @Nullable List<Digest> files, @Nullable Refusal unread) {}

    /** Records why a listing that nobody waits for has failed, until the next one is recorded. */
    @JsonTypeName("Unlisted")
    record Unlisted(String job, String cause) implements ListingCommand {}

    /** Records, by shard, how many listed files a release would print. */
    @JsonTypeName("CountDeletable")
    record CountDeletable(String job, Map<Integer, Trail.Deletable> counts) implements ListingCommand {}

    /** Records that an archive file could not be read again, or gave other bytes. In format 2, null ended the doubt. */
    @JsonTypeName("Doubt")
    record Doubt(String job, @Nullable String cause) implements ListingCommand {}

    /** Ends the doubt, unless the job has had more than {@code doubts} by now. */
    @JsonTypeName("Resolve")
    record Resolve(String job, long doubts) implements ListingCommand {}
}
