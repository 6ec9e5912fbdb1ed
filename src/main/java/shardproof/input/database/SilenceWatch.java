package shardproof.input.database;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Ends a connection that has fallen silent. A count rightly sends nothing for hours, and a proxy answers TCP's keep-alive for
 * a server that is gone. So only the server itself can say, on another connection, whether it is still working.
 */
public final class SilenceWatch {
    private static final ScopedValue<SilenceWatch> OPENING = ScopedValue.newInstance();
    private static final Duration CHECK = Duration.ofMillis(100);

    private final Duration limit;
    private final BooleanSupplier isWorking;
    private @Nullable Socket socket;
    private volatile @Nullable Long waitingSinceNanos;
    private volatile boolean gaveUp;

    /** The drivers take a factory only by its class's name. */
    public static final class Sockets extends SocketFactory {
        @Override
        public Socket createSocket() {
            return OPENING.isBound() ? OPENING.get().newSocket() : new Socket();
        }

        @Override
        public Socket createSocket(String host, int port) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(String host, int port, InetAddress local, int localPort) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(InetAddress host, int port) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
            throw new UnsupportedOperationException();
        }
    }

    /** @param isWorking asks the server, from half the limit on */
    SilenceWatch(Duration limit, BooleanSupplier isWorking) {
        this.limit = limit;
        this.isWorking = isWorking;
    }

    /** Watches the connection that a driver opens with {@link Sockets}, until it is closed. */
    Connection open(ScopedValue.CallableOp<Connection, SQLException> connect) throws SQLException {
        Connection connection = ScopedValue.where(OPENING, this).call(connect);
        Socket watched = Objects.requireNonNull(socket);
        Thread.ofPlatform().daemon().name("connection-silence").start(() -> watch(watched));
        return connection;
    }

    boolean gaveUp() {
        return gaveUp;
    }

    private void watch(Socket watched) {
        long workingAtNanos = System.nanoTime();
        try (watched) {
            while (!watched.isClosed() && !gaveUp) {
                if (silenceNanos(workingAtNanos) < limit.toNanos() / 2) {
                    Uninterruptibles.sleepUninterruptibly(CHECK);
                } else if (isWorking.getAsBoolean()) {
                    workingAtNanos = System.nanoTime();
                } else if (silenceNanos(workingAtNanos) < limit.toNanos()) {
                    Uninterruptibles.sleepUninterruptibly(limit.dividedBy(20));
                } else {
                    gaveUp = true;
                }
            }
        } catch (IOException _) {
            // The socket is broken already.
        }
    }

    private long silenceNanos(long workingAtNanos) {
        Long since = waitingSinceNanos;
        long now = System.nanoTime();
        return since == null ? 0 : Math.min(now - since, now - workingAtNanos);
    }

    private Socket newSocket() {
        socket = new Socket() {
            @Override
            public InputStream getInputStream() throws IOException {
                return new TimedInput(super.getInputStream());
            }
        };
        return socket;
    }

    /** Only time inside a read is silence, so a reader that is slow itself loses nothing. The drivers read only in blocks. */
    private final class TimedInput extends FilterInputStream {
        TimedInput(InputStream source) {
            super(source);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            waitingSinceNanos = System.nanoTime();
            try {
                return in.read(bytes, offset, length);
            } finally {
                waitingSinceNanos = null;
            }
        }
    }
}
