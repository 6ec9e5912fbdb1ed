package shardproof.format.csv;

import static shardproof.format.csv.Punctuation.BLOCK_BYTES;

import com.google.common.base.Utf8;
import java.util.Arrays;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.job.CsvDialect;
import shardproof.row.ColumnVector;

/**
 * Cuts a file's text into batches of records, and those into fields, without copying them. It classes 64 bytes at a time
 * into masks with a bit for each. The parity of the quotes so far says which bytes are quoted, and the grammar is then
 * a few rules on neighbouring bits. No library is as strict (journal/csv.md).
 */
final class RecordBuffer {
    static final int MAX_RECORD_BYTES = 256 << 20;

    /** So many blocks are classed at once. */
    private static final int RUN_BLOCKS = 32;

    static final int USUAL_BYTES = 256 << 10;
    private static final int MOST_BATCH_FIELDS = 32 << 10;
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    /** The width of a header, which may have any number of fields. */
    private static final int ANY = 0;

    private final Allowance allowance;
    private final byte[] usual = new byte[USUAL_BYTES + ColumnVector.SLACK_BYTES];

    /** Where each field of the batch ends. The next field of its record starts a byte later. */
    private final int[] ends = new int[MOST_BATCH_FIELDS + CsvDialect.MAX_FIELDS + Long.SIZE];

    private final long[] masks = new long[RUN_BLOCKS * Punctuation.MASKS];
    private final int[] starts = new int[RowReader.BATCH_ROWS];
    private final long[] lines = new long[RowReader.BATCH_ROWS];
    private byte[] data = usual;
    private CsvDialect dialect = CsvDialect.DEFAULT;
    private Source source = (_, _, _) -> 0;
    private boolean mayBeCut;
    private boolean ended;

    // The text from position to limit is not yet in any batch, and begins with a record.
    private int position;
    private int limit;
    private long line;
    private int width;
    private int size;

    /** As {@link FileText#read}. */
    interface Source {
        int read(byte[] into, int offset, int most) throws FileFault;
    }

    RecordBuffer(Allowance allowance) {
        this.allowance = allowance;
    }

    /** With {@code cut}, a last record that has no end is passed over. */
    void open(Source text, CsvDialect rules, boolean cut) throws FileFault {
        source = text;
        dialect = rules;
        mayBeCut = cut;
        ended = false;
        position = 0;
        limit = 0;
        size = 0;
        line = 1;
        width = rules.header() ? ANY : rules.fields().size();
        fill();
        int mark = BYTE_ORDER_MARK.length;
        if (limit >= mark && Arrays.equals(data, 0, mark, BYTE_ORDER_MARK, 0, mark)) {
            if (!rules.header()) {
                throw CsvFaults.markWithoutHeader();
            }
            position = mark;
        }
    }

    void close() {
        data = usual;
        source = (_, _, _) -> 0;
    }

    /** Takes the next batch, and returns whether there is one. A header comes alone, and sets the width of all records. */
    boolean next() throws FileFault {
        while (true) {
            int from = position;
            cut();
            if (size > 0) {
                requireUtf8(from);
                return true;
            }
            if (ended) {
                if (position < limit && !mayBeCut) {
                    throw CsvFaults.unfinished(data, position, limit).onLine(line);
                }
                return false;
            }
            fill();
        }
    }

    /** The batch's text, which its user may overwrite within each field. */
    byte[] data() {
        return data;
    }

    int size() {
        return size;
    }

    int width() {
        return width;
    }

    /** The line on which a record begins. */
    long line(int row) {
        return lines[row];
    }

    /** Where a field starts, with its quote if it has one. */
    int start(int row, int field) {
        return field == 0 ? starts[row] : ends[row * width + field - 1] + 1;
    }

    int end(int row, int field) {
        return ends[row * width + field];
    }

    private void fill() throws FileFault {
        int kept = limit - position;
        int room = data.length - ColumnVector.SLACK_BYTES;
        if (kept == room) {
            if (room == MAX_RECORD_BYTES) {
                throw CsvFaults.tooLong().onLine(line);
            }
            data = allowance.extend(data, room);
            room *= 2;
        }
        System.arraycopy(data, position, data, 0, kept);
        position = 0;
        limit = kept + source.read(data, kept, room - kept);
        ended = limit < room;
    }

    /** Makes a batch of the whole records from {@link #position} on, as many as it has room for. */
    private void cut() throws FileFault {
        byte[] text = data;
        int mostRows = width == ANY ? 1 : Math.min(RowReader.BATCH_ROWS, MOST_BATCH_FIELDS / width);
        int mostFields = width == ANY ? CsvDialect.MAX_FIELDS : width;
        byte delimiter = (byte) dialect.delimiter().charAt(0);
        int from = position;
        long blockLine = line;
        int fields = 0;
        int firstField = 0;
        size = 0;
        // What the byte before the block was: all bits say that it was quoted, and the others are in the lowest bit.
        long wasQuoted = 0;
        long wasSeparator = 1;
        long wasClosing = 0;
        long wasReturn = 0;
        for (int block = from; block < limit; block += BLOCK_BYTES) {
            int first = (block - from) / BLOCK_BYTES % RUN_BLOCKS * Punctuation.MASKS;
            if (first == 0) {
                Punctuation.find(
                        text, block, Math.min(RUN_BLOCKS, Math.ceilDiv(limit - block, BLOCK_BYTES)), delimiter, masks);
            }
            long quotes = masks[first + Punctuation.QUOTES];
            long delimiters = masks[first + Punctuation.DELIMITERS];
            long feeds = masks[first + Punctuation.FEEDS];
            long returns = masks[first + Punctuation.RETURNS];
            long quoted = parities(quotes) ^ wasQuoted;
            long closing = quotes & ~quoted;
            long recordEnds = feeds & ~quoted;
            long separators = (delimiters & ~quoted) | recordEnds;
            returns &= ~quoted;
            long afterClosing = closing << 1 | wasClosing;
            long strayQuotes = quotes & quoted & ~(separators << 1 | wasSeparator | afterClosing);
            long trailingText = afterClosing & ~(quotes | separators | returns);
            long loneReturns = (returns << 1 | wasReturn) & ~feeds;
            long present = limit - block >= Long.SIZE ? -1 : (1L << (limit - block)) - 1;
            long fault = Long.lowestOneBit((strayQuotes | trailingText | loneReturns) & present);
            for (long left = separators & present & (fault - 1); left != 0; left &= left - 1) {
                long bit = left & -left;
                int at = block + Long.numberOfTrailingZeros(left);
                ends[fields++] = at;
                if ((recordEnds & bit) != 0) {
                    fields = endRecord(firstField, fields, at);
                    firstField = fields;
                    line = blockLine + Long.bitCount(feeds & (bit - 1)) + 1;
                    if (size == mostRows) {
                        return;
                    }
                }
            }
            if (fields - firstField > mostFields) {
                throw otherWidth(fields - firstField, ends[fields - 1]);
            }
            if (fault != 0) {
                int at = block + Long.numberOfTrailingZeros(fault);
                FileFault found = (loneReturns & fault) != 0
                        ? CsvFaults.loneReturn()
                        : CsvFaults.misplacedQuote(text, position, at, (strayQuotes & fault) != 0, dialect);
                throw CsvFaults.within(found, line, blockLine + Long.bitCount(feeds & (fault - 1)));
            }
            blockLine += Long.bitCount(feeds);
            wasQuoted = quoted >> 63;
            wasSeparator = separators >>> 63;
            wasClosing = closing >>> 63;
            wasReturn = returns >>> 63;
        }
    }

    /** Takes the record whose line feed is at {@code feed}, unless it is a blank line, and returns the batch's fields. */
    private int endRecord(int firstField, int fields, int feed) throws FileFault {
        int end = feed > position && data[feed - 1] == '\r' ? feed - 1 : feed;
        if (end == position && width != 1) {
            position = feed + 1;
            return firstField;
        }
        if (width == ANY && fields <= CsvDialect.MAX_FIELDS) {
            width = fields;
        }
        if (fields - firstField != width) {
            throw otherWidth(fields - firstField, end);
        }
        ends[fields - 1] = end;
        starts[size] = position;
        lines[size++] = line;
        position = feed + 1;
        return fields;
    }

    private FileFault otherWidth(int fields, int end) {
        return CsvFaults.otherWidth(data, position, end, fields, width, dialect).onLine(line);
    }

    /** Fields end at ASCII bytes, so all are UTF-8 if the whole is. */
    private void requireUtf8(int from) throws FileFault {
        if (!Utf8.isWellFormed(data, from, position - from)) {
            int row = 0;
            while (Utf8.isWellFormed(data, starts[row], end(row, width - 1) - starts[row])) {
                row++;
            }
            throw CsvFaults.otherEncoding().onLine(lines[row]);
        }
    }

    /** Each bit becomes the parity of itself and all lower ones. */
    private static long parities(long bits) {
        bits ^= bits << 1;
        bits ^= bits << 2;
        bits ^= bits << 4;
        bits ^= bits << 8;
        bits ^= bits << 16;
        return bits ^ bits << 32;
    }
}
