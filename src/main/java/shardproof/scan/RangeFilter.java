package shardproof.scan;

import org.jspecify.annotations.Nullable;
import shardproof.job.RangeBounds;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.Encoding;

/** Finds the rows outside a job's range. Payloads of their type's usual length are ordered by their first words. */
final class RangeFilter {
    /** Has seen every value that was marked. */
    final ExtentFinder seen;

    private final RangeBounds bounds;
    private final Encoder encoder = new Encoder();

    /** The length of a value that is compared by its first word. No value has it, if a bound has another. */
    private final int usualLength;

    private final long fromWord;
    private final long beforeWord;

    RangeFilter(RangeBounds bounds, ColumnType type) {
        this.bounds = bounds;
        int length = type == ColumnType.TIMESTAMP ? Encoding.TIMESTAMP_BYTES : Long.BYTES;
        seen = new ExtentFinder(length);
        boolean usual = hasLength(bounds.from(), length) && hasLength(bounds.before(), length);
        usualLength = usual ? length : Integer.MIN_VALUE;
        fromWord =
                usual && bounds.from() != null ? Encoding.longAt(bounds.from(), Encoding.HEADER_BYTES) : Long.MIN_VALUE;
        beforeWord = usual && bounds.before() != null
                ? Encoding.longAt(bounds.before(), Encoding.HEADER_BYTES)
                : Long.MAX_VALUE;
    }

    int column() {
        return bounds.column();
    }

    /** Writes for each value whether it lies outside, and returns how many do. */
    int markOutside(ColumnVector values, boolean[] outside) {
        seen.add(values);
        int count = 0;
        for (int row = 0; row < values.size(); row++) {
            long word = values.firstWords()[row];
            if (values.lengths()[row] == usualLength && word != fromWord && word != beforeWord) {
                outside[row] = word < fromWord || word > beforeWord;
            } else {
                encoder.clear();
                values.encode(row, encoder);
                outside[row] = !bounds.contains(encoder.array(), 0);
            }
            count += outside[row] ? 1 : 0;
        }
        return count;
    }

    private static boolean hasLength(byte @Nullable [] bound, int length) {
        return bound == null || Encoding.payloadLength(bound, 0) == length;
    }
}
