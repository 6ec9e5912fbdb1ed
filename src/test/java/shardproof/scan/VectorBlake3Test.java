package shardproof.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Random;
import org.apache.commons.codec.digest.Blake3;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.VectorChoice;

class VectorBlake3Test {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1024, 1025, 40_000, 524_288, 1_100_000})
    void itEqualsCommonsCodec(int size) {
        VectorChoice.loadModule();
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        VectorBlake3 kernel = new VectorBlake3();
        for (int at = 0; at == 0 || at < size; at += VectorBlake3.STEP_BYTES) {
            int length = Math.min(VectorBlake3.STEP_BYTES, size - at);
            kernel.update(MemorySegment.ofArray(bytes).asSlice(at, length), at + length == size);
        }
        assertThat(kernel.digest()).isEqualTo(Blake3.hash(bytes));
    }
}
