package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.control.ShownRisks;
import shardproof.oracle.DuckDb;

/** What an earlier release has licensed is licensed again only as far as it still holds. */
class RepeatedReleaseTest extends OnNotes {
    private static final String EXPORT = "path: 'source/shard=0/'";

    @Test
    void aColumnThatWasLeftOutIsComparedOnceTheJobHasIt() throws Exception {
        try (var duck = new DuckDb(1)) {
            duck.execute("COPY (FROM " + DuckDb.quote(root.resolve("source/shard=0/first.parquet"))
                    + " SELECT body, id) TO " + DuckDb.quote(root.resolve("archive/first.parquet")));
        }
        job("body: string");
        certify();
        release(0);
        Files.delete(root.resolve("source/shard=0/first.parquet"));
        admin.execute("ALTER TABLE notes ADD remark text; UPDATE notes SET remark = 'only here' WHERE id = 2");
        describeSource(EXPORT + ", uncompared: [remark]");
        certify();
        release(0, "--sql=delete");

        describeSource(EXPORT);
        Files.writeString(
                jobFile,
                Files.readString(jobFile)
                        .replace("body: string}", "body: string, remark: string}\noptional: [remark]"));
        certify();
        assertThat(refusal("--sql=delete")).isEqualTo("database-differs");
        assertNoRowIsLicensedWhileTheTableIsAside("");

        admin.execute("UPDATE notes SET remark = NULL");
        release(0, "--sql=delete");
        runScript(0);
        assertThat(rowsLeft()).isZero();
    }

    @Test
    void aTextThatWasReadAsNullIsComparedOnceTheJobNoLongerSaysSo() throws Exception {
        try (var duck = new DuckDb(1)) {
            duck.execute("COPY (SELECT 1 AS id, NULL::VARCHAR AS body) TO "
                    + DuckDb.quote(root.resolve("archive/null.parquet")));
        }
        admin.execute("INSERT INTO notes VALUES (1, 'n/a')");
        describeSource("nulls: {body: n/a}");
        certify();
        release(0, "--sql=delete");

        describeSource("");
        assertThat(run("verify", jobFile, "--json")
                        .expect(3)
                        .json()
                        .at("/shards/0/code")
                        .asString())
                .isEqualTo("database-differs");
        // An audit asks only about the released rows, and so gives the shard a VERIFIED again.
        run("audit", jobFile).expect(0);
        assertThat(run("certificate", jobFile, "--shards", 0, "--out", root.resolve("later"))
                        .expect(1)
                        .err())
                .contains("database-differs");

        describeSource("nulls: {body: n/a}");
        certify();
        release(0, "--sql=delete");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "CREATE TABLE notes (LIKE aside INCLUDING ALL)"})
    void aTableThatIsAbsentOrEmptyAfterALossLicensesNoRow(String standIn) throws Exception {
        addRows("second", "generate_series(1, 5, 2)");
        describeSource("");
        certify();
        release(0, "--sql=delete");
        Files.delete(root.resolve("archive/second.parquet"));
        run("erase", jobFile, "--reason", "lost", "--gone", "--shards", 0).expect(0);

        assertNoRowIsLicensedWhileTheTableIsAside(standIn);

        assertThat(refusal("--sql=delete")).isEqualTo("released-rows-at-risk");
        release(0, ShownRisks.options(release(1, "--sql=delete").toString(), "--sql=delete"));
        runScript(0);
        assertThat(rowsLeft()).isZero();
    }

    private void assertNoRowIsLicensedWhileTheTableIsAside(String standIn) throws Exception {
        int rows = rowsLeft();
        admin.execute("ALTER TABLE notes RENAME TO aside; " + standIn);
        certify();
        assertThat(release(0, "--sql=delete").at("/database/rows").asInt()).isZero();
        admin.execute("DROP TABLE IF EXISTS notes; ALTER TABLE aside RENAME TO notes");
        runScript(0);
        assertThat(rowsLeft()).isEqualTo(rows);
    }
}
