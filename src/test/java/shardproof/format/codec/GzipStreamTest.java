package shardproof.format.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.junit.jupiter.api.Test;
import shardproof.format.FileContent;

class GzipStreamTest {
    private final GzipStream stream = new GzipStream();

    @Test
    void itReadsOrdinaryFilesWholeAndGivesOnlyTrueTextOfCutOnes() throws IOException {
        for (int seed = 0; seed < Integer.getInteger("reader.cases", 40); seed++) {
            Random random = new Random(seed);
            var text = new ByteArrayOutputStream();
            var file = new ByteArrayOutputStream();
            for (int members = random.nextInt(1, 4); members > 0; members--) {
                byte[] content = content(random);
                var parameters = new GzipParameters();
                parameters.setCompressionLevel(random.nextInt(7));
                parameters.setFileName(random.nextBoolean() ? "part.csv" : null);
                try (var gzip = new GzipCompressorOutputStream(file, parameters)) {
                    gzip.write(content);
                }
                text.write(content);
            }

            var read = new ByteArrayOutputStream();
            assertThat(read(file.toByteArray(), read)).as("seed %d", seed).isEqualTo(GzipStream.ENDED);
            assertThat(Arrays.mismatch(read.toByteArray(), text.toByteArray()))
                    .as("seed %d", seed)
                    .isEqualTo(-1);

            read.reset();
            assertThat(read(Arrays.copyOf(file.toByteArray(), random.nextInt(1, file.size())), read))
                    .as("seed %d", seed)
                    .isEqualTo(GzipStream.GAVE_UP);
            assertThat(Arrays.mismatch(read.toByteArray(), text.toByteArray()))
                    .as("seed %d", seed)
                    .isIn(read.size(), -1);
        }
    }

    private int read(byte[] file, ByteArrayOutputStream out) {
        stream.open(FileContent.of(MemorySegment.ofArray(file)), 0);
        byte[] piece = new byte[50_000];
        int length;
        while ((length = stream.read(piece, 0, piece.length)) > 0) {
            out.write(piece, 0, length);
        }
        return length;
    }

    /** Runs of noise, of few letters, of one byte, and of earlier text from up to a whole window back. */
    private static byte[] content(Random random) {
        byte[] content = new byte[random.nextInt(1 << random.nextInt(8, 23))];
        for (int at = 0; at < content.length; ) {
            int kind = random.nextInt(4);
            int distance = 1 + random.nextInt(Math.clamp(at, 1, 1 << 15));
            for (int end = Math.min(content.length, at + random.nextInt(1 << random.nextInt(4, 21))); at < end; at++) {
                content[at] = (byte)
                        (kind == 0 || at == 0
                                ? random.nextInt()
                                : kind == 1 ? random.nextInt(9) : kind == 2 ? 0 : content[Math.max(0, at - distance)]);
            }
        }
        return content;
    }
}
