package shardproof.input.database;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static shardproof.input.database.OnDatabase.inBackground;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;

/** A proxy before a server on loopback, which can change what it passes on in either direction. */
final class Relay implements AutoCloseable {
    private final ServerSocket address = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
    private final List<Socket> opened = new CopyOnWriteArrayList<>();
    private final BiFunction<Integer, String, String> change;

    /** @param change takes the connection's number, from 0, and some bytes as characters */
    Relay(int serverPort, BiFunction<Integer, String, String> change) throws IOException {
        this(_ -> serverPort, change);
    }

    /** @param serverPort by the connection's number */
    Relay(IntUnaryOperator serverPort, BiFunction<Integer, String, String> change) throws IOException {
        this.change = change;
        var _ = inBackground(() -> serve(serverPort));
    }

    /** Gives each connection to the first of those servers that have the fewest. */
    static Relay toLeastBusy(Integer... ports) throws IOException {
        var relay = new AtomicReference<Relay>();
        relay.set(new Relay(
                _ -> Collections.min(List.of(ports), Comparator.comparingLong(relay.get()::connectionsTo)),
                (_, bytes) -> bytes));
        return relay.get();
    }

    private long connectionsTo(int serverPort) {
        return opened.stream()
                .filter(each -> !each.isClosed() && each.getPort() == serverPort)
                .count();
    }

    int port() {
        return address.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        address.close();
    }

    private Void serve(IntUnaryOperator serverPort) throws IOException {
        for (int next = 0; ; next++) {
            int number = next;
            Socket client = address.accept();
            var serving = new Socket(InetAddress.getLoopbackAddress(), serverPort.applyAsInt(number));
            opened.add(serving);
            var _ = inBackground(() -> pass(client, serving, number));
            var _ = inBackground(() -> pass(serving, client, number));
        }
    }

    private Void pass(Socket from, Socket to, int number) throws IOException {
        try (from;
                to) {
            byte[] bytes = new byte[1 << 16];
            for (int length; (length = from.getInputStream().read(bytes)) >= 0; ) {
                to.getOutputStream()
                        .write(change.apply(number, new String(bytes, 0, length, ISO_8859_1))
                                .getBytes(ISO_8859_1));
            }
            return null;
        }
    }
}
