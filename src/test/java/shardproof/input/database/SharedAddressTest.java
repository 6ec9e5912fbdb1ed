package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import shardproof.job.DatabaseUrl;

/** A balancer leads one address to two servers. */
class SharedAddressTest extends OnNotes {

    @Test
    void aServerThatReturnsAfterAnotherIsNoFailOver() throws Exception {
        try (DatabaseServer clone = server.replica()) {
            try (Connection toClone = clone.admin(name)) {
                new Sql(toClone).execute("SELECT pg_promote()");
            }
            describeSource("path: 'source/shard=0/'");
            certify();
            String job = Files.readString(jobFile);
            admin.execute("UPDATE notes SET body = 'only here' WHERE id = 2");

            try (var balancer = new Relay(number -> number == 2 ? server.port : clone.port, (_, bytes) -> bytes)) {
                pointAt(job, balancer);
                assertThat(refusal()).isEqualTo("try-again");
            }
            try (var failOver = new Relay(number -> number == 0 ? server.port : clone.port, (_, bytes) -> bytes)) {
                pointAt(job, failOver);
                release(0);
            }
        }
    }

    /** The balancer gives each connection to the server with the fewest, so a lone question never reaches the working one. */
    @Test
    void aLongStatementOnTheBusierServerIsWaitedFor() throws Exception {
        try (DatabaseServer standby = server.replica();
                var balancer = Relay.toLeastBusy(server.port, standby.port)) {
            var connection = new ServerConnection(
                    DatabaseUrl.parse(
                            "postgresql://postgres@127.0.0.1:" + balancer.port() + "/postgres?sslmode=disable"),
                    Map.of(),
                    IMPATIENT);

            List<String> answer =
                    connection.transaction(Duration.ofMinutes(1), sql -> sql.values("SELECT 1 FROM pg_sleep(5)"));

            connection.close();
            assertThat(answer).containsExactly("1");
        }
    }

    private void pointAt(String job, Relay relay) throws Exception {
        Files.writeString(
                jobFile,
                job.replace(
                        address(),
                        "postgresql://postgres@127.0.0.1:" + relay.port() + "/" + name + "?sslmode=disable"));
    }
}
