package shardproof.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.scan.RowBatch.BUCKETS;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import shardproof.reconcile.Rows.One;
import shardproof.workstore.Block;
import shardproof.workstore.MemoryStore;
import shardproof.workstore.Scratch;

/** A file with too many cells for its record can still be taken out of its chunk. */
class SpareDigestsTest {
    private static final int SHARDS = 40;
    private static final long AMPLE = 1 << 30;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryStore disk = new MemoryStore();
    private final Scratch scratch = new Scratch(new MemoryStore(), "/work/", "job");

    @Test
    void filesAreTakenOutOneScanAfterAnother() throws IOException {
        List<List<One>> files = new ArrayList<>(
                List.of(rows(5000), rows(70_000), rows(9), rows(SpareDigests.LEAST_FILE_CELLS), rows(2000), rows(3)));
        Summary summary = newSummary();
        List<FileRecord> records = scan(summary, files);
        assertThat(disk.objects).as("full blocks").isNotEmpty();

        for (int gone : List.of(1, 0, 1, 0, 0)) {
            Scratch.Index earlier = store(summary, records);
            List<FileRecord> removed = List.of(records.remove(gone));
            files.remove(gone);
            assertThat(Summary.canInherit(earlier, records, removed)).isTrue();
            summary = newSummary();
            summary.inherit(earlier, records, removed);

            Summary afresh = newSummary();
            scan(afresh, files);
            for (int shard = 0; shard < SHARDS; shard++) {
                assertThat(summary.digests().stored(shard))
                        .isEqualTo(afresh.digests().stored(shard));
            }
        }
    }

    @Test
    void aSummaryWithoutThemIsNotInherited() throws IOException {
        List<FileRecord> records = scan(newSummary(), List.of(rows(5000), rows(9)));
        Scratch.Index earlier = scratch.open(scratch.put(List.of(FileRecord.block(records))));

        assertThat(Summary.canInherit(earlier, records.subList(1, 2), records.subList(0, 1)))
                .isFalse();
        assertThat(Summary.canInherit(earlier, records.subList(0, 1), records.subList(1, 2)))
                .isTrue();
    }

    @Test
    void soIsAFileThatFillsMoreThan32Shards() throws IOException {
        Summary summary = newSummary();
        List<FileRecord> records = scan(summary, List.of(rows(SHARDS * BUCKETS), rows(9)));

        assertThat(Summary.canInherit(store(summary, records), records.subList(1, 2), records.subList(0, 1)))
                .isTrue();
    }

    private Summary newSummary() {
        return new Summary(SHARDS, 10, AMPLE, AMPLE, new Scratch(disk, "/own/", "task"));
    }

    private Scratch.Index store(Summary summary, List<FileRecord> records) throws IOException {
        List<Block> blocks = new ArrayList<>();
        summary.writeFiles(records, blocks::add);
        summary.write(AMPLE, blocks::add);
        return scratch.open(scratch.put(blocks));
    }

    private static List<FileRecord> scan(Summary summary, List<List<One>> files) {
        List<FileRecord> records = new ArrayList<>();
        for (List<One> file : files) {
            summary.beginFile(0, false);
            Lists.partition(file, 1000).forEach(batch -> summary.add(new Rows(batch)));
            records.add(summary.endFile(records.size(), true, BlockChecksums.NONE, null));
        }
        return records;
    }

    /** One row in each of so many cells. */
    private List<One> rows(int cells) {
        return IntStream.range(0, cells)
                .mapToObj(cell -> new One(cell, random.nextLong(), "", random.nextLong(), random.nextLong(), false))
                .toList();
    }
}
