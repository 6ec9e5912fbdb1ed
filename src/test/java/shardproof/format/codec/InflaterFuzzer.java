package shardproof.format.codec;

import static com.google.common.base.Verify.verify;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;
import shardproof.common.VectorChoice;

/**
 * Jazzer's target, run by scripts/fuzz-reader: the lanes take the streams that the plain decoder takes, and only with the
 * bytes that zlib gives. The reader's own inputs are too small for the lanes.
 */
public final class InflaterFuzzer {
    private static final byte[] DUE = new byte[8 << 20];
    private static final byte[] GIVEN = new byte[DUE.length + Codecs.SLACK_BYTES];
    private static final StrictInflater PLAIN = new StrictInflater();
    private static @Nullable LaneInflater lanes;

    private InflaterFuzzer() {}

    /** Writes the first inputs to the folder that is named. */
    static void main(String[] arguments) throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            Files.write(Path.of(arguments[0], "seed-" + seed), new RandomDeflate(new Random(seed), 3000).stream());
        }
    }

    public static void fuzzerTestOneInput(byte[] bytes) {
        if (lanes == null) {
            VectorChoice.loadModule();
            lanes = new LaneInflater();
        }
        try (Inflater zlib = new Inflater(true)) {
            zlib.setInput(bytes);
            boolean sound;
            try {
                zlib.inflate(DUE);
                sound = zlib.finished();
            } catch (DataFormatException e) {
                sound = false;
            }
            // The decoders are told what zlib found, so that a changed length does not end them early.
            int length = (int) zlib.getBytesWritten();
            MemorySegment stream = MemorySegment.ofArray(bytes).asSlice(0, sound ? zlib.getBytesRead() : bytes.length);
            boolean taken = lanes.inflate(stream, GIVEN, 0, length);
            verify(!taken || (sound && Arrays.equals(GIVEN, 0, length, DUE, 0, length)), "zlib disagrees");
            verify(taken == PLAIN.inflate(stream, GIVEN, 0, length), "the plain decoder disagrees");
        }
    }
}
