package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.job.Job;

/** MySQL converts a bound to its column's type, and otherwise for an index. No bound that the type cannot hold may hide a row. */
@ParameterizedClass
@EnumSource(names = {"MYSQL", "MARIADB"})
class RangeBoundsTest extends OnDatabase {
    private final Product product;

    RangeBoundsTest(Product product) {
        this.product = product;
    }

    @Override
    Product product() {
        return product;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            year            | 0 1901 1999 2001 2069 2155
            bigint unsigned | 0 9223372036854775808 18446744073709551614 18446744073709551615
            """)
    void numbers(String type, String values) throws Exception {
        String bounds = "-99999999999999999999 -9223372036854775809 -1 0 1 69 70 99 100 1900 1901 2000 2155 2156 9999"
                + " 9223372036854775807 9223372036854775808 18446744073709551615 18446744073709551616";
        assertExact(type, values, "", bounds, BigInteger::new);
    }

    @Test
    void times() throws Exception {
        String values = "1970-01-01T00:00:01 2024-01-01T00:00:00 2024-01-01T00:00:00.001 2038-01-19T03:14:07.999";
        String bounds =
                "0000-01-01T00:00:00Z 0000-02-29T00:00:00Z 0024-01-01T00:00:00Z 1969-12-31T23:59:59Z 1970-01-01T00:00:00Z"
                        + " 2024-01-01T00:00:00Z 2024-01-01T00:00:00.000400Z 2024-01-01T00:00:00.600Z 2038-01-19T03:14:07.999900Z"
                        + " 2038-01-19T03:14:08Z 2107-01-01T00:00:00Z 9999-12-31T23:59:59.900Z";
        assertExact("timestamp(3)", values, "'", bounds, text -> LocalDateTime.parse(text.replace("Z", "")));
    }

    private <T extends Comparable<? super T>> void assertExact(
            String type, String values, String quote, String bounds, Function<String, T> parse)
            throws SQLException, IOException {
        sliceRows = 2;
        List<String> stored = List.of(values.split(" ", -1));
        List<String> wrong = new ArrayList<>();
        for (String key : List.of("v, id", "id, v")) {
            admin.execute(
                    "DROP TABLE IF EXISTS ranged; CREATE TABLE ranged (id int, v %s NOT NULL, PRIMARY KEY (%s)); INSERT INTO ranged VALUES %s"
                            .formatted(
                                    type,
                                    key,
                                    Sql.list(
                                            IntStream.range(0, stored.size())
                                                    .boxed()
                                                    .toList(),
                                            id -> "(" + id + ", " + quote + stored.get(id) + quote + ")")));
            DatabaseTable table = database.inspect("ranged");
            for (String bound : bounds.split(" ", -1)) {
                long below = stored.stream()
                        .filter(value -> parse.apply(value).compareTo(parse.apply(bound)) < 0)
                        .count();
                for (var range : List.of(new Job.Range("v", bound, null), new Job.Range("v", null, bound))) {
                    long expected = range.from() == null ? below : stored.size() - below;
                    List<Long> found = countAndRead(new RowSelection(table, range));
                    if (!found.equals(List.of(expected, expected))) {
                        wrong.add(range + " under the key " + key + " gives " + found + " for " + expected);
                    }
                }
            }
        }
        assertThat(wrong).isEmpty();
    }

    private List<Long> countAndRead(RowSelection selection) throws IOException {
        long read = 0;
        for (KeySlice slice : database.slices(selection, sliceRows)) {
            read += database.checksum(selection, slice).rows();
        }
        return List.of(database.count(selection), read);
    }
}
