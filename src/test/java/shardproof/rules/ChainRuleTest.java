package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.ChainRule.Finding.ELSEWHERE;
import static shardproof.rules.ChainRule.Finding.MANIFEST_LOST;
import static shardproof.rules.ChainRule.Finding.SAME;
import static shardproof.rules.ChainRule.Finding.VANISHED;
import static shardproof.rules.Samples.BODY;
import static shardproof.rules.Samples.ID;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.LATER;
import static shardproof.rules.Samples.YEAR;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.row.Column;
import shardproof.row.ColumnType;

class ChainRuleTest {
    private static final Job WITHOUT_BODY = JOB.withColumns(List.of(ID, YEAR), List.of());
    private static final Job OTHER = Samples.job("other", List.of("id"), null, 2);
    private static final Job BODY_IN_FOLDERS = JOB.withArchive("/archive/{body}/", false, null, SideSettings.NONE);
    private static final Job BODY_AS_TEXT = JOB.withArchive("/archive/", false, null, named("body", "text"));

    @Test
    void aFaithfulCopyNeedsNoFinding() {
        ChainRule rule = new ChainRule(JOB, leaving("loaded_at"), cleared(JOB, JOB));

        assertThat(rule.needsFinding()).isFalse();
        assertThat(rule.refusal(SAME)).isNull();
    }

    @Test
    void aColumnThatIsLeftOutStopsASourceUnlessTheArchiveLiesElsewhere() {
        ChainRule rule = new ChainRule(WITHOUT_BODY, leaving("body"), cleared(JOB, JOB));

        assertThat(rule.refusal(SAME).code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(rule.refusal(SAME).reason())
                .contains("source holds", "notes has released. Their column body")
                .endsWith("compare it");
        assertThat(rule.refusal(VANISHED).reason()).contains("may hold", "left their folder", "verify the job notes");
        assertThat(rule.refusal(MANIFEST_LOST).reason()).contains("manifest is lost");
        assertThat(rule.refusal(ELSEWHERE)).isNull();
    }

    @Test
    void soDoesOneOfAnotherType() {
        Job retyped = JOB.withColumns(List.of(ID, YEAR, new Column("body", ColumnType.JSONB)), List.of());

        assertThat(lost(retyped, SideSettings.NONE, cleared(JOB, JOB))).contains("body");
    }

    @Test
    void aColumnIsKnownByItsNameInTheFilesThenAndNow() {
        for (Clearance earlier : List.of(cleared(BODY_AS_TEXT, JOB), cleared(JOB, BODY_AS_TEXT))) {
            assertThat(lost(JOB, leaving("text"), earlier)).isNotNull();
            assertThat(lost(JOB, named("body", "text"), earlier)).isNull();
        }
    }

    @Test
    void oneThatIsNotComparedMayHaveBeenRenamedToAnyThatIsLeftOut() {
        Job leaving = JOB.withArchive("/archive/", false, null, leaving("text"));

        assertThat(lost(WITHOUT_BODY, leaving("text"), cleared(JOB, JOB))).contains("body");
        assertThat(lost(WITHOUT_BODY, leaving("text"), cleared(leaving, JOB))).isNull();
        assertThat(lost(WITHOUT_BODY, leaving("text"), cleared(JOB, leaving))).isNull();
        // The reader has shown that no file holds it.
        assertThat(lost(WITHOUT_BODY, SideSettings.NONE, cleared(JOB, JOB))).isNull();
    }

    @Test
    void aColumnInFolderNamesMustBeComparedAndNotBeOptional() {
        Job optional = JOB.withColumns(JOB.columns(), List.of("body"));

        for (Clearance earlier : List.of(cleared(BODY_IN_FOLDERS, JOB), cleared(JOB, BODY_IN_FOLDERS))) {
            assertThat(lost(WITHOUT_BODY, SideSettings.NONE, earlier)).contains("body");
            assertThat(lost(optional, SideSettings.NONE, earlier)).contains("body");
            assertThat(lost(JOB, SideSettings.NONE, earlier)).isNull();
        }
        assertThat(lost(optional, SideSettings.NONE, cleared(JOB, JOB))).isNull();
    }

    @Test
    void aJobThatCouldNotReadTheArchiveIsNotStoppedByADoubt() {
        Job other = JOB.withColumns(List.of(ID, LATER), List.of());
        Job fewRequired = JOB.withColumns(JOB.columns(), List.of("year", "body"));

        assertThat(new ChainRule(other, leaving("note"), cleared(JOB, JOB)).refusal(MANIFEST_LOST))
                .isNull();
        assertThat(new ChainRule(other, leaving("note"), cleared(fewRequired, JOB)).refusal(MANIFEST_LOST))
                .isNotNull();
        assertThat(lost(other, SideSettings.NONE, cleared(BODY_IN_FOLDERS, JOB)))
                .isNull();
    }

    @Test
    void butOneIsThatLeavesOutANameWhichAColumnMayHaveBeenGiven() {
        Clearance earlier = cleared(JOB, JOB);
        Job wider = JOB.withColumns(List.of(ID, YEAR, LATER), List.of());
        Job keyOnly = JOB.withColumns(List.of(ID), List.of());
        Job renamed = JOB.withColumns(List.of(ID, LATER), List.of());

        assertThat(new ChainRule(renamed, leaving("year"), earlier).refusal(VANISHED))
                .isNotNull();
        assertThat(new ChainRule(renamed.withColumns(wider.columns(), List.of("later")), leaving("day="), earlier)
                        .refusal(VANISHED))
                .isNull();
        assertThat(new ChainRule(WITHOUT_BODY, leaving("text"), earlier).refusal(VANISHED))
                .isNotNull();
        assertThat(new ChainRule(WITHOUT_BODY, leaving("day="), earlier).refusal(VANISHED))
                .isNull();
        assertThat(new ChainRule(wider, leaving("text"), earlier).refusal(VANISHED))
                .isNull();
        assertThat(new ChainRule(keyOnly, leaving("year"), earlier).refusal(VANISHED))
                .isNull();
    }

    @Test
    void thatDoubtAloneEndsWithAMarkOrInAnotherRange() {
        Clearance earlier = cleared(Samples.years(null, "2024"), JOB);
        String mark = Marks.uncompared(WITHOUT_BODY, leaving("text"));
        Job nextYear = WITHOUT_BODY.withRange(new Job.Range("year", "2024", null));
        Job markedBody = Samples.labelled(WITHOUT_BODY, Marks.uncompared(WITHOUT_BODY, leaving("body")));
        var marked = new ChainRule(Samples.labelled(WITHOUT_BODY, mark), leaving("text"), earlier);

        assertThat(new ChainRule(WITHOUT_BODY, leaving("text"), earlier)
                        .refusal(VANISHED)
                        .reason())
                .contains("column body", "add the word " + mark);
        assertThat(new ChainRule(nextYear, leaving("text"), earlier).refusal(VANISHED))
                .isNull();
        assertThat(marked.refusal(VANISHED)).isNull();
        assertThat(marked.refusal(SAME).reason()).doesNotContain("add the word");
        assertThat(new ChainRule(markedBody, leaving("body"), earlier)
                        .refusal(VANISHED)
                        .reason())
                .doesNotContain("add the word");
    }

    @Test
    void norIsOneWithNoColumnInCommonByAnything() {
        Job other = JOB.withColumns(List.of(ID), List.of());
        var side = new SideSettings(null, Map.of("id", "number"), List.of("note"), List.of());

        assertThat(lost(other, side, cleared(JOB, JOB))).isNull();
        assertThat(ChainRule.sharesColumn(other, side, cleared(JOB, JOB))).isFalse();
        assertThat(ChainRule.sharesColumn(other, SideSettings.NONE, cleared(JOB, JOB)))
                .isTrue();
    }

    @Test
    void underUnknownTermsAnyColumnMayHaveBeenReleased() {
        var kind = new Clearance.Kind(Clearance.Grounds.RELEASE, Samples.terms(JOB), false, SideSettings.NONE);
        Clearance unknown = new Clearance(JOB, kind, List.of());
        Job keyOnly = JOB.withColumns(List.of(ID), List.of());

        assertThat(lost(JOB, leaving("title"), unknown)).contains("title");
        assertThat(lost(JOB, SideSettings.NONE, unknown)).isNull();
        assertThat(ChainRule.couldRead(keyOnly, SideSettings.NONE, unknown)).isTrue();
        assertThat(ChainRule.couldRead(keyOnly, named("id", "number"), unknown)).isFalse();
        assertThat(ChainRule.couldRead(
                        JOB.withColumns(List.of(ID, BODY), List.of()), SideSettings.NONE, cleared(JOB, JOB)))
                .isFalse();
    }

    @Test
    void aCopyOfAnArchiveFileIsTheArchiveUnlessItIsWhatThatWasCopiedFrom() {
        ChainRule rule = new ChainRule(OTHER, leaving("body"), cleared(JOB, Clearance.Grounds.RELEASE, "span"));

        assertThat(rule.finding("/source/", true, true)).isEqualTo(ELSEWHERE);
        assertThat(rule.finding("/source/", true, false)).isEqualTo(SAME);
        assertThat(rule.finding("/copy/", true, true)).isEqualTo(SAME);
    }

    @Test
    void anArchiveThatLacksAFileMayBeInAnySourceButItsOwnJobsNewExport() {
        Clearance earlier = cleared(JOB, Clearance.Grounds.PERMIT, "span");
        ChainRule own = new ChainRule(WITHOUT_BODY, leaving("body"), earlier);
        ChainRule other = new ChainRule(OTHER, leaving("body"), earlier);

        assertThat(other.finding("/compact/", false, true)).isEqualTo(ELSEWHERE);
        assertThat(other.finding("/source/", false, false)).isEqualTo(VANISHED);
        assertThat(own.finding("/compact/", false, false)).isEqualTo(VANISHED);
        assertThat(own.finding("/source/", false, false)).isEqualTo(ELSEWHERE);
        assertThat(own.needsListing(false)).isTrue();
    }

    @Test
    void aFolderColumnIsKnownByTheJobsOwnName() {
        Clearance earlier = cleared(BODY_IN_FOLDERS, JOB);
        var swapped = new SideSettings(null, Map.of("body", "year", "year", "body"), List.of(), List.of());
        Job withoutYear = JOB.withColumns(List.of(ID, BODY), List.of());

        assertThat(lost(JOB, named("body", "text"), earlier)).isNull();
        assertThat(lost(JOB, swapped, earlier)).isNotNull();
        assertThat(lost(withoutYear, named("body", "year"), earlier)).isNotNull();
        assertThat(lost(JOB.withColumns(List.of(ID, YEAR, LATER), List.of()), SideSettings.NONE, earlier))
                .contains("body");
        var renamed = new SideSettings(null, Map.of("body", "text"), List.of("note"), List.of());
        assertThat(lost(JOB, renamed, cleared(JOB, JOB))).contains("body");
    }

    @Test
    void unlessThatNameReadsAnotherColumnOfTheArchive() {
        Job byYear = JOB.withArchive("/archive/{year}/", false, null, SideSettings.NONE);
        var shifted = new SideSettings(null, Map.of("year", "id", "id", "number"), List.of(), List.of());

        assertThat(lost(JOB, shifted, cleared(byYear, byYear))).contains("column year");
    }

    @Test
    void orByTheFoldersName() {
        Job hive = JOB.withArchive("/archive/later={body}/", false, null, SideSettings.NONE);
        Job migration = JOB.withColumns(List.of(ID, YEAR, LATER), List.of());

        assertThat(lost(migration, SideSettings.NONE, cleared(hive, hive))).isNull();
        assertThat(lost(migration, named("later", "text"), cleared(hive, hive))).contains("body");
    }

    @Test
    void aColumnIsKnownInAnyLetterCase() {
        Job capitals = JOB.withArchive(
                "/archive/",
                false,
                null,
                new SideSettings(null, Map.of("id", "ID", "year", "YEAR", "body", "BODY"), List.of(), List.of()));
        Clearance earlier = cleared(capitals, capitals);

        assertThat(new ChainRule(WITHOUT_BODY, leaving("body"), earlier)
                        .refusal(VANISHED)
                        .reason())
                .contains("column BODY");
        assertThat(lost(JOB, leaving("loaded_at"), earlier)).isNull();
    }

    @Test
    void unlessTheArchiveHadThatSpellingToo() {
        Job twins = JOB.withArchive("/archive/", false, null, leaving("BODY"));

        assertThat(lost(JOB, leaving("BODY"), cleared(twins, twins))).isNull();
        assertThat(lost(JOB, leaving("BODY"), cleared(JOB, JOB))).contains("body");
    }

    @Test
    void aForgottenJobLeavesADoubtThatItsFoldersOrItsMarkSettle() {
        Clearance forgotten = cleared(JOB, Clearance.Grounds.FORGOTTEN, "span");
        Job moving = toCold(WITHOUT_BODY);
        String mark = Marks.trial(forgotten);

        assertThat(new ChainRule(moving, leaving("body"), forgotten)
                        .refusal(VANISHED)
                        .reason())
                .contains("only a trial", mark);
        assertThat(mark).matches("trial-[0-9a-f]{11}").isNotEqualTo(Marks.trial(cleared(JOB, JOB)));
        assertThat(ChainRule.isSettled(moving, "/compact/", forgotten, List.of(JOB, labelled("trial"))))
                .isFalse();
        assertThat(ChainRule.isSettled(moving, "/compact/", forgotten, List.of(JOB, labelled("prod, " + mark))))
                .isTrue();
        assertThat(ChainRule.isSettled(moving, "/source/", forgotten, List.of()))
                .isTrue();
        assertThat(ChainRule.isSettled(WITHOUT_BODY, "/compact/", forgotten, List.of()))
                .isTrue();
        assertThat(ChainRule.isSettled(moving, "/source/", cleared(JOB, Clearance.Grounds.PERMIT, "span"), List.of()))
                .isFalse();
    }

    @Test
    void aSettledJobLeavesNoDoubt() {
        var rule =
                new ChainRule(WITHOUT_BODY, leaving("body"), cleared(JOB, Clearance.Grounds.FORGOTTEN, "span"), true);

        assertThat(rule.refusal(SAME).reason()).contains("forgotten");
        assertThat(rule.refusal(VANISHED)).isNull();
        assertThat(rule.needsListing(false)).isFalse();
        assertThat(rule.needsListing(true)).isTrue();
    }

    @Test
    void onlySourcesThatWereComparedOnTheSameTermsAreKnownToBeNoArchive() {
        Clearance earlier = cleared(JOB, Clearance.Grounds.RELEASE, "released");
        List<Clearance> all = List.of(
                earlier,
                cleared(JOB, Clearance.Grounds.VERDICT, "verified"),
                cleared(WITHOUT_BODY, Clearance.Grounds.VERDICT, "old archive"));

        assertThat(new ChainRule(WITHOUT_BODY, leaving("body"), earlier).knownSources(all))
                .containsExactlyInAnyOrder("released", "verified");
    }

    private static Clearance cleared(Job job, Clearance.Grounds grounds, String span) {
        List<Page> pages = List.of(new Page("page", new Span(span, 1, "/source/a", "/source/a")));
        return new Clearance(
                job,
                new Clearance.Kind(grounds, Samples.terms(job), true, SideSettings.NONE),
                List.of(new Clearance.Source(0, "/source/", "root", pages, List.of("node"), null)));
    }

    private static Job labelled(String snapshot) {
        return Samples.labelled(Samples.job("other", JOB.key(), null, 1), snapshot);
    }

    private static Job toCold(Job job) {
        return job.withArchive("/cold/", false, null, SideSettings.NONE);
    }

    private static String lost(Job job, SideSettings source, Clearance earlier) {
        var refusal = new ChainRule(job, source, earlier).refusal(SAME);
        return refusal == null ? null : refusal.reason();
    }

    private static Clearance cleared(Job then, Job now) {
        return new Clearance(
                now,
                new Clearance.Kind(Clearance.Grounds.RELEASE, Samples.terms(then), true, SideSettings.NONE),
                List.of());
    }

    private static SideSettings leaving(String column) {
        return new SideSettings(null, Map.of(), List.of(column), List.of());
    }

    private static SideSettings named(String column, String inFiles) {
        return new SideSettings(null, Map.of(column, inFiles), List.of(), List.of());
    }
}
