package shardproof.format.parquet;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;

/** A decompressed data page: its repetition levels, its definition levels, and then values or dictionary indexes. */
final class DataPage {
    private final StoredColumn column;
    private final Cursor cursor;
    private final @Nullable HybridDecoder repetitions;
    private final @Nullable HybridDecoder definitions;
    private final @Nullable HybridDecoder indexes;
    private final @Nullable ValueDecoder decoder;

    /** Takes a {@code buffer} for encodings that must assemble their arrays. With a {@code window}, the content is only the page's start. */
    DataPage(StoredPage header, Cursor content, @Nullable PageWindow window, StoredColumn column, Memory.Buffer buffer)
            throws FileFault {
        this.column = column;
        cursor = content;
        boolean version2 = header.is(PageType.DATA_PAGE_V2);
        repetitions = version2
                ? levels(cursor.slice(header.repetitionBytes), column.repetition())
                : version1Levels(header.repetitionEncodingNumber, column.repetition());
        definitions = version2
                ? levels(cursor.slice(header.definitionBytes), column.definition())
                : version1Levels(header.definitionEncodingNumber, column.definition());
        // A page of NULLs may leave out even its encoding's header.
        boolean empty = cursor.remaining() == 0;
        indexes = header.isIndexed() && !empty ? new HybridDecoder(cursor, cursor.unsignedByte()) : null;
        decoder = window != null
                ? ValueDecoder.of(window)
                : header.isIndexed() || empty ? null : ValueDecoder.of(header.encoding(), column, cursor, buffer);
    }

    /** The most entries that one read may ask for. */
    int mostEntries() {
        return decoder == null ? BATCH_ROWS : decoder.mostValues();
    }

    /** Reads the levels of the next entries, and returns how many of them have a value. */
    int readLevels(int entries, StoredValues out) throws FileFault {
        if (repetitions != null) {
            repetitions.read(out.repetitions, entries);
        }
        int most = column.definition();
        if (definitions == null || definitions.skipRun(most, entries)) {
            return entries;
        }
        definitions.read(out.definitions, entries);
        // The bits can hold a greater level than the schema has, unless that one fills them.
        cursor.require(Integer.bitCount(most + 1) == 1 || out.definitions.countReaching(0, entries, most + 1) == 0);
        return out.definitions.countReaching(0, entries, most);
    }

    /** For a flat column: lists those of the next rows that have a value, unless all have, and returns how many. */
    int readPresentRows(int rows, int[] out) throws FileFault {
        return definitions == null || definitions.skipRun(1, rows) ? rows : definitions.listOnes(out, rows);
    }

    void readValues(int count, StoredValues out) throws FileFault {
        if (decoder == null) {
            throw cursor.damaged();
        }
        decoder.read(count, out);
    }

    void readIndexes(int count, int dictionarySize, int[] out) throws FileFault {
        if (indexes == null) {
            throw cursor.damaged();
        }
        indexes.read(out, count);
        int signs = 0;
        for (int i = 0; i < count; i++) {
            signs |= out[i] | (dictionarySize - 1 - out[i]);
        }
        cursor.require(signs >= 0);
    }

    /** Checks that the page holds no more, so that its header cannot hide rows. */
    void requireEnd() throws FileFault {
        for (HybridDecoder runs : Arrays.asList(repetitions, definitions, indexes)) {
            if (runs != null) {
                runs.requireEnd();
            }
        }
        if (decoder != null) {
            decoder.requireEnd();
        }
    }

    /** Whether what was read breaks a rule of its encoding that only query engines need. */
    boolean isIrregular() {
        return (repetitions != null && repetitions.isIrregular())
                || (definitions != null && definitions.isIrregular())
                || (indexes != null && indexes.isIrregular())
                || (decoder != null && decoder.isIrregular());
    }

    private @Nullable HybridDecoder version1Levels(int encodingNumber, int greatest) throws FileFault {
        if (greatest == 0) {
            return null;
        }
        if (encodingNumber != Encoding.RLE.getValue()) {
            throw new FileFault(
                    Code.FILE_UNSUPPORTED, "a page's levels are not in RLE, the only encoding supported for them");
        }
        return levels(cursor.slice(cursor.littleEndianInt()), greatest);
    }

    private static @Nullable HybridDecoder levels(Cursor runs, int greatest) throws FileFault {
        return greatest == 0 ? null : new HybridDecoder(runs, Integer.SIZE - Integer.numberOfLeadingZeros(greatest));
    }
}
