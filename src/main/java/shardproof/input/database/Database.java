package shardproof.input.database;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.format.FileFault;
import shardproof.input.InputException;
import shardproof.input.database.ServerConnection.Step;
import shardproof.job.DatabaseUrl;
import shardproof.job.Engine;
import shardproof.job.Job;
import shardproof.job.SourceDatabase;

/**
 * Reads tables over one {@link ServerConnection}. Each step is a
 * transaction of its own, so no snapshot outlives a slice. One thread uses it at a time.
 */
public final class Database implements AutoCloseable {
    private static final Duration COUNT_TIMEOUT = Duration.ofDays(1);

    /** A row is copied several times on its way to its hash. */
    private static final int HEAP_PER_ROW = 10;

    private final DatabaseUrl url;
    private final ReadLimits limits;
    private final Dialect dialect;
    private final ServerConnection server;
    private @Nullable String expectedOrigin;
    private boolean awaitsReplay;
    private @Nullable StandbyReplay replay;

    /** The environment names the password file. */
    public Database(DatabaseUrl url, Map<String, String> environment, ReadLimits limits) {
        this.url = url;

        this.limits = limits;
        dialect = Dialect.of(url.engine());
        server = new ServerConnection(url, environment, limits);
    }

    public static Database of(SourceDatabase source) {
        return new Database(source.address(), System.getenv(), ReadLimits.DEFAULT);
    }

    /** Once the lease ends, so does the connection, and every step is cancelled. */
    public Database under(ConnectionLease granted) {
        server.under(granted);
        return this;
    }

    /** Refuses each later step that finds another {@link #origin} than this one. */
    public Database at(String origin) {
        expectedOrigin = origin;
        return this;
    }

    /** Has each step wait until a standby has replayed all that was committed before the first. */
    public Database caughtUp() {
        awaitsReplay = url.engine() == Engine.POSTGRESQL;
        return this;
    }

    /** Names the very table and server that the address now leads to. */
    public String origin(DatabaseTable table) throws InputException {
        return locked(table, sql -> String.join(" ", dialect.origin(sql, table)));
    }

    /** Takes the name as SQL spells it, and refuses a table whose rows cannot all be read by their primary key. */
    public DatabaseTable inspect(String name) throws InputException {
        return SliceKeys.primary(describe(name));
    }

    /** The same for a draft, which takes the columns of an index for the key of a table without one. */
    public DatabaseTable inspectForDraft(String name) throws InputException {
        DatabaseTable table = describe(name);
        return table.primaryKey().isEmpty() && url.engine() == Engine.POSTGRESQL
                ? SliceKeys.proposed(table, orderedIndexes(table))
                : SliceKeys.primary(table);
    }

    /** The rows of the named table that a job compares for a shard. It refuses a table that does not fit the job. */
    public RowSelection select(String name, Job job, int shard) throws InputException {
        DatabaseTable table = describe(name);
        return RowSelection.of(
                job.keysRepeat() ? SliceKeys.ofJob(table, orderedIndexes(table), job, shard) : SliceKeys.primary(table),
                job,
                shard);
    }

    private DatabaseTable describe(String name) throws InputException {
        return transaction(limits.statementTimeout(), sql -> dialect.find(sql, name));
    }

    private List<List<String>> orderedIndexes(DatabaseTable table) throws InputException {
        return transaction(limits.statementTimeout(), sql -> dialect.orderedIndexes(sql, table));
    }

    public String place() {
        return url.place();
    }

    public ServerPosition position() throws InputException {
        return server.transaction(limits.statementTimeout(), dialect::position);
    }

    /** On MySQL the identifier also names the table, since the manual's guarded DROP may take no other. */
    public ServerPosition position(DatabaseTable table) throws InputException {
        return locked(table, sql -> dialect.position(sql, table));
    }

    /** See {@link Dialect#whyMayLag}. */
    public void requireNoUnseenLag(DatabaseTable table) throws InputException {
        Optional<String> reason = locked(table, sql -> Optional.ofNullable(dialect.whyMayLag(sql, table)));
        if (reason.isPresent()) {
            throw new InputException(unsupported(reason.get()));
        }
    }

    /** See {@link ScriptTarget#exact}. */
    public ScriptTarget scriptTarget(DatabaseTable table, boolean exact) throws InputException {
        return locked(
                table, sql -> ScriptTarget.of(sql, table, dialect.position(sql).identifier(), exact));
    }

    /** See {@link SideEffects#acrossSlices}. */
    public @Nullable Refusal acrossSlices(DatabaseTable table, ScriptOptions script) throws InputException {
        return locked(table, sql -> Optional.ofNullable(SideEffects.acrossSlices(sql, table, script)))
                .orElse(null);
    }

    /** Names the table that the address now leads to. */
    public SharedTables.Identity identity(DatabaseTable table) throws InputException {
        return locked(
                table,
                sql -> new SharedTables.Identity(
                        Json.sha256(String.join(" ", dialect.ownOrigin(sql, table)), table.qualifiedName()),
                        Json.sha256(dialect.lastingName(sql, table), table.qualifiedName())));
    }

    /** What would stop a script that deletes from the table. */
    public List<String> sideEffects(DatabaseTable table) throws InputException {
        var delete = new ScriptOptions(ScriptOptions.Action.DELETE, List.of());
        return url.engine() != Engine.POSTGRESQL
                ? List.of()
                : locked(table, sql -> Lists.transform(SideEffects.find(sql, table, delete), List::getFirst));
    }

    /**
     * Null unless another server may take the table's writes, so that only a script could tell what they have changed.
     *
     * @param exact see {@link ScriptTarget#exact}. Such a script knows only the server that was read.
     */
    public @Nullable Refusal unguardedRefusal(DatabaseTable table, boolean exact) throws InputException {
        String script =
                url.engine() == Engine.POSTGRESQL && !exact ? " Or use --sql, whose script tests the rows there." : "";
        return locked(
                        table,
                        sql -> dialect.position(sql).readOnly()
                                ? Optional.of(
                                        "the server is read-only, so it may be a replica that lacks some writes. Name the primary.")
                                : Optional.ofNullable(dialect.whyMayLag(sql, table)))
                .map(reason -> unsupported(reason + script))
                .orElse(null);
    }

    private Refusal unsupported(String reason) {
        return new Refusal(Code.DATABASE_UNSUPPORTED, url.place() + ": " + reason);
    }

    /** Counts in the table itself. A damaged index can hide rows from the slices, but not from this. */
    public long count(RowSelection selection) throws InputException {
        return locked(selection, COUNT_TIMEOUT, sql -> dialect.count(sql, selection));
    }

    /** Whether the table has no other rows than the so many selected ones. */
    public boolean isWhole(RowSelection selection, long rows) throws InputException {
        return selection.range() == null
                || locked(selection, COUNT_TIMEOUT, sql -> {
                    dialect.avoidIndexes(sql);
                    return sql.rows("SELECT 1 FROM " + dialect.from(selection.table()) + sql.where("TRUE")
                                    + " LIMIT 1 OFFSET " + rows)
                            .isEmpty();
                });
    }

    /** See {@link LargeObjects}. */
    public void requireNoLargeObjects(RowSelection selection, List<String> uncompared) throws InputException {
        for (DatabaseColumn column : LargeObjects.candidates(selection.table(), uncompared)) {
            locked(selection, COUNT_TIMEOUT, sql -> {
                LargeObjects.requireNone(sql, selection, column);
                return column;
            });
        }
    }

    /** Refuses a table for which there is no such script, or on which that would take or set off more than it may. */
    public void requireSafe(RowSelection selection, ScriptOptions script) throws InputException {
        GuardScript.requireSupported(url.engine());
        locked(selection, limits.statementTimeout(), sql -> {
            SideEffects.requireNone(sql, selection.table(), script);
            return script;
        });
        if (script.action() == ScriptOptions.Action.DROP
                && selection.range() != null
                && !isWhole(selection, count(selection))) {
            throw new InputException(
                    Code.DATABASE_DIFFERS,
                    selection.table().label()
                            + " has rows outside the job's range. Name a partition that has none, or use --sql delete.");
        }
    }

    /** Cuts the whole range of keys into slices. The same selected rows give the same bounds. */
    public List<KeySlice> slices(RowSelection selection, int sliceRows) throws InputException {
        List<KeySlice> slices = new ArrayList<>();
        Set<List<String>> seen = new HashSet<>();
        do {
            List<String> from = slices.isEmpty() ? List.of() : slices.getLast().before();
            if (!seen.add(from)) {
                throw DatabaseTable.unsupported(
                        selection.table().label(),
                        "has a primary key that the server does not compare as it orders it");
            }
            slices.add(new KeySlice(
                    from,
                    locked(
                            selection,
                            limits.statementTimeout(),
                            sql -> dialect.nextBound(sql, selection, from, sliceRows))));
        } while (!slices.getLast().before().isEmpty());
        return slices;
    }

    /** The slice of the first so many selected rows. */
    public KeySlice firstSlice(RowSelection selection, int rows) throws InputException {
        return new KeySlice(
                List.of(),
                locked(
                        selection,
                        limits.statementTimeout(),
                        sql -> dialect.nextBound(sql, selection, List.of(), rows)));
    }

    public TableSize estimate(DatabaseTable table) throws InputException {
        List<String> found = server.transaction(limits.statementTimeout(), sql -> dialect.estimate(sql, table));
        return new TableSize(Long.parseLong(found.get(0)), Long.parseLong(found.get(1)));
    }

    /** Reads a slice for its checksum alone. */
    public SliceSum checksum(RowSelection selection, KeySlice slice) throws IOException {
        try {
            return read(selection, slice, List.of(), _ -> {});
        } catch (FileFault e) {
            throw new AssertionError("no value was decoded", e);
        }
    }

    /** After an exception, the rows already handed over count for nothing. */
    SliceSum read(RowSelection selection, KeySlice slice, List<Dialect.ComputedField> computed, Dialect.RecordSink sink)
            throws IOException, FileFault {
        try {
            return find(selection.table(), dialect.where(selection, slice), computed, sink)
                    .finish(slice);
        } catch (OutOfMemoryError e) {
            refuseHugeRow(selection, slice);
            throw e;
        }
    }

    /** The driver fails before it hands such a row over, so only the server can name it. */
    private void refuseHugeRow(RowSelection selection, KeySlice slice) throws InputException {
        DatabaseTable table = selection.table();
        long heapBytes = Runtime.getRuntime().maxMemory();
        String bytes = dialect.rowBytes(table);
        List<List<String>> huge = locked(
                selection,
                limits.statementTimeout(),
                sql -> sql.rows("SELECT "
                        + table.keyColumns().stream()
                                .map(column -> "concat(" + dialect.reference(column) + "), ")
                                .collect(Collectors.joining())
                        + bytes
                        + " FROM " + dialect.from(table)
                        + sql.where(
                                dialect.where(selection, slice) + " AND " + bytes + " > " + heapBytes / HEAP_PER_ROW)
                        + " LIMIT 1"));
        if (!huge.isEmpty()) {
            List<String> row = huge.getFirst();
            String key = Streams.zip(
                            table.primaryKey().stream(),
                            row.stream(),
                            (name, value) -> name + "=" + FileFault.quote(value))
                    .collect(Collectors.joining(", "));
            throw new InputException(
                    Code.FILE_OVER_LIMIT,
                    "the row with %s has %s MiB, which a heap of %s MiB cannot spare; give the worker %s times the row's size"
                            .formatted(key, Long.parseLong(row.getLast()) >> 20, heapBytes >> 20, HEAP_PER_ROW));
        }
    }

    /** The sink gets each row once, even if the statement has to be repeated. */
    RowChecksum find(
            DatabaseTable table, String condition, List<Dialect.ComputedField> computed, Dialect.RecordSink sink)
            throws InputException, FileFault {
        RowChecksum checksum = RowChecksum.of(table);
        // One key may have most of the table's rows.
        Duration timeout = table.keysRepeat() ? COUNT_TIMEOUT : limits.statementTimeout();
        return locked(new RowSelection(table, null), timeout, sql -> {
            checksum.rewind();
            dialect.fetch(sql, table, condition, computed, row -> {
                if (checksum.add(row)) {
                    sink.accept(row);
                }
            });
            checksum.requireAllAgain();
            return checksum;
        });
    }

    @Override
    public void close() {
        server.close();
    }

    private <T, E extends Exception> T locked(DatabaseTable table, Step<T, E> step) throws InputException, E {
        return locked(new RowSelection(table, null), limits.statementTimeout(), step);
    }

    /** The lock comes before the step's snapshot, to which a table that was rewritten meanwhile would look empty. */
    private <T, E extends Exception> T locked(RowSelection selection, Duration timeout, Step<T, E> step)
            throws InputException, E {
        return transaction(timeout, sql -> {
            if (!dialect.lock(sql, selection.table()).equals(selection.table())) {
                throw new InputException(
                        Code.FILE_CHANGED,
                        "the definition of " + selection.table().label() + " has changed since it was inspected");
            }
            if (expectedOrigin == null) {
                return step.run(sql);
            }
            List<String> origin = dialect.origin(sql, selection.table());
            if (!expectedOrigin.equals(String.join(" ", origin))) {
                Refusal moved = selection.table().moved();
                throw new InputException(moved.code(), moved.reason());
            }
            return step.run(sql.requiring(dialect.isServer(origin.getFirst())));
        });
    }

    /** The wait comes before any lock, which could hold up the very replay. */
    private <T, E extends Exception> T transaction(Duration timeout, Step<T, E> step) throws InputException, E {
        return server.transaction(timeout, sql -> step.run(awaitsReplay ? afterReplay(sql) : sql));
    }

    private Sql afterReplay(Sql sql) throws SQLException, InputException {
        if (replay == null) {
            replay = StandbyReplay.untilNow(sql);
        }
        if (!replay.isDoneWithin(limits.lockTimeout(), sql)) {
            throw new InputException(
                    Code.STORE_UNAVAILABLE,
                    url.place() + ": the server is a standby, and has replayed no commit of the last "
                            + limits.lockTimeout().toSeconds()
                            + " s, so it may lack some writes. Let it catch up, or name the primary."
                            + " If that is idle, keep psql running there with: SELECT txid_current() \\watch 1");
        }
        return sql.requiring(PostgresDialect.required(replay.condition()));
    }
}
