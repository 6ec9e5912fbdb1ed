package shardproof.input.database;

/**
 * The part of a {@link GuardScript} that drops the table once its rows are checked. A DROP needs further tables, which the
 * application locks in another order. So it never waits for the application for long enough to be part of a deadlock.
 */
final class PoliteDrop {
    /**
     * After the tree: the tables with a foreign key to a table of which it is a partition. Such a partition can be dropped only once it
     * is detached, which the server refuses while any row refers to it.
     */
    static final String REFERRING = "SELECT part.conrelid FROM pg_constraint part JOIN tree ON part.confrelid = id"
            + " JOIN pg_constraint whole ON whole.oid = part.conparentid"
            + " WHERE part.contype = 'f' AND whole.confrelid NOT IN (TABLE tree)";

    /** After the tree: its members, its parent and default partition, and the tables at the other end of foreign keys. */
    private static final String NEEDED = """
            , parent (id) AS (SELECT inhparent FROM pg_inherits WHERE inhrelid = guard.locked)
            , referred (id) AS (SELECT confrelid FROM pg_constraint JOIN tree ON conrelid = id WHERE contype = 'f' AND conparentid = 0)
            , referring (id) AS (%s)
            , needed (id) AS (
              TABLE tree UNION TABLE parent UNION TABLE referred
              UNION SELECT partdefid FROM pg_partitioned_table JOIN parent ON partrelid = id WHERE partdefid <> 0
              UNION SELECT relid::oid FROM referred, pg_partition_tree(id)
              UNION TABLE referring UNION SELECT relid::oid FROM referring, pg_partition_tree(id))
            """.formatted(REFERRING);

    /** Sessions that hold a needed table and wait for this one, directly or behind others. */
    private static final String WAITING = """
            , behind (pid) AS (
              SELECT pg_backend_pid()
              UNION SELECT l.pid FROM pg_locks l, behind b WHERE NOT granted AND b.pid = ANY (pg_blocking_pids(l.pid)))
            SELECT FROM pg_locks JOIN behind USING (pid) WHERE granted AND pid <> pg_backend_pid() AND relation IN (TABLE needed)
            """;

    /** Those that the user may lock, whether that is all of them, and the statement that detaches the table if one must. */
    private static final String LOCKABLE = """
            SELECT string_agg('ONLY ' || id::regclass, ', ' ORDER BY id IN (TABLE tree)) FILTER (WHERE may), bool_and(may),
              (SELECT 'ALTER TABLE ' || id::regclass || ' DETACH PARTITION ' || guard.locked::regclass
               FROM parent WHERE EXISTS (TABLE referring))
            INTO tables, all_tables, detaching FROM needed, has_table_privilege(id, 'UPDATE, DELETE, TRUNCATE') AS may
            """;

    private PoliteDrop() {}

    static String statements(DatabaseTable table) {
        String needed = PostgresSql.tree(table.schema(), table.name()) + NEEDED;
        return """
            DECLARE
              deadlock_ms bigint := (SELECT setting FROM pg_settings WHERE name = 'deadlock_timeout');
              brief pg_catalog.text := LEAST(deadlock_ms / 4 + 1, 250);
              patient pg_catalog.text := LEAST(deadlock_ms + 500, 30000);
              tables pg_catalog.text;
              all_tables boolean;
              detaching pg_catalog.text;
            BEGIN
            %s;
              PERFORM pg_catalog.set_config('lock_timeout', brief, true);
              FOR attempt IN 1..61 LOOP
                IF attempt > 60 OR EXISTS (
            %s
                ) THEN
                  RAISE EXCEPTION 'shardproof: the table is in use, and is left as it was'
                    USING HINT = 'Run the script again. If the table is a partition, first run ALTER TABLE parent DETACH PARTITION name CONCURRENTLY.'
                      || ' An autovacuum yields only to a user with UPDATE on the parent, its default partition and the referenced tables.';
                END IF;
                BEGIN
                  -- An autovacuum yields only after deadlock_timeout. Neither long wait is for a lock that a query could hold.
                  IF attempt %% 10 = 2 AND tables IS NOT NULL THEN
                    PERFORM pg_catalog.set_config('lock_timeout', patient, true);
                    EXECUTE 'LOCK TABLE ' || tables || ' IN SHARE UPDATE EXCLUSIVE MODE';
                    PERFORM pg_catalog.set_config('lock_timeout', brief, true);
                    IF all_tables THEN
                      EXECUTE 'LOCK TABLE ' || tables;
                      PERFORM pg_catalog.set_config('lock_timeout', patient, true);
                    END IF;
                  END IF;
                  IF detaching IS NOT NULL THEN
                    EXECUTE detaching;
                  END IF;
                  DROP TABLE %s;
                  EXIT;
                EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
                  PERFORM pg_catalog.pg_sleep(0.25);
                WHEN dependent_objects_still_exist THEN
                  GET STACKED DIAGNOSTICS hazard = PG_EXCEPTION_DETAIL;
                  RAISE EXCEPTION 'shardproof: the table is left as it was, since %%', hazard
                    USING HINT = 'Remove that first, and run the script again. Never drop the table by hand, which checks no row.';
                END;
              END LOOP;
            END;
            """.formatted(
                        (needed + LOCKABLE).indent(2).stripTrailing(),
                        (needed + WAITING).indent(6).stripTrailing(),
                        PostgresSql.name(table.schema(), table.name()));
    }
}
