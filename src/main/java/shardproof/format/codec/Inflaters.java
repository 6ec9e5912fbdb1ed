package shardproof.format.codec;

import io.airlift.compress.v3.Decompressor;
import io.airlift.compress.v3.deflate.DeflateDecompressor;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Function;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;
import shardproof.common.VectorChoice;

/** One thread's decoders of DEFLATE, and the process's choice among them. Each may decline a sound stream. */
final class Inflaters {
    enum Kind {
        PLAIN,
        LANES
    }

    /** The lanes save half a CPU second a GB and their trial takes about two, so it starts once waiting has cost as much. */
    private static final long BYTES_BEFORE_TRIAL = 4L << 30;

    /** Of stored bytes. libdeflate is faster on a smaller page. */
    private static final int LEAST_LANES_BYTES = 8 << 10;

    static final VectorChoice<Kind> CHOICE = new VectorChoice<>(
            Kind.PLAIN,
            () -> VectorTokens.suitsProcessor() ? Kind.LANES : Kind.PLAIN,
            Inflaters::sample,
            BYTES_BEFORE_TRIAL);

    private @Nullable Decompressor libdeflate;
    private @Nullable StrictInflater strict;
    private @Nullable LaneInflater lanes;

    /** Returns whether the input gives exactly {@code length} bytes. It may take a stream that zlib refuses, or throw. */
    boolean inflate(MemorySegment input, byte[] output, int offset, int length) {
        return (suitsLanes(input, length) && lanes().inflate(input, output, offset, length))
                || byLibrary(input, output, offset, length);
    }

    /** It takes no stream that zlib refuses. */
    boolean inflateStrictly(MemorySegment input, byte[] output, int offset, int length) {
        return (suitsLanes(input, length) ? lanes() : strict()).inflate(input, output, offset, length);
    }

    private boolean suitsLanes(MemorySegment input, int length) {
        if (input.byteSize() < LEAST_LANES_BYTES) {
            return false;
        }
        CHOICE.count(length);
        return CHOICE.get() == Kind.LANES && lanes().suits(input);
    }

    private boolean byLibrary(MemorySegment input, byte[] output, int offset, int length) {
        if (libdeflate == null) {
            libdeflate = DeflateDecompressor.create();
        }
        return libdeflate.decompress(input, MemorySegment.ofArray(output).asSlice(offset, length)) == length;
    }

    private StrictInflater strict() {
        if (strict == null) {
            strict = new StrictInflater();
        }
        return strict;
    }

    private LaneInflater lanes() {
        if (lanes == null) {
            lanes = new LaneInflater();
        }
        return lanes;
    }

    /**
     * Short matches and literals, as in text, with a few long and overlapping matches. A processor would learn the branches
     * of a smaller sample by heart, which flatters libdeflate.
     */
    private static Function<Kind, Object> sample() {
        Random random = new Random(0);
        byte[] content = new byte[768 << 10];
        for (int at = 0; at < content.length; ) {
            int kind = random.nextInt(500);
            int end = Math.min(content.length, at + (kind < 4 ? random.nextInt(33, 200) : random.nextInt(3, 9)));
            int distance = 1 + random.nextInt(kind < 2 ? 40 : Math.clamp(at, 1, 30_000));
            for (; at < end; at++) {
                content[at] = at < 1000 || kind > 440 ? (byte) (random.nextExponential() * 12) : content[at - distance];
            }
        }
        MemorySegment room = Arena.ofAuto().allocate(content.length);
        MemorySegment stored;
        try (Deflater zlib = new Deflater(Deflater.DEFAULT_COMPRESSION, true)) {
            zlib.setInput(content);
            zlib.finish();
            stored = room.asSlice(0, zlib.deflate(room.asByteBuffer()));
        }
        Inflaters own = new Inflaters();
        byte[] output = new byte[content.length + Codecs.SLACK_BYTES];
        return kind -> {
            Arrays.fill(output, (byte) 0);
            boolean whole = kind == Kind.LANES
                    ? own.lanes().inflate(stored, output, 0, content.length)
                    : own.byLibrary(stored, output, 0, content.length);
            return whole && Arrays.equals(output, 0, content.length, content, 0, content.length);
        };
    }
}
