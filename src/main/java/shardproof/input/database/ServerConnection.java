package shardproof.input.database;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.format.FileFault;
import shardproof.input.InputException;
import shardproof.job.DatabaseUrl;

/** One connection to a server, which is opened when it is needed and dropped after any failure. One thread uses it at a time. */
final class ServerConnection {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration LEASE_CHECK = Duration.ofMillis(100);
    private static final int MAX_PROBES = 8;
    private static final int PATIENCE_GROWTH = 8;
    private static final int MAX_MESSAGE_CHARACTERS = 300;

    private final DatabaseUrl url;
    private final Map<String, String> environment;
    private final ReadLimits limits;
    private final Dialect dialect;
    private @Nullable ConnectionLease lease;
    private @Nullable Connection connection;
    private @Nullable SilenceWatch watch;
    private volatile List<String> session = List.of();
    private volatile boolean probeTimedOut;
    private volatile long patientUntilNanos;
    private boolean hasPassword;

    interface Step<T, E extends Exception> {
        T run(Sql sql) throws SQLException, InputException, E;
    }

    ServerConnection(DatabaseUrl url, Map<String, String> environment, ReadLimits limits) {
        this.url = url;
        this.environment = Map.copyOf(environment);
        this.limits = limits;
        dialect = Dialect.of(url.engine());
    }

    void under(ConnectionLease granted) {
        lease = granted;
    }

    void close() {
        disconnect(false);
    }

    /**
     * A full pool leaves the question after a long statement unanswered, just like a server that hangs. Hanging up frees
     * a place in the pool, so a new transaction tells the two apart. The step then runs again, and is given much longer.
     */
    <T, E extends Exception> T transaction(Duration timeout, Step<T, E> step) throws InputException, E {
        for (long patienceNanos = 0; ; ) {
            boolean repeat = patienceNanos > 0;
            long beganNanos = System.nanoTime();
            patientUntilNanos = beganNanos + patienceNanos;
            try {
                return attempt(repeat ? CONNECT_TIMEOUT : timeout.plus(CONNECT_TIMEOUT), timeout, step);
            } catch (SQLException e) {
                boolean silent = (watch != null && watch.gaveUp()) || (repeat && session.isEmpty() && isTimeout(e));
                if (!silent || !probeTimedOut || session.isEmpty()) {
                    throw silent ? silence() : refusal(e);
                }
                patienceNanos = PATIENCE_GROWTH * (System.nanoTime() - beganNanos);
            }
        }
    }

    private <T, E extends Exception> T attempt(Duration toBegin, Duration timeout, Step<T, E> step)
            throws SQLException, InputException, E {
        boolean finished = false;
        session = List.of();
        try {
            var sql = new Sql(connect());
            limitWaits(sql.connection(), toBegin);
            dialect.begin(sql, limits.lockTimeout(), timeout);
            if (lease != null) {
                dialect.limitSilence(sql, limits.readerSilence());
            }
            // Behind a pooler, each transaction may have another.
            session = dialect.session(sql);
            // The server's own timeout comes first, unless the server has stopped answering.
            limitWaits(sql.connection(), timeout.plus(CONNECT_TIMEOUT));
            T result = step.run(sql);
            // A driver can take a result that the lease's end has cut short for a whole one.
            requireLease();
            finished = commit(sql);
            return result;
        } finally {
            if (!finished) {
                disconnect(true);
                requireLease();
            }
        }
    }

    private static void limitWaits(Connection open, Duration limit) throws SQLException {
        open.setNetworkTimeout(Runnable::run, Math.toIntExact(limit.toMillis()));
    }

    private static boolean isTimeout(SQLException failure) {
        return Throwables.getCausalChain(failure).stream().anyMatch(SocketTimeoutException.class::isInstance);
    }

    /** The server may have dropped a reader that was still taking a whole result from its buffers. That result counts. */
    private static boolean commit(Sql sql) {
        try {
            sql.execute("COMMIT");
            return true;
        } catch (SQLException _) {
            return false;
        }
    }

    /**
     * A server that turns the question away, as at a limit on connections, may well be working. If another server of the
     * address answers, its connection stays open during the next question, since a balancer may choose the least busy one.
     */
    private boolean isWorking(List<String> asked, String password, int probes) {
        if (asked.isEmpty() || probes == 0) {
            return false;
        }
        Duration timeout = limits.serverSilence().dividedBy(3);
        probeTimedOut = false;
        try (Connection probe = dialect.connect(url, password, timeout)) {
            limitWaits(probe, timeout);
            var sql = new Sql(probe);
            return dialect.session(sql).getLast().equals(asked.getLast())
                    ? dialect.isWorking(sql, asked)
                    : isWorking(asked, password, probes - 1);
        } catch (SQLException e) {
            if (isTimeout(e)) {
                probeTimedOut = true;
                return System.nanoTime() - patientUntilNanos < 0;
            }
            // A later question may be turned away only because of the earlier ones.
            return probes == MAX_PROBES
                    && (e.getErrorCode() > 0 || !String.valueOf(e.getSQLState()).startsWith("08"));
        }
    }

    private Connection connect() throws SQLException, InputException {
        requireLease();
        if (connection == null) {
            String password = PasswordFile.find(url, environment);
            hasPassword = password != null;
            // Given none at all, a driver would look in places of its own.
            String given = Objects.requireNonNullElse(password, "");
            watch = new SilenceWatch(limits.serverSilence(), () -> isWorking(session, given, MAX_PROBES));
            connection = watch.open(() -> dialect.connect(url, given, CONNECT_TIMEOUT));
            if (lease != null) {
                abortAtEndOf(lease, connection);
            }
        }
        return connection;
    }

    private void requireLease() {
        if (lease != null) {
            lease.require();
        }
    }

    private static void abortAtEndOf(ConnectionLease lease, Connection open) {
        Thread.ofPlatform().daemon().name("connection-lease").start(() -> {
            try {
                while (!open.isClosed() && lease.holds()) {
                    Uninterruptibles.sleepUninterruptibly(LEASE_CHECK);
                }
                if (!open.isClosed()) {
                    open.abort(Runnable::run);
                }
            } catch (SQLException _) {
                // The connection is broken already.
            }
        });
    }

    /** An orderly close in the middle of a result would first read all the rest of it. */
    private void disconnect(boolean abruptly) {
        try (Connection open = connection) {
            if (open != null && abruptly) {
                open.abort(Runnable::run);
            }
        } catch (SQLException _) {
            // The connection has written nothing, so nothing is lost with it.
        } finally {
            connection = null;
        }
    }

    private InputException silence() {
        return new InputException(
                Code.STORE_UNAVAILABLE,
                url.place() + ": the connection has been silent for "
                        + limits.serverSilence().toSeconds()
                        + " s, and the server is not seen to work on its statement. If a pooler stands between, it must have room for the job's connections");
    }

    /** It has no cause attached, and quotes no message about a value, since the ledger's readers may not see rows. */
    private InputException refusal(SQLException failure) {
        Code code = dialect.classify(failure, hasPassword);
        String said = String.valueOf(failure.getMessage())
                .lines()
                .findFirst()
                .orElse("")
                .replaceAll("\\p{C}", "?");
        String cause = switch (code) {
            case VALUE_INVALID ->
                "the server cannot send a value or take a bound (SQLSTATE " + failure.getSQLState() + ")";
            case TRY_AGAIN ->
                "the statements of one transaction went to different servers. Name the server itself, or turn off its pooler's load balancing for this user";
            default -> said.substring(0, Math.min(said.length(), MAX_MESSAGE_CHARACTERS));
        };
        String advice = code == Code.CREDENTIALS
                ? " (" + FileFault.quote(url.user()) + " needs SELECT on the whole table, and its password in the file"
                        + " that " + url.engine().passwordVariable + " names)"
                : "";
        // Only a fault within the database has a path. It says nothing of the server's other tables.
        return new InputException(new Refusal(
                code, url.place() + ": " + cause + advice, dialect.isLockTimeout(failure) ? url.place() : null));
    }
}
