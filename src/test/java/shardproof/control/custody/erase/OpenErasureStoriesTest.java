package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static shardproof.common.Given.given;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.cli.Result;
import shardproof.common.KnownBug;
import shardproof.control.Row;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;

/** Erasures that go by the manual, and yet stay open, stop an audit, or get a misleading answer. */
class OpenErasureStoriesTest extends OnErasures {
    /** A job for the rows with one id. */
    private static final String MONTH = """
            name: m%1$d
            columns: {workspace: int, id: int%2$s}
            key: [workspace, id]
            shards: {count: 1, column: workspace, rule: modulo}
            range: {column: id, from: %1$d, before: %3$d}
            source: {path: export-%1$d/}
            archive: {path: %4$s}
            """;

    private static final String TEXTS = ", title: string, body: string";

    @Test
    @KnownBug("an erasure waits for the audit of a job without a certificate, which audit --all never makes")
    void auditingAllJobsClosesAnErasure() throws Exception {
        given(() -> {
            month(1);
            site.verifyAndRelease();
            month(2);
            site.verify();
            describe(1);
            recorded(askAmong(tenants(3), "m1", "m2"));
            site.write("months/1/part", List.of(Row.of(1, 1)));
            site.write("months/2/part", List.of(Row.of(1, 2)));
            command("audit", "--all").expect(0);
        });

        assertThat(site.status().erasures()).isEmpty();
    }

    @Test
    @KnownBug("an erasure by a column that an older job's files lack gets that job's audits refused")
    void anErasureByANewColumnSparesTheOlderJob() throws Exception {
        given(() -> {
            byte[] old = new TestFile(TestColumn.longs("workspace", 1L, 2L), TestColumn.longs("id", 1L, 1L)).bytes();
            site.write("export-1/part", old);
            site.write("months/1/part", old);
            site.write("job.yaml", MONTH.formatted(1, "", 2, "months/"));
            site.verifyAndRelease();
            month(2);
            site.write("job.yaml", MONTH.formatted(2, TEXTS, 3, "months/"));
            site.verifyAndRelease();
            command("audit", "--all").expect(0);
            assertThat(recorded(askAmong(matching("body", "body 3/2"), "m2")).rows())
                    .isEqualTo(1);
            site.write("months/2/part", List.of(Row.of(1, 2)));
        });

        Result audit = command("audit", "--all");

        assertThat(audit.exitCode()).as(audit.out()).isZero();
    }

    @Test
    @KnownBug("an audit is refused once the folder of a wholly erased month is removed")
    void theFolderOfAWhollyErasedMonthMayGo() throws Exception {
        given(() -> {
            for (int month = 1; month <= 2; month++) {
                month(month);
                site.verifyAndRelease();
            }
            assertThat(recorded(askAmong(idsBefore(2), "m1", "m2")).rows()).isEqualTo(2);
            site.delete("months/1");
        });

        Result audit = command("audit", "--all");

        assertThat(audit.exitCode()).as(audit.out() + audit.err()).isZero();
    }

    @Test
    @KnownBug("retire --id no longer knows an erasure whose list was merged with later ones, and does not say so")
    void anErasureWhoseListWasMergedCanBeRetired() throws Exception {
        List<ActRecord> erasures = new ArrayList<>();
        given(() -> {
            site.writeBoth(3, Row.range(3, 11, 19));
            releaseAll();
            for (int id = 11; id < 19; id++) {
                erasures.add(erase(matching("id", id)));
                site.write(archive(3), Row.range(3, id + 1, 19));
            }
            passes();
        });

        Throwable refusal = catchThrowable(() -> retire(erasures.get(5)));

        assertThat(refusal == null ? "--gone" : refusal.getMessage())
                .as("it is retired, or the refusal names the step that remains")
                .contains("--gone");
    }

    @Test
    @KnownBug("the repeat of an acceptance lacks the warning of the first reply")
    void aRepeatedAcceptanceKeepsItsWarning() throws Exception {
        var request = new Request.Named<>(
                "ticket", new Request.Erase(site.job(), "lost", null, true, List.of(0), false, Map.of()));
        Reply.Acted first = given(() -> {
            releaseAll();
            site.delete(archive(3));
            Reply.Acted acted = site.call(request);
            assertThat(acted.warnings()).isNotEmpty();
            return acted;
        });

        assertThat(site.call(request).warnings()).isEqualTo(first.warnings());
    }

    /** Gives both sides a row of the tenants 1 and 3, and the site that month's job. */
    private void month(int month) throws IOException {
        List<Row> rows = List.of(Row.of(1, month), Row.of(3, month));
        site.write("export-" + month + "/part", rows);
        site.write("months/" + month + "/part", rows);
        describe(month);
    }

    private void describe(int month) throws IOException {
        site.write("job.yaml", MONTH.formatted(month, TEXTS, month + 1, "months/" + month + "/"));
    }

    private Result command(Object... arguments) throws IOException {
        site.close();
        return Result.run(Stream.concat(Stream.of(arguments), Stream.of("--state", site.path("state")))
                .toArray());
    }
}
