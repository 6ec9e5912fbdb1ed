package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.format.FileContent;
import shardproof.input.Input;
import shardproof.input.InputContract;
import shardproof.input.RowSource;
import shardproof.input.Snapshot;
import shardproof.input.Split;
import shardproof.input.Splits;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.job.FileRole;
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
    void underKeptBoundsALateRowChangesOneSplitAndNoNameShowsAKey() throws Exception {
        splitRows = 1;
        admin.execute("INSERT INTO notes VALUES (1000000001, 'a'), (1000000003, 'b'), (1000000005, 'c')");
        var input = new ReadAfresh();
        Snapshot<Bounds> first = input.snapshot();
        List<Split> before = Splits.of(input, first);

        admin.execute("INSERT INTO notes VALUES (1000000002, 'late')");

        assertThat(Splits.of(input, first))
                .hasSize(3)
                .filteredOn(before::contains)
                .hasSize(2);
        assertThat(before).noneMatch(split -> split.identity().toString().contains("100000000"));
    }

    @Nested
    class AsAnInput extends InputContract<Bounds> {
        @Override
        protected Job job() {
            return job;
        }

        @Override
        protected Input<Bounds> input() {
            return new ReadAfresh();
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

    record Bounds(List<KeySlice> slices) {}

    /** Plans the table as a survey does. */
    private final class ReadAfresh implements Input<Bounds> {
        private final DatabaseInput opener = new DatabaseInput(
                DatabaseInputTest.this::connect,
                0,
                List.of("id"),
                outage -> new IllegalStateException(outage.reason()));

        @Override
        public Snapshot<Bounds> snapshot() throws IOException {
            return Snapshot.of(List.of(new Bounds(database.slices(selection(), splitRows))));
        }

        @Override
        public void plan(Bounds part, Predicate<Split> visitor) throws IOException {
            List<SliceSum> sums = new ArrayList<>();
            for (KeySlice slice : part.slices()) {
                sums.add(database.checksum(selection(), slice));
            }
            var _ = DatabaseInput.splits("notes/", new TableContent(selection(), sums)).stream()
                    .allMatch(visitor);
        }

        @Override
        public FileRole roleOf(Split split) {
            return opener.roleOf(split);
        }

        @Override
        public RowSource open(Split split, FileRole.Data role, Supplier<FileContent> content) {
            return opener.open(split, role, content);
        }

        private RowSelection selection() throws IOException {
            return RowSelection.of(database.inspect("notes"), job, 0);
        }
    }

    private Database connect() {
        try {
            return open(url("reader", "127.0.0.1", "?sslmode=disable"), DatabaseServer.PASSWORD, LIMITS);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
