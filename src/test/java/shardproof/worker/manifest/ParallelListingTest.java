package shardproof.worker.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedSet;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;

class ParallelListingTest {
    private static final String FOLDER = "s3://bucket/t/";
    private static final NavigableSet<String> PATHS = IntStream.range(0, 100_000)
            .mapToObj(number -> FOLDER + "w=" + number / 2 + (number % 2 == 0 ? "/a" : "-b"))
            .collect(ImmutableSortedSet.toImmutableSortedSet(PathRange.BYTE_ORDER));

    private final AtomicInteger longestVisit = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 30_000, 1_000_000})
    void eachFileComesOnceAndInOrderHoweverFewPathsAreKnown(int gap) throws IOException {
        List<String> all = List.copyOf(PATHS);
        List<String> known = IntStream.iterate(gap, at -> at < all.size(), at -> at + gap)
                .mapToObj(all::get)
                .toList();

        List<String> listed = new ParallelListing<>(
                        this::visit, FOLDER, known, file -> Optional.of(file.path()), () -> true)
                .select(new PathRange(all.get(9), all.get(99_000)));

        assertThat(listed).isEqualTo(all.subList(10, 99_001));
        assertThat(longestVisit.get()).isLessThan(16_000);
    }

    private void visit(String folder, PathRange range, Predicate<StoredFile> visitor) {
        int files = 0;
        for (String path : PATHS.subSet(range.after(), false, range.upTo(), true)) {
            longestVisit.accumulateAndGet(++files, Math::max);
            if (!visitor.test(new StoredFile(path, 1, "v", true))) {
                return;
            }
        }
    }
}
