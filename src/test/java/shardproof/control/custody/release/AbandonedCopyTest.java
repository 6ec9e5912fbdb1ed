package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** After {@code verify --moved}, the old copy may go at any time, even if that run has not found the owed rows in the new one. */
class AbandonedCopyTest extends OnSite {
    private static final String MOVED = Site.JOB.replace("archive/", "moved/");
    private static final String SOONER = ", keptUntil: 2091-01-01";
    private static final String EARLIER = "range: {column: id, from: 0, before: 50}\n";
    private static final String LATER = "range: {column: id, from: 50, before: 60}\n";

    /** How the run at the new path ends for the only shard that owes rows. */
    enum End {
        BAD_SOURCE_FILE,
        BAD_ARCHIVE_FILE,
        LATE_ROW,
        LOST_ROW,
        NOT_ASKED
    }

    @ParameterizedTest
    @EnumSource
    void theNewArchiveIsNotReleasedIntoOneThatExpiresSooner(End end) throws IOException {
        move(end);

        Site.assertRefused(release("second", "moved/", "cold/", SOONER), Code.RELEASED_ROWS_AT_RISK, "notes");
    }

    @Test
    void theRowsFollowAMigrationOfTheNewArchive() throws IOException {
        move(End.NOT_ASKED);

        assertThat(release("second", "moved/", "cold/", "").code()).isNull();
        site.delete("moved");
        site.delete("archive");

        assertRowsLieIn("cold/");
        assertThat(releaseAnotherTable().code()).isNull();
    }

    @Test
    void anotherTableIsReleasedWhileBothCopiesHaveTheRows() throws IOException {
        move(End.NOT_ASKED);
        assertThat(releaseAnotherTable().code()).isNull();

        site.move("moved", "elsewhere");
        Site.assertRefused(site.release(0, null), Code.RELEASED_ROWS_AT_RISK, "notes", "moved/");
    }

    @Test
    void theOldCopyIsReleasedOnceTheRowsAreVerifiedInTheNewOne() throws IOException {
        move(End.NOT_ASKED);
        site.verify(0);

        assertThat(release("second", "archive/", "cold/", SOONER).code()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"body, true", "text, true", "body, false", "text, false"})
    void migratedRowsFollowTheJobThatMigratedThem(String column, boolean sooner) throws IOException {
        site.verify();
        assertThat(site.release(0, null).code()).isNull();
        String names = ", names: {%s: [body]}".formatted(column);
        String migration = job("second", "archive/" + names, "cold/" + names).replace("body:", column + ":");
        site.write("cold/all", allRows());
        site.verifyAs(migration);
        assertThat(site.release(0, null).code()).isNull();
        site.write("moved/all", allRows());
        assertThat(verdicts(site.verifyAs(migration.replace("cold/", "moved/"))))
                .containsExactly(VERIFIED);
        assertThat(site.call(new Request.Retire("second", List.of(0), List.of(), "migrated", false, null))
                        .refusal())
                .isNull();
        assertThat(releaseAnotherTable().code()).isNull();

        Reply.Outcome outcome = release("third", "moved/", "last/", sooner ? SOONER : "");

        if (sooner) {
            Site.assertRefused(outcome, Code.RELEASED_ROWS_AT_RISK, "notes", "moved/");
        } else {
            assertThat(outcome.code()).isNull();
            assertRowsLieIn("last/");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void migratedRowsFollowTheMoveOfAJobThatIsForgotten(boolean sooner) throws IOException {
        site.verify();
        assertThat(site.release(0, null).code()).isNull();
        assertThat(release("second", "archive/", "cold/", "").code()).isNull();
        site.delete("archive");
        moveAndRetire("second", "archive/", "moved/", allRows());

        site.call(new Request.Forget("second"));

        assertRowsLieIn("moved/");
        assertThat(release("third", "moved/", "last/", sooner ? SOONER : "").code())
                .isEqualTo(sooner ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    @Test
    void aJobIsNotForgottenWhileMigratedRowsCannotFollowItsMove() throws IOException {
        site.verify();
        assertThat(site.release(0, null).code()).isNull();
        assertThat(release("second", "archive/", "cold/", "").code()).isNull();
        moveAndRetire("second", "archive/", "moved/", Row.all(1));

        assertThatThrownBy(() -> site.call(new Request.Forget("second"))).isInstanceOf(BadInputException.class);

        site.verifyAs(Site.JOB.replace("archive/workspace={workspace}/", "cold/"));
        site.call(new Request.Forget("second"));
        assertRowsLieIn("cold/");
    }

    /** The job {@code another} comes first, and takes only its own rows along. */
    @Test
    void everyJobThatHasLeftTheirHomeIsFollowed() throws IOException {
        site.verify();
        assertThat(site.release(0, null).code()).isNull();
        site.write("cold/later", Row.range(1, 50, 52));
        site.write("later/all", Row.range(1, 50, 52));
        site.write("cold/all", allRows());
        site.verifyAs(job("another", "later/", "cold/") + LATER);
        assertThat(site.release(0, null).code()).isNull();
        site.verifyAs(job("second", "archive/", "cold/") + EARLIER);
        assertThat(site.release(0, null).code()).isNull();
        site.write("apart/all", Row.range(1, 50, 52));
        site.verifyAs(job("another", "later/", "apart/") + LATER);
        site.write("moved/all", allRows());
        site.verifyAs(job("second", "archive/", "moved/") + EARLIER);
        retire("second");

        assertThat(releaseAnotherTable().code()).isNull();
        Site.assertRefused(release("third", "moved/", "last/", SOONER), Code.RELEASED_ROWS_AT_RISK, "notes", "moved/");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theRowsOfAJobThatStillNamesTheOldCopyAreKeptInANewArchiveThatHasThem(boolean copied) throws IOException {
        site.verify();
        assertThat(site.release(0, null).code()).isNull();
        site.write("archive/workspace=1/later", Row.range(1, 50, 52));
        site.write("later/all", Row.range(1, 50, 52));
        site.verifyAs(job("another", "later/", "archive/") + LATER);
        assertThat(site.release(0, null).code()).isNull();
        List<Row> moved = Stream.concat(copied ? allRows().stream() : Stream.empty(), Row.range(1, 50, 52).stream())
                .toList();
        site.write("moved/all", moved);
        site.verifyAs(job("another", "later/", "moved/") + LATER);
        retire("another");
        assertThat(releaseAnotherTable().code()).isNull();

        site.write("last/all", moved);
        site.verifyAs(job("third", "moved/", "last/" + SOONER));

        assertThat(site.release(0, null).code()).isEqualTo(copied ? Code.RELEASED_ROWS_AT_RISK : null);
    }

    private void moveAndRetire(String job, String source, String archive, List<Row> rows) throws IOException {
        site.write(archive + "all", rows);
        site.verifyAs(job(job, source, archive));
        retire(job);
    }

    private void retire(String job) {
        assertThat(site.call(new Request.Retire(job, List.of(0), List.of(), "owed by another job", false, null))
                        .refusal())
                .isNull();
    }

    private void assertRowsLieIn(String folder) {
        assertThat(site.call(new Request.Status("notes", null, null, true))
                        .shards()
                        .getFirst()
                        .obligations())
                .isNotEmpty()
                .allSatisfy(owed -> assertThat(owed.home()).contains(folder));
    }

    private void move(End end) throws IOException {
        site.verify();
        assertThat(site.release(0, null).code()).isNull();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.write(moved(workspace), Row.all(workspace));
        }
        site.write("job.yaml", MOVED);
        switch (end) {
            case BAD_SOURCE_FILE -> site.write("source/shard=0/late.parquet", "cut off");
            case BAD_ARCHIVE_FILE -> site.write("moved/workspace=0/late.parquet", "cut off");
            case LATE_ROW -> site.write("source/shard=0/late.parquet", Row.range(0, 7, 7));
            case LOST_ROW -> site.write(moved(0), Row.all(0).subList(0, 1));
            case NOT_ASKED -> {}
        }
        if (end == End.NOT_ASKED) {
            site.verify(1);
        } else {
            assertThat(verdicts(site.verify()).getFirst()).isIn(REFUSED, MISMATCH);
        }
        if (end == End.BAD_ARCHIVE_FILE) {
            site.delete("moved/workspace=0/late.parquet");
        }
        site.write(moved(0), Row.all(0));
    }

    private static String moved(int workspace) {
        return Site.archive(workspace).replace("archive/", "moved/");
    }

    private Reply.Outcome release(String job, String source, String archive, String settings) throws IOException {
        site.write(archive + "all", allRows());
        assertThat(verdicts(site.verifyAs(job(job, source, archive + settings))))
                .containsExactly(VERIFIED);
        return site.release(0, null);
    }

    private static String job(String name, String source, String archive) {
        return """
                name: %s
                columns: {workspace: int, id: int, title: string, body: string}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: %s}
                archive: {path: %s}
                """.formatted(name, source, archive);
    }

    private static List<Row> allRows() {
        return IntStream.range(0, Site.WORKSPACES)
                .mapToObj(Row::all)
                .flatMap(List::stream)
                .toList();
    }

    private Reply.Outcome releaseAnotherTable() throws IOException {
        site.write("other/source/all", Row.all(9));
        site.write("other/archive/all", Row.all(9));
        site.verifyAs("""
                name: other
                columns: {workspace: int, id: int, title: string}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: other/source/, uncompared: [body]}
                archive: {path: other/archive/, uncompared: [body]}
                """);
        return site.release(0, null);
    }
}
