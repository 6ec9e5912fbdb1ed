package shardproof.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import shardproof.common.Shared;

/**
 * Says which later scans may skip files by the extents that a scan has kept.
 *
 * @param reading the hash of how and where the files' key and range column were read, and of how often the job has
 *     had to read them afresh
 * @param audit names the audit command during which all of the files were read, if there is one
 * @param doubts if a file was skipped, the hash of all jobs' doubts when that was allowed
 * @param noFileRead whether every file was skipped or inherited, so that the scan can contradict no other job anew
 */
public record ExtentStamp(
        String reading,
        @Nullable String audit,
        @Nullable String doubts,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noFileRead) {
    /** A leader keeps one of these for each chunk, and nearly all are equal. */
    public ExtentStamp {
        reading = Shared.copyOf(reading);
        audit = audit == null ? null : Shared.copyOf(audit);
        doubts = doubts == null ? null : Shared.copyOf(doubts);
    }

    /** The same for the result of a scan. */
    public ExtentStamp after(boolean anySkipped, boolean anyRead) {
        return new ExtentStamp(reading, audit, anySkipped ? doubts : null, !anyRead);
    }
}
