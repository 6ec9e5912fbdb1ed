package shardproof.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import shardproof.common.VectorChoice;
import shardproof.row.ColumnVector;

class UnpackerTest {
    @Test
    void everyKernelGivesEachNumbersBitsAndStaysWithinTheSlack() {
        VectorChoice.loadModule();
        List<Unpacker> kernels = List.of(Unpacker.PLAIN, new VectorUnpacker());
        Random random = new Random(1);
        for (int width = 0; width <= Integer.SIZE; width++) {
            for (int firstBit = 0; firstBit < 2 * Byte.SIZE; firstBit++) {
                int from = random.nextInt(5);
                int count = random.nextInt(1, 50);
                byte[] bytes = new byte[Math.ceilDiv(firstBit + count * width, Byte.SIZE) + ColumnVector.SLACK_BYTES];
                random.nextBytes(bytes);
                int[] due = new int[from + count];
                BitSet bits = BitSet.valueOf(bytes);
                for (int bit = 0; bit < count * width; bit++) {
                    due[from + bit / width] |= bits.get(firstBit + bit) ? 1 << (bit % width) : 0;
                }
                for (Unpacker kernel : kernels) {
                    int[] out = new int[due.length + Unpacker.SLACK_VALUES];
                    kernel.unpack(bytes, firstBit, width, out, from, due.length);
                    assertThat(Arrays.copyOf(out, due.length))
                            .as("%d bits from bit %d", width, firstBit)
                            .isEqualTo(due);
                }
            }
        }
    }
}
