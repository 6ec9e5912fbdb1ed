package shardproof.workstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.workstore.SpillFile.Spilled;

class SpillFileTest {
    /** The file has no name by which a test could damage it, so the reads are misdirected. */
    @Test
    void givesBackOnlyTheWordsThatWereWritten(@TempDir Path folder) throws IOException {
        try (var file = new SpillFile(folder, 2)) {
            Spilled first = file.write(new long[] {1, -2});
            Spilled second = file.write(new long[] {3, 4});
            long[] words = new long[2];

            file.read(first, words);

            assertThat(words).containsExactly(1, -2);
            assertThatIOException()
                    .isThrownBy(() -> file.read(new Spilled(second.offset(), first.checksum()), words))
                    .withMessageContaining("other bytes");
            assertThatIOException()
                    .isThrownBy(() -> file.read(new Spilled(second.offset() + 1, second.checksum()), words))
                    .withMessageContaining("shorter");
        }
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aRefusedWriteNamesItsFolder(@TempDir Path folder) throws IOException {
        FileChannel closed = SpillFile.newChannel(folder);
        closed.close();

        assertThatIOException()
                .isThrownBy(() -> SpillFile.write(closed, ByteBuffer.allocate(1), folder))
                .withMessageStartingWith(folder + ": ");
    }
}
