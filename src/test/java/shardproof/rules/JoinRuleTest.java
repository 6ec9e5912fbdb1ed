package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import shardproof.reconcile.Attempt;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.DifferenceTable;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Join;
import shardproof.workstore.Ref;

class JoinRuleTest {
    private static final int CAP = 5;
    private static final Ref LEADS = new Ref("leads", 0);
    private static final Digest ARCHIVE = new Digest(10, 100, 1000);
    private static final Digest MISSING = new Digest(2, 7, 9);
    private static final Digest PART = new Digest(1, 3, 4);
    private static final Digest BUCKETS = new Digest(4, 5, 6);
    private static final Comparison SIDES = Comparison.summary(ARCHIVE.plus(MISSING), ARCHIVE, 3, 1, 4);
    private static final Attempt WHOLE = Attempt.join(LEADS, BUCKETS);

    @Test
    void aJoinThatMakesUpTheDifferenceIsExact() {
        assertThat(JoinRule.of(SIDES, WHOLE, sums(MISSING), 2, CAP))
                .isEqualTo(new JoinRule.Shown(new Judge.Drilled(BUCKETS, BUCKETS, 4, 2), true, true));
    }

    @Test
    void aShortListThatDoesNotIsUnsettledAndWouldBeRefused() {
        assertThat(JoinRule.of(SIDES, WHOLE, sums(PART), CAP, CAP))
                .isEqualTo(new JoinRule.Shown(
                        new Judge.Drilled(BUCKETS.plus(MISSING), BUCKETS.plus(PART), 4, CAP), false, false));
    }

    @Test
    void aListPastTheCapNeedNotExplainAll() {
        assertThat(JoinRule.of(SIDES, WHOLE, sums(PART), CAP + 1, CAP))
                .isEqualTo(new JoinRule.Shown(new Judge.Drilled(BUCKETS, BUCKETS, 4, CAP + 1), false, true));
    }

    @Test
    void everyCountMustAgree() {
        assertThat(JoinRule.explainsAll(SIDES, WHOLE, sums(new Digest(2, 8, 9))))
                .isFalse();
        assertThat(JoinRule.explainsAll(SIDES, WHOLE, new Join.Sums(BUCKETS, MISSING, 1, 0, 3, 4)))
                .isFalse();
        assertThat(JoinRule.explainsAll(SIDES, WHOLE, new Join.Sums(BUCKETS, MISSING, 0, 1, 3, 4)))
                .isFalse();
        assertThat(JoinRule.explainsAll(SIDES, WHOLE, new Join.Sums(BUCKETS, MISSING, 0, 0, 2, 4)))
                .isFalse();
        assertThat(JoinRule.explainsAll(SIDES, WHOLE, new Join.Sums(BUCKETS, MISSING, 0, 0, 3, 3)))
                .isFalse();
    }

    @Test
    void keysThatAreJoinedWithoutTheirContentMustHaveTheWeightOfTheRest() {
        long weight = DifferenceTable.weightOf(MISSING.minus(PART));
        Join.Sums joined = new Join.Sums(BUCKETS, PART, 1, 0, 3, 4);

        assertThat(JoinRule.explainsAll(SIDES, new Attempt(Attempt.Kind.JOIN, LEADS, BUCKETS, weight), joined))
                .isTrue();
        assertThat(JoinRule.explainsAll(SIDES, new Attempt(Attempt.Kind.JOIN, LEADS, BUCKETS, weight + 2), joined))
                .isFalse();
    }

    private static Join.Sums sums(Digest difference) {
        return new Join.Sums(BUCKETS, difference, 0, 0, 3, 4);
    }
}
