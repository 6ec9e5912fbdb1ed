package shardproof.input.database;

import static java.nio.charset.StandardCharsets.UTF_8;
import static shardproof.input.database.PostgresSql.identifier;
import static shardproof.input.database.PostgresSql.literal;

import com.google.common.base.CharMatcher;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;
import org.postgresql.copy.CopyOut;
import org.postgresql.ssl.DefaultJavaSSLFactory;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.input.InputException;
import shardproof.job.DatabaseUrl;
import shardproof.row.Column;

/** PostgreSQL, read by binary COPY. */
final class PostgresDialect extends Dialect {
    private static final DateTimeFormatter AFTER_YEAR =
            DateTimeFormatter.ofPattern("-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT);

    static final String STARTED =
            "pg_catalog.encode(pg_catalog.timestamptz_send(pg_catalog.pg_postmaster_start_time()), 'hex')";

    /** A system's standbys count as one, since they may share an address, and none licenses a deletion without a script. */
    private static final String SERVER_NAME =
            "CASE WHEN pg_catalog.pg_is_in_recovery() THEN 'standby' ELSE " + STARTED + " END";

    /** Connections, conflicts, resources, locks, shutdowns and timeouts. The driver's own failures have no state, or 99999. */
    private static final Pattern OUTAGES = Pattern.compile("(08|40|53|55|57)...|25P0[34]|58030|72000|99999|");

    @Override
    Connection connect(DatabaseUrl url, String password, Duration timeout) throws SQLException {
        var properties = new Properties();
        PGProperty.USER.set(properties, url.user());
        PGProperty.PASSWORD.set(properties, password);
        PGProperty.APPLICATION_NAME.set(properties, "shardproof");
        PGProperty.CONNECT_TIMEOUT.set(properties, (int) timeout.toSeconds());
        PGProperty.SOCKET_TIMEOUT.set(properties, (int) timeout.toSeconds());
        PGProperty.SOCKET_FACTORY.set(properties, SilenceWatch.Sockets.class.getName());
        PGProperty.TCP_KEEP_ALIVE.set(properties, true);
        // A named statement would outlive its transaction, which a pooler may not allow.
        PGProperty.PREPARE_THRESHOLD.set(properties, 0);
        PGProperty.GSS_ENC_MODE.set(properties, "disable");
        PGProperty.SSL_MODE.set(properties, url.sslMode().text());
        if (url.rootCertificate() != null) {
            PGProperty.SSL_ROOT_CERT.set(properties, url.rootCertificate());
        } else if (url.sslMode() != DatabaseUrl.SslMode.REQUIRE) {
            PGProperty.SSL_FACTORY.set(properties, DefaultJavaSSLFactory.class.getName());
        }
        String address = url.host() + ":" + url.port() + "/" + URLEncoder.encode(url.database(), UTF_8);
        return Objects.requireNonNull(new Driver().connect("jdbc:postgresql://" + address, properties));
    }

    @Override
    void begin(Sql sql, Duration lockTimeout, Duration statementTimeout) throws SQLException {
        sql.execute("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; SET LOCAL lock_timeout = " + lockTimeout.toMillis()
                + "; SET LOCAL statement_timeout = " + statementTimeout.toMillis() + "; "
                + String.join("; ", PostgresSql.SETTINGS));
    }

    @Override
    List<String> session(Sql sql) throws SQLException {
        return sql.rows("SELECT pg_catalog.pg_backend_pid(), " + STARTED).getFirst();
    }

    @Override
    boolean isWorking(Sql sql, List<String> session) throws SQLException {
        return sql
                .rows(
                        "SELECT " + STARTED
                                + ", wait_event_type FROM pg_catalog.pg_stat_get_activity(?::pg_catalog.int4)",
                        session.getFirst())
                .stream()
                .anyMatch(row -> row.getFirst().equals(session.getLast())
                        && !row.getLast().equals("Client"));
    }

    @Override
    void limitSilence(Sql sql, Duration silence) throws SQLException {
        sql.execute("SET LOCAL tcp_user_timeout = %1$s; SET LOCAL idle_in_transaction_session_timeout = %1$s"
                .formatted(silence.toMillis()));
        // A count sends nothing until it ends, so only this setting shows it a closed socket. Not all servers have it.
        sql.execute("""
                SELECT pg_catalog.set_config('client_connection_check_interval', '1s', true)
                WHERE pg_catalog.current_setting('client_connection_check_interval', true) IS NOT NULL
                  AND pg_catalog.version() OPERATOR(pg_catalog.~) 'linux'
                """);
    }

    @Override
    DatabaseTable find(Sql sql, String name) throws SQLException, InputException {
        // The role's own search path still holds here, as it would for the operator's SQL.
        List<List<String>> found = sql.rows("""
                SELECT n.nspname, c.relname FROM pg_catalog.pg_class c, pg_catalog.pg_namespace n
                WHERE n.oid OPERATOR(pg_catalog.=) c.relnamespace
                  AND c.oid OPERATOR(pg_catalog.=) pg_catalog.to_regclass(?)::pg_catalog.oid
                """, name);
        if (found.isEmpty()) {
            throw DatabaseTable.absent(FileFault.quote(name));
        }
        return new PostgresCatalog(
                        sql, found.getFirst().get(0), found.getFirst().get(1))
                .describe();
    }

    @Override
    DatabaseTable lock(Sql sql, DatabaseTable table) throws SQLException, InputException {
        sql.execute("LOCK TABLE " + PostgresSql.name(table.schema(), table.name()) + " IN ACCESS SHARE MODE");
        DatabaseTable now = new PostgresCatalog(sql, table.schema(), table.name()).describe();
        sql.execute(PostgresSql.searchPath(table.keyColumns()));
        return table.keysRepeat() ? now.withRepeatingKey(table.primaryKey()) : now;
    }

    @Override
    List<List<String>> orderedIndexes(Sql sql, DatabaseTable table) throws SQLException {
        return new PostgresCatalog(sql, table.schema(), table.name()).orderedIndexes();
    }

    @Override
    ServerPosition position(Sql sql) throws SQLException {
        sql.execute(PostgresSql.searchPath(List.of()));
        List<String> row = sql.rows("""
                SELECT current_setting('server_version'), pg_is_in_recovery()::text,
                  CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END::text,
                  has_function_privilege('pg_control_system()', 'EXECUTE')::text
                """ + sql.where("TRUE")).getFirst();
        String identifier = Boolean.parseBoolean(row.get(3))
                ? sql.values("SELECT system_identifier FROM pg_control_system()")
                        .getFirst()
                : "";
        return new ServerPosition(row.get(0), identifier, Boolean.parseBoolean(row.get(1)), row.get(2));
    }

    @Override
    String isServer(String name) {
        return required(SERVER_NAME + " = " + literal(name));
    }

    /** Raises the error of {@link #isServer} on a server for which this condition does not hold. */
    static String required(String condition) {
        return "(SELECT CASE WHEN " + condition
                + " THEN TRUE ELSE pg_catalog.current_setting('another server') IS NULL END)";
    }

    @Override
    List<String> origin(Sql sql, DatabaseTable table) throws SQLException {
        return origin(sql, table, SERVER_NAME);
    }

    @Override
    List<String> ownOrigin(Sql sql, DatabaseTable table) throws SQLException {
        return origin(sql, table, STARTED);
    }

    @Override
    String lastingName(Sql sql, DatabaseTable table) throws SQLException {
        return String.join(" ", origin(sql, table, "''"));
    }

    private List<String> origin(Sql sql, DatabaseTable table, String server) throws SQLException {
        return sql.rows(
                        "SELECT " + server + ", ?::text, pg_catalog.current_database()::text, ?::text::regclass::oid",
                        position(sql).identifier(),
                        table.qualifiedName())
                .getFirst();
    }

    @Override
    void avoidIndexes(Sql sql) throws SQLException {
        sql.execute(String.join("; ", PostgresSql.WITHOUT_INDEXES));
    }

    @Override
    @Nullable
    String whyMayLag(Sql sql, DatabaseTable table) throws SQLException {
        return subscribes(sql, table)
                ? "the server subscribes to the table, so it may lack some writes. Name the server that publishes it."
                : null;
    }

    static boolean subscribes(Sql sql, DatabaseTable table) throws SQLException {
        return !sql.rows(PostgresSql.tree(table.schema(), table.name()) + "SELECT 1 FROM pg_subscription_rel"
                        + sql.where("srrelid IN " + PostgresSql.FAMILY))
                .isEmpty();
    }

    @Override
    List<String> estimate(Sql sql, DatabaseTable table) throws SQLException {
        sql.execute(PostgresSql.searchPath(List.of()));
        return sql.rows(PostgresSql.tree(table.schema(), table.name())
                        + "SELECT coalesce(sum(greatest(reltuples, 0)::int8), 0), coalesce(sum(pg_table_size(id)), 0)"
                        + " FROM tree JOIN pg_class ON oid = id WHERE relkind = 'r'")
                .getFirst();
    }

    @Override
    long count(Sql sql, RowSelection selection) throws SQLException {
        avoidIndexes(sql);
        return Long.parseLong(sql.values("SELECT pg_catalog.count(*) FROM " + from(selection.table())
                        + sql.where(where(selection, KeySlice.ALL)))
                .getFirst());
    }

    @Override
    void fetch(Sql sql, DatabaseTable table, String condition, List<ComputedField> computed, RecordSink sink)
            throws SQLException, InputException, FileFault {
        String fields = Sql.list(table.columns(), this::reference)
                + (!table.hasHiddenTexts() ? "" : ", " + PostgresValues.hiddenTexts(table))
                + (computed.isEmpty() ? "" : ", " + Sql.list(computed, ComputedField::sql));
        CopyOut copy = sql.connection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT %s FROM %s%s) TO STDOUT (FORMAT binary)"
                        .formatted(fields, from(table), sql.where(condition)));
        var stream = new CopyStream(new RowRecord(table, computed.size()), sink);
        for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
            stream.accept(message);
        }
        stream.finish(copy.getHandledRowCount());
    }

    @Override
    @Nullable
    ComputedField convert(DatabaseColumn stored, Column wanted) {
        return PostgresValues.convert(stored.type(), wanted, reference(stored));
    }

    @Override
    Code classify(SQLException failure, boolean hasPassword) {
        String state = Objects.requireNonNullElse(failure.getSQLState(), "");
        return switch (state) {
            // The unknown setting for which isServer asks.
            case "42704" -> Code.TRY_AGAIN;
            case "28000", "28P01", "42501" -> Code.CREDENTIALS;
            // The driver's own answer to a server that asks for a password.
            case "08004" -> hasPassword ? Code.STORE_UNAVAILABLE : Code.CREDENTIALS;
            case "3D000", "3F000", "42P01", "42601", "42602" -> Code.SOURCE_ABSENT;

            case "0A000", "42883" -> Code.DATABASE_UNSUPPORTED;
            default ->
                state.startsWith("22")
                        ? Code.VALUE_INVALID
                        : OUTAGES.matcher(state).matches() ? Code.STORE_UNAVAILABLE : Code.FILE_UNREADABLE;
        };
    }

    @Override
    boolean isLockTimeout(SQLException failure) {
        return "55P03".equals(failure.getSQLState());
    }

    @Override
    String from(DatabaseTable table) {
        return PostgresSql.name(table.schema(), table.name()) + " AS t";
    }

    /** A plain literal takes its type from the column that it is compared with, unless that is a composite. */
    @Override
    String text(DatabaseType type, String value) {
        String cast = "::" + PostgresSql.name(type.qualifier(), type.name());
        return CharMatcher.ascii().matchesAllOf(value)
                ? literal(value) + (type.format() == WireFormat.COMPOSITE ? cast : "")
                : PostgresSql.converted(value) + cast;
    }

    @Override
    String rowBytes(DatabaseTable table) {
        return "pg_catalog.octet_length(pg_catalog.record_send(t.*))";
    }

    @Override
    String reference(DatabaseColumn column) {
        return "t." + identifier(column.name());
    }

    /** A domain over an enum has no operators of its own. */
    @Override
    String ordered(DatabaseColumn column) {
        DatabaseType type = column.type();
        return type.qualifier().equals("pg_catalog")
                ? reference(column)
                : reference(column) + "::" + PostgresSql.name(type.qualifier(), type.name());
    }

    /** The server compares an oid with no number outside its own range. */
    @Override
    String number(DatabaseColumn column) {
        return ordered(column) + (column.type().name().equals("oid") ? "::pg_catalog.int8" : "");
    }

    @Override
    String boundText(DatabaseColumn column) {
        return "pg_catalog.concat(" + reference(column) + ")";
    }

    @Override
    String compareKey(List<DatabaseColumn> key, String operator, List<String> bound) {
        List<String> values = IntStream.range(0, key.size())
                .mapToObj(index -> text(key.get(index).type(), bound.get(index)))
                .toList();
        String whole = "(" + Sql.list(key, this::ordered) + ") " + operator + " (" + String.join(", ", values) + ")";
        if (key.size() == 1 || operator.equals(">")) {
            return whole;
        }
        // This follows from the comparison of rows, from which the planner neither estimates a range nor prunes
        // partitions.
        return ordered(key.getFirst()) + (operator.equals("<") ? " <= " : " >= ") + values.getFirst() + " AND " + whole;
    }

    @Override
    String compareTime(DatabaseColumn column, String operator, LocalDateTime bound) {
        String text;
        if (bound.equals(LocalDateTime.MAX) || bound.equals(LocalDateTime.MIN)) {
            text = bound.getYear() > 0 ? "infinity" : "-infinity";
        } else {
            int year = bound.getYear();
            text = String.format(
                    Locale.ROOT,
                    "%04d%s+00%s",
                    year > 0 ? year : 1 - year,
                    AFTER_YEAR.format(bound),
                    year > 0 ? "" : " BC");
        }
        return ordered(column) + " " + operator + " " + literal(text);
    }
}
