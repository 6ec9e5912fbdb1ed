package shardproof.input.database;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.input.InputException;
import shardproof.job.DatabaseUrl;
import shardproof.job.Engine;
import shardproof.job.Job;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** All that differs between engines. In every statement, the table has the alias {@code t}. */
abstract sealed class Dialect permits PostgresDialect, MysqlDialect {
    /** A field that the server computes from a column. */
    record ComputedField(String sql, DatabaseType type) {}

    interface RecordSink {
        void accept(RowRecord row) throws InputException, FileFault;
    }

    static Dialect of(Engine engine) {
        return switch (engine) {
            case POSTGRESQL -> new PostgresDialect();
            case MYSQL -> new MysqlDialect();
        };
    }

    abstract Connection connect(DatabaseUrl url, String password, Duration timeout) throws SQLException;

    /** Starts a read-only transaction in which each statement sees all that was committed before it. */
    abstract void begin(Sql sql, Duration lockTimeout, Duration statementTimeout) throws SQLException;

    /** Has the server end the session, and so free its lock, if the client takes no rows and asks nothing for so long. */
    abstract void limitSilence(Sql sql, Duration silence) throws SQLException;

    /** Names the session that serves this transaction, and its server. */
    abstract List<String> session(Sql sql) throws SQLException;

    /** Whether another {@link #session} runs on this server, and is not waiting for its client. */
    abstract boolean isWorking(Sql sql, List<String> session) throws SQLException;

    /** Finds a table by its name as SQL spells it, and describes it. */
    abstract DatabaseTable find(Sql sql, String name) throws SQLException, InputException;

    /** Keeps the table's definition from changing until the transaction ends, and returns it as it now is. */
    abstract DatabaseTable lock(Sql sql, DatabaseTable table) throws SQLException, InputException;

    /** The leading columns of each index in whose order all rows can be read. It is asked only of PostgreSQL. */
    List<List<String>> orderedIndexes(Sql sql, DatabaseTable table) throws SQLException {
        return List.of();
    }

    abstract ServerPosition position(Sql sql) throws SQLException;

    /** The same, with as much of a locked table in its identifier as a guard needs. */
    ServerPosition position(Sql sql, DatabaseTable table) throws SQLException {
        return position(sql);
    }

    /** See {@link Sql#sameServer}. {@link #classify} knows its error as {@code try-again}. */
    abstract String isServer(String name);

    /** The server's own ids for itself and for a locked table, of which {@link #isServer} takes the first. A copy of either has others, unless it is a standby. */
    abstract List<String> origin(Sql sql, DatabaseTable table) throws SQLException;

    /** The same, but a standby has others too. */
    List<String> ownOrigin(Sql sql, DatabaseTable table) throws SQLException {
        return origin(sql, table);
    }

    /** What a restart leaves of the {@link #origin}. A clone may have it too. */
    String lastingName(Sql sql, DatabaseTable table) throws SQLException {
        return origin(sql, table).getFirst();
    }

    /** Why the server may lack writes to the table in a way that no {@link StandbyReplay} shows, and what to do. Null if it shows that it cannot. */
    abstract @Nullable String whyMayLag(Sql sql, DatabaseTable table) throws SQLException;

    /** The table's rows and bytes, by the server's statistics. */
    abstract List<String> estimate(Sql sql, DatabaseTable table) throws SQLException;

    /** Counts without any index that could be damaged apart from the rows. */
    abstract long count(Sql sql, RowSelection selection) throws SQLException;

    /** Keeps the rest of the transaction from using such an index. */
    void avoidIndexes(Sql sql) throws SQLException {}

    /** Hands over every column of the rows that meet the condition, and then the computed fields. It throws unless the result is whole. */
    abstract void fetch(Sql sql, DatabaseTable table, String condition, List<ComputedField> computed, RecordSink sink)
            throws SQLException, InputException, FileFault;

    /** Another form of a column whose own cannot be read as the job's type, if there is one that loses nothing. */
    abstract @Nullable ComputedField convert(DatabaseColumn stored, Column wanted);

    /** The same decoder, which first refuses a value that {@link #fetch} could not get whole. */
    FieldDecoder requireWhole(DatabaseColumn stored, FieldDecoder decoder) {
        return decoder;
    }

    /** What a failure means, by its SQLSTATE or number. Only one that is known to pass with time is an outage. */
    abstract Code classify(SQLException failure, boolean hasPassword);

    abstract boolean isLockTimeout(SQLException failure);

    /** The table, with its alias. */
    abstract String from(DatabaseTable table);

    /** A column as it is compared and ordered. */
    abstract String ordered(DatabaseColumn column);

    /** A column of numbers, in a form that the server compares exactly with any integer. */
    abstract String number(DatabaseColumn column);

    /** A key's column as the text of a bound. */
    abstract String boundText(DatabaseColumn column);

    /** Compares some of the key's columns in order. The operator is {@code >}, {@code >=} or {@code <}, or for one column {@code =}. */
    abstract String compareKey(List<DatabaseColumn> key, String operator, List<String> bound);

    /** Takes the operator {@code >=}, {@code =} or {@code <}, and a time in UTC. Its least and greatest stand for the infinities. */
    abstract String compareTime(DatabaseColumn column, String operator, LocalDateTime bound);

    /** The selected key that lies {@code rows} after a bound, or after the first key. It is empty if there is none. */
    final List<String> nextBound(Sql sql, RowSelection selection, List<String> bound, int rows) throws SQLException {
        DatabaseTable table = selection.table();
        List<DatabaseColumn> key = table.keyColumns();
        if (key.isEmpty()) {
            return List.of();
        }
        // Strictly greater, so that the bounds rise in the very order by which slices are selected.
        String after = bound.isEmpty() ? "" : " AND " + compareKey(key, ">", bound);
        List<List<String>> found =
                sql.rows("SELECT %s FROM (SELECT %s FROM %s WHERE %s ORDER BY %s LIMIT 1 OFFSET %s) AS t"
                        .formatted(
                                Sql.list(key, this::boundText),
                                Sql.list(key, this::reference),
                                from(table),
                                where(selection, KeySlice.ALL) + after,
                                Sql.list(key, this::ordered),
                                bound.isEmpty() ? rows : rows - 1));
        return found.isEmpty() ? List.of() : found.getFirst();
    }

    /** A value of this type, from its text. */
    abstract String text(DatabaseType type, String value);

    /** About how many bytes the server sends for a row. */
    abstract String rowBytes(DatabaseTable table);

    /** A column as it is stored. */
    abstract String reference(DatabaseColumn column);

    /** The condition on a slice's selected rows. */
    final String where(RowSelection selection, KeySlice slice) {
        DatabaseTable table = selection.table();
        List<String> terms = new ArrayList<>();
        List<DatabaseColumn> key = table.keyColumns();
        List<String> from = slice.from();
        List<String> before = slice.before();
        // A planner can estimate a slice within one tenant only if it is told that the tenant is fixed.
        while (from.size() > 1 && before.size() > 1 && from.getFirst().equals(before.getFirst())) {
            terms.add(compareKey(key.subList(0, 1), "=", from.subList(0, 1)));
            key = key.subList(1, key.size());
            from = from.subList(1, from.size());
            before = before.subList(1, before.size());
        }
        if (!from.isEmpty()) {
            terms.add(compareKey(key, ">=", from));
        }
        if (!before.isEmpty()) {
            terms.add(compareKey(key, "<", before));
        }
        Job.Range range = selection.range();
        if (range != null) {
            DatabaseColumn column = table.column(range.column());
            if (range.from() != null) {
                terms.add(compare(column, ">=", range.from()));
            }
            if (range.before() != null) {
                terms.add(compare(column, "<", range.before()));
            }
            if (range.from() == null && range.before() == null) {
                terms.add(reference(column) + " IS NOT NULL");
            }
            if (selection.nullText() != null) {
                // Only MySQL sends an ordered type as a text.
                terms.add("CAST(" + reference(column) + " AS BINARY) <> " + text(column.type(), selection.nullText()));
            }
        }
        String all = terms.isEmpty() ? "TRUE" : String.join(" AND ", terms);
        return slice.oldest() == null ? all : PostgresSql.oldest(from(table), all, slice.oldest());
    }

    final String compare(DatabaseColumn column, String operator, String bound) {
        ColumnType type = Objects.requireNonNull(RowSelection.orderedAs(column));
        byte[] value = Values.parse(type, bound);
        if (type != ColumnType.INT) {
            return compareTime(column, operator, timeOf(type, value));
        }
        return number(column) + " " + operator + " " + Values.text(type, value);
    }

    /** Servers keep microseconds, and would round a finer bound either way. Rounding it up selects the same rows. */
    private static LocalDateTime timeOf(ColumnType type, byte[] value) {
        int at = Encoding.HEADER_BYTES;
        if (Encoding.payloadLength(value, 0) == 1) {
            return value[at] > 0 ? LocalDateTime.MAX : LocalDateTime.MIN;
        }
        if (type == ColumnType.DATE) {
            return LocalDateTime.ofEpochSecond(0, 0, ZoneOffset.UTC).plusDays(Encoding.longAt(value, at));
        }
        return LocalDateTime.ofEpochSecond(Encoding.longAt(value, at), 0, ZoneOffset.UTC)
                .plusNanos(Math.ceilDiv(Encoding.intAt(value, at + Long.BYTES), 1_000) * 1_000L);
    }
}
