package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.cli.Result;
import shardproof.input.Inputs;

/** Two tables whose ids overlap, and of whose rows only the archive's folders say where they came from. */
class OriginTablesTest extends OnNotes {
    @BeforeEach
    void createComments() throws Exception {
        for (int shard = 0; shard < 2; shard++) {
            admin.execute("CREATE TABLE comments%d (id int PRIMARY KEY, body text)".formatted(shard));
            addComments(shard, "first", 1, 20);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "path: 'exports/shard={shard}/'"})
    void eachTableIsComparedAndEmptiedByItsOwnKey(String path) throws Exception {
        describeComments("database: '%s', table: 'comments{shard}', %s".formatted(address(), path));
        Result.run("plan", jobFile).expect(0);
        Path evidence = script.getParent();

        run("verify", jobFile, "--release", "--shards", "0-1", "--out", evidence, "--sql", "delete")
                .expect(0);
        runScript(0);

        assertThat(admin.values("SELECT id FROM comments0")).isEmpty();
        assertThat(admin.values("SELECT id FROM comments1")).hasSize(20);
        run("audit", jobFile).expect(0);

        addComments(0, "late", 21, 25);
        run("verify", jobFile, "--release", "--shards", "0", "--out", evidence, "--sql", "delete")
                .expect(0);
        runScript(0);
        assertThat(admin.values("SELECT id FROM comments0")).isEmpty();
    }

    @Test
    void aDifferenceIsNamedWithItsOrigin() throws Exception {
        describeComments("database: '%s', table: 'comments{shard}'".formatted(address()));
        admin.execute("UPDATE comments1 SET body = 'edited' WHERE id = 7");

        assertThat(run("verify", jobFile, "--json")
                        .expect(1)
                        .json()
                        .at("/shards/1/offenders/0/key")
                        .toString())
                .isEqualTo("{\"db\":\"1\",\"id\":\"7\"}");
        assertThat(run("explain", jobFile, "db=1", "id=7", "--values").out()).contains("edited");
    }

    @Test
    void twoAddressesOfOneTableAreRefused() throws Exception {
        describeComments(
                "shards: {0: {database: '%s', table: comments0}, 1: {database: '%1$s', table: public.comments0}}"
                        .formatted(address()));

        assertThat(Result.run("plan", jobFile).out()).contains("lead to one table");
        assertThat(run("verify", jobFile, "--json").json().path("shards"))
                .allSatisfy(
                        shard -> assertThat(shard.path("reason").asString("")).contains("lead to one table"));
    }

    @Test
    void soTheyAreIfSeparateCommandsMeetThemUntilTheJobIsMended() throws Exception {
        String source =
                "shards: {0: {database: '%s', table: comments0}, 1: {database: '%1$s', table: public.comments%s}}";
        describeComments(source.formatted(address(), 0));
        run("verify", jobFile, "--shards", 0).expect(0);

        assertThat(run("verify", jobFile, "--shards", 1).expect(3).out()).contains("lead to one table");

        describeComments(source.formatted(address(), 1));
        run("verify", jobFile).expect(0);
    }

    @Test
    void aShardThatNoLongerNamesATableLeavesItToAnother() throws Exception {
        String table = "database: '%s', table: comments1".formatted(address());
        describeComments("shards: {0: {%s, direct: true}, 1: {path: exports/shard=1/}}".formatted(table));
        run("verify", jobFile, "--shards", 0).expect(1);

        describeComments("shards: {0: {path: exports/shard=0/}, 1: {%s, direct: true}}".formatted(table));

        run("verify", jobFile).expect(0);
    }

    private void addComments(int shard, String file, int first, int last) throws Exception {
        String query = "SELECT n AS id, 'comment ' || n || ' of %d' AS body FROM generate_series(%d, %d) AS ids(n)"
                .formatted(shard, first, last);
        admin.execute("INSERT INTO comments" + shard + " " + query);
        for (String folder : List.of("exports/shard=", "history/db=")) {
            Inputs.writeParquet(root.resolve(folder + shard).resolve(file + ".parquet"), query, "");
        }
    }

    private void describeComments(String source) throws IOException {
        Files.writeString(jobFile, """
                name: comments
                columns: {db: int, id: int, body: string}
                key: [db, id]
                shards: {count: 2, column: db, rule: origin}
                source: {%s}
                archive: {path: 'history/db={db}/'}
                """.formatted(source));
    }
}
