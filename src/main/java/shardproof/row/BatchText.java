package shardproof.row;

import static shardproof.row.Encoding.longAt;

/**
 * Reads a batch of UUIDs or decimals from text, as {@link ValueWriter#putText} reads each. One loop fetches their
 * characters in words, and the next ones are short and free of branches, so that the compiler vectorises them. A text
 * that they do not take gives a negative number, and is read alone. Slack must follow each text.
 */
public final class BatchText {
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final long TOP_BITS = EACH_BYTE << 7;
    private static final long ZEROS = '0' * EACH_BYTE;

    /** The arrays then stay in the first-level cache. */
    private static final int MOST_TEXTS = 512;

    private static final ThreadLocal<BatchText> SCRATCH = ThreadLocal.withInitial(BatchText::new);

    // The words of each text, and then what is made of them.
    private final long[] first = new long[MOST_TEXTS];
    private final long[] second = new long[MOST_TEXTS];
    private final long[] third = new long[MOST_TEXTS];
    private final long[] fourth = new long[MOST_TEXTS];

    private final long[] signs = new long[MOST_TEXTS];

    private BatchText() {}

    /** The vector's type is UUID or DECIMAL. */
    public static void parse(byte[] text, int[] offsets, int[] lengths, int count, ColumnVector out) {
        BatchText batch = SCRATCH.get();
        for (int from = 0; from < count; from += MOST_TEXTS) {
            int size = Math.min(count - from, MOST_TEXTS);
            boolean uuids = out.type() == ColumnType.UUID;
            if (uuids) {
                batch.uuids(text, offsets, lengths, from, size);
            } else {
                batch.decimals(text, offsets, lengths, from, size);
            }
            batch.put(
                    text, offsets, lengths, from, size, uuids ? Encoding.UUID_BYTES : Integer.BYTES + Long.BYTES, out);
        }
    }

    /** The payloads are in the first two arrays, unless the sign is negative. */
    private void put(byte[] text, int[] offsets, int[] lengths, int from, int count, int length, ColumnVector out) {
        for (int i = 0; i < count; i++) {
            if (signs[i] >= 0) {
                out.putWords(out.type(), length, first[i], second[i]);
            } else {
                out.putText(out.type(), text, offsets[from + i], offsets[from + i] + lengths[from + i]);
            }
        }
    }

    private void uuids(byte[] text, int[] offsets, int[] lengths, int from, int count) {
        for (int i = 0; i < count; i++) {
            int at = offsets[from + i];
            first[i] = longAt(text, at);
            second[i] = UuidText.twoGroups(text, at + 9);
            third[i] = UuidText.twoGroups(text, at + 19);
            fourth[i] = longAt(text, at + 28);
            signs[i] = UuidText.hasShape(text, at, at + lengths[from + i]) ? 0 : -1;
        }
        for (long[] words : new long[][] {first, second, third, fourth}) {
            checkHex(words, count, signs);
            convertHex(words, count);
        }
        join(first, second, count, first);
        join(third, fourth, count, second);
    }

    private static void checkHex(long[] words, int count, long[] signs) {
        for (int i = 0; i < count; i++) {
            signs[i] |= -(UuidText.others(words[i]) >>> 1);
        }
    }

    private static void convertHex(long[] words, int count) {
        for (int i = 0; i < count; i++) {
            words[i] = UuidText.valueOf(words[i]);
        }
    }

    private static void join(long[] high, long[] low, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = high[i] << Integer.SIZE | low[i];
        }
    }

    private void decimals(byte[] text, int[] offsets, int[] lengths, int from, int count) {
        fetchDecimals(text, offsets, lengths, from, count);
        findPoints(first, count, third);
        findPoints(second, count, fourth);
        convertDigits(first, third, count);
        convertDigits(second, fourth, count);
        joinDigits(first, second, fourth, signs, count);
        findScales(third, fourth, count, first, signs);
        DecimalWords.encode(first, second, 0, count);
    }

    /** Aligns up to 16 characters at the right end of two words, with a zero in place of a minus sign. */
    private void fetchDecimals(byte[] text, int[] offsets, int[] lengths, int from, int count) {
        for (int i = 0; i < count; i++) {
            int at = offsets[from + i];
            int length = lengths[from + i];
            long head = longAt(text, at) ^ ZEROS;
            long minus = ((head >>> 56 ^ ('-' ^ '0')) - 1) >> 63;
            head &= ~(minus << 56);
            signs[i] = minus;
            // Masks, since a branch on the length would be mispredicted.
            int twoWords = (Long.BYTES - length) >> 31;
            long tail = longAt(text, at + ((length - Long.BYTES) & twoWords)) ^ ZEROS;
            head >>>= -length * Byte.SIZE;
            long low = (tail & twoWords) | (head & ~twoWords);
            second[i] = low;
            // A text must end in a digit, whose byte is below 16.
            long unusual = ((2 * Long.BYTES - length) | (length + minus - 1) | -(low & 0xf0)) >> 63;
            first[i] = (head & twoWords) | unusual;
        }
    }

    /** Gives the lowest bit of the point's byte, 0 without a point, or a negative number if a word holds anything else. */
    private static void findPoints(long[] words, int count, long[] points) {
        for (int i = 0; i < count; i++) {
            long word = words[i];
            long point = ((word | (word + (0x80 - 10) * EACH_BYTE)) & TOP_BITS) >>> 7;
            long wrong = (point & (point - 1)) | ((word ^ ('.' ^ '0') * EACH_BYTE) & ((point << Byte.SIZE) - point));
            points[i] = point | (wrong | -wrong) >> 63;
        }
    }

    private static void convertDigits(long[] words, long[] points, int count) {
        for (int i = 0; i < count; i++) {
            long fraction = points[i] - 1;
            words[i] = NumberText.valueOf((words[i] >>> Byte.SIZE & ~fraction) | (words[i] & fraction));
        }
    }

    private static void joinDigits(long[] high, long[] low, long[] lowPoints, long[] minus, int count) {
        for (int i = 0; i < count; i++) {
            long weight = 100_000_000 - (90_000_000 & -lowPoints[i] >> 63);
            low[i] = ((high[i] * weight + low[i]) ^ minus[i]) - minus[i];
        }
    }

    private static void findScales(long[] highPoints, long[] lowPoints, int count, long[] scales, long[] signs) {
        for (int i = 0; i < count; i++) {
            long high = highPoints[i];
            long low = lowPoints[i];
            // The bytes after the point, summed by a multiplication. Without a point they are 16, and the scale is 0.
            long after = ((low - 1) & EACH_BYTE) + ((high - 1) & EACH_BYTE & (low - 1) >> 63);
            scales[i] = ((after * EACH_BYTE) >>> 56) & 15;
            signs[i] = high | low | (-high & -low);
        }
    }
}
