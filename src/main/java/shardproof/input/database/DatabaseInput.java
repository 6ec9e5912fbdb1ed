package shardproof.input.database;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Sha256;
import shardproof.format.FileContent;
import shardproof.input.Input;
import shardproof.input.InputException;
import shardproof.input.RowSource;
import shardproof.input.Snapshot;
import shardproof.input.Split;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.store.StoredFile;

/**
 * A table as one shard's source. Each slice is a split, whose size is its number of rows and whose version is its
 * checksum. A table has no cheaper version, so planning a slice reads it.
 */
public final class DatabaseInput implements Input<DatabaseInput.PlannedSlice> {
    private static final int NAME_DIGITS = 32;

    private final Supplier<Database> connections;
    private final String table;
    private final Job job;
    private final int shard;
    private final int sliceRows;
    private final List<KeySlice> keptSlices;

    public record PlannedSlice(RowSelection selection, KeySlice slice) {}

    /**
     * @param connections gives each step a database, which the step closes
     * @param table as SQL spells it
     * @param keptSlices an earlier snapshot's slices, or none. If bounds were found anew, one late row would move all
     *     later ones, and every slice after it would be scanned again.
     */
    public DatabaseInput(
            Supplier<Database> connections,
            String table,
            Job job,
            int shard,
            int sliceRows,
            List<KeySlice> keptSlices) {
        this.sliceRows = sliceRows;
        this.connections = connections;
        this.table = table;
        this.job = job;
        this.shard = shard;
        this.keptSlices = List.copyOf(keptSlices);
    }

    @Override
    public Snapshot<PlannedSlice> snapshot() throws IOException {
        try (Database database = connections.get()) {
            RowSelection selection = RowSelection.of(database.inspect(table), job, shard);
            String label = selection.table().label();
            long rows = database.count(selection);
            if (rows == 0) {
                throw new InputException(Code.SOURCE_ABSENT, label + " has no row to compare");
            }
            List<KeySlice> slices = keptSlices.isEmpty() ? database.slices(selection, sliceRows) : keptSlices;
            return new Snapshot<>(
                    null,
                    slices.stream()
                            .map(slice -> new PlannedSlice(selection, slice))
                            .toList(),
                    List.of(),
                    new Snapshot.Totals(label, slices.size(), rows));
        }
    }

    @Override
    public List<StoredFile> plan(PlannedSlice part, Predicate<Split> visitor) throws IOException {
        try (Database database = connections.get()) {
            SliceSum sum = database.checksum(part.selection(), part.slice());
            DatabaseTable found = part.selection().table();
            // The bounds quote keys, so a name has only their hash.
            String name = "%s/%s.%s/%s"
                    .formatted(
                            database.place(),
                            found.schema(),
                            found.name(),
                            Sha256.hex(Json.MAPPER.writeValueAsString(part.slice()))
                                    .substring(0, NAME_DIGITS));
            var _ = visitor.test(new Split(
                    new StoredFile(name, sum.rows(), sum.sha256(), true), Json.MAPPER.writeValueAsString(part)));
        }
        return List.of();
    }

    @Override
    public FileRole roleOf(Split split) {
        return new FileRole.Data(shard, shard, Map.of());
    }

    @Override
    public RowSource open(Split split, FileRole.Data role, Supplier<FileContent> content) {
        PlannedSlice part = Json.MAPPER.readValue(split.details(), PlannedSlice.class);
        var sum = new SliceSum(part.slice(), split.file().size(), split.file().version());
        return (reader, options, groups, choice, sink) -> {
            try (Database database = connections.get()) {
                return new SliceRows(database, part.selection(), sum).read(reader, options, groups, choice, sink);
            }
        };
    }
}
