package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.cli.Result;

/** Whatever in the database stops a new release also stops a copy of the last one's script. */
class OldScriptTest extends OnNotes {

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            delete | database-differs     | UPDATE notes SET body = 'edited' WHERE id = 2
            drop   | database-differs     | INSERT INTO notes VALUES (1, 'late')
            delete | columns-differ       | ALTER TABLE notes ADD later int DEFAULT 1
            drop   | columns-differ       | ALTER TABLE notes ADD later int DEFAULT 1
            delete | database-side-effect | CREATE PUBLICATION feed FOR TABLE notes
            delete | database-side-effect | CREATE TABLE side (id int REFERENCES notes ON DELETE CASCADE)
            drop   | database-unsupported | CREATE TABLE heir (more text) INHERITS (notes)
            """)
    void itRemovesNothing(String action, String code, String change) throws Exception {
        describeSource("path: 'source/shard={shard}/'");
        certify();
        release(0, "--sql=" + action);
        Path copy = Files.copy(script, root.resolve("copy.sql"));
        admin.execute(change);
        int rows = rowsLeft();

        assertThat(refusal("--sql=" + action)).isEqualTo(code);
        assertThat(script).doesNotExist();

        Result.of(server.psql(name, copy)).expect(PSQL_SCRIPT_FAILED);
        assertThat(rowsLeft()).isEqualTo(rows);
    }
}
