package shardproof.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import shardproof.common.VectorChoice;

class CopiesTest {
    @Test
    void theVectorKernelWritesEachPayloadAndNoOtherByte() {
        VectorChoice.loadModule();
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            int first = random.nextInt(3);
            int count = random.nextInt(20);
            int[] lengths =
                    random.ints(first + count, 0, 2 << random.nextInt(7)).toArray();
            int[] offsets = new int[lengths.length];
            int[] places = new int[count];
            byte[] data = new byte[200 + ColumnVector.SLACK_BYTES];
            int end = 0;
            for (int i = 0; i < count; i++) {
                offsets[first + i] = random.nextBoolean() ? 200 - lengths[first + i] : random.nextInt(70);
                places[i] = end + (random.nextBoolean() ? 0 : random.nextInt(80));
                end = places[i] + Encoding.HEADER_BYTES + lengths[first + i];
            }
            byte[] due = new byte[end + ColumnVector.SLACK_BYTES];
            random.nextBytes(data);
            random.nextBytes(due);
            byte[] given = due.clone();

            Copies.PLAIN.copy(data, offsets, lengths, first, count, places, due);
            new VectorCopies().copy(data, offsets, lengths, first, count, places, given);

            assertThat(given).as("round %d", round).isEqualTo(due);
        }
    }
}
