package shardproof.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.scan.RowBatch.BUCKETS;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.reconcile.Rows.One;
import shardproof.workstore.Block;
import shardproof.workstore.Draft;
import shardproof.workstore.MemoryStore;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** A scan that has little memory stores the very bytes that it stores with plenty. */
class DigestOverflowTest {
    private static final int SHARDS = 2 * DigestOverflow.RANGE_SHARDS + 5;
    private static final int CAP = 10;
    private static final long AMPLE = 1 << 30;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryStore disk = new MemoryStore();
    private final Scratch scratch = new Scratch(new MemoryStore(), "/work/", "job");
    private final List<List<One>> files = List.of(rows(40), rows(9000), rows(30), rows(3000));

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(longs = {4000, 100_000, 500_000})
    void noRowIsLostOrCountedTwice(long digestBytes) throws IOException {
        Summary ample = new Summary(SHARDS, CAP, AMPLE);
        List<FileRecord> known = scan(ample, files);
        Summary tight = tight(digestBytes);
        List<FileRecord> records = scan(tight, files);

        assertThat(tight.rows()).isEqualTo(12_070);
        assertThat(store(tight, digestBytes)).isEqualTo(store(ample, AMPLE));
        assertThat(disk.objects).as("what did not fit").hasSizeGreaterThan(1);
        for (int file = 0; file < files.size(); file++) {
            assertThat(records.get(file).cells()).isIn(known.get(file).cells(), FileCells.UNKNOWN);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {4000, 100_000, 500_000})
    void aFileIsTakenOutOfAnEarlierScanThatDoesNotFit(long digestBytes) throws IOException {
        Summary earlier = new Summary(SHARDS, CAP, AMPLE);
        List<FileRecord> kept = scan(earlier, files);
        List<FileRecord> removed = List.of(kept.remove(2));
        Scratch.Index stored = scratch.open(store(earlier, 1000));
        List<List<One>> added = List.of(rows(50));
        Summary ample = new Summary(SHARDS, CAP, AMPLE);
        Summary tight = tight(digestBytes);

        for (Summary summary : List.of(ample, tight)) {
            summary.inherit(stored, kept, removed);
            scan(summary, added);
        }

        assertThat(tight.rows()).isEqualTo(12_090);
        assertThat(blocks(tight)).isEqualTo(blocks(ample));
    }

    private Summary tight(long digestBytes) {
        return new Summary(SHARDS, CAP, AMPLE, digestBytes, new Scratch(disk, "/own/", "task"));
    }

    private Ref store(Summary summary, long limitBytes) throws IOException {
        try (var draft = new Draft(scratch, SHARDS + 1, limitBytes, folder)) {
            summary.write(AMPLE, draft::add);
            Ref stored = draft.store();
            assertThat(scratch.open(stored).read(0, SHARDS)).isEqualTo(blocks(summary));
            return stored;
        }
    }

    private static List<Block> blocks(Summary summary) throws IOException {
        List<Block> blocks = new ArrayList<>();
        summary.write(AMPLE, blocks::add);
        return blocks;
    }

    private static List<FileRecord> scan(Summary summary, List<List<One>> files) {
        List<FileRecord> records = new ArrayList<>();
        for (List<One> file : files) {
            summary.beginFile(0, false);
            Lists.partition(file, 7).forEach(batch -> summary.add(new Rows(batch)));
            records.add(summary.endFile(records.size(), true, BlockChecksums.NONE, null));
        }
        return records;
    }

    /** Many cells have several rows, and a few rows are misplaced. */
    private List<One> rows(int count) {
        return Stream.generate(() -> new One(
                        random.nextInt(SHARDS * BUCKETS / 61) * 61,
                        random.nextLong(),
                        "",
                        random.nextLong(),
                        random.nextLong(),
                        random.nextInt(20) == 0))
                .limit(count)
                .toList();
    }
}
