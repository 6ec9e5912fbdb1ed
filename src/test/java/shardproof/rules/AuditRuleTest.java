package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.rules.Samples.BODY;
import static shardproof.rules.Samples.ID;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.LATER;
import static shardproof.rules.Samples.OTHER_FILES;
import static shardproof.rules.Samples.ROWS;
import static shardproof.rules.Samples.YEAR;
import static shardproof.rules.Samples.decided;
import static shardproof.rules.Samples.job;
import static shardproof.rules.Samples.mapped;
import static shardproof.rules.Samples.pending;
import static shardproof.rules.Samples.release;
import static shardproof.rules.Samples.released;
import static shardproof.rules.Samples.years;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Digest;

class AuditRuleTest {
    private static final AuditRule.Run RUN = new AuditRule.Run(5, "cancelled", null);
    private static final Trail COMPARED = Trail.NONE.audited(5);
    private static final ShardState INTACT = released(release(JOB));
    private static final ShardState LOST = decided(MISMATCH).withReleases(List.of(release(JOB)), null);
    private static final ShardState NEW = ShardState.initial(1);

    @Test
    void onlyAVerdictThatTheAuditHasReachedIsReported() {
        assertThat(AuditRule.withheld(RUN, INTACT, COMPARED)).isNull();
        assertThat(AuditRule.withheld(RUN, LOST, COMPARED)).isNull();
        assertThat(AuditRule.withheld(RUN, INTACT, Trail.NONE.audited(4)))
                .isEqualTo(new Refusal(Code.TRY_AGAIN, "cancelled"));
        assertThat(AuditRule.withheld(RUN, LOST, Trail.NONE).reason()).contains("cancelled", "MISMATCH");
        assertThat(AuditRule.withheld(RUN, INTACT.raise("changed"), Trail.NONE)).isNull();
        assertThat(AuditRule.withheld(RUN, decided(VERIFIED), COMPARED).code()).isEqualTo(Code.NOT_VERIFIED);
    }

    @Test
    void aDoubtStopsAPassAndHidesNoLoss() {
        var doubted = new AuditRule.Run(5, "", "a: 403");
        assertThat(AuditRule.withheld(doubted, INTACT, COMPARED))
                .isEqualTo(new Refusal(Code.ARCHIVE_IN_DOUBT, "a: 403"));
        assertThat(AuditRule.withheld(doubted, LOST, COMPARED)).isNull();
    }

    @Test
    void aMismatchWithAChangedSourceIsNotAboutTheRelease() {
        assertThat(AuditRule.withheld(RUN, LOST.withListing(OTHER_FILES, null, 3L), COMPARED))
                .isNotNull();
        assertThat(AuditRule.withheld(RUN, INTACT.withListing(OTHER_FILES, null, 3L), COMPARED))
                .isNull();
    }

    @Test
    void aRestoredLedgerAccountsOnlyForItsReleases() {
        assertThat(AuditRule.unaccounted(true, INTACT, Trail.NONE, null)).isNull();
        assertThat(AuditRule.unaccounted(true, pending(), Trail.NONE, 2L).code())
                .isEqualTo(Code.UNACCOUNTED);
    }

    @Test
    void andForTheVerdictsThatStand() {
        assertThat(AuditRule.mayHideRelease(true, decided(VERIFIED).raise("changed")))
                .isTrue();
        assertThat(AuditRule.mayHideRelease(true, decided(VERIFIED))).isFalse();
        assertThat(AuditRule.mayHideRelease(false, pending())).isFalse();
    }

    @Test
    void aSourceThatWasListedMustStillBeSeen() {
        assertThat(isNamed(NEW, null)).isFalse();
        assertThat(isNamed(NEW, 0L)).isFalse();
        assertThat(isNamed(pending(), 1L)).isFalse();
        assertThat(isNamed(pending(), 0L)).isTrue();
        assertThat(isNamed(pending(), null)).isTrue();
    }

    @Test
    void aSourceThatWasVerifiedMayHaveLostNoFile() {
        assertThat(isNamed(pending().withVerified("root", ROWS), 2L)).isFalse();
        assertThat(AuditRule.replaced(pending().withVerified("root", ROWS), List.of(Trail.NONE), new Digest(1, 1, 1)))
                .isNotNull();
        assertThat(isNamed(NEW.withVerified("root", ROWS), 0L)).isTrue();
        assertThat(isNamed(NEW.withVerified("root", null), 0L)).isTrue();
        assertThat(isNamed(NEW.withVerified("root", Digest.EMPTY), 0L)).isFalse();
    }

    @Test
    void aVerifiedSourceThatHasChangedMayBeGone() {
        for (ShardState state : List.of(decided(VERIFIED), decided(MISMATCH))) {
            assertThat(AuditRule.replaced(state.withVerified("root", ROWS), List.of(Trail.NONE), OTHER_FILES)
                            .code())
                    .isEqualTo(Code.UNACCOUNTED);
        }
    }

    @Test
    void unlessItIsKnownToHaveEveryFileOfItsLastVerdictOrIsReleased() {
        ShardState verified = decided(VERIFIED).withVerified("root", ROWS);
        ShardState mismatched = decided(MISMATCH).withVerified("root", ROWS);
        List<Trail> grown = List.of(Trail.NONE, Trail.NONE.found(new Trail.Intact("root", OTHER_FILES)));

        assertThat(AuditRule.replaced(verified, List.of(), Samples.FILES)).isNull();
        assertThat(AuditRule.replaced(verified, List.of(), null)).isNull();
        assertThat(AuditRule.replaced(mismatched, grown, OTHER_FILES)).isNull();
        assertThat(AuditRule.replaced(mismatched, grown, Digest.EMPTY)).isNotNull();
        assertThat(AuditRule.replaced(mismatched.withVerified("next", ROWS), grown, OTHER_FILES))
                .isNotNull();
        assertThat(List.of(
                        decided(MISMATCH), INTACT.withVerified("root", ROWS), NEW.withVerified("root", Digest.EMPTY)))
                .allMatch(state -> AuditRule.replaced(state, List.of(), OTHER_FILES) == null);
    }

    @Test
    void theKeptJobAnswersOnlyAJobFileThatSaysNoMore() {
        Job wider = JOB.withColumns(List.of(ID, YEAR, BODY, LATER), List.of());
        List<Job> sayingMore = List.of(
                wider,
                JOB.withColumns(JOB.columns(), List.of("body")),
                with(new SideSettings(null, Map.of("body", "text"), List.of(), List.of())),
                with(new SideSettings(null, Map.of(), List.of("later"), List.of())),
                with(new SideSettings(null, Map.of(), List.of(), List.of("*.tmp"))));
        assertThat(sayingMore).noneMatch(more -> AuditRule.answers(JOB, more, List.of()));
        assertThat(sayingMore).allMatch(more -> AuditRule.answers(more, JOB, List.of()));
        assertThat(AuditRule.answers(mapped("a"), mapped("b"), List.of())).isFalse();
        assertThat(answersMap(Set.of(), Set.of())).isTrue();
        assertThat(answersMap(Set.of(0), Set.of())).isFalse();
        assertThat(answersMap(Set.of(), Set.of(0))).isFalse();
        assertThat(List.of(
                        JOB.withArchive("/moved/", false, null, SideSettings.NONE),
                        with(new SideSettings("other", Map.of(), List.of(), List.of())),
                        job("notes", List.of("id", "year"), null, 2),
                        job("notes", List.of("id"), null, 4),
                        years("1", null)))
                .noneMatch(other -> AuditRule.answers(JOB, other, List.of()));
    }

    private static boolean answersMap(Set<Integer> losing, Set<Integer> gaining) {
        return AuditRule.answers(
                mapped("a"), mapped("b"), List.of(new Placing.Move(Placing.of(mapped("b")), losing, gaining)));
    }

    @Test
    void rowsAreHeldAgainstAReleaseOnlyUnderItsTermsAndShard() {
        assertThat(difference(JOB, JOB, JOB)).isNull();
        assertThat(difference(JOB, JOB, job("notes", List.of("id"), null, 1))).isEqualTo("the number of shards");
        assertThat(difference(JOB, JOB, years("1", null))).isEqualTo("the range");
        assertThat(difference(JOB, JOB, job("notes", List.of("id"), null, 4))).contains("the shard rule");

        assertThat(difference(mapped("a"), mapped("b"), mapped("a"))).isNull();
        assertThat(difference(mapped("a"), mapped("b"), mapped("b"))).isNull();
        assertThat(difference(mapped("a"), mapped("b"), mapped("c"))).contains("the shard rule");
        var elsewhere = new Placing.Move(Placing.of(mapped("b")), Set.of(0), Set.of());
        assertThat(difference(mapped("a"), mapped("b"), mapped("c"), elsewhere)).isNull();
    }

    private static boolean isNamed(ShardState state, @Nullable Long listedFiles) {
        return AuditRule.unaccounted(false, state, Trail.NONE, listedFiles) != null;
    }

    private static Job with(SideSettings settings) {
        return JOB.withArchive(JOB.archivePath(), false, null, settings);
    }

    private static @Nullable String difference(Job released, Job kept, Job asked, Placing.Move... moves) {
        return AuditRule.difference(1, release(released), kept, asked, List.of(moves));
    }
}
