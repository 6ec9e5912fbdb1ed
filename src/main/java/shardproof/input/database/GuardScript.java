package shardproof.input.database;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Sha256;
import shardproof.input.InputException;
import shardproof.job.Engine;

/**
 * Writes a script for psql that removes exactly the rows that were read, and rolls back on any other. The server checks
 * what it removes within the statement that removes it, since no check by a client covers the moment in between. The same
 * content and target give the same script.
 */
public final class GuardScript {
    /** Renaming a schema takes no lock on its tables, so a name can lead to another table from one statement to the next. */
    private static final String IS_LOCKED = "t.tableoid = ANY (guard.members)";

    private static final String RENAMED = "the name has come to mean another table";

    /** A member that is half detached, or attached anew each time, is never locked. */
    private static final int LOCK_ATTEMPTS = 10;

    private final TableContent content;
    private final ScriptTarget target;
    private final DatabaseTable table;
    private final String tableName;
    private final Dialect dialect;
    private final String hazards;
    private final String tree;
    private final String rowHash;

    private GuardScript(TableContent content, ScriptOptions options, ScriptTarget target) {
        this.content = content;
        this.target = target;
        table = content.selection().table();
        tableName = PostgresSql.name(table.schema(), table.name());
        dialect = Dialect.of(table.engine());
        hazards = PostgresSql.STRANGERS + "UNION ALL " + SideEffects.query(options);
        tree = PostgresSql.tree(table.schema(), table.name());
        rowHash = "pg_catalog.sha256(" + SentRow.of(table) + ") AS hash";
    }

    /** {@code target} is null if the table is gone. The script then does nothing, since any table of that name is another. */
    public static String write(TableContent content, ScriptOptions options, @Nullable ScriptTarget target)
            throws InputException {
        requireSupported(content.selection().table().engine());
        if (target == null) {
            return "\\echo shardproof: the table was absent at the release\n";
        }
        var script = new GuardScript(content, options, target);
        return switch (options.action()) {
            case DELETE -> script.deleteSlices();
            case DROP -> script.dropTable();
        };
    }

    static void requireSupported(Engine engine) throws InputException {
        if (engine != Engine.POSTGRESQL) {
            throw new InputException(
                    Code.DATABASE_UNSUPPORTED,
                    "there is no guarded script for MySQL, whose DELETE can remove rows that a check does not see. Move the"
                            + " rows out with EXCHANGE PARTITION, release that table without --sql, and drop it.");
        }
    }

    /** Each slice commits by itself, and one that is already empty is passed over, so the script can be run again. */
    private String deleteSlices() {
        var script = new StringBuilder(header("Deletes"));
        for (int index = 0; index < content.slices().size(); index++) {
            SliceSum slice = content.slices().get(index);
            if (slice.rows() == 0) {
                continue;
            }
            // The lock keeps out new triggers, rules and foreign keys, but not new partitions and inheriting tables.
            String passes = refuseHazards()
                    + "EXIT WHEN pass = 2;\n"
                    + sum("DELETE FROM " + rowsOf(slice) + "\nRETURNING " + rowHash)
                    + require("found_rows = 0 OR " + matches(slice), differs(index));
            script.append(block(lock("ROW EXCLUSIVE", "RowExclusiveLock")
                    + "-- The second pass sees what was attached while the rows were deleted.\nFOR pass IN 1..2 LOOP\n"
                    + passes.indent(2)
                    + "END LOOP;\nRAISE NOTICE 'shardproof: " + sliceName(index) + ": deleted % rows', found_rows;\n"));
        }
        return script.toString();
    }

    /** The table can be read, but not written, while its rows are checked. */
    private String dropTable() {
        var body = new StringBuilder("IF NOT EXISTS (\n"
                + (tree + "SELECT FROM tree").indent(2)
                + ") THEN\n  RAISE NOTICE 'shardproof: the table is absent';\n  RETURN;\nEND IF;\n"
                + lock("SHARE ROW EXCLUSIVE", "ShareRowExclusiveLock")
                + refuseHazards()
                + require("all_locked", "the table keeps gaining partitions, and is left as it was"));
        for (int index = 0; index < content.slices().size(); index++) {
            SliceSum slice = content.slices().get(index);
            if (slice.rows() > 0) {
                // An offset keeps the planner from hashing each row once for every sum.
                body.append(sum("SELECT " + rowHash + "\nFROM " + rowsOf(slice)
                                + (table.keysRepeat() ? " OFFSET 0" : "")))
                        .append(require(matches(slice), differs(index)));
            }
        }
        body.append(statements(PostgresSql.WITHOUT_INDEXES))
                .append(require(
                        "(SELECT pg_catalog.count(*) FROM " + dialect.from(table) + " WHERE " + IS_LOCKED + ") = "
                                + content.rows(),
                        "the table holds rows that were not certified"))
                .append(requireSameName())
                .append(PoliteDrop.statements(table))
                .append(require("NOT EXISTS (SELECT FROM pg_class WHERE oid = guard.locked)", RENAMED))
                .append("RAISE NOTICE 'shardproof: dropped the table';\n");
        return header("Drops a table with") + block(body.toString());
    }

    /** Without autocommit, psql rolls back at its end what the blocks have reported. An explicit transaction is the operator's own. */
    private String header(String verb) {
        return """
                \\encoding UTF8
                -- %s the %s certified rows of %s.
                -- Run it with psql -f. A block that finds any other row changes nothing, and stops the script.
                \\set ON_ERROR_STOP on
                \\if :AUTOCOMMIT
                \\else
                \\set AUTOCOMMIT on
                DO $open$ BEGIN
                %sEND $open$;
                \\endif
                """.formatted(
                        verb,
                        content.rows(),
                        tableName,
                        require(
                                        "pg_catalog.transaction_timestamp() OPERATOR(pg_catalog.=) pg_catalog.statement_timestamp()",
                                        "a transaction is open, so no block would commit. Run psql with -X")
                                .indent(2));
    }

    /** Under a stricter isolation, a check would miss what was committed while the block waited for its lock. */
    private String block(String body) {
        String start = statements(List.of(PostgresSql.searchPath(table.keyColumns())))
                + require(
                        "pg_catalog.current_setting('transaction_isolation') = 'read committed'",
                        "run this script with the isolation level READ COMMITTED")
                + statements(PostgresSql.SETTINGS)
                + require(
                        target.isDatabase(),
                        "this is not the database that the release read"
                                + (target.exact() == null
                                        ? ""
                                        : ", or its server has restarted since, so release again"))
                + "SET LOCAL lock_timeout = '30s';\n";
        return "\nDO $guard$\n<<guard>>\nDECLARE\n  locked pg_catalog.oid;\n  members pg_catalog.oid[];\n  all_locked boolean;\n  hazard pg_catalog.text;\n  found_rows bigint;\n  found_sum pg_catalog.text;\nBEGIN\n"
                + (start + body).indent(2) + "END\n$guard$;\n";
    }

    /** LOCK TABLE lists the partitions before it waits for them, so it misses one that is attached to those meanwhile. */
    private String lock(String mode, String modeInCatalog) {
        String held = "SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND granted AND mode = '"
                + modeInCatalog + "'";
        String attempt = "LOCK TABLE " + tableName + " IN " + mode + " MODE;\n"
                + tree + "SELECT " + named() + ", pg_catalog.array_agg(id) INTO locked, members FROM tree;\n"
                + require("guard.locked IN (" + held + ")", RENAMED)
                + "all_locked := guard.members <@ ARRAY(" + held + ");\nEXIT WHEN all_locked;\n";
        return "FOR attempt IN 1.." + LOCK_ATTEMPTS + " LOOP\n" + attempt.indent(2) + "END LOOP;\n"
                + (target.exact() == null
                        ? ""
                        : require("guard.locked = " + target.exact().tableOid(), RENAMED));
    }

    private String named() {
        return "(" + PostgresSql.oid(table.schema(), table.name()) + ")";
    }

    private String requireSameName() {
        return require(named() + " = guard.locked", RENAMED);
    }

    private String refuseHazards() {
        return requireSameName() + "hazard := (\n" + (tree + hazards + "LIMIT 1);").indent(2)
                + "IF hazard IS NOT NULL THEN\n"
                + "  RAISE EXCEPTION 'shardproof: % could lose or change data that was not certified', hazard\n"
                + "    USING HINT = 'Remove or disable it. Release again with --sql-allow NAME for a publication, slot or event trigger that cannot reach the archive.';\nEND IF;\n";
    }

    private String rowsOf(SliceSum slice) {
        return dialect.from(table) + "\nWHERE " + dialect.where(content.selection(), slice.slice()) + "\n  AND "
                + IS_LOCKED;
    }

    /** The same as the table's {@link RowChecksum}. */
    private String sum(String hashes) {
        String checksum = table.keysRepeat()
                ? SummedChecksum.SQL
                : "pg_catalog.sha256(pg_catalog.string_agg(hash, ''::bytea ORDER BY hash))";
        return "WITH hashes AS (\n" + (hashes + ")").indent(2)
                + "SELECT pg_catalog.count(*),\n"
                + "  pg_catalog.encode(" + checksum + ", 'hex')\n"
                + "INTO found_rows, found_sum FROM hashes;\n";
    }

    private static String matches(SliceSum slice) {
        checkArgument(Sha256.isHex(slice.sha256()), "not a checksum");
        return "(found_rows = " + slice.rows() + " AND found_sum = '" + slice.sha256() + "')";
    }

    private String differs(int index) {
        return sliceName(index) + " holds other rows than the certified ones, and is left as it was";
    }

    private String sliceName(int index) {
        return "slice " + (index + 1) + " of " + content.slices().size();
    }

    private static String require(String condition, String failure) {
        return "IF (" + condition + ") IS NOT TRUE THEN\n  RAISE EXCEPTION 'shardproof: " + failure + "';\nEND IF;\n";
    }

    private static String statements(List<String> statements) {
        return statements.stream().collect(joining(";\n", "", ";\n"));
    }
}
