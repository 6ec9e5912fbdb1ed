package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import shardproof.cli.Result;
import shardproof.common.KnownBug;

/** Sound tables that are still refused. None of these loses a row. */
class OpenDatabaseBugsTest extends OnNotes {

    @Test
    @KnownBug("a script that was made on a logical replica stops on the primary if the table has an enum or a domain")
    void aScriptFitsTheSameRowsUnderOtherNumbersOfTypes() throws Exception {
        String create =
                "CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE moods (id int PRIMARY KEY, mood mood); INSERT INTO moods VALUES (1, 'ok')";
        admin.execute(create);
        script = Files.writeString(root.resolve("moods.sql"), deleteScript(assertSlicesCoverEachRowOnce("moods", 1)));
        admin.execute("DROP TABLE moods; DROP TYPE mood; " + create);

        runScript(0);
    }

    @Test
    @KnownBug("a released row that the application deletes blocks the deletion of its slice")
    void theRestOfASliceCanGoAfterOneOfItsRows() throws Exception {
        describeSource("path: 'source/shard=0/'");
        certify();
        release(0, "--sql=delete");
        admin.execute("DELETE FROM notes WHERE id = 300");

        release(0, "--sql=delete");
    }

    @Test
    @KnownBug("a key outside ASCII cannot be a slice's bound in a database with the encoding SQL_ASCII")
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

    @Test
    @KnownBug("a row that does not fit a third of the heap is refused without its key")
    void aRowThatIsTooLargeIsNamed() throws Exception {
        admin.execute("UPDATE notes SET body = repeat('x', 200000000) WHERE id = 300");
        describeSource("");
        ProcessBuilder verify = Result.process(
                root, Path.of("shardproof").toAbsolutePath().toString(), "verify", "job.yaml", "--state=state");
        verify.environment().put("SHARDPROOF_JAVA_OPTS", "-Xmx256m");

        Result refused = Result.of(verify);

        assertThat(refused.out() + refused.err()).contains("id='300'");
    }
}
