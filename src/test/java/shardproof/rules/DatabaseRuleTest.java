package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.input.database.DatabaseTable;
import shardproof.input.database.KeySlice;
import shardproof.input.database.ReleasedSlices;
import shardproof.input.database.RowSelection;
import shardproof.input.database.SliceSum;
import shardproof.input.database.TableContent;
import shardproof.job.Engine;
import shardproof.reconcile.Digest;

/** A row is a number, whose hash is a power of two, so no two sets of rows have the same digest. */
class DatabaseRuleTest {

    private static final DatabaseTable TABLE =
            new DatabaseTable(Engine.POSTGRESQL, "public", "notes", List.of(), List.of());

    private final DatabaseRule first =
            new DatabaseRule("secret", digest(1, 2, 11, 21), null, List.of(), false, List.of());
    private final ReleasedSlices released = first.released(content(1, 2, 11, 21), digests(1, 2, 11, 21), "first");
    private final DatabaseRule repeat =
            new DatabaseRule("secret", first.certified(), released, List.of(), true, List.of(first.certified()));
    private final DatabaseRule topUp =
            new DatabaseRule("secret", digest(12), null, List.of(released), true, List.of(first.certified()));
    private final DatabaseRule wider =
            new DatabaseRule("secret", digest(1, 2, 11, 12, 21), null, topUp.earlier(), true, topUp.released());

    @ParameterizedTest
    @CsvSource({
        "1 2 11 21,    true,  true,  false",
        "1 3 11 21,    false, false, false",
        "11 21,        false, true,  false",
        "1 2 21,       false, true,  false",
        "2 11 21,      false, false, false",
        "'',           false, true,  false",
        "12,           false, false, true",
        "13,           false, false, false",
        "11 12 21,     false, false, true",
        "1 2 11 12 21, false, false, true",
        "11 12 22,     false, false, false",
        "12 13,        false, false, false"
    })
    void onlyCertifiedRowsAndWhatAnEarlierDeletionLeftMayGo(
            String table, boolean atFirst, boolean inRepeat, boolean inTopUp) {
        int[] rows = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(table)
                .mapToInt(Integer::parseInt)
                .toArray();
        assertThat(Stream.of(first, repeat, topUp, wider)
                        .map(rule -> rule.refusal(rows.length, content(rows), digests(rows)) == null
                                && rule.countRefusal(TABLE, rows.length) == null))
                .containsExactly(atFirst, inRepeat, inTopUp, inTopUp);
    }

    @Test
    void lateRowsMayLieBesideAnyWholeSlicesOfAnEarlierRelease() {
        assertThat(Stream.of(new int[] {1, 2, 12}, new int[] {1, 12}, new int[] {1, 3, 12}, new int[] {1, 2, 13})
                        .map(rows -> topUp.refusal(rows.length, content(rows), digests(rows)) == null))
                .containsExactly(true, false, false, false);
    }

    @Test
    void unchangedBytesDoNotPassWithOtherDigests() {
        assertThat(repeat.refusal(4, content(1, 2, 11, 21), digests(1, 3, 11, 21)))
                .isNotNull();
        assertThat(repeat.isUnchanged(content(11, 21), "first")).isTrue();
        assertThat(repeat.isUnchanged(content(11, 21), "edited")).isFalse();
    }

    @Test
    void oldSlicesCountOnlyIfTheyAddUpToCertifiedRows() {
        List<String> wrong =
                first.released(content(1, 2, 11, 21), digests(1, 3, 11, 21), "").tails();
        assertThat(Stream.of(released.tails(), wrong)
                        .map(tails -> new ReleasedSlices(released.content(), tails, null, null))
                        .map(old -> DatabaseRule.isProven(old, "secret", first.certified())))
                .containsExactly(true, false);
    }

    @Test
    void aWrongCountSparesTheRead() {
        assertThat(first.countRefusal(TABLE, 0).code()).isEqualTo(Code.SOURCE_ABSENT);
        assertThat(Stream.of(first.countRefusal(TABLE, 3), repeat.countRefusal(TABLE, 5), topUp.countRefusal(TABLE, 6)))
                .extracting(Refusal::code)
                .containsOnly(Code.DATABASE_DIFFERS);
    }

    @Test
    void aRowThatTheIndexHidesOrTheScannerLeavesOutIsRefused() {
        assertThat(first.refusal(5, content(1, 2, 11, 21), digests(1, 2, 11, 21))
                        .code())
                .isEqualTo(Code.ROW_COUNT);
        assertThat(first.refusal(5, content(1, 2, 3, 11, 21), digests(1, 2, 11, 21))
                        .code())
                .isEqualTo(Code.DATABASE_DIFFERS);
    }

    private static Digest digest(int... rows) {
        return new Digest(
                rows.length, 0, IntStream.of(rows).mapToLong(row -> 1L << row).sum());
    }

    private static Stream<int[]> slices(int... rows) {
        return Stream.of(0, 1, 2)
                .map(tens -> IntStream.of(rows).filter(row -> row / 10 == tens).toArray());
    }

    private static List<Digest> digests(int... rows) {
        return slices(rows).map(DatabaseRuleTest::digest).toList();
    }

    private static TableContent content(int... rows) {
        return new TableContent(
                new RowSelection(TABLE, null),
                slices(rows)
                        .map(slice -> new SliceSum(KeySlice.ALL, slice.length, Arrays.toString(slice)))
                        .toList());
    }
}
