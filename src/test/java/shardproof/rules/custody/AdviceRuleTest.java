package shardproof.rules.custody;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.Terms;
import shardproof.rules.custody.AdviceRule.Doubts;
import shardproof.rules.custody.AdviceRule.Near;
import shardproof.rules.custody.AdviceRule.Safety;

class AdviceRuleTest {
    private static final Job JOB = Owings.job("next", "");
    private static final Job ALIKE = Owings.job("notes", "");
    private static final Job UNLIKE =
            Owings.job("prices", "id: int, price: int", "path: '/export/{shard}/'", "path: /kept/", "");

    /** What a list becomes. */
    enum Advice {
        PLAIN,
        KEEP,
        REFUSED
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            EXTRA   | RELEASE     | true  | IN_SOURCE | PLAIN
            EXTRA   | RELEASE     | false | APART     | KEEP
            EXTRA   | RELEASE     | true  | APART     | KEEP
            EXTRA   | CHECK       | true  | APART     | KEEP
            EXTRA   | RELEASE     | false | UNPROVED  | KEEP
            EXTRA   | RELEASE     | true  | UNPROVED  | REFUSED
            EXTRA   | RELEASE     | false | SHARED    | REFUSED
            EXTRA   | RELEASE     | true  | COPIED    | KEEP
            EXTRA   | CERTIFICATE | true  | SHARED    | KEEP
            EXTRA   | CHECK       | true  | UNPROVED  | KEEP
            ALTERED | RELEASE     | true  | IN_SOURCE | PLAIN
            ALTERED | RELEASE     | true  | APART     | PLAIN
            ALTERED | RELEASE     | true  | SHARED    | KEEP
            ALTERED | CERTIFICATE | false | UNPROVED  | KEEP
            DUPLICATE | RELEASE   | true  | SHARED    | KEEP
            DUPLICATE | RELEASE   | true  | IN_SOURCE | PLAIN
            MISPLACED | CHECK     | false | SHARED    | KEEP
            MISSING | RELEASE     | true  | SHARED    | PLAIN
            """)
    void anObligationDecidesTheAdvice(
            Offender.Kind listed, Obligation.Kind kind, boolean alike, Safety safety, Advice advice) {
        var near = new Near(Owings.owed(alike ? ALIKE : UNLIKE, kind, 0), safety);

        assertThat(advice(new AdviceRule(JOB, List.of(near), Doubts.NONE).review(offences(listed, true))))
                .isEqualTo(advice);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            EXTRA   | true  |      |                                  | KEEP
            ALTERED | true  |      |                                  | KEEP
            MISSING | true  |      |                                  | PLAIN
            EXTRA   | false | gone |                                  | KEEP
            ALTERED | false | gone |                                  | PLAIN
            EXTRA   | false |      |                                  | PLAIN
            MISSING | false |      | range: {column: year, from: 2020} | KEEP
            ALTERED | false |      | range: {column: year, from: 2020} | PLAIN
            """)
    void soDoesWhatNoObligationRecords(
            Offender.Kind listed, boolean restored, @Nullable String vanished, @Nullable String range, Advice advice) {
        var rule = new AdviceRule(
                Owings.job("next", Strings.nullToEmpty(range)), List.of(), new Doubts(restored, vanished));

        assertThat(advice(rule.review(offences(listed, true)))).isEqualTo(advice);
    }

    @ParameterizedTest
    @CsvSource({"prices, notes, PLAIN", "notes, notes, KEEP", "prices, , KEEP", ", notes, KEEP"})
    void onlyTheDatabasesNamesShowThatExtraKeysAreOfAnotherTable(
            @Nullable String own, @Nullable String owed, Advice advice) {
        Obligation release = Owings.owed(UNLIKE, Obligation.Kind.RELEASE, 0);
        var near = new Near(
                release.with(release.home(), owed == null ? Set.of() : Set.of(owed), release.state()), Safety.APART);
        var rule = new AdviceRule(JOB, List.of(near), Doubts.NONE, own == null ? Set.of() : Set.of(own));

        assertThat(advice(rule.review(offences(Offender.Kind.EXTRA, true)))).isEqualTo(advice);
    }

    @ParameterizedTest
    @CsvSource({"IN_SOURCE, false", "APART, false", "UNPROVED, true"})
    void aListKeepsAllRowsOnlyBesideAnUnsafeObligation(Safety safety, boolean keeps) {
        var near = new Near(Owings.owed(UNLIKE, Obligation.Kind.CHECK, 0), safety);

        assertThat(new AdviceRule(JOB, List.of(near), Doubts.NONE)
                        .review(offences(Offender.Kind.EXTRA, true))
                        .keepsRows())
                .isEqualTo(keeps);
    }

    @ParameterizedTest
    @CsvSource({"EXTRA, APART, EXTRA", "EXTRA, IN_SOURCE, ", "ALTERED, APART, "})
    void aCautionKeepsOnlyExtraRows(Offender.Kind listed, Safety safety, Offender.@Nullable Kind kept) {
        var near = new Near(Owings.owed(UNLIKE, Obligation.Kind.CHECK, 0), safety);

        assertThat(new AdviceRule(JOB, List.of(near), Doubts.NONE)
                        .review(offences(listed, true))
                        .kept())
                .isEqualTo(kept == null ? Set.of() : Set.of(kept));
    }

    @ParameterizedTest
    @CsvSource({
        "MISSING, false, true",
        "ALTERED, false, true",
        "EXTRA, false, false",
        "DUPLICATE, true, false",
        "MISPLACED, true, false"
    })
    void whichRepairsRemoveSourceRowsOrCopyThem(Offender.Kind listed, boolean removes, boolean copies) {
        Decision.Offences offences = offences(listed, true);

        assertThat(AdviceRule.listsSourceRows(offences)).isEqualTo(removes);
        assertThat(AdviceRule.afterErasure(new Judge.Ruling(Verdict.MISMATCH, null, null), offences)
                        .reason())
                .isEqualTo(copies ? AdviceRule.ERASED : null);
    }

    @Test
    void aJobIsRelatedToOneWithMoreOrFewerColumnsUnderEitherName() {
        Job fewer =
                Owings.job("a", "id: int, text: string", "path: '/e/{shard}/'", "path: /k/, names: {text: body}", "");

        assertThat(AdviceRule.isRelated(JOB, fewer)).isTrue();
        assertThat(AdviceRule.isRelated(fewer, JOB)).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            units: {at: millis}                              | 0 | true
            units: {at: micros}                              | 0 | false
            names: {}                                        | 0 | true
            names: {at: [at, seen], seen: other}             | 0 | false
            units: {at: micros}                              | 1 | true
            units: {at: micros}, names: {id: number}         | 1 | false
            """)
    void norAreScopesUnderAnotherUnitOrAnotherColumnsName(String settings, int shard, boolean disjoint) {
        String columns = "id: int, at: timestamp, seen: timestamp";
        Job first = Owings.job(
                "notes",
                columns,
                "path: '/e/{shard}/'",
                "path: /k/, units: {at: millis}",
                "range: {column: at, before: 2020-01-01T00:00:00Z}");
        Job next = Owings.job(
                "next",
                columns,
                "path: '/e/{shard}/'",
                "path: /k/, " + settings,
                "range: {column: at, from: 2020-01-01T00:00:00Z}");

        assertThat(Scopes.areDisjoint(next, shard, Owings.owed(first, Obligation.Kind.RELEASE, 0)))
                .isEqualTo(disjoint);
    }

    @Test
    void totalsThatAreNotExactMayHideExtraKeys() {
        var near = new Near(Owings.owed(ALIKE, Obligation.Kind.RELEASE, 0), Safety.SHARED);
        Decision.Offences offences = offences(Offender.Kind.MISSING, false);

        assertThat(AdviceRule.endangersRows(offences)).isTrue();
        assertThat(AdviceRule.endangersRows(offences(Offender.Kind.MISSING, true)))
                .isFalse();
        assertThat(new AdviceRule(JOB, List.of(near), Doubts.NONE)
                        .review(offences)
                        .reason())
                .contains("notes-release-0");
    }

    @Test
    void aVerdictWithoutAnObligationCountsOnlyForTheSameTableOrArchive() {
        Job apart = UNLIKE.withArchive("/other/", false, null, SideSettings.NONE);

        assertThat(AdviceRule.isRelated(JOB, ALIKE.withArchive("/other/", false, null, SideSettings.NONE)))
                .isTrue();
        assertThat(AdviceRule.isRelated(JOB, UNLIKE)).isTrue();
        assertThat(AdviceRule.isRelated(JOB, apart)).isFalse();
    }

    @Test
    void aJobIsAlikeUnderItsArchivesNames() {
        Obligation owed = Owings.owed(ALIKE, Obligation.Kind.RELEASE, 0);
        String columns = "id: int, year: int, content: string";

        assertThat(AdviceRule.isAlike(Owings.job("a", columns, "path: '/e/{shard}/'", "path: /k/", ""), owed.terms()))
                .isFalse();
        assertThat(AdviceRule.isAlike(
                        Owings.job("a", columns, "path: '/e/{shard}/'", "path: /k/, names: {content: body}", ""),
                        owed.terms()))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            column: year, before: 2020 | column: year, from: 2020   | 0 | true
            column: year, from: 2020   | column: year, before: 2020 | 0 | true
            column: year, before: 2021 | column: year, from: 2020   | 0 | false
            column: year, from: 2021   | column: year, from: 2020   | 0 | false
            column: id, before: 2020   | column: year, from: 2020   | 0 | false
            column: year, before: 2021 | column: year, from: 2020   | 1 | true
            """)
    void whichScopesAreDisjoint(String range, String owedRange, int shard, boolean disjoint) {
        Obligation owed = Owings.owed(Owings.job("notes", "range: {" + owedRange + "}"), Obligation.Kind.RELEASE, 0);
        Job job = Owings.job("next", "range: {" + range + "}");

        assertThat(Scopes.areDisjoint(job, shard, owed)).isEqualTo(disjoint);
        Job resharded = job.withSources(Collections.nCopies(3, job.sources().getFirst()));
        assertThat(Scopes.areDisjoint(resharded, shard, owed)).isEqualTo(disjoint && shard == 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                                                     | range: {column: year, from: 2020}         | int
            range: {column: year, from: 2021}        |                                           | int
            range: {column: year, from: 2021}        | range: {column: year, before: 2020-01-01} | date
            range: {column: year, before: 2020}      | range: {column: year, before: 2021}       | int
            """)
    void rangesThatCannotBeComparedMayShareRows(@Nullable String range, @Nullable String owedRange, String owedType) {
        Job earlier = Owings.job(
                "notes",
                "id: int, year: " + owedType,
                "path: '/e/{shard}/'",
                "path: /k/",
                Strings.nullToEmpty(owedRange));

        assertThat(Scopes.areDisjoint(
                        Owings.job("next", Strings.nullToEmpty(range)),
                        0,
                        Owings.owed(earlier, Obligation.Kind.RELEASE, 0)))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            path: /k/                             | path: /k/, names: {year: [year, y]}   | true
            path: /k/, names: {year: y}           | path: /k/                             | false
            path: /k/, names: {year: [year, y]}   | path: /k/                             | false
            path: "/k/opened={year}/closed={*}/"  | path: "/k/opened={*}/closed={year}/"  | false
            path: "/k/a={year:04}/b={*}/"         | path: "/k/a={*}/b={year:04}/"         | false
            path: "/k/a={year}/", uncompared: [b] | path: /k/, names: {year: [year, b]}   | false
            path: "/k/{year}/{*}/"                | path: "/k/{*}/{year}/"                | false
            path: "/k/a/opened={year}/"           | path: "/k/{*}/opened={year}/"         | true
            path: "/k/opened={year}/"             | path: /k/                             | true
            """)
    void rangesAreDisjointOnlyIfTheJobReadsTheirColumnAsTheHomeDoes(String home, String archive, boolean disjoint) {
        Obligation owed =
                Owings.owed(Owings.job("notes", "range: {column: year, before: 2020}"), Obligation.Kind.RELEASE, 0);
        Home found = Home.of(Owings.job("notes", Owings.COLUMNS, "path: '/e/{shard}/'", home, ""), null, null);
        Job job =
                Owings.job("next", Owings.COLUMNS, "path: '/e/{shard}/'", archive, "range: {column: year, from: 2020}");

        assertThat(Scopes.areDisjoint(job, 0, owed.with(found, owed.tables(), owed.state())))
                .isEqualTo(disjoint);
    }

    @Test
    void aJobIsAlikeUnderItsOwnNamesButNotUnderAnotherKey() {
        Terms terms = Owings.owed(ALIKE, Obligation.Kind.RELEASE, 0).terms();

        assertThat(AdviceRule.isAlike(
                        Owings.job("a", Owings.COLUMNS, "path: '/e/{shard}/'", "path: /k/, names: {body: text}", ""),
                        terms))
                .isTrue();
        assertThat(AdviceRule.isAlike(
                        new Job("a", JOB.columns(), List.of("id", "year"), "id", null, JOB.sources(), "/k/", 10),
                        terms))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"next, SHARED, export the whole shard", "notes, SHARED, a range", "notes, UNPROVED, `retire`"})
    void aRefusalNamesTheWayOutThatFits(String owner, Safety safety, String wayOut) {
        var near = new Near(Owings.owed(JOB.withName(owner), Obligation.Kind.RELEASE, 0), safety);

        assertThat(new AdviceRule(JOB, List.of(near), new Doubts(false, "a file is gone"))
                        .review(offences(Offender.Kind.EXTRA, true))
                        .reason())
                .contains(wayOut, "a file is gone");
    }

    @Test
    void underARangeAnExtraKeyMayHaveACopyOutside() {
        var rule = new AdviceRule(Owings.job("next", "range: {column: year, from: 2020}"), List.of(), Doubts.NONE);

        assertThat(rule.review(offences(Offender.Kind.EXTRA, true)).reason()).contains("outside the range");
    }

    private static Advice advice(Judge.Ruling ruling) {
        if (ruling.verdict() == Verdict.REFUSED) {
            assertThat(ruling.code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
            return Advice.REFUSED;
        }
        assertThat(ruling.verdict()).isEqualTo(Verdict.MISMATCH);
        if (ruling.reason() == null) {
            return Advice.PLAIN;
        }
        assertThat(ruling.reason()).contains("keep it");
        return Advice.KEEP;
    }

    private static Decision.Offences offences(Offender.Kind kind, boolean exact) {
        return new Decision.Offences(OffenderList.EMPTY, !exact, Map.of(kind, 1L), exact, null, null);
    }
}
