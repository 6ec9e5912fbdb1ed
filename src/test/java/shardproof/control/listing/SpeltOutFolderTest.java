package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.cli.Result;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.custody.erase.OnErasures;
import shardproof.job.Selection;

/** A job with a range, whose archive's pattern names one month below each workspace. */
class SpeltOutFolderTest extends OnErasures {
    private static final String UNRANGED = Site.JOB.replace("{workspace}/", "{workspace}/month=01/");
    private static final String JANUARY = UNRANGED + "range: {column: id, before: 4}";

    @BeforeEach
    void partitionByMonth() throws IOException {
        site.write("job.yaml", JANUARY);
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.move(Site.archive(workspace), file(workspace, "01"));
            site.write(file(workspace, "02"), Row.range(workspace, 4, 5));
        }
    }

    @Test
    void otherMonthsAreNeitherReadNorBound() throws Exception {
        Result.run("plan", site.path("job.yaml")).expect(0);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.archiveFiles(0)).hasSize(Site.WORKSPACES).allMatch(path -> path.contains("month=01"));
        site.write(file(1, "03"), "no Parquet");
        site.delete(file(1, "02"));

        assertThat(site.deletable(1)).hasSize(2);
        passes();
        assertThat(site.takeReads()).noneMatch(path -> path.contains("month=02"));
    }

    @Test
    void aRowThatLiesUnderAnotherMonthIsMissing() throws IOException {
        site.write(file(1, "01"), Row.range(1, 1, 2));
        site.write(file(1, "02"), Row.range(1, 3, 5));

        assertThat(offenders(site.verify(), 1)).containsExactly("missing 1/3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "workspace=1/part",
                "workspace=1/month=03",
                "workspace=1/day=02/part",
                "workspace=x/month=02/part",
                "month=02/part",
                "workspace=1/month=1/part",
                "workspace=1/month=%301/part"
            })
    void anyOtherFileThatDoesNotMatchIsRefused(String path) throws IOException {
        site.write("archive/" + path, Row.all(1));

        assertThat(code(site.verify(), 1)).isEqualTo(Code.PATH_UNMATCHED);
    }

    @Test
    void soIsAnotherMonthWithoutARange() throws IOException {
        assertThat(code(site.verifyAs(UNRANGED), 1)).isEqualTo(Code.PATH_UNMATCHED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasureStaysOpenUntilEveryMonthsRowsAreGone(boolean onlyInFebruary) throws Exception {
        String february = UNRANGED.replace("notes", "next").replace("=01", "=02") + "range: {column: id, from: 4}";
        releaseAll();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(Site.source(workspace).replace("source", "later"), Row.range(workspace, 4, 5));
        }
        february = february.replace("source/", "later/");
        site.write("job.yaml", february);
        site.verifyAndRelease();
        site.delete("later");

        site.write("job.yaml", JANUARY);
        var one = new Selection(
                List.of("workspace", "id"), List.of(List.of("1", "4"), List.of("1", "5")), null, List.of());
        assertThat(recorded(askAmong(onlyInFebruary ? one : tenants(1), "next")).rows())
                .isEqualTo(onlyInFebruary ? 2 : 5);
        if (!onlyInFebruary) {
            site.delete(file(1, "01"));
        }
        passes(0);

        site.write("job.yaml", february);
        passes(2);
        site.delete(file(1, "02"));
        passes();
    }

    private static String file(int workspace, String month) {
        return "archive/workspace=" + workspace + "/month=" + month + "/part";
    }
}
