package shardproof.input.database;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * The SQL that the reader and the guard script must share. A name or a value keeps no quote, dollar sign
 * or line end of its own, so it stays text under every setting, in a DO block and in psql.
 */
final class PostgresSql {
    /** A row's bytes and a bound's text depend on these, and a policy must raise an error rather than hide rows. */
    static final List<String> SETTINGS = List.of(
            "SET LOCAL client_encoding = 'UTF8'",
            "SET LOCAL TimeZone = 'UTC'",
            "SET LOCAL DateStyle = 'ISO, YMD'",
            "SET LOCAL IntervalStyle = 'postgres'",
            "SET LOCAL extra_float_digits = 3",
            "SET LOCAL bytea_output = 'hex'",
            "SET LOCAL array_nulls = on",
            "SET LOCAL row_security = off",
            "SET LOCAL max_parallel_workers_per_gather = 0",
            "SET LOCAL jit = off",
            // With poor statistics, the planner would read the whole table for each slice.
            "SET LOCAL enable_seqscan = off");

    static final List<String> WITHOUT_INDEXES = List.of(
            "SET LOCAL enable_seqscan = on",
            "SET LOCAL enable_indexscan = off",
            "SET LOCAL enable_indexonlyscan = off",
            "SET LOCAL enable_bitmapscan = off");

    private PostgresSql() {}

    static String identifier(String name) {
        String escaped = escape(name, "\\+%06X");
        return (escaped.equals(name) ? "\"" : "U&\"") + escaped + "\"";
    }

    static String literal(String text) {
        String escaped = escape(text, "\\U%08X");
        return (escaped.equals(text) ? "'" : "E'") + escaped + "'";
    }

    /** Anybody may have chosen a key's text, so a script has it only in hex. The outer calls shed the collation "C" of the inner one. */
    static String converted(String text) {
        return "pg_catalog.textin(pg_catalog.textout(pg_catalog.convert_from(pg_catalog.decode('"
                + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "', 'hex'), 'UTF8')))";
    }

    static String name(String schema, String name) {
        return identifier(schema) + "." + identifier(name);
    }

    /** An extension's type, such as citext, is ordered as its index is only by the operators in its own schema. */
    static String searchPath(List<DatabaseColumn> key) {
        Stream<String> extensions = key.stream()
                .map(DatabaseColumn::type)
                .filter(type -> PostgresCatalog.isExtension(type.name()))
                .map(DatabaseType::qualifier);
        return Stream.concat(Stream.of("pg_catalog"), extensions)
                .distinct()
                .map(PostgresSql::identifier)
                .collect(joining(", ", "SET LOCAL search_path = ", ", pg_temp"));
    }

    /** Defines {@code tree (id)}: the table, and all its partitions and inheriting tables. */
    static String tree(String schema, String name) {
        return """
                WITH RECURSIVE tree (id) AS (
                  %s
                  UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = id)
                """.formatted(oid(schema, name));
    }

    /** Narrows a condition to so many of its rows, which the earliest transactions have written. */
    static String oldest(String from, String condition, long rows) {
        // The age of a frozen row can wrap round to a negative one.
        String age = "(pg_catalog.age(t.xmin)::pg_catalog.int8 & 4294967295)";
        return "%1$s AND %2$s >= (SELECT %2$s FROM %3$s WHERE %1$s ORDER BY 1 DESC OFFSET %4$s LIMIT 1)"
                .formatted(condition, age, from, rows - 1);
    }

    /** Selects the oid of the table that now has this name. */
    static String oid(String schema, String name) {
        return "SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE n.nspname = "
                + literal(schema) + " AND c.relname = " + literal(name);
    }

    /** After {@link #tree}, selects a reason for each member whose rows a read of the table would not show whole. The flag for
     * detaching is read through JSON, since servers before version 14 lack it. */
    static final String STRANGERS = """
            SELECT CASE relkind WHEN 'v' THEN 'the view ' WHEN 'm' THEN 'the materialized view '
                WHEN 'f' THEN 'the foreign table ' WHEN 'r' THEN 'the inheriting table ' ELSE 'the relation ' END || relname
            FROM pg_class JOIN tree ON oid = id
            WHERE relkind NOT IN ('r', 'p')
              OR (NOT relispartition AND id IN (SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = id))
            UNION ALL SELECT 'the half-detached partition ' || inhrelid::regclass FROM pg_inherits i JOIN tree ON inhparent = id
            WHERE to_jsonb(i) ->> 'inhdetachpending' = 'true'
            """;

    /** After {@link #tree}, its members and their parents, through which a partition is replicated too. */
    static final String FAMILY = "(SELECT id FROM tree UNION SELECT relid::oid FROM tree, pg_partition_ancestors(id))";

    private static String escape(String text, String form) {
        return text.codePoints()
                .mapToObj(point -> isPlain(point) ? Character.toString(point) : String.format(form, point))
                .collect(joining());
    }

    /** SQL_ASCII has no escape for any character outside ASCII. */
    private static boolean isPlain(int point) {
        return point >= 0x80 || Character.isLetterOrDigit(point) || "_ .:+-".indexOf(point) >= 0;
    }
}
