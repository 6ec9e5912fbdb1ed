package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.job.SourceTraits;
import shardproof.rules.custody.LastCopyRule.Owed;

/** The job {@code notes} owes the columns id, year and body, and the source of another job is to go. */
class LastCopyRuleTest {
    private static final Map<String, String> COLUMNS = Map.of(
            "all", Owings.COLUMNS,
            "fewer", "id: int, year: int",
            "more", Owings.COLUMNS + ", added: int",
            "renamed", "id: int, year: int, content: string",
            "retyped", "id: int, year: int, body: jsonb",
            "other", "id: int, price: int",
            "timed", "id: int, at: timestamp");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # A job that compares every owed column needs no proof, whatever else it does.
            all     |                         | /kept/                   |            | true
            more    | uncompared: [x]         | /kept/                   |            | true
            renamed | names: {content: body}  | /kept/                   |            | true
            renamed |                         | /kept/, names: {body: content} |      | true
            renamed |                         | '/kept/content={body}/'  |            | true
            all     | names: {body: text, year: body} | /kept/, names: {body: text, year: body} | | true
            all     | names: {body: content}  | /kept/                   |            | false
            retyped |                         | /kept/                   |            | false
            all     | nulls: {body: ''}       | /kept/                   |            | false
            all     |                         | /kept/                   | lacks-body | false
            all     |                         | '/kept/{body}/'          | lacks-body | false
            fewer   |                         | /kept/                   |            | false
            fewer   |                         | '/kept/{body}/'          |            | false
            all     | uncompared: [text]      | /kept/, names: {body: text} |         | false
            all     |                         | /kept/, names: {body: text, year: body} | | false
            # Other columns do not show that the source is another table.
            other   |                         | /kept/                   |            | false
            other   | uncompared: [x]         | /kept/                   |            | false
            other   | nulls: {price: ''}      | /kept/                   |            | false
            """)
    void whichObligationNeedsNoProof(
            String columns, @Nullable String settings, String home, @Nullable String words, boolean excused) {
        List<String> facts = Splitter.on(' ').omitEmptyStrings().splitToList(Strings.nullToEmpty(words));
        Job job = job(columns, settings);
        LastCopyRule unknown = LastCopyRule.of(job, job.settingsOf(0));
        Owed owed = owed(home);

        LastCopyRule rule = unknown.with(traits(facts));

        assertThat(rule.excuses(owed)).isEqualTo(excused);
        assertThat(unknown.excuses(owed) && !excused && !facts.contains("lacks-body"))
                .as("excused by ignorance")
                .isFalse();
    }

    @Test
    void aColumnThatFilesMayLackCountsOnlyOnceTheyAreSeenToHaveIt() {
        Job job = Owings.job("move", Owings.COLUMNS, "path: '/kept/{shard}/'", "path: /cold/", "optional: [body]");
        LastCopyRule rule = LastCopyRule.of(job, job.settingsOf(0));
        Owed owed = owed("/kept/");

        assertThat(rule.excuses(owed)).isFalse();
        assertThat(rule.comparesColumns(owed)).isTrue();
        assertThat(LastCopyRule.of(job("fewer", ""), SideSettings.NONE).comparesColumns(owed))
                .isFalse();
        assertThat(rule.with(rule.traits().having(Set.of("body"))).excuses(owed))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            at   | units: {at: millis}   | units: {at: millis} | true
            when |                       | units: {at: millis} | false
            at   |                       | units: {at: millis} | true
            at   | units: {at: micros}   |                     | true
            at   | units: {at: micros}   | units: {at: millis} | false
            when | units: {when: micros} | units: {at: millis} | false
            when | units: {when: micros} |                     | false
            """)
    void aMovedArchiveIsReadInItsOwnUnit(
            String column, @Nullable String units, @Nullable String homeUnits, boolean excused) {
        Job earlier = Owings.job(
                "notes",
                "id: int, at: timestamp",
                "path: '/export/{shard}/'",
                "path: /kept/, " + Strings.nullToEmpty(homeUnits),
                "");
        Job job = Owings.job(
                "move",
                "id: int, " + column + ": timestamp",
                "path: '/moved/{shard}/', " + Strings.nullToEmpty(units),
                "path: /cold/",
                "");
        Obligation owed = Owings.owed(earlier, Obligation.Kind.RELEASE, 0);

        LastCopyRule rule = LastCopyRule.of(job, job.settingsOf(0)).with(SourceTraits.NONE);

        assertThat(rule.excuses(new Owed(owed, List.of(owed.home()), new Lifetime(null))))
                .isEqualTo(excused);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            defaults: {year: 5} | defaults: {year: 5} | true  | false
            defaults: {year: 0} | defaults: {year: 5} | true  | false
            defaults: {year: 0} | defaults: {year: 5} | false | true
            optional: [year]    | defaults: {year: 5} | true  | false
            defaults: {year: 0} | optional: [year]    | true  | false
            optional: [year]    | optional: [year]    | true  | false
            defaults: {year: 0} |                     | true  | false
            """)
    void aMovedArchivesAbsentValuesStayWhatTheyWere(
            String now, @Nullable String then, boolean lacking, boolean excused) {
        Job job = Owings.job("move", Owings.COLUMNS, "path: '/moved/{shard}/'", "path: /cold/", now);
        Obligation owed = Owings.owed(Owings.job("notes", Strings.nullToEmpty(then)), Obligation.Kind.RELEASE, 0);

        LastCopyRule rule =
                LastCopyRule.of(job, job.settingsOf(0)).with(traits(lacking ? List.of("lacks-year") : List.of()));

        assertThat(rule.excuses(new Owed(owed, List.of(owed.home()), new Lifetime(null))))
                .isEqualTo(excused);
    }

    @ParameterizedTest
    @CsvSource({"debit, false", "former, true"})
    void oneColumnStandsForOnlyOneOwedColumn(String secondName, boolean excused) {
        String columns = "id: int, credit: int, debit: int";
        Obligation owed = Owings.owed(
                Owings.job("notes", columns, "path: '/export/{shard}/'", "path: /kept/", "optional: [credit, debit]"),
                Obligation.Kind.RELEASE,
                0);
        Job job = Owings.job(
                "move",
                excused ? columns : "id: int, credit: int",
                "path: '/moved/{shard}/', names: {credit: [credit, " + secondName + "]}",
                "path: /cold/",
                "");
        LastCopyRule rule = LastCopyRule.of(job, job.settingsOf(0)).with(SourceTraits.NONE);

        assertThat(rule.excuses(new Owed(owed, List.of(owed.home()), new Lifetime(null))))
                .isEqualTo(excused);
    }

    @ParameterizedTest
    @CsvSource({
        "/kept/{year}/, lacks-year lacks-body, false",
        "/kept/, lacks-year, false",
        "/kept/{year}/, lacks-body, false",
        "/kept/, lacks-year lacks-body, false",
        "/kept/{year}/, whole, true"
    })
    void anAbsentOptionalColumnHidesNoColumnOfAFolder(String home, String facts, boolean excused) {
        Obligation owed = Owings.owed(
                Owings.job(
                        "notes",
                        Owings.COLUMNS,
                        "path: '/export/{shard}/'",
                        "path: '" + home + "'",
                        "optional: [body]"),
                Obligation.Kind.RELEASE,
                0);
        Job job =
                Owings.job("move", Owings.COLUMNS, "path: '/moved/{shard}/'", "path: /cold/", "optional: [year, body]");
        LastCopyRule rule = LastCopyRule.of(job, job.settingsOf(0))
                .with(traits(Splitter.on(' ').splitToList(facts)));

        assertThat(rule.excuses(new Owed(owed, List.of(owed.home()), new Lifetime(null))))
                .isEqualTo(excused);
    }

    @ParameterizedTest
    @CsvSource({"content, false", "other, true"})
    void aFilesColumnIsNotTheFolderOfItsName(String uncompared, boolean excused) {
        String archive = "path: '/kept/content={body}/', uncompared: [" + uncompared + "]";
        Obligation owed = Owings.owed(
                Owings.job("notes", Owings.COLUMNS, "path: '/export/{shard}/'", archive, ""),
                Obligation.Kind.RELEASE,
                0);
        Job job = job("renamed", "");
        LastCopyRule rule = LastCopyRule.of(job, job.settingsOf(0)).with(SourceTraits.NONE);

        assertThat(rule.excuses(new Owed(owed, List.of(owed.home()), new Lifetime(null))))
                .isEqualTo(excused);
    }

    @Test
    void aRefusalNamesTheObligationAndTheColumn() {
        Job job = job("fewer", "uncompared: [body]");

        Refusal refusal = LastCopyRule.of(job, job.settingsOf(0)).refusal(owed("/kept/"), null);

        assertThat(refusal.code()).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
        assertThat(refusal.reason()).contains("notes-release-0", "column body", "--waive");
    }

    @Test
    void aNewHomeIsReadUnderTheObligationsNames() {
        Job job = Owings.job(
                "move",
                "id: int, period: int, content: string, added: int",
                "path: '/kept/{shard}/', names: {period: year, content: body}",
                "path: '/cold/{shard}/p={period:04}/{added}/', names: {content: text}",
                "");

        Home home = LastCopyRule.of(job, job.settingsOf(0)).newHome(owed("/kept/"), Home.of(job, "here", "node"));

        assertThat(home.path()).isEqualTo("/cold/{shard}/p={year:04}/{*}/");
        assertThat(home.settings().names()).isEqualTo(Map.of("year", List.of("period"), "body", List.of("text")));
        assertThat(home.place()).isEqualTo("here");
    }

    private static Job job(String columns, @Nullable String settings) {
        return Owings.job(
                "next",
                requireNonNull(COLUMNS.get(columns)),
                "path: '/next/{shard}/', " + Strings.nullToEmpty(settings),
                "path: /cold/",
                "");
    }

    private static Owed owed(String home) {
        Job job = Owings.job(
                "notes",
                Owings.COLUMNS,
                "path: '/export/{shard}/'",
                "path: " + (home.contains("{body}") ? "'" + home + "'" : home),
                "");
        Obligation owed = Owings.owed(job, Obligation.Kind.RELEASE, 0);
        return new Owed(owed, List.of(owed.home()), new Lifetime(null));
    }

    private static SourceTraits traits(List<String> facts) {
        return new SourceTraits(after("lacks-", facts));
    }

    private static Set<String> after(String prefix, List<String> facts) {
        return facts.stream()
                .filter(fact -> fact.startsWith(prefix))
                .map(fact -> fact.substring(prefix.length()))
                .collect(Collectors.toSet());
    }
}
