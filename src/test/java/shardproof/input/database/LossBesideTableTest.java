package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive loses released rows before their script has run. */
class LossBesideTableTest extends OnNotes {

    @ParameterizedTest
    @ValueSource(strings = {"", "path: 'source/shard={shard}/'"})
    void noScriptFollowsAnAcceptedLossWhileTheTableHasItsRows(String export) throws Exception {
        addRows("second", "generate_series(1, 5, 2)");
        describeSource(export);
        certify();
        release(0, "--sql", "delete");
        Files.delete(root.resolve("source/shard=0/first.parquet"));
        Files.delete(root.resolve("source/shard=0/second.parquet"));
        Files.delete(root.resolve("archive/second.parquet"));

        assertThat(run("audit", jobFile, "--json").expect(1).out()).contains("stop deleting the source");
        acceptLoss();
        run("audit", jobFile).expect(0);
        run("verify", jobFile).expect(0);
        if (export.isEmpty()) {
            assertThat(run("certificate", jobFile, "--shard", 0).expect(1).err())
                    .contains("released-rows-at-risk");
        } else {
            certify();
            assertThat(refusal("--sql", "delete")).isEqualTo("released-rows-at-risk");
            assertThat(run("check", script.getParent(), "--job", jobFile, "--shards", 0, "--json")
                            .expect(1)
                            .out())
                    .contains("released-rows-at-risk");
        }

        admin.execute("DELETE FROM notes");
        certify();
        release(0);
        addRows("late", "generate_series(601, 602)");
        certify();
        release(0, "--sql", "delete");
        runScript(0);
        assertThat(rowsLeft()).isZero();
    }
}
