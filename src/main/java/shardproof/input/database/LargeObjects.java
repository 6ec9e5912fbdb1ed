package shardproof.input.database;

import java.sql.SQLException;
import java.util.List;
import shardproof.format.FileFault;
import shardproof.input.InputException;

/** PostgreSQL keeps a large object outside its row, which holds only its oid. An archive of that number lacks the content. */
final class LargeObjects {

    private LargeObjects() {}

    /** The columns that could name one, and that the job does not give up. */
    static List<DatabaseColumn> candidates(DatabaseTable table, List<String> uncompared) {
        return table.columns().stream()
                .filter(column -> column.type().contains("oid") && !uncompared.contains(column.name()))
                .toList();
    }

    static void requireNone(Sql sql, RowSelection selection, DatabaseColumn column)
            throws SQLException, InputException {
        DatabaseTable table = selection.table();
        Dialect dialect = Dialect.of(table.engine());
        String query = """
                SELECT 1 FROM %s%s AND EXISTS (SELECT FROM pg_largeobject_metadata)
                  AND EXISTS (SELECT FROM pg_largeobject_metadata m WHERE m.oid = ANY (%s)) LIMIT 1
                """.formatted(
                        dialect.from(table),
                        sql.where(dialect.where(selection, KeySlice.ALL)),
                        PostgresValues.oids(column.type(), dialect.reference(column)));
        if (PostgresDialect.subscribes(sql, table)) {
            throw DatabaseTable.unsupported(
                    table.label(),
                    "is a logical replica, which would lack any large objects that its column "
                            + FileFault.quote(column.name()) + " names. Name the primary or a standby.");
        }
        if (!sql.rows(query).isEmpty()) {
            throw DatabaseTable.unsupported(
                    table.label(),
                    "names large objects in its column " + FileFault.quote(column.name())
                            + ", whose content cannot be compared. Copy that into a bytea column with lo_get if you need it,"
                            + " and list the oid's column as uncompared.");
        }
    }
}
