package shardproof.format.parquet;

import static shardproof.format.parquet.Thrift.STOP;

import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;

/**
 * The pages of one leaf in one row group, as the footer describes them. The numbers in the switches are the field ids of
 * parquet.thrift.
 */
final class StoredChunk {
    static final String ENCRYPTED = "the file is encrypted, and Parquet encryption is not supported";

    final int leaf;
    long start = -1;
    long end;

    /** NULLs and empty lists included. */
    long values = -1;

    // What engines skip rows by. Only the read-back checks look at these. An offset of 0 stands for none.
    @Nullable
    Thrift statistics;

    @Nullable
    Thrift sortingColumns;

    @Nullable
    Thrift sizeStatistics;

    long dictionaryStart;
    long bloomFilterStart;
    int bloomFilterBytes;
    long columnIndexStart;
    int columnIndexBytes;
    long offsetIndexStart;
    int offsetIndexBytes;

    private @Nullable Thrift encodings;
    private @Nullable Thrift encodingStats;
    private int codecNumber = -1;

    private StoredChunk(int leaf) {
        this.leaf = leaf;
    }

    static StoredChunk read(Thrift in, Schema schema, int leaf, long pagesEnd) throws FileFault {
        StoredChunk chunk = new StoredChunk(leaf);
        for (int id = in.first(); id != STOP; id = in.next(id)) {
            switch (id) {
                case 1 -> {
                    if (in.binary().remaining() > 0) {
                        throw new FileFault(Code.FILE_UNSUPPORTED, "its values lie in another file");
                    }
                }
                case 3 -> chunk.readMetadata(in, schema, pagesEnd);
                case 4 -> chunk.offsetIndexStart = in.numberOrZero();
                case 5 -> chunk.offsetIndexBytes = (int) in.numberOrZero();
                case 6 -> chunk.columnIndexStart = in.numberOrZero();
                case 7 -> chunk.columnIndexBytes = (int) in.numberOrZero();
                case 8, 9 -> throw new FileFault(Code.FILE_UNSUPPORTED, ENCRYPTED);
                default -> in.skip();
            }
        }
        in.cursor.require(chunk.start >= 0 && chunk.values >= 0);
        return chunk;
    }

    CompressionCodec codec() throws FileFault {
        CompressionCodec codec = CompressionCodec.findByValue(codecNumber);
        if (codec == null || codec == CompressionCodec.LZO) {
            throw FileFault.of(
                    Code.FILE_UNSUPPORTED,
                    "the codec %s is not supported",
                    codec == null ? "number " + codecNumber : codec);
        }
        return codec;
    }

    boolean isCompressedWith(CompressionCodec codec) {
        return codecNumber == codec.getValue();
    }

    /** The bytes of the file that the footer accounts for by this chunk. */
    long listedBytes() {
        return end - start + bloomFilterBytes + columnIndexBytes + offsetIndexBytes;
    }

    /** Whether the footer says that every data page holds dictionary indexes. parquet-java then skips by the dictionary. */
    boolean claimsOnlyDictionary() throws FileFault {
        boolean indexed = false;
        boolean other = false;
        if (encodingStats != null) {
            Thrift in = encodingStats.copy();
            for (int left = in.list(Thrift.STRUCT); left > 0; left--) {
                boolean data = false;
                for (int id = in.first(); id != STOP; id = in.next(id)) {
                    if (id == 1) {
                        data = in.i32() != PageType.DICTIONARY_PAGE.getValue();
                    } else if (id == 2 && data) {
                        boolean indexes = StoredPage.isIndexed(in.i32());
                        indexed |= indexes;
                        other |= !indexes;
                    } else {
                        in.skip();
                    }
                }
            }
        } else if (encodings != null) {
            // This list mixes the encodings of all pages and of their levels, and tells only for the old dictionary
            // one.
            Thrift in = encodings.copy();
            for (int left = in.list(Thrift.I32); left > 0; left--) {
                Encoding encoding = Encoding.findByValue(in.i32());
                indexed |= encoding == Encoding.PLAIN_DICTIONARY;
                other |= encoding != Encoding.PLAIN_DICTIONARY
                        && encoding != Encoding.RLE
                        && encoding != Encoding.BIT_PACKED;
            }
        }
        return indexed && !other;
    }

    private void readMetadata(Thrift in, Schema schema, long pagesEnd) throws FileFault {
        int type = -1;
        boolean named = false;
        long length = -1;
        long dataStart = -1;
        for (int id = in.first(); id != STOP; id = in.next(id)) {
            switch (id) {
                case 1 -> type = in.i32();
                case 2 -> encodings = in.later();
                case 3 -> named = schema.isPathOf(leaf, in);
                case 4 -> codecNumber = in.i32();
                case 5 -> values = in.i64();
                case 7 -> length = in.i64();
                case 9 -> dataStart = in.i64();
                case 11 -> dictionaryStart = in.i64();
                case 12 -> statistics = in.later();
                case 13 -> encodingStats = in.later();
                case 14 -> bloomFilterStart = in.numberOrZero();
                case 15 -> bloomFilterBytes = (int) in.numberOrZero();
                case 16 -> sizeStatistics = in.later();
                default -> in.skip();
            }
        }
        if (!named || type != schema.leaves().get(leaf).physical().getValue()) {
            throw FileFault.damaged("a row group does not match the schema");
        }
        // Writers put 0 for an offset that they do not have.
        boolean dictionaryFirst = dictionaryStart > 0 && (dictionaryStart < dataStart || dataStart == 0);
        start = dictionaryFirst ? dictionaryStart : dataStart;
        if (start < 0 || length < 0 || length > pagesEnd - start) {
            throw FileFault.damaged("the footer places its pages outside the file");
        }
        end = start + length;
    }
}
