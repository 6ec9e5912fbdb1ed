package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.common.Code;
import shardproof.input.database.DatabaseServer.Product;

/** One side of a connection says nothing for longer than the other waits. */
@ParameterizedClass
@EnumSource(Product.class)
class SilenceTest extends OnDatabase {
    private static final Duration LONGER = IMPATIENT.readerSilence().plusSeconds(1);

    private final Product product;
    private RowSelection selection;
    private volatile boolean firstIsLost;

    SilenceTest(Product product) {
        this.product = product;
    }

    @Override
    Product product() {
        return product;
    }

    @BeforeEach
    void createNotes() throws Exception {
        admin.execute("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)");
        selection = new RowSelection(database.inspect("notes"), null);
        connectTo(server.port);
    }

    @Test
    void aConnectionThatAProxyHasLostIsNamedAndReplaced() throws Exception {
        try (var relay = new Relay(server.port, (number, bytes) -> number == 0 && firstIsLost ? "" : bytes)) {
            connectTo(relay.port());
            assertThat(database.count(selection)).isOne();

            firstIsLost = true;
            FutureTask<String> reason =
                    inBackground(() -> assertRefused(Code.STORE_UNAVAILABLE, () -> database.count(selection)));

            assertThat(reason.get(1, TimeUnit.MINUTES)).contains("silent");
            assertThat(database.count(selection)).isOne();
        }
    }

    @Test
    void aServerThatIsWorkingIsWaitedFor() throws Exception {
        FutureTask<Long> count;
        try (Connection other = server.admin(name)) {
            new Sql(other).execute(product == Product.POSTGRES ? "BEGIN; LOCK TABLE notes" : "LOCK TABLES notes WRITE");
            count = inBackground(() -> database.count(selection));
            Thread.sleep(LONGER);
        }
        assertThat(count.get()).isOne();
    }

    @Test
    void aReaderThatIsStillTakingAWholeResultKeepsIt() throws Exception {
        SliceSum read = database.under(outlastingLease())
                .read(selection, KeySlice.ALL, List.of(), _ -> Uninterruptibles.sleepUninterruptibly(LONGER));

        assertThat(read).isEqualTo(database.checksum(selection, KeySlice.ALL));
    }

    private void connectTo(int port) throws IOException {
        database.close();
        String url = url("reader", "127.0.0.1", "?sslmode=require").replace(":" + server.port, ":" + port);
        database = open(url, DatabaseServer.PASSWORD, IMPATIENT);
    }
}
