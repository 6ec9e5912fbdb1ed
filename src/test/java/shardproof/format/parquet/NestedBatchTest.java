package shardproof.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.MemoryBudget;
import shardproof.format.RandomNestedFiles;
import shardproof.format.ReadOptions;
import shardproof.format.TestFile;
import shardproof.row.Column;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;

/** Holds the assembly of many values at once equal to the walk over single ones. {@code -Dreader.cases=N} runs more. */
class NestedBatchTest {
    private static final int CASES = Integer.getInteger("reader.cases", 60);

    @Test
    void aDamagedFileGivesTheSameRowsOrTheSameFault() throws FileFault {
        int disagreements = 0;
        for (int seed = 0; seed < CASES; seed++) {
            RandomNestedFiles.Written written = new RandomNestedFiles(seed, true).next(30, 1 + seed % 3);
            Random random = new Random(seed);
            List<StoredChunk> chunks = footer(written.file(), new FileWindow())
                    .rowGroups()
                    .getFirst()
                    .chunks();
            for (int mutant = 0; mutant < 100; mutant++) {
                byte[] file = written.file().clone();
                StoredChunk chunk = chunks.get(random.nextInt(chunks.size()));
                // The levels follow a page's header.
                file[(int) random.nextLong(chunk.start, Math.min(chunk.end, chunk.start + 120))] ^=
                        (byte) (1 << random.nextInt(8));
                List<String> walked = read(file, written.columns(), 0);
                assertThat(read(file, written.columns(), BATCH_ROWS))
                        .as("seed %d, mutant %d", seed, mutant)
                        .isEqualTo(walked);
                disagreements += walked.toString().contains("levels disagree") ? 1 : 0;
            }
        }
        assertThat(disagreements).isGreaterThan(CASES);
    }

    /** The values of the first row group's nested columns, or else the fault. */
    private static List<String> read(byte[] file, List<Column> columns, int mostAtOnce) {
        List<String> values = new ArrayList<>();
        try (ReadContext context = new ReadContext(MemoryBudget.PROCESS)) {
            Footer footer = footer(file, context.file);
            Footer.RowGroup group = footer.rowGroups().getFirst();
            for (ColumnPlan plan :
                    new ColumnPlanner(footer.schema(), footer.writer(), ReadOptions.PLAIN, Set.of()).plan(columns)) {
                if (plan instanceof ColumnPlan.Nested nested) {
                    var reader = new NestedColumnReader(context, mostAtOnce);
                    reader.open(nested, footer, group, 0);
                    var vector = new ColumnVector(nested.root().column().type(), BATCH_ROWS);
                    var entries = new ColumnVector(vector.type(), BATCH_ROWS);
                    for (long left = group.rows(); left > 0; left -= vector.size()) {
                        reader.values(reader.available(), entries).expand(vector);
                        values.add(hex(vector));
                    }
                    reader.finish(new SharedFile.Rows(0, 0, group.rows(), null), true);
                }
            }
        } catch (FileFault e) {
            return List.of(e.code() + ": " + e.getMessage());
        }
        return values;
    }

    private static Footer footer(byte[] file, FileWindow window) throws FileFault {
        window.open(FileContent.of(TestFile.segment(file)));
        return Footer.read(window, new Schemas());
    }

    private static String hex(ColumnVector vector) {
        Encoder encoder = new Encoder();
        for (int row = 0; row < vector.size(); row++) {
            vector.encode(row, encoder);
        }
        return HexFormat.of().formatHex(encoder.toByteArray());
    }
}
