package shardproof.format;

import static org.apache.parquet.format.CompressionCodec.SNAPPY;
import static org.apache.parquet.format.CompressionCodec.UNCOMPRESSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import shardproof.row.Column;

/** A second read gives exactly the chosen rows, and touches as little else as it promises. */
class ReadAgainTest {
    private static final Object[] NUMBERS = LongStream.range(0, 300).boxed().toArray();

    @Test
    void theChosenRowsAreThoseOfAWholeRead() throws Exception {
        for (int seed = 0; seed < 60; seed++) {
            MemorySegment file = seed % 3 == 0
                    ? TestFile.segment(new RandomNestedFiles(seed, true)
                            .next(2500, 1 + seed % 2)
                            .file())
                    : new RandomFiles(seed)
                            .next(5000, 6, List.of(UNCOMPRESSED, SNAPPY))
                            .segment();
            List<List<String>> all = Tables.read(file);
            Random random = new Random(seed);
            int rarity = 1 << random.nextInt(11);
            List<Integer> chosen = IntStream.range(0, all.size())
                    .filter(_ -> random.nextInt(rarity) == 0)
                    .boxed()
                    .toList();
            int key = random.nextInt(all.isEmpty() ? 1 : all.getFirst().size());
            assertThat(Tables.readAgain(FileContent.of(file), Tables.columns(file), key, chosen::contains))
                    .as("seed %d", seed)
                    .isEqualTo(chosen.stream().map(all::get).toList());
        }
    }

    @Test
    void aPageWithoutAChosenRowIsNotDecompressed() throws Exception {
        int[] pages = {0};
        MemorySegment file = new TestFile(
                        TestColumn.longs("id", NUMBERS).paged(300, false),
                        TestColumn.longs("other", NUMBERS).paged(100, false).compressed(SNAPPY))
                .editCompressed(page -> pages[0]++ == 2 ? new byte[page.length] : page)
                .segment();
        List<Column> columns = Tables.columns(file);
        assertThat(Tables.readAgain(FileContent.of(file), columns, 0, row -> row == 99 || row == 200))
                .hasSize(2);
        assertThatThrownBy(() -> Tables.readAgain(FileContent.of(file), columns, 0, row -> row == 100))
                .isInstanceOf(FileFault.class);
    }

    @Test
    void aRowGroupWithoutAChosenRowOpensOnlyItsKey() throws Exception {
        int[] pages = {0};
        MemorySegment file = new TestFile(TestColumn.longs("other", NUMBERS), TestColumn.longs("id", NUMBERS))
                .editHeaders(
                        header -> header.setCompressed_page_size(pages[0]++ == 0 ? -1 : header.compressed_page_size))
                .segment();
        List<Column> columns = Tables.columns(file);
        assertThat(Tables.readAgain(FileContent.of(file), columns, 1, _ -> false))
                .isEmpty();
        assertThatThrownBy(() -> Tables.readAgain(FileContent.of(file), columns, 1, row -> row == 7))
                .isInstanceOf(FileFault.class);
    }
}
