package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.input.database.KeySlice;
import shardproof.input.database.ReleasedSlices;
import shardproof.input.database.RowSelection;
import shardproof.input.database.ScriptOptions;
import shardproof.input.database.ScriptTarget;
import shardproof.input.database.TableContent;
import shardproof.job.SourceDatabase;

/** Reads a shard's table. Bounds quote keys, so no result that the ledger keeps has any. */
public sealed interface DatabaseTask<R extends Result> extends Task<R> {

    /** A task that holds one connection while it runs. */
    sealed interface OnServer<R extends Result> extends DatabaseTask<R> {
        SourceDatabase database();
    }

    /**
     * Describes the table, and counts the rows to compare.
     *
     * @param script if set, a table that this script could not be run on is refused
     */
    @JsonTypeName("count-table")
    record CountTable(
            SourceDatabase database, int shard, @Nullable ScriptOptions script)
            implements OnServer<DatabaseResult.TableCount> {}

    /** Asks which table an address leads to now. It never fails, since a released shard's server may be gone. */
    @JsonTypeName("find-table")
    record FindTable(SourceDatabase database, int shard) implements OnServer<DatabaseResult.TableFound> {}

    /** Finds the bounds of slices with so many rows. */
    @JsonTypeName("cut-table")
    record CutTable(SourceDatabase database, RowSelection selection, int sliceRows)
            implements OnServer<DatabaseResult.TableCut> {}

    /**
     * Hashes a slice's rows, and checksums the same bytes.
     *
     * @param origin the count's. Any other table or server refuses the task.
     * @param expectedRows what the scheduler books against the server's rate
     * @param hashed false for the checksum alone. The digest is then empty.
     */
    @JsonTypeName("read-slice")
    record ReadSlice(
            SourceDatabase database,
            int shard,
            RowSelection selection,
            String origin,
            KeySlice slice,
            long expectedRows,
            boolean hashed)
            implements OnServer<DatabaseResult.SliceRead>, Task.Kept<DatabaseResult.SliceRead> {}

    /**
     * Makes a chunk of each slice that has rows.
     *
     * @param scanned the ids of the chunks' spans that need no list of their split; null if none does
     */
    @JsonTypeName("list-slices")
    record ListSlices(
            int shard, TableContent content, @Nullable List<String> scanned)
            implements DatabaseTask<ListingResult.Listed> {}

    /** Puts the slices into the evidence, and their script if one is asked for. A table that is gone has no {@code target}. */
    @JsonTypeName("save-slices")
    record SaveSlices(
            ReleasedSlices slices,
            @Nullable ScriptOptions script,
            @Nullable ScriptTarget target) implements DatabaseTask<DatabaseResult.SlicesSaved> {}
}
