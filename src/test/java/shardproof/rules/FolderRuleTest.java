package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.Samples.BODY;
import static shardproof.rules.Samples.ID;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.LATER;
import static shardproof.rules.Samples.YEAR;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.common.Refusal;
import shardproof.job.FileShape;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.rules.Clearance.Grounds;

class FolderRuleTest {
    private static final Column TITLE = new Column("title", ColumnType.STRING);
    private static final Column NOTE = new Column("note", ColumnType.STRING);
    private static final Job WITHOUT_BODY = moving(ID, YEAR);
    private static final Job OPTIONAL_BODY = WITHOUT_BODY.withColumns(JOB.columns(), List.of("body"));
    private static final Clearance RELEASED = cleared(JOB, Grounds.RELEASE);
    private static final Clearance WAS_OPTIONAL =
            cleared(JOB.withColumns(JOB.columns(), List.of("body")), Grounds.RELEASE);
    private static final List<Integer> SHARDS = List.of(0, 1);

    @Test
    void aRewrittenArchiveMayHaveAnyColumnInItsFolders() {
        Job laterOptional = WITHOUT_BODY.withColumns(List.of(ID, YEAR, LATER), List.of("later"));

        for (String path : List.of("/archive/{*}/", "/parted/{*}/")) {
            assertThat(refusal(WITHOUT_BODY, path, RELEASED, 1)).contains("column body", "verify the job notes");
            assertThat(refusal(OPTIONAL_BODY, path, RELEASED, 1, "body")).contains("column body");
            assertThat(refusal(laterOptional, path, RELEASED, 1)).contains("column body");
            assertThat(rule(moving(ID, YEAR, BODY), path, RELEASED).concerned(SHARDS))
                    .isEmpty();
        }
    }

    @Test
    void inItsOwnFolderEveryColumnThatAllFilesHadMustBeRequired() {
        Clearance verdict = cleared(JOB, Grounds.VERDICT);

        assertThat(refusal(moving(ID, LATER), "/archive/", RELEASED, 0)).contains("column year");
        assertThat(refusal(OPTIONAL_BODY, "/archive/", verdict, 0)).contains("column body");
        assertThat(refusal(WITHOUT_BODY, "/archive/", WAS_OPTIONAL, 0)).isNull();
        assertThat(rule(WITHOUT_BODY, "/archive/", RELEASED).concerned(SHARDS)).isEqualTo(SHARDS);
    }

    @Test
    void aCertificateCountsAsAReleaseDoes() {
        Clearance permit = cleared(JOB, Grounds.PERMIT);

        assertThat(refusal(moving(ID, LATER), "/archive/", permit, 0)).contains("column year");
        assertThat(refusal(WITHOUT_BODY, "/parted/{*}/", permit, 1)).contains("column body");
    }

    @Test
    void oneThatWasOptionalLeavesOnlyADoubtThatAKnownFileEnds() {
        assertThat(refusal(OPTIONAL_BODY, "/archive/", WAS_OPTIONAL, 1, "body")).contains("column body");
        assertThat(rule(OPTIONAL_BODY, "/archive/", WAS_OPTIONAL).concerned(SHARDS))
                .containsExactly(0);
        assertThat(rule(OPTIONAL_BODY, "/archive/", WAS_OPTIONAL).yieldsToKnownFile())
                .isTrue();
        assertThat(rule(OPTIONAL_BODY, "/archive/", RELEASED).yieldsToKnownFile())
                .isFalse();
        assertThat(rule(OPTIONAL_BODY, "/other/", WAS_OPTIONAL).yieldsToKnownFile())
                .isFalse();
    }

    @Test
    void elsewhereItTakesAFolderThatCouldHoldTheColumn() {
        assertThat(refusal(WITHOUT_BODY, "/other/day=1/{shard}/", RELEASED, 0)).isNull();
        assertThat(refusal(WITHOUT_BODY, "/other/", RELEASED, 1)).contains("no folder of /file", "without {*}");
        for (String path : List.of("/other/body=a/", "/other/BODY=a/", "/other/b%6Fdy=a/")) {
            assertThat(refusal(WITHOUT_BODY, path, RELEASED, 0)).endsWith("present path");
            assertThat(refusal(moving(ID, YEAR, LATER), path, RELEASED, 0)).endsWith("present path");
        }
    }

    @Test
    void aBatchsNumberCouldHoldOnlyAColumnOfNumbers() {
        List<FileShape> batch = List.of(new FileShape("/file", 1, true, List.of()));
        List<FileShape> deeper = List.of(new FileShape("/file", 2, true, List.of()));

        assertThat(rule(WITHOUT_BODY, "/other/", RELEASED).refusal(batch)).isNull();
        assertThat(rule(WITHOUT_BODY, "/other/", RELEASED).refusal(deeper)).isNotNull();
        assertThat(rule(moving(ID, BODY), "/other/", RELEASED).refusal(batch)).isNotNull();
    }

    @Test
    void aMarkSpeaksOnlyForFoldersThatNobodyReads() {
        String mark = Marks.folders(WITHOUT_BODY);
        Job marked = Samples.labelled(WITHOUT_BODY, mark);

        assertThat(refusal(WITHOUT_BODY, "/other/", RELEASED, 1)).contains("add the word " + mark);
        assertThat(refusal(marked, "/other/", RELEASED, 1)).isNull();
        assertThat(refusal(marked, "/other/body=a/", RELEASED, 1)).isNotNull();
        assertThat(refusal(marked, "/archive/", RELEASED, 1)).isNotNull();
    }

    @Test
    void aKnownFileAccountsForThoseThatLieNoDeeper() {
        assertThat(FolderRule.deeperThan(List.of(), shapes(1))).isEqualTo(shapes(1));
        assertThat(FolderRule.deeperThan(shapes(0), shapes(1)))
                .containsExactly(shapes(1).getLast());
        assertThat(FolderRule.deeperThan(shapes(1), shapes(1))).isEmpty();
    }

    @Test
    void aWiderTableNeedsAFolderForEachColumnThatItLacks() {
        Clearance five = cleared(JOB.withColumns(List.of(ID, YEAR, BODY, TITLE, NOTE), List.of()), Grounds.RELEASE);
        Job wider = moving(ID, YEAR, BODY, LATER);
        var leavingNote = new SideSettings(null, Map.of(), List.of("note"), List.of());

        assertThat(refusal(wider, "/other/", five, 2)).contains("column title");
        assertThat(refusal(wider, "/other/", five, 1)).isNull();
        assertThat(refusal(wider.withColumns(wider.columns(), List.of("later")), "/other/", five, 1))
                .isNotNull();
        assertThat(new FolderRule(new ChainRule(wider, leavingNote, five), "/other/").refusal(shapes(1)))
                .isNotNull();
    }

    @Test
    void andMostOfTheArchivesColumns() {
        Clearance four = cleared(JOB.withColumns(List.of(ID, YEAR, BODY, TITLE), List.of()), Grounds.RELEASE);

        assertThat(refusal(moving(ID, YEAR, LATER), "/other/", four, 9)).isNull();
        assertThat(refusal(moving(ID, YEAR, BODY, LATER), "/other/", four, 1)).isNotNull();
    }

    @Test
    void aColumnThatWasOptionalCountsIfAFileLacksIt() {
        assertThat(refusal(WITHOUT_BODY, "/other/", WAS_OPTIONAL, 1)).contains("column body");
        assertThat(refusal(OPTIONAL_BODY, "/other/", WAS_OPTIONAL, 1, "body")).contains("column body");
        assertThat(refusal(OPTIONAL_BODY, "/other/", WAS_OPTIONAL, 1)).isNull();
        assertThat(rule(OPTIONAL_BODY, "/other/", WAS_OPTIONAL).optionalColumns())
                .containsExactly("body");
    }

    @Test
    void butItNeedsNoFolderOfItsOwnAndIsNamedLast() {
        Clearance earlier = cleared(JOB.withColumns(List.of(ID, YEAR, BODY, TITLE), List.of("year")), Grounds.RELEASE);

        assertThat(refusal(moving(ID, BODY, LATER), "/other/", earlier, 1)).contains("column title");
    }

    @Test
    void aJobThatGoesOnWithItsOwnArchiveMayOnlyKeepAColumnOptional() {
        Job optional = WAS_OPTIONAL.job();
        Job renamed = Samples.job("other", List.of("id"), null, 2).withColumns(JOB.columns(), List.of("body"));

        assertThat(refusal(optional, "/next/", WAS_OPTIONAL, 1, "body")).isNull();
        assertThat(refusal(renamed, "/next/", WAS_OPTIONAL, 1, "body")).isNotNull();
        assertThat(refusal(optional, "/next/", RELEASED, 1, "body")).isNotNull();
        assertThat(refusal(JOB.withColumns(List.of(ID, YEAR), List.of()), "/next/", WAS_OPTIONAL, 1))
                .isNotNull();
    }

    @Test
    void onlyShardsThatCouldHoldTheEarlierRowsAreConcerned() {
        Clearance lastYear = cleared(Samples.years(null, "2024"), Grounds.RELEASE);
        Job nextYear = WITHOUT_BODY.withRange(new Job.Range("year", "2024", null));
        Job mapped = Samples.mapped("a").withColumns(List.of(ID, YEAR), List.of());
        var unknown = new Clearance(
                lastYear.job(),
                new Clearance.Kind(Grounds.RELEASE, lastYear.kind().terms(), false, SideSettings.NONE),
                lastYear.sources());

        assertThat(rule(WITHOUT_BODY, "/other/", lastYear).concerned(SHARDS)).containsExactly(0);
        assertThat(rule(mapped, "/other/", lastYear).concerned(SHARDS)).isEqualTo(SHARDS);
        assertThat(rule(nextYear, "/other/", lastYear).concerned(SHARDS)).isEmpty();
        assertThat(rule(nextYear, "/other/", unknown).concerned(SHARDS)).isEqualTo(SHARDS);
    }

    @Test
    void soIsAnotherJobOnTheEarlierExportsPath() {
        Job other = Samples.job("other", List.of("id"), null, 2).withColumns(List.of(ID, YEAR), List.of());

        assertThat(rule(other, "/source/{*}/", RELEASED).concerned(SHARDS)).containsExactly(0);
    }

    @Test
    void noneIsForABareVerdictAJobThatIsRedoneATrialOrATableWithOtherNames() {
        var otherNames = new SideSettings(null, Map.of("id", "number"), List.of(), List.of());

        assertThat(Stream.of(
                        rule(WITHOUT_BODY, "/parted/{*}/", cleared(JOB, Grounds.VERDICT)),
                        rule(WITHOUT_BODY, "/source/{*}/", RELEASED),
                        new FolderRule(new ChainRule(WITHOUT_BODY, SideSettings.NONE, RELEASED, true), "/archive/"),
                        new FolderRule(new ChainRule(moving(ID), otherNames, RELEASED), "/archive/")))
                .allMatch(rule -> rule.concerned(SHARDS).isEmpty());
        assertThat(rule(WITHOUT_BODY, "/other/", RELEASED).earlier()).isEqualTo(RELEASED);
    }

    private static @Nullable String refusal(Job job, String path, Clearance earlier, int folders, String... lacking) {
        FolderRule rule = rule(job, path, earlier);
        Refusal refusal = rule.concerned(SHARDS).isEmpty() ? null : rule.refusal(shapes(folders, lacking));
        return refusal == null ? null : refusal.reason();
    }

    private static List<FileShape> shapes(int folders, String... lacking) {
        return List.of(
                new FileShape("/flat", 0, false, List.of()), new FileShape("/file", folders, false, List.of(lacking)));
    }

    private static FolderRule rule(Job job, String path, Clearance earlier) {
        return new FolderRule(new ChainRule(job, SideSettings.NONE, earlier), path);
    }

    private static Job moving(Column... columns) {
        return JOB.withColumns(List.of(columns), List.of()).withArchive("/cold/", false, null, SideSettings.NONE);
    }

    private static Clearance cleared(Job job, Grounds grounds) {
        return new Clearance(
                job,
                new Clearance.Kind(grounds, Samples.terms(job), true, SideSettings.NONE),
                List.of(new Clearance.Source(0, "/source/{*}/", "root", null, List.of("node"), null)));
    }
}
