package shardproof.control.custody.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.BadInputException;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.custody.erase.OnErasures;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.reconcile.Verdict;

/** The default with which released rows have passed is theirs for good, whichever job files are used in between. */
class AddedDefaultTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noEditExplainsAChangedValueAway(boolean inTwoSteps) throws Exception {
        releaseAndPassWith(0);
        rewrite(1);
        assertThat(verdicts(site.verify())).containsOnly(Verdict.MISMATCH);
        if (inTwoSteps) {
            site.verifyAs(Site.JOB);
        }

        assertRefused(withDefault("priority", 1));
        assertRefused(withDefault("rank", 1).replace("archive:\n", "archive:\n  names: {rank: priority}\n"));

        rewrite(0);
        assertThat(verdicts(site.verifyAs(withDefault("priority", 0)))).containsOnly(Verdict.VERIFIED);
        passes();
    }

    @Test
    void aDefaultThatOnlyAnAuditHasUsedCountsToo() throws Exception {
        releaseAll();
        site.write("job.yaml", withDefault("priority", 0));
        passes();
        rewrite(1);

        assertRefused(withDefault("priority", 1));
    }

    @Test
    void soDoesOneOfTheKeptJobWhileItsSourceIsRefused() throws Exception {
        releaseAll();
        for (int workspace = 0; workspace < Site.SHARDS; workspace++) {
            site.write(Site.source(workspace) + "-4", Row.range(workspace, 4, 4));
        }
        assertThat(verdicts(site.verifyAs(withDefault("priority", 0)))).doesNotContain(Verdict.VERIFIED);
        passes();
        rewrite(1);
        site.verifyAs(Site.JOB);

        assertRefused(withDefault("priority", 1));
    }

    @Test
    void aBundleKeepsTheDefault() throws Exception {
        releaseAndPassWith(0);
        site.verifyAs(Site.JOB);
        Path bundle = new Auditor(site).bundle();
        site.close();
        site.delete("state");
        new Auditor(site).restore(bundle);
        rewrite(1);

        assertRefused(withDefault("priority", 1));
    }

    @Test
    void aMistypedDefaultThatNeverPassedCanBeMended() throws Exception {
        releaseAll();
        rewrite(0);
        assertThat(verdicts(site.verifyAs(withDefault("priority", 7)))).containsOnly(Verdict.MISMATCH);
        site.verifyAs(Site.JOB);

        assertThat(verdicts(site.verifyAs(withDefault("priority", 0)))).containsOnly(Verdict.VERIFIED);
    }

    private void releaseAndPassWith(int value) throws IOException {
        releaseAll();
        assertThat(verdicts(site.verifyAs(withDefault("priority", value)))).containsOnly(Verdict.VERIFIED);
    }

    private void assertRefused(String job) throws IOException {
        site.write("job.yaml", job);
        assertThatThrownBy(this::audit)
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("default of priority");
        assertThatThrownBy(site::verify)
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("default of priority");
    }

    private void rewrite(long priority) throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            List<Row> rows = Row.all(workspace);
            site.write(
                    archive(workspace),
                    new TestFile(
                                    TestColumn.longs(
                                            "id", rows.stream().map(Row::id).toArray()),
                                    TestColumn.text(
                                            "title",
                                            rows.stream().map(Row::title).toArray()),
                                    TestColumn.text(
                                            "body", rows.stream().map(Row::body).toArray()),
                                    TestColumn.longs("priority", priority, priority, priority))
                            .bytes());
        }
    }

    private static String withDefault(String column, int value) {
        return Site.JOB.replace("body: string", "body: string, " + column + ": int")
                + "defaults: {%s: %d}".formatted(column, value);
    }
}
