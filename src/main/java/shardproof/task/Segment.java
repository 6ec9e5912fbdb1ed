package shardproof.task;

import shardproof.manifest.Span;
import shardproof.workstore.Ref;

/**
 * One piece of an archive's catalog. It has the checksum, the extent and the digests of each version in a span of files.
 *
 * @param jobId the job whose scan has written it, and in whose scratch it lies
 */
public record Segment(String jobId, Span span, String page, Ref summary) {
    public static Segment of(JobContext job, ScanResult.Scanned scan) {
        return new Segment(job.id(), scan.chunk().span(), scan.page(), scan.summary());
    }
}
