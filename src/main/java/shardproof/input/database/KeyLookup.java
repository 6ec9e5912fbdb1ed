package shardproof.input.database;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.input.InputException;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Values;

/** Reads the rows of a table that may have one of the job's keys, which need not be the primary key. */
public final class KeyLookup {
    /** Their values compare equal to their own text. */
    private static final Set<String> TEXTS = Set.of("text", "varchar", "bpchar", "char", "citext", "uuid");

    private KeyLookup() {}

    /**
     * The server tests only those of the key's columns that it can test without losing a row, so {@code choice} must test all.
     *
     * @param key each column's value as {@link Values#text} shows it
     */
    public static void read(
            Database database,
            String name,
            Map<String, String> key,
            List<Column> columns,
            ReadOptions options,
            RowReader.RowChoice choice,
            RowReader.BatchSink sink)
            throws InputException, FileFault {
        DatabaseTable table = database.inspect(name);
        ColumnBinding binding = ColumnBinding.of(table, columns, options);
        Dialect dialect = Dialect.of(table.engine());
        List<String> terms = new ArrayList<>(List.of("TRUE"));
        for (Column column : columns) {
            String shown = key.get(column.name());
            String value = shown == null
                    ? null
                    : Values.literal(column.type(), Values.fromDisplay(column.type(), shown))
                            .orElse(null);
            DatabaseColumn stored = binding.stored(column.name());
            if (value == null || stored == null) {
                continue;
            }
            if (RowSelection.orderedAs(stored) == column.type()) {
                terms.add(dialect.compare(stored, "=", value));
            } else if (TEXTS.contains(stored.type().name())
                    && (column.type() == ColumnType.STRING || column.type() == ColumnType.UUID)) {
                terms.add(dialect.ordered(stored) + " = " + dialect.text(stored.type(), value));
            }
        }
        var batch = new SliceBatch(binding, columns, choice, sink);
        database.find(table, String.join(" AND ", terms), binding.computed(), batch::add);
        batch.flush();
    }
}
