package shardproof.worker.read;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.BlockChecksums.BLOCK_BYTES;

import java.lang.foreign.MemorySegment;
import java.util.Random;
import org.junit.jupiter.api.Test;
import shardproof.common.Sha256;
import shardproof.reconcile.BlockChecksums;

class FileChecksumsTest {
    private final Random random = new Random(1);

    @Test
    void aFileInTwoPartsHasTheChecksumsOfTheWhole() {
        for (int round = 0; round < 1000; round++) {
            MemorySegment file = anyFile();
            long cut = random.nextLong(file.byteSize() / BLOCK_BYTES + 1) * BLOCK_BYTES;
            FileChecksums sums = new FileChecksums(file.byteSize());

            sums.add(file.asSlice(0, cut));
            sums.add(file.asSlice(cut));

            assertThat(sums.sha256()).isEqualTo(Sha256.hex(file));
            assertThat(sums.blocks()).isEqualTo(BlockChecksums.of(file));
        }
    }

    private MemorySegment anyFile() {
        int unit = 1 << random.nextInt(15);
        byte[] bytes = new byte[Math.max(0, random.nextInt(5 * BLOCK_BYTES) / unit * unit + random.nextInt(-1, 2))];
        random.nextBytes(bytes);
        return MemorySegment.ofArray(bytes);
    }
}
