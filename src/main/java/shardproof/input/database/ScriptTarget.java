package shardproof.input.database;

import static shardproof.input.database.PostgresSql.literal;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link GuardScript} may run. Another database can hold equal values that nobody has archived for it.
 *
 * @param database null if the rows were read from a subscriber, which does not show its publisher
 * @param system the identifier that a server shares with its standbys and clones; null too if the reader may not see it
 * @param exact null unless a row's shard is only the place where it lies, so that even a clone's rows are other rows
 */
public record ScriptTarget(
        @Nullable String database,
        @Nullable String system,
        @Nullable Exact exact) {

    /** {@code started} is the server's start, which no other server shares. */
    public record Exact(String started, long tableOid) {}

    static ScriptTarget of(Sql sql, DatabaseTable table, String system, boolean exact) throws SQLException {
        if (!exact && PostgresDialect.subscribes(sql, table)) {
            return new ScriptTarget(null, null, null);
        }
        List<String> row = sql.rows(
                        "SELECT pg_catalog.current_database()::text, " + PostgresDialect.STARTED
                                + ", ?::text::regclass::oid",
                        table.qualifiedName())
                .getFirst();
        return new ScriptTarget(
                row.get(0),
                system.isEmpty() ? null : system,
                exact ? new Exact(row.get(1), Long.parseLong(row.get(2))) : null);
    }

    /** Holds in the database that was read. */
    String isDatabase() {
        List<String> conditions = new ArrayList<>();
        if (database != null) {
            conditions.add("pg_catalog.current_database() = " + literal(database));
        }
        if (system != null) {
            conditions.add("(SELECT system_identifier::text FROM pg_catalog.pg_control_system()) = " + literal(system));
        }
        if (exact != null) {
            conditions.add(PostgresDialect.STARTED + " = " + literal(exact.started));
        }
        return conditions.isEmpty() ? "TRUE" : String.join("\n  AND ", conditions);
    }
}
