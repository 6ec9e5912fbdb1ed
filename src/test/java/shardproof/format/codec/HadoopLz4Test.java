package shardproof.format.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.HexFormat;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HadoopLz4Test {
    /** A block of four bytes, in two pieces of two literals each. */
    private static final String BLOCK = "00000004" + "00000003206162" + "00000003206364";

    @ParameterizedTest
    @CsvSource({"'', true", "00000000, true", "000000, false", "00000001, false", "000000021061, false"})
    void aPageMayEndWithAnEmptyBlock(String end, boolean sound) {
        byte[] page = new byte[4];
        try (Codecs codecs = new Codecs()) {
            MemorySegment stored = MemorySegment.ofArray(HexFormat.of().parseHex(BLOCK + end));
            assertThat(codecs.decompress(CompressionCodec.LZ4, stored, page, 0, 4)
                            && new String(page, UTF_8).equals("abcd"))
                    .isEqualTo(sound);
        }
    }

    @Test
    void aBareBlockIsReadButIsNotFitForEngines() {
        byte[] page = new byte[4];
        try (Codecs codecs = new Codecs()) {
            MemorySegment bare = MemorySegment.ofArray(HexFormat.of().parseHex("4061626364"));
            assertThat(codecs.decompress(CompressionCodec.LZ4, bare, page, 0, 4))
                    .isTrue();
            assertThat(codecs.decompressStrictly(CompressionCodec.LZ4, bare, page, 0, 4))
                    .isFalse();
            MemorySegment framed = MemorySegment.ofArray(HexFormat.of().parseHex(BLOCK));
            assertThat(codecs.decompressStrictly(CompressionCodec.LZ4, framed, page, 0, 4))
                    .isTrue();
        }
    }
}
