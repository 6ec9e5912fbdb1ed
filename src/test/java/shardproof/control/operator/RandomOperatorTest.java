package shardproof.control.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.KnownBug;

/** {@code -Doperator.seeds=N} and {@code -Doperator.first=N} choose other seeds. Each runs with its complement. */
@Tag("slow")
class RandomOperatorTest {
    private static final int LEAST_SEEDS = 300;
    private static final long FIRST = Long.getLong("operator.first", 0);
    private static final int SEEDS = Integer.getInteger("operator.seeds", LEAST_SEEDS);
    private static final int FAILURES_SHOWN = Integer.getInteger("operator.shown", 3);
    private static final RandomOperatorHunt<RandomOperatorStep> HUNT =
            new RandomOperatorHunt<>(RandomOperatorTest.class, RandomOperator::run);

    @Test
    void noRowIsLostUnderAnySeed() {
        Map<String, Long> counts = new ConcurrentSkipListMap<>();

        List<Long> failing = LongStream.range(FIRST, FIRST + SEEDS)
                .flatMap(seed -> LongStream.of(seed, ~seed))
                .parallel()
                .filter(seed -> failure(RandomOperatorStep.draw(seed), counts) != null)
                .boxed()
                .toList();

        counts.forEach((what, count) -> System.out.printf("%9d %s%n", count, what));
        assertThat(failing.stream().limit(FAILURES_SHOWN).toList().parallelStream()
                        .map(seed -> HUNT.explain(seed, RandomOperatorStep.draw(seed))))
                .as("%d of %d seeds fail: %s", failing.size(), 2 * SEEDS, failing)
                .isEmpty();
        if (SEEDS >= LEAST_SEEDS) {
            // Invariants hold trivially for an operator who is refused everything.
            assertThat(counts)
                    .containsKeys(
                            "release",
                            "certificate",
                            "check",
                            "withdraw",
                            "withdraw, obligation-released",
                            "retire",
                            "waived",
                            "topped up",
                            "erasure announced",
                            "redaction announced",
                            "erasure carried out",
                            "erasure withdrawn",
                            "loss accepted",
                            "topped up while erasing",
                            "one of two erasures withdrawn",
                            "erased rows came back",
                            "partitioned anew",
                            "moved by a chain",
                            "gave up what an audit had not found",
                            "audit REFUSED, unaccounted",
                            "audit REFUSED, retired",
                            "release, no file printed",
                            "forgotten",
                            "bundled",
                            "restored",
                            "rolled back",
                            "rotted",
                            "swapped sides refused",
                            "lossy migration refused",
                            "migration of an archive that was partitioned anew refused",
                            "faithful migration certified",
                            "advice, extra removed",
                            "advice, extra kept",
                            "advice, missing added",
                            "advice, misplaced purged",
                            "audit VERIFIED",
                            "audit MISMATCH, released-rows-differ",
                            "audit of a bundle VERIFIED",
                            "verdict REFUSED, released-rows-at-risk",
                            "verdict REFUSED, released-file-in-archive",
                            "exit 2 from VERIFY",
                            "exit 2 from FORGET");
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            modulo gives way to a map that lacks a value | VERIFY 0 29, MAP 2 15, VERIFY 0 17
            that value, once released, gets another shard | RELEASE 1 1, DELETE_PRINTED 0 0, MAP 2 15, INTERRUPT 1 0, MAP 0 1, FOLLOW_ADVICE 0 10
            a map drops a value of another shard | MAP 3 68, VERIFY 4 28, MAP 3 79, VERIFY 4 7
            one report calls a row misplaced and extra | MAP 1 50, MAP 0 114, FOLLOW_ADVICE 2 116
            a purged row is extra in the next report | MISPLACE_ROW 1 60, FOLLOW_ADVICE 3 60, FOLLOW_ADVICE 5 34
            a second job has its key in another order | DELETE_UNRELEASED 2 118, KEY 1 97, SECOND_JOB 2 75, FOLLOW_ADVICE 2 21
            a second job reads a moved archive | RELEASE 0 0, DELETE_PRINTED 0 0, ARCHIVE_PATH 4 2, SECOND_JOB 0 0, LATE_ROW 1 0, VERIFY 0 0
            a second job has a longer key and a copy | RELEASE 0 0, DELETE_PRINTED 0 0, ARCHIVE_PATH 0 2, KEY 0 2, SECOND_JOB 0 0, LATE_ROW 1 0, VERIFY 0 0
            an audit misreads a row out of the range | RANGE 0 86, RELEASE 2 6, WRONG_BYTES 3 41
            a job has released against two archives | RELEASE 0 0, ARCHIVE_PATH 0 2, RELEASE 0 0, DELETE_PRINTED 0 2, SECOND_JOB 0 0, ARCHIVE_PATH 0 21, LATE_ROW 1 0, VERIFY 0 0
            an audit that follows a killed one meets rot | LATE_ROW 0 89, RELEASE 1 78, INTERRUPT 4 27, DELETE_PRINTED 4 12, VERIFY 0 91, ROT 3 68, RELEASE 0 1
            a job releases the archive of another's release | MIRROR_SOURCE 0 0, RELEASE 0 0, SECOND_JOB 0 0, ARCHIVE_PATH 0 14, SOURCE_PATH 0 1, RELEASE 0 0, OTHER_JOB 0 0, VERIFY 0 0
            a worker keeps the columns of a lost release | VERIFY 1 1, BACK_UP 0 0, RELEASE 0 0, NOTE_COLUMN 0 8, BACK_UP 0 0, ROLL_BACK 0 1, RELEASE 0 0, ROLL_BACK 0 0, VERIFY 0 1
            a job releases during another's run | SECOND_JOB 0 0, DELETE_FROM_DATABASE 0 1, SOURCE_PATH 0 2, PAUSE 3 60, RELEASE 0 0
            a job verifies what another calls extra elsewhere | SWAP_SIDES 5 22, VERIFY 1 1, SECOND_JOB 1 69, SWAP_SIDES 5 56, VERIFY 1 1
            a job verifies while another lists its rows as extra | SECOND_JOB 4 4, SWAP_SIDES 1 45, PAUSE 2 103, FOLLOW_ADVICE 0 30
            a job releases what another calls extra elsewhere | SWAP_SIDES 5 22, VERIFY 1 1, SECOND_JOB 1 69, SWAP_SIDES 5 56, RELEASE 1 1
            a job releases the archive of another's verdict | MIRROR_SOURCE 0 0, SECOND_JOB 0 0, SWAP_SIDES 0 0, VERIFY 0 0, OTHER_JOB 0 0, RELEASE 0 0, OTHER_JOB 0 0, VERIFY 0 0
            a shard that was released twice is topped up | RELEASE 3 51, EXPORT 1 10, TOP_UP 1 69
            a job lacks a column that an erasure redacts | RELEASE 0 85, ERASE 3 6, TEXT_COLUMN 2 99, VERIFY 0 24, MOVE_BY_CHAIN 0 79
            an erasure reaches a shard that has left another job | CERTIFY 2 42, SHARD_COUNT 3 95, REPARTITION 1 57, SECOND_JOB 0 60, OTHER_JOB 2 36, PAUSE 0 118, RELEASE 0 87, ERASE 5 56
            or a job whose home has not followed its path | MIRROR_SOURCE 5 38, CHAIN 5 19, FOLLOW_ADVICE 3 30, RELEASE_TWO_JOBS 3 31, CHAIN 1 116, ACCEPT_GONE 1 59, KEY 0 103, ACCEPT_GONE 0 4, FOLLOW_ADVICE 2 45, ERASE 1 103
            retired rows are verified again | SECOND_JOB 4 96, DELETE_FROM_DATABASE 5 34, SOURCE_PATH 3 38, RELEASE_TWO_JOBS 4 32, OTHER_JOB 5 44, RETIRE 5 46, PAUSE 5 88, PAUSE 1 34, OTHER_JOB 3 1, FOLLOW_ADVICE 1 90
            a bundle lacks a certificate's manifest | CERTIFY 3 104, LATE_ROW 1 48, RELEASE_TWO_JOBS 3 6, BUNDLE 0 83, LOSE_STATE 0 50, CHAIN 5 57, INSIST 0 77, DELETE_PRINTED 3 33, LATE_ROW 5 15, LOSE_STATE 3 39, CERTIFY 1 96
            another job of the archive lacks a map entry | CHAIN 5 22, RELEASE 1 28, MAP 1 71, FOLLOW_ADVICE 5 79, MAP 0 41, ERASE 2 34, ERASE 3 24, RELEASE 4 4, ERASE 3 82
            or names a column wrongly | SECOND_JOB 0 52, INSIST 0 22, OTHER_JOB 3 14, INSIST 3 51, COLUMN_NAMES 5 96, PAUSE 2 81, ERASE 4 98
            a shard with misplaced rows is to be accepted | INSIST 2 102, SWAP_SIDES 0 44, EXPORT 0 119, UNDO_EDIT 0 14, ACCEPT_GONE 1 1
            a selected row lies beyond the range under another schema | RANGE 4 106, CERTIFY 0 99, ERASE 4 65, COLUMN_NAMES 0 18, VERIFY 3 114, ERASE 3 51
            a whole export holds rows that are all to be erased | CHAIN 3 39, TOP_UP_WHILE_ERASING 3 28, OTHER_JOB 5 67, PAUSE 4 118, REPARTITION 2 10
            erased rows come back to two records of the same rows | TOP_UP_WHILE_ERASING 4 61, UNDO_ERASURES 3 105
            an erasure is withdrawn beside a file of later rows | CERTIFY 3 70, LATE_ROW 2 98, UNDO_ERASURES 4 64
            a shard was released twice before a withdrawn erasure | RANGE 5 83, RELEASE 0 66, EXPORT 0 16, TOP_UP_WHILE_ERASING 3 82
            or was topped up during an earlier one | TOP_UP 0 88, ERASE 0 8, TOP_UP_WHILE_ERASING 4 6, TOP_UP_WHILE_ERASING 4 16
            or its base has no record with the open erasures' rows | INSIST 4 39, ERASE 2 27, RELEASE 0 80, UNDO_ERASURES 5 44, TOP_UP_WHILE_ERASING 4 83
            or nothing says what another of them took | TOP_UP_WHILE_ERASING 3 72, ERASE 3 57, TOP_UP_WHILE_ERASING 5 78
            a tally is older than the order of the columns | CERTIFY 0 91, ACCEPT_GONE 3 112, NOTE_COLUMN 1 53, ACCEPT_GONE 2 7
            or than a loss that was accepted during an erasure | ACCEPT_GONE 1 37, ERASE 2 7, INSIST 1 79, ACCEPT_GONE 2 24, ACCEPT_GONE 1 43
            erased rows are verified again before any release | CERTIFY 2 24, UNDO_ERASURES 1 77, MIRROR_SOURCE 1 10, ERASE 3 38
            a top-up's remainder moves beside a late row | TOP_UP 2 60, LATE_ROW 5 52, TEXT_COLUMN 2 41, UNDO_ERASURES 4 37, TEXT_COLUMN 2 10, EXPORT 1 60, TOP_UP 1 82, MOVE_BY_CHAIN 3 103
            a release is repeated after its certified top-up | TOP_UP 5 8, MIGRATE 1 108, MAP 4 61, RELEASE 5 40, REPARTITION 4 103
            redacted values come back to a certificate of other terms | CERTIFY 4 38, TEXT_COLUMN 4 108, RELEASE 4 15, UNDO_ERASURES 0 90
            a redaction could hide an altered late row | TOP_UP_WHILE_ERASING 0 4
            or an erasure a second copy of a row | TOP_UP_WHILE_ERASING 1 11
            a source row is misread out of the range | RANGE 0 86, WRONG_BYTES 3 0, FOLLOW_ADVICE 0 10, VERIFY 0 0
            another job calls a released row altered | RELEASE 0 116, DELETE_PRINTED 3 60, LATE_ROW 3 29, UPDATE_ROW 4 48, LATE_ROW 5 17, EXPORT 4 85, SWAP_SIDES 0 51, SECOND_JOB 4 88, UPDATE_ROW 4 1, EXPORT 2 10, FOLLOW_ADVICE 4 97
            a job's first read meets rot that another has not | SECOND_JOB 4 51, RELEASE 0 40, PAUSE 5 73, COMPACT 0 118, RELEASE 4 28, PAUSE 0 56, ROT 1 97, OTHER_JOB 3 101, RELEASE_TWO_JOBS 5 23
            a gate names the blank of a ledger that has gone back | FOLLOW_ADVICE 1 97, BACK_UP 4 2, ROLL_BACK 0 71, CHAIN 0 57, INSIST 1 89
            a waiver has to name two risks | RANGE 3 13, TOP_UP_WHILE_ERASING 0 15, COLUMN_NAMES 5 53, TOP_UP 3 11, ACCEPT_GONE 4 83, INSIST 3 32
            a whole export lies beside released files with an accepted loss | DELETE_FROM_DATABASE 1 9, RELEASE_TWO_JOBS 5 76, ACCEPT_GONE 0 78, EXPORT 1 29, FOLLOW_ADVICE 5 53, RELEASE 1 1
            """)
    void whatTheHuntFoundStaysFixed(String name, String steps) {
        assertThat(failure(RandomOperatorStep.parse(steps), new HashMap<>()))
                .as(name)
                .isNull();
    }

    @Test
    void aRewrittenSourceOfAReleaseIsNotExtra() {
        String steps = "VERIFY 3 37, RELEASE 1 29, DELETE_FROM_DATABASE 1 102, COLUMN_NAMES 0 28, SWAP_SIDES 1 115,"
                + " COMPACT 4 74, SECOND_JOB 3 118, DAMAGE 3 35, EXPORT 2 40, RELEASE 5 117";

        assertThat(failure(RandomOperatorStep.parse(steps), new HashMap<>())).isNull();
    }

    @Test
    void aReleasedKeyInACopyWithOtherColumnsIsToBeKept() {
        String steps = "RANGE 1 48, SECOND_JOB 2 30, ARCHIVE_PATH 3 31, TEXT_COLUMN 1 71, RELEASE 0 72,"
                + " DELETE_PRINTED 3 25, OTHER_JOB 5 84, COMPACT 5 56, RELEASE 4 81";

        assertThat(failure(RandomOperatorStep.parse(steps), new HashMap<>())).isNull();
    }

    @Test
    void aChainMovesRowsThatWereToppedUpUnderAnotherColumn() {
        String steps = "TOP_UP 2 60, LATE_ROW 5 52, TEXT_COLUMN 2 10, COMPACT 0 99, TOP_UP 1 82, MOVE_BY_CHAIN 3 103";

        assertThat(failure(RandomOperatorStep.parse(steps), new HashMap<>())).isNull();
    }

    @Test
    void aWholeExportPassesBesideAnAcceptedRow() {
        String steps =
                "RELEASE 0 103, CERTIFY 0 102, LATE_ROW 1 26, ACCEPT_GONE 4 104, FOLLOW_ADVICE 0 44, UNDO_ERASURES 2 43";

        assertThat(failure(RandomOperatorStep.parse(steps), new HashMap<>())).isNull();
    }

    @Test
    void anErasureFollowsAnAcceptedLossBesideALateRow() {
        String steps = "MAP 2 87, MAP 2 21, EXPORT 4 109, TOP_UP 4 85, ACCEPT_GONE 0 40, LATE_ROW 0 74, ERASE 4 64";

        assertThat(failure(RandomOperatorStep.parse(steps), new HashMap<>())).isNull();
    }

    @Test
    @KnownBug("a rewritten copy lists a released key as extra, to be kept")
    void aRewrittenCopyThatBecomesAHomeListsNoReleasedKey() {
        String steps = "INSIST 3 103, MOVE_BY_CHAIN 5 0, REPARTITION 1 114, MOVE_BY_CHAIN 5 9, EXPORT 0 57,"
                + " COMPACT 3 22, RELEASE 5 56";

        assertThat(failure(RandomOperatorStep.parse(steps), new HashMap<>())).isNull();
    }

    @Test
    void aSeedAlwaysGivesTheSameTrace() {
        for (long seed = -10; seed < 10; seed++) {
            assertThat(HUNT.trace(RandomOperatorStep.draw(seed))).isEqualTo(HUNT.trace(RandomOperatorStep.draw(seed)));
        }
    }

    /** Prints all that happens in the steps that a failure names. */
    @Test
    @EnabledIfSystemProperty(named = "operator.steps", matches = ".+")
    void replay() {
        var _ = RandomOperator.run(RandomOperatorStep.parse(System.getProperty("operator.steps")), System.out::println);
    }

    /** The invariant that the steps break, if any. Otherwise what happened is added to {@code counts}. */
    private static @Nullable String failure(List<RandomOperatorStep> steps, Map<String, Long> counts) {
        return RandomOperatorHunt.failure(() ->
                RandomOperator.run(steps, line -> {}).forEach((what, count) -> counts.merge(what, count, Long::sum)));
    }
}
