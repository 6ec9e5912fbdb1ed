package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.cli.Result;

class UnusualTablesTest extends OnNotes {

    @Test
    void aScriptFitsTheSameRowsUnderOtherNumbersOfTypes() throws Exception {
        String create = """
                CREATE SCHEMA own; GRANT USAGE ON SCHEMA own TO reader;
                CREATE TYPE own.mood AS ENUM ('ok', 'bad'); CREATE DOMAIN own.moods AS own.mood[];
                CREATE TYPE own.pair AS (n int, moods own.moods, page xml);
                CREATE TABLE own.days (id int PRIMARY KEY, mood own.mood, grid own.mood[], lists own.moods[], pair own.pair, pairs own.pair[]);
                INSERT INTO own.days VALUES (1, 'ok', '[0:1][1:2]={{ok,NULL},{bad,ok}}', '{"{ok}","{}",NULL}', '(1,{ok},<a/>)', '{"(1,{bad},)",NULL,"(,,)"}'),
                  (2, NULL, '{}', NULL, '(,,)', '{}'), (3, NULL, NULL, NULL, NULL, NULL)
                """;
        admin.execute(create);
        script = Files.writeString(root.resolve("days.sql"), deleteScript(assertSlicesCoverEachRowOnce("own.days", 3)));
        String again = "DROP SCHEMA own CASCADE; " + create;

        for (String change : List.of(
                "UPDATE own.days SET mood = 'bad' WHERE id = 1",
                "UPDATE own.days SET grid = '{{ok,NULL},{bad,ok}}' WHERE id = 1",
                "UPDATE own.days SET pairs[1].moods = '{ok}' WHERE id = 1",
                "UPDATE own.days SET pair = NULL WHERE id = 2",
                "ALTER TYPE own.pair ADD ATTRIBUTE more int",
                "ALTER TABLE own.days ADD more int DEFAULT 1")) {
            admin.execute(again + "; " + change);
            runScript(PSQL_SCRIPT_FAILED);
        }
        admin.execute(again);
        runScript(0);
        assertThat(admin.rows("TABLE own.days")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SQL_ASCII", "LATIN1"})
    void anyNameCanBeReadAndDeletedFrom(String encoding) throws Exception {
        String other = name + "_names";
        admin.execute("CREATE DATABASE " + other + " TEMPLATE template0 ENCODING " + encoding);
        database = open(address().replace("/" + name, "/" + other), "", LIMITS);
        try (Connection connection = server.admin(other)) {
            var owner = new Sql(connection);
            owner.execute("CREATE TABLE été (clé int PRIMARY KEY); INSERT INTO été SELECT generate_series(1, 5)");
            Path file =
                    Files.writeString(root.resolve("names.sql"), deleteScript(assertSlicesCoverEachRowOnce("été", 5)));

            Result.of(server.psql(other, file)).expect(0);
            assertThat(owner.rows("TABLE été")).isEmpty();
        }
    }

    @Test
    void anyKeyCanBeABound() throws Exception {
        String other = name + "_ascii";
        admin.execute("CREATE DATABASE " + other + " TEMPLATE template0 ENCODING SQL_ASCII");
        try (Connection owner = server.admin(other)) {
            new Sql(owner)
                    .execute(
                            "CREATE TABLE words (word text PRIMARY KEY); INSERT INTO words SELECT 'é' || generate_series(1, 5)");
        }
        database = open(address().replace("/" + name, "/" + other), "", LIMITS);

        assertThatCode(() -> assertSlicesCoverEachRowOnce("words", 5)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "varchar(9)", "char(9)", "citext", "name", "text COLLATE \"C\""})
    void suchABoundKeepsItsColumnsOrder(String type) throws Exception {
        String other = name + "_icu";
        admin.execute("CREATE DATABASE " + other + " TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en'");
        try (Connection owner = server.admin(other)) {
            new Sql(owner)
                    .execute("CREATE EXTENSION citext; CREATE TABLE words (word " + type + " PRIMARY KEY);"
                            + " INSERT INTO words SELECT string_to_table('aé,Bé,cé,Éa,éb,Fé,ßa,Zé,zz', ',')");
        }
        database = open(address().replace("/" + name, "/" + other), "", LIMITS);
        sliceRows = 2;

        assertSlicesCoverEachRowOnce("words", 9);
    }

    @Test
    void aRowThatIsTooLargeIsNamed() throws Exception {
        admin.execute("UPDATE notes SET body = repeat('x', 200000000) WHERE id = 300");
        describeSource("");
        ProcessBuilder verify = Result.process(
                root, Path.of("shardproof").toAbsolutePath().toString(), "verify", "job.yaml", "--state=state");
        verify.environment().put("SHARDPROOF_JAVA_OPTS", "-Xmx256m");

        Result refused = Result.of(verify);

        assertThat(refused.out() + refused.err()).contains("id='300'");
        verify.environment().put("SHARDPROOF_JAVA_OPTS", "-Xmx1900m");
        assertThat(Result.of(verify).expect(1).out()).contains("altered");
    }
}
