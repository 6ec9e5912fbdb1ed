package shardproof.input.database;

import static shardproof.input.database.PostgresSql.literal;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * Whether a PostgreSQL standby has all that its primary had committed at some moment. A standby does not know what it has yet
 * to receive. But it replays commits in their order, so one that was made after that moment brings all earlier ones.
 *
 * @param condition holds on a primary too
 */
record StandbyReplay(String condition) {
    private static final Duration CHECK = Duration.ofMillis(50);

    /** A commit bears the primary's time. In case that is ahead, the standby must also move on, past all that it has received. */
    static StandbyReplay untilNow(Sql sql) throws SQLException {
        List<String> now = sql.rows("""
                SELECT GREATEST(pg_catalog.clock_timestamp(), pg_catalog.pg_last_xact_replay_timestamp())::pg_catalog.text,
                  COALESCE(pg_catalog.pg_last_wal_receive_lsn(), '0/0')
                """).getFirst();
        return new StandbyReplay("""
                (NOT pg_catalog.pg_is_in_recovery() OR pg_catalog.pg_last_xact_replay_timestamp() OPERATOR(pg_catalog.>) %s
                  AND pg_catalog.pg_last_wal_replay_lsn() OPERATOR(pg_catalog.>=) %s)
                """.formatted(literal(now.getFirst()), literal(now.getLast())));
    }

    boolean isDoneWithin(Duration limit, Sql sql) throws SQLException {
        Stopwatch waited = Stopwatch.createStarted();
        while (sql.rows("SELECT 1 WHERE " + condition).isEmpty()) {
            if (waited.elapsed().compareTo(limit) > 0) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(CHECK);
        }
        return true;
    }
}
