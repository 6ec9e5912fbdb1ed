package shardproof.format.parquet;

import static shardproof.format.parquet.Thrift.STOP;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.codec.PageStream;

/** A page's header, and the way to its content. The numbers in the switches are the field ids of parquet.thrift. */
final class StoredPage {
    static final String WHAT = "a page";
    private static final int USUAL_HEADER_BYTES = 4 << 10;

    private int typeNumber = -1;
    private int headerId;
    private long start;
    private int storedBytes = -1;
    private boolean hasCrc;
    private int crc;
    private int encodingNumber = -1;
    private boolean compressed = true;

    /** Where the header starts. */
    final long offset;

    int contentBytes = -1;

    /** NULLs and empty lists included. */
    int values = -1;

    // Only a version 1 page has these.
    int definitionEncodingNumber = -1;
    int repetitionEncodingNumber = -1;

    // Only a version 2 page has these. Writers get its count of NULLs wrong, so the levels settle what is read.
    long nulls = -1;
    int rows;
    int repetitionBytes;
    int definitionBytes;

    private StoredPage(long offset) {
        this.offset = offset;
    }

    /** Reads the header at {@code offset}, in a column chunk that ends at {@code end}. */
    static StoredPage read(FileWindow file, long offset, long end) throws FileFault {
        int most = (int) Math.min(end - offset, Limits.PAGE_HEADER_BYTES);
        // Nothing says how long a header is, so a failure may only mean that more bytes are needed.
        for (int length = Math.min(USUAL_HEADER_BYTES, most); ; length = Math.min(length * 16, most)) {
            Cursor cursor = file.read(offset, length, "a page's header");
            StoredPage page = new StoredPage(offset);
            try {
                page.parse(new Thrift(cursor));
            } catch (FileFault e) {
                if (length == most) {
                    throw e;
                }
                continue;
            }
            page.start = offset + length - cursor.remaining();
            page.check(cursor, end);
            return page;
        }
    }

    /** Whether the header has all that query engines demand. Throws if not even the generated readers can parse it. */
    boolean isRegular(FileWindow file) throws FileFault {
        Cursor header = file.read(offset, (int) (start - offset), "a page's header");
        try {
            Grammar.PAGE_HEADER.check(new Thrift(header.copy()));
            return true;
        } catch (FileFault e) {
            Grammar.parse(header, new PageHeader());
            return false;
        }
    }

    /** Where the next page's header starts. */
    long end() {
        return start + storedBytes;
    }

    boolean is(PageType type) {
        return typeNumber == type.getValue();
    }

    /** Whether a data page holds dictionary indexes. */
    boolean isIndexed() {
        return isIndexed(encodingNumber);
    }

    static boolean isIndexed(int encodingNumber) {
        return encodingNumber == Encoding.RLE_DICTIONARY.getValue()
                || encodingNumber == Encoding.PLAIN_DICTIONARY.getValue();
    }

    Encoding encoding() throws FileFault {
        Encoding encoding = Encoding.findByValue(encodingNumber);
        if (encoding == null) {
            throw FileFault.of(Code.FILE_UNSUPPORTED, "the encoding number %d is not supported", encodingNumber);
        }
        return encoding;
    }

    /** A page with a CRC is checked before it is decoded, and so read whole. */
    boolean suitsWindow(StoredColumn column, StoredChunk chunk) throws FileFault {
        return contentBytes > PageWindow.BYTES
                && is(PageType.DATA_PAGE)
                && encodingNumber == Encoding.PLAIN.getValue()
                && column.physical() == Type.BYTE_ARRAY
                && !hasCrc
                && PageStream.suits(chunk.codec(), contentBytes);
    }

    /** {@code spare} is for the whole page, should that be needed. */
    PageWindow window(ReadContext context, CompressionCodec codec, Memory.Buffer buffer, Memory.Buffer spare)
            throws FileFault {
        return new PageWindow(
                new PageStream(context.codecs, codec, context.file.content(), start, end(), contentBytes),
                () -> content(context, codec, spare),
                buffer,
                spare);
    }

    /** Checks the CRC, if the page has one, and decompresses the page into {@code buffer}. */
    Cursor content(ReadContext context, CompressionCodec codec, Memory.Buffer buffer) throws FileFault {
        MemorySegment stored = context.file.slice(start, storedBytes);
        if (hasCrc) {
            CRC32 actual = new CRC32();
            actual.update(stored.asByteBuffer());
            if ((int) actual.getValue() != crc) {
                throw FileFault.damaged("a page fails its CRC check");
            }
        }
        byte[] content = buffer.take(contentBytes);
        int levelBytes = repetitionBytes + definitionBytes;
        if (levelBytes > 0) {
            MemorySegment.copy(stored, ValueLayout.JAVA_BYTE, 0, content, 0, levelBytes);
            stored = stored.asSlice(levelBytes);
        }
        // A version 2 page of NULLs may store nothing at all, which no codec accepts.
        CompressionCodec used = compressed && storedBytes > levelBytes ? codec : CompressionCodec.UNCOMPRESSED;
        int length = contentBytes - levelBytes;
        boolean strict = context.checksReadBack();
        if (!strict || !context.codecs.decompressStrictly(used, stored, content, levelBytes, length)) {
            if (!context.codecs.decompress(used, stored, content, levelBytes, length)) {
                throw FileFault.damaged(
                        "a page is damaged: it does not give %d bytes under the codec %s", length, used);
            }
            if (strict) {
                context.defer(FileFault.readBack(
                        "a page breaks the rules of the codec " + used + ", so query engines cannot read it"));
            }
        }
        return new Cursor(content, 0, contentBytes, WHAT);
    }

    private void parse(Thrift in) throws FileFault {
        for (int id = in.first(); id != STOP; id = in.next(id)) {
            switch (id) {
                case 1 -> typeNumber = in.i32();
                case 2 -> contentBytes = in.i32();
                case 3 -> storedBytes = in.i32();
                case 4 -> {
                    hasCrc = true;
                    crc = in.i32();
                }
                case 5, 7, 8 -> {
                    in.cursor.require(headerId == 0);
                    headerId = id;
                    if (id == 8) {
                        parseVersion2(in);
                    } else {
                        parseVersion1OrDictionary(in, id == 5);
                    }
                }
                default -> in.skip();
            }
        }
    }

    private void parseVersion1OrDictionary(Thrift in, boolean hasLevels) throws FileFault {
        for (int id = in.first(); id != STOP; id = in.next(id)) {
            if (id == 1) {
                values = in.i32();
            } else if (id == 2) {
                encodingNumber = in.i32();
            } else if (id == 3 && hasLevels) {
                definitionEncodingNumber = in.i32();
            } else if (id == 4 && hasLevels) {
                repetitionEncodingNumber = in.i32();
            } else {
                in.skip();
            }
        }
    }

    private void parseVersion2(Thrift in) throws FileFault {
        for (int id = in.first(); id != STOP; id = in.next(id)) {
            switch (id) {
                case 1 -> values = in.i32();
                case 2 -> nulls = in.numberOrZero();
                case 3 -> rows = in.i32();
                case 4 -> encodingNumber = in.i32();
                case 5 -> definitionBytes = in.i32();
                case 6 -> repetitionBytes = in.i32();
                case 7 -> compressed = in.bool();
                default -> in.skip();
            }
        }
    }

    private void check(Cursor header, long chunkEnd) throws FileFault {
        PageType type = PageType.findByValue(typeNumber);
        if (type == null || type == PageType.INDEX_PAGE) {
            throw FileFault.of(
                    Code.FILE_UNSUPPORTED, "a page is of the kind number %d, which is not supported", typeNumber);
        }
        int expectedId = type == PageType.DATA_PAGE ? 5 : type == PageType.DICTIONARY_PAGE ? 7 : 8;
        header.require(headerId == expectedId
                && (values | storedBytes | contentBytes | definitionBytes | repetitionBytes) >= 0);
        header.require((long) definitionBytes + repetitionBytes <= Math.min(storedBytes, contentBytes));
        Limits.check(WHAT, Math.max(storedBytes, contentBytes), Limits.PAGE_BYTES);
        if (end() > chunkEnd) {
            throw FileFault.damaged("a page ends after the place that the footer gives");
        }
    }
}
