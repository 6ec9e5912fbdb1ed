package shardproof.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import shardproof.common.Sha256;

class SplitDetailsTest {
    /** Two of them begin with the same byte, so that a shared prefix can end within a character. */
    private static final List<String> PARTS = List.of("", "head", "é", "è", "😀");

    @Test
    void textsSurviveSharingPackingAndMixingWithThoseOfOtherBlocks() {
        var random = new Random(1);
        List<String> texts = new ArrayList<>();
        List<SplitDetails> held = new ArrayList<>();
        for (int round = 0; round < 60; round++) {
            List<SplitDetails> block = new ArrayList<>();
            for (int count = random.nextInt(1, 6); count > 0; count--) {
                texts.add(String.join(
                        "", random.ints(3, 0, PARTS.size()).mapToObj(PARTS::get).toList()));
                var own = SplitDetails.of(texts.getLast());
                block.add(block.isEmpty() ? own : own.beside(block.getLast()));
            }
            held.addAll(random.nextBoolean() ? block : repack(block));
            Collections.shuffle(texts, new Random(round));
            Collections.shuffle(held, new Random(round));
            held = repack(held);

            assertThat(held).map(SplitDetails::toString).isEqualTo(texts);
            assertThat(held)
                    .map(SplitDetails::sha256)
                    .isEqualTo(texts.stream().map(Sha256::hex).toList());
            assertThat(held).isEqualTo(texts.stream().map(SplitDetails::of).toList());
        }
    }

    @Test
    void storedBlocksAreReadWithAndWithoutSharedPrefixes() {
        byte[] stored =
                HexFormat.of().parseHex("00000002" + "6162" + "ffffffff" + "00000001" + "63" + "00000001" + "64");

        assertThat(SplitDetails.unpack(stored)).map(SplitDetails::toString).containsExactly("ab", "ac", "d");
    }

    private static List<SplitDetails> repack(List<SplitDetails> texts) {
        ByteBuffer packed = SplitDetails.pack(texts);
        byte[] bytes = new byte[packed.remaining()];
        packed.get(bytes);
        return SplitDetails.unpack(bytes);
    }
}
