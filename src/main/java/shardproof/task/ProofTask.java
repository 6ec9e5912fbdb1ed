package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.format.Meanings;
import shardproof.job.Job;
import shardproof.manifest.Page;
import shardproof.reconcile.SourceKeys;
import shardproof.store.PathRange;
import shardproof.store.Place;

/** Adds up the rows of some files under the terms of an obligation, which need not be those of the task's job. */
public sealed interface ProofTask<R extends Result> extends Task<R>
        permits ProofTask.SumScanned, ProofTask.SumListed, ErasureTask {
    /**
     * Reads scanned files again, and holds them to the checksums of their scans.
     *
     * @param amongCompared whether every wanted row is one that the scans have compared under the same shard, so that
     *     the files without such rows need not be read
     */
    @JsonTypeName("sum-scanned")
    record SumScanned(List<Stored> scans, Pick pick, List<Integer> shards, boolean amongCompared)
            implements ProofTask<ProofSums>, Kept<ProofSums> {}

    /**
     * Lists a range of any job's archive, and adds up one of {@code parts} shares of its files.
     *
     * @param layout says where the archive lies, and how its files are read
     * @param places the names of its store, if they are known. A worker that finds it elsewhere sees a namesake, and no file.
     */
    @JsonTypeName("sum-listed")
    record SumListed(
            Job layout,
            List<Place> places,
            Pick pick,
            List<Integer> shards,
            Without without,
            Known known,
            PathRange range,
            int part,
            int parts)
            implements ProofTask<ProofSums> {}

    /**
     * What earlier reads have shown of an archive's files.
     *
     * @param proofs the nodes of the files in which the wanted rows were last found
     * @param lastRead a further node. Unchanged files are held to the checksums of all these.
     * @param catalog segments whose digests were made as the task would make them
     */
    record Known(List<String> proofs, @Nullable String lastRead, List<Segment> catalog) {
        public static final Known NOTHING = new Known(List.of(), null, List.of());
    }

    /**
     * A way of picking and hashing rows.
     *
     * @param only null to pick from all files
     * @param keys null to pick rows of any key. They lie in the job's scratch, so {@link SumListed} takes none.
     * @param erased the erasures that count as carried out
     */
    record Pick(
            Reading reading,
            @Nullable EarlierPaths only,
            @Nullable Keys keys,
            List<StoredSelector> erased) {
        public Pick(Reading reading, @Nullable EarlierPaths only) {
            this(reading, only, null, List.of());
        }

        public Pick erasing(List<StoredSelector> others) {
            return new Pick(reading, only, keys, others);
        }

        public boolean takesAll() {
            return only == null && keys == null;
        }
    }

    /**
     * The rows that have these keys, or with {@code others} those that do not.
     *
     * @param keeper the id of the job whose scratch has them, unless that is the task's own
     */
    record Keys(SourceKeys of, boolean others, @Nullable String keeper) {
        public Keys(SourceKeys of, boolean others) {
            this(of, others, null);
        }
    }

    /**
     * How rows are hashed, and which shard each has.
     *
     * @param table gives the columns, key, range and shard rule. Its paths mean nothing.
     * @param ownSettings whether the files' columns are found by the archive settings of {@code table}, and not by the
     *     settings of the side that they lie on
     * @param nullFolderIsText whether Hive's folder for NULL is read as text, as 0.3.0 read it
     */
    record Reading(
            Job table,
            boolean ownSettings,
            String hashKey,
            List<String> slots,
            Meanings meanings,
            boolean nullFolderIsText) {
        @Override
        public String toString() {
            return "reading of " + table.columns().size() + " columns";
        }
    }

    /**
     * The paths at which a manifest has rows of the wanted shards, after a move of their top folder.
     *
     * @param ofSource whether {@code node} is a manifest's root that stands for its source, and not for its archive
     */
    record EarlierPaths(String node, boolean ofSource, String folderThen, String folderNow) {}

    /**
     * Files that prove nothing: those below {@code folders}, and those at a path that one of {@code pages} lists.
     *
     * @param twins nor does a file that is read, and has the bytes of one that these list
     */
    record Without(List<String> folders, List<Page> pages, List<Page> twins) {
        public static final Without NOTHING = new Without(List.of(), List.of());

        public Without(List<String> folders, List<Page> pages) {
            this(folders, pages, List.of());
        }
    }
}
