package shardproof.input.database;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import java.util.List;
import shardproof.common.Code;
import shardproof.common.Sha256;
import shardproof.input.InputException;
import shardproof.job.Engine;

/**
 * Writes a script for psql that removes exactly the rows that were read, and rolls back on any other. The server checks
 * what it removes within the statement that removes it, since no check by a client covers the moment in between. The same
 * content gives the same script.
 */
public final class GuardScript {
    private static final String DELETE_HAZARDS = """
            UNION ALL SELECT 'the foreign key ' || conname FROM pg_constraint JOIN tree ON confrelid = id
            WHERE contype = 'f' AND confdeltype NOT IN ('a', 'r')
            UNION ALL SELECT 'the trigger ' || tgname FROM pg_trigger JOIN tree ON tgrelid = id
            WHERE tgtype & 8 <> 0 AND tgenabled <> 'D'
              AND NOT EXISTS (SELECT FROM pg_constraint WHERE oid = tgconstraint AND contype = 'f')
            UNION ALL SELECT 'the rule ' || rulename FROM pg_rewrite JOIN tree ON ev_class = id
            WHERE ev_type = '4' AND ev_enabled <> 'D'
            """;

    private static final String ROW_HASH = "pg_catalog.sha256(pg_catalog.record_send(t.*)) AS hash";

    private final TableContent content;
    private final DatabaseTable table;
    private final String tableName;
    private final Dialect dialect;
    private final String hazards;

    private GuardScript(TableContent content, ScriptOptions options) {
        this.content = content;
        table = content.selection().table();
        tableName = PostgresSql.name(table.schema(), table.name());
        dialect = Dialect.of(table.engine());
        hazards = PostgresSql.STRANGERS + "UNION ALL " + SideEffects.query(options);
    }

    public static String write(TableContent content, ScriptOptions options) throws InputException {
        requireSupported(content.selection().table().engine());
        var script = new GuardScript(content, options);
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
            String passes = refuse(hazards + DELETE_HAZARDS)
                    + "EXIT WHEN pass = 2;\n"
                    + sum("DELETE FROM " + rowsOf(slice) + "\nRETURNING " + ROW_HASH)
                    + require("found_rows = 0 OR " + matches(slice), differs(index));
            script.append(block(lock("ROW EXCLUSIVE")
                    + "-- The second pass sees what was attached while the rows were deleted.\nFOR pass IN 1..2 LOOP\n"
                    + passes.indent(2)
                    + "END LOOP;\nRAISE NOTICE 'shardproof: " + sliceName(index) + ": deleted % rows', found_rows;\n"));
        }
        return script.toString();
    }

    private String dropTable() {
        var body = new StringBuilder("IF NOT EXISTS (\n"
                + (PostgresSql.tree(table.schema(), table.name()) + "SELECT FROM tree").indent(2)
                + ") THEN\n  RAISE NOTICE 'shardproof: the table is absent';\n  RETURN;\nEND IF;\n"
                + lock("ACCESS EXCLUSIVE")
                + refuse(hazards));
        for (int index = 0; index < content.slices().size(); index++) {
            SliceSum slice = content.slices().get(index);
            if (slice.rows() > 0) {
                body.append(sum("SELECT " + ROW_HASH + "\nFROM " + rowsOf(slice)))
                        .append(require(matches(slice), differs(index)));
            }
        }
        body.append(statements(PostgresSql.WITHOUT_INDEXES))
                .append(require(
                        "(SELECT pg_catalog.count(*) FROM " + tableName + ") = " + content.rows(),
                        "the table holds rows that were not certified"))
                .append("DROP TABLE " + tableName + ";\nRAISE NOTICE 'shardproof: dropped the table';\n");
        return header("Drops a table with") + block(body.toString());
    }

    private String header(String verb) {
        return """
                -- %s the %s certified rows of %s.
                -- Run it with psql -f. A block that finds any other row changes nothing, and stops the script.
                \\set ON_ERROR_STOP on
                """.formatted(verb, content.rows(), tableName);
    }

    /** Under a stricter isolation, a check would miss what was committed while the block waited for its lock. */
    private String block(String body) {
        String start = statements(List.of(PostgresSql.searchPath(table.keyColumns())))
                + require(
                        "pg_catalog.current_setting('transaction_isolation') = 'read committed'",
                        "run this script with the isolation level READ COMMITTED")
                + statements(PostgresSql.SETTINGS)
                + "SET LOCAL lock_timeout = '30s';\n";
        return "\nDO $guard$\nDECLARE\n  hazard pg_catalog.text;\n  found_rows bigint;\n  found_sum pg_catalog.text;\nBEGIN\n"
                + (start + body).indent(2) + "END\n$guard$;\n";
    }

    private String lock(String mode) {
        return "LOCK TABLE " + tableName + " IN " + mode + " MODE;\n";
    }

    private String refuse(String reasons) {
        return "hazard := (\n" + (PostgresSql.tree(table.schema(), table.name()) + reasons + "LIMIT 1);").indent(2)
                + "IF hazard IS NOT NULL THEN\n"
                + "  RAISE EXCEPTION 'shardproof: % could lose or change data that was not certified', hazard\n"
                + "    USING HINT = 'Remove or disable it. Release again with --sql-allow NAME for a publication, slot or event trigger that cannot reach the archive.';\nEND IF;\n";
    }

    private String rowsOf(SliceSum slice) {
        return dialect.from(table) + "\nWHERE " + dialect.where(content.selection(), slice.slice());
    }

    /** The same as {@link SliceChecksum}. */
    private static String sum(String hashes) {
        return "WITH hashes AS (\n" + (hashes + ")").indent(2)
                + "SELECT pg_catalog.count(*),\n"
                + "  pg_catalog.encode(pg_catalog.sha256(pg_catalog.string_agg(hash, ''::bytea ORDER BY hash)), 'hex')\n"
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
