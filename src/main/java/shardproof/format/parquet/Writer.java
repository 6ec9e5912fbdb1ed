package shardproof.format.parquet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.parquet.StoredColumn.Meaning;

/**
 * What a footer says of the program that wrote the file, as far as that changes the meaning of values.
 *
 * @param formerCalendars those that releases up to 0.6.0 took from the keys alone
 * @param hasTwoCalendars whether repeated keys name different calendars
 * @param arrowLeaves the schema's leaves, with the units that only Arrow's schema gives
 * @param leaves the same, with those that only Spark's schema gives too
 * @param uncomparable see {@link UncomparableTypes}
 * @param tableFormat the one to which the file belongs, if the footer shows that
 */
record Writer(
        boolean isDuckDb,
        Calendars calendars,
        Calendars formerCalendars,
        boolean hasTwoCalendars,
        List<StoredColumn> arrowLeaves,
        List<StoredColumn> leaves,
        Map<String, String> uncomparable,
        PandasNote pandas,
        FooterNotes notes,
        @Nullable String tableFormat) {

    static Writer read(Schema schema, @Nullable Thrift keyValues, @Nullable Thrift createdBy) throws FileFault {
        String program = createdBy == null ? "" : createdBy.string(FooterNotes.MAX_NAME_BYTES);
        FooterNotes notes = FooterNotes.read(keyValues);
        Map<String, String> calendarKeys = notes.oneOfEach(Calendars.KEYS, false);
        Calendars calendars = Calendars.of(program, calendarKeys);
        List<String> arrow = notes.all(ArrowUnits.KEY);
        List<StoredColumn> arrowLeaves = arrow.isEmpty() ? schema.leaves() : ArrowUnits.apply(schema, arrow.getLast());
        List<StoredColumn> leaves = new ArrayList<>(arrowLeaves);
        Map<String, String> uncomparable = UncomparableTypes.in(schema, notes);
        for (String spark : notes.all(SparkSchema.KEY)) {
            addSparksTypes(SparkSchema.parse(spark), schema, leaves, uncomparable);
        }
        return new Writer(
                program.startsWith("DuckDB"),
                calendars,
                Calendars.byKeysAlone(calendarKeys),
                !calendars.equals(Calendars.of(program, notes.oneOfEach(Calendars.KEYS, true))),
                arrowLeaves,
                leaves,
                uncomparable,
                PandasNote.of(notes, schema, arrowLeaves),
                notes,
                program.startsWith("delta-rs") ? "Delta" : notes.tableFormat());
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

    /** Spark stores an interval as a bare integer, and 4.0 a variant as a bare group. */
    private static void addSparksTypes(
            DeclaredType.@Nullable Struct spark,
            Schema schema,
            List<StoredColumn> leaves,
            Map<String, String> uncomparable) {
        for (Field column : schema.columns()) {
            DeclaredType type = spark == null ? null : spark.typeOf(column.name());
            Shape shape = type == null ? null : Shape.ifKnown(column);
            if (type == null || shape == null) {
                continue;
            }
            type.pair(shape, (part, field) -> {
                if (part instanceof DeclaredType.Opaque opaque && opaque.uncomparable() != null) {
                    uncomparable.putIfAbsent(column.name(), opaque.uncomparable());
                } else if (part instanceof DeclaredType.Value value && value.unit() != null) {
                    StoredColumn leaf = leaves.get(field.firstLeaf());
                    if (leaf.meaning() == Meaning.SIGNED) {
                        leaves.set(field.firstLeaf(), leaf.meaning(value.unit(), "(an interval, by Spark's schema)"));
                    }
                }
            });
        }
    }
}
