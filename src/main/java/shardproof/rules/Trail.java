package shardproof.rules;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;

/**
 * What earlier runs and listings have shown of a shard, and its current verdict no longer does.
 *
 * @param sourcePath the source's path at its last listing, empty if the job gave none; null before the first
 * @param mostFiles the most data files that a listing has shown under that path since the last VERIFIED
 * @param outgrown the manifests of other jobs' releases of the source that lack a file of such a listing
 * @param mismatched whether the shard has been MISMATCH since a release, and not VERIFIED since
 * @param verifiedAt the last listing at which the shard stood VERIFIED and in no doubt. It is kept once the job has had an audit.
 * @param differingTable set from a gate that found the export's table to differ until a later one finds it equal, or releases the shard
 */
public record Trail(
        @Nullable String sourcePath,
        long mostFiles,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> outgrown,
        boolean mismatched,
        @Nullable Deletable deletable,
        @Nullable String verifiedAt,
        @Nullable DifferingTable differingTable) {
    public static final Trail NONE = new Trail(null, 0, Set.of(), false, null, null, null);

    public Trail {
        outgrown = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(outgrown, Set.<String>of()));
    }

    /**
     * How many files a release of one source would print, at a listing of {@code dataFiles} files.
     *
     * @param files with {@code rows}, the source's digests, which name it and its range
     * @param listing the digest of that listing; null if an earlier version counted
     */
    public record Deletable(
            Digest files,
            Digest rows,
            long dataFiles,
            long count,
            @Nullable Digest listing) {}

    /**
     * What a gate has found against the table from which the source was exported.
     *
     * @param table the address of its server, and its name
     */
    public record DifferingTable(String at, Refusal finding, String table) {}

    /** After a listing that showed {@code dataFiles}, and had outgrown those releases, of a shard that was as {@code before}. */
    public Trail listed(@Nullable String path, ShardState before, long dataFiles, Set<String> releases) {
        String listedPath = Objects.requireNonNullElse(path, "");
        boolean samePath = sourcePath == null || sourcePath.equals(listedPath);
        return new Trail(
                listedPath,
                Math.max(samePath ? mostFiles(before) : 0, dataFiles),
                samePath ? Sets.union(outgrown, releases) : releases,
                mismatched,
                deletable,
                verifiedAt,
                differingTable);
    }

    /** After a verdict on a shard that was as {@code before}. */
    public Trail decided(Verdict verdict, ShardState before) {
        return switch (verdict) {
            case VERIFIED ->
                new Trail(sourcePath, lastCount(before), Set.of(), false, deletable, verifiedAt, differingTable);
            case MISMATCH ->
                new Trail(
                        sourcePath,
                        mostFiles,
                        outgrown,
                        before.release() != null,
                        deletable,
                        verifiedAt,
                        differingTable);
            default ->
                new Trail(
                        sourcePath,
                        mostFiles,
                        outgrown,
                        isMismatchedSinceRelease(before),
                        deletable,
                        verifiedAt,
                        differingTable);
        };
    }

    public Trail counted(Deletable count) {
        return new Trail(sourcePath, mostFiles, outgrown, mismatched, count, verifiedAt, differingTable);
    }

    public Trail verified(String listedAt) {
        return new Trail(sourcePath, mostFiles, outgrown, mismatched, deletable, listedAt, differingTable);
    }

    public Trail tableCompared(@Nullable DifferingTable found) {
        return new Trail(sourcePath, mostFiles, outgrown, mismatched, deletable, verifiedAt, found);
    }

    /** Like {@link #mostFiles()}, also for a state of an earlier format, which has only its last listing. */
    public long mostFiles(ShardState state) {
        return Math.max(mostFiles, lastCount(state));
    }

    /** Like {@link #mismatched()}, also for a state of an earlier format, which has only its last verdict. */
    public boolean isMismatchedSinceRelease(ShardState state) {
        Decision last = state.decision();
        return mismatched || (state.release() != null && last != null && last.verdict() == Verdict.MISMATCH);
    }

    /**
     * How many of the source's files may be deleted once it is released; null if that is not known. Files with rows
     * outside the range never count, since they must stay.
     *
     * @param listing the digest of the listing that showed {@code dataFiles} files
     */
    public @Nullable Long deletableFiles(Decision.Source source, @Nullable Long dataFiles, @Nullable Digest listing) {
        if (dataFiles == null || dataFiles == 0 || source.outsideRows() == 0) {
            return dataFiles;
        }
        return deletable != null
                        && deletable.equals(
                                new Deletable(source.files(), source.rows(), dataFiles, deletable.count(), listing))
                ? deletable.count()
                : null;
    }

    /** The same for a report, which has no listing of its own and shows the last count. */
    public @Nullable Long deletableFiles(Decision.Source source, @Nullable Long dataFiles) {
        return deletableFiles(source, dataFiles, deletable == null ? null : deletable.listing());
    }

    private static long lastCount(ShardState state) {
        return Objects.requireNonNullElse(state.dataFiles(), 0L);
    }
}
