package shardproof.rules;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import shardproof.common.Json;
import shardproof.job.FileReading;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.store.Place;
import shardproof.task.ExtentStamp;
import shardproof.task.JobContext;
import shardproof.task.ScanResult;

/**
 * Decides by which earlier scans a scan may skip the archive files that cannot touch its range. A skipped file could hide
 * an extra or a repeated key, so all of these must hold:
 *
 * <ol>
 *   <li>A kept scan has the file at the same path, size and version, sound, with the extent of all its decoded rows.
 *   <li>That scan read the key and the range's column as this one would, by the same rules and at the same place.
 *   <li>Nothing has since made its job read the archive afresh, as an audit, a restore or a revoked worker does.
 *   <li>No finding concerns the file. One takes the scans that have the file out of the ledger, in every job.
 *   <li>An audit's own command has read the file. Any other scan needs its job to be in no doubt.
 * </ol>
 */
public final class SkipRule {
    private SkipRule() {}

    /** The same for two jobs with ranges only if any archive file has one extent for both, and a NULL key for both or neither. */
    public static String readingOf(Job job, List<Place> archiveAt) {
        List<String> columns = Stream.concat(
                        Stream.of(Objects.requireNonNull(job.range()).column()), job.key().stream())
                .toList();

        return Json.sha256(Arrays.asList(
                JobContext.RESULTS,
                Decision.READER,
                FileReading.of(job, FileRole.ARCHIVE).ofValues(columns),
                archiveAt,
                columns,
                columns.stream().map(job::typeOf).toList()));
    }

    /** Whether a scan under {@code own} may skip anything. A doubt stops no audit, which believes only its own command's reads. */
    public static boolean maySkip(ExtentStamp own, boolean afresh, boolean inDoubt) {
        return afresh ? own.audit() != null : !inDoubt;
    }

    /** Takes as {@code reading} what the earlier scan's stamp would say, if its job read the files now as the later one does */
    public static boolean believes(ExtentStamp own, ScanResult.Scanned earlier, String reading) {
        ExtentStamp stamp = earlier.extents();
        return stamp != null
                && earlier.otherContent() == null
                && stamp.reading().equals(reading)
                && (own.audit() == null || own.audit().equals(stamp.audit()));
    }
}
