package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.rules.Samples.EXPORT;
import static shardproof.rules.Samples.FILES;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.OTHER_FILES;
import static shardproof.rules.Samples.ROWS;
import static shardproof.rules.Samples.decided;
import static shardproof.rules.Samples.pending;
import static shardproof.rules.Samples.release;
import static shardproof.rules.Samples.released;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TrailTest {
    private static final ShardState INTACT = released(release(JOB));

    @Test
    void theMostFilesAreKeptUntilAVerifiedOrAnotherPath() {
        assertThat(Trail.NONE.listed("/a/", pending(), 0, Set.of()).mostFiles()).isEqualTo(2);
        Trail five = Trail.NONE.listed("/a/", pending(), 5, Set.of());
        assertThat(five.listed("/a/", pending(), 1, Set.of()).mostFiles()).isEqualTo(5);
        assertThat(five.listed("/b/", pending(), 1, Set.of()).mostFiles()).isOne();
        assertThat(five.listed(null, pending(), 0, Set.of()).mostFiles()).isZero();
        assertThat(five.decided(MISMATCH, pending()).mostFiles()).isEqualTo(5);
        assertThat(five.decided(VERIFIED, pending()).mostFiles()).isEqualTo(2);
    }

    @Test
    void aMismatchAfterAReleaseOutlastsEverythingButAVerified() {
        Trail lost = Trail.NONE.decided(MISMATCH, INTACT);
        assertThat(lost.decided(REFUSED, INTACT).isMismatchedSinceRelease(INTACT))
                .isTrue();
        assertThat(lost.decided(VERIFIED, INTACT).isMismatchedSinceRelease(INTACT))
                .isFalse();
        assertThat(Trail.NONE.decided(MISMATCH, pending()).isMismatchedSinceRelease(decided(MISMATCH)))
                .isFalse();

        ShardState ofAnEarlierFormat = decided(MISMATCH).withReleases(List.of(release(JOB)));
        assertThat(Trail.NONE.decided(REFUSED, ofAnEarlierFormat).mismatched()).isTrue();
        assertThat(Trail.NONE.isMismatchedSinceRelease(pending().withReleases(List.of(release(JOB)))))
                .isFalse();
    }

    @Test
    void underARangeOnlyACountOfThisSourceAndListingIsGiven() {
        var ranged = new Decision.Source(EXPORT, List.of(), FILES, ROWS, "encoding", 1);
        assertThat(Trail.NONE.deletableFiles(Samples.source(EXPORT, ROWS), 3L)).isEqualTo(3);
        assertThat(Trail.NONE.deletableFiles(ranged, 0L)).isZero();
        assertThat(Trail.NONE.deletableFiles(ranged, null)).isNull();
        assertThat(Trail.NONE.deletableFiles(ranged, 3L)).isNull();

        Trail counted = Trail.NONE.counted(new Trail.Deletable(FILES, ROWS, 3, 1, FILES));
        assertThat(counted.deletableFiles(ranged, 3L, FILES)).isOne();
        assertThat(counted.deletableFiles(ranged, 3L, OTHER_FILES)).isNull();
        assertThat(counted.deletableFiles(ranged, 3L)).isOne();
        assertThat(counted.deletableFiles(ranged, 2L)).isNull();
        assertThat(Trail.NONE
                        .counted(new Trail.Deletable(OTHER_FILES, ROWS, 3, 1, FILES))
                        .deletableFiles(ranged, 3L))
                .isNull();
    }
}
