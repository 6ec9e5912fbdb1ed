package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.ResourceLeakDetector;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import org.jspecify.annotations.Nullable;
import shardproof.store.s3.HttpTransport.Call;
import shardproof.store.s3.HttpTransport.Response;
import shardproof.store.s3.HttpTransport.Sink;

/** A trial of the least that HTTP over BoringSSL can cost. It has no deadlines, and needs a Content-Length. */
final class SocketConnection {
    private static final Deque<Buffers> SPARE = new ConcurrentLinkedDeque<>();

    static {
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }

    private final SocketChannel channel;
    private final SSLEngine engine;
    private final ByteBuffer first = ByteBuffer.allocateDirect(256);

    private static final class Buffers {
        final ByteBuffer wire = ByteBuffer.allocateDirect(Integer.getInteger("x.read", 256) << 10);
        final ByteBuffer plain = ByteBuffer.allocateDirect(32 << 10);
        final byte[] piece = new byte[32 << 10];
    }

    SocketConnection(InetSocketAddress address, String host) throws IOException {
        channel = SocketChannel.open(address);
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        engine = TlsTrust.context().newEngine(PooledByteBufAllocator.DEFAULT, host, address.getPort());
        Buffers buffers = borrow();
        ByteBuffer in = ByteBuffer.allocate(32 << 10);
        engine.beginHandshake();
        for (HandshakeStatus status; (status = engine.getHandshakeStatus()) != HandshakeStatus.NOT_HANDSHAKING; ) {
            switch (status) {
                case NEED_TASK -> engine.getDelegatedTask().run();
                case NEED_WRAP -> write(ByteBuffer.allocate(0), buffers);
                default -> {
                    if (engine.unwrap(in.flip(), buffers.plain.clear()).bytesConsumed() == 0
                            && engine.getHandshakeStatus() == status) {
                        read(in.compact());
                    } else {
                        in.compact();
                    }
                }
            }
        }
        SPARE.push(buffers);
    }

    void close() throws IOException {
        channel.close();
    }

    Response exchange(Call call, @Nullable Sink sink) throws IOException {
        long beganNanos = System.nanoTime();
        StringBuilder text = new StringBuilder(1024).append(call.method()).append(' ').append(call.target());
        text.append(" HTTP/1.1\r\n");
        call.headers().forEach((name, value) -> text.append(name).append(": ").append(value).append("\r\n"));
        Buffers buffers = borrow();
        write(buffers.plain.clear().put(text.append("\r\n").toString().getBytes(ISO_8859_1)).flip(), buffers);
        if (call.body() != null) {
            write(ByteBuffer.wrap(call.body().toArray(ValueLayout.JAVA_BYTE)), buffers);
        }
        // No large buffer is held while the answer is awaited, so that few exist and they stay in the cache.
        SPARE.push(buffers);
        read(first.clear());
        buffers = borrow();
        buffers.wire.clear().put(first.flip()).flip();
        byte[] piece = buffers.piece;
        int count = decrypt(buffers);
        buffers.plain.get(0, piece, 0, count);
        Map<String, String> headers = new HashMap<>();
        int status = Integer.parseInt(new String(piece, 9, 3, ISO_8859_1));
        int at = 0;
        for (int start = 0, colon = -1; ; at++) {
            if (piece[at] == ':' && colon < 0) {
                colon = at;
            } else if (piece[at] == '\n') {
                if (at - start <= 1) {
                    break;
                }
                if (colon >= 0) {
                    headers.put(
                            Ascii.toLowerCase(new String(piece, start, colon - start, ISO_8859_1)),
                            new String(piece, colon + 1, at - colon - 1, ISO_8859_1).strip());
                }
                start = at + 1;
                colon = -1;
            }
        }
        Response head = new Response(status, headers, new byte[0], Duration.ofNanos(System.nanoTime() - beganNanos));
        long left = call.method().equals("HEAD") ? 0 : Long.parseLong(headers.getOrDefault("content-length", "0"));
        Sink taker = head.isSuccess() ? sink : null;
        if (taker != null) {
            taker.begin(head);
        }
        ByteArrayOutputStream kept = new ByteArrayOutputStream(0);
        for (at++; left > 0; at = 0) {
            count = at > 0 ? count : decrypt(buffers);
            buffers.plain.get(at, piece, 0, count - at);
            left -= count - at;
            if (taker != null) {
                taker.accept(piece, count - at);
            } else {
                kept.write(piece, 0, count - at);
            }
        }
        SPARE.push(buffers);
        return new Response(status, headers, kept.toByteArray(), head.waited());
    }

    private int decrypt(Buffers buffers) throws IOException {
        while (true) {
            var result = engine.unwrap(buffers.wire, buffers.plain.clear());
            if (result.bytesProduced() > 0) {
                return result.bytesProduced();
            } else if (result.bytesConsumed() == 0) {
                read(buffers.wire.compact());
                buffers.wire.flip();
            }
        }
    }

    private void write(ByteBuffer plain, Buffers buffers) throws IOException {
        do {
            engine.wrap(plain, buffers.wire.clear());
            channel.write(buffers.wire.flip());
        } while (plain.hasRemaining());
    }

    private void read(ByteBuffer into) throws IOException {
        if (channel.read(into) < 0) {
            throw new EOFException();
        }
    }

    private static Buffers borrow() {
        Buffers spare = SPARE.poll();
        return spare != null ? spare : new Buffers();
    }
}
