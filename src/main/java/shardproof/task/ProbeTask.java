package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.manifest.Page;
import shardproof.store.Place;
import shardproof.workstore.Ref;

/** Asks a store about its files and folders, and reads no rows. */
public sealed interface ProbeTask<R extends Result> extends Task<R> {
    /**
     * Finds archive files that have the SHA-256 of a source file, by the manifests alone.
     *
     * @param servedOnly whether their times must show a gateway too
     * @param screens of the same nodes, if there are any. They only save reads.
     */
    @JsonTypeName("find-twins")
    record FindTwins(
            SortedMap<Integer, List<Page>> pagesByShard,
            List<String> archiveNodes,
            boolean servedOnly,
            List<Ref> screens)
            implements ProbeTask<ProbeResult.Twins> {}

    /** Abridges every {@code parts}th page of the nodes, so that no {@link FindTwins} has to parse them all. */
    @JsonTypeName("screen-contents")
    record ScreenContents(List<String> archiveNodes, int part, int parts) implements ProbeTask<ProbeResult.Screen> {}

    /**
     * Asks the store when the shards' files expire, from every {@code parts}th page of an archive's node. Every gate asks this,
     * so its first part also delivers all workers' findings.
     *
     * @param looksAround whether the folders above both sides must be open to a listing too
     * @param archive null for the job's own
     * @param eachFile whether each file is asked, even if its page and the store's rules suggest the answer. Amazon can
     *     give a file another key and leave its listing as it was, and it acts on a changed rule only after a delay, so
     *     nothing else is exact (journal/one-question-for-each-file.md).
     * @param done how many of the part's first pages an earlier task has asked about
     */
    @JsonTypeName("expiry")
    record Expiry(
            String node,
            List<Integer> shards,
            int part,
            int parts,
            boolean looksAround,
            @Nullable AnyArchive archive,
            boolean eachFile,
            int done)
            implements ProbeTask<ProbeResult.Expiries> {

        public Expiry(
                String node,
                List<Integer> shards,
                int part,
                int parts,
                boolean looksAround,
                @Nullable AnyArchive archive,
                boolean eachFile) {
            this(node, shards, part, parts, looksAround, archive, eachFile, 0);
        }

        public Expiry(
                String node,
                List<Integer> shards,
                int part,
                int parts,
                boolean looksAround,
                @Nullable AnyArchive archive) {
            this(node, shards, part, parts, looksAround, archive, false);
        }

        /** Only the first part looks around. */
        public Expiry withPart(int other) {
            return new Expiry(node, shards, other, parts, looksAround && other == 0, archive, eachFile);
        }

        /** The rest of the same part. */
        public Expiry after(int pages) {
            return new Expiry(node, shards, part, parts, looksAround, archive, eachFile, pages);
        }
    }

    /**
     * The archive of any job.
     *
     * @param places the names of its store, if they are known. A worker that finds it elsewhere sees a namesake, and cannot tell.
     */
    record AnyArchive(Job layout, List<Place> places) {}

    /**
     * Asks whether replication may carry the deletion of any of these sources to its archive.
     *
     * @param cleared further pairs, whose sources have passed a gate. Their stores may have been shut down since.
     * @param profiles by folder, those that other jobs name
     */
    @JsonTypeName("find-replicas")
    record FindReplicas(List<MirroredFolders> folders, List<MirroredFolders> cleared, Map<String, String> profiles)
            implements ProbeTask<ProbeResult.Replicas> {}

    /** Names a file of the shard's source in the folder, unless only markers are left there. It fails at other {@code places}. */
    @JsonTypeName("find-source-file")
    record FindSourceFile(Job job, int shard, String folder, List<Place> places) implements ProbeTask<Result.Named> {}

    /** Looks for a few seconds for archive objects that need restoring. It answers with one sentence if it finds any. */
    @JsonTypeName("find-cold")
    record FindCold() implements ProbeTask<Result.Named> {}

    /**
     * Finds where the archive's top folder really lies, and first makes its files durable if {@code sync} is set.
     *
     * @param source a source's top folder to hold the others against, in place of the archive
     */
    @JsonTypeName("identify")
    record Identify(
            List<String> otherFolders,
            boolean sync,
            @Nullable String source) implements ProbeTask<ProbeResult.Identified> {
        public Identify(List<String> otherFolders, boolean sync) {
            this(otherFolders, sync, null);
        }
    }
}
