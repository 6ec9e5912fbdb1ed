package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.input.InputException;
import shardproof.input.database.DatabaseServer.Product;
import shardproof.reconcile.Digest;
import shardproof.row.Column;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;

/**
 * Stores different values of every type that the manual maps, and reads them as every type of a job. No two may give the
 * same encoding, and the type that {@code init} drafts must read them all.
 */
@ParameterizedClass
@EnumSource(Product.class)
class StoredValuesPropertyTest extends OnDatabase {
    private static final List<String> JOB_TYPES = List.of(
            "bool",
            "int",
            "decimal",
            "float",
            "string",
            "bytes",
            "uuid",
            "date",
            "time",
            "timestamp",
            "interval",
            "json",
            "jsonb",
            "list<string>",
            "list<int>",
            "list<list<string>>",
            "map<string, string>",
            "map<string, bool>",
            "struct<a: string, b: string>");

    private static final String ID = "0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197";
    private static final String JSON =
            "true|1|\"true\"|\"1\"|false|0|null|\"null\"|{}|[]|\"\"|[1]|[\"1\"]|{\"a\": 1}|{\"a\": null}";
    private static final String TEXTS =
            "|a|A|1|01|+1|1.0|1e0|t|true|TRUE|-0|0|{}|[]|{1}|{\"1\"}|NaN|nan|infinity|Infinity|2024-01-01|2024-1-1"
                    + "|2024-01-01 00:00:00|2024-01-01T00:00:00|2024-01-01T00:00:00Z|2024-01-01 00:00:00.000|01:00|01:00:00|PT1H|"
                    + ID + "|" + ID.replace("a", "A");
    private static final String XML =
            "<a/>|<a></a>|\n<a/>|<?xml version=\"1.0\"?><a/>|<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<a/>";

    private final Random random = new Random(Long.getLong("values.seed", 55));
    private final Product product;

    /** By stored type, literals of which no two are the same value. */
    private final Map<String, List<String>> samples = new LinkedHashMap<>();

    StoredValuesPropertyTest(Product product) {
        this.product = product;
    }

    @Override
    Product product() {
        return product;
    }

    @Test
    void storedValuesThatDifferNeverCompareEqual() throws Exception {
        addCommonTypes();
        if (product == Product.POSTGRES) {
            admin.execute(
                    "CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE TYPE label AS ENUM ('1', '01', 't', 'true');"
                            + " CREATE TYPE pair AS (a inet, b xml)");
            addPostgresTypes();
        } else {
            addMysqlTypes();
        }
        for (Map.Entry<String, List<String>> sample : samples.entrySet()) {
            List<String> values = sample.getValue();
            DatabaseTable table = store(sample.getKey(), values);
            assertThat(readDistinct(table, NaturalTypes.of(table).getLast(), values))
                    .as(sample.getKey())
                    .isEqualTo(values.size());
            for (String type : JOB_TYPES) {
                readDistinct(table, Column.parse("v", type), values);
            }
        }
    }

    @Test
    void aValueThatIsPrintedLikeAnotherIsRefused() throws Exception {
        assumeTrue(product != Product.POSTGRES);
        assertOnlyTheFirstAreRead(3, "enum('', 'it''s, a\\\\', 'b')", "1", "2", "3", "'no label'");
        assertOnlyTheFirstAreRead(3, "enum('a', 'b', 'a')", "'no label'", "1", "2", "3");
        assertOnlyTheFirstAreRead(2, "enum('😀', '😎') COLLATE utf8mb4_bin", "1", "2");
        assertOnlyTheFirstAreRead(2, "set('', 'a', 'a')", "0", "2", "1", "3", "4");
        if (product == Product.MARIADB) {
            assertOnlyTheFirstAreRead(0, "year(2)", "1970", "2070");
            return;
        }
        for (String typed : List.of("DATE '2024-01-01'", "TIME '01:00'", "TIMESTAMP '2024-01-01 01:00:00'", "X'00'")) {
            for (String document :
                    List.of("CAST(%s AS JSON)", "JSON_OBJECT('a', JSON_ARRAY(%s), 'b', 1.00000000000000000001)")) {
                String value = "CAST(" + typed + " AS JSON)";
                assertOnlyTheFirstAreRead(
                        2,
                        "json",
                        "NULL",
                        document.formatted("CAST(CONCAT(" + value + ") AS JSON)"),
                        document.formatted(value));
            }
        }

        admin.execute("DELETE FROM sample WHERE id < 2");
        assertThatThrownBy(() -> compare("sample", job("v: json"), new Digest(1, 0, 0)))
                .hasMessageContainingAll("id='2'", "LONGTEXT");
        String printed = admin.values("SELECT CONCAT(v) FROM sample").getFirst();
        admin.execute("ALTER TABLE sample MODIFY v LONGTEXT");
        compare("sample", job("v: json"), certify(job("v: json"), "SELECT 2 AS id, '" + printed + "' AS v"));
    }

    private void assertOnlyTheFirstAreRead(int count, String type, String... literals) throws Exception {
        List<String> values = List.of(literals);
        Column column = Column.parse("v", "string");
        assertThat(readDistinct(store(type, values), column, values)).as(type).isEqualTo(count);
    }

    private DatabaseTable store(String type, List<String> values) throws Exception {
        admin.execute("DROP TABLE IF EXISTS sample; CREATE TABLE sample (id int PRIMARY KEY, v " + type
                + " NULL); INSERT INTO sample VALUES "
                + Sql.list(values, value -> "(" + values.indexOf(value) + ", " + value + ")"));
        return database.inspect("sample");
    }

    /** Returns how many of the values are not refused. */
    private int readDistinct(DatabaseTable table, Column column, List<String> values) throws Exception {
        ColumnBinding binding;
        try {
            binding = ColumnBinding.of(table, List.of(column), ReadOptions.PLAIN.ignoringOthers());
        } catch (InputException _) {
            return 0;
        }
        Map<String, String> byEncoding = new HashMap<>();
        List<String> unread = new ArrayList<>(values);
        database.find(table, "TRUE ORDER BY t.id", binding.computed(), row -> {
            String stored = unread.removeFirst();
            ColumnVector[] out = {new ColumnVector(column.type(), 1)};
            try {
                binding.decode(row, out);
            } catch (FileFault _) {
                return;
            }
            var encoded = new Encoder();
            out[0].encode(0, encoded);
            assertThat(byEncoding.put(HexFormat.of().formatHex(encoded.toByteArray()), stored))
                    .as("what equals %s of %s as %s", stored, table.column("v").declared(), column.typeText())
                    .isNull();
        });
        assertThat(unread).isEmpty();
        return byEncoding.size();
    }

    private void addCommonTypes() {
        add("smallint", "0|1|-1|2", () -> (short) random.nextInt());
        add("int", "0|1|2147483647", random::nextInt);
        add("bigint", "9007199254740992|9007199254740993", random::nextLong);
        add(
                "decimal(40, 20)",
                "0|1|1.00000000000000000001|0.1",
                () -> BigDecimal.valueOf(random.nextLong(), random.nextInt(20)));
        add("float4", "0|1|1234567|1234568", random::nextFloat);
        add("float8", "0|1|0.3|0.30000000000000004", random::nextGaussian);
        add("text", TEXTS + "|a | a| 1", random::nextLong);
        add("varchar(60)", TEXTS + "|a ", random::nextDouble);
        add("char(60)", TEXTS, this::day);
        add("json", JSON, random::nextInt);
        add("date", "1582-10-04|1582-10-10|1582-10-15", this::day);
        add("time(6)", "00:00:00|00:00:00.000001|24:00:00", this::time);
        add("timestamp(6)", "2024-10-27 00:30:00|2024-10-27 01:30:00", () -> day() + " " + time());
        if (product != Product.MYSQL) {
            add(
                    "uuid",
                    ID,
                    () -> new UUID((random.nextLong() & ~0xf000L) | 0x4000, random.nextLong() | Long.MIN_VALUE));
        }
        String bytes = product == Product.POSTGRES ? "'\\x%s'" : "X'%s'";
        String binary = product == Product.POSTGRES ? "bytea" : "blob";
        add(binary, TEXTS, random::nextLong);
        Stream.of("00", "ff", "fe", ID.replace("-", ""))
                .forEach(hex -> samples.get(binary).add(bytes.formatted(hex)));
    }

    private void addPostgresTypes() {
        add("bool", "true", () -> false);
        add("money", "0|0.01|-0.01", random::nextInt);
        add("citext", TEXTS, random::nextInt);
        add("label", "1|01|t", () -> true);
        add("jsonb", JSON, random::nextInt);
        add("xml", XML, random::nextInt);
        add("inet", "10.0.0.1|10.0.0.1/8|::ffff:10.0.0.1", () -> "10.1.0." + random.nextInt(256));
        add("numrange", "empty|[1,2)|[1,2]|(,)", () -> "[" + random.nextInt() + ",)");
        add("timestamptz", "infinity|-infinity|0001-01-01 BC|0001-01-01", () -> day() + " " + time());
        add("interval", "1 mon|30 days|720 hours|-1 day +24 hours|0", () -> random.nextInt() + " microseconds");
        add(
                "text[]",
                "{}|{NULL}|{\"NULL\"}|{\"\"}|{1}|{01}|{\"{1}\"}|{a,b}|{\"a,b\"}",
                () -> "{" + random.nextInt() + "}");
        add("box[]", "{}|{(1,1),(0,0)}|{(1,1),(0,0);(1,1),(0,0)}", () -> "{(9,9),(0," + random.nextDouble() + ")}");
        add("xml[]", "{}|{<a/>}|{\"\n<a/>\"}", () -> "{" + random.nextInt() + "}");
        add("pair", "(,)|(,\"\")|(::1,<a/>)|(::1,\"\n<a/>\")", () -> "(," + random.nextInt() + ")");
        add("hstore", "|a=>NULL|a=>\"NULL\"|a=>t|a=>true", () -> "a=>" + random.nextInt());
    }

    private void addMysqlTypes() {
        add(
                "bigint unsigned",
                "0|9223372036854775808|18446744073709551615",
                () -> Long.toUnsignedString(random.nextLong()));
        add("year", "0000|2000", () -> random.nextInt(1901, 2156));
        add("bit(16)", "a|ab", () -> random.nextInt(100));
        add("enum('t', 'true', 'x')", "t|x", () -> true);
        add("set('t', 'true')", "|t|t,true", () -> true);
        add("datetime(6)", "1000-01-01|9999-12-31 23:59:59.999999", () -> day() + " " + time());
        samples.put("point", List.of("POINT(0, 1)", "POINT(1, 0)", "POINT(0, " + random.nextDouble() + ")"));
    }

    /** The {@code likelyToCollide} are separated by bars. */
    private void add(String type, String likelyToCollide, Supplier<Object> others) {
        List<String> literals = new ArrayList<>(List.of("NULL"));
        Stream.concat(
                        Stream.of(likelyToCollide.split("\\|", -1)),
                        Stream.generate(others).limit(20))
                .map(value -> "'" + value + "'")
                .distinct()
                .forEach(literals::add);
        samples.put(type, literals);
    }

    private LocalDate day() {
        return LocalDate.ofEpochDay(random.nextInt(1, 19_000));
    }

    private LocalTime time() {
        return LocalTime.ofNanoOfDay(random.nextLong(86_400_000_000L) * 1_000);
    }
}
