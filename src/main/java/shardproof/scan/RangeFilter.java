package shardproof.scan;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import shardproof.format.RowReader;
import shardproof.job.RangeBounds;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.Encoding;

/**
 * Finds the rows outside a job's range. Payloads of their type's usual length are ordered by their first words.
 *
 * <p>A wrong bound would leave the same rows out of both sides, so a second copy of the bounds must agree before any is left out.
 * A wrong extent would have a later job skip the file, so that is found twice too.
 */
final class RangeFilter {
    private final Test first;
    private final Test second;
    private final boolean[] again = new boolean[RowReader.BATCH_ROWS];

    RangeFilter(RangeBounds bounds, RangeBounds copy, ColumnType type) {
        first = new Test(bounds, type);
        second = new Test(copy, type);
    }

    int column() {
        return first.bounds.column();
    }

    /** Writes for each value whether it lies outside, and returns how many do. */
    int markOutside(ColumnVector values, boolean[] outside) {
        first.seen.add(values);
        second.seen.add(values);
        int count = first.markOutside(values, outside);
        checkState(
                count == 0
                        || (second.markOutside(values, again) == count
                                && Arrays.equals(outside, 0, values.size(), again, 0, values.size())),
                "two tests of the job's range left out different rows");
        return count;
    }

    void beginFile() {
        first.seen.clear();
        second.seen.clear();
    }

    /** That of the values which were marked since the file began. */
    Extent extent() {
        return first.seen.extent().confirmedBy(second.seen.extent());
    }

    private static final class Test {
        final RangeBounds bounds;
        final ExtentFinder seen;
        private final Encoder encoder = new Encoder();

        /** The length of a value that is compared by its first word. No value has it, if a bound has another. */
        private final int usualLength;

        private final long fromWord;
        private final long beforeWord;

        Test(RangeBounds bounds, ColumnType type) {
            this.bounds = bounds;
            int typeLength = type == ColumnType.TIMESTAMP ? Encoding.TIMESTAMP_BYTES : Long.BYTES;
            seen = new ExtentFinder(typeLength);
            boolean usual = hasLength(bounds.from(), typeLength) && hasLength(bounds.before(), typeLength);
            usualLength = usual ? typeLength : Integer.MIN_VALUE;
            fromWord = usual && bounds.from() != null
                    ? Encoding.longAt(bounds.from(), Encoding.HEADER_BYTES)
                    : Long.MIN_VALUE;
            beforeWord = usual && bounds.before() != null
                    ? Encoding.longAt(bounds.before(), Encoding.HEADER_BYTES)
                    : Long.MAX_VALUE;
        }

        int markOutside(ColumnVector values, boolean[] outside) {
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
}
