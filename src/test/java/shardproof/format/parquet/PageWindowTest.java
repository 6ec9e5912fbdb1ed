package shardproof.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.MemoryBudget;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.format.codec.PageStream;

class PageWindowTest {

    /** In the spare array, another column could overwrite them. */
    @ParameterizedTest
    @CsvSource({"1000000, true", "4000000, false"})
    void levelsAreTakenOnlyIfTheyFitTheFirstArray(int levelBytes, boolean taken) throws FileFault {
        byte[] page = new byte[20 << 20];
        LittleEndian.setInt(page, 0, levelBytes);
        try (var context = new ReadContext(MemoryBudget.PROCESS)) {
            context.file.open(FileContent.of(new TestFile(TestColumn.text("body", "a", null)).segment()));
            StoredColumn optional =
                    Footer.read(context.file, new Schemas()).writer().leaves().getFirst();
            var stream = new PageStream(
                    context.codecs,
                    CompressionCodec.UNCOMPRESSED,
                    FileContent.of(MemorySegment.ofArray(page)),
                    0,
                    page.length,
                    page.length);
            try (var window = new PageWindow(
                    stream,
                    () -> new Cursor(page, 0, page.length, "a page"),
                    context.memory.new Buffer(),
                    context.memory.new Buffer())) {
                assertThat(window.passLevels(optional)).isEqualTo(taken);
            }
        }
    }
}
