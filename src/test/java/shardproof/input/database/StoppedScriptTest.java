package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.oracle.DuckDb;
import shardproof.rules.DatabaseRule;

/** Each way out that a refusal names works, once a script has deleted the first of three slices. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class StoppedScriptTest extends OnNotes {
    private final boolean direct;

    StoppedScriptTest(boolean direct) {
        this.direct = direct;
    }

    @BeforeEach
    void stopHalfWay() throws Exception {
        String export = direct ? "" : "path: 'source/shard=0/',";
        describeSource(export + "rowsPerSecond: 100");
        cutIntoSlices();
        describeSource(export);
        certify();
        release(0, "--sql=delete");
        deleteOnlyTheFirstSlice();
    }

    @Test
    void aLateRowIsExportedAlone() throws Exception {
        Files.delete(root.resolve("source/shard=0/first.parquet"));
        addRows("late", "generate_series(301, 301)");

        describeSource("path: 'source/shard=0/'");
        certify();
        release(0, "--sql=delete");
        runScript(0);
        assertFinished();
    }

    @Test
    void aLateRowHidesNoChangeOfAReleasedOne() throws Exception {
        assumeTrue(direct);
        addRows("late", "generate_series(301, 301)");
        admin.execute("UPDATE notes SET body = 'edited' WHERE id = 300");
        Path released = root.resolve("archive/first.parquet");
        try (var duck = new DuckDb(1)) {
            duck.execute("COPY (SELECT id, if(id = 300, 'edited', body) AS body FROM %s) TO %s"
                    .formatted(DuckDb.quote(released), DuckDb.quote(root.resolve("archive/edited.parquet"))));
        }
        Files.delete(released);

        assertThat(run("verify", jobFile).exitCode()).isIn(1, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateRowsHideNoLossOfReleasedOnes(boolean scriptEnded) throws Exception {
        assumeTrue(direct);
        if (scriptEnded) {
            runScript(0);
        }
        String lost = scriptEnded ? "id >= 400" : "id = 300";
        admin.execute("DELETE FROM notes WHERE " + lost);
        addRows("late", "generate_series(601, 660)");
        Path released = root.resolve("archive/first.parquet");
        try (var duck = new DuckDb(1)) {
            duck.execute("COPY (FROM %s WHERE NOT %s) TO %1$s".formatted(DuckDb.quote(released), lost));
        }

        assertThat(run("verify", jobFile).exitCode()).isIn(1, 3);
        assertThat(run("audit", jobFile).exitCode()).isIn(1, 3);
        release(1, "--sql=delete");
    }

    @Test
    void aNewColumnIsComparedAndBlocksNothing() throws Exception {
        admin.execute("ALTER TABLE notes ADD remark text; UPDATE notes SET remark = 'only here' WHERE id = 300");
        Files.writeString(
                jobFile,
                Files.readString(jobFile)
                        .replace("body: string}", "body: string, remark: string}\noptional: [remark]"));
        run("verify", jobFile);
        run("certificate", jobFile, "--shards", 0, "--out", script.getParent());
        release(1, "--sql=delete");

        admin.execute("UPDATE notes SET remark = NULL");
        certify();
        release(0, "--sql=delete");
        runScript(0);
        assertFinished();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theDeletionGoesOnAtAnotherAddress(boolean lateRow) throws Exception {
        assumeTrue(direct);
        try (var promoted = new Relay(server.port, (_, bytes) -> bytes)) {
            String moved = Files.readString(jobFile).replace(":" + server.port + "/", ":" + promoted.port() + "/");
            Files.writeString(jobFile, moved.replace("/" + name + "?", "/postgres?"));
            run("verify", jobFile).expect(3);

            Files.writeString(jobFile, moved);
            if (lateRow) {
                addRows("late", "generate_series(301, 301)");
            }
            certify();
            release(0, "--sql=delete");
            runScript(0);
            assertFinished();
            admin.execute("DROP TABLE notes");
            run("verify", jobFile).expect(0);
        }
    }

    @Test
    void noUnarchivedOrChangedRowIsATopUp() throws Exception {
        assumeTrue(direct);
        admin.execute("INSERT INTO notes VALUES (301, 'not archived')");
        assertAdvised();
        admin.execute("DELETE FROM notes WHERE id = 301");
        addRows("late", "generate_series(301, 301)");
        for (int id : new int[] {300, 301}) {
            admin.execute("UPDATE notes SET body = 'edited' WHERE id = " + id);
            assertAdvised();
            admin.execute("UPDATE notes SET body = 'note ' || id");
        }
        try (var duck = new DuckDb(1)) {
            duck.execute("COPY (SELECT n AS id, 'note ' || n AS body FROM range(200, 400, 2) r(n)) TO "
                    + DuckDb.quote(root.resolve("archive/twice.parquet")));
        }
        assertThat(run("verify", jobFile).exitCode())
                .as("a slice that is archived twice is no later row")
                .isIn(1, 3);
    }

    @Test
    void aLateRowAmongTheReleasedOnesIsATopUp() throws Exception {
        assumeTrue(direct);
        addRows("late", "generate_series(301, 301)");

        certify();
        assertThat(release(0, "--sql=delete").at("/database/rows").asInt()).isEqualTo(151);
        addRows("later", "generate_series(499, 499)");
        runScript(PSQL_SCRIPT_FAILED);
        certify();
        release(0, "--sql=delete");
        runScript(0);
        assertFinished();
    }

    @Test
    void aDeletedRowIsPutBack() throws Exception {
        admin.execute("DELETE FROM notes WHERE id = 300");
        if (direct) {
            run("verify", jobFile).expect(0);
        } else {
            assertAdvised();
        }

        admin.execute("INSERT INTO notes VALUES (300, 'note 300')");
        certify();
        release(0, "--sql=delete");
        runScript(0);
        assertFinished();
    }

    @Test
    void theDeletionIsFinishedWithoutTheWorkStore() throws Exception {
        MoreFiles.deleteDirectoryContents(root.resolve("state/work"), RecursiveDeleteOption.ALLOW_INSECURE);
        if (direct) {
            certify();
            release(0, "--sql=delete");
        } else {
            assertAdvised();
            run("audit", jobFile).expect(0);
            Files.move(script.resolveSibling("shard-0.sql.stale"), script);
        }
        runScript(0);
        assertFinished();
    }

    private void cutIntoSlices() throws Exception {
        if (direct) {
            run("verify", jobFile).expect(0);
        } else {
            certify();
            release(0);
        }
    }

    private void assertAdvised() {
        String said =
                run("verify", jobFile, "--json").json().at("/shards/0/reason").asString("")
                        + release(1, "--sql=delete").path("reason").asString("");
        assertThat(said).contains(DatabaseRule.FINISH_THE_DELETION);
    }

    private void assertFinished() throws Exception {
        assertThat(rowsLeft()).isZero();
        run("verify", jobFile).expect(0);
        run("audit", jobFile).expect(0);
    }
}
