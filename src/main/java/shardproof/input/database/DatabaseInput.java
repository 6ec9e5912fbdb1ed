package shardproof.input.database;

import com.google.common.base.Strings;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.format.FileContent;
import shardproof.input.InputException;
import shardproof.input.RowSource;
import shardproof.input.Split;
import shardproof.input.SplitOpener;
import shardproof.job.FileRole;
import shardproof.store.StoredFile;

/**
 * A table as one shard's source. Each slice with rows is a split, whose size is their number and whose version is their
 * checksum. Only a read of the whole table gives those, so this plans nothing by itself.
 *
 * @param connections gives each read a database, which the read closes
 * @param key the job's
 * @param onOutage what a read throws if the server fails, which is no fault of the rows
 */
public record DatabaseInput(
        Supplier<Database> connections, int shard, List<String> key, Function<Refusal, RuntimeException> onOutage)
        implements SplitOpener {

    private record Details(RowSelection selection, KeySlice slice) {}

    /** Bounds quote keys, so a split's name has only its number, and its identity their hash. */
    public static List<Split> splits(String folder, TableContent content) {
        List<Split> splits = new ArrayList<>();
        for (int index = 0; index < content.slices().size(); index++) {
            SliceSum sum = content.slices().get(index);
            if (sum.rows() > 0) {
                splits.add(new Split(
                        new StoredFile(
                                folder + "slice-" + Strings.padStart(Integer.toString(index + 1), 6, '0'),
                                sum.rows(),
                                sum.sha256(),
                                true),
                        Json.MAPPER.writeValueAsString(new Details(content.selection(), sum.slice()))));
            }
        }
        return splits;
    }

    @Override
    public FileRole roleOf(Split split) {
        return new FileRole.Data(shard, shard, Map.of());
    }

    @Override
    public RowSource open(Split split, FileRole.Data role, Supplier<FileContent> content) {
        Details details = Json.MAPPER.readValue(split.details(), Details.class);
        var sum =
                new SliceSum(details.slice(), split.file().size(), split.file().version());
        return (reader, options, groups, choice, sink) -> {
            try (Database database = connections.get()) {
                return new SliceRows(database, details.selection(), sum)
                        .keyedBy(key)
                        .read(reader, options, groups, choice, sink);
            } catch (UncheckedIOException e) {
                throw e.getCause() instanceof InputException outage ? onOutage.apply(outage.refusal()) : e;
            }
        };
    }
}
