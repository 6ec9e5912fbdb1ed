package shardproof.generate;

import com.github.luben.zstd.ZstdCompressCtx;
import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.deflate.DeflateCompressor;
import io.airlift.compress.v3.lz4.Lz4Compressor;
import io.airlift.compress.v3.snappy.SnappyCompressor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Compresses one thread's pages. Parquet's own codecs need Hadoop's runtime, and set up a new context for each page. */
public final class PageCompressor implements BytesInputCompressor {
    private static final byte[] GZIP_HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, (byte) 0xff};
    private static final int GZIP_LEVEL = 3;

    private final FileLayout.Codec codec;
    private final ZstdCompressCtx zstd = new ZstdCompressCtx();
    private final Compressor deflate = DeflateCompressor.create(GZIP_LEVEL);
    private final Compressor snappy = SnappyCompressor.create();
    private final Compressor lz4 = Lz4Compressor.create();

    public PageCompressor(FileLayout.Codec codec) {
        this.codec = codec;
    }

    @Override
    public BytesInput compress(BytesInput page) throws IOException {
        ByteArrayOutputStream plain = new ByteArrayOutputStream(Math.toIntExact(page.size()));
        page.writeAllTo(plain);
        byte[] bytes = plain.toByteArray();
        return switch (codec) {
            case NONE -> BytesInput.from(bytes);
            case SNAPPY -> compress(snappy, bytes);
            case LZ4 -> compress(lz4, bytes);
            case ZSTD -> BytesInput.from(zstd.compress(bytes));
            case GZIP -> BytesInput.concat(BytesInput.from(GZIP_HEADER), compress(deflate, bytes), gzipTrailer(bytes));
        };
    }

    private static BytesInput compress(Compressor compressor, byte[] bytes) {
        byte[] compressed = new byte[compressor.maxCompressedLength(bytes.length)];
        return BytesInput.from(
                compressed, 0, compressor.compress(bytes, 0, bytes.length, compressed, 0, compressed.length));
    }

    private static BytesInput gzipTrailer(byte[] bytes) {
        CRC32 checksum = new CRC32();
        checksum.update(bytes);
        ByteBuffer trailer = ByteBuffer.allocate(2 * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        return BytesInput.from(
                trailer.putInt((int) checksum.getValue()).putInt(bytes.length).array());
    }

    @Override
    public CompressionCodecName getCodecName() {
        return switch (codec) {
            case NONE -> CompressionCodecName.UNCOMPRESSED;
            case SNAPPY -> CompressionCodecName.SNAPPY;
            case LZ4 -> CompressionCodecName.LZ4_RAW;
            case ZSTD -> CompressionCodecName.ZSTD;
            case GZIP -> CompressionCodecName.GZIP;
        };
    }

    @Override
    public void release() {
        zstd.close();
    }
}
