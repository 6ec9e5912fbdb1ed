package shardproof.store.s3;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import shardproof.store.s3.HttpTransport.Response;
import software.amazon.awssdk.checksums.SdkChecksum;

/** Fetches one span of a listed object. A body that breaks off is resumed at its last byte. */
final class S3Download implements HttpTransport.Sink {
    /** An attempt that brings this much has made progress, and does not count as a failure. */
    private static final int PROGRESS_BYTES = 64 << 10;

    /** Checksums take arrays. This one is small enough to stay in the event loop's cache. */
    private static final ThreadLocal<byte[]> PIECE = ThreadLocal.withInitial(() -> new byte[16 << 10]);

    private final ListedObject object;
    private final long offset;
    private final long size;
    private final Receiver receiver;
    private long filled;
    private @Nullable ObjectChecksum checksum;
    private @Nullable Response lastHead;

    /** Fed as the bytes arrive, while they are in the cache. Only for a CRC: a SHA would hold up the transport's few threads. */
    private @Nullable SdkChecksum running;

    /** Takes each piece once, with its offset in the span. */
    interface Receiver {
        void accept(long at, MemorySegment piece);

        static Receiver filling(MemorySegment into) {
            MemorySegment target = Segments.forAnyThread(into);
            return (at, piece) -> MemorySegment.copy(piece, 0, target, at, piece.byteSize());
        }
    }

    S3Download(ListedObject object, long offset, long size, Receiver receiver) {
        this.object = object;
        this.offset = offset;
        this.size = size;
        this.receiver = receiver;
    }

    void run() throws IOException {
        Retries retries = object.retries();
        retries.run(() -> {
            long before = filled;
            try {
                object.send("GET", Map.of(), headers(), this);
            } catch (RetryableException e) {
                if (filled - before >= PROGRESS_BYTES) {
                    retries.progressed();
                }
                if (filled == before || filled < size) {
                    throw e;
                }
            }
            if (filled < size) {
                throw new RetryableException("S3's answer was cut short");
            }
            return filled;
        });
    }

    /** The store's checksum, if the span was the whole object and the store sent one. */
    Optional<ObjectChecksum> checksum() {
        return Optional.ofNullable(checksum);
    }

    /** Of the last answer that brought bytes. */
    Optional<Response> head() {
        return Optional.ofNullable(lastHead);
    }

    boolean matches(ObjectChecksum expected, MemorySegment into, ObjectChecksum.PartSizes sizes) throws IOException {
        return running != null ? expected.is(running.getChecksumBytes()) : expected.matches(into, sizes);
    }

    private boolean asksForWhole() {
        return size - filled == object.size();
    }

    private Map<String, String> headers() {
        return asksForWhole() ? ObjectChecksum.WANTED : ContentRange.request(offset + filled, size - filled);
    }

    @Override
    public void begin(Response head) throws IOException {
        object.requireListedTag(head);
        ContentRange range = ContentRange.of(head);
        if (range.objectBytes() >= 0 && range.objectBytes() != object.size()) {
            throw new ListedObject.Suspect("S3 sent another size");
        }
        range.requireStart(offset + filled);
        lastHead = head;
        if (asksForWhole()) {
            checksum = ObjectChecksum.of(head).orElse(null);
            running = checksum != null && checksum.isOneCrc() ? checksum.start() : null;
        }
    }

    @Override
    public void accept(MemorySegment piece) throws IOException {
        if (piece.byteSize() > size - filled) {
            throw new RetryableException("S3 sent other bytes than were asked for");
        }
        receiver.accept(filled, piece);
        filled += piece.byteSize();
        SdkChecksum crc = running;
        if (crc != null) {
            Segments.forEachPiece(piece, PIECE.get(), (bytes, length) -> crc.update(bytes, 0, length));
        }
    }
}
