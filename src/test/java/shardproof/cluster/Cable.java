package shardproof.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback port that passes bytes to another, until it goes silent as a paused machine does. */
final class Cable implements Closeable {
    private final ServerSocket entrance = new ServerSocket(0, 512, InetAddress.getLoopbackAddress());
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private final AtomicInteger connections = new AtomicInteger();
    private volatile boolean silent;
    private volatile long mostBytes = Long.MAX_VALUE;

    Cable(int targetPort) throws IOException {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket near = entrance.accept();
                    var far = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                    connections.incrementAndGet();
                    Thread.startVirtualThread(() -> pump(near, far));
                    Thread.startVirtualThread(() -> pump(far, near));
                }
            } catch (IOException closed) {
                // The test is over.
            }
        });
    }

    String url() {
        return "https://127.0.0.1:" + entrance.getLocalPort();
    }

    int connections() {
        return connections.get();
    }

    void silence() {
        silent = true;
    }

    /** A connection that carries more than this one way is forgotten, as by a firewall. The others go on. */
    void silenceEachConnectionAfter(long bytes) {
        mostBytes = bytes;
    }

    private void pump(Socket from, Socket to) {
        sockets.add(from);
        byte[] buffer = new byte[1 << 16];
        try {
            to.setTcpNoDelay(true);
            long carried = 0;
            for (int length; (length = from.getInputStream().read(buffer)) >= 0 && !silent; ) {
                carried += length;
                if (carried > mostBytes) {
                    return;
                }
                to.getOutputStream().write(buffer, 0, length);
            }
            if (!silent) {
                to.close();
            }
        } catch (IOException closed) {
            // The other direction has ended the connection.
        }
    }

    @Override
    public void close() throws IOException {
        entrance.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
