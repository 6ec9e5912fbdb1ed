package shardproof.input.database;

import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.input.InputException;
import shardproof.job.Engine;

/** Describes a table of MySQL or MariaDB. */
final class MysqlCatalog {
    /** Converting any other to UTF-8 can turn different bytes into the same question mark. */
    private static final Set<String> CHARACTER_SETS = Set.of("utf8mb4", "utf8mb3", "utf8", "ascii");

    static final String OF_TABLE = " WHERE table_schema = ? AND table_name = ?";

    /** A name or a string. A name at the start of a line is a column's. */
    private static final Pattern QUOTED =
            Pattern.compile("(\\n  )?`(?:[^`]|``)*+`|'(?:[^'\\\\]|\\\\.)*+'", Pattern.DOTALL);

    private MysqlCatalog() {}

    static DatabaseTable describe(Sql sql, String schema, String name) throws SQLException, InputException {
        String label = DatabaseTable.label(schema, name);
        List<List<String>> found = sql.rows(
                "SELECT CONCAT(table_type), CONCAT(engine) FROM information_schema.tables" + OF_TABLE, schema, name);
        if (found.isEmpty()) {
            throw DatabaseTable.absent(label);
        }
        String kind = found.getFirst().get(0).toLowerCase(Locale.ROOT);
        String engine = found.getFirst().get(1);
        if (!kind.equals("base table")) {
            throw DatabaseTable.unsupported(
                    label,
                    "is of the kind " + FileFault.quote(kind) + ", and only an ordinary table can be read whole");
        }
        if (!engine.equals("InnoDB")) {
            throw DatabaseTable.unsupported(
                    label,
                    "has the engine " + FileFault.quote(engine)
                            + ", and only InnoDB gives a read a consistent snapshot");
        }
        List<DatabaseColumn> columns = sql.rows("""
                        SELECT column_name, CONVERT(data_type USING utf8mb4), CONVERT(column_type USING utf8mb4),
                          character_set_name, collation_name
                        FROM information_schema.columns""" + OF_TABLE + " ORDER BY ordinal_position", schema, name).stream()
                .map(row -> column(row.get(0), row.get(1), row.get(2), row.get(3), row.get(4)))
                .toList();
        if (columns.size() != countColumns(sql, schema, name)) {
            throw new InputException(
                    Code.CREDENTIALS,
                    label + " has columns that this user cannot see. Grant it SELECT on the whole table.");
        }
        List<String> key = sql.values(
                "SELECT column_name FROM information_schema.statistics" + OF_TABLE
                        + " AND index_name = 'PRIMARY' ORDER BY seq_in_index",
                schema,
                name);
        return new DatabaseTable(Engine.MYSQL, schema, name, columns, key);
    }

    /** {@code information_schema} hides the columns that a user cannot read. This statement shows all, or is denied. */
    private static long countColumns(Sql sql, String schema, String name) throws SQLException {
        String definition = sql.rows("SHOW CREATE TABLE " + MysqlDialect.name(schema, name))
                .getFirst()
                .get(1);
        return QUOTED.matcher(definition)
                .results()
                .filter(quoted -> quoted.group(1) != null)
                .count();
    }

    private static DatabaseColumn column(
            String name, String type, String declared, String characterSet, String collation) {
        WireFormat format = switch (type) {
            case "tinyint", "smallint", "mediumint", "int", "year" -> WireFormat.SIGNED;
            case "bigint" -> declared.contains("unsigned") ? WireFormat.UNSIGNED : WireFormat.SIGNED;
            case "float", "double" -> WireFormat.FLOAT;
            case "decimal" -> WireFormat.DECIMAL_TEXT;
            case "bit" -> WireFormat.BITS;
            case "date" -> WireFormat.DATE_TEXT;
            case "datetime", "timestamp" -> WireFormat.TIMESTAMP_TEXT;
            case "time", "json", "uuid", "inet4", "inet6" -> WireFormat.TEXT;
            case "char", "varchar", "tinytext", "text", "mediumtext", "longtext", "enum", "set" ->
                CHARACTER_SETS.contains(characterSet) ? WireFormat.TEXT : WireFormat.UNKNOWN;
            case "binary",
                    "varbinary",
                    "tinyblob",
                    "blob",
                    "mediumblob",
                    "longblob",
                    "vector",
                    "geometry",
                    "point",
                    "linestring",
                    "polygon",
                    "multipoint",
                    "multilinestring",
                    "multipolygon",
                    "geomcollection",
                    "geometrycollection" -> WireFormat.BYTES;
            default -> WireFormat.UNKNOWN;
        };
        return new DatabaseColumn(
                name,
                collation.isEmpty() ? declared : declared + " COLLATE " + collation,
                new DatabaseType(characterSet, type, 0, format, List.of()));
    }
}
