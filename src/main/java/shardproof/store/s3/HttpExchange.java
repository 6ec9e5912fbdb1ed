package shardproof.store.s3;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import shardproof.store.Mappings;
import shardproof.store.s3.HttpTransport.Call;
import shardproof.store.s3.HttpTransport.Response;
import shardproof.store.s3.HttpTransport.Sink;

/**
 * One request and its answer. The connection's event loop does all the work and watches the deadlines, while the caller
 * waits. Once the exchange has ended, nothing touches the caller's memory.
 */
final class HttpExchange implements HttpTransport.Exchange {
    private static final int UPLOAD_PIECE_BYTES = 128 << 10;

    private final Call call;
    private final @Nullable Sink sink;
    private final ChannelFuture opened;
    private final Channel channel;
    private final MemorySegment upload;
    private final long beganNanos = System.nanoTime();
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final ByteArrayOutputStream kept = new ByteArrayOutputStream(0);
    private long silentUntilNanos;
    private volatile long activeAtNanos = beganNanos;
    private long longestSilenceNanos;
    private long answerWaitNanos;
    private @Nullable Handler handler;
    private @Nullable Future<?> timer;
    private boolean sent;
    private boolean keepAlive;
    private @Nullable Response head;
    private @Nullable Throwable failure;

    /** Hands a connection's events to its current exchange. */
    static final class Handler extends SimpleChannelInboundHandler<HttpObject> {
        private @Nullable HttpExchange exchange;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            HttpExchange current = exchange;
            if (current == null) {
                var _ = context.close();
                return;
            }
            try {
                current.receive(message);
            } catch (IOException e) {
                current.end(e);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (exchange != null) {
                exchange.fail(cause);
            }
            var _ = context.close();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (exchange != null) {
                exchange.fail(new IOException("the connection closed"));
            }
        }
    }

    HttpExchange(Call call, @Nullable Sink sink, ChannelFuture opened) {
        this.call = call;
        this.sink = sink;
        this.opened = opened;
        channel = opened.channel();
        upload = call.body() == null ? MemorySegment.NULL : Segments.forAnyThread(call.body());
        silentUntilNanos = beganNanos + call.deadlines().answer().toNanos();
    }

    void start() {
        var _ = opened.addListener(_ -> begin());
    }

    @Override
    public CompletableFuture<Void> ended() {
        return done;
    }

    @Override
    public Duration silence() {
        return Duration.ofNanos(System.nanoTime() - activeAtNanos);
    }

    @Override
    public Duration longestSilence() {
        return Duration.ofNanos(longestSilenceNanos);
    }

    @Override
    public Duration answerWait() {
        return Duration.ofNanos(answerWaitNanos);
    }

    @Override
    public Response finish() throws IOException {
        try {
            done.get();
        } catch (InterruptedException e) {
            endWith(Retries.interrupted());
        } catch (ExecutionException e) {
            throw new IllegalStateException("it only completes normally", e);
        } finally {
            Reference.reachabilityFence(call);
        }
        if (failure instanceof Error error) {
            throw error;
        } else if (failure != null || head == null) {
            throw failure instanceof IOException cause ? cause : new RetryableException("S3 sent no answer");
        }
        return new Response(head.status(), head.headers(), kept.toByteArray(), head.waited());
    }

    @Override
    public void close() {
        if (!hasEnded()) {
            endWith(new RetryableException("the request was given up"));
        }
    }

    private void endWith(IOException cause) {
        try {
            channel.eventLoop().execute(() -> end(cause));
            done.join();
        } finally {
            Reference.reachabilityFence(call);
        }
    }

    /** Otherwise the connection is closed, since using it again would first take the rest of this exchange. */
    boolean leftReusable() {
        return failure == null && sent && keepAlive;
    }

    private void begin() {
        try {
            handler = channel.pipeline().get(Handler.class);
            if (handler == null || !channel.isActive() || hasEnded()) {
                throw opened.cause() != null ? opened.cause() : new IOException("the connection closed");
            }
            handler.exchange = this;
            watchDeadlines();
            HttpRequest request =
                    new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(call.method()), call.target());
            call.headers().forEach(request.headers()::add);
            var _ = channel.write(request);
            sendFrom(0);
        } catch (Throwable e) {
            fail(e);
        }
    }

    /** One piece at a time, so that no second copy of a large upload is made. A failed write closes the connection. */
    private void sendFrom(long offset) {
        if (offset == upload.byteSize()) {
            sent = true;
            var _ = channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
            return;
        }
        int count = (int) Math.min(UPLOAD_PIECE_BYTES, upload.byteSize() - offset);
        ByteBuf piece = channel.alloc().directBuffer(count).writerIndex(count);
        MemorySegment.copy(upload, offset, MemorySegment.ofBuffer(piece.nioBuffer()), 0, count);
        Mappings.passed(Objects.requireNonNull(call.body()), offset, count);
        var _ = channel.writeAndFlush(new DefaultHttpContent(piece)).addListener(written -> {
            if (written.isSuccess() && !hasEnded()) {
                noteActivity(System.nanoTime());
                sendFrom(offset + count);
            }
        });
    }

    private void watchDeadlines() {
        long now = System.nanoTime();
        long left = Math.min(beganNanos + call.deadlines().total().toNanos() - now, silentUntilNanos - now);
        if (left <= 0) {
            end(new RetryableException.TimedOut());
        } else {
            long nap = Math.min(left, call.deadlines().silence().toNanos());
            timer = channel.eventLoop().schedule(this::watchDeadlines, nap, NANOSECONDS);
        }
    }

    private void receive(HttpObject message) throws IOException {
        if (message.decoderResult().isFailure()) {
            fail(message.decoderResult().cause());
            return;
        }
        long now = System.nanoTime();
        if (head == null) {
            answerWaitNanos = now - activeAtNanos;
        }
        noteActivity(now);
        if (message instanceof HttpResponse response && response.status().code() >= 200) {
            Map<String, String> headers = new HashMap<>();
            response.headers()
                    .forEach(field -> headers.putIfAbsent(Ascii.toLowerCase(field.getKey()), field.getValue()));
            // Google may send each of an object's checksums on a line of its own.
            headers.computeIfPresent(
                    ObjectChecksum.GOOGLES_HEADER,
                    (name, _) -> String.join(",", response.headers().getAll(name)));
            head = new Response(response.status().code(), headers, new byte[0], Duration.ofNanos(now - beganNanos));
            keepAlive = HttpUtil.isKeepAlive(response);
            if (sink != null && head.isSuccess()) {
                sink.begin(head);
            }
        }
        if (head == null) {
            return;
        }
        silentUntilNanos = now + call.deadlines().silence().toNanos();
        if (message instanceof HttpContent content) {
            take(content.content(), head.isSuccess() ? sink : null);
        }
        if (message instanceof LastHttpContent) {
            end(null);
        }
    }

    private void take(ByteBuf bytes, @Nullable Sink taker) throws IOException {
        if (!bytes.isReadable()) {
            return;
        }
        if (taker != null) {
            taker.accept(MemorySegment.ofBuffer(bytes.nioBuffer()));
        } else if (kept.size() < HttpTransport.LARGEST_KEPT_BODY_BYTES) {
            bytes.readBytes(kept, bytes.readableBytes());
        } else {
            throw new RetryableException("S3's answer is too long");
        }
    }

    private void fail(Throwable cause) {
        String server = call.origin().getAuthority();
        List<Throwable> causes = Throwables.getCausalChain(cause);
        Optional<Throwable> error =
                causes.stream().filter(Error.class::isInstance).findFirst();
        if (error.isPresent()) {
            // A lack of memory or of a native library is neither the store's fault nor the file's.
            end(error.get());
        } else if (head != null && !head.isSuccess() && call.body() != null) {
            // The store may refuse an upload before it has ended, and then close the connection.
            keepAlive = false;
            end(null);
        } else if (cause instanceof ConnectTimeoutException || cause instanceof SslHandshakeTimeoutException) {
            end(new RetryableException.TimedOut());
        } else if (causes.stream().anyMatch(CertificateException.class::isInstance)) {
            end(TlsTrust.notAccepted(server, cause));
        } else {
            end(new RetryableException(
                    server + ": " + Throwables.getRootCause(cause).getMessage()));
        }
    }

    private boolean hasEnded() {
        return done.isDone();
    }

    private void noteActivity(long now) {
        longestSilenceNanos = Math.max(longestSilenceNanos, now - activeAtNanos);
        activeAtNanos = now;
    }

    private void end(@Nullable Throwable cause) {
        if (hasEnded()) {
            return;
        }
        failure = cause;
        noteActivity(System.nanoTime());
        if (timer != null) {
            timer.cancel(false);
        }
        if (handler != null) {
            handler.exchange = null;
        }
        if (!leftReusable() && channel.isOpen()) {
            var _ = channel.close();
        }
        done.complete(null);
    }
}
