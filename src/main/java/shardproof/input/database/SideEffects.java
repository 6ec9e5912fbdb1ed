package shardproof.input.database;

import java.sql.SQLException;
import java.util.List;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.input.InputException;

/**
 * Finds what a deletion would set off beyond its table. Change capture that feeds the archive would delete the archived
 * rows too, and no server knows where its changes go. So each is a hazard until the operator allows it by name.
 */
final class SideEffects {

    /** The name that allows all slots on other servers. */
    private static final String STANDBYS = "standby-slots";

    /**
     * Since version 16, a standby can decode a logical WAL. No server sees another's slots, so any sign of a standby counts.
     */
    private static final String OF_STANDBYS = """
            UNION ALL SELECT 'the unseen ', '%s'
            WHERE current_setting('server_version_num')::int >= 160000
              AND 'logical' IN (current_setting('wal_level'), current_setting('effective_wal_level', true))
              AND (pg_is_in_recovery() OR current_setting('archive_mode') <> 'off' OR current_setting('wal_keep_size', true) <> '0'
                OR EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical')
                OR EXISTS (SELECT pid FROM pg_stat_replication EXCEPT SELECT active_pid FROM pg_replication_slots))
            """.formatted(STANDBYS);

    /** A partition is published through its parents too. Plug-ins other than pgoutput need no publication. */
    private static final String OF_DELETE = """
            SELECT 'the publication ', pubname::text FROM pg_publication JOIN pg_publication_tables USING (pubname)
              JOIN pg_namespace n ON nspname = schemaname JOIN pg_class c ON relnamespace = n.oid AND relname = tablename
            WHERE pubdelete AND c.oid IN %s
            UNION ALL SELECT 'the replication slot ', slot_name::text FROM pg_replication_slots
            WHERE database = current_database() AND plugin <> 'pgoutput'
            """.formatted(PostgresSql.FAMILY) + OF_STANDBYS;

    private static final String OF_DROP = """
            SELECT 'the event trigger ', evtname::text FROM pg_event_trigger
            WHERE evtenabled <> 'D' AND evtevent IN ('ddl_command_start', 'ddl_command_end', 'sql_drop')
              AND (evttags IS NULL OR 'DROP TABLE' = ANY (evttags))
            """;

    private SideEffects() {}

    /** After {@link PostgresSql#tree}, selects a description of each that is not allowed. */
    static String query(ScriptOptions options) {
        return select("kind || name", options);
    }

    private static String select(String fields, ScriptOptions options) {
        return "SELECT " + fields + " FROM (\n"
                + (options.action() == ScriptOptions.Action.DELETE ? OF_DELETE : OF_DROP).indent(2)
                + ") AS effect (kind, name) WHERE name <> ALL (ARRAY["
                + Sql.list(options.allow(), PostgresSql::literal) + "]::text[])\n";
    }

    static void requireNone(Sql sql, DatabaseTable table, ScriptOptions options) throws SQLException, InputException {
        List<List<String>> found = sql.rows(PostgresSql.tree(table.schema(), table.name())
                + select("DISTINCT kind || name, name", options) + "ORDER BY 1");
        if (!found.isEmpty()) {
            throw new InputException(
                    Code.DATABASE_SIDE_EFFECT,
                    "a " + options.action().name() + " of " + table.label() + " would reach "
                            + Sql.list(found, each -> FileFault.quote(each.getFirst()))
                            + ", which could delete the archived rows too."
                            + " Give --sql-allow NAME for each that you know cannot"
                            + (found.stream().anyMatch(each -> each.getLast().equals(STANDBYS))
                                    ? ", but first run SELECT slot_name, plugin FROM pg_replication_slots on each standby, since no server shows its standbys' slots."
                                    : "."));
        }
    }
}
