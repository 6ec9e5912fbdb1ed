package shardproof.row;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Canonical values of one column, without an object for each. Every type has the same shape, so that one loop hashes
 * them all: a payload's length, its first 16 bytes as two words, and where a longer one lies in {@link #data}.
 */
public final class ColumnVector extends ValueWriter {
    public static final int NULL_LENGTH = -1;

    /** A payload of up to this length is wholly in the two words. */
    public static final int HEAD_BYTES = 16;

    /** Readable bytes that must follow a payload in an array, since it is loaded in whole vectors. */
    public static final int SLACK_BYTES = 64;

    /** The memory for each value that the vector has room for. */
    public static final int ENTRY_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

    private static final long INFINITY_BITS = Double.doubleToLongBits(Double.POSITIVE_INFINITY);
    private static final long NAN_BITS = Double.doubleToLongBits(Double.NaN);
    private static final int KEPT_BYTES = 32 << 10;

    private static final long[] MASKS = IntStream.rangeClosed(0, Long.BYTES)
            .mapToLong(length -> length == 0 ? 0 : -1L << (Long.SIZE - Byte.SIZE * length))
            .toArray();

    /** For each length up to {@link #HEAD_BYTES}, the bytes of the two words that count. */
    private static final long[] HEAD_MASKS = IntStream.range(0, 2 * HEAD_BYTES + 2)
            .mapToLong(at -> mask(at / 2 - at % 2 * Long.BYTES))
            .toArray();

    private final ColumnType type;
    private final int[] lengths;
    private final long[] firstWords;
    private final long[] secondWords;
    private final int[] offsets;
    private Encoder copies = new Encoder();
    private byte[] data = copies.array();
    private int size;

    /** The number of values that {@link #shortest} and {@link #longest} are known for. */
    private int surveyed;

    private int shortest = Integer.MAX_VALUE;
    private int longest = NULL_LENGTH;

    public ColumnVector(ColumnType type, int capacity) {
        this.type = type;
        lengths = new int[capacity];
        firstWords = new long[capacity];
        secondWords = new long[capacity];
        offsets = new int[capacity];
    }

    /** The big-endian word at {@code offset}, of which only {@code length} bytes count, if that is less than eight. */
    public static long word(byte[] data, int offset, int length) {
        return Encoding.longAt(data, offset) & mask(length);
    }

    /** The first {@code length} bytes of a big-endian word: none if that is negative, and all from eight on. */
    public static long mask(int length) {
        return MASKS[Math.max(0, Math.min(length, Long.BYTES))];
    }

    public ColumnType type() {
        return type;
    }

    public int size() {
        return size;
    }

    public int capacity() {
        return lengths.length;
    }

    /** The bytes that the vector holds beyond its entries. */
    public int copiedBytes() {
        return copies.size();
    }

    /** Each payload's length, or {@link #NULL_LENGTH}, in which case both words are zero. */
    public int[] lengths() {
        return lengths;
    }

    /** The least of the {@link #lengths}. */
    public int shortest() {
        survey();
        return shortest;
    }

    public int longest() {
        survey();
        return longest;
    }

    public long[] firstWords() {
        return firstWords;
    }

    public long[] secondWords() {
        return secondWords;
    }

    /** Where each payload starts that is longer than {@link #HEAD_BYTES}. */
    public int[] offsets() {
        return offsets;
    }

    public byte[] data() {
        return data;
    }

    public void clear() {
        forget();
        copies.clear();
        data = copies.array();
    }

    /** Tells the listener how many bytes the copies need, before more memory is taken for them. It may throw. */
    public void beforeGrowth(@Nullable IntConsumer listener) {
        copies.beforeGrowth(listener);
    }

    /** As {@link #clear}, and lets go of a large array of copies. */
    public void release() {
        copies = copies.array().length > KEPT_BYTES ? new Encoder() : copies;
        clear();
    }

    @Override
    public void putBytes(ColumnType ignored, byte[] source, int offset, int length) {
        copies.putBytes(type, source, offset, length);
        addCopied(copies.size() - length);
    }

    @Override
    public void putNull() {
        putWords(type, NULL_LENGTH, 0, 0);
    }

    @Override
    public Encoder begin(ColumnType ignored) {
        offsets[size] = copies.size() + Encoding.HEADER_BYTES;
        return copies.begin(type);
    }

    @Override
    public void end() {
        copies.end();
        addCopied(offsets[size]);
    }

    @Override
    void putWords(ColumnType ignored, int length, long first, long second) {
        int row = size++;
        lengths[row] = length;
        firstWords[row] = first;
        secondWords[row] = second;
    }

    /** Appends ints, or days as dates. */
    public void putInts(long[] values, int count) {
        System.arraycopy(values, 0, firstWords, size, count);
        addFirstWords(Long.BYTES, count);
    }

    /** Takes each as 0 or 1. */
    public void putBools(long[] values, int count) {
        long[] words = firstWords;
        System.arraycopy(values, 0, words, size, count);
        for (int row = size, end = size + count; row < end; row++) {
            words[row] <<= Long.SIZE - Byte.SIZE;
        }
        addFirstWords(1, count);
    }

    /** As {@link #putFloat} for each. Takes the bits of doubles. */
    public void putDoubles(long[] bits, int count) {
        long[] words = firstWords;
        System.arraycopy(bits, 0, words, size, count);
        // Within one array and without a branch, so that the loop is vectorised.
        for (int row = size, end = size + count; row < end; row++) {
            long nan = (INFINITY_BITS - (words[row] & Long.MAX_VALUE)) >> 63;
            words[row] ^= (words[row] ^ NAN_BITS) & nan;
        }
        addFirstWords(Long.BYTES, count);
    }

    /** The same for the bits of 32-bit floats. */
    public void putFloats(long[] bits, int count) {
        long[] words = firstWords;
        for (int i = 0, first = size; i < count; i++) {
            words[first + i] = Double.doubleToLongBits(Float.intBitsToFloat((int) bits[i]));
        }
        addFirstWords(Long.BYTES, count);
    }

    /** Appends counts since the epoch, none negative, of a unit of which a second has from 2 to a billion. */
    public void putTimestamps(long[] units, int count, int perSecond) {
        // Dividing a number of 63 bits is multiplying by this rounded-up reciprocal, exactly.
        int shift = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(perSecond - 1);
        long upper = (1L << (Integer.SIZE + shift)) / perSecond;
        long lower = ((1L << (Integer.SIZE + shift)) % perSecond << Integer.SIZE) / perSecond;
        long reciprocal = (upper << Integer.SIZE | lower) + 1;
        long unit = (long) (NANOS_PER_SECOND / perSecond) << Integer.SIZE;
        long[] seconds = firstWords;
        long[] nanos = secondWords;
        for (int i = 0, first = size; i < count; i++) {
            long second = Math.unsignedMultiplyHigh(units[i], reciprocal) >>> shift;
            nanos[first + i] = (units[i] - second * perSecond) * unit;
            seconds[first + i] = second;
        }
        addWords(Encoding.TIMESTAMP_BYTES, count);
    }

    /** As {@link #putDecimal(long, int)} for each. */
    public void putDecimals(long[] unscaled, int count, int scale) {
        System.arraycopy(unscaled, 0, secondWords, size, count);
        Arrays.fill(firstWords, size, size + count, scale);
        DecimalWords.encode(firstWords, secondWords, size, size + count);
        addWords(Integer.BYTES + Long.BYTES, count);
    }

    /** Appends payloads without copying them. Until {@link #clear}, all values must come from this same array. */
    public void putSlices(byte[] source, int[] sourceOffsets, int[] sourceLengths, int count) {
        data = source;
        System.arraycopy(sourceOffsets, 0, offsets, size, count);
        System.arraycopy(sourceLengths, 0, lengths, size, count);
        loadWords(size, size + count);
        size += count;
    }

    /** As {@link #putText} for each. Exports hold such text in every row, which earns it a loop of its own. */
    public void putTimestampTexts(byte[] text, int[] textOffsets, int[] textLengths, int count) {
        for (int i = 0; i < count; i++) {
            TimeText.parseTimestamp(text, textOffsets[i], textOffsets[i] + textLengths[i], this);
        }
    }

    /** The same for ints. */
    public void putIntTexts(byte[] text, int[] textOffsets, int[] textLengths, int count) {
        for (int i = 0; i < count; i++) {
            NumberText.parseInt(text, textOffsets[i], textOffsets[i] + textLengths[i], false, this);
        }
    }

    /** Becomes the given rows of {@code source}, which may be this vector if the rows rise. */
    public void gather(ColumnVector source, int[] rows, int count) {
        int least = source.shortest();
        int most = source.longest();
        forget();
        data = source.data;
        gather(source.firstWords, rows, count, firstWords);
        if (most > Long.BYTES) {
            gather(source.secondWords, rows, count, secondWords);
        } else {
            Arrays.fill(secondWords, 0, count, 0);
        }
        if (least < most) {
            gather(source.lengths, rows, count, lengths);
        } else {
            Arrays.fill(lengths, 0, count, most);
        }
        if (most > HEAD_BYTES) {
            gather(source.offsets, rows, count, offsets);
        }
        size = count;
    }

    /** Becomes a run of the values of {@code source}. */
    public void copy(ColumnVector source, int first, int count) {
        forget();
        data = source.data;
        System.arraycopy(source.lengths, first, lengths, 0, count);
        System.arraycopy(source.firstWords, first, firstWords, 0, count);
        System.arraycopy(source.secondWords, first, secondWords, 0, count);
        System.arraycopy(source.offsets, first, offsets, 0, count);
        size = count;
    }

    /** Becomes one encoded value, many times over. */
    public void repeat(byte[] encoded, int count) {
        clear();
        putBytes(type, encoded, Encoding.HEADER_BYTES, Encoding.payloadLength(encoded, 0));
        Arrays.fill(lengths, 0, count, Encoding.isNull(encoded, 0) ? NULL_LENGTH : lengths[0]);
        Arrays.fill(firstWords, 0, count, firstWords[0]);
        Arrays.fill(secondWords, 0, count, secondWords[0]);
        Arrays.fill(offsets, 0, count, offsets[0]);
        size = count;
    }

    /** Becomes {@code rowCount} rows, of which row {@code rows[i]} is value {@code indexes[i]} and the others are NULL. */
    public void scatter(ColumnVector source, int[] indexes, int[] rows, int count, int rowCount) {
        int most = source.longest();
        forget();
        data = source.data;
        Arrays.fill(lengths, 0, rowCount, NULL_LENGTH);
        Arrays.fill(firstWords, 0, rowCount, 0);
        Arrays.fill(secondWords, 0, rowCount, 0);
        scatter(source.lengths, source.firstWords, indexes, rows, count, lengths, firstWords);
        if (most > Long.BYTES) {
            scatter(source.offsets, source.secondWords, indexes, rows, count, offsets, secondWords);
        }
        size = rowCount;
    }

    /** Whether a value equals one of a vector of the same type. */
    public boolean same(int row, ColumnVector other, int otherRow) {
        int length = lengths[row];
        long differences = (firstWords[row] ^ other.firstWords[otherRow])
                | (secondWords[row] ^ other.secondWords[otherRow])
                | (length ^ other.lengths[otherRow]);
        if (differences != 0 || length <= HEAD_BYTES) {
            return differences == 0;
        }
        int otherOffset = other.offsets[otherRow];
        return Arrays.equals(data, offsets[row], offsets[row] + length, other.data, otherOffset, otherOffset + length);
    }

    /** Whether the words agree with the rest of each value: a short one has no second word, and a long one's are in its bytes too. */
    public boolean wordsFitPayloads() {
        long differences = 0;
        if (longest() <= Long.BYTES) {
            for (int row = 0; row < size; row++) {
                differences |= secondWords[row];
            }
        } else if (shortest() <= Long.BYTES || longest() > HEAD_BYTES) {
            for (int row = 0; row < size; row++) {
                if (lengths[row] > HEAD_BYTES) {
                    differences |= firstWords[row] ^ Encoding.longAt(data, offsets[row]);
                    differences |= secondWords[row] ^ Encoding.longAt(data, offsets[row] + Long.BYTES);
                } else {
                    differences |= secondWords[row] & ~mask(lengths[row] - Long.BYTES);
                }
            }
        }
        return differences == 0;
    }

    /** Appends a value's canonical encoding to {@code out}. */
    public void encode(int row, Encoder out) {
        int length = lengths[row];
        if (length == NULL_LENGTH) {
            out.putNull();
        } else if (length <= HEAD_BYTES) {
            out.putWords(type, length, firstWords[row], secondWords[row]);
        } else {
            out.putBytes(type, data, offsets[row], length);
        }
    }

    /** Appends the payload that lies at the end of the copies. */
    private void addCopied(int offset) {
        data = copies.array();
        offsets[size] = offset;
        lengths[size] = copies.size() - offset;
        loadWords(size, size + 1);
        size++;
    }

    /** Appends payloads of one length, whose first words are in place and hold them whole. */
    private void addFirstWords(int length, int count) {
        Arrays.fill(secondWords, size, size + count, 0);
        addWords(length, count);
    }

    /** Appends payloads of one length, whose two words are in place. */
    private void addWords(int length, int count) {
        Arrays.fill(lengths, size, size + count, length);
        if (surveyed == size && count > 0) {
            shortest = Math.min(shortest, length);
            longest = Math.max(longest, length);
            surveyed += count;
        }
        size += count;
    }

    private void forget() {
        size = 0;
        surveyed = 0;
        shortest = Integer.MAX_VALUE;
        longest = NULL_LENGTH;
    }

    private void survey() {
        if (surveyed < size) {
            // Most columns have one length, which a comparison of arrays finds fastest.
            boolean alike = Arrays.equals(lengths, surveyed, size - 1, lengths, surveyed + 1, size);
            survey(alike ? size - 1 : surveyed, size);
            surveyed = size;
        }
    }

    private void survey(int from, int to) {
        int least = shortest;
        int most = longest;
        for (int row = from; row < to; row++) {
            least = Math.min(least, lengths[row]);
            most = Math.max(most, lengths[row]);
        }
        shortest = least;
        longest = most;
    }

    public static void gather(long[] from, int[] rows, int count, long[] to) {
        for (int i = 0; i < count; i++) {
            to[i] = from[rows[i]];
        }
    }

    public static void gather(int[] from, int[] rows, int count, int[] to) {
        for (int i = 0; i < count; i++) {
            to[i] = from[rows[i]];
        }
    }

    private static void scatter(
            int[] ints, long[] longs, int[] indexes, int[] rows, int count, int[] intsOut, long[] longsOut) {
        for (int i = 0; i < count; i++) {
            intsOut[rows[i]] = ints[indexes[i]];
            longsOut[rows[i]] = longs[indexes[i]];
        }
    }

    private void loadWords(int from, int to) {
        byte[] bytes = data;
        for (int row = from; row < to; row++) {
            int masks = 2 * Math.min(lengths[row], HEAD_BYTES);
            firstWords[row] = Encoding.longAt(bytes, offsets[row]) & HEAD_MASKS[masks];
            secondWords[row] = Encoding.longAt(bytes, offsets[row] + Long.BYTES) & HEAD_MASKS[masks + 1];
        }
    }
}
