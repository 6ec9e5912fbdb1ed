package shardproof.input.database;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mariadb.jdbc.Driver;
import org.mariadb.jdbc.client.ServerVersion;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.input.InputException;
import shardproof.job.DatabaseUrl;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** MySQL and MariaDB, read by the binary protocol. The driver interprets nothing but numbers. */
final class MysqlDialect extends Dialect {
    private static final String PART = "(`(?:[^`]|``)++`|[\\w$\\x{80}-\\x{FFFF}]++)";
    private static final Pattern TABLE_NAME = Pattern.compile("(?:" + PART + "\\.)?" + PART);
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT);
    private static final int LAST_YEAR = 9_999;
    private static final int FETCH_ROWS = 64;

    private static final String SERVER_NAME =
            "CONCAT_WS(' ', @@hostname, @@port, @@server_id /*!50700 , @@server_uuid */)";

    /** The manual's guarded DROP computes the same. Only the start time in UUID_SHORT tells a clone apart. MariaDB skips the comment. */
    private static final String IDENTIFIER = "CONCAT_WS(' ', " + SERVER_NAME + ", UUID_SHORT() >> 24)";

    /** The server spells these, since drivers turn a zero date into NULL and move times between zones. */
    private static final Set<String> SPELLED =
            Set.of("decimal", "date", "datetime", "timestamp", "time", "uuid", "inet4", "inet6");

    /** These are ordered by their numbers, but would be compared with a text by their labels. */
    private static final Set<String> NUMBERED = Set.of("enum", "set", "bit");

    /** A lack of memory, threads or connections; a lock or a timeout; a changed definition; a server that is offline or has dropped its client. */
    private static final Set<Integer> OUTAGES =
            Set.of(1021, 1037, 1038, 1040, 1041, 1135, 1203, 1226, 1461, 1205, 3024, 1412, 1615, 3032, 3169, 4031);

    private static final int UNKNOWN_VARIABLE = 1193;

    static { // The driver would log each of the server's errors, which can quote a row.
        System.setProperty("mariadb.logging.disable", "true");
    }

    @Override
    Connection connect(DatabaseUrl url, String password, Duration timeout) throws SQLException {
        var properties = new Properties();
        properties.setProperty("user", url.user());
        properties.setProperty("password", password);
        properties.setProperty("database", url.database());
        properties.setProperty("connectTimeout", Long.toString(timeout.toMillis()));
        properties.setProperty("socketFactory", SilenceWatch.Sockets.class.getName());
        properties.setProperty("useServerPrepStmts", "true");
        properties.setProperty("cachePrepStmts", "false");
        properties.setProperty("tinyInt1isBit", "false");
        properties.setProperty("yearIsDateType", "false");
        properties.setProperty("allowLocalInfile", "false");
        properties.setProperty(
                "sslMode",
                switch (url.sslMode()) {
                    case VERIFY_FULL -> "verify-full";
                    case VERIFY_CA -> "verify-ca";
                    case REQUIRE -> "trust";
                    case DISABLE -> "disable";
                });
        // Without TLS, MySQL's default login encrypts the password under a key that the server sends.
        properties.setProperty(
                "allowPublicKeyRetrieval", Boolean.toString(url.sslMode() == DatabaseUrl.SslMode.DISABLE));
        if (url.rootCertificate() != null) {
            properties.setProperty("serverSslCert", url.rootCertificate());
        } else if (url.sslMode() == DatabaseUrl.SslMode.VERIFY_FULL || url.sslMode() == DatabaseUrl.SslMode.VERIFY_CA) {
            properties.setProperty("serverSslCert", JavaAuthorities.pem());
        }
        return Objects.requireNonNull(
                new Driver().connect("jdbc:mariadb://" + url.host() + ":" + url.port() + "/", properties));
    }

    @Override
    void begin(Sql sql, Duration lockTimeout, Duration statementTimeout) throws SQLException {
        String ownLimits = version(sql).isMariaDBServer()
                ? "max_statement_time = " + BigDecimal.valueOf(statementTimeout.toMillis(), 3)
                : "innodb_parallel_read_threads = 1, max_execution_time = " + statementTimeout.toMillis();
        try {
            // DEFAULT would be the server's own limit, which cuts a result short without a sign.
            sql.execute(
                    "SET SESSION sql_select_limit = 18446744073709551615, sql_big_selects = 1, sql_mode = 'ALLOW_INVALID_DATES',"
                            + " sql_quote_show_create = 1,"
                            + " time_zone = '+00:00', character_set_results = NULL, lock_wait_timeout = "
                            + Math.max(1, lockTimeout.toSeconds()) + ", " + ownLimits);
        } catch (SQLException e) {
            // The version alone would not do, since a proxy may greet with any.
            throw e.getErrorCode() != UNKNOWN_VARIABLE
                    ? e
                    : new SQLException(
                            "the server's version is " + version(sql).getVersion()
                                    + ", and shardproof needs MySQL 8.0.14 or MariaDB 10.1 at least",
                            e.getSQLState(),
                            UNKNOWN_VARIABLE,
                            e);
        }
        MysqlReplication.readCausally(sql);
        sql.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
        sql.execute("START TRANSACTION READ ONLY");
    }

    /** MariaDB discards its unsent buffer when it drops an idle client, and that drains in three of the steps that a write waits for. */
    @Override
    void limitSilence(Sql sql, Duration silence) throws SQLException {
        sql.execute("SET SESSION net_write_timeout = %s, wait_timeout = %s"
                .formatted(silence.toSeconds(), 3 * silence.toSeconds()));
    }

    @Override
    List<String> session(Sql sql) throws SQLException {
        return sql.rows("SELECT CONNECTION_ID(), " + IDENTIFIER).getFirst();
    }

    @Override
    boolean isWorking(Sql sql, List<String> session) throws SQLException {
        return sql.values(
                        "SELECT " + IDENTIFIER
                                + " FROM information_schema.processlist WHERE id = ? AND command <> 'Sleep'"
                                + " AND IFNULL(state, '') NOT IN ('Sending to client', 'Writing to net')",
                        session.getFirst())
                .contains(session.getLast());
    }

    @Override
    DatabaseTable find(Sql sql, String name) throws SQLException, InputException {
        Matcher parts = TABLE_NAME.matcher(name);
        if (!parts.matches()) {
            throw DatabaseTable.absent(FileFault.quote(name) + ". Spell it as in SQL, such as app.`order lines`.");
        }
        String schema = parts.group(1) == null ? sql.values("SELECT DATABASE()").getFirst() : unquote(parts.group(1));
        return lock(sql, schema, unquote(parts.group(2)));
    }

    @Override
    DatabaseTable lock(Sql sql, DatabaseTable table) throws SQLException, InputException {
        return lock(sql, table.schema(), table.name());
    }

    private static DatabaseTable lock(Sql sql, String schema, String name) throws SQLException, InputException {
        sql.execute("SELECT 1 FROM " + name(schema, name) + " LIMIT 0");
        return MysqlCatalog.describe(sql, schema, name);
    }

    @Override
    ServerPosition position(Sql sql) throws SQLException {
        // From MariaDB 12 on, read_only is a word, which as a number would be 0.
        String log = version(sql).isMariaDBServer() ? "@@gtid_current_pos" : "@@gtid_executed";
        List<String> row = sql.rows(
                        "SELECT @@version, IF(CONCAT(@@read_only) NOT IN ('0', 'OFF') OR @@innodb_read_only, 'true', 'false'), "
                                + IDENTIFIER + ", " + log + " FROM DUAL" + sql.where("TRUE"))
                .getFirst();
        return new ServerPosition(row.get(0), row.get(2), Boolean.parseBoolean(row.get(1)), row.get(3));
    }

    /** The names are in hex, which keeps their case in a comparison, and needs no quoting in the guard. */
    @Override
    ServerPosition position(Sql sql, DatabaseTable table) throws SQLException {
        ServerPosition server = position(sql);
        String names = String.join(" ", describe(sql, table, "HEX(table_schema), HEX(table_name)"));
        return new ServerPosition(
                server.version(),
                server.identifier() + MysqlReplication.changesOfChannels(sql, version(sql)) + " " + names,
                server.readOnly(),
                server.logPosition());
    }

    @Override
    String isServer(String name) {
        return "~0 + (CAST(" + SERVER_NAME + " AS BINARY) <> " + text(DatabaseType.of(WireFormat.TEXT), name) + ") > 0";
    }

    /** InnoDB's id of a table needs the right PROCESS. The {@link GuardSum} makes up for it. */
    @Override
    List<String> origin(Sql sql, DatabaseTable table) throws SQLException {
        return describe(sql, table, SERVER_NAME + ", " + IDENTIFIER + ", CAST(create_time AS CHAR)");
    }

    private static List<String> describe(Sql sql, DatabaseTable table, String fields) throws SQLException {
        return sql.rows(
                        "SELECT " + fields + " FROM information_schema.tables" + MysqlCatalog.OF_TABLE,
                        table.schema(),
                        table.name())
                .getFirst();
    }

    @Override
    @Nullable
    String whyMayLag(Sql sql, DatabaseTable table) throws SQLException {
        return MysqlReplication.whyMayLag(sql, version(sql));
    }

    @Override
    List<String> estimate(Sql sql, DatabaseTable table) throws SQLException {
        return describe(sql, table, "COALESCE(table_rows, 0), COALESCE(data_length, 0)");
    }

    /** InnoDB keeps the rows in the primary key itself. A row can lie in the wrong partition, so no WHERE may prune any. */
    @Override
    long count(Sql sql, RowSelection selection) throws SQLException {
        DatabaseTable table = selection.table();
        String condition = where(selection, KeySlice.ALL);
        boolean partitioned = describe(sql, table, "create_options").getFirst().contains("partitioned");
        return Long.parseLong(sql.values(
                        partitioned
                                ? "SELECT COUNT(IF(" + condition + ", 1, NULL)) FROM " + from(table) + sql.where("TRUE")
                                : "SELECT COUNT(*) FROM " + from(table) + sql.where(condition))
                .getFirst());
    }

    @Override
    void fetch(Sql sql, DatabaseTable table, String condition, List<ComputedField> computed, RecordSink sink)
            throws SQLException, InputException, FileFault {
        WireFormat[] formats = Stream.concat(
                        table.columns().stream().map(DatabaseColumn::type),
                        computed.stream().map(ComputedField::type))
                .map(DatabaseType::format)
                .toArray(WireFormat[]::new);
        String fields = Sql.list(table.columns(), this::fetched)
                + (computed.isEmpty() ? "" : ", " + Sql.list(computed, ComputedField::sql));
        // After a failure the connection is dropped, since closing the statement would read the rest of its rows.
        PreparedStatement statement =
                sql.connection().prepareStatement("SELECT " + fields + " FROM " + from(table) + sql.where(condition));
        statement.setFetchSize(FETCH_ROWS);
        ResultSet result = statement.executeQuery();
        var row = new RowRecord(table, computed.size());
        while (result.next()) {
            row.begin();
            for (int field = 0; field < formats.length; field++) {
                add(result, field + 1, formats[field], row);
            }
            sink.accept(row);
        }
        try {
            statement.close();
        } catch (SQLException _) {
            // The result was whole, although the server has dropped the connection since.
        }
    }

    private static void add(ResultSet result, int field, WireFormat format, RowRecord row) throws SQLException {
        if (format == WireFormat.SIGNED || format == WireFormat.UNSIGNED || format == WireFormat.FLOAT) {
            long number = format == WireFormat.FLOAT
                    ? Double.doubleToRawLongBits(result.getDouble(field))
                    : result.getLong(field);
            if (result.wasNull()) {
                row.addNull();
            } else {
                row.add(number);
            }
            return;
        }
        byte[] bytes = result.getBytes(field);
        if (bytes == null) {
            row.addNull();
        } else {
            row.add(bytes, 0, bytes.length);
        }
    }

    /** A function gives NULL for a result that is larger than a packet, so strings are fetched as they are. */
    private String fetched(DatabaseColumn column) {
        String value = reference(column);
        String marked = MysqlValues.fetched(column, value);
        if (marked != null) {
            return marked;
        }
        return switch (column.type().format()) {
            case UNSIGNED -> "CAST(" + value + " AS SIGNED)";
            // As a double it is exact, even if a proxy answers in text.
            case FLOAT -> value + " * 1e0";
            default -> SPELLED.contains(column.type().name()) ? spelled(value) : value;
        };
    }

    @Override
    FieldDecoder requireWhole(DatabaseColumn stored, FieldDecoder decoder) {
        return MysqlValues.requireWhole(stored, decoder);
    }

    @Override
    @Nullable
    ComputedField convert(DatabaseColumn stored, Column wanted) {
        WireFormat format = stored.type().format();
        return wanted.type() == ColumnType.STRING && (format == WireFormat.SIGNED || format == WireFormat.UNSIGNED)
                ? new ComputedField(spelled(reference(stored)), DatabaseType.of(WireFormat.TEXT))
                : null;
    }

    @Override
    Code classify(SQLException failure, boolean hasPassword) {
        return switch (failure.getErrorCode()) {
            // No access to the database, to the server, to a table or to a column; an expired password; a locked
            // account.
            case 1044, 1045, 1130, 1698, 1142, 1143, 1820, 1862, 3118, 4151 -> Code.CREDENTIALS;
            // The overflow that isServer causes.
            case 1690 -> Code.TRY_AGAIN;
            case UNKNOWN_VARIABLE -> Code.DATABASE_UNSUPPORTED;
            // These quote a value.
            case 1300, 1366, 1525 -> Code.VALUE_INVALID;
            // No such database or table, or no such name can exist.
            case 1049, 1146, 1102, 1103 -> Code.SOURCE_ABSENT;
            default ->
                String.valueOf(failure.getSQLState()).startsWith("22")
                        ? Code.VALUE_INVALID
                        : isOutage(failure) ? Code.STORE_UNAVAILABLE : Code.FILE_UNREADABLE;
        };
    }

    /** The driver's own failures have no number. A proxy passes on a client's, from 2000, or has its own, from 9000. */
    static boolean isOutage(SQLException failure) {
        int number = failure.getErrorCode();
        return number <= 0
                || number / 1000 == 2
                || number / 1000 == 9
                || OUTAGES.contains(number)
                || String.valueOf(failure.getSQLState()).matches("(08|40|70)...");
    }

    @Override
    boolean isLockTimeout(SQLException failure) {
        return failure.getErrorCode() == 1205;
    }

    @Override
    String from(DatabaseTable table) {
        return name(table.schema(), table.name()) + " AS t FORCE INDEX (PRIMARY)";
    }

    @Override
    String rowBytes(DatabaseTable table) {
        return table.columns().stream()
                .map(column -> "IFNULL(LENGTH(" + reference(column) + "), 0)")
                .collect(Collectors.joining(" + "));
    }

    @Override
    String text(DatabaseType type, String value) {
        return "_utf8mb4 X'" + HexFormat.of().formatHex(value.getBytes(UTF_8)) + "'";
    }

    @Override
    String reference(DatabaseColumn column) {
        return "t." + identifier(column.name());
    }

    @Override
    String ordered(DatabaseColumn column) {
        return reference(column);
    }

    /** Beside a bare YEAR, the server takes 1 for 2001, and an index takes 9999 for 0. */
    @Override
    String number(DatabaseColumn column) {
        return ordered(column) + (column.type().name().equals("year") ? " + 0" : "");
    }

    /** A string's bound is its stored bytes in hex. */
    @Override
    String boundText(DatabaseColumn column) {
        String value = reference(column);
        if (NUMBERED.contains(column.type().name())) {
            return spelled("CAST(" + value + " AS UNSIGNED)");
        }
        return switch (column.type().format()) {
            case SIGNED, UNSIGNED, DECIMAL_TEXT -> spelled(value);
            case FLOAT -> spelled(fetched(column));
            default -> SPELLED.contains(column.type().name()) ? spelled(value) : "HEX(" + value + ")";
        };
    }

    private static String literal(DatabaseType type, String bound) {
        if (NUMBERED.contains(type.name())) {
            return new BigDecimal(bound).toPlainString();
        }
        HexFormat hex = HexFormat.of();
        return switch (type.format()) {
            case SIGNED, UNSIGNED, DECIMAL_TEXT -> new BigDecimal(bound).toPlainString();
            case FLOAT -> String.format(Locale.ROOT, "%.17e", Double.parseDouble(bound));
            case BYTES -> "X'" + hex.formatHex(hex.parseHex(bound)) + "'";
            default -> {
                boolean spelled = SPELLED.contains(type.name());
                String characterSet = spelled ? "utf8mb4" : type.qualifier();
                checkArgument(characterSet.matches("\\w+"), "not a character set");
                yield "_" + characterSet + " X'" + hex.formatHex(spelled ? bound.getBytes(UTF_8) : hex.parseHex(bound))
                        + "'";
            }
        };
    }

    /** It is spelt out, because MySQL makes no range of an index from a comparison of rows. */
    @Override
    String compareKey(List<DatabaseColumn> key, String operator, List<String> bound) {
        String condition = "";
        for (int index = key.size() - 1; index >= 0; index--) {
            String column = ordered(key.get(index));
            String value = literal(key.get(index).type(), bound.get(index));
            condition = condition.isEmpty()
                    ? column + " " + operator + " " + value
                    : "(%s %s %s OR (%s = %s AND %s))"
                            .formatted(column, operator.charAt(0), value, column, value, condition);
        }
        return condition;
    }

    @Override
    String compareTime(DatabaseColumn column, String operator, LocalDateTime bound) {
        if (bound.getYear() < 0 || bound.getYear() > LAST_YEAR) {
            return operator.equals("<") == (bound.getYear() > 0) ? ordered(column) + " IS NOT NULL" : "FALSE";
        }
        return ordered(column) + " " + operator + " '" + TIME.format(bound) + "'";
    }

    private static ServerVersion version(Sql sql) throws SQLException {
        return sql.connection()
                .unwrap(org.mariadb.jdbc.Connection.class)
                .getContext()
                .getVersion();
    }

    private static String spelled(String value) {
        return "CAST(" + value + " AS CHAR)";
    }

    static String name(String schema, String name) {
        return identifier(schema) + "." + identifier(name);
    }

    static String identifier(String name) {
        return "`" + name.replace("`", "``") + "`";
    }

    private static String unquote(String part) {
        return part.startsWith("`") ? part.substring(1, part.length() - 1).replace("``", "`") : part;
    }
}
