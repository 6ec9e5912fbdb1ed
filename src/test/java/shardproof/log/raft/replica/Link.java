package shardproof.log.raft.replica;

import com.google.common.util.concurrent.AtomicLongMap;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** The connections that one node opens to another, over loopback. A frozen link holds its bytes, as a partition does. */
final class Link implements AutoCloseable {
    private static final int LARGE_BYTES = 8 << 10;

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final Set<Socket> forgotten = ConcurrentHashMap.newKeySet();

    /** The bytes that each caller has been sent. */
    private final AtomicLongMap<Socket> answered = AtomicLongMap.create();

    private final AtomicBoolean stalling = new AtomicBoolean();
    private volatile InetSocketAddress target;
    private volatile boolean frozen;
    private volatile Duration delay = Duration.ZERO;
    private volatile RateLimiter bandwidth;
    private volatile long allowance = Long.MAX_VALUE;

    Link() throws IOException {
        Thread.startVirtualThread(this::accept);
    }

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    /** Null while the node is down. */
    void aim(InetSocketAddress target) {
        this.target = target;
    }

    void freeze(boolean frozen) {
        this.frozen = frozen;
    }

    /** That one connection carries nothing more, and stays open. */
    void stallNextLargeTransfer() {
        stalling.set(true);
    }

    /** The present connections carry nothing more and stay open, except the one that gets the most bytes back. */
    void forgetAllButTheMostAnswered() {
        answered.clear();
        TestCluster.sleep(3000);
        Socket spared = Collections.max(sockets, Comparator.comparingLong(answered::get));
        sockets.stream().filter(socket -> !socket.equals(spared)).forEach(forgotten::add);
    }

    /** Each connection holds its bytes once it has carried that many under the allowance, until that is raised. */
    void allow(long bytes) {
        allowance = bytes;
    }

    void delay(Duration each) {
        delay = each;
    }

    void limit(long bytesPerSecond) {
        bandwidth = RateLimiter.create((double) bytesPerSecond);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        frozen = false;
        allowance = Long.MAX_VALUE;
        reset();
    }

    void reset() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void accept() {
        try {
            while (true) {
                Socket from = listener.accept();
                Thread.startVirtualThread(() -> forward(from));
            }
        } catch (IOException closed) {
            // The link's life is over.
        }
    }

    private void forward(Socket from) {
        sockets.add(from);
        try (from;
                var to = new Socket()) {
            InetSocketAddress aimed = target;
            if (aimed != null) {
                to.connect(aimed);
                Thread.startVirtualThread(() -> pump(to, from));
                pump(from, to);
            }
        } catch (IOException refused) {
            // The caller sees its connection end, as it would without the link.
        } finally {
            sockets.remove(from);
        }
    }

    private void pump(Socket from, Socket to) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            byte[] buffer = new byte[1 << 16];
            long carried = 0;
            for (int bytes; (bytes = from.getInputStream().read(buffer)) > 0; ) {
                if (forgotten.contains(from)
                        || forgotten.contains(to)
                        || (bytes > LARGE_BYTES && stalling.getAndSet(false))) {
                    from.getInputStream().transferTo(OutputStream.nullOutputStream());
                    return;
                }
                if (delay.isPositive()) {
                    Thread.sleep(delay);
                    // What came meanwhile is not delayed twice.
                    bytes += from.getInputStream()
                            .read(buffer, bytes, Math.min(from.getInputStream().available(), buffer.length - bytes));
                }
                carried += allowance == Long.MAX_VALUE ? 0 : bytes;
                while (frozen || carried > allowance) {
                    Thread.sleep(10);
                }
                if (bandwidth != null) {
                    bandwidth.acquire(bytes);
                }
                to.getOutputStream().write(buffer, 0, bytes);
                if (sockets.contains(to)) {
                    answered.addAndGet(to, bytes);
                }
            }
        } catch (IOException | InterruptedException ended) {
            // Closing both ends passes it on.
        }
    }
}
