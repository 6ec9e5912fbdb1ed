package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.job.Job;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.rules.Decision;

/** The job {@code notes} has released shard 0 into {@code /kept/}, and another job verifies a shard. */
class SharedCopyRuleTest {
    private static final Job NOTES = Owings.job("notes", "");

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            other files                      | true  | true  | /late/   | /kept/ | 0 | other | true
            only the release allowed repeats | true  | false | /late/   | /kept/ | 0 | other | true
            only the job allows them         | false | true  | /late/   | /kept/ | 0 | other | true
            neither does                     | false | false | /late/   | /kept/ | 0 | other | false
            the released files               | true  | true  | /export/ | /kept/ | 0 | span  | false
            other files in their folder      | true  | true  | /export/ | /kept/ | 0 | other | true
            another shard                    | true  | true  | /late/   | /kept/ | 1 | other | false
            another archive                  | true  | true  | /late/   | /cold/ | 0 | other | false
            """)
    void anotherJobsRowsNeedCopiesOfTheirOwn(
            String name,
            boolean then,
            boolean now,
            String source,
            String archive,
            int shard,
            String files,
            boolean refused) {
        Job job = Owings.job("late", Owings.COLUMNS, "path: '" + source + "{shard}/'", "path: " + archive, "")
                .withKeysRepeat(now);
        Obligation rival = Owings.owed(NOTES.withKeysRepeat(then), Obligation.Kind.RELEASE, 0);
        Decision.Source released = requireNonNull(rival.basis()).source();
        var page = new Page("page", new Span(files, 2, source + shard + "/a", source + shard + "/b"));
        var verified = new Decision.Source(
                job.sources().get(shard), List.of(page), released.files(), released.rows(), "encoding", 0);
        var rule = new SharedCopyRule(job, Custody.NONE, List.of(Custody.of(List.of(rival), List.of())));

        assertThat(rule.ofSource(shard, verified) != null).as(name).isEqualTo(refused);
    }
}
