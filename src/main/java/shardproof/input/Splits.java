package shardproof.input;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import shardproof.common.Code;
import shardproof.store.PathRange;

/** Plans a whole snapshot in one process, with the checks that span its parts. */
public final class Splits {
    private Splits() {}

    /** Such as {@link Input#plan}. */
    public interface PartVisit<P> {
        void plan(P part, Predicate<Split> visitor) throws IOException;
    }

    /** Every split, in the order of their paths. */
    public static <P> List<Split> of(Input<P> input, Snapshot<P> snapshot) throws IOException {
        return select(input::plan, snapshot, Optional::of);
    }

    /** What {@code selector} takes of each split, in the order of their paths. Of the others, only a word stays in memory. */
    public static <P, T> List<T> select(PartVisit<P> input, Snapshot<P> snapshot, Function<Split, Optional<T>> selector)
            throws IOException {
        Map<String, T> selected = new TreeMap<>(PathRange.FOLDER_ORDER);
        LongStream.Builder hashes = LongStream.builder();
        LongSummaryStatistics sizes = new LongSummaryStatistics();
        forEach(input, snapshot, split -> {
            hashes.add(hashOfPath(split));
            sizes.accept(split.file().size());
            selector.apply(split).ifPresent(value -> selected.put(split.file().path(), value));
        });
        requireDistinct(input, snapshot, hashes.build().sorted().toArray());
        Snapshot.Totals totals = snapshot.totals();
        if (totals != null) {
            totals.require(sizes.getCount(), sizes.getSum());
        }
        return List.copyOf(selected.values());
    }

    public static InputException namedTwice(String path) {
        return InputException.at(
                Code.TABLE_DAMAGED,
                path,
                "the table names this file twice, so engines show its rows twice. Roll the table back");
    }

    /** Plans once more if a hash repeats, to see whether its path does. */
    private static <P> void requireDistinct(PartVisit<P> input, Snapshot<P> snapshot, long[] sortedHashes)
            throws IOException {
        Set<Long> repeated = IntStream.range(1, sortedHashes.length)
                .filter(index -> sortedHashes[index] == sortedHashes[index - 1])
                .mapToObj(index -> sortedHashes[index])
                .collect(Collectors.toSet());
        Multiset<String> paths = LinkedHashMultiset.create();
        if (!repeated.isEmpty()) {
            forEach(
                    input,
                    snapshot,
                    split -> paths.add(split.file().path(), repeated.contains(hashOfPath(split)) ? 1 : 0));
        }
        for (String path : paths.elementSet()) {
            if (paths.count(path) > 1) {
                throw namedTwice(path);
            }
        }
    }

    private static <P> void forEach(PartVisit<P> input, Snapshot<P> snapshot, Consumer<Split> action)
            throws IOException {
        for (P part : snapshot.parts()) {
            input.plan(part, split -> {
                action.accept(split);
                return true;
            });
        }
    }

    private static long hashOfPath(Split split) {
        return Hashing.murmur3_128().hashUnencodedChars(split.file().path()).asLong();
    }
}
