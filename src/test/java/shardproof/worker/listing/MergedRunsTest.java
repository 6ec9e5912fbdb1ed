package shardproof.worker.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Code;
import shardproof.input.InputException;
import shardproof.input.Inputs;
import shardproof.input.Split;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;
import shardproof.task.ListingResult;
import shardproof.workstore.Scratch;

class MergedRunsTest {
    private Scratch scratch;

    @BeforeEach
    void open(@TempDir Path folder) {
        scratch = new Scratch(Inputs.LOCAL, folder + "/", "job");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void rangesThatTileGiveEachSplitOnceAndInOrder(int seed) throws IOException {
        Random random = new Random(seed);
        List<Split> all = IntStream.range(0, 3000)
                .mapToObj(number -> split(random.nextInt(9) + (random.nextBoolean() ? "/" : "-") + number))
                .toList();
        List<ListingResult.SortedRun> runs = new ArrayList<>();
        for (List<Split> part : Lists.partition(all, 128 * seed * seed)) {
            runs.add(write(scratch, part));
        }
        List<Split> sorted = all.stream()
                .sorted(Comparator.comparing(split -> split.file().path(), PathRange.FOLDER_ORDER))
                .toList();

        List<Split> merged = new ArrayList<>();
        while (merged.size() < sorted.size()) {
            int end = merged.size() + random.nextInt(400);
            var range = new PathRange(
                    merged.isEmpty() ? null : merged.getLast().file().path(),
                    end < sorted.size() ? sorted.get(end).file().path() : null);
            var merge = new MergedRuns(
                    scratch, runs.stream().filter(run -> run.overlaps(range)).toList(), MergedRunsTest::locate);
            List<StoredFile> seen = new ArrayList<>();
            merge.visit(range, file -> seen.add(file) && seen.size() < 256);
            assertThat(seen).hasSize(Math.min(256, Math.min(end + 1, sorted.size()) - merged.size()));
            merged.addAll(merge.splitsOf(seen));
        }

        assertThat(merged).isEqualTo(sorted);
    }

    @Test
    void aPathInTwoRunsIsRefusedEvenIfTheVisitStopsThere() throws IOException {
        var merge = new MergedRuns(
                scratch,
                List.of(write(scratch, List.of(split("a"))), write(scratch, List.of(split("a"), split("b")))),
                MergedRunsTest::locate);

        assertThatThrownBy(() -> merge.visit(PathRange.ALL, _ -> false))
                .isInstanceOfSatisfying(
                        InputException.class,
                        refused -> assertThat(refused.refusal().code()).isEqualTo(Code.TABLE_DAMAGED));
    }

    private static List<StoredFile> locate(List<StoredFile> named) {
        return named.stream().map(StoredFile::physical).toList();
    }

    private static Split split(String name) {
        return new Split(new StoredFile("/table/" + name, name.length(), "1", true), "détails\nof " + name);
    }

    private static ListingResult.SortedRun write(Scratch scratch, List<Split> splits) throws IOException {
        List<SplitRun.Line> lines = new ArrayList<>();
        splits.forEach(split -> lines.add(SplitRun.Line.of(split, lines)));
        return SplitRun.write(scratch, "state", lines);
    }
}
