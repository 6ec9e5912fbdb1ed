package shardproof.rules.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.job.SourceTraits;

/** Owed rows lie in a CSV archive, and the CSV source of another job is to go. */
class LastCopyDialectTest {
    @ParameterizedTest
    @CsvSource({"NULL, true", "none, false"})
    void aSourceThatIsReadInAnotherDialectMayHoldTheLastCopy(String nullText, boolean excused) {
        Job owing = keeping("NULL");
        SideSettings source = keeping(nullText).archiveSettings();
        Obligation owed = Owings.owed(owing, Obligation.Kind.RELEASE, 0);
        var rule = new LastCopyRule(Owings.job("next", ""), source, SourceTraits.NONE);

        assertThat(rule.excuses(new LastCopyRule.Owed(owed, List.of(owed.home()), new Lifetime(null))))
                .isEqualTo(excused);
    }

    private static Job keeping(String nullText) {
        String archive = "path: /kept/, format: csv, csv: {nullText: '" + nullText + "'}";
        return Owings.job("notes", Owings.COLUMNS, "path: '/export/{shard}/'", archive, "");
    }
}
