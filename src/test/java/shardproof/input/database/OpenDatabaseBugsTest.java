package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Files;
import java.sql.Connection;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.job.DatabaseUrl;

/** Sound tables that are still refused. None of these loses a row. */
class OpenDatabaseBugsTest extends OnNotes {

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
    @KnownBug(
            "after an erasure, a late row among the released ones of a table that is the source has to be exported alone")
    void aLateRowAmongReleasedOnesIsATopUpAfterAnErasure() throws Exception {
        addRows("erased", "generate_series(1, 1)");
        describeSource("");
        certify();
        release(0, "--sql=delete");
        run("erase", jobFile, "--match", Files.writeString(root.resolve("left.csv"), "id\n1\n"), "--reason=left")
                .expect(0);
        Files.delete(root.resolve("archive/erased.parquet"));
        run("audit", jobFile).expect(0);
        addRows("late", "generate_series(301, 301)");

        certify();
    }

    @Test
    @KnownBug("a database with the encoding SQL_ASCII is refused if a table or column has a name outside ASCII")
    void anyNameCanBeRead() throws Exception {
        String other = name + "_ascii";
        admin.execute("CREATE DATABASE " + other + " TEMPLATE template0 ENCODING SQL_ASCII");
        try (Connection owner = server.admin(other)) {
            new Sql(owner).execute("CREATE TABLE words (clé int PRIMARY KEY); INSERT INTO words VALUES (1)");
        }
        database = open(address().replace("/" + name, "/" + other), "", LIMITS);

        assertThatCode(() -> assertSlicesCoverEachRowOnce("words", 1)).doesNotThrowAnyException();
    }

    @Test
    @KnownBug("a long statement is cut off as silent if its pooler has no further connection to spare")
    void aLongStatementInAFullPoolIsWaitedFor() throws Exception {
        try (var pool =
                new Relay(server.port, (number, bytes) -> number > 0 && bytes.contains("SELECT") ? "" : bytes)) {
            var url = DatabaseUrl.parse("postgresql://postgres@127.0.0.1:" + pool.port() + "/postgres?sslmode=disable");
            var connection = new ServerConnection(url, Map.of(), IMPATIENT);

            assertThatCode(() ->
                            connection.transaction(Duration.ofMinutes(5), sql -> sql.values("SELECT pg_sleep(120)")))
                    .doesNotThrowAnyException();
            connection.close();
        } finally {
            admin.execute(
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(120)'");
        }
    }
}
