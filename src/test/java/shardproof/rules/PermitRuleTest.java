package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.rules.Samples.FILES;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.OTHER_FILES;
import static shardproof.rules.Samples.ROWS;

import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;

class PermitRuleTest {
    private static final List<Permit> PERMITS =
            List.of(new Permit(0, Samples.basis(ROWS), "statement", Samples.terms(JOB)));

    @Test
    void aCertifiedSourceThatHasChangedMayBeGone() {
        ShardState state = Samples.decided(MISMATCH);

        assertThat(rule(0, state).whyKeepAltered(OTHER_FILES)).contains("certified");
        assertThat(rule(0, state).whyKeepAltered(FILES)).isNull();
        assertThat(rule(1, state).whyKeepAltered(OTHER_FILES)).isNull();
    }

    @Test
    void onlyASourceThatIsGoneWithoutAReleaseLeavesItsRowsToTheArchive() {
        ShardState gone = Samples.pending().withListing(OTHER_FILES, null, 0L);
        Terms terms = Samples.terms(JOB);

        assertThat(rule(0, gone).deletedRows(terms)).isEqualTo(ROWS);
        assertThat(rule(1, gone).deletedRows(terms)).isNull();
        assertThat(rule(0, gone.withListing(OTHER_FILES, null, 1L)).deletedRows(terms))
                .isNull();
        assertThat(rule(0, gone.withReleases(List.of(Samples.release(JOB)), null))
                        .deletedRows(terms))
                .isNull();
        assertThat(after(gone, null, Digest.EMPTY).deletedRows(terms)).isNull();
        assertThat(List.of(
                        terms.withFormerMeanings(!terms.formerMeanings()),
                        terms.withPlacing(null),
                        Samples.terms(Samples.years("1", null)),
                        Samples.terms(Samples.job("notes", List.of("id", "year"), null, 2)),
                        Terms.of(JOB.withColumns(List.of(Samples.ID), List.of()), terms.slots())))
                .allMatch(other -> rule(0, gone).deletedRows(other) == null);
    }

    @Test
    void anArchiveWithOtherRowsThanThoseIsNoMereAbsence() {
        var absent = new Refusal(Code.SOURCE_ABSENT, "absent");

        assertThat(PermitRule.afterDeletion(absent, ROWS, ROWS).code()).isEqualTo(Code.SOURCE_ABSENT);
        assertThat(PermitRule.afterDeletion(absent, ROWS, Digest.EMPTY).code()).isEqualTo(Code.UNACCOUNTED);
    }

    @Test
    void aBundleTellsOfLaterRowsUntilAReleaseHasOthers() {
        Digest more = new Digest(9, 7, 8);
        Release first = Samples.release(JOB).withCertifiedSince(more);
        ShardState restored = Samples.released(first);
        ShardState releasedAgain = restored.withReleases(List.of(first, Samples.release(JOB, more, "second")), null);

        for (ShardState state : List.of(restored, restored.withVerified("root", ROWS))) {
            assertThat(rule(0, state).lostBeyondRelease(restored).code()).isEqualTo(Code.UNACCOUNTED);
        }
        assertThat(rule(0, releasedAgain).certifiedSince(more)).isNull();
        assertThat(ReleaseOrder.merge(List.of(Samples.release(JOB)), List.of(first)))
                .containsExactly(first);
        assertThat(ReleaseOrder.merge(List.of(first), List.of(Samples.release(JOB))))
                .containsExactly(first);
    }

    @Test
    void anArchiveThatEqualsItsReleaseLacksWhatWasCertifiedSince() {
        Digest more = new Digest(9, 7, 8);
        ShardState released = Samples.released(Samples.release(JOB));
        ShardState releasedAgain = Samples.released(Samples.release(JOB, more, "second"));
        ShardState lost = Samples.decided(MISMATCH);

        assertThat(after(released, ROWS, more).lostBeyondRelease(released).code())
                .isEqualTo(Code.UNACCOUNTED);
        assertThat(after(released, ROWS, more).lostBeyondRelease(lost)).isNull();
        assertThat(after(released, ROWS, ROWS).lostBeyondRelease(released)).isNull();
        assertThat(after(released, null, more).lostBeyondRelease(released)).isNull();
        assertThat(after(releasedAgain, ROWS, more).lostBeyondRelease(released)).isNull();
        assertThat(after(Samples.pending(), ROWS, more).lostBeyondRelease(released))
                .isNull();
    }

    @Test
    void permitsAreSearchedUnlessEveryVerdictHadTheReleasedRows() {
        Digest more = new Digest(9, 7, 8);
        List<Permit> later = List.of(new Permit(0, Samples.basis(more), "statement", Samples.terms(JOB), ROWS));
        List<Permit> same = List.of(new Permit(0, Samples.basis(ROWS), "statement", Samples.terms(JOB), ROWS));
        ShardState neverVerified = ShardState.initial(0);

        assertThat(new PermitRule(0, neverVerified, later).certifiedSince(ROWS)).isEqualTo(more);
        assertThat(new PermitRule(0, neverVerified, same).certifiedSince(ROWS)).isNull();
        assertThat(new PermitRule(0, neverVerified.withVerified("root", ROWS), later).certifiedSince(ROWS))
                .isNull();
    }

    @Test
    void aBundleKnowsTheLastVerdictOfAShardThatWasOnlyCertified() {
        Terms later = Samples.terms(Samples.years("1", null));
        ShardState verified = Samples.decided(VERIFIED);
        Digest fewer = new Digest(1, 1, 1);

        assertThat(rule(0, verified).unreleased(null, false)).isEqualTo(PERMITS.getFirst());
        assertThat(after(verified, null, fewer).unreleased(later, false))
                .isEqualTo(new Permit(0, Samples.basis(ROWS), "statement", later));
        assertThat(rule(1, verified).unreleased(later, false)).isNull();
        assertThat(rule(0, Samples.released(Samples.release(JOB))).unreleased(null, false))
                .isNull();
        assertThat(after(verified, null, Digest.EMPTY).unreleased(null, false)).isNull();
    }

    @Test
    void orOfOneThatAnEarlierVersionMayHaveChecked() {
        PermitRule rule = rule(1, Samples.decided(VERIFIED));

        assertThat(rule.unreleased(Samples.terms(JOB), true).basis()).isEqualTo(Samples.basis(ROWS));
        assertThat(rule.unreleased(null, true)).isNull();
    }

    @Test
    void butNoOutdatedCertificateOfASourceThatHasAllOfTheArchivesRows() {
        ShardState missing = Samples.decided(MISMATCH);
        ShardState extra = missing.withDecision(new Decision(
                0, 1, MISMATCH, null, null, Samples.basis(ROWS), Samples.offences(Offender.Kind.EXTRA), null, 3));

        assertThat(rule(0, missing.withVerified("later", null)).unreleased(null, false))
                .isNull();
        assertThat(List.of(
                        missing,
                        missing.withVerified("root", ROWS),
                        missing.withVerified("root", null),
                        missing.withVerified("later", ROWS),
                        extra.withVerified("later", null),
                        Samples.pending().withVerified("later", null),
                        Samples.decided(VERIFIED).withVerified("later", null)))
                .allMatch(state -> rule(0, state).unreleased(null, false) != null);
    }

    @Test
    void unlessTheArchiveHasFewerRowsThanWereCertified() {
        Decision.Basis fewer = Samples.basis(new Digest(ROWS.count() - 1, 1, 1));
        ShardState shrunk =
                Samples.pending().withDecision(Samples.decision(MISMATCH, fewer, "statement", Decision.READER));

        assertThat(rule(0, shrunk.withVerified("later", null)).unreleased(null, false))
                .isEqualTo(PERMITS.getFirst());
    }

    @Test
    void itsDigestServesOnlyAJobThatHashesItsRowsAlike() {
        Permit permit = PERMITS.getFirst();
        Terms terms = Samples.terms(JOB);

        assertThat(permit.isAuditedBy(JOB, terms)).isTrue();
        assertThat(permit.underFormerHashKey().isAuditedBy(JOB, terms)).isFalse();
        assertThat(permit.isAuditedBy(JOB, terms.withFormerMeanings(true))).isFalse();
        assertThat(permit.isAuditedBy(Samples.years("1", null), terms)).isFalse();
        assertThat(permit.asRelease("receipt").isSigned()).isFalse();
    }

    @Test
    void underOneHashKeyAsManyOtherRowsShowTooAfterARestore() {
        Release asMany = Samples.release(JOB, new Digest(6, 0, 0), "receipt");
        PermitRule rule = rule(0, Samples.pending());

        assertThat(rule.beforeRestore(asMany, true).certifiedSince()).isEqualTo(ROWS);
        assertThat(rule.beforeRestore(asMany, false)).isEqualTo(asMany);
        assertThat(rule(1, Samples.pending()).beforeRestore(asMany, true)).isEqualTo(asMany);
        assertThat(List.of(
                        Samples.release(JOB),
                        Samples.release(JOB, new Digest(7, 0, 0), "receipt"),
                        asMany.withTerms(Samples.terms(Samples.years("1", null))),
                        new Release(asMany.basis(), "statement", "receipt", null, null)))
                .allMatch(release -> rule.beforeRestore(release, true).equals(release));
    }

    @Test
    void aPermitFromBeforeARestoreTellsOnlyItsCount() {
        Release fewer = Samples.release(JOB, new Digest(5, 0, 0), "receipt");
        Release asMany = Samples.release(JOB, new Digest(6, 0, 0), "receipt");
        ShardState gone = Samples.pending().withListing(OTHER_FILES, null, 0L);
        var rule = new PermitRule(0, gone, List.of(PERMITS.getFirst().underFormerHashKey()));

        assertThat(rule.restored(fewer).certifiedSince()).isEqualTo(ROWS);
        assertThat(rule.restored(asMany)).isEqualTo(asMany);
        assertThat(rule.deletedRows(Samples.terms(JOB))).isNull();
    }

    @Test
    void theCountOfAnotherRangeShowsNoLaterRows() {
        Digest fewer = new Digest(5, 0, 0);
        Release ranged = Samples.release(Samples.years("1", null), fewer, "receipt");

        assertThat(marked(ranged, ROWS).certifiedSince(fewer)).isNull();
        assertThat(marked(ranged, FILES).certifiedSince(fewer)).isEqualTo(FILES);
        assertThat(List.of(
                        Samples.release(JOB, fewer, "receipt"),
                        new Release(ranged.basis(), "statement", "receipt", null, null)))
                .allMatch(release -> ROWS.equals(marked(release, ROWS).certifiedSince(fewer)));
    }

    private static PermitRule marked(Release release, Digest rows) {
        return rule(0, Samples.released(release.withCertifiedSince(rows)));
    }

    private static PermitRule after(ShardState state, Digest releasedThen, Digest certified) {
        var permit = new Permit(0, Samples.basis(certified), "statement", Samples.terms(JOB), releasedThen);
        return new PermitRule(0, state.withVerified("root", certified), List.of(permit));
    }

    private static PermitRule rule(int shard, ShardState state) {
        return new PermitRule(shard, state, PERMITS);
    }
}
