package shardproof.input.database;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.input.InputException;
import shardproof.job.Engine;
import shardproof.job.Job;
import shardproof.job.ShardScheme;

/** Chooses the columns by which a table is cut into slices. Each method takes {@link Dialect#orderedIndexes} as {@code indexes}. */
final class SliceKeys {
    private SliceKeys() {}

    static DatabaseTable primary(DatabaseTable table) throws InputException {
        if (table.primaryKey().isEmpty()) {
            throw DatabaseTable.unsupported(
                    table.label(),
                    "has no primary key, by which it could be read in slices. Add one"
                            + (table.engine() == Engine.POSTGRESQL ? ", or say `unique: false` in the job." : "."));
        }
        return readable(table);
    }

    /** Under {@code unique: false}, the job's key. The column of the rule {@code origin} has one value in the whole table. */
    static DatabaseTable ofJob(DatabaseTable table, List<List<String>> indexes, Job job, int shard)
            throws InputException {
        if (table.engine() != Engine.POSTGRESQL) {
            throw DatabaseTable.unsupported(table.label(), "is in MySQL, for which `unique: false` is not supported");
        }
        ColumnBinding binding = ColumnBinding.of(table, job.columns(), ReadOptions.of(job, shard));
        List<String> key = new ArrayList<>();
        for (String column : job.key()) {
            DatabaseColumn stored = binding.stored(column);
            if (stored != null && !(column.equals(job.shardColumn()) && ShardScheme.originOf(job, shard) != null)) {
                key.add(stored.name());
            }
        }
        if (key.isEmpty()) {
            return table.withRepeatingKey(key);
        }
        List<String> order = indexes.stream()
                .map(index -> index.subList(0, Math.min(index.size(), key.size())))
                .filter(first -> Set.copyOf(first).equals(Set.copyOf(key)))
                .findFirst()
                .orElseThrow(() -> DatabaseTable.unsupported(
                        table.label(),
                        "has no B-tree index of all its rows that begins with the job's key, "
                                + FileFault.quote(String.join(", ", key))
                                + ", by which it could be read in slices. Add one, or choose another key."));
        return readable(table.withRepeatingKey(order));
    }

    /** The longest index gives a key with the fewest rows. */
    static DatabaseTable proposed(DatabaseTable table, List<List<String>> indexes) throws InputException {
        List<String> longest = indexes.stream()
                .max(Comparator.comparingInt(List::size))
                .orElseThrow(() -> DatabaseTable.unsupported(
                        table.label(),
                        "has neither a primary key nor a B-tree index, by which it could be read in slices."
                                + " Add an index of columns without NULLs, the shard column among them."));
        return readable(table.withRepeatingKey(longest.stream().distinct().toList()));
    }

    private static DatabaseTable readable(DatabaseTable table) throws InputException {
        for (DatabaseColumn column : table.keyColumns()) {
            table.requireReadable(column);
        }
        return table;
    }
}
