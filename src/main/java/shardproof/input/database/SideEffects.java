package shardproof.input.database;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.format.FileFault;
import shardproof.input.InputException;

/**
 * Finds what a deletion would set off beyond its table. Change capture that feeds the archive would delete the archived
 * rows too, and no server knows where its changes go. So each is a hazard until the operator allows it by name.
 */
final class SideEffects {

    /** The name that allows all slots on other servers. */
    private static final String STANDBYS = "standby-slots";

    /** Since version 16, a standby can decode a logical WAL. No server sees another's slots, or a standby that is disconnected. */
    private static final String OF_STANDBYS = """
            UNION ALL SELECT 'the unseen ', '%s'
            WHERE current_setting('server_version_num')::int >= 160000
              AND 'logical' IN (current_setting('wal_level'), current_setting('effective_wal_level', true))
            """.formatted(STANDBYS);

    /** These change other rows in the same database, so no script runs beside them, whatever is allowed. A partition's
     * copy of a foreign key goes by the name of the declared one. */
    private static final String LOCAL_TO_DELETE = """
            SELECT 'the foreign key ', name FROM (
              WITH RECURSIVE named (name, parent) AS (
                SELECT conname::text, conparentid FROM pg_constraint JOIN tree ON confrelid = id
                WHERE contype = 'f' AND confdeltype NOT IN ('a', 'r')
                UNION SELECT conname::text, conparentid FROM pg_constraint JOIN named ON oid = parent)
              SELECT name FROM named WHERE parent = 0) AS declared
            UNION ALL SELECT 'the trigger ', tgname::text FROM pg_trigger JOIN tree ON tgrelid = id
            WHERE tgtype & 8 <> 0 AND tgenabled <> 'D'
              AND NOT EXISTS (SELECT FROM pg_constraint WHERE oid = tgconstraint AND contype = 'f')
            UNION ALL SELECT 'the rule ', rulename::text FROM pg_rewrite JOIN tree ON ev_class = id
            WHERE ev_type = '4' AND ev_enabled <> 'D'
            """;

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
              AND (evttags IS NULL OR 'DROP TABLE' = ANY (evttags) OR ('ALTER TABLE' = ANY (evttags) AND EXISTS (%s)))
            """.formatted(PoliteDrop.REFERRING);

    /** Plain foreign keys between the table's own rows. Each slice commits by itself, and fails while a later one refers to it. */
    private static final String WITHIN = """
            SELECT 'the foreign key ', conname::text FROM pg_constraint
            WHERE contype = 'f' AND confdeltype IN ('a', 'r') AND conparentid = 0
              AND conrelid IN %1$s AND confrelid IN %1$s
            """.formatted(PostgresSql.FAMILY);

    private SideEffects() {}

    /** Null unless a script that deletes the table in several slices would fail on a foreign key that the options do not name. */
    static @Nullable Refusal acrossSlices(Sql sql, DatabaseTable table, ScriptOptions options) throws SQLException {
        List<String> keys = options.action() != ScriptOptions.Action.DELETE
                ? List.of()
                : sql.values(PostgresSql.tree(table.schema(), table.name())
                        + select("kind || name", WITHIN, options.allow()) + "ORDER BY 1");
        return keys.isEmpty()
                ? null
                : new Refusal(
                        Code.DATABASE_SIDE_EFFECT,
                        "rows of " + table.label() + " refer to each other through " + Sql.list(keys, FileFault::quote)
                                + ", and a script deletes one slice of them at a time. Give --sql-allow NAME for"
                                + " a key that you will remove before you run the script, or by which no row refers to an earlier one.");
    }

    /** After {@link PostgresSql#tree}, selects a description of each that stops a script. */
    static String query(ScriptOptions options) {
        return options.action() == ScriptOptions.Action.DELETE
                ? select("kind || name", OF_DELETE, options.allow()) + "UNION ALL "
                        + select("kind || name", LOCAL_TO_DELETE, List.of())
                : select("kind || name", OF_DROP, options.allow());
    }

    private static String select(String fields, String effects, List<String> allowed) {
        return "SELECT " + fields + " FROM (\n" + effects.indent(2)
                + ") AS effect (kind, name) WHERE name <> ALL (ARRAY["
                + Sql.list(allowed, PostgresSql::literal) + "]::text[])\n";
    }

    /** A description and a name of each that the options do not allow. */
    static List<List<String>> find(Sql sql, DatabaseTable table, ScriptOptions options) throws SQLException {
        String effects =
                options.action() == ScriptOptions.Action.DELETE ? OF_DELETE + "UNION ALL " + LOCAL_TO_DELETE : OF_DROP;
        return sql.rows(PostgresSql.tree(table.schema(), table.name())
                + select("DISTINCT kind || name, name", effects, options.allow()) + "ORDER BY 1");
    }

    /** A release can take hours, so the operator may allow it a trigger that is disabled only while the script runs. */
    static void requireNone(Sql sql, DatabaseTable table, ScriptOptions options) throws SQLException, InputException {
        List<List<String>> found = find(sql, table, options);
        if (!found.isEmpty()) {
            throw new InputException(
                    Code.DATABASE_SIDE_EFFECT,
                    "a " + options.action().name() + " of " + table.label() + " would reach "
                            + Sql.list(found, each -> FileFault.quote(each.getFirst()))
                            + ", which could delete the archived rows too, or other data."
                            + " Give --sql-allow NAME for each that you know cannot, and for each foreign key, trigger or rule that you will remove before you run the script"
                            + (found.stream().anyMatch(each -> each.getLast().equals(STANDBYS))
                                    ? ". First run SELECT slot_name, plugin FROM pg_replication_slots on each standby, if there is any, since no server shows its standbys' slots."
                                    : "."));
        }
    }
}
