package shardproof.store.s3;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** HTTP and TLS by Netty, with a pool of idle connections for each address. */
final class NettyTransport implements HttpTransport {
    /** S3 closes a connection after 20 idle seconds. */
    private static final Duration IDLE_LIMIT = Duration.ofSeconds(15);

    /** Few system calls and acknowledgements, and yet the bytes stay in the core's cache until they are decrypted. */
    private static final int READ_BYTES = 256 << 10;

    private static final int LARGEST_HEAD_BYTES = 64 << 10;

    /** Made for the first connection, since most commands only work out where a store lies. */
    private static final class EventLoops {
        /** Shared by the whole process. Each competes with scans for a core, so fewer would leave cores idle (journal/idle-time.md). */
        static final EventLoopGroup ALL = new MultiThreadIoEventLoopGroup(
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
                new DefaultThreadFactory("s3", true),
                NioIoHandler.newFactory());

        static {
            // Its stack traces would take a twentieth of the transport's time.
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        }
    }

    private final Duration connectLimit;

    /** The most recently used last. */
    private final ListMultimap<Route, Idle> idle = ArrayListMultimap.create();

    private record Route(InetSocketAddress address, String host, boolean secure) {}

    /** @param opened ends when the connection stands; TLS holds back what is written before its handshake ends */
    private record Idle(ChannelFuture opened, long sinceNanos) {}

    NettyTransport(Duration connectLimit) {
        this.connectLimit = connectLimit;
    }

    @Override
    public Exchange start(Call call, @Nullable Sink sink) throws IOException {
        URI origin = call.origin();
        boolean secure = origin.getScheme().equals("https");
        int port = origin.getPort() >= 0 ? origin.getPort() : secure ? 443 : 80;
        Route route = new Route(new InetSocketAddress(call.address(), port), origin.getHost(), secure);
        ChannelFuture pooled = takeIdle(route);
        ChannelFuture opened = pooled != null ? pooled : connect(route);
        HttpExchange exchange = new HttpExchange(call, sink, opened);
        exchange.start();
        return new ObservedExchange(exchange, _ -> {
            if (exchange.leftReusable()) {
                keep(route, opened);
            }
        });
    }

    @Override
    public synchronized void close() {
        List<Idle> all = List.copyOf(idle.values());
        idle.clear();
        for (Idle each : all) {
            var _ = each.opened.channel().close();
        }
    }

    private synchronized @Nullable ChannelFuture takeIdle(Route route) {
        List<Idle> pool = idle.get(route);
        while (!pool.isEmpty() && System.nanoTime() - pool.getFirst().sinceNanos > IDLE_LIMIT.toNanos()) {
            var _ = pool.removeFirst().opened.channel().close();
        }
        return pool.isEmpty() ? null : pool.removeLast().opened;
    }

    private synchronized void keep(Route route, ChannelFuture opened) {
        if (opened.channel().isActive()) {
            idle.put(route, new Idle(opened, System.nanoTime()));
        }
    }

    private synchronized void forget(Route route, ChannelFuture opened) {
        idle.get(route).removeIf(each -> each.opened.equals(opened));
    }

    private ChannelFuture connect(Route route) throws IOException {
        SslContext tls = route.secure ? TlsTrust.context() : null;
        ChannelFuture opened = new Bootstrap()
                .group(EventLoops.ALL)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BYTES))
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) connectLimit.toMillis())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            SslHandler handler = tls.newHandler(channel.alloc(), route.host, route.address.getPort());
                            handler.setHandshakeTimeoutMillis(connectLimit.toMillis());
                            channel.pipeline().addLast(handler);
                        }
                        HttpDecoderConfig limits = new HttpDecoderConfig()
                                .setMaxHeaderSize(LARGEST_HEAD_BYTES)
                                .setMaxChunkSize(READ_BYTES);
                        channel.pipeline()
                                .addLast(new HttpClientCodec(limits, false, false), new HttpExchange.Handler());
                    }
                })
                .connect(route.address);
        var _ = opened.channel().closeFuture().addListener(_ -> forget(route, opened));
        return opened;
    }
}
