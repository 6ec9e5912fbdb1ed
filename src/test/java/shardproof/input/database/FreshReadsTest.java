package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.api.Request;
import shardproof.control.LocalService;
import shardproof.job.JobFile;
import shardproof.task.DatabaseTask;
import tools.jackson.databind.JsonNode;

/** Each {@code verify} sees every change that a table had before it began. */
class FreshReadsTest extends OnNotes {

    @Test
    void aVerifyThatIsMergedIntoAnEarlierOneTakesOverNoSlice() throws Exception {
        describeSource("rowsPerSecond: 100");
        run("verify", jobFile).expect(0);
        long read = finished(DatabaseTask.ReadSlice.class);
        describeSource("rowsPerSecond: 20, connections: 1");
        try (LocalService service = LocalService.open(root.resolve("state"))) {
            service.call(verify());
            awaitFinished(DatabaseTask.ReadSlice.class, read + 1, service);
            admin.execute("UPDATE notes SET body = 'edited' WHERE id = 0");

            describeSource("");
            service.call(verify());

            var status = new Request.Status("notes", verify().job(), List.of(0), true);
            awaitThat(() -> service.call(status).finishedRun() >= 3);
            assertThat(service.call(status).shards().getFirst().verdict()).hasToString("MISMATCH");
        }
    }

    @ParameterizedTest
    @CsvSource({"ALTER TABLE notes0 ADD later int, REFUSED", "REVOKE SELECT ON notes0 FROM PUBLIC, VERIFIED"})
    void aReleasedTableThatCannotBeReadStopsNoOtherShard(String fault, String verdict) throws Exception {
        verifyTwoShards();
        certify();
        release(0);
        admin.execute("TRUNCATE notes0; UPDATE notes1 SET body = 'edited'; " + fault);

        JsonNode shards = run("verify", jobFile, "--json").expect(1).json().path("shards");

        assertThat(shards.findValuesAsString("verdict")).containsExactly(verdict, "MISMATCH");
        run("audit", jobFile, "--shards=0").expect(0);
        admin.execute("ALTER TABLE notes0 DROP IF EXISTS later; GRANT SELECT ON notes0 TO reader");
        run("verify", jobFile, "--shards=0").expect(0);
    }

    @ParameterizedTest
    @CsvSource({"REVOKE SELECT ON notes0 FROM PUBLIC, credentials", "BEGIN; LOCK notes0, store-unavailable"})
    void aTableThatCannotBeReadStopsNoOtherRelease(String fault, String code) throws Exception {
        verifyTwoShards();
        Path folder = script.getParent();
        run("certificate", jobFile, "--shards=0-1", "--out", folder).expect(0);
        Object[] release = {
            "release", folder, "--job", jobFile, "--shards=0-1", "--out", folder, "--sql=delete", "--json"
        };
        admin.execute(fault);

        JsonNode shards = run(release).expect(3).json().path("shards");

        assertThat(shards.findValuesAsString("code")).containsExactly(code);
        assertThat(script).doesNotExist();
        assertThat(folder.resolve("shard-1.sql")).exists();
        admin.execute("COMMIT; GRANT SELECT ON notes0 TO reader");
        run(release).expect(0);
    }

    private void verifyTwoShards() throws Exception {
        addRows("odd", "generate_series(1, 5, 2)");
        admin.execute("""
                CREATE TABLE notes1 (LIKE notes INCLUDING ALL); INSERT INTO notes1 SELECT * FROM notes WHERE id %% 2 = 1;
                DELETE FROM notes WHERE id %% 2 = 1; ALTER TABLE notes RENAME TO notes0;
                REVOKE SELECT ON notes0 FROM reader; GRANT SELECT ON notes0 TO PUBLIC; ALTER DATABASE %s SET role = reader
                """.formatted(name));
        describeSource("");
        Files.writeString(
                jobFile,
                Files.readString(jobFile).replace("count: 1", "count: 2").replace("notes,", "'notes{shard}',"));
        run("verify", jobFile).expect(0);
    }

    private Request.Verify verify() {
        return new Request.Verify(JobFile.load(jobFile).job(), null, List.of(0), false, false);
    }
}
