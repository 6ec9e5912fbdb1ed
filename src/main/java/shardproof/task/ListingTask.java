package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.manifest.Span;
import shardproof.store.PathRange;
import shardproof.workstore.Ref;
import tools.jackson.databind.JsonNode;

/** Finds out which files there are, and cuts them into chunks. */
public sealed interface ListingTask<R extends Result> extends Task<R> {
    /**
     * Lists a range of files, and cuts it into chunks.
     *
     * @param pass names the look at the stores of which this is a part
     * @param known chunks that may start in the range, and keep their bounds if their files are unchanged
     * @param keep the owners for whose unscanned chunks a list of files is stored
     * @param bytesSeen a lower bound on the job's size, by which new chunks are sized
     * @param runs for a table, those that may hold paths of the range. They take the place of the store's listing.
     * @param shared where the job that it names writes down the files, and where any other finds the {@code runs}
     */
    @JsonTypeName("list-files")
    record ListFiles(
            String pass,
            String folder,
            PathRange range,
            List<Known> known,
            List<Integer> keep,
            long bytesSeen,
            @Nullable List<ListingResult.SortedRun> runs,
            @Nullable SharedRuns shared)
            implements ListingTask<ListingResult.Listed> {
        /** Chunks are small enough for every core to have many, and large enough for their results to stay few. */
        private static final int CHUNKS_PER_JOB = 256;

        private static final long LEAST_CHUNK_BYTES = 16 << 20;
        private static final long MOST_CHUNK_BYTES = 6L << 30;

        public ListFiles(
                String pass, String folder, PathRange range, List<Known> known, List<Integer> keep, long bytesSeen) {
            this(pass, folder, range, known, keep, bytesSeen, null, null);
        }

        public ListFiles over(PathRange other) {
            return new ListFiles(pass, folder, other, known, keep, bytesSeen, runs, shared);
        }

        public ListFiles sharing(SharedRuns where) {
            return new ListFiles(pass, folder, range, known, keep, bytesSeen, runs, where);
        }

        /** The size of new chunks, once this task has itself listed {@code listedBytes}. */
        public long chunkBytes(long listedBytes) {
            return chunkBytesOf(bytesSeen + listedBytes);
        }

        public static long chunkBytesOf(long jobBytes) {
            return Math.clamp(jobBytes / CHUNKS_PER_JOB, LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES);
        }
    }

    record Known(Span span, boolean scanned) {}

    /** The objects with this prefix in the scratch of the job with this id. */
    record SharedRuns(String jobId, String prefix) {}

    /** Finds the present state of an archive that is a table. */
    @JsonTypeName("resolve-table")
    record ResolveTable() implements ListingTask<ListingResult.Resolved> {}

    /** Writes the logical files of one part of that state to scratch, unless its {@code earlier} plan still holds. */
    @JsonTypeName("plan-table")
    record PlanTable(String pass, String state, JsonNode part, ListingResult.@Nullable Planned earlier)
            implements ListingTask<ListingResult.Planned> {}

    /**
     * Asks one worker where it finds the job's folders. It sends no request to S3.
     *
     * @param opening whether it also opens each local folder, so that a worker without the right stops no other
     */
    @JsonTypeName("locate")
    record Locate(boolean opening) implements ListingTask<ListingResult.Located> {}

    /** Names the folder if it is known not to exist. */
    @JsonTypeName("find-absent")
    record FindAbsent(String folder) implements ListingTask<Result.Named> {}

    /** Cuts a chunk that is yet to be scanned into chunks of about {@code bytes}. */
    @JsonTypeName("split")
    record Split(Chunk chunk, Ref files, long bytes) implements ListingTask<ListingResult.Parts> {}
}
