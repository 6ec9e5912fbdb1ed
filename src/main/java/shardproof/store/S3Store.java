package shardproof.store;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import shardproof.common.Parallel;

/** Objects in S3. */
final class S3Store implements Store {
    static final int PART_BYTES = 16 << 20;

    private static final int STREAMS_A_FILE = 8;
    private static final long LARGEST_PUT_BYTES = 5L << 30;

    private final S3Http http;

    private S3Store(S3Http http) {
        this.http = http;
    }

    static Store open(S3Settings settings, Patience patience) {
        return new S3Store(new S3Http(settings, patience));
    }

    @Override
    public Listing listing() {
        return new S3Listing(http);
    }

    @Override
    public void read(StoredFile file, MemorySegment into) throws IOException {
        S3Path path = S3Path.parse(file.path());
        http.trustEndpoint();
        try {
            if (file.size() <= PART_BYTES) {
                new S3Download(http, path, file, 0, into).run();
            } else {
                readParts(path, file, into);
            }
        } catch (NoSuchFileException e) {
            throw new FileChangedException(file.path());
        }
    }

    private void readParts(S3Path path, StoredFile file, MemorySegment into) throws IOException {
        // A confined segment admits only its owner, and the stream threads end before this call does.
        MemorySegment target =
                into.isNative() ? MemorySegment.ofAddress(into.address()).reinterpret(into.byteSize()) : into;
        AtomicLong unclaimed = new AtomicLong();
        Parallel.copies(STREAMS_A_FILE, () -> {
            long offset;
            while ((offset = unclaimed.getAndAdd(PART_BYTES)) < file.size()) {
                MemorySegment part = target.asSlice(offset, Math.min(PART_BYTES, file.size() - offset));
                new S3Download(http, path, file, offset, part).run();
            }
        });
    }

    @Override
    public byte[] read(String path, long offset, int length) throws IOException {
        S3Path object = S3Path.parse(path);
        byte[] content = new byte[length];
        if (length > 0) {
            new S3Download(http, object, null, offset, MemorySegment.ofArray(content)).run();
        } else if (!http.retries(object).run(() -> http.exists(object))) {
            throw new NoSuchFileException(path, null, "no such file");
        }
        return content;
    }

    @Override
    public byte[] read(String path) throws IOException {
        return send(S3Request.of("GET", S3Path.parse(path)));
    }

    /** S3 has made an object durable by the time it answers, so both kinds of write are the same. */
    @Override
    public void write(String path, MemorySegment content, Durability durability) throws IOException {
        if (content.byteSize() > LARGEST_PUT_BYTES) {
            throw new IOException(path + ": larger than the 5 GiB that S3 takes in one request");
        }
        CRC32C checksum = new CRC32C();
        SegmentEntity.copy(content, new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
        String encoded = Base64.getEncoder().encodeToString(Ints.toByteArray((int) checksum.getValue()));
        send(new S3Request("PUT", S3Path.parse(path), Map.of(), Map.of("x-amz-checksum-crc32c", encoded), content));
    }

    @Override
    public void delete(String path) throws IOException {
        try {
            send(S3Request.of("DELETE", S3Path.parse(path)));
        } catch (NoSuchFileException e) {
            // Amazon answers 204 here, some other stores 404.
        }
    }

    @Override
    public void close() {
        http.close();
    }

    private byte[] send(S3Request request) throws IOException {
        // Without a key, the same request would list, create or delete the bucket.
        if (request.path().key().isEmpty()) {
            throw new IOException(request.path() + ": names a bucket, not a file");
        }
        return http.retries(request.path())
                .run(() -> http.exchange(request, reply -> {
                    reply.requireSuccess(request.path());
                    return reply.body().readAllBytes();
                }));
    }
}
