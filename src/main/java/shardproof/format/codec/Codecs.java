package shardproof.format.codec;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import com.aayushatharva.brotli4j.Brotli4jLoader;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.airlift.compress.v3.Decompressor;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;
import org.jspecify.annotations.Nullable;

/** One thread's decompressors. Each is made at its first page, since that loads a native library, and then kept. */
public final class Codecs implements AutoCloseable {
    /** An output array has this much room after the page, which a decoder may overwrite. */
    public static final int SLACK_BYTES = Snappy.STAGE_BYTES + 2 * Snappy.ELEMENT_BYTES;

    private static final ValueLayout.OfInt LITTLE_INT = JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt BIG_INT = JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    /** A gzip member's first four bytes, little-endian, when its header has no optional part. */
    private static final int BARE_GZIP = 0x0008_8b1f;

    private static final int ZSTD_WINDOW_OF_128_MIB = 17 << 3;

    private static final int GZIP_HEADER_BYTES = 10;
    private static final int GZIP_TRAILER_BYTES = 8;

    private final Inflaters inflaters = new Inflaters();
    private @Nullable ZstdDecompressCtx zstd;
    private @Nullable Decompressor lz4;
    private Supplier<Snappy> snappyKind = SnappyDecoders.CHOICE.get();
    private Snappy snappy = snappyKind.get();

    /** Returns whether the input gives exactly {@code length} bytes. If not, it is damaged. */
    public boolean decompress(CompressionCodec codec, MemorySegment in, byte[] output, int offset, int length) {
        MemorySegment out = MemorySegment.ofArray(output).asSlice(offset, length);
        try {
            return switch (codec) {
                case UNCOMPRESSED -> copy(in, out);
                case ZSTD -> zstd(in, output, offset, length) == length;
                case GZIP ->
                    gzipMember(in, out, body -> inflaters.inflate(body, output, offset, length))
                            || gzip(in, output, offset, length);
                case SNAPPY -> snappy().decompress(in, output, offset, length);
                case LZ4_RAW -> lz4().decompress(in, out) == length;
                // This codec is Hadoop's framing to parquet-java, and a bare block to old versions of Arrow.
                case LZ4 -> hadoopLz4(in, out) || lz4().decompress(in, out) == length;
                case BROTLI ->
                    nativeBrotli(in, output, offset, length)
                            || drain(new BrotliInputStream(stream(in)), output, offset, length);
                case LZO -> false;
            };
        } catch (IOException | RuntimeException e) {
            // Each library reports damage with exceptions of its own.
            return false;
        }
    }

    /** As {@link #decompress}, but it also refuses what only the decoders of query engines do. */
    public boolean decompressStrictly(CompressionCodec codec, MemorySegment in, byte[] output, int offset, int length) {
        try {
            return switch (codec) {
                case GZIP -> strictGzip(in, output, offset, length) || bareMembers(in, output, offset, length);
                case BROTLI ->
                    Brotli4jLoader.isAvailable()
                            ? nativeBrotli(in, output, offset, length)
                            : decompress(codec, in, output, offset, length);
                case LZ4 -> hadoopLz4(in, MemorySegment.ofArray(output).asSlice(offset, length));
                case ZSTD -> hasUsualWindow(in) && decompress(codec, in, output, offset, length);
                default -> decompress(codec, in, output, offset, length);
            };
        } catch (RuntimeException e) {
            return false;
        }
    }

    @Override
    public void close() {
        if (zstd != null) {
            zstd.close();
        }
    }

    private static boolean copy(MemorySegment in, MemorySegment out) {
        out.copyFrom(in);
        return in.byteSize() == out.byteSize();
    }

    private static boolean gzip(MemorySegment in, byte[] output, int offset, int length) throws IOException {
        return drain(new GZIPInputStream(stream(in), (int) Math.min(in.byteSize(), 1 << 16)), output, offset, length);
    }

    /** The JDK's gzip stream ignores whatever follows the last member, and takes headers that DuckDB does not. */
    private static boolean bareMembers(MemorySegment stored, byte[] output, int offset, int length) {
        ByteBuffer in = ByteBuffer.wrap(stored.toArray(JAVA_BYTE)).order(ByteOrder.LITTLE_ENDIAN);
        int done = 0;
        try (Inflater zlib = new Inflater(true)) {
            do {
                if (in.getInt() != BARE_GZIP) {
                    return false;
                }
                zlib.reset();
                zlib.setInput(in.position(in.position() + GZIP_HEADER_BYTES - Integer.BYTES));
                // One byte of the slack lets zlib reach the member's end.
                int bytes = zlib.inflate(output, offset + done, length - done + 1);
                CRC32 crc = new CRC32();
                crc.update(output, offset + done, bytes);
                done += bytes;
                if (!zlib.finished() || in.getInt() != (int) crc.getValue() || in.getInt() != bytes) {
                    return false;
                }
            } while (in.hasRemaining());
            return done == length;
        } catch (DataFormatException e) {
            return false;
        }
    }

    /** A streaming decoder refuses a frame that asks for a window of over 128 MiB. */
    private static boolean hasUsualWindow(MemorySegment frame) {
        boolean singleSegment = (frame.get(JAVA_BYTE, Integer.BYTES) & 0x20) != 0;
        return singleSegment || Byte.toUnsignedInt(frame.get(JAVA_BYTE, Integer.BYTES + 1)) <= ZSTD_WINDOW_OF_128_MIB;
    }

    private int zstd(MemorySegment in, byte[] output, int offset, int length) {
        zstd = Objects.requireNonNullElseGet(zstd, ZstdDecompressCtx::new);
        int stored = (int) in.byteSize();
        return in.isNative()
                ? zstd.decompressDirectByteBufferToByteArray(output, offset, length, in.asByteBuffer(), 0, stored)
                : zstd.decompressByteArray(output, offset, length, in.toArray(JAVA_BYTE), 0, stored);
    }

    Snappy snappy() {
        SnappyDecoders.CHOICE.count(snappy.takeWork());
        if (!snappyKind.equals(SnappyDecoders.CHOICE.get())) {
            snappyKind = SnappyDecoders.CHOICE.get();
            snappy = snappyKind.get();
        }
        return snappy;
    }

    private Decompressor lz4() {
        lz4 = Objects.requireNonNullElseGet(lz4, Lz4Decompressor::create);
        return lz4;
    }

    /** The decoder in Java is far slower, but runs on any platform. */
    private static boolean nativeBrotli(MemorySegment in, byte[] output, int offset, int length) {
        try {
            return Brotli4jLoader.isAvailable()
                    && drain(
                            new com.aayushatharva.brotli4j.decoder.BrotliInputStream(stream(in), (int) in.byteSize()),
                            output,
                            offset,
                            length);
        } catch (IOException e) {
            return false;
        }
    }

    private boolean strictGzip(MemorySegment in, byte[] output, int offset, int length) {
        return gzipMember(
                in,
                MemorySegment.ofArray(output).asSlice(offset, length),
                body -> inflaters.inflateStrictly(body, output, offset, length));
    }

    /** The usual page is one member with a bare header, for which there are faster decoders than the JDK's zlib. */
    private static boolean gzipMember(MemorySegment in, MemorySegment out, Predicate<MemorySegment> inflate) {
        long trailer = in.byteSize() - GZIP_TRAILER_BYTES;
        if (trailer < GZIP_HEADER_BYTES
                || in.get(LITTLE_INT, 0) != BARE_GZIP
                || in.get(LITTLE_INT, trailer + Integer.BYTES) != out.byteSize()) {
            return false;
        }
        if (!inflate.test(in.asSlice(GZIP_HEADER_BYTES, trailer - GZIP_HEADER_BYTES))) {
            return false;
        }
        CRC32 crc = new CRC32();
        crc.update(out.asByteBuffer());
        return (int) crc.getValue() == in.get(LITTLE_INT, trailer);
    }

    /** Blocks, each with its size and then one or more compressed pieces with theirs. */
    private boolean hadoopLz4(MemorySegment input, MemorySegment output) {
        MemorySegment in = input;
        MemorySegment out = output;
        try {
            while (in.byteSize() > 0) {
                MemorySegment block = out.asSlice(0, in.get(BIG_INT, 0));
                in = in.asSlice(Integer.BYTES);
                out = out.asSlice(block.byteSize());
                while (block.byteSize() > 0 || (out.byteSize() == 0 && in.byteSize() > 0)) {
                    MemorySegment piece = in.asSlice(Integer.BYTES, in.get(BIG_INT, 0));
                    in = in.asSlice(Integer.BYTES + piece.byteSize());
                    // After a large write, Hadoop ends with an empty block, which reads as a piece without bytes.
                    if (piece.byteSize() > 0 || block.byteSize() > 0) {
                        block = block.asSlice(lz4().decompress(piece, block));
                    }
                }
            }
            return out.byteSize() == 0;
        } catch (RuntimeException e) {
            return false;
        }
    }

    private static InputStream stream(MemorySegment in) {
        return new ByteArrayInputStream(in.toArray(JAVA_BYTE));
    }

    private static boolean drain(InputStream stream, byte[] output, int offset, int length) throws IOException {
        try (stream) {
            return stream.readNBytes(output, offset, length) == length && stream.read() < 0;
        }
    }
}
