package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Code;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.job.Job;

/** A pooler may send single statements of a transaction to a replica. Here a relay makes the server answer those as another would. */
@ParameterizedClass
@EnumSource(Product.class)
class SplitTransactionTest extends OnDatabase {
    private final Product product;

    SplitTransactionTest(Product product) {
        this.product = product;
    }

    @Override
    Product product() {
        return product;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void noStatementReadsRowsOnAnotherServer(int rows) throws Exception {
        admin.execute("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes SELECT 1 LIMIT " + rows);
        var diverted = new AtomicReference<>("no statement");
        String login = product == Product.POSTGRES ? "postgresql://postgres" : "mysql://admin";
        try (var pooler = new Relay(
                        server.port, (_, bytes) -> bytes.contains(diverted.get()) ? onAnotherServer(bytes) : bytes);
                Database pooled =
                        open(login + "@127.0.0.1:" + pooler.port() + "/" + name + "?sslmode=disable", "", LIMITS)) {
            DatabaseTable table = pooled.inspect("notes");
            var selection = new RowSelection(table, new Job.Range("id", "0", null));
            pooled.at(pooled.origin(table));
            assertThat(pooled.count(selection)).isEqualTo(rows);
            assertThat(pooled.checksum(selection, KeySlice.ALL).rows()).isEqualTo(rows);
            assertThat(pooled.isWhole(selection, rows)).isTrue();

            diverted.set(" AS t ");
            assertRefused(Code.TRY_AGAIN, () -> pooled.count(selection));
            assertRefused(Code.TRY_AGAIN, () -> pooled.checksum(selection, KeySlice.ALL));
            assertRefused(Code.TRY_AGAIN, () -> pooled.isWhole(selection, rows));
            diverted.set(product == Product.POSTGRES ? "pg_subscription_rel" : "@@read_only");
            assertRefused(Code.TRY_AGAIN, () -> pooled.unguardedRefusal(table, false));
        }
    }

    /** Each replacement keeps the message's length. */
    private static String onAnotherServer(String statement) {
        return statement
                .replace("pg_postmaster_start_time()", "now(                     )")
                .replace("@@port", "'port'");
    }
}
