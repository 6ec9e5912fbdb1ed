package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.cli.Result;
import tools.jackson.databind.JsonNode;

/** What {@code plan} says of the table beside an export. */
class PlannedTableTest extends OnNotes {
    private static final String EXPORT = "path: 'source/shard={shard}/'";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE notes DROP COLUMN body           | columns-differ
            ALTER TABLE notes ADD COLUMN unexported text | columns-differ
            ALTER TABLE notes DROP CONSTRAINT notes_pkey | database-unsupported
            ALTER TABLE notes RENAME TO others           | source-absent
            """)
    void aTableThatNoReleaseCanPassIsAProblem(String change, String code) throws Exception {
        describeSource(EXPORT);
        assertThat(plan(0).path("problems")).isEmpty();

        admin.execute(change);

        assertThat(plan(3).at("/problems/0/code").asString()).isEqualTo(code);
        certify();
        assertThat(run("check", script.getParent(), "--job", jobFile, "--shards", 0)
                        .exitCode())
                .isNotZero();
    }

    @Test
    void aTableThatOnlyWorkersMayReadIsNone() throws Exception {
        describeSource(EXPORT);
        Files.writeString(jobFile, Files.readString(jobFile).replace("//postgres@", "//stranger@"));

        assertThat(plan(0).path("notes").toString()).contains("could not read the table of shard 0");
    }

    @Test
    void whatWouldStopAScriptIsNoted() throws Exception {
        describeSource(EXPORT);
        admin.execute("CREATE TABLE side (id int CONSTRAINT side_notes REFERENCES notes ON DELETE CASCADE)");

        assertThat(plan(0).path("notes").toString()).contains("side_notes");
    }

    private JsonNode plan(int exitCode) {
        return Result.run("plan", jobFile, "--json").expect(exitCode).json();
    }
}
