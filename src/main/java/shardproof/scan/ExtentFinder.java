package shardproof.scan;

import java.util.HexFormat;
import shardproof.job.RangeBounds;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;

/** Finds the {@link Extent} of a column's values, batch by batch. */
final class ExtentFinder {
    /** Payloads of this length are ordered by their first words, so only a batch's outermost are encoded. */
    private final int usualLength;

    private final Encoder value = new Encoder();
    private final Encoder least = new Encoder();
    private final Encoder greatest = new Encoder();
    private long rows;
    private long nulls;

    ExtentFinder(int usualLength) {
        this.usualLength = usualLength;
    }

    void clear() {
        least.clear();
        greatest.clear();
        rows = 0;
        nulls = 0;
    }

    void add(ColumnVector values) {
        int[] lengths = values.lengths();
        long[] words = values.firstWords();
        long leastWord = Long.MAX_VALUE;
        long greatestWord = Long.MIN_VALUE;
        for (int row = 0; row < values.size(); row++) {
            if (lengths[row] == usualLength) {
                leastWord = Math.min(leastWord, words[row]);
                greatestWord = Math.max(greatestWord, words[row]);
            }
        }
        int last = -1;
        for (int row = 0; row < values.size(); row++) {
            boolean between = lengths[row] == usualLength && leastWord < words[row] && words[row] < greatestWord;
            if (lengths[row] == ColumnVector.NULL_LENGTH) {
                nulls++;
            } else if (!between && (last < 0 || !values.same(row, values, last))) {
                include(values, row);
                last = row;
            }
        }
        rows += values.size();
    }

    Extent extent() {
        return new Extent(
                rows,
                nulls,
                HexFormat.of().formatHex(least.toByteArray()),
                HexFormat.of().formatHex(greatest.toByteArray()));
    }

    private void include(ColumnVector values, int row) {
        value.clear();
        values.encode(row, value);
        byte[] encoded = value.toByteArray();
        if (least.size() == 0 || RangeBounds.compare(least.array(), 0, encoded) > 0) {
            least.clear();
            least.putEncoded(encoded, 0);
        }
        if (greatest.size() == 0 || RangeBounds.compare(greatest.array(), 0, encoded) < 0) {
            greatest.clear();
            greatest.putEncoded(encoded, 0);
        }
    }
}
