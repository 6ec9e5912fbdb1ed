package shardproof.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static shardproof.scan.RowBatch.BUCKETS;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.reconcile.Rows.One;
import shardproof.workstore.MemoryStore;
import shardproof.workstore.Scratch;

/** Holds the join equal to a plain one over lists. */
@Tag("slow")
class JoinTest {
    private static final int SHARD = 2;
    private static final int CELL = SHARD * BUCKETS;
    private static final long AMPLE = 64 << 20;

    private final Scratch scratch = new Scratch(new MemoryStore(), "/store/", "job");
    private final List<Join.Input> inputs = new ArrayList<>();
    private long bytes;

    private record Copy(One row, boolean source, int file) {}

    @ParameterizedTest
    @CsvSource({
        // Budgets of the writer and the join, and the bits of the fingerprints that vary.
        "67108864, 67108864, -1",
        "20000,    60000,    -1",
        "67108864, 200000,   -1",
        "20000,    60000,    4095",
        "67108864, 67108864, 15"
    })
    void everyKeyGetsItsKindUnderAnyBudgetAndAnySkew(long writeBudget, long joinBudget, long bits) throws IOException {
        Random random = new Random(3);
        List<Copy> copies = new ArrayList<>();
        for (int key = 0; key < 1500; key++) {
            long fingerprint = random.nextLong() & bits;
            String text = key + "x".repeat(key == 700 ? 70_000 : random.nextInt(30));
            for (boolean source : List.of(true, false)) {
                for (int left = List.of(0, 1, 1, 1, 1, 1, 1, 3).get(random.nextInt(8)); left > 0; left--) {
                    long high = random.nextInt(9) == 0 ? random.nextLong() : -key;
                    long low = random.nextInt(9) == 0 ? random.nextLong() : key;
                    One row = new One(CELL + key % 50, fingerprint, text, high, low, random.nextInt(30) == 0);
                    copies.add(new Copy(row, source, random.nextInt(4)));
                }
            }
        }
        Collections.shuffle(copies, random);
        write(copies, writeBudget);

        Map<String, Offender.Kind> kinds = new HashMap<>();
        Map<Offender.Kind, Long> totals = new EnumMap<>(Offender.Kind.class);
        Map<String, List<Copy>> byKey = copies.stream().collect(Collectors.groupingBy(copy -> copy.row.key()));
        Join.Sums sums = Join.Sums.NONE;
        for (Slice slice : Slice.ALL.split(2, 1)) {
            Join join = Join.run(scratch, inputs, SHARD, bytes, slice, 5000, KeyTable.ofUniqueKeys(2), joinBudget);
            Scratch own = new Scratch(new MemoryStore(), "/own/", "job");
            List<Join.Input> gathered = Join.gather(scratch, inputs, SHARD, slice, 1 << 20, own);
            assertThat(Join.run(own, gathered, SHARD, bytes, slice, 5000, KeyTable.ofUniqueKeys(2), joinBudget))
                    .usingRecursiveComparison()
                    .ignoringFields("runs")
                    .isEqualTo(join);
            sums = sums.plus(join.sums());
            join.totals().forEach((kind, count) -> totals.merge(kind, count, Long::sum));
            for (Join.Offence offence : join.offences()) {
                String key = new String(offence.key(), UTF_8);
                assertThat(kinds.put(key, offence.kind())).isNull();
                if (offence.kind() == Offender.Kind.ALTERED) {
                    One left = byKey.get(key).getFirst().row;
                    One right = byKey.get(key).getLast().row;
                    assertThat(offence.columns().contains(0)).isEqualTo(left.high() != right.high());
                    assertThat(offence.columns().contains(1)).isEqualTo(left.low() != right.low());
                }
                assertThat(offence.places().stream()
                                .map(place -> (inputs.get(place.input()).side() == Side.SOURCE) + " " + place.file())
                                .collect(Collectors.toSet()))
                        .isEqualTo(byKey.get(key).stream()
                                .map(copy -> copy.source + " " + copy.file)
                                .collect(Collectors.toSet()));
            }
        }

        Map<String, Offender.Kind> expected = new HashMap<>();
        byKey.forEach((key, all) -> expected.compute(key, (_, _) -> kind(all)));
        assertThat(kinds).isEqualTo(expected).containsValues(Offender.Kind.values());
        assertThat(totals)
                .isEqualTo(
                        expected.values().stream().collect(Collectors.groupingBy(kind -> kind, Collectors.counting())));
        List<One> all = Lists.transform(copies, Copy::row);
        List<One> source = copies.stream().filter(Copy::source).map(Copy::row).toList();
        Digest archive = Rows.digest(all).minus(Rows.digest(source));
        assertThat(sums)
                .isEqualTo(new Join.Sums(
                        Rows.digest(all),
                        Rows.digest(source).minus(archive),
                        0,
                        0,
                        all.stream().filter(One::misplaced).count(),
                        source.size()
                                - source.stream()
                                        .map(One::fingerprint)
                                        .distinct()
                                        .count()));
    }

    @Test
    void theCapBoundsTheListButNotTheTotalsAndOnlyWantedCellsCount() throws IOException {
        List<Copy> copies = new ArrayList<>();
        for (int key = 0; key < 20; key++) {
            copies.add(new Copy(new One(CELL + key % 2 * 100, key, "key " + key, 1, 1, false), true, 0));
        }
        write(copies, AMPLE);

        Join join = Join.run(scratch, inputs, SHARD, bytes, Slice.ALL, 3, KeyTable.ofUniqueKeys(2), AMPLE);

        assertThat(join.offences()).hasSize(3);
        assertThat(join.totals()).containsExactly(entry(Offender.Kind.MISSING, 10L));
    }

    @Test
    void aSliceIsGatheredFromARemoteStoreIfItTakesMoreThanTwoTables() {
        Scratch remote = new Scratch(new MemoryStore(), "s3://work/", "job");

        assertThat(Join.tooScattered(remote, inputs, 2000, Slice.ALL, 6000)).isFalse();
        assertThat(Join.tooScattered(remote, inputs, 2001, Slice.ALL, 6000)).isTrue();
        assertThat(Join.tooScattered(scratch, inputs, 2001, Slice.ALL, 6000)).isFalse();
    }

    @Test
    void aKeyInVeryManyFilesNamesAFewOfThemOnce() throws IOException {
        One row = new One(CELL, 1, "key", 1, 1, false);
        write(
                IntStream.range(0, 3000)
                        .mapToObj(copy -> new Copy(row, false, copy / 30))
                        .toList(),
                AMPLE);

        Join join = Join.run(scratch, inputs, SHARD, bytes, Slice.ALL, 10, KeyTable.ofUniqueKeys(2), 1000);

        assertThat(join.offences()).map(Join.Offence::kind).containsExactly(Offender.Kind.DUPLICATE);
        assertThat(join.offences().getFirst().places()).doesNotHaveDuplicates().hasSize(2 * Offender.MAX_FILES - 1);
        assertThat(join.offences().getFirst().placesCut()).isTrue();
        assertThat(Offender.Kind.DUPLICATE.label()).isEqualTo("duplicate");
    }

    @Test
    void aKeyInVeryManyRowsOfAFileTakesTwoRecords() throws IOException {
        write(
                IntStream.range(0, 10_000)
                        .mapToObj(copy -> new Copy(new One(CELL, 1, "key", copy, 1, false), true, 0))
                        .toList(),
                AMPLE);

        Join join = Join.run(scratch, inputs, SHARD, bytes, Slice.ALL, 10, KeyTable.ofUniqueKeys(2), AMPLE);

        assertThat(bytes).isLessThan(150);
        assertThat(join.totals()).containsExactly(entry(Offender.Kind.DUPLICATE, 1L));
        assertThat(join.sums().repeats()).isEqualTo(9999);
        assertThat(join.sums().difference().count()).isEqualTo(10_000);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, ''", "2, 0, MISSING", "0, 2, EXTRA", "4, 2, ALTERED"})
    void aKeyWithMoreRowsThanFitIsJudgedByItsFewSurplusOnes(int lost, int gained, String kind) throws IOException {
        Random random = new Random(5);
        List<Copy> copies = new ArrayList<>();
        for (int number = 0; number < 20_000; number++) {
            One row = new One(CELL, 7, "key", random.nextLong(), random.nextLong(), false);
            copies.addAll(Collections.nCopies(number == 0 ? 1 + lost : 1, new Copy(row, true, number % 3)));
            copies.addAll(Collections.nCopies(number == 1 ? 1 + gained : 1, new Copy(row, false, number % 2)));
        }
        Collections.shuffle(copies, random);
        write(copies, 100_000, true);
        var spill = new Scratch(new MemoryStore(), "/own/", "job");

        Join join = Join.run(
                scratch, inputs, SHARD, bytes, Slice.ALL, 10, KeyTable.ofRepeatingKeys(2, spill, 100_000), AMPLE);

        assertThat(join.offences())
                .map(offence -> offence.kind() + " " + offence.counts())
                .isEqualTo(
                        kind.isEmpty()
                                ? List.of()
                                : List.of(kind + " " + new Offender.Counts(20_000 + lost, 20_000 + gained)));
        assertThat(join.sums().difference())
                .isEqualTo(copies.stream()
                        .map(copy -> copy.source
                                ? Rows.digest(List.of(copy.row))
                                : Digest.EMPTY.minus(Rows.digest(List.of(copy.row))))
                        .reduce(Digest.EMPTY, Digest::plus));
    }

    @Test
    void theRowsOfOneLargeKeyAreReadOnlyByItsOwnSlice() throws IOException {
        Random random = new Random(6);
        List<Copy> copies = new ArrayList<>();
        for (int number = 0; number < 21_000; number++) {
            boolean large = number >= 1000;
            long fingerprint = large ? 1L << 61 : random.nextLong();
            copies.add(new Copy(
                    new One(CELL, fingerprint, large ? "large" : "key" + number, number, number, false), true, 0));
        }
        write(copies, AMPLE, true);
        Scratch.Index run = inputs.getFirst().open(scratch);
        KeyTable table = KeyTable.ofRepeatingKeys(2, scratch, AMPLE);

        assertThat(Slice.ALL.split(4096, 1))
                .filteredOn(slice -> slice.bytes(run, SHARD) > bytes / 4)
                .hasSize(1);
        assertThat(Join.run(scratch, inputs, SHARD, bytes, Slice.ALL, 0, table, 60_000)
                        .sums()
                        .difference()
                        .count())
                .isEqualTo(21_000);
    }

    private void write(List<Copy> copies, long budgetBytes) {
        write(copies, budgetBytes, false);
    }

    private void write(List<Copy> copies, long budgetBytes, boolean keysRepeat) {
        for (boolean source : List.of(true, false)) {
            Side side = source ? Side.SOURCE : Side.ARCHIVE;
            Leads leads =
                    new Leads(SHARD, List.of(), IntStream.range(0, 100).boxed().toList(), List.of());
            JoinRecords writer =
                    new JoinRecords(new RunWriter(scratch, budgetBytes), new Wanted(List.of(leads), side), keysRepeat);
            copies.stream()
                    .filter(copy -> copy.source == source)
                    .collect(Collectors.groupingBy(
                            Copy::file, TreeMap::new, Collectors.mapping(Copy::row, Collectors.toList())))
                    .forEach((file, rows) -> {
                        writer.beginFile("file " + file);
                        Lists.partition(rows, 8).forEach(batch -> writer.add(new Rows(batch)));
                    });
            for (RunWriter.Run run : writer.finish()) {
                inputs.add(Join.Input.of(run, side));
                bytes += run.bytes().get(SHARD);
            }
        }
    }

    private static Offender.@Nullable Kind kind(List<Copy> copies) {
        long inSource = copies.stream().filter(Copy::source).count();
        long inArchive = copies.size() - inSource;
        if (copies.stream().anyMatch(copy -> copy.row.misplaced())) {
            return Offender.Kind.MISPLACED;
        }
        if (inSource > 1 || inArchive > 1) {
            return Offender.Kind.DUPLICATE;
        }
        if (copies.size() == 1) {
            return inSource == 1 ? Offender.Kind.MISSING : Offender.Kind.EXTRA;
        }
        return copies.get(0).row.digest().equals(copies.get(1).row.digest()) ? null : Offender.Kind.ALTERED;
    }
}
