package shardproof.store.s3;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Optional;
import shardproof.store.s3.HttpTransport.Response;

/** One attempt to read whatever version is there. It cannot be resumed, since the rest could be another version's. */
final class UnpinnedRead implements HttpTransport.Sink {
    private static final int ANY_LENGTH = -1;
    private static final int LARGEST_ARRAY = Integer.MAX_VALUE - 8;

    private final S3Client client;
    private final S3Path path;
    private final long offset;
    private final int length;
    private byte[] content = {};
    private int filled;

    private UnpinnedRead(S3Client client, S3Path path, long offset, int length) {
        this.client = client;
        this.path = path;
        this.offset = offset;
        this.length = length;
    }

    /** Only a write in several parts gives a composite checksum, and this store makes none. */
    static byte[] whole(S3Client client, S3Path path) throws IOException {
        UnpinnedRead read = new UnpinnedRead(client, path, 0, ANY_LENGTH);
        Response response = client.send(S3Request.of("GET", path, ObjectChecksum.WANTED), read);
        byte[] content = read.filled == read.content.length ? read.content : Arrays.copyOf(read.content, read.filled);
        Optional<ObjectChecksum> checksum = ObjectChecksum.of(response).filter(found -> found.parts() == 0);
        if (checksum.isPresent() && !checksum.get().matches(MemorySegment.ofArray(content), _ -> 0)) {
            throw new RetryableException("its bytes do not match the store's checksum of it");
        }
        return content;
    }

    static byte[] span(S3Client client, S3Path path, long offset, int length) throws IOException {
        UnpinnedRead read = new UnpinnedRead(client, path, offset, length);
        try {
            client.send(S3Request.of("GET", path, ContentRange.request(offset, length)), read);
        } catch (S3Error.Rejected e) {
            throw e.isOtherVersion() ? read.tooShort() : e;
        }
        if (read.filled != length) {
            throw new RetryableException("S3 sent other bytes than were asked for");
        }
        return read.content;
    }

    @Override
    public void begin(Response head) throws IOException {
        client.trustEndpoint();
        ContentRange range = ContentRange.of(head);
        if (range.objectBytes() >= 0 && range.objectBytes() < offset + length) {
            throw tooShort();
        }
        range.requireStart(offset);
        grow(length == ANY_LENGTH ? Math.max(0, range.objectBytes()) : length);
    }

    @Override
    public void accept(MemorySegment piece) throws IOException {
        int count = Math.toIntExact(piece.byteSize());
        if (count > content.length - filled) {
            grow(2L * filled + count);
        }
        MemorySegment.copy(piece, ValueLayout.JAVA_BYTE, 0, content, filled, count);
        filled += count;
    }

    private void grow(long bytes) throws IOException {
        if (bytes > LARGEST_ARRAY) {
            throw new IOException(path + ": too large to read into memory");
        }
        content = Arrays.copyOf(content, (int) bytes);
    }

    private EOFException tooShort() {
        return new EOFException(path + ": shorter than " + (offset + length) + " bytes");
    }
}
