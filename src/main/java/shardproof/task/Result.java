package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.FileShape;
import shardproof.job.ListingFindings;
import shardproof.manifest.Changes;
import shardproof.manifest.Page;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Join;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.RunWriter;
import shardproof.reconcile.Uniqueness;
import shardproof.store.PathRange;
import shardproof.workstore.Ref;

/** How a {@link Task} ended. Results are small; what is large lies in the work store under its hash. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "result", defaultImpl = Result.Stale.class)
public sealed interface Result {
    /** The names of the work objects that this result stands on. */
    default Stream<String> objects() {
        return Stream.empty();
    }

    /**
     * A listed range.
     *
     * @param digests the digest of each owner's files
     * @param strays the first few files that belong to no shard
     * @param rest ranges that tile what is left
     * @param dataFiles by shard, how many of the source's files should hold rows
     * @param sums of all the files that it has seen, as in {@link Surveyed}
     * @param signs likewise
     */
    @JsonTypeName("listed")
    record Listed(
            List<Task.Files> chunks,
            Map<Integer, Digest> digests,
            List<String> strays,
            long strayCount,
            List<PathRange> rest,
            Map<Integer, Integer> dataFiles,
            ListingFindings findings,
            List<Long> sums,
            List<String> signs)
            implements Result {
        public Listed(
                List<Task.Files> chunks,
                Map<Integer, Digest> digests,
                List<String> strays,
                long strayCount,
                List<PathRange> rest,
                Map<Integer, Integer> dataFiles,
                ListingFindings findings,
                List<Long> sums) {
            this(chunks, digests, strays, strayCount, rest, dataFiles, findings, sums, List.of());
        }

        /** The same as the start of a longer range, which {@code later} tile. */
        public Listed followedBy(List<PathRange> later) {
            List<PathRange> left = Stream.concat(rest.stream(), later.stream()).toList();
            return new Listed(chunks, digests, strays, strayCount, left, dataFiles, findings, sums);
        }
    }

    @JsonTypeName("parts")
    record Parts(List<Task.Files> chunks) implements Result {}

    /** How a scan ended that could read all its files. */
    sealed interface ScanOutcome extends Result {
        Scanned scan();
    }

    /**
     * A scanned chunk whose files were all sound.
     *
     * @param files the digest of the files that were read or passed over
     * @param rows the compared rows
     * @param page the files' manifest page
     * @param index the runs of the index of their keys
     * @param otherContent names a file whose checksum is not the one on the task's earlier page
     */
    @JsonTypeName("scanned")
    record Scanned(
            Chunk chunk,
            Digest files,
            int dataFiles,
            long rows,
            long outsideRows,
            String page,
            Ref summary,
            List<Ref> index,
            List<Deferred> deferredFaults,
            @Nullable Refusal otherContent)
            implements ScanOutcome {
        public Scanned(Chunk chunk, Digest files, int dataFiles, long rows, String page, Ref summary, List<Ref> index) {
            this(chunk, files, dataFiles, rows, 0, page, summary, index, List.of(), null);
        }

        @Override
        public Scanned scan() {
            return this;
        }

        public Task.Stored stored() {
            return new Task.Stored(page, summary, index);
        }

        @Override
        public Stream<String> objects() {
            return Stream.concat(
                    Stream.of(page, summary.sha256()), index.stream().map(Ref::sha256));
        }
    }

    /** A fault of an archive file whose rows were all compared. It concerns {@code shards}, or all if that is null. */
    record Deferred(Refusal fault, @Nullable List<Integer> shards) {}

    /** A chunk with faulty files. {@code scan} counts for no verdict, but spares the next scan the sound files. */
    @JsonTypeName("partial")
    record Partial(Scanned scan, List<Refusal> faults, List<Unmapped> unmapped) implements ScanOutcome {
        @Override
        public Stream<String> objects() {
            return scan.objects();
        }
    }

    /** A value that the shard map lacks, with the number of its rows and one file that holds it. */
    record Unmapped(String value, long rows, String file) {
        public Unmapped plus(Unmapped other) {
            return new Unmapped(value, rows + other.rows, file);
        }
    }

    @JsonTypeName("checked")
    record Checked(Uniqueness.Finding finding) implements Result {
        @Override
        public Stream<String> objects() {
            return Stream.ofNullable(finding.repeated()).map(Ref::sha256);
        }
    }

    @JsonTypeName("redigested")
    record Redigested(Digest rows, boolean anyMisplaced) implements Result {}

    @JsonTypeName("counted")
    record Counted(long collisions) implements Result {}

    @JsonTypeName("file-count")
    record FileCount(long files) implements Result {}

    /** {@code files} has, for a live archive, the digest of the files that hold each shard's rows. */
    @JsonTypeName("merged")
    record Merged(Ref summary, long rows, Map<Integer, Digest> files) implements Result {
        public Merged(Ref summary, long rows) {
            this(summary, rows, Map.of());
        }

        @Override
        public Stream<String> objects() {
            return Stream.of(summary.sha256());
        }
    }

    @JsonTypeName("compared")
    record Compared(Comparison comparison) implements Result {
        @Override
        public Stream<String> objects() {
            return comparison.attempts().stream().map(attempt -> attempt.leads().sha256());
        }
    }

    /** {@code leads} is null if the task found too few keys for a join. */
    @JsonTypeName("new-leads")
    record NewLeads(@Nullable Ref leads) implements Result {
        @Override
        public Stream<String> objects() {
            return Stream.ofNullable(leads).map(Ref::sha256);
        }
    }

    @JsonTypeName("collected")
    record Collected(Ref leads) implements Result {}

    @JsonTypeName("extracted")
    record Extracted(List<RunWriter.Run> runs) implements Result {
        @Override
        public Stream<String> objects() {
            return runs.stream().map(run -> run.ref().sha256());
        }
    }

    @JsonTypeName("joined")
    record Joined(OffenderList offenders, Map<Offender.Kind, Long> totals, Join.Sums sums) implements Result {}

    /** {@code files} is the digest of the files on the pages. */
    @JsonTypeName("paged")
    record Paged(List<Page> pages, Digest files) implements Result {
        @Override
        public Stream<String> objects() {
            return pages.stream().map(Page::sha256);
        }
    }

    @JsonTypeName("sealed")
    record Sealed(String sha256) implements Result {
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
            implements Result {
        public List<String> firstFew() {
            return Stream.concat(arrivals.stream(), removals.stream())
                    .limit(Changes.MAX_NAMES)
                    .toList();
        }

        public boolean anyLoss() {
            return !removals.isEmpty() || !overwrites.isEmpty();
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    @JsonTypeName("fingerprints")
    record Fingerprints(byte[] part) implements Result {}

    /**
     * The files that have no fingerprint in a release.
     *
     * @param arrivals the first few such data files
     * @param strangers the digest of all such files
     * @param compared how many data files were looked at
     */
    @JsonTypeName("matched")
    record Matched(List<String> arrivals, Digest strangers, long compared) implements Result {}

    /**
     * What the store says of the archive's files.
     *
     * @param first by shard, or under {@code FileEntry.ANY_SHARD} for files of several, the file that expires first
     * @param absent a file that the store lists but no longer has; the search has then stopped
     */
    @JsonTypeName("expiries")
    record Expiries(Map<Integer, Expiring> first, @Nullable String absent) implements Result {}

    record Expiring(String path, Instant at) {}

    /** The other folders that overlap the archive's, and the FUSE mount on which it lies. */
    @JsonTypeName("identified")
    record Identified(List<String> overlapping, @Nullable String fuseMount) implements Result {}

    /** The first few files that were recognized, and whether every file that was looked for has been. */
    @JsonTypeName("recognized")
    record Recognized(List<String> paths, boolean all) implements Result {}

    /** By shard, an archive file that is one of its source files under another name. */
    @JsonTypeName("served")
    record Served(Map<Integer, String> paths) implements Result {}

    /** One file of each shape. */
    @JsonTypeName("shapes")
    record Shapes(List<FileShape> shapes) implements Result {}

    /** Names of work objects, or paths. */
    @JsonTypeName("named")
    record Named(List<String> names) implements Result {}

    @JsonTypeName("done")
    record Done() implements Result {}

    /** What an earlier release kept in the ledger. No task has its id, so the next run drops it. */
    @JsonTypeName("stale")
    record Stale() implements Result {}

    /** A task's end without its result. */
    sealed interface Trouble extends Result {}

    /**
     * Input allows no verdict. Each reason is {@code path: cause}.
     *
     * @param found the first fault that lies in the files themselves; null if they could only not be read
     */
    @JsonTypeName("refused")
    record Refused(List<Refusal> refusals, @Nullable Refusal found) implements Trouble {
        /** For input that could not be read. */
        public static Refused of(Refusal refusal) {
            return new Refused(List.of(refusal), null);
        }

        /** For a fault that lies in the files themselves. */
        public static Refused finding(Refusal refusal) {
            return new Refused(List.of(refusal), refusal);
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
    record Contradicted(List<Page> pages, @Nullable String path, List<Page> lost) implements Result {}

    /**
     * What one node sees.
     *
     * @param found the signs that it was asked about and sees, and the first file of each such folder
     * @param mounts its mount points below those folders
     * @param failed why it could not look for a sign
     * @param denied the failed signs for which it lacks keys or rights, which is no outage
     */
    @JsonTypeName("seen")
    record Seen(Set<String> found, Set<String> mounts, Map<String, String> failed, Set<String> denied)
            implements Result {
        public Seen(Set<String> found, Set<String> mounts, Map<String, String> failed) {
            this(found, mounts, failed, Set.of());
        }
    }

    /**
     * What a {@link Task.Survey} has seen.
     *
     * @param sums a hash of the names and versions in each part of a range
     * @param signs the files of the parts that were to be named
     */
    @JsonTypeName("surveyed")
    record Surveyed(List<Long> sums, List<String> signs) implements Result {}

    /**
     * Work objects that the task needs are absent or damaged.
     *
     * @param contradiction set if they are intact, but a second read of this input file did not bear them out
     */
    @JsonTypeName("lost")
    record Lost(List<String> names, @Nullable Refusal contradiction) implements Trouble {
        public Lost(List<String> names) {
            this(names, null);
        }
    }

    /**
     * The work store or the worker failed, or a whole store is down; the task waits and runs again.
     *
     * @param workerFault set if the fault is this worker's own, so that another may do better
     */
    @JsonTypeName("stalled")
    record Stalled(
            String cause, boolean storeDown, @Nullable Code workerFault) implements Trouble {
        public Stalled(String cause, boolean storeDown) {
            this(cause, storeDown, null);
        }

        public Stalled(String cause) {
            this(cause, false);
        }
    }

    /** The task broke off, perhaps while reading {@code file}; it runs again a few times. */
    @JsonTypeName("crashed")
    record Crashed(String cause, @Nullable String file) implements Trouble {}
}
