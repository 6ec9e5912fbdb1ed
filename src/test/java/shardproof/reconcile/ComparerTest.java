package shardproof.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.scan.RowBatch.BUCKETS;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.reconcile.Rows.One;
import shardproof.rules.JoinRule;
import shardproof.workstore.Block;
import shardproof.workstore.MemoryStore;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** From two sides' rows to the second reads that are planned, and to what joining their rows explains. */
class ComparerTest {
    private static final int SHARD = 1;
    private static final int CELL = SHARD * BUCKETS;
    private static final int CAP = 100;
    private static final long AMPLE = 64 << 20;

    private final Scratch scratch = new Scratch(new MemoryStore(), "/store/", "job");
    private final Random random = new Random(2);
    private final List<One> source = new ArrayList<>(rows(20_000));
    private final List<One> archive = new ArrayList<>(source);
    private long tableBytes = Long.MAX_VALUE;

    @Test
    void equalSidesNeedNoJoinWhateverOtherShardsHold() throws IOException {
        archive.addAll(List.of(One.hashed(CELL - 1, 1, 1), One.hashed(CELL + BUCKETS, 1, 1)));

        long keySum = source.stream().mapToLong(One::fingerprint).sum();
        assertThat(compare())
                .isEqualTo(
                        new Comparison(Rows.digest(source), Rows.digest(source), 0, 0, 0, keySum, keySum, List.of()));
    }

    @Test
    void theFirstAttemptJoinsOnlyTheKeysThatDifferOrAreMisplacedOrRepeated() throws IOException {
        archive.set(0, altered(source.get(0)));
        archive.set(1, source.get(1).astray());
        source.add(source.get(2));
        archive.add(source.get(2));

        Comparison comparison = compare();
        Join join = join(comparison, 0);

        assertThat(comparison).returns(1, Comparison::unequal).returns(1L, Comparison::misplacedRows);
        assertThat(leads(comparison, 0).keys()).hasSize(3);
        assertThat(leads(comparison, 0).buckets()).isEmpty();
        assertThat(join.totals())
                .containsOnlyKeys(Offender.Kind.ALTERED, Offender.Kind.MISPLACED, Offender.Kind.DUPLICATE);
        assertThat(explains(comparison, 0, join)).isTrue();
    }

    @Test
    void twoKeysWithOneFingerprintAreExplainedAndOffendNot() throws IOException {
        One twin = new One(CELL + 7, source.getFirst().fingerprint(), "another key", 5, 5, false);
        source.add(twin);
        archive.add(twin);

        Comparison comparison = compare();
        Join join = join(comparison, 0);

        assertThat(comparison).returns(true, Comparison::needsJoin).returns(1L, Comparison::repeats);
        assertThat(join.totals()).isEmpty();
        assertThat(explains(comparison, 0, join)).isTrue();
        assertThat(JoinRule.explainsAll(comparison, comparison.attempts().getFirst(), Join.Sums.NONE))
                .isFalse();
    }

    @Test
    void aDifferenceThatTheTableCannotSeeIsFoundByItsBucket() throws IOException {
        One row = source.getFirst();
        // The table takes only the hash's low half.
        archive.set(0, new One(row.cell(), row.fingerprint(), row.key(), ~row.high(), row.low(), false));

        Comparison comparison = compare();

        assertThat(explains(comparison, 0, join(comparison, 0))).isFalse();
        Join join = join(comparison, 1);
        assertThat(join.totals()).containsOnlyKeys(Offender.Kind.ALTERED);
        assertThat(join.sums().bucketRows())
                .isEqualTo(comparison.attempts().get(1).bucketRows());
        assertThat(explains(comparison, 1, join)).isTrue();
    }

    @Test
    void keysWithMoreRowsOnOneSideAreJoinedWithoutTheirContent() throws IOException {
        archive.set(0, altered(source.get(0)));
        archive.add(source.get(1));
        archive.remove(2);
        source.remove(3);

        Comparison comparison = compare();
        Join join = join(comparison, 0);

        assertThat(leads(comparison, 0).uneven()).hasSize(3);
        assertThat(join.totals())
                .hasSize(4)
                .allSatisfy((_, keys) -> assertThat(keys).isOne());
        assertThat(explains(comparison, 0, join)).isTrue();
    }

    @Test
    void keysWithoutContentDoNotExplainTheDifferenceOfAnother() throws IOException {
        One row = source.getFirst();
        archive.set(0, new One(row.cell(), row.fingerprint(), row.key(), row.high(), ~row.low(), false));
        archive.remove(1);
        Comparison comparison = compare();
        Leads all = leads(comparison, 0);

        Join join = join(new Leads(SHARD, all.uneven(), all.uneven(), List.of(), List.of(), false));

        assertThat(join.totals()).containsOnlyKeys(Offender.Kind.MISSING);
        assertThat(explains(comparison, 0, join)).isFalse();
    }

    @Test
    void anAlteredKeyThatSharesAMissingOnesShortFingerprintIsNotTakenForSound() throws IOException {
        One twin = new One(CELL + 7, source.getFirst().fingerprint() ^ 1, "another key", 5, 5, false);
        source.add(twin);
        archive.set(0, altered(twin));

        Comparison comparison = compare();

        assertThat(explains(comparison, 0, join(comparison, 0))).isFalse();
        Join join = join(comparison, 1);
        assertThat(join.totals()).containsOnlyKeys(Offender.Kind.MISSING, Offender.Kind.ALTERED);
        assertThat(explains(comparison, 1, join)).isTrue();
    }

    @Test
    void farMoreKeysThanTheCapAreSampled() throws IOException {
        archive.replaceAll(this::altered);

        Comparison comparison = compare();

        assertThat(leads(comparison, 0).buckets()).isEmpty();
        assertThat(join(comparison, 0).totals().get(Offender.Kind.ALTERED)).isBetween(CAP + 1L, CAP + 5L);
    }

    @Test
    void tablesThatAreTooSmallLeaveAFewBucketsToPassTheCap() throws IOException {
        archive.replaceAll(this::altered);
        tableBytes = 0;

        Comparison comparison = compare();

        assertThat(stored(source).differenceFrom(stored(archive), SHARD).estimate())
                .isBetween(12_000L, 30_000L);
        assertThat(leads(comparison, 0).buckets()).hasSizeBetween(1, CAP * 3 / 4);
        assertThat(join(comparison, 0).totals().get(Offender.Kind.ALTERED)).isGreaterThan(CAP);
    }

    @Test
    void theTablesOfManyShardsShrinkToTheirBudget() throws IOException {
        Summary summary = new Summary(200, 1000, 4 << 20);
        summary.beginFile(0, false);

        RandomRows.forEach(400_000, 200, 0, new SplittableRandom(1), summary::add);

        long digestBytes = IntStream.range(0, 200)
                .mapToLong(shard -> summary.digests().stored(shard).remaining())
                .sum();
        List<Block> blocks = new ArrayList<>();
        summary.write(Long.MAX_VALUE, blocks::add);
        long allBytes =
                blocks.stream().mapToLong(block -> block.content().remaining()).sum();
        assertThat(allBytes - digestBytes).isBetween(1L << 19, 2L << 20);
    }

    private static boolean explains(Comparison comparison, int attempt, Join join) {
        return JoinRule.explainsAll(comparison, comparison.attempts().get(attempt), join.sums());
    }

    private List<One> rows(int count) {
        return IntStream.range(0, count)
                .mapToObj(key -> new One(
                        CELL + random.nextInt(BUCKETS),
                        random.nextLong(),
                        "key " + key,
                        random.nextLong(),
                        random.nextLong(),
                        false))
                .toList();
    }

    private One altered(One row) {
        return new One(row.cell(), row.fingerprint(), row.key(), random.nextLong(), random.nextLong(), false);
    }

    private Comparison compare() throws IOException {
        SourceIndex index = new SourceIndex(scratch, AMPLE);
        index.add(0, 0, new Rows(source));
        Uniqueness.Finding finding = Uniqueness.check(
                scratch,
                new Uniqueness.Subject(index.finish(), source.size(), Slice.ALL, false, false),
                CAP,
                AMPLE,
                Path.of("unused"));
        List<Long> repeated = Uniqueness.readRepeated(
                scratch, Stream.ofNullable(finding.repeated()).toList());
        return new Comparer(SHARD, CAP, stored(source), stored(archive), false)
                .compare(finding.repeats(), repeated, scratch);
    }

    private Summary stored(List<One> rows) throws IOException {
        Summary scanned = new Summary(3, CAP, AMPLE);
        scanned.beginFile(0, false);
        Lists.partition(rows, 100).forEach(batch -> scanned.add(new Rows(batch)));
        scanned.endFile(0, true, BlockChecksums.NONE, null);
        Summary sum = new Summary(3, CAP, AMPLE);
        scanned.write(tableBytes, sum::add);
        return sum;
    }

    private Leads leads(Comparison comparison, int attempt) throws IOException {
        Ref stored = comparison.attempts().get(attempt).leads();
        return Leads.read(scratch, stored).getFirst();
    }

    private Join join(Comparison comparison, int attempt) throws IOException {
        return join(leads(comparison, attempt));
    }

    private Join join(Leads leads) throws IOException {
        List<Join.Input> inputs = new ArrayList<>();
        for (Side side : Side.values()) {
            Wanted wanted = new Wanted(List.of(leads), side);
            JoinRecords records = new JoinRecords(new RunWriter(scratch, AMPLE), wanted, false);
            records.beginFile("file");
            (side == Side.SOURCE ? source : archive)
                    .stream()
                            .filter(row -> wanted.wants(row.cell(), row.fingerprint()))
                            .forEach(row -> records.add(new Rows(List.of(row))));
            records.finish().forEach(run -> inputs.add(Join.Input.of(run, side)));
        }
        return Join.run(scratch, inputs, SHARD, 1, Slice.ALL, CAP, KeyTable.ofUniqueKeys(2), AMPLE);
    }
}
