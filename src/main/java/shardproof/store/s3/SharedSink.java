package shardproof.store.s3;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.store.s3.HttpTransport.Response;
import shardproof.store.s3.HttpTransport.Sink;

/** Lets two answers to one request fill one sink. It gets one head, and each byte from the answer that reaches it first. */
final class SharedSink {
    private final Sink sink;
    private @Nullable Response head;
    private long delivered;
    private @Nullable IOException refusal;

    private interface Step {
        void run() throws IOException;
    }

    SharedSink(Sink sink) {
        this.sink = sink;
    }

    /** For one answer. */
    Sink lane() {
        return new Sink() {
            private long position;

            @Override
            public void begin(Response own) throws IOException {
                join(own);
            }

            @Override
            public void accept(MemorySegment piece) throws IOException {
                deliver(position, piece);
                position += piece.byteSize();
            }
        };
    }

    synchronized boolean hasBegun() {
        return head != null;
    }

    /** A sink that has thrown takes nothing more, from either answer. */
    synchronized void throwIfRefused() throws IOException {
        if (refusal != null) {
            throw refusal;
        }
    }

    private synchronized void join(Response next) throws IOException {
        throwIfRefused();
        if (head == null) {
            head = next;
            feed(() -> sink.begin(next));
        } else if (!hasSameBytes(head, next)) {
            throw new RetryableException("S3 answered one request in two ways");
        }
    }

    private synchronized void deliver(long position, MemorySegment piece) throws IOException {
        long known = delivered - position;
        if (known < piece.byteSize()) {
            feed(() -> sink.accept(piece.asSlice(known)));
            delivered = position + piece.byteSize();
        }
    }

    private void feed(Step step) throws IOException {
        throwIfRefused();
        try {
            step.run();
        } catch (IOException e) {
            refusal = e;
            throw e;
        }
    }

    private static boolean hasSameBytes(Response one, Response other) {
        return one.header("etag").isPresent()
                && Stream.of("etag", "last-modified", "x-amz-version-id", "content-range", "content-length")
                        .allMatch(name -> one.header(name).equals(other.header(name)));
    }
}
