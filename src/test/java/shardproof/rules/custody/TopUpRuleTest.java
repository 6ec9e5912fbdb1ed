package shardproof.rules.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;
import shardproof.rules.TopUp;
import shardproof.workstore.Ref;

class TopUpRuleTest {
    private static final Job JOB = Owings.job("notes", "");
    private static final Obligation OWED = Owings.owed(JOB, Obligation.Kind.RELEASE, 0);
    private static final Digest LATER = new Digest(2, 7, 7);
    private static final Digest WHOLE = OWED.digest().plus(LATER);
    private static final Release RELEASE = new Release(OWED.basis(), "certificate", "receipt", OWED.terms(), null);
    private static final Custody CUSTODY = Custody.of(List.of(OWED), List.of());

    @Test
    void aBaseIsAnOpenRecordOfTheShardUnderTheSameKeys() {
        var rule = new TopUpRule(CUSTODY, OWED.terms(), OWED.hashKey());
        Job longerKey = new Job("notes", JOB.columns(), List.of("id", "year"), "id", null, JOB.sources(), "/kept/", 10);
        Custody retired = CUSTODY.replacing(each -> each.with(Obligation.State.RETIRED));

        assertThat(rule.bases(0, WHOLE, LATER)).containsExactly(OWED);
        assertThat(rule.bases(1, WHOLE, LATER)).isEmpty();
        assertThat(rule.bases(0, WHOLE, new Digest(2, 7, 8))).isEmpty();
        assertThat(Stream.of(
                        new TopUpRule(CUSTODY, OWED.terms(), "another"),
                        new TopUpRule(retired, OWED.terms(), OWED.hashKey()),
                        new TopUpRule(CUSTODY, Terms.of(longerKey, OWED.terms().slots()), OWED.hashKey())))
                .allMatch(other -> other.bases(0, WHOLE, LATER).isEmpty());
    }

    @Test
    void filesThatHaveContradictedTheirReleaseAreNotPassedOver() {
        ShardState state = ShardState.initial(0)
                .withReleases(List.of(RELEASE, RELEASE.withBorneOut(false), RELEASE.withBorneOut(true)));
        var others = new Digest(6, 9, 9);

        assertThat(TopUpRule.covering(state)).containsExactly(RELEASE, RELEASE.withBorneOut(true));
        assertThat(TopUpRule.contradicts(RELEASE, true, others)).isTrue();
        assertThat(TopUpRule.contradicts(RELEASE, false, others)).isFalse();
        assertThat(TopUpRule.contradicts(RELEASE, true, OWED.digest())).isFalse();
        assertThat(TopUpRule.contradicts(RELEASE, true, LATER)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "1, false, false, 0, true",
        "0, true, false, 3, true",
        "0, true, false, 0, false",
        "0, true, true, 3, false",
        "0, false, false, 3, false"
    })
    void withoutLaterRowsItTakesANewFileOfAnotherRangeBesideARelease(
            long later, boolean released, boolean covered, long outside, boolean news) {
        Decision.Source then = RELEASE.source();
        ShardState state = ShardState.initial(0)
                .withReleases(released ? List.of(RELEASE) : List.of())
                .withListing(covered ? then.files() : LATER, null, null);
        var source =
                new Decision.Source(then.export(), then.pages(), then.files(), then.rows(), then.encoding(), outside);

        assertThat(TopUpRule.hasNews(state, source, new Digest(later, 0, 0), null))
                .isEqualTo(news);
    }

    @Test
    void theJoinMustMeetEverySoughtKeyAndNoOtherOffence() {
        assertThat(TopUpRule.foundEachOnce(Map.of(Offender.Kind.EXTRA, 2L), 2)).isTrue();
        assertThat(TopUpRule.foundEachOnce(Map.of(Offender.Kind.EXTRA, 1L), 2)).isFalse();
        assertThat(TopUpRule.foundEachOnce(Map.of(Offender.Kind.EXTRA, 2L, Offender.Kind.DUPLICATE, 1L), 2))
                .isFalse();
    }

    @Test
    void aTopUpsFilesLeaveItsBaseAsTheRest() {
        Heir topUp = heir(
                "top-up",
                OWED.basis().withSource("root", RELEASE.source().with(new TopUp(LATER, OWED.digest()))),
                OWED.id());

        assertThat(ProofRule.hasRest(topUp, LATER)).isTrue();
        assertThat(ProofRule.hasRest(topUp, Digest.EMPTY)).isFalse();
        assertThat(ProofRule.hasRest(OWED, Digest.EMPTY)).isTrue();
    }

    @Test
    void scratchKeepsOnlyTheKeysOfRowsThatNoReleaseHolds() {
        var released = new SourceKeys(List.of(new Ref("a", 1)), 6);
        var later = new SourceKeys(List.of(new Ref("b", 1)), 2);
        Heir same = heir("same", OWED.basis().withKeys(released), OWED.id());
        Heir topUp = heir(
                "top-up",
                OWED.basis()
                        .withSource("root", RELEASE.source().with(new TopUp(OWED.digest(), LATER)))
                        .withKeys(later),
                "same");
        Custody custody = Custody.of(List.of(OWED), List.of(same, topUp));

        assertThat(ProofRule.withKeysToTry(custody.lineage(OWED)))
                .extracting(Decision.Basis::keys)
                .containsExactly(later, released);
        assertThat(ProofRule.keptKeys(custody)).containsExactly(later);
        assertThat(ProofRule.keptKeys(CUSTODY)).isEmpty();
    }

    private static Heir heir(String id, Decision.Basis basis, String of) {
        return new Heir(
                id, 0, OWED.terms(), OWED.hashKey(), basis.rows(), OWED.reader(), OWED.home(), basis, Set.of(of));
    }
}
