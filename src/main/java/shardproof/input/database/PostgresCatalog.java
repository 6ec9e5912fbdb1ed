package shardproof.input.database;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import shardproof.format.FileFault;
import shardproof.input.InputException;
import shardproof.job.Engine;

/** Describes a table from the system catalogs, since {@code information_schema} hides the columns that a role cannot read. */
final class PostgresCatalog {
    private static final Map<String, WireFormat> EXTENSIONS = Map.of(
            "citext", WireFormat.TEXT,
            "hstore", WireFormat.HSTORE,
            "ltree", WireFormat.PRINTED);

    private final Sql sql;
    private final String schema;
    private final String name;
    private final Map<String, DatabaseType> types = new HashMap<>();

    PostgresCatalog(Sql sql, String schema, String name) {
        this.sql = sql;
        this.schema = schema;
        this.name = name;
    }

    static boolean isExtension(String typeName) {
        return EXTENSIONS.containsKey(typeName);
    }

    DatabaseTable describe() throws SQLException, InputException {
        sql.execute(PostgresSql.searchPath(List.of()));
        List<List<String>> found = sql.rows("""
                SELECT c.oid, row_security_active(c.oid)::text, getdatabaseencoding(),
                  (getdatabaseencoding() = 'UTF8' OR pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding())) = 1)::text
                FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE n.nspname = ? AND c.relname = ?
                """, schema, name);
        if (found.isEmpty()) {
            throw DatabaseTable.absent(DatabaseTable.label(schema, name));
        }
        List<String> facts = found.getFirst();
        List<String> strangers = sql.values(PostgresSql.tree(schema, name) + PostgresSql.STRANGERS + "LIMIT 1");
        if (!strangers.isEmpty()) {
            throw unsupported(
                    "is or includes " + FileFault.quote(strangers.getFirst())
                            + ", and only a table with its own partitions can be read whole. Name the table that holds the rows.");
        }
        if (Boolean.parseBoolean(facts.get(1))) {
            throw unsupported("has row security, which can hide rows. Read it as a role with BYPASSRLS.");
        }
        if (!Boolean.parseBoolean(facts.get(3))) {
            throw unsupported(
                    "is in the encoding " + facts.get(2) + ", in which different texts can convert to the same UTF-8");
        }
        List<String> key = sql.values("""
                SELECT attname FROM pg_constraint, unnest(conkey) WITH ORDINALITY AS k (number, place), pg_attribute
                WHERE conrelid = ?::oid AND contype = 'p' AND attrelid = conrelid AND attnum = k.number ORDER BY k.place
                """, facts.getFirst());
        return new DatabaseTable(Engine.POSTGRESQL, schema, name, columns(facts.getFirst()), key);
    }

    /** See {@link Dialect#orderedIndexes}. */
    List<List<String>> orderedIndexes() throws SQLException {
        sql.execute(PostgresSql.searchPath(List.of()));
        Map<String, List<String>> byIndex = new LinkedHashMap<>();
        // A column counts only if no expression comes before it.
        sql.rows("""
                SELECT c.relname, attname
                FROM pg_index i JOIN pg_class c ON c.oid = indexrelid JOIN pg_am m ON m.oid = c.relam,
                  unnest(indkey::int2[]) WITH ORDINALITY AS k (number, place), pg_attribute
                WHERE indrelid = (%s) AND amname = 'btree' AND indisvalid AND indpred IS NULL
                  AND k.place <= indnkeyatts AND 0 <> ALL ((indkey::int2[])[0:k.place - 1])
                  AND attrelid = indrelid AND attnum = k.number
                ORDER BY c.relname, k.place
                """.formatted(PostgresSql.oid(schema, name)))
                .forEach(row -> byIndex.computeIfAbsent(row.getFirst(), _ -> new ArrayList<>())
                        .add(row.getLast()));
        return List.copyOf(byIndex.values());
    }

    private List<DatabaseColumn> columns(String relation) throws SQLException, InputException {
        List<DatabaseColumn> columns = new ArrayList<>();
        for (List<String> row : sql.rows("""
                SELECT attname, atttypid, concat(format_type(atttypid, atttypmod),
                  (SELECT ' COLLATE ' || collname FROM pg_collation WHERE oid = attcollation AND collname <> 'default'))
                FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum
                """, relation)) {
            columns.add(new DatabaseColumn(row.get(0), row.get(2), type(row.get(1))));
        }
        return columns;
    }

    private DatabaseType type(String oid) throws SQLException, InputException {
        DatabaseType type = types.get(oid);
        if (type == null) {
            type = load(oid);
            types.put(oid, type);
        }
        return type;
    }

    private DatabaseType load(String oid) throws SQLException, InputException {
        List<String> row = sql.rows("""
                SELECT nspname, typname,
                  CASE WHEN typsend::oid = 0 THEN 'no-binary-form'
                    WHEN typtype = 'b' AND typsend = 'array_send'::regproc THEN 'array' ELSE typtype::text END,
                  CASE typtype WHEN 'd' THEN typbasetype WHEN 'c' THEN typrelid ELSE typelem END
                FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE t.oid = ?::oid
                """, oid).getFirst();
        String typeSchema = row.get(0);
        String typeName = row.get(1);
        String kind = row.get(2);
        String inner = row.get(3);
        int number = Integer.parseUnsignedInt(oid);
        if (kind.equals("d")) {
            DatabaseType base = type(inner);
            return new DatabaseType(base.qualifier(), base.name(), number, base.format(), base.parts());
        }
        WireFormat format = switch (kind) {
            case "no-binary-form" ->
                throw unsupported("has a column of the type " + FileFault.quote(typeName)
                        + ", which has no binary form from which a checksum could be made");
            case "array" -> WireFormat.ARRAY;
            case "c" -> WireFormat.COMPOSITE;
            case "e" -> WireFormat.TEXT;
            case "r", "m" -> WireFormat.PRINTED;
            default ->
                typeSchema.equals("pg_catalog")
                        ? builtIn(typeName)
                        : EXTENSIONS.getOrDefault(typeName, WireFormat.UNKNOWN);
        };
        List<DatabaseColumn> parts = switch (format) {
            case ARRAY -> List.of(new DatabaseColumn("element", "", type(inner)));
            case COMPOSITE -> columns(inner);
            default -> List.of();
        };
        return new DatabaseType(typeSchema, typeName, number, format, parts);
    }

    private static WireFormat builtIn(String typeName) {
        return switch (typeName) {
            case "bool" -> WireFormat.BOOL;
            case "int2", "int4", "int8" -> WireFormat.SIGNED;
            case "oid", "xid", "xid8" -> WireFormat.UNSIGNED;
            case "float4", "float8" -> WireFormat.FLOAT;
            case "numeric" -> WireFormat.NUMERIC;
            case "text", "varchar", "bpchar", "name", "json" -> WireFormat.TEXT;
            case "bytea" -> WireFormat.BYTES;
            case "uuid" -> WireFormat.UUID;
            case "date" -> WireFormat.DATE;
            case "time" -> WireFormat.TIME;
            case "timestamp", "timestamptz" -> WireFormat.TIMESTAMP;
            case "jsonb" -> WireFormat.JSONB;
            case "money" -> WireFormat.MONEY;
            case "interval" -> WireFormat.INTERVAL;
            case "char",
                    "timetz",
                    "bit",
                    "varbit",
                    "inet",
                    "cidr",
                    "macaddr",
                    "macaddr8",
                    "xml",
                    "jsonpath",
                    "tsvector",
                    "tsquery",
                    "pg_lsn",
                    "point",
                    "line",
                    "lseg",
                    "box",
                    "path",
                    "polygon",
                    "circle" -> WireFormat.PRINTED;
            default -> WireFormat.UNKNOWN;
        };
    }

    private InputException unsupported(String predicate) {
        return DatabaseTable.unsupported(DatabaseTable.label(schema, name), predicate);
    }
}
