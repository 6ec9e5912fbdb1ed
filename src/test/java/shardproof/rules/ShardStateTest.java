package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.PENDING;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;
import static shardproof.rules.Samples.EXPORT;
import static shardproof.rules.Samples.FILES;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.OTHER_FILES;
import static shardproof.rules.Samples.ROWS;
import static shardproof.rules.Samples.basis;
import static shardproof.rules.Samples.decided;
import static shardproof.rules.Samples.pending;
import static shardproof.rules.Samples.release;
import static shardproof.rules.Samples.released;
import static shardproof.rules.Samples.source;

import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Offender;
import shardproof.row.Column;

class ShardStateTest {
    private static final Decision REFUSAL = Decision.refused(0, 1, new Refusal(Code.NULL_KEY, "a: NULL"));
    private static final Decision PASS = Samples.decision(VERIFIED, basis(ROWS), "statement", Decision.READER);

    @Test
    void aDecisionWithoutOffencesListsNoExtraKey() {
        assertThat(PASS.listsExtraKeys()).isFalse();
        assertThat(REFUSAL.listsExtraKeys()).isFalse();
    }

    @Test
    void aRaiseVoidsAVerdictForItsFirstCauseAndClearsARefusal() {
        ShardState voided = decided(VERIFIED).raise("first").raise("second");
        ShardState refused = pending().withDecision(REFUSAL);

        assertThat(voided).returns(VOID, ShardState::verdict).returns("first", ShardState::reason);
        assertThat(voided).returns(3L, ShardState::generation).returns(null, ShardState::standing);
        assertThat(pending().verdict()).isEqualTo(PENDING);
        assertThat(voided.statement()).isNull();
        assertThat(decided(MISMATCH).statement()).isNull();
        assertThat(refused).returns(REFUSED, ShardState::verdict).returns("a: NULL", ShardState::reason);
        assertThat(refused.raise("changed"))
                .returns(PENDING, ShardState::verdict)
                .returns(null, ShardState::reason);
    }

    @Test
    void onlyTheFirstVerdictOnTheListedInputIsAccepted() {
        var basis = new Decision.Basis("root", "node", 1, 6, source(EXPORT, ROWS), FILES);
        Decision live = Samples.decision(VERIFIED, basis, "statement", Decision.READER);

        assertThat(pending().accepts(PASS)).isTrue();
        assertThat(pending().accepts(REFUSAL)).isTrue();
        assertThat(pending().withDecision(REFUSAL).accepts(PASS)).isTrue();
        assertThat(pending().withDecision(REFUSAL).accepts(REFUSAL)).isFalse();
        assertThat(pending().raise("changed").accepts(PASS)).isFalse();
        assertThat(decided(MISMATCH).accepts(PASS)).isFalse();
        assertThat(pending().withListing(FILES, FILES, 2L).accepts(live)).isTrue();
        assertThat(pending().withListing(FILES, OTHER_FILES, 2L).accepts(live)).isFalse();
    }

    @Test
    void anEarlierReadersDecisionHasACodeAndNeedsAReviewWhileItStands() {
        ShardState old = pending().withDecision(Samples.decision(VERIFIED, basis(ROWS), "statement", 0));

        Decision objected =
                new Decision(0, 1, VERIFIED, Code.READ_BACK, "a", basis(ROWS), null, "statement", Decision.READER);
        assertThat(List.of(
                        old,
                        pending().withDecision(objected),
                        decided(VERIFIED),
                        pending().withDecision(REFUSAL)))
                .map(ShardState::isProvisional)
                .containsExactly(true, true, false, false);
        assertThat(old.needsReview()).isTrue();
        assertThat(old.raise("changed").needsReview()).isFalse();
        assertThat(old.decision().code()).isNull();
        assertThat(Decision.refused(0, 1, new Refusal(Code.NULL_KEY, "a")).code())
                .isEqualTo(Code.NULL_KEY);
        assertThat(new Decision(0, 1, REFUSED, null, "old", null, null, null, 0).code())
                .isEqualTo(Code.UNSPECIFIED);
    }

    @Test
    void anEarlierVersionsExtraKeysAreToBeKept() {
        var extra = Samples.offences(Offender.Kind.EXTRA);
        ShardState old = pending().withDecision(new Decision(0, 1, MISMATCH, null, null, basis(ROWS), extra, null, 0));

        assertThat(old.reason()).contains("keep");
        assertThat(old.confirmedBy(Decision.READER).reason()).isNull();
        assertThat(pending()
                        .withDecision(Samples.decision(MISMATCH, basis(ROWS), "", 0))
                        .reason())
                .isNull();
    }

    @Test
    void aReleaseCoversItsOwnFilesAndItsOwnCertificate() {
        ShardState state = released(release(JOB, FILES, "earlier"), release(JOB));

        assertThat(state.receipt()).isEqualTo("receipt");
        assertThat(state.raise("changed").receipt()).isNull();
        assertThat(decided(VERIFIED).receipt()).isNull();
        assertThat(state.sourceIsReleased()).isTrue();
        assertThat(state.withListing(OTHER_FILES, null, 3L).sourceIsReleased()).isFalse();
        assertThat(decided(VERIFIED).sourceIsReleased()).isFalse();
        assertThat(state.hasReleased(source(EXPORT, ROWS))).isTrue();
        assertThat(state.hasReleased(source(EXPORT, FILES))).isFalse();
    }

    @Test
    void releasedRowsKeepTheTermsUnderWhichTheyWereRead() {
        Job edited = Samples.mapped("a")
                .withColumns(List.of(Samples.ID, Samples.YEAR, Samples.BODY, Samples.LATER), List.of("later"))
                .withArchive("/moved/", true, null, SideSettings.NONE);
        List<String> slots = Column.names(JOB.columns());
        Terms kept = Samples.terms(JOB.withArchive("/moved/", true, null, SideSettings.NONE));
        Release unplaced = release(JOB).withTerms(Samples.terms(JOB).withPlacing(null));
        Release unknown = new Release(basis(ROWS), "statement", "receipt", null, null);

        assertThat(released(release(JOB)).terms(source(EXPORT, ROWS), edited, slots))
                .isEqualTo(kept);
        assertThat(released(unplaced).terms(source(EXPORT, ROWS), edited, slots))
                .isEqualTo(kept.withPlacing(Placing.of(edited)));
        assertThat(List.of(pending(), released(unknown), released(release(JOB, FILES, "other rows"))))
                .map(state -> state.terms(source(EXPORT, ROWS), edited, slots))
                .containsOnly(Terms.of(edited, slots));
        assertThat(unknown.placing()).isNull();
    }

    @Test
    void aShardThatWasVerifiedOnTwoSetsOfRowsRemembersThat() {
        ShardState twice = pending().withVerified("first", ROWS).withVerified("second", ROWS);

        assertThat(twice.verified()).isEqualTo(new ShardState.Verified("second", ROWS, 0, false));
        assertThat(twice.withVerified("third", FILES)
                        .withVerified("fourth", FILES)
                        .verified())
                .isEqualTo(new ShardState.Verified("fourth", null, 0, false));
    }

    @Test
    void aRestoredReleaseKeepsItsEnvelopes() {
        var origin = new Release.Origin("key", "certificate", "receipt");

        assertThat(release(JOB).withOrigin(origin).withTerms(Samples.terms(JOB)).origin())
                .isEqualTo(origin);
    }
}
