package shardproof.control.custody.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.api.ShardStatus;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.reconcile.Verdict;

/** Lists of keys of a job with a range, beside another job's releases. */
class RangedListsTest extends OnSite {
    private static final String JOB = """
            name: %s
            columns: {workspace: int, id: int, title: string, body: string}
            key: [workspace, id]
            shards: {count: 1, column: workspace, rule: modulo}
            source: {path: %s}
            archive: {path: cold/, names: {%s}}
            range: {column: id, %s}
            """;

    @Test
    void aListThatSaysToKeepItsRowsIsNotVoidedAgain() throws IOException {
        site.verifyAndRelease();
        site.delete(Site.archive(0));
        site.write("export/all", Row.all(3));
        site.write("cold/all", Row.altered(3));
        site.write("job.yaml", JOB.formatted("other", "export/", "", "before: 9"));
        ShardStatus first = site.verify().shards().getFirst();
        assertThat(first.verdict()).isEqualTo(Verdict.MISMATCH);

        assertThat(site.verify().shards().getFirst().generation()).isEqualTo(first.generation());
    }

    /** With the names swapped, the released row 70/1 has the id 70. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"'' | MISMATCH", "id: [id, number] | MISMATCH", "id: workspace, workspace: id | REFUSED"})
    void rangesAreDisjointOnlyOnOneColumnOfTheArchive(String names, Verdict verdict) throws IOException {
        site.write("early/all", Row.range(70, 1, 1));
        site.write("cold/early", Row.range(70, 1, 1));
        site.write("job.yaml", JOB.formatted("early", "early/", "", "before: 50"));
        assertThat(site.verifyAndRelease().shards().getFirst().released()).isTrue();
        site.delete("early");
        site.write("late/all", Row.range(1, 60, 60));
        site.write("cold/late", Row.range(1, 60, 61));
        site.write("job.yaml", JOB.formatted("late", "late/", names, "from: 50"));

        assertThat(site.verify().shards().getFirst().verdict()).isEqualTo(verdict);
    }
}
