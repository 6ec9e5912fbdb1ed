package shardproof.format.parquet;

import static shardproof.format.parquet.Thrift.STOP;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;

/**
 * What a footer says of the program that wrote the file, as far as that changes the meaning of values.
 *
 * @param leaves the schema's leaves, with the units that only Arrow's schema gives
 * @param arrowSchemas the values of {@link ArrowUnits#KEY}, in the footer's order
 * @param hasTwoCalendars whether repeated keys name different calendars
 * @param tableFormat the one to which the file belongs, if the footer shows that
 */
record Writer(
        boolean isDuckDb,
        Calendars calendars,
        List<StoredColumn> leaves,
        List<String> arrowSchemas,
        boolean hasTwoCalendars,
        @Nullable String tableFormat) {
    private static final int MAX_TEXT_BYTES = 64;

    static Writer read(Schema schema, @Nullable Thrift keyValues, @Nullable Thrift createdBy) throws FileFault {
        String program = createdBy == null ? "" : createdBy.string(MAX_TEXT_BYTES);
        String tableFormat = program.startsWith("delta-rs") ? "Delta" : null;
        Map<String, String> calendarKeys = new HashMap<>();
        Map<String, String> firstKeys = new HashMap<>();
        List<String> arrowSchemas = new ArrayList<>();
        List<StoredColumn> leaves = schema.leaves();
        int count = keyValues == null ? 0 : keyValues.list(Thrift.STRUCT);
        for (int i = 0; keyValues != null && i < count; i++) {
            String key = "";
            Cursor value = new Cursor(new byte[0], 0, 0, "");
            for (int id = keyValues.first(); id != STOP; id = keyValues.next(id)) {
                switch (id) {
                    case 1 -> key = keyValues.string(MAX_TEXT_BYTES);
                    case 2 -> value = keyValues.binary();
                    default -> keyValues.skip();
                }
            }
            tableFormat = tableFormat != null ? tableFormat : tableFormat(key, value);
            if (Calendars.KEYS.contains(key)) {
                calendarKeys.put(key, value.text(MAX_TEXT_BYTES));
                firstKeys.putIfAbsent(key, value.text(MAX_TEXT_BYTES));
            } else if (key.equals(ArrowUnits.KEY)) {
                leaves = ArrowUnits.apply(schema, value);
                arrowSchemas.add(value.text(Integer.MAX_VALUE));
            }
        }
        Calendars calendars = Calendars.of(calendarKeys);
        return new Writer(
                program.startsWith("DuckDB"),
                calendars,
                leaves,
                arrowSchemas,
                !firstKeys.equals(calendarKeys) && !calendars.equals(Calendars.of(firstKeys)),
                tableFormat);
    }

    @Nullable
    FileFault tableFormatFault() {
        if (tableFormat == null) {
            return null;
        }
        return new FileFault(
                Code.TABLE_FORMAT,
                "its footer shows it to be a data file of " + tableFormat + ", whose folders can hold files that the"
                        + " table does not; export the table to plain Parquet files");
    }

    private static @Nullable String tableFormat(String key, Cursor value) {
        if (key.equals("iceberg.schema")) {
            return "Iceberg";
        }
        if (key.startsWith("hoodie_") || key.startsWith("org.apache.hudi.") || key.startsWith("com.uber.hoodie.")) {
            return "Hudi";
        }
        return key.equals(Calendars.SPARK_SCHEMA)
                        && value.text(Integer.MAX_VALUE).contains("\"delta.columnMapping.")
                ? "Delta"
                : null;
    }
}
