package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A check holds a table to the same tests as a release. */
class TableCheckTest extends OnNotes {
    private static final String EXPORT = "path: 'source/shard={shard}/'";

    @Test
    void aLateRowHidesNoLastCopy() throws Exception {
        acceptALossAndExportALateRow();
        certify();

        assertThat(check(1)).isEqualTo("released-rows-at-risk").isEqualTo(refusal());

        admin.execute("DELETE FROM notes WHERE id <> 601");
        check(0);
        release(0);
        admin.execute("DROP TABLE notes");
        check(0);
    }

    @Test
    void norDoesAJobThatLeavesTheTableOut() throws Exception {
        acceptALossAndExportALateRow();
        Path naming = Files.copy(jobFile, root.resolve("naming.yaml"));
        Files.writeString(jobFile, Files.readString(naming).replaceFirst("database: .*, table: notes, ", ""));
        certify();

        assertThat(check(1)).isEqualTo("released-rows-at-risk");
        assertThat(check(1, "--job", naming)).isEqualTo("released-rows-at-risk");

        admin.execute("DELETE FROM notes WHERE id <> 601");
        check(0, "--job", naming);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE notes SET body = upper(body) WHERE id = 2 | UPDATE notes SET body = lower(body) | database-differs
            INSERT INTO notes VALUES (1, NULL)               | DELETE FROM notes WHERE id = 1      | database-differs
            """)
    void anExportDoesNotSpeakForItsTable(String change, String undo, String code) throws Exception {
        describeSource(EXPORT);
        certify();
        admin.execute(change);

        assertThat(check(1)).isEqualTo(code).isEqualTo(refusal());

        admin.execute(undo);
        check(0);
    }

    @Test
    void aReplicaDoesNotPass() throws Exception {
        describeSource(EXPORT);
        certify();
        subscribe();

        assertThat(check(1)).isEqualTo("database-unsupported").isEqualTo(refusal());
    }

    private void acceptALossAndExportALateRow() throws Exception {
        addRows("second", "generate_series(1, 5, 2)");
        describeSource(EXPORT);
        certify();
        release(0, "--sql=delete");
        Files.delete(root.resolve("source/shard=0/first.parquet"));
        Files.delete(root.resolve("source/shard=0/second.parquet"));
        Files.delete(root.resolve("archive/second.parquet"));
        acceptLoss();
        addRows("late", "generate_series(601, 601)");
    }

    private String check(int exitCode, Object... options) {
        Object[] fixed = {"check", script.getParent(), "--shards=0", "--json"};
        return run(ObjectArrays.concat(fixed, options, Object.class))
                .expect(exitCode)
                .json()
                .at("/shards/0/code")
                .asString("");
    }
}
