package shardproof.format.parquet;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.Type;
import shardproof.format.parquet.StoredColumn.Annotation;
import shardproof.format.parquet.StoredColumn.Meaning;
import shardproof.row.ColumnType;
import tools.jackson.databind.JsonNode;

/**
 * What pandas keeps in a footer, and builds its table by.
 *
 * @param indexes the columns that only this note holds
 * @param reading what pandas makes of the stored columns
 */
record PandasNote(List<RangeIndex> indexes, PandasReading reading) {
    static final String KEY = "pandas";

    /**
     * An index whose values rise or fall evenly. pandas stores no column for it, and only notes its ends.
     *
     * @param rows how many values it has, or -1 if they are not known
     * @param namesake the leaf of a stored column of integers after which it is named, or -1
     * @param numbering whether it has no name and counts the rows from 0, so that it is a column only if the job lists it
     */
    record RangeIndex(String name, long start, long step, long rows, int namesake, boolean numbering) {
        static RangeIndex unknown(String name) {
            return new RangeIndex(name, 0, 0, -1, -1, false);
        }

        StoredColumn asLeaf() {
            return new StoredColumn(
                    name, Type.INT64, 0, 0, 0, new Annotation(Meaning.SIGNED, Long.SIZE), "a range index of pandas");
        }
    }

    /** The {@code leaves} have the units that Arrow's schema gives. */
    static PandasNote of(FooterNotes footer, Schema schema, List<StoredColumn> leaves) {
        List<JsonNode> notes =
                footer.allWithArrows(KEY).stream().map(FooterNotes::json).toList();
        List<RangeIndex> indexes = new ArrayList<>();
        for (JsonNode note : notes) {
            int level = 0;
            for (JsonNode index : note.path("index_columns")) {
                if (index.path("kind").stringValue("").equals("range")) {
                    add(indexes, range(index, level, schema, leaves));
                }
                level++;
            }
        }
        return new PandasNote(
                List.copyOf(indexes), PandasReading.of(notes, schema, leaves, footer.all(ArrowUnits.KEY)));
    }

    private static RangeIndex range(JsonNode index, int level, Schema schema, List<StoredColumn> leaves) {
        // pandas gives a stored index this name if it has none, or if a column has its own.
        String byLevel = "__index_level_" + level + "__";
        if (!index.hasNonNull("name")) {
            boolean taken = schema.columns().stream().map(Field::name).anyMatch(byLevel::equals);
            return range(taken ? "__index__" : byLevel, index, -1);
        }
        String name = label(index.path("name"));
        for (Field column : schema.columns()) {
            if (column.name().equals(name)) {
                boolean integers = column.isLeaf()
                        && !column.isRepeated()
                        && leaves.get(column.firstLeaf()).meaning().natural == ColumnType.INT;
                return range(byLevel, index, integers ? column.firstLeaf() : -1);
            }
        }
        return range(name, index, -1);
    }

    /** Two notes that differ on one index leave its values unknown. */
    private static void add(List<RangeIndex> indexes, RangeIndex index) {
        boolean contradicted = indexes.removeIf(other -> other.name.equals(index.name) && !other.equals(index));
        if (!indexes.contains(index)) {
            indexes.add(contradicted ? RangeIndex.unknown(index.name) : index);
        }
    }

    private static RangeIndex range(String name, JsonNode index, int namesake) {
        JsonNode start = index.path("start");
        JsonNode stop = index.path("stop");
        JsonNode step = index.path("step");
        if (!isLong(start) || !isLong(stop) || !isLong(step) || step.longValue() == 0) {
            return RangeIndex.unknown(name);
        }
        BigInteger stride = step.bigIntegerValue();
        BigInteger rows = stop.bigIntegerValue()
                .subtract(start.bigIntegerValue())
                .add(stride)
                .subtract(BigInteger.valueOf(stride.signum()))
                .divide(stride)
                .max(BigInteger.ZERO);
        return new RangeIndex(
                name,
                start.longValue(),
                step.longValue(),
                rows.bitLength() < Long.SIZE ? rows.longValue() : -1,
                namesake,
                !index.hasNonNull("name") && start.longValue() == 0 && step.longValue() == 1);
    }

    private static boolean isLong(JsonNode number) {
        return number.isIntegralNumber() && number.canConvertToLong();
    }

    /** A name may be any of Python's values. */
    private static String label(JsonNode name) {
        return name.isString() ? name.stringValue() : name.toString();
    }
}
