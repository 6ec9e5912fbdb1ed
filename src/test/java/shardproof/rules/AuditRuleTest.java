package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.rules.OwedSamples.CHECK;
import static shardproof.rules.OwedSamples.RELEASE;
import static shardproof.rules.OwedSamples.intact;
import static shardproof.rules.OwedSamples.lost;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.AuditReport.Finding;
import shardproof.rules.custody.AuditRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Obligation.State;
import shardproof.rules.custody.OwedRows;
import shardproof.rules.custody.VanishedSourceRule;
import shardproof.rules.custody.VanishedSourceRule.Listed;

class AuditRuleTest {
    private static final LocalDate DAY = LocalDate.of(2030, 1, 1);
    private static final ReleaseRule.Expiring EXPIRING = new ReleaseRule.Expiring("a", DAY);
    private static final Refusal HIDDEN = new Refusal(Code.READ_BACK, "a: its minimum hides a row");
    private static final AuditRule.Facts NOTHING = AuditRule.Facts.ofObjection(null);
    private static final AuditRule.Facts EVERYTHING =
            new AuditRule.Facts(AuditRule.UNKNOWN_SHARD, EXPIRING, null, HIDDEN);

    @Test
    void anUnprovedReleaseComesFirst() {
        Finding found = AuditRule.decide(lost(), EVERYTHING);

        assertThat(found)
                .extracting(Finding::verdict, Finding::code)
                .containsExactly(MISMATCH, Code.RELEASED_ROWS_DIFFER);
        assertThat(found).extracting(Finding::owedRows, Finding::archiveRows).containsExactly(6L, 5L);
        assertThat(found.unproved()).containsExactly("r");
        assertThat(found.reason()).contains("a was removed", "keep");
    }

    @Test
    void withoutASourceEachUnprovedKindNamesTheActThatEndsIt() {
        var absent = new Refusal(Code.SOURCE_ABSENT, "a");
        var check = new OwedRows(0, List.of(CHECK), Set.of(), null, 7L, "");

        assertThat(AuditRule.withoutSource(lost(), absent).reason())
                .contains("retire --id r")
                .doesNotContain("withdraw");
        assertThat(AuditRule.withoutSource(check, absent).reason()).contains("withdraw --id c");
        assertThat(AuditRule.withoutSource(OwedSamples.intact(), absent).code()).isEqualTo(Code.SOURCE_ABSENT);
    }

    @Test
    void anArchiveThatMayBeTheSourceProvesNothingAndAMisreadOneGetsAnObjection() {
        var alias = AuditRule.Facts.ofObjection(new Refusal(Code.SIDES_OVERLAP, "a"));
        var misread =
                new OwedRows(0, List.of(RELEASE), Set.of("r"), RELEASE, 6L, "", true, false, OwedRows.Erased.GONE);

        assertThat(AuditRule.decide(OwedSamples.intact(), alias).verdict()).isEqualTo(Verdict.REFUSED);
        assertThat(AuditRule.decide(misread, NOTHING))
                .extracting(Finding::verdict, Finding::code)
                .containsExactly(Verdict.VERIFIED, Code.READ_BACK);
    }

    @Test
    void evenIfTheShardEqualsALaterCheckThatDoesNotHoldIt() {
        var rows = new OwedRows(0, List.of(RELEASE, CHECK), Set.of("c"), CHECK, 7L, "");

        assertThat(AuditRule.decide(rows, NOTHING).verdict()).isEqualTo(MISMATCH);
    }

    @Test
    void onlyAReleasedShardOfTheJobMayHaveNoFurtherRows() {
        Finding surplus = decide(new OwedRows(0, List.of(RELEASE), Set.of("r"), null, 7L, "b was added"));

        assertThat(surplus.verdict()).isEqualTo(MISMATCH);
        assertThat(surplus.unproved()).isEmpty();
        assertThat(decide(new OwedRows(0, List.of(RELEASE), Set.of("r"), RELEASE, 7L, ""))
                        .verdict())
                .isEqualTo(MISMATCH);
        assertThat(decide(new OwedRows(0, List.of(RELEASE), Set.of("r"), null, null, ""))
                        .verdict())
                .isEqualTo(VERIFIED);
        assertThat(decide(new OwedRows(0, List.of(CHECK), Set.of("c"), null, 9L, ""))
                        .verdict())
                .isEqualTo(VERIFIED);
    }

    @Test
    void anyOtherUnprovedObligationIsNamedWithItsWayOut() {
        Finding found =
                AuditRule.decide(new OwedRows(0, List.of(RELEASE, CHECK), Set.of("r"), RELEASE, 6L, ""), EVERYTHING);

        assertThat(found).extracting(Finding::verdict, Finding::code).containsExactly(REFUSED, Code.UNACCOUNTED);
        assertThat(found.reason()).contains("withdraw --id c");
        assertThat(AuditRule.asFound(CHECK, found).state()).isEqualTo(State.UNPROVED);
        assertThat(AuditRule.asFound(RELEASE.with(State.UNPROVED), found).state())
                .isEqualTo(State.PROVED);
        assertThat(AuditRule.asFound(CHECK.with(State.WITHDRAWN), found).state())
                .isEqualTo(State.WITHDRAWN);
        assertThat(AuditRule.asFound(RELEASE.with(State.UNPROVED), Finding.refused(0, HIDDEN))
                        .state())
                .isEqualTo(State.UNPROVED);
    }

    @Test
    void aReleaseWithoutADigestIsNoKnownLoss() {
        Obligation old = OwedSamples.obligation("r", Obligation.Kind.RELEASE, Samples.JOB, null);

        assertThat(decide(new OwedRows(0, List.of(old), Set.of(), null, 6L, "")).code())
                .isEqualTo(Code.RELEASED_TERMS_DIFFER);
        assertThat(decide(new OwedRows(0, List.of(old), Set.of("r"), null, 6L, ""))
                        .code())
                .isEqualTo(Code.RELEASED_TERMS_DIFFER);
    }

    @Test
    void aBlankComesBeforeAnExpiryAndThatBeforeAnObjection() {
        assertThat(AuditRule.decide(intact(), EVERYTHING).code()).isEqualTo(Code.UNACCOUNTED);
        assertThat(AuditRule.decide(intact(), new AuditRule.Facts(null, EXPIRING, null, HIDDEN)))
                .extracting(Finding::verdict, Finding::code)
                .containsExactly(REFUSED, Code.ARCHIVE_EXPIRES);
        assertThat(AuditRule.decide(intact(), AuditRule.Facts.ofObjection(HIDDEN)))
                .extracting(Finding::verdict, Finding::code)
                .containsExactly(VERIFIED, Code.READ_BACK);
    }

    @Test
    void anArchiveMayExpireFromTheDayUntilWhichItIsKept() {
        assertThat(expiry(DAY.plusDays(1))).isEqualTo(Code.ARCHIVE_EXPIRES);
        assertThat(expiry(DAY)).isNull();
        assertThat(expiry(LocalDate.of(2001, 1, 1))).isNull();
    }

    @Test
    void aDoubtOrAnEarlyEndStopsAPassAndHidesNoLoss() {
        assertThat(AuditRule.withheld(decide(intact()), null, null).verdict()).isEqualTo(VERIFIED);
        assertThat(AuditRule.withheld(decide(intact()), "a rots", "busy").code())
                .isEqualTo(Code.ARCHIVE_IN_DOUBT);
        assertThat(AuditRule.withheld(decide(intact()), null, "busy").code()).isEqualTo(Code.TRY_AGAIN);
        assertThat(AuditRule.withheld(decide(lost()), "a rots", "busy").verdict())
                .isEqualTo(MISMATCH);
    }

    @Test
    void aRetiredShardIsShownAndFailsNothing() {
        Obligation retired = RELEASE.with(State.RETIRED);

        assertThat(AuditRule.isRetired(List.of(retired, CHECK.with(State.WITHDRAWN))))
                .isTrue();
        assertThat(AuditRule.isRetired(List.of(retired, CHECK))).isFalse();
        assertThat(AuditRule.isRetired(List.of(CHECK.with(State.WITHDRAWN)))).isFalse();
        assertThat(AuditRule.shardsOf(Custody.of(List.of(retired), List.of()))).containsExactly(0);
        assertThat(AuditRule.shardsOf(Custody.of(List.of(CHECK.with(State.WITHDRAWN)), List.of())))
                .isEmpty();
        assertThat(report(true, true, decide(intact()), Finding.refused(1, AuditRule.RETIRED))
                        .passed())
                .isTrue();
        assertThat(report(true, true, Finding.refused(1, AuditRule.RETIRED)))
                .matches(AuditReport::comparedNothing)
                .matches(report -> !report.passed() && !report.countsAsLast());
    }

    @Test
    void onlyAPassOfAllShardsAtTheJobsOwnArchiveIsItsLastAudit() {
        assertThat(report(true, true, decide(intact())).countsAsLast()).isTrue();
        assertThat(report(false, true, decide(intact())).countsAsLast()).isFalse();
        assertThat(report(true, false, decide(intact())).countsAsLast()).isFalse();
        assertThat(report(true, true, decide(intact()), decide(lost())).countsAsLast())
                .isFalse();
        assertThat(report(true, true).countsAsLast()).isFalse();
    }

    @Test
    void aSourceWithoutAnObligationMustBeSeenOnceItHasHadFiles() {
        ShardState unseen = ShardState.initial(1);

        assertThat(VanishedSourceRule.mustBeSeen(List.of(), unseen, 0)).isFalse();
        assertThat(VanishedSourceRule.mustBeSeen(List.of(), unseen, 1)).isTrue();
        assertThat(VanishedSourceRule.mustBeSeen(List.of(), unseen.withVerified("m", Samples.ROWS), 0))
                .isTrue();
        assertThat(VanishedSourceRule.mustBeSeen(List.of(), unseen.withVerified("m", null), 0))
                .isTrue();
        assertThat(VanishedSourceRule.mustBeSeen(List.of(), unseen.withVerified("m", Digest.EMPTY), 0))
                .isFalse();
        assertThat(VanishedSourceRule.mustBeSeen(List.of(CHECK), unseen, 1)).isFalse();
        assertThat(List.of(Listed.values()))
                .filteredOn(listed -> VanishedSourceRule.refusal(listed) == null)
                .containsExactly(Listed.WHOLE);
    }

    private static Finding decide(OwedRows rows) {
        return AuditRule.decide(rows, NOTHING);
    }

    private static @Nullable Code expiry(LocalDate keptUntil) {
        return AuditRule.decide(intact(), new AuditRule.Facts(null, EXPIRING, keptUntil, null))
                .code();
    }

    private static AuditReport report(boolean own, boolean wholeJob, Finding... shards) {
        return new AuditReport(
                "id",
                "ana",
                "",
                "",
                "/archive/",
                List.of(),
                null,
                own,
                wholeJob,
                List.of(shards),
                List.of(),
                List.of(),
                Map.of(),
                null);
    }
}
