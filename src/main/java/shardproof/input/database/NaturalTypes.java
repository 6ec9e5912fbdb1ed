package shardproof.input.database;

import java.util.List;
import java.util.UUID;
import shardproof.input.InputException;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** Gives each column of a table the job's type that holds all its values. */
public final class NaturalTypes {

    private NaturalTypes() {}

    /** Refuses a table with a column that cannot be read. */
    public static List<Column> of(DatabaseTable table) throws InputException {
        for (DatabaseColumn column : table.columns()) {
            table.requireReadable(column);
        }
        return table.columns().stream().map(NaturalTypes::of).toList();
    }

    private static Column of(DatabaseColumn column) {
        String name = column.name();
        DatabaseType type = column.type();
        return switch (type.format()) {
            case ARRAY -> Column.listOf(name, of(type.parts().getFirst()));
            case COMPOSITE ->
                new Column(
                        name,
                        ColumnType.STRUCT,
                        type.parts().stream().map(NaturalTypes::of).toList());
            case HSTORE -> Column.parse(name, "map<string, string>");
            case BOOL -> new Column(name, ColumnType.BOOL);
            case SIGNED, UNSIGNED, BITS -> new Column(name, ColumnType.INT);
            case FLOAT -> new Column(name, ColumnType.FLOAT);
            case NUMERIC, DECIMAL_TEXT, MONEY -> new Column(name, ColumnType.DECIMAL);
            case JSONB -> new Column(name, ColumnType.JSON);
            case BYTES -> new Column(name, ColumnType.BYTES);
            case UUID -> new Column(name, ColumnType.UUID);
            case DATE, DATE_TEXT -> new Column(name, ColumnType.DATE);
            case TIME -> new Column(name, ColumnType.TIME);
            case TIMESTAMP, TIMESTAMP_TEXT -> new Column(name, ColumnType.TIMESTAMP);
            case INTERVAL -> new Column(name, ColumnType.INTERVAL);
            case TEXT, PRINTED, UNKNOWN -> new Column(name, ofText(type.name()));
        };
    }

    /** MySQL sends these as text. */
    private static ColumnType ofText(String typeName) {
        return switch (typeName) {
            case "time" -> ColumnType.TIME;
            case "uuid" -> ColumnType.UUID;
            default -> ColumnType.STRING;
        };
    }
}
