package shardproof.input.database;

import java.util.List;
import java.util.Set;

/**
 * The type of a column, or of a part of one. A domain has the name and format of its base type.
 *
 * @param qualifier the type's schema in PostgreSQL, or its character set in MySQL
 * @param oid PostgreSQL's number for the declared type, which enters a row's checksum; 0 in MySQL
 * @param parts an array's element, or a composite's fields in their stored order
 */
public record DatabaseType(String qualifier, String name, int oid, WireFormat format, List<DatabaseColumn> parts) {
    public DatabaseType {
        parts = List.copyOf(parts);
    }

    /** For a field that the server computes. */
    static DatabaseType of(WireFormat format) {
        return of(format, List.of());
    }

    static DatabaseType of(WireFormat format, List<DatabaseColumn> parts) {
        return new DatabaseType("", "", 0, format, parts);
    }

    /** Whether this is the type of that name that is built into PostgreSQL. */
    boolean is(String builtIn) {
        return qualifier.equals("pg_catalog") && name.equals(builtIn);
    }

    boolean contains(String builtIn) {
        return is(builtIn) || parts.stream().anyMatch(part -> part.type().contains(builtIn));
    }

    /** Whether this is MySQL's JSON, which is stored parsed, as jsonb is. */
    boolean holdsParsedJson() {
        return oid == 0 && name.equals("json");
    }

    /** Whether the server spells this text from a value: a computed field, or one of those types that MySQL sends as text. */
    boolean isPrinted() {
        return oid == 0 && Set.of("", "time", "uuid").contains(name);
    }

    boolean readable() {
        return format != WireFormat.UNKNOWN
                && parts.stream().allMatch(part -> part.type().readable());
    }

    /** The type of an array's values, through any number of arrays; else this type. */
    DatabaseType innermost() {
        return format == WireFormat.ARRAY ? parts.getFirst().type().innermost() : this;
    }
}
