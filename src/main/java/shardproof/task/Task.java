package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.common.base.CaseFormat;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.reconcile.Join.Input;
import shardproof.reconcile.Side;
import shardproof.reconcile.Slice;
import shardproof.store.PathRange;
import shardproof.workstore.Ref;

/**
 * A piece of work for any worker. A task names its inputs by their hashes, so its own hash identifies its result, and
 * running it twice does no harm.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "task")
public sealed interface Task<R extends Result> {
    /** The name of a kind of task in messages between nodes, in task ids and in counters. */
    static String nameOf(Class<?> kind) {
        return kind.getAnnotation(JsonTypeName.class).value();
    }

    /** The counter in a job's status of the finished tasks of a kind. */
    static String counterOf(Class<?> kind) {
        return CaseFormat.LOWER_HYPHEN.to(CaseFormat.LOWER_CAMEL, nameOf(kind)) + "Tasks";
    }

    /** Tasks whose results the ledger keeps. The others are cheap, or must see the stores as they are now. */
    sealed interface Kept<R extends Result> extends Task<R> {}

    /**
     * Lists a range of files, and cuts it into chunks.
     *
     * @param pass names the look at the stores of which this is a part
     * @param known chunks that may start in the range, and keep their bounds if their files are unchanged
     * @param keep the owners for whose unscanned chunks a list of files is stored
     * @param bytesSeen a lower bound on the job's size, by which new chunks are sized
     * @param named as in {@link Survey}
     */
    @JsonTypeName("list-files")
    record ListFiles(
            String pass,
            String folder,
            PathRange range,
            List<Known> known,
            List<Integer> keep,
            long bytesSeen,
            List<Integer> named)
            implements Task<Result.Listed> {
        /** Chunks are small enough for every core to have many, and large enough for their results to stay few. */
        private static final int CHUNKS_PER_JOB = 256;

        private static final long LEAST_CHUNK_BYTES = 16 << 20;
        private static final long MOST_CHUNK_BYTES = 4L << 30;

        public ListFiles(
                String pass, String folder, PathRange range, List<Known> known, List<Integer> keep, long bytesSeen) {
            this(pass, folder, range, known, keep, bytesSeen, List.of());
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

    /** Looks for signs of the input, so that the nodes' views of it can be compared. A sign is a folder that holds a file, or a file. */
    @JsonTypeName("look")
    record Look(List<String> signs) implements Task<Result.Seen> {}

    /**
     * Lists a range as a second node has, so that their views can be compared.
     *
     * @param named the parts of the range whose files are to be named
     */
    @JsonTypeName("survey")
    record Survey(String pass, String folder, PathRange range, List<Integer> named) implements Task<Result.Surveyed> {}

    /** Cuts a chunk that is yet to be scanned into chunks of about {@code bytes}. */
    @JsonTypeName("split")
    record Split(Chunk chunk, Ref files, long bytes) implements Task<Result.Parts> {}

    /**
     * Reads a chunk's files, for their checksums, their summary and the index of their keys.
     *
     * @param base an earlier scan of some of the same files, which need not be read again
     * @param earlierPage the page of an earlier reading of the very same files, whose checksums should not have changed
     */
    @JsonTypeName("scan")
    record Scan(
            Chunk chunk,
            Ref files,
            @Nullable Stored base,
            @Nullable String earlierPage) implements Kept<Result.ScanOutcome> {
        public Scan(Chunk chunk, Ref files) {
            this(chunk, files, null, null);
        }
    }

    /** What a scan has left in the work store. */
    record Stored(String page, Ref summary, List<Ref> index) {}

    /** Looks for repeated fingerprints in a slice of a shard's source. */
    @JsonTypeName("check-unique")
    record CheckUnique(int shard, long shardRows, List<Ref> runs, Slice slice, int cap)
            implements Kept<Result.Checked> {}

    /** Reads the source rows of the {@code repeated} fingerprints again, to count those that different keys share. */
    @JsonTypeName("count-collisions")
    record CountCollisions(int shard, List<Stored> scans, List<Ref> repeated) implements Kept<Result.Counted> {}

    /** Adds up summaries, for the shards from {@code fromShard} to before {@code toShard}. */
    @JsonTypeName("merge")
    record Merge(List<Ref> summaries, int fromShard, int toShard) implements Kept<Result.Merged> {}

    /** Compares the summaries of a shard's sides. {@code repeats} and {@code repeated} come from its uniqueness checks. */
    @JsonTypeName("compare")
    record Compare(int shard, List<Ref> source, List<Ref> archive, long repeats, List<Ref> repeated, int cap)
            implements Kept<Result.Compared> {}

    /** Puts the leads of ascending shards into one object, so that the archive is searched once for all. */
    @JsonTypeName("collect")
    record Collect(List<Ref> leads) implements Task<Result.Collected> {}

    /**
     * Reads again the row groups of some scans that may hold rows which {@code leads} asks for, and writes those rows'
     * records for the join, or their difference tables.
     *
     * @param bytes of all the scans' files
     */
    @JsonTypeName("extract")
    record Extract(Side side, List<Stored> scans, long bytes, Ref leads) implements Kept<Result.Extracted> {}

    /** Names the keys on which the tables that a second read has built differ, and adds those of {@code leads}. */
    @JsonTypeName("decode")
    record Decode(List<Input> tables, Ref leads, int cap) implements Kept<Result.NewLeads> {}

    /** Its result is not kept, since a shard's offenders go to the ledger once, with its verdict. */
    @JsonTypeName("join")
    record Join(int shard, long shardBytes, List<Input> inputs, Slice slice, int cap) implements Task<Result.Joined> {}

    /** Reads the local files of some manifest pages again, and names the first few whose bytes have changed under the same version. */
    @JsonTypeName("reread")
    record Reread(List<Page> pages) implements Task<Result.Named> {}

    /**
     * Sums up a shard's rows as they were read for a release.
     *
     * @param hashKey the secret of the job that made the release, in Base64, if that is another job
     */
    @JsonTypeName("redigest")
    record Redigest(
            List<Stored> scans,
            int shard,
            List<String> slots,
            boolean formerMeanings,
            boolean nullFolderIsText,
            @Nullable String hashKey)
            implements Kept<Result.Redigested> {
        public Redigest(
                List<Stored> scans, int shard, List<String> slots, boolean formerMeanings, boolean nullFolderIsText) {
            this(scans, shard, slots, formerMeanings, nullFolderIsText, null);
        }
    }

    /** Stores manifest pages of exactly those files of a live archive that hold a shard's rows. */
    @JsonTypeName("write-pages")
    record WritePages(int shard, List<Ref> summaries) implements Kept<Result.Paged> {}

    /** Stores a manifest node. */
    @JsonTypeName("seal")
    record Seal(Node node) implements Kept<Result.Sealed> {}

    /** Checks that a manifest node, and every {@code parts}th of its pages, is intact. */
    @JsonTypeName("inspect")
    record Inspect(String node, int part, int parts) implements Task<Result.Done> {}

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
            implements Task<Result.Differences> {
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
            /** The first few losses among the files that were read. */
            LOSSES,
            /** Arrivals, removals and overwrites, so that no kind crowds out another. */
            EACH_KIND
        }
    }

    /** Fingerprints the released files of some manifest pages. */
    @JsonTypeName("enroll")
    record FingerprintFiles(List<Page> pages) implements Task<Result.Fingerprints> {}

    /** Finds the files that lack a fingerprint in {@code roster}, the list of a release's files. */
    @JsonTypeName("match")
    record Match(List<FingerprintsRef> roster, List<Files> now) implements Task<Result.Matched> {}

    /**
     * Finds the files of {@code pages} that {@code now} has at the same versions.
     *
     * @param deletable true to name pages of those that may be deleted; false to name the first few paths
     */
    @JsonTypeName("covered")
    record Covered(List<Page> pages, List<Files> now, boolean deletable) implements Task<Result.Named> {}

    /** Counts the files that a {@link Covered} would call deletable, and writes nothing. */
    @JsonTypeName("count-deletable")
    record CountDeletable(List<Page> pages, List<Files> now) implements Task<Result.FileCount> {}

    /**
     * Looks in {@code now}, under any path, for the files with rows that {@code pages} and {@code nodes} list.
     *
     * @param nowNodes whose pages are searched as well as {@code now}
     * @param madeBefore if set, any local file that was made before this time counts too, since a manifest is lost
     * @param ownArchives the manifests of the archives of those files. A file of theirs does not count for its path alone.
     */
    @JsonTypeName("recognize")
    record Recognize(
            List<Page> pages,
            List<String> nodes,
            List<Files> now,
            List<String> nowNodes,
            By by,
            @Nullable Instant madeBefore,
            List<String> ownArchives)
            implements Task<Result.Recognized> {
        public Recognize(List<Page> pages, List<String> nodes, List<Files> now, By by) {
            this(pages, nodes, now, List.of(), by, null, List.of());
        }

        /** Equal content shows a copy. An equal version shows the very same local file. */
        public enum By {
            CONTENT,
            LOCAL_VERSION,
            /** The same path, or the same local file, whatever has been done to its name, mode or times. */
            SAME_FILE
        }
    }

    /** Finds archive files that are source files behind an S3 gateway. Of the pages and the archive, exactly one is local. */
    @JsonTypeName("find-served")
    record FindServed(SortedMap<Integer, List<Page>> pagesByShard, List<String> archiveNodes)
            implements Task<Result.Served> {}

    /** Finds the shapes of some of an export's files, as far as these {@code optional} columns go. */
    @JsonTypeName("find-shapes")
    record FindShapes(Job.Source export, List<Page> pages, List<String> optional) implements Task<Result.Shapes> {}

    /**
     * Lists some folders afresh, for the archive files in which a job has last seen the rows of some shards.
     *
     * @param shardsByNode nodes of that archive, or manifests that stand for them, with the shards that count in each
     */
    @JsonTypeName("remains")
    record Remains(SortedMap<String, List<Integer>> shardsByNode, List<String> folders, Map<String, String> profiles)
            implements Task<Result.Recognized> {}

    /**
     * Finds whether a listing differs from an archive's node only in hard links of {@code released} files.
     *
     * @param now in the order of the node's pages
     */
    @JsonTypeName("unlinked")
    record Unlinked(String node, List<Files> now, List<Page> released) implements Task<Result.Recognized> {}

    /**
     * Asks the store when the shards' files expire, from every {@code parts}th page of an archive's node. Part 0 also
     * requires that the folders above both sides may be listed.
     */
    @JsonTypeName("expiry")
    record Expiry(String node, List<Integer> shards, int part, int parts) implements Task<Result.Expiries> {}

    /**
     * Finds where the archive's top folder really lies, and first makes its files durable if {@code sync} is set.
     *
     * @param source a source's top folder to hold the others against, in place of the archive
     */
    @JsonTypeName("identify")
    record Identify(
            List<String> otherFolders,
            boolean sync,
            @Nullable String source) implements Task<Result.Identified> {
        public Identify(List<String> otherFolders, boolean sync) {
            this(otherFolders, sync, null);
        }
    }

    /**
     * Finds the pages of another job that a read of the same files contradicts.
     *
     * @param read pages of scans, and lists of the chunks that could not be read
     * @param otherJob its id, since the pages of a live archive lie in its scratch
     */
    @JsonTypeName("cross-check")
    record CrossCheck(List<Files> read, String otherJob, List<Page> pages, List<String> nodes)
            implements Task<Result.Contradicted> {}

    /** Some released files' fingerprints in the evidence area, and the spans of their pages. */
    record FingerprintsRef(String sha256, List<Span> spans) {}

    /** Where a chunk's files are written down: on a manifest page if it was scanned, and else in a list, if at all. */
    record Files(
            Chunk chunk, @Nullable String page, @Nullable Ref list) {}

    /**
     * Names the job's scratch objects that start with {@code prefix} and are not {@code live}. It deletes nothing: a
     * worker that woke during a later run would take all of that run's objects for dead.
     */
    @JsonTypeName("sweep")
    record Sweep(String prefix, List<String> live) implements Task<Result.Named> {}

    /** Deletes scratch objects. */
    @JsonTypeName("delete")
    record Delete(List<String> names) implements Task<Result.Done> {}
}
