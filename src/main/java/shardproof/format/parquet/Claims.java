package shardproof.format.parquet;

import static shardproof.format.parquet.Thrift.STOP;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoublePredicate;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.parquet.StoredColumn.Meaning;

/** What statistics claim of a chunk or a page. A negative count is unknown. */
final class Claims {
    /** For other kinds, DuckDB reads the values to find their minimum and maximum. */
    private static final Set<Meaning> ANSWERED_FROM_BOUNDS = EnumSet.of(
            Meaning.SIGNED,
            Meaning.UNSIGNED,
            Meaning.DECIMAL,
            Meaning.FLOAT,
            Meaning.TEXT,
            Meaning.DATE,
            Meaning.TIME,
            Meaning.DURATION,
            Meaning.MONTHS,
            Meaning.TIMESTAMP);

    /** The bounds that are marked as exact, by which DuckDB answers {@code min} and {@code max}. */
    final List<HeldValue> exactBounds = new ArrayList<>(0);

    private final List<Bounds> bounds = new ArrayList<>(1);

    private final StoredColumn column;
    private final long entries;
    private final long nulls;
    private final boolean noNaN;
    private boolean endsBelowNaN;

    Claims(StoredColumn column, @Nullable Bounds bounds, long entries, long nulls, long nans) {
        this.column = column;
        add(bounds);
        this.entries = entries;
        this.nulls = nulls;
        noNaN = nans == 0 && column.meaning() == Meaning.FLOAT;
    }

    /** Reads a chunk's statistics. The numbers in the switch are the field ids of parquet.thrift. */
    static Claims read(Thrift in, StoredColumn column, boolean totalOrder, long entries) throws FileFault {
        Cursor min = null;
        Cursor max = null;
        Cursor oldMin = null;
        Cursor oldMax = null;
        boolean exactMin = false;
        boolean exactMax = false;
        long nulls = -1;
        long nans = -1;
        for (int id = in.first(); id != STOP; id = in.next(id)) {
            switch (id) {
                case 1 -> oldMax = in.binary();
                case 2 -> oldMin = in.binary();
                case 3 -> nulls = in.i64();
                case 5 -> max = in.binary();
                case 6 -> min = in.binary();
                case 7 -> exactMax = in.bool();
                case 8 -> exactMin = in.bool();
                case 9 -> nans = in.i64();
                default -> in.skip();
            }
        }
        // Old writers filled the deprecated fields in signed order. Where that is not the type's order, the format says
        // to ignore them, but DuckDB skips rows by them all the same.
        min = min == null ? oldMin : min;
        max = max == null ? oldMax : max;
        Claims claims = new Claims(column, null, entries, nulls, nans);
        // Writers leave anything in the bounds of a chunk without values.
        if (nulls == entries) {
            return claims;
        }
        claims.add(Bounds.of(column, totalOrder, min, max));
        claims.endsBelowNaN = isFloat(column, max, value -> !Double.isNaN(value));
        // Without column orders pyarrow prefers the deprecated fields, if their order is the type's or they are equal.
        boolean signed = column.isArray() ? column.meaning() == Meaning.DECIMAL : column.meaning() != Meaning.UNSIGNED;
        if ((signed || isSame(oldMin, oldMax)) && !(isSame(min, oldMin) && isSame(max, oldMax))) {
            claims.add(Bounds.of(column, false, oldMin, oldMax));
        }
        claims.addBound(min, exactMin);
        claims.addBound(max, exactMax);
        // Beside an infinite bound, DuckDB answers with neither.
        if (!claims.exactBounds.isEmpty()
                && (isFloat(column, min, Double::isInfinite) || isFloat(column, max, Double::isInfinite))) {
            claims.exactBounds.clear();
        }
        return claims;
    }

    /** Every value lies within each of these. */
    List<Bounds> bounds() {
        return bounds;
    }

    /** Whether an engine that orders NaN above all numbers concludes that there is none. */
    boolean endsBelowNaN() {
        return endsBelowNaN;
    }

    private static boolean isFloat(StoredColumn column, @Nullable Cursor bound, DoublePredicate kind) throws FileFault {
        return bound != null
                && column.meaning() == Meaning.FLOAT
                && kind.test(Conversion.floatOf(Bounds.number(bound, column.width()), column.parameter()));
    }

    private static boolean isSame(@Nullable Cursor left, @Nullable Cursor right) {
        return left != null
                && right != null
                && Arrays.equals(left.bytes, left.position, left.end, right.bytes, right.position, right.end);
    }

    private void add(@Nullable Bounds claimed) {
        if (claimed != null) {
            bounds.add(claimed);
        }
    }

    private void addBound(@Nullable Cursor bound, boolean exact) throws FileFault {
        if (bound == null || bounds.isEmpty()) {
            return;
        }
        // Polars fails on text that is cut within a character.
        bound.require(!column.isText() || bound.isUtf8());
        // Only bytes may be cut short.
        boolean whole = exact || column.meaning() == Meaning.DECIMAL;
        bound.require(column.length() == 0
                || (whole ? bound.remaining() == column.length() : bound.remaining() <= column.length()));
        if (exact && ANSWERED_FROM_BOUNDS.contains(column.meaning())) {
            exactBounds.add(HeldValue.of(column, bound));
        }
    }

    /**
     * Whether the NULL count lets readers find these entries. They ask only whether it says none or all, and Polars often
     * writes another wrong count. Within a list, writers differ on what is a NULL.
     */
    boolean countsNulls(int someEntries, int withValue) {
        return !(nulls == entries && withValue > 0)
                && !(nulls == 0 && withValue < someEntries && column.repetition() == 0);
    }

    /** Whether every value for which these claims hold also meets the others. */
    boolean implies(Claims others) {
        for (Bounds outer : others.bounds) {
            if (bounds.isEmpty() || !outer.covers(bounds.getFirst())) {
                return false;
            }
        }
        return noNaN || !others.noNaN;
    }

    boolean holdFor(StoredValues values, int count) {
        for (int i = 0; noNaN && i < count; i++) {
            if (Double.isNaN(Bounds.Floats.value(values, i, column.parameter()))) {
                return false;
            }
        }
        for (Bounds claimed : bounds) {
            if (!claimed.contains(values, count)) {
                return false;
            }
        }
        return true;
    }
}
