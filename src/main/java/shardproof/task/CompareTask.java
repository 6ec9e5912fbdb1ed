package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.manifest.Page;
import shardproof.reconcile.Join.Input;
import shardproof.reconcile.KeyLocator;
import shardproof.reconcile.Side;
import shardproof.reconcile.Slice;
import shardproof.reconcile.SourceKeys;
import shardproof.reconcile.Uniqueness;
import shardproof.workstore.Ref;

/** Compares the scanned sides, and names the keys on which they differ. */
public sealed interface CompareTask<R extends Result> extends Task<R> {
    /** Looks for repeated fingerprints in a slice of a shard's source. The {@code packs} have indexes of its runs. */
    @JsonTypeName("check-unique")
    record CheckUnique(int shard, Uniqueness.Subject subject, int cap, List<Ref> packs)
            implements CompareTask<CompareResult.Checked>, Kept<CompareResult.Checked> {}

    /** Copies a slice of some of a source's runs into fewer runs, for so many {@code parts} to check.
     * The first has the number {@code firstRun} in its shard. */
    @JsonTypeName("regroup")
    record Regroup(List<Ref> runs, int firstRun, Slice slice, int parts, List<Ref> packs)
            implements CompareTask<CompareResult.Regrouped> {}

    /** Copies objects that many tasks need, or only their indexes, into one. */
    @JsonTypeName("pack")
    record Pack(List<Ref> objects, boolean whole) implements CompareTask<CompareResult.Collected> {}

    /** Reads the source rows of the {@code repeated} fingerprints again, to count those that different keys share. */
    @JsonTypeName("count-collisions")
    record CountCollisions(int shard, List<Stored> scans, List<Ref> repeated)
            implements CompareTask<CompareResult.Counted>, Kept<CompareResult.Counted> {}

    /** Adds up summaries, for the shards from {@code fromShard} to before {@code toShard}. */
    @JsonTypeName("merge")
    record Merge(List<Ref> summaries, int fromShard, int toShard, boolean ofSource)
            implements CompareTask<CompareResult.Merged>, Kept<CompareResult.Merged> {
        public Merge(List<Ref> summaries, int fromShard, int toShard) {
            this(summaries, fromShard, toShard, false);
        }
    }

    /**
     * Compares the summaries of a shard's sides. {@code repeats} and {@code repeated} come from its uniqueness checks.
     *
     * @param sumsOnly whether no drill-down can follow, so that none is planned
     */
    @JsonTypeName("compare")
    record Compare(
            int shard, List<Ref> source, List<Ref> archive, long repeats, List<Ref> repeated, int cap, boolean sumsOnly)
            implements CompareTask<CompareResult.Compared>, Kept<CompareResult.Compared> {}

    /**
     * Adds up the rows of those scanned source files that the {@code released} pages do not list as they are now.
     *
     * @param unread columns that no release has compared in folder names, so that a file which has one there counts too
     */
    @JsonTypeName("sum-later")
    record SumLater(int shard, List<Stored> scans, List<Page> released, List<String> unread)
            implements CompareTask<CompareResult.Later> {}

    /** Reads the files that {@code later} adds up, and stores their keys as {@code reconcile.LaterKeys}, in place of an index. */
    @JsonTypeName("list-later")
    record ListLater(SumLater later, long rows)
            implements CompareTask<CompareResult.Later>, Kept<CompareResult.Later> {}

    /** Adds up at least those rows of some of the archive's scans that have one of the {@code keys}, which are by shard. */
    @JsonTypeName("find-later")
    record FindLater(List<Stored> scans, Map<Integer, List<Ref>> keys)
            implements CompareTask<CompareResult.Searched>, Kept<CompareResult.Searched> {}

    /** Stores the leads that ask for these keys, or for all of the shard's if they are null. */
    @JsonTypeName("name-keys")
    record NameKeys(int shard, @Nullable SourceKeys keys) implements CompareTask<CompareResult.NewLeads> {}

    /** Puts the leads of ascending shards into one object, so that the archive is searched once for all. */
    @JsonTypeName("collect")
    record Collect(List<Ref> leads) implements CompareTask<CompareResult.Collected> {}

    /** Finds the groups in which a source's index of so many {@code runs} may have the keys that {@code leads} asks for. */
    @JsonTypeName("locate-keys")
    record LocateKeys(List<KeyLocator> locators, int runs, Ref leads) implements CompareTask<CompareResult.Collected> {}

    /** What {@link LocateKeys} has stored, and the number in its shard of the first run that a task reads. */
    record Located(Ref groups, int firstRun) {}

    /**
     * Reads again the row groups of some scans that may hold rows which {@code leads} asks for, and writes those rows'
     * records for the join, or their difference tables.
     *
     * @param bytes of all the scans' files
     */
    @JsonTypeName("extract")
    record Extract(
            Side side,
            List<Stored> scans,
            long bytes,
            Ref leads,
            @Nullable Located located) implements CompareTask<CompareResult.Extracted>, Kept<CompareResult.Extracted> {}

    /** Names the keys on which the tables that a second read has built differ, and adds those of {@code leads}. */
    @JsonTypeName("decode")
    record Decode(List<Input> tables, Ref leads, int cap)
            implements CompareTask<CompareResult.NewLeads>, Kept<CompareResult.NewLeads> {}

    /** Its result is not kept, since a shard's offenders go to the ledger once, with its verdict. */
    @JsonTypeName("join")
    record Join(int shard, long shardBytes, List<Input> inputs, Slice slice, int cap, List<Ref> packs)
            implements CompareTask<CompareResult.Joined> {}
}
