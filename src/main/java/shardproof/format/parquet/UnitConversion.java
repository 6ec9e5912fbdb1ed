package shardproof.format.parquet;

import org.jspecify.annotations.Nullable;
import shardproof.format.UnitValues;
import shardproof.format.parquet.StoredColumn.Meaning;
import shardproof.job.Unit;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.ValueWriter;

/** Reads a leaf's values in the {@link Unit} that the job gives its column. One thread uses it. */
final class UnitConversion {

    private final UnitValues values;
    private final Times times;

    /** A stored date or timestamp, once its writer's calendar has been applied. */
    private final Encoder meant = new Encoder();

    private UnitConversion(Unit unit, ColumnType type, Times times) {
        values = new UnitValues(unit, type);
        this.times = times;
    }

    /** Null unless the leaf is stored in the one way that the unit is for. Any other is read as it is without a unit. */
    static @Nullable UnitConversion of(@Nullable Unit unit, StoredColumn stored, ColumnType type, Times times) {
        if (unit == null) {
            return null;
        }
        Meaning meaning = stored.meaning();
        boolean applies = switch (unit) {
            case DAYS, SECONDS, MILLIS, MICROS, NANOS -> meaning == Meaning.SIGNED || meaning == Meaning.UNSIGNED;
            case SINCE_1970 -> meaning == Meaning.TIMESTAMP;
            case YEAR -> meaning == Meaning.DATE;
            case BIG_ENDIAN, LITTLE_ENDIAN -> meaning == Meaning.BINARY;
            case FLOAT32 -> false;
        };
        return applies ? new UnitConversion(unit, type, times) : null;
    }

    void encode(long number, ValueWriter out) {
        meant.clear();
        switch (values.unit()) {
            case SINCE_1970 -> {
                times.putTimestamp(number, meant);
                values.putMeant(meant.array(), out);
            }
            case YEAR -> {
                times.putDate(number, meant);
                values.putMeant(meant.array(), out);
            }
            default -> values.putCount(number, out);
        }
    }

    void encode(byte[] bytes, int offset, int length, ValueWriter out) {
        if (values.unit() == Unit.SINCE_1970) {
            meant.clear();
            times.putInt96(bytes, offset, meant);
            values.putMeant(meant.array(), out);
        } else {
            values.putDigits(bytes, offset, length, out);
        }
    }
}
