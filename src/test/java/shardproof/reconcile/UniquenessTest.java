package shardproof.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Json;
import shardproof.reconcile.Rows.One;
import shardproof.reconcile.Uniqueness.Subject;
import shardproof.workstore.Draft;
import shardproof.workstore.MemoryStore;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** Runs of fingerprints, their slices, and the search for repeats. */
class UniquenessTest {
    private static final int CAP = 1000;
    private static final long AMPLE = 64 << 20;

    private final MemoryStore store = new MemoryStore();
    private final Scratch scratch = new Scratch(store, "/store/", "job");
    private final Random random = new Random(7);

    @TempDir
    private Path folder;

    @Test
    void slicesTileAllPositionsAndStopAtOne() {
        assertThat(Slice.ALL.split(100, 100)).containsExactly(Slice.ALL);
        assertThat(Slice.ALL.split(101, 100)).containsExactly(new Slice(0, 32767), new Slice(32768, 65535));
        assertThat(new Slice(4, 6).split(Integer.MAX_VALUE, 1))
                .containsExactly(new Slice(4, 4), new Slice(5, 5), new Slice(6, 6));
        assertThat(new Slice(4, 6).share(65536)).isEqualTo(3);
        assertThat(LongStream.of(4, 5, 7, 8).mapToObj(position -> new Slice(5, 7).holds(position << 48 | 1)))
                .containsExactly(false, true, true, false);
    }

    @ParameterizedTest
    @CsvSource({
        "67108864, 67108864, 1",
        "67108864, 200000, 8",
        "300000, 67108864, 1",
        "20000, 100000, 4",
        "300000, 1600, 256"
    })
    void everyRepeatIsFoundWhateverTheBudgets(long writeBudget, long checkBudget, int slices) throws IOException {
        List<Long> rows = spread(30_000);
        // Fingerprints that differ in one bit only, at either end, are different.
        long first = rows.getFirst();
        rows.addAll(List.of(first ^ 1, first ^ Long.MIN_VALUE, 0L, 1L, -1L, Long.MIN_VALUE));
        Collections.shuffle(rows, random);
        assertThat(check(rows, writeBudget, checkBudget, slices)).isEqualTo(new Found(30_006, 0, Set.of()));

        List<Long> repeats = new ArrayList<>(rows.subList(0, 40));
        repeats.addAll(List.of(0L, 0L, -1L, Long.MIN_VALUE));
        rows.addAll(repeats);
        assertThat(check(rows, writeBudget, checkBudget, slices)).isEqualTo(new Found(30_050, 44, shortened(repeats)));
    }

    @Test
    void aSliceFarFullerThanItsShareStillFindsItsRepeat() throws IOException {
        List<Long> rows = new ArrayList<>(Lists.transform(spread(5000), value -> value >>> 16));
        rows.add(rows.get(3));

        assertThat(check(rows, AMPLE, 3200, 2)).isEqualTo(new Found(5001, 1, shortened(List.of(rows.get(3)))));
    }

    @ParameterizedTest
    @CsvSource({
        "1, -1",
        "11999, -1",
        "12000, -1",
        "131072, -1",
        "12000, 4095",
        "12000, -65536",
        "13001, -281474976710656"
    })
    void theIndexGivesBackEveryFingerprintExactly(int count, long varyingBits) throws IOException {
        List<Long> rows = Lists.newArrayList(Lists.transform(spread(count), value -> value | ~varyingBits));
        rows.set(0, 0L);
        SourceIndex index = new SourceIndex(scratch, AMPLE);
        index.add(0, 0, new Rows(Lists.transform(rows, value -> One.keyed(0, value))));

        List<Long> read = new ArrayList<>();
        SourceIndex.forEach(
                SourceIndex.read(scratch.open(index.finish().getFirst()), 0, 255),
                0,
                255,
                (_, values, size) -> read.addAll(Longs.asList(values).subList(0, size)));

        assertThat(read.stream().sorted().toList())
                .isEqualTo(rows.stream().sorted().toList());
    }

    @Test
    void repeatsPastTheCapAreCountedButNotNamed() throws IOException {
        List<Long> rows = spread(5000);
        rows.addAll(List.copyOf(rows));

        Found found = check(rows, AMPLE, AMPLE, 1);

        assertThat(found.repeats).isEqualTo(5000);
        assertThat(found.named).hasSizeBetween(CAP + 1, CAP + 100);
        // A shard of the target has a few repeats by chance, and one of a trillion rows has thousands.
        assertThat(Uniqueness.mostNamed(1_000_000_000_000L, 0)).isGreaterThan(50_000);
    }

    @Test
    void aRowTakesLittleMoreThanSixBytesAndASliceReadsLittleMoreThanItsShare() throws IOException {
        List<Ref> runs = write(spread(100_000), AMPLE);

        Uniqueness.Finding finding = check(new Subject(runs, 100_000, new Slice(16384, 24575), false, false), AMPLE);

        assertThat(scratch.writtenBytes()).isBetween(620_000L, 630_000L);
        assertThat(finding.rows()).isBetween(12_000L, 13_000L);
        assertThat(store.bytesRead).hasValueBetween(75_000, 115_000);
    }

    @Test
    void aSliceThatOutgrowsTheMemoryHasTheSameFinding() throws IOException {
        List<Long> rows = spread(40_000);
        rows.addAll(List.copyOf(rows.subList(0, 200)));
        List<Ref> runs = write(rows, 40_000);
        Slice slice = new Slice(16384, 24575);
        var subject = new Subject(runs, rows.size(), slice, false, true);

        Uniqueness.Finding direct = check(subject, AMPLE);

        assertThat(direct.repeats()).isPositive();
        assertThat(check(subject, 20_000)).isEqualTo(direct);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aSliceNamesTheRunsThatHoldItsFewRepeats() throws IOException {
        List<Ref> runs = new ArrayList<>();
        for (int run = 0; run < 10; run++) {
            List<Long> rows = spread(3000);
            rows.set(7, run == 2 || run == 8 ? 0x1234_5678_9abc_def0L : rows.get(7));
            runs.addAll(write(rows, AMPLE));
        }

        Uniqueness.Finding found = check(new Subject(runs, 30_000, Slice.ALL, false, true), 100_000);

        assertThat(found.repeats()).isOne();
        assertThat(found.runs()).containsExactly(2, 8);
    }

    @ParameterizedTest
    @ValueSource(longs = {20_000, 300_000, AMPLE})
    void regroupedRunsHaveTheSameRepeatsAndTellWhereTheyCameFrom(long budget) throws IOException {
        List<Long> repeated = List.of(0L, 0x1234_5678_9abc_def0L, -1L);
        List<Ref> runs = new ArrayList<>();
        Set<Integer> holding = new TreeSet<>();
        List<Uniqueness.Finding> found = new ArrayList<>();
        try (var draft = new Draft(scratch, 1, 10_000, folder)) {
            for (int scan = 0; scan < 10; scan++) {
                List<Long> rows = spread(1000 * scan + 10);
                if (scan == 2 || scan == 8) {
                    Collections.copy(rows, repeated);
                    holding.add(runs.size());
                }
                var index = new SourceIndex(scratch, 40_000);
                index.gatherIn(draft);
                for (List<Long> file : Lists.partition(rows, 1000)) {
                    index.add(0, random.nextInt(1000), new Rows(Lists.transform(file, value -> One.keyed(0, value))));
                }
                runs.add(Iterables.getOnlyElement(index.finish()));
            }
            for (Slice wide : Slice.ALL.split(2, 1)) {
                List<Ref> copies =
                        new ArrayList<>(Uniqueness.regroup(scratch, runs.subList(0, 4), 0, wide, 4, budget, draft));
                copies.addAll(Uniqueness.regroup(scratch, runs.subList(4, 10), 4, wide, 4, budget, draft));
                for (Slice slice : wide.split(8, 1)) {
                    found.add(check(new Subject(copies, 45_100, slice, true, true), 100_000));
                }
            }
        }

        assertThat(found.stream().mapToLong(Uniqueness.Finding::rows).sum()).isEqualTo(45_100);
        assertThat(found).map(Uniqueness.Finding::repeats).containsExactly(2L, 0L, 0L, 0L, 0L, 0L, 0L, 1L);
        assertThat(List.of(found.getFirst(), found.getLast()))
                .map(Uniqueness.Finding::runs)
                .containsOnly(List.copyOf(holding));
    }

    /** The rows are overstated, so that partitions have many bins, or understated, so that bins overflow. */
    @ParameterizedTest
    @CsvSource({
        "60000, 1, 67108864, 12, true",
        "60000, 16, 20000, 12, true",
        "30000000, 16, 67108864, 12, true",
        "30000000, 4, 200000, 12, true",
        "100, 1, 67108864, 12, false",
        "60000, 1, 67108864, 300, false"
    })
    void locatorsNeverMissARunThatHoldsAKey(long statedRows, int slices, long budget, int runCount, boolean precise)
            throws IOException {
        List<List<Long>> byRun = Lists.partition(spread(72_000), 72_000 / runCount);
        long doubled = byRun.getFirst().getFirst();
        byRun.getLast().set(5, doubled);
        List<Ref> runs = new ArrayList<>();
        for (List<Long> rows : byRun) {
            runs.addAll(write(rows, AMPLE));
        }
        List<KeyLocator> locators = new ArrayList<>();
        long sum = 0;
        for (Slice slice : Uniqueness.slices(256, 256 / slices)) {
            Uniqueness.Finding found = check(new Subject(runs, statedRows, slice, false, true), budget);
            locators.addAll(found.locators());
            sum += found.keySum();
        }
        List<Long> sought =
                byRun.stream().flatMap(rows -> rows.stream().limit(10)).toList();

        RunGroups groups = RunGroups.read(
                scratch,
                KeyLocator.locate(scratch, locators, runCount, shortened(sought))
                        .store(scratch));

        assertThat(sum).isEqualTo(byRun.stream().flatMap(List::stream).reduce(0L, Long::sum));
        for (int run = 0; run < runCount; run++) {
            assertThat(groups.in(run).stream())
                    .containsAll(Lists.transform(byRun.get(run).subList(0, 10), key -> (int) (key >>> 56)))
                    .hasSizeLessThanOrEqualTo(precise ? 12 : 256);
        }
    }

    /** The runs of a remote store arrive in any order. A few keys lie at the ends of groups, and one may fill its bin. */
    @ParameterizedTest
    @MethodSource("seeds")
    void anyShardsRepeatsAreCountedAndLocatedExactly(long seed) throws IOException {
        var dice = new Random(seed);
        var remote = new Scratch(store, "s3://work/", "job");
        List<Long> all = new ArrayList<>();
        List<Ref> runs = new ArrayList<>();
        for (int left = 1 + dice.nextInt(30); left > 0; left--) {
            int from = all.size();
            dice.longs(1 + dice.nextInt(3000)).forEach(all::add);
            all.add(((long) dice.nextInt(16) << 60) - dice.nextInt(2));
            all.addAll(Collections.nCopies(
                    dice.nextInt(20) == 0 ? 2000 : dice.nextInt(2), all.get(dice.nextInt(all.size()))));
            var index = new SourceIndex(remote, AMPLE);
            index.add(0, 0, new Rows(Lists.transform(all.subList(from, all.size()), value -> One.keyed(0, value))));
            runs.addAll(index.finish());
        }
        long budget = 2000L << dice.nextInt(14);
        long statedRows = (long) all.size() << dice.nextInt(10);
        List<Ref> read = runs;
        boolean regrouped = dice.nextBoolean();
        if (regrouped) {
            try (var draft = new Draft(remote, 1, budget, folder)) {
                read = Uniqueness.regroup(remote, runs, 0, Slice.ALL, 16, budget + 100_000, draft);
            }
        }

        List<Uniqueness.Finding> found = new ArrayList<>();
        for (Slice slice : Uniqueness.slices(256, 256 >> dice.nextInt(6))) {
            var subject = new Subject(read, statedRows, slice, regrouped, true);
            found.add(Uniqueness.check(remote, subject, CAP, budget, folder));
        }

        assertThat(found.stream().mapToLong(Uniqueness.Finding::rows).sum()).isEqualTo(all.size());
        assertThat(found.stream().mapToLong(Uniqueness.Finding::distinct).sum())
                .isEqualTo(Set.copyOf(all).size());
        assertThat(found.stream().mapToLong(Uniqueness.Finding::keySum).sum())
                .isEqualTo(all.stream().reduce(0L, Long::sum));
        List<Long> sought = List.copyOf(
                shortened(dice.ints(100, 0, all.size()).mapToObj(all::get).toList()));
        var wanted = new Wanted(List.of(new Leads(0, sought, List.of(), List.of())), Side.SOURCE);
        RunGroups groups = KeyLocator.locate(
                remote, found.stream().flatMap(each -> each.locators().stream()).toList(), runs.size(), sought);
        for (int run = 0; run < runs.size(); run++) {
            var located = new ArrayList<Integer>();
            SourceIndex.forEach(SourceIndex.read(remote.open(runs.get(run)), 0, 255), 0, 255, (segment, keys, size) -> {
                if (wanted.countNamed(keys, size) > 0) {
                    located.add(segment.group);
                }
            });
            assertThat(located).allMatch(groups.in(run)::get);
        }
    }

    private static LongStream seeds() {
        return LongStream.range(0, Long.getLong("uniqueness.seeds", 12));
    }

    @Test
    void aFindingOfAnEarlierVersionHasNoLocatorsSoEveryRunIsSearched() throws IOException {
        byte[] stored = "{\"distinct\":5,\"repeats\":0,\"keySum\":7}".getBytes(StandardCharsets.UTF_8);
        Uniqueness.Finding earlier = Json.parse(stored, Uniqueness.Finding.class);

        RunGroups groups = KeyLocator.locate(scratch, earlier.locators(), 12, shortened(List.of(5L << 56)));

        assertThat(Json.bytes(earlier)).isEqualTo(stored);
        assertThat(groups.in(11).stream()).containsExactly(5);
    }

    @Test
    void onlyDifferentKeysCountAsCollisions() {
        Collisions collisions = new Collisions();

        collisions.add(new Rows(List.of(keyed(1, "a"), keyed(1, "b"), keyed(1, "c"), keyed(2, "d"))));
        collisions.add(new Rows(List.of(keyed(2, "d"), keyed(1, "a"), keyed(3, "e"))));

        assertThat(collisions.count()).isEqualTo(2);
    }

    private static One keyed(long fingerprint, String key) {
        return new One(0, fingerprint, key, 0, 0, false);
    }

    private record Found(long rows, long repeats, Set<Long> named) {}

    private List<Long> spread(int count) {
        return random.longs(count).boxed().collect(Collectors.toCollection(ArrayList::new));
    }

    private static Set<Long> shortened(List<Long> fingerprints) {
        return fingerprints.stream().map(DifferenceTable::shortFingerprint).collect(Collectors.toSet());
    }

    private List<Ref> write(List<Long> rows, long budgetBytes) {
        SourceIndex index = new SourceIndex(scratch, budgetBytes);
        int file = 0;
        for (List<Long> batch : Lists.partition(rows, 1000)) {
            index.add(
                    0,
                    file++ / (budgetBytes < AMPLE ? 1 : 100),
                    new Rows(Lists.transform(batch, value -> One.keyed(0, value))));
        }
        return index.finish();
    }

    private Uniqueness.Finding check(Subject subject, long budgetBytes) throws IOException {
        return Uniqueness.check(scratch, subject, CAP, budgetBytes, folder);
    }

    private Found check(List<Long> rows, long writeBudget, long checkBudget, int slices) throws IOException {
        List<Ref> runs = write(rows, writeBudget);
        long seen = 0;
        long repeats = 0;
        Set<Long> named = new TreeSet<>();
        for (Slice slice : Uniqueness.slices(256, 256 / slices)) {
            Uniqueness.Finding finding = check(new Subject(runs, rows.size(), slice, false, false), checkBudget);
            seen += finding.rows();
            repeats += finding.repeats();
            if (finding.repeated() != null) {
                named.addAll(Uniqueness.readRepeated(scratch, List.of(finding.repeated())));
            }
        }
        return new Found(seen, repeats, named);
    }
}
