package shardproof.format.parquet;

import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.RowReader;

/** Decodes the values of one page that are not NULL. Each encoding of the format is one class here. */
abstract sealed class ValueDecoder {
    final Cursor cursor;

    private ValueDecoder(Cursor cursor) {
        this.cursor = cursor;
    }

    /** Takes a {@code buffer} for encodings that must assemble their arrays. */
    static ValueDecoder of(Encoding encoding, StoredColumn column, Cursor values, Memory.Buffer buffer)
            throws FileFault {
        Type type = column.physical();
        boolean integer = type == Type.INT32 || type == Type.INT64;
        int width = column.width();
        ValueDecoder decoder = switch (encoding) {
            case PLAIN -> {
                if (width > 0) {
                    yield new PlainFixed(values, width, column.isArray());
                }
                yield type == Type.BOOLEAN ? new PlainBooleans(values) : new PlainArrays(values);
            }
            case RLE -> type == Type.BOOLEAN ? new RunBooleans(values) : null;
            case DELTA_BINARY_PACKED -> integer ? new Deltas(values, type == Type.INT32) : null;
            case DELTA_LENGTH_BYTE_ARRAY -> type == Type.BYTE_ARRAY ? new DeltaLengths(values) : null;
            case DELTA_BYTE_ARRAY -> column.isArray() ? new Prefixes(values, width, buffer) : null;
            case BYTE_STREAM_SPLIT -> width > 0 ? new SplitStreams(values, width, column.isArray(), buffer) : null;
            default -> null;
        };
        if (decoder == null) {
            throw FileFault.of(Code.FILE_UNSUPPORTED, "the encoding %s is not supported for %s", encoding, type);
        }
        return decoder;
    }

    static ValueDecoder of(PageWindow window) {
        return new WindowedArrays(window);
    }

    /** Decodes the next values. Arrays are valid until the next call. */
    abstract void read(int count, StoredValues out) throws FileFault;

    /** The most values that one {@link #read} may ask for. */
    int mostValues() {
        return RowReader.BATCH_ROWS;
    }

    /** Checks that the page holds no more. */
    void requireEnd() throws FileFault {
        cursor.requireEnd();
    }

    /** Whether the values so far break a rule of their encoding that this decoder does not need. */
    boolean isIrregular() {
        return false;
    }

    private static void requireNone(long valuesLeft) throws FileFault {
        if (valuesLeft > 0) {
            throw Cursor.surplus();
        }
    }

    private static final class PlainFixed extends ValueDecoder {
        private final int width;
        private final boolean array;

        PlainFixed(Cursor cursor, int width, boolean array) {
            super(cursor);
            this.width = width;
            this.array = array;
        }

        @Override
        void read(int count, StoredValues out) throws FileFault {
            out.setFixed(cursor.bytes, cursor.take((long) count * width), width, array, count);
        }
    }

    private static final class PlainArrays extends ValueDecoder {
        /** Up to here the page has been brought into the cache. */
        private int fetched;

        PlainArrays(Cursor cursor) {
            super(cursor);
        }

        @Override
        void read(int count, StoredValues out) throws FileFault {
            for (int done = 0; done < count; ) {
                if (cursor.position >= fetched) {
                    fetched = cursor.fetchAhead(cursor.position);
                }
                done = walk(done, count, out.offsets, out.lengths);
            }
            out.data = cursor.bytes;
            out.prefixBytes = Integer.BYTES;
        }

        private int walk(int from, int count, int[] offsets, int[] lengths) throws FileFault {
            byte[] bytes = cursor.bytes;
            int position = cursor.position;
            int end = cursor.end;
            int stop = fetched;
            int i = from;
            for (; i < count && position < stop; i++) {
                // At the page's end this reads the slack, and the check then fails whatever it finds.
                int length = LittleEndian.intAt(bytes, position);
                position += Integer.BYTES;
                cursor.require(length >= 0 && length <= end - position);
                offsets[i] = position;
                lengths[i] = length;
                position += length;
            }
            cursor.position = position;
            return i;
        }
    }

    private static final class WindowedArrays extends ValueDecoder {
        private final PageWindow window;

        /** Set once the window has declined. */
        private @Nullable PlainArrays whole;

        WindowedArrays(PageWindow window) {
            super(window.start());
            this.window = window;
        }

        @Override
        void read(int count, StoredValues out) throws FileFault {
            if (whole != null || !window.read(count, out)) {
                whole().read(count, out);
            }
        }

        @Override
        void requireEnd() throws FileFault {
            if (whole != null || !window.isAtEnd()) {
                whole().requireEnd();
            }
        }

        private PlainArrays whole() throws FileFault {
            whole = whole != null ? whole : new PlainArrays(window.rest());
            return whole;
        }
    }

    private static final class PlainBooleans extends ValueDecoder {
        /** What one load gives, wherever in a byte it starts. */
        private static final int STEP_BITS = Long.SIZE - Byte.SIZE;

        private int bitsRead;

        PlainBooleans(Cursor cursor) {
            super(cursor);
        }

        @Override
        void read(int count, StoredValues out) throws FileFault {
            // The last call may have taken only a part of its last byte.
            int start = cursor.position - Math.ceilDiv(bitsRead, Byte.SIZE);
            int end = bitsRead + count;
            cursor.take(start + Math.ceilDiv(end, Byte.SIZE) - cursor.position);
            for (int first = 0; first < count; first += STEP_BITS) {
                long bits = LittleEndian.longAt(cursor.bytes, start + first / Byte.SIZE) >>> bitsRead;
                spread(bits, out.numbers, first, Math.min(count, first + STEP_BITS));
            }
            bitsRead = end % Byte.SIZE;
        }

        private static void spread(long bits, long[] out, int from, int to) {
            for (int i = from; i < to; i++, bits >>>= 1) {
                out[i] = bits & 1;
            }
        }
    }

    private static final class RunBooleans extends ValueDecoder {
        private final HybridDecoder runs;

        RunBooleans(Cursor cursor) throws FileFault {
            super(cursor);
            runs = new HybridDecoder(cursor.slice(cursor.littleEndianInt()), 1);
        }

        @Override
        void read(int count, StoredValues out) throws FileFault {
            runs.read(out.indexes, count);
            for (int i = 0; i < count; i++) {
                out.numbers[i] = out.indexes[i];
            }
        }

        @Override
        boolean isIrregular() {
            return runs.isIrregular();
        }

        @Override
        void requireEnd() throws FileFault {
            runs.requireEnd();
            super.requireEnd();
        }
    }

    private static final class Deltas extends ValueDecoder {
        private final DeltaDecoder numbers;

        Deltas(Cursor cursor, boolean narrow) throws FileFault {
            super(cursor);
            numbers = new DeltaDecoder(cursor, narrow);
        }

        @Override
        void read(int count, StoredValues out) throws FileFault {
            numbers.read(out.numbers, count);
        }

        @Override
        boolean isIrregular() {
            return numbers.isIrregular();
        }

        /** The encoding has its own count, so the bytes after it need no look. */
        @Override
        void requireEnd() throws FileFault {
            requireNone(numbers.left());
        }
    }

    /** All the lengths, then all the bytes. */
    private static final class DeltaLengths extends ValueDecoder {
        private final DeltaDecoder lengths;

        DeltaLengths(Cursor cursor) throws FileFault {
            super(cursor);
            lengths = new DeltaDecoder(cursor.copy(), true);
            new DeltaDecoder(cursor, true).skipAll();
        }

        @Override
        void read(int count, StoredValues out) throws FileFault {
            lengths.read(out.lengths, count, out.numbers);
            for (int i = 0; i < count; i++) {
                out.offsets[i] = cursor.take(out.lengths[i]);
            }
            out.data = cursor.bytes;
            out.prefixBytes = 0;
        }

        @Override
        boolean isIrregular() {
            return lengths.isIrregular();
        }

        @Override
        void requireEnd() throws FileFault {
            requireNone(lengths.left());
            super.requireEnd();
        }
    }

    /** For each array, how much it shares with the one before; then the rests, as {@link DeltaLengths}. */
    private static final class Prefixes extends ValueDecoder {
        /** A small page may stand for gigabytes, so a batch is cut to about this much. */
        private static final int BATCH_BYTES = 1 << 20;

        private static final int STEP_VALUES = 256;

        private final DeltaDecoder prefixes;
        private final DeltaDecoder suffixes;
        private final int fixedLength;
        private final int mostValues;
        private final byte[] assembled;
        private int previousOffset;

        Prefixes(Cursor cursor, int fixedLength, Memory.Buffer buffer) throws FileFault {
            super(cursor);
            this.fixedLength = fixedLength;
            Cursor prefixStart = cursor.copy();
            new DeltaDecoder(cursor, true).skipAll();
            Cursor suffixStart = cursor.copy();
            new DeltaDecoder(cursor, true).skipAll();
            int longest =
                    longest(new DeltaDecoder(prefixStart.copy(), true), new DeltaDecoder(suffixStart.copy(), true));
            prefixes = new DeltaDecoder(prefixStart, true);
            suffixes = new DeltaDecoder(suffixStart, true);
            mostValues = Math.clamp(BATCH_BYTES / Math.max(1, longest), 1, RowReader.BATCH_ROWS);
            assembled = buffer.take(mostValues * longest);
        }

        private int longest(DeltaDecoder allPrefixes, DeltaDecoder allSuffixes) throws FileFault {
            cursor.require(allPrefixes.left() == allSuffixes.left());
            long longest = 0;
            long length = 0;
            long[] shared = new long[Math.min(allPrefixes.left(), STEP_VALUES)];
            long[] rests = new long[shared.length];
            while (allPrefixes.left() > 0) {
                int count = Math.min(allPrefixes.left(), shared.length);
                allPrefixes.read(shared, count);
                allSuffixes.read(rests, count);
                for (int i = 0; i < count; i++) {
                    long prefix = shared[i];
                    long suffix = rests[i];
                    cursor.require(
                            prefix >= 0 && prefix <= length && suffix >= 0 && prefix + suffix <= cursor.remaining());
                    length = prefix + suffix;
                    cursor.require(fixedLength == 0 || length == fixedLength);
                    longest = Math.max(longest, length);
                }
            }
            return (int) longest;
        }

        @Override
        int mostValues() {
            return mostValues;
        }

        @Override
        void read(int count, StoredValues out) throws FileFault {
            prefixes.read(out.offsets, count, out.numbers);
            suffixes.read(out.lengths, count, out.numbers);
            int offset = 0;
            for (int i = 0; i < count; i++) {
                int prefix = out.offsets[i];
                int suffix = out.lengths[i];
                System.arraycopy(assembled, previousOffset, assembled, offset, prefix);
                System.arraycopy(cursor.bytes, cursor.take(suffix), assembled, offset + prefix, suffix);
                out.offsets[i] = offset;
                out.lengths[i] = prefix + suffix;
                previousOffset = offset;
                offset += prefix + suffix;
            }
            out.data = assembled;
            out.prefixBytes = 0;
        }

        @Override
        boolean isIrregular() {
            return prefixes.isIrregular() || suffixes.isIrregular();
        }

        @Override
        void requireEnd() throws FileFault {
            requireNone(prefixes.left());
            super.requireEnd();
        }
    }

    /** Every value's first byte, then every value's second, and so on. */
    private static final class SplitStreams extends ValueDecoder {
        private final int width;
        private final boolean array;
        private final int total;
        private final byte[] assembled;
        private int done;

        SplitStreams(Cursor cursor, int width, boolean array, Memory.Buffer buffer) throws FileFault {
            super(cursor);
            cursor.require(cursor.remaining() % width == 0);
            this.width = width;
            this.array = array;
            total = cursor.remaining() / width;
            assembled = buffer.take(Math.min(total, RowReader.BATCH_ROWS) * width);
        }

        @Override
        void read(int count, StoredValues out) throws FileFault {
            cursor.require(count <= total - done);
            for (int stream = 0; stream < width; stream++) {
                int from = cursor.position + stream * total + done;
                for (int i = 0; i < count; i++) {
                    assembled[i * width + stream] = cursor.bytes[from + i];
                }
            }
            done += count;
            out.setFixed(assembled, 0, width, array, count);
        }

        @Override
        void requireEnd() throws FileFault {
            requireNone(total - done);
        }
    }
}
