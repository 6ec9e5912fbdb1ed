package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.manifest.Page;
import shardproof.workstore.Ref;

/** Reads whole input files. */
public sealed interface ScanTask<R extends Result> extends Task<R> {
    /**
     * Reads a chunk's files, for their checksums, their summary and the index of their keys.
     *
     * @param base an earlier scan of some of the same files, which need not be read again
     * @param baseExpiry that scan's {@link ScanResult.Scanned#firstExpiry}
     * @param earlierPages those of the earlier scans that may have some of these files, whose checksums should not have changed; oldest first
     * @param tallies whether it also sums up the rows by tenant
     * @param skipping null unless these are archive files, and the job has a range
     */
    @JsonTypeName("scan")
    record Scan(
            Chunk chunk,
            Ref files,
            @Nullable Stored base,
            @Nullable Instant baseExpiry,
            List<String> earlierPages,
            boolean tallies,
            @Nullable Skipping skipping)
            implements ScanTask<ScanResult.ScanOutcome>, Kept<ScanResult.ScanOutcome> {
        public Scan(Chunk chunk, Ref files) {
            this(chunk, files, null, null, List.of(), false, null);
        }
    }

    /**
     * Lets a scan skip the files that cannot touch the job's range.
     *
     * @param stamp goes into the scan's result
     * @param earlier the segments whose extents it may believe, the likeliest to know its files first
     */
    record Skipping(ExtentStamp stamp, List<Segment> earlier) {}

    /** Reads the local files of some manifest pages again, and names the first few whose bytes have changed under the same version. */
    @JsonTypeName("reread")
    record Reread(List<Page> pages) implements ScanTask<Result.Named> {}
}
