package shardproof.input.database;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mariadb.jdbc.client.ServerVersion;
import shardproof.format.FileFault;

/** Whether a MySQL or MariaDB server can lack writes that another has confirmed. A replica need not be read-only. */
final class MysqlReplication {
    private static final int PRIVILEGE_DENIED = 1227;
    private static final int TABLE_DENIED = 1142;
    private static final String MEMBERS = "performance_schema.replication_group_members";

    /** By a variable that the members of such a cluster have, the setting under which a read waits for all earlier writes. */
    private static final Map<String, String> CAUSAL_READS = Map.of(
            "wsrep_sync_wait", "wsrep_sync_wait = 1",
            "group_replication_group_name", "group_replication_consistency = 'BEFORE'");

    private MysqlReplication() {}

    /** Every member of a Galera cluster or a replication group may take writes, and none has a channel that would show its lag. */
    static void readCausally(Sql sql) throws SQLException {
        String names = Sql.list(List.copyOf(CAUSAL_READS.keySet()), name -> "'" + name + "'");
        for (String variable : sql.values("SHOW VARIABLES WHERE Variable_name IN (" + names + ")")) {
            sql.execute("SET SESSION " + CAUSAL_READS.get(variable));
        }
    }

    /** A channel counts even if it is stopped or reports no lag, since a server does not know what it has yet to receive. */
    static @Nullable String whyMayLag(Sql sql, ServerVersion version) throws SQLException {
        boolean renamed = hasNewNames(version);
        String channels = version.isMariaDBServer() ? "ALL SLAVES" : renamed ? "REPLICA" : "SLAVE";
        try (Statement statement = sql.connection().createStatement();
                ResultSet channel = statement.executeQuery("SHOW " + channels + " STATUS")) {
            if (!channel.next()) {
                return whyGroupMayLead(sql);
            }
            String source = renamed ? "Source_" : "Master_";
            return ("the server replicates from %s, so it may lack some writes. Name the server that takes the table's writes,"
                            + " or, only if this is that server, remove its channels with RESET %s ALL.")
                    .formatted(
                            FileFault.quote(
                                    channel.getString(source + "Host") + ":" + channel.getString(source + "Port")),
                            renamed ? "REPLICA" : "SLAVE");
        } catch (SQLException e) {
            if (e.getErrorCode() != PRIVILEGE_DENIED) {
                throw e;
            }

            boolean monitor = version.isMariaDBServer() && version.versionGreaterOrEqual(10, 5, 9);
            return "the user may not ask whether the server is a replica, which could lack some writes. Run GRANT %s ON *.* TO %s"
                    .formatted(monitor ? "REPLICA MONITOR" : "REPLICATION CLIENT", account(sql));
        }
    }

    /**
     * What the guard's identifier says of channels. No expression can list MariaDB's before version 11.6, so there the guard
     * compares the number of statements that could have added one. Ask this before {@link #whyMayLag}.
     */
    static String changesOfChannels(Sql sql, ServerVersion version) throws SQLException {
        return version.isMariaDBServer()
                ? " "
                        + sql.rows("SHOW GLOBAL STATUS LIKE 'Com_change_master'")
                                .getFirst()
                                .getLast()
                : "";
    }

    /** SHOW hides a group's channels, and a member that has not rejoined after a restart is not even read-only. */
    private static @Nullable String whyGroupMayLead(Sql sql) throws SQLException {
        if (sql.rows("SHOW VARIABLES WHERE Variable_name = 'group_replication_group_name' AND Value <> ''")
                .isEmpty()) {
            return null;
        }
        try {
            List<String> primaries = sql.values("SELECT member_id = @@server_uuid AND member_state = 'ONLINE' FROM "
                    + MEMBERS + " WHERE member_role = 'PRIMARY'");
            return primaries.equals(List.of("1"))
                    ? null
                    : "the server belongs to a replication group, and is not its only primary, so other members may take writes that it lacks."
                            + " Name the primary of the group, in single-primary mode.";
        } catch (SQLException e) {
            if (e.getErrorCode() != TABLE_DENIED) {
                throw e;
            }
            return "the user may not ask whether the server leads its replication group. Run GRANT SELECT ON " + MEMBERS
                    + " TO " + account(sql);
        }
    }

    private static boolean hasNewNames(ServerVersion version) {
        return !version.isMariaDBServer() && version.versionGreaterOrEqual(8, 0, 22);
    }

    private static String account(Sql sql) throws SQLException {
        String account = sql.values("SELECT CURRENT_USER()").getFirst();
        int at = account.lastIndexOf('@');
        return MysqlDialect.identifier(account.substring(0, at)) + "@"
                + MysqlDialect.identifier(account.substring(at + 1));
    }
}
