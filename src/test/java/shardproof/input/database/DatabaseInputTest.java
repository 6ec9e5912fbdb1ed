package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SortedMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.common.Code;
import shardproof.input.InputContract;
import shardproof.input.Inputs;
import shardproof.input.Snapshot;
import shardproof.input.Split;
import shardproof.input.Splits;
import shardproof.input.database.DatabaseInput.PlannedSlice;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.job.Job;

@ParameterizedClass
@EnumSource(names = {"POSTGRES", "MYSQL"})
class DatabaseInputTest extends OnDatabase {
    private final Product product;
    private Job job;
    private int splitRows = 8;

    DatabaseInputTest(Product product) {
        this.product = product;
    }

    @Override
    Product product() {
        return product;
    }

    @BeforeEach
    void createTable() throws Exception {
        admin.execute("CREATE TABLE notes (id bigint PRIMARY KEY, body text)");
        job = job("body: string");
    }

    @Test
    void anEmptyTableIsAnAbsentSource() {
        assertRefused(Code.SOURCE_ABSENT, () -> inputOf(List.of()).snapshot());
    }

    @Test
    void underKeptBoundsALateRowChangesOneSplitAndNoNameShowsAKey() throws Exception {
        splitRows = 1;
        admin.execute("INSERT INTO notes VALUES (1000000001, 'a'), (1000000003, 'b'), (1000000005, 'c')");
        Snapshot<PlannedSlice> first = inputOf(List.of()).snapshot();
        DatabaseInput input =
                inputOf(first.parts().stream().map(PlannedSlice::slice).toList());
        List<Split> before = Inputs.splits(input);

        admin.execute("INSERT INTO notes VALUES (1000000002, 'late')");

        assertThat(Inputs.splits(input)).hasSize(3).filteredOn(before::contains).hasSize(2);
        assertThat(before).noneMatch(split -> split.identity().toString().contains("100000000"));
        assertRefused(Code.TABLE_DAMAGED, () -> Splits.of(input, first));
    }

    @Nested
    class AsAnInput extends InputContract<PlannedSlice> {
        @Override
        protected Job job() {
            return job;
        }

        @Override
        protected DatabaseInput input() {
            return inputOf(List.of());
        }

        @Override
        protected void append(SortedMap<Long, String> rows) throws Exception {
            splitRows = Math.max(splitRows, rows.size() / 2);
            admin.execute("INSERT INTO notes VALUES "
                    + Sql.list(List.copyOf(rows.keySet()), id -> "(" + id + ", '" + rows.get(id) + "')"));
        }

        @Override
        protected void delete(long id) throws Exception {
            admin.execute("DELETE FROM notes WHERE id = " + id);
        }

        @Override
        protected void update(long id, String body) throws Exception {
            admin.execute("UPDATE notes SET body = '" + body + "' WHERE id = " + id);
        }
    }

    private DatabaseInput inputOf(List<KeySlice> kept) {
        return new DatabaseInput(this::connect, "notes", job, 0, splitRows, kept);
    }

    private Database connect() {
        try {
            return open(url("reader", "127.0.0.1", "?sslmode=disable"), DatabaseServer.PASSWORD, LIMITS);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
