package shardproof.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.scan.RowBatch.BUCKETS;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.reconcile.Rows.One;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.PackedKey;
import shardproof.row.Values;
import shardproof.workstore.MemoryStore;
import shardproof.workstore.Scratch;

class FullJoinTest {
    private static final List<Column> KEY = List.of(new Column("id", ColumnType.STRING));

    private final Scratch scratch = new Scratch(new MemoryStore(), "/store/", "job");
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Join.Input> inputs = new ArrayList<>();
    private long bytes;

    @ParameterizedTest
    @CsvSource({"67108864, 67108864, 1", "2000000, 67108864, 1", "200000, 3000000, 1", "2000000, 1000000, 50000"})
    void eachOffendingKeyComesOnceWhateverTheBudgets(long writeBudget, long joinBudget, int copies) throws IOException {
        List<One> source = new ArrayList<>();
        List<One> archive = new ArrayList<>();
        Map<String, Offender.Kind> expected = new HashMap<>();
        for (int number = 0; number < 50_000; number++) {
            // Keys of every length up to 2,100 bytes, of which many share a fingerprint.
            String key = number <= 2100 ? "\0".repeat(number) : "key" + number;
            var row = new One(
                    number % BUCKETS, new SplittableRandom(number / 2).nextLong(), key, 0, random.nextLong(), false);
            source.add(row);
            archive.add(row);
            switch (number % 5) {
                case 0 -> {
                    archive.addAll(Collections.nCopies(number == 0 ? copies : 1, row));
                    expected.put(key, Offender.Kind.DUPLICATE);
                }
                case 1 -> expected.put(archive.removeLast().key(), Offender.Kind.MISSING);
                case 2 -> expected.put(source.removeLast().key(), Offender.Kind.EXTRA);
                case 3 -> {
                    archive.set(archive.size() - 1, new One(row.cell(), row.fingerprint(), key, 0, ~row.low(), false));
                    expected.put(key, Offender.Kind.ALTERED);
                }
                default -> {}
            }
        }
        write(source, Side.SOURCE, writeBudget);
        write(archive, Side.ARCHIVE, writeBudget);
        BitSet cells = new BitSet();
        cells.set(0, BUCKETS);
        Map<String, Offender.Kind> found = new HashMap<>();

        Map<Integer, Digest> joined = new FullJoin(0, cells, () -> KeyTable.ofUniqueKeys(2), (_, offence, _) -> {
                    var key = new Encoder();
                    PackedKey.unpack(KEY, offence.key(), 0, key);
                    assertThat(found.put(Values.text(ColumnType.STRING, key.toByteArray()), offence.kind()))
                            .isNull();
                })
                .run(scratch, inputs, bytes, Slice.ALL, joinBudget);

        assertThat(found).isEqualTo(expected);
        assertThat(joined)
                .isEqualTo(Map.of(0, BucketRecords.shortened(Rows.digest(source).plus(Rows.digest(archive)))));
    }

    private void write(List<One> rows, Side side, long budgetBytes) {
        var writer = new RunWriter(scratch, budgetBytes);
        var records = new BucketRecords(writer, List.of(0, 1));
        Lists.partition(rows, 1000).forEach(batch -> records.add(new Rows(batch)));
        for (RunWriter.Run run : writer.finish()) {
            inputs.add(Join.Input.of(run, side));
            bytes += run.bytes().getOrDefault(0, 0);
        }
    }
}
