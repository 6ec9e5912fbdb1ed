package shardproof.cluster.http;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Notices that the JDK's server has stopped handing out exchanges. If an {@code accept} fails, as for want of file
 * descriptors, its dispatcher can be left with a cancelled key on which it then fails in every turn, without a word.
 */
final class DispatcherWatchdog {
    private static final int IDLE_TICKS = 3;
    private static final int UNANSWERED_PROBES = 10;
    private static final int CONNECT_MILLIS = 1000;

    private final AtomicBoolean dispatched = new AtomicBoolean();
    private int idleTicks;
    private int probes;

    void dispatched() {
        dispatched.set(true);
    }

    /** Returns whether the server is stuck. Time is counted in calls, so a node that was paused blames nobody. */
    boolean tick(InetSocketAddress server) {
        if (dispatched.getAndSet(false)) {
            idleTicks = 0;
            probes = 0;
        } else if (probes == UNANSWERED_PROBES) {
            probes = 0;
            return true;
        } else if (++idleTicks >= IDLE_TICKS && probe(server)) {
            probes++;
        }
        return false;
    }

    /** A connection that ends at once is an exchange too. Returns false if this process could not even try. */
    private static boolean probe(InetSocketAddress server) {
        InetAddress host =
                server.getAddress().isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : server.getAddress();
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(host, server.getPort()), CONNECT_MILLIS);
            return true;
        } catch (IOException e) {
            return e instanceof ConnectException || e instanceof SocketTimeoutException;
        }
    }
}
