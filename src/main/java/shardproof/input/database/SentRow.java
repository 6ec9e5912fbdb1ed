package shardproof.input.database;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Function;

/**
 * SQL for the bytes of a row's {@link RowRecord}. They include the numbers of types, which for a user's own types differ
 * between a primary and its logical replica. So a script writes in those of the server that was read.
 */
final class SentRow {
    /** Only the numbers below this are the same on all servers. */
    private static final int FIRST_UNSTABLE_OID = 10_000;

    private SentRow() {}

    static String of(DatabaseTable table) {
        String whole = "pg_catalog.record_send(t.*)";
        String columns = anyUnstable(table.columns())
                ? slice(whole, "1, 4") + fields(table.columns(), column -> "t." + PostgresSql.identifier(column.name()))
                : whole;
        return columns + (!table.hasHiddenTexts() ? "" : " || " + from(5, PostgresValues.hiddenTexts(table)));
    }

    /** Appends each one's type, length and bytes. */
    private static String fields(List<DatabaseColumn> fields, Function<DatabaseColumn, String> value) {
        return fields.stream()
                .map(field -> anyUnstable(List.of(field))
                        ? " || " + oid(field.type()) + " || " + withLength(field.type(), value.apply(field))
                        : " || " + from(5, value.apply(field)))
                .collect(joining());
    }

    private static String withLength(DatabaseType type, String value) {
        String sent = from(9, value);
        if (!anyUnstable(type.parts())) {
            return sent;
        }
        String renumbered = type.format() == WireFormat.ARRAY
                ? array(type.parts().getFirst().type(), value, sent)
                : slice(sent, "1, 8") + fields(type.parts(), part -> PostgresValues.field(value, part));
        return "CASE WHEN pg_catalog.num_nulls(" + value + ") = 0 THEN " + renumbered + " ELSE " + sent + " END";
    }

    /** The elements' type follows the length, the number of dimensions and a flag. Each dimension then has two numbers. */
    private static String array(DatabaseType element, String value, String sent) {
        return String.join(
                " || ",
                slice(sent, "1, 12"),
                oid(element),
                slice(sent, "17, 8 * COALESCE(pg_catalog.array_ndims(" + value + "), 0)"),
                "(SELECT COALESCE(pg_catalog.string_agg(" + withLength(element, "e.v")
                        + ", ''), '') FROM (SELECT pg_catalog.unnest(" + value + ") AS v) AS e)");
    }

    private static boolean anyUnstable(List<DatabaseColumn> parts) {
        return parts.stream()
                .anyMatch(part -> Integer.compareUnsigned(part.type().oid(), FIRST_UNSTABLE_OID) >= 0);
    }

    private static String oid(DatabaseType type) {
        return "pg_catalog.decode('%08x', 'hex')".formatted(type.oid());
    }

    /** A record begins with the number of its fields, and then the first one's type, in four bytes each. */
    private static String from(int position, String values) {
        return slice("pg_catalog.record_send(ROW(" + values + "))", Integer.toString(position));
    }

    private static String slice(String bytes, String range) {
        return "pg_catalog.substr(" + bytes + ", " + range + ")";
    }
}
