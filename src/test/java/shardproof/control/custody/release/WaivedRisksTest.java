package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.Row;
import shardproof.control.ShownRisks;
import shardproof.control.Site;
import shardproof.control.custody.export.OnRestores;

/** A waiver gives up only what a refusal has shown, so that refusal names it all. */
class WaivedRisksTest extends OnRestores {
    private static final String WITHOUT_BODIES = """
            name: slim
            columns: {workspace: int, id: int, title: string}
            key: [workspace, id]
            shards: {count: 1, column: workspace, rule: modulo}
            archive: {path: slim/, uncompared: [body]}
            source: {path: archive/, uncompared: [body]}
            """;

    @Test
    void anUnmountedArchiveHidesNoOtherJobsLastCopy() throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write("another-" + Site.source(workspace), Row.range(workspace, 100, 101));
            site.write("another-" + Site.archive(workspace), Row.range(workspace, 100, 101));
            site.write("slim/" + workspace + ".parquet", Row.all(workspace).reversed());
        }
        releaseAll();
        site.write("job.yaml", Site.JOB.replace("notes", "another").replace("path: ", "path: another-"));
        site.verifyAndRelease();
        site.verifyAs(WITHOUT_BODIES);
        assertThat(site.check(0, null).refusal()).contains("notes").doesNotContain("another");

        site.move("another-archive", "not-mounted");

        Site.assertRefused(
                site.check(0, null),
                Code.RELEASED_ROWS_AT_RISK,
                "body of the job another (shards 0-2)",
                "body of the job notes (shards 0-2)");
        var check = new Request.Check(site.job(), List.of(new Request.Claim(0, null, null)), false);
        String[] shown = ShownRisks.in(site.call(check));
        String[] another = Stream.of(shown)
                .filter(risk -> risk.startsWith("last-copy:another:"))
                .toArray(String[]::new);
        Site.assertRefused(
                site.call(check.withWaiver("not mounted", another)).outcomes().getFirst(),
                Code.RELEASED_ROWS_AT_RISK,
                "--risk last-copy:notes");
        Reply.Checked waived = site.call(check.withWaiver("both may go", shown));
        assertThat(waived.waivers().getFirst().act().risks())
                .containsExactlyInAnyOrder("last-copy:another", "last-copy:notes");
        assertThat(waived.outcomes().getFirst().refusal()).isNull();
    }

    @Test
    void aWaiverCoversNoLossThatCameAfterItsRefusal() throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write("backup/" + workspace + ".parquet", Row.range(workspace, 100, 101));
            site.write("slim/" + workspace + ".parquet", Row.range(workspace, 100, 101));
        }
        releaseAll();
        site.delete(Site.archive(0));
        site.verifyAs(WITHOUT_BODIES.replace("path: archive/", "path: backup/"));
        var check = new Request.Check(site.job(), List.of(new Request.Claim(0, null, null)), false);
        String[] shown = ShownRisks.in(site.call(check));
        Reply.Checked bare = site.call(check.withWaiver("shard 0 may go"));
        Site.assertRefused(bare.outcomes().getFirst(), Code.RELEASED_ROWS_AT_RISK, shown[0]);

        site.move(Site.archive(1), "aside");
        Reply.Checked late = site.call(check.withWaiver("shard 0 may go", shown));
        Site.assertRefused(late.outcomes().getFirst(), Code.RELEASED_ROWS_AT_RISK, "shards 0-1");
        assertThat(late.waivers()).isEmpty();

        site.move("aside", Site.archive(1));
        assertThat(site.call(check.withWaiver("shard 0 may go", shown))
                        .outcomes()
                        .getFirst()
                        .refusal())
                .isNull();
    }
}
