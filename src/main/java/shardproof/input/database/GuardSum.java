package shardproof.input.database;

import org.jspecify.annotations.Nullable;
import shardproof.job.Engine;

/**
 * The checksum by which the manual's guarded DROP for MySQL knows the rows that a release has compared. It is the XOR of a
 * number that the server computes for each row. The guard computes the same under a lock, so the two must change together.
 */
public final class GuardSum {

    private GuardSum() {}

    /** A row's number. It is null on PostgreSQL, whose script has checksums of its own. */
    static Dialect.@Nullable ComputedField field(DatabaseTable table) {
        return table.engine() != Engine.MYSQL
                ? null
                : new Dialect.ComputedField(
                        "CAST(CONV(LEFT(SHA2(CONCAT(" + Sql.list(table.columns(), GuardSum::hash)
                                + "), 256), 15), 16, 10) AS UNSIGNED)",
                        DatabaseType.of(WireFormat.UNSIGNED));
    }

    /** What the operator gives the guard. */
    public static String identifier(ServerPosition server, long rows, @Nullable Long sum) {
        return sum == null ? server.identifier() : server.identifier() + " " + rows + " " + sum;
    }

    /**
     * A FLOAT's own text has only six digits, and outside JSON MySQL cuts a DOUBLE's to 22 characters. {@link MysqlValues} says what
     * other texts lack. JSON stores a date in fewer bytes than its string.
     */
    private static String hash(DatabaseColumn column) {
        String whole = switch (column.type().name()) {
            case "float", "double" -> "/*!50700 JSON_ARRAY */(# * 1e0)";
            case "enum", "set" -> "CONCAT(# | 0, SHA2(#, 256))";
            case "json" -> "CONCAT(JSON_STORAGE_SIZE(#) - JSON_STORAGE_FREE(#), SHA2(#, 256))";
            default -> "#";
        };
        return "IFNULL(SHA2(" + whole.replace("#", "t." + MysqlDialect.identifier(column.name())) + ", 256), '-')";
    }
}
