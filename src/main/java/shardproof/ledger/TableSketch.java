package shardproof.ledger;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;
import shardproof.job.Job;
import shardproof.job.Locations;

/**
 * What tells whether two jobs may be about the same rows. It only ever adds the advice to keep a row.
 *
 * @param keyNames the key's columns, by the job's names and by those in the archive's files
 */
public record TableSketch(List<List<String>> keyNames, String archivePath) {
    static TableSketch of(Job job) {
        List<List<String>> inFiles = Lists.cartesianProduct(
                job.key().stream().map(job.archiveSettings()::namesInFiles).toList());
        return new TableSketch(
                Stream.concat(Stream.of(job.key()), inFiles.stream()).toList(), job.archivePath());
    }

    /** Whether the archives overlap, or one key has all columns of the other. */
    boolean resembles(Job job) {
        List<List<String>> others = of(job).keyNames;
        return keyNames.stream()
                        .anyMatch(key ->
                                others.stream().anyMatch(other -> key.containsAll(other) || other.containsAll(key)))
                || Locations.overlap(Locations.topFolder(archivePath), Locations.topFolder(job.archivePath()));
    }
}
