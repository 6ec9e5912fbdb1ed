package shardproof.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import shardproof.store.StoredFile;

/**
 * Short keyed fingerprints of file versions, which tell a released file from a late one once the manifest is lost. A
 * part of a roster is a version byte, and then five bytes for each file of some pages, in the pages' order.
 *
 * <p>A file is looked for only on the page whose span holds its path. A page has at most 2,000 files, so a late file is
 * taken for a released one with a chance under 2^-29. A released one is never taken for late.
 */
public final class FileFingerprints {
    private static final byte VERSION = 1;
    private static final int FINGERPRINT_BYTES = 5;

    private final HashFunction hash;
    private final FileSeals seals;

    public FileFingerprints(byte[] hashKey) {
        hash = Hashing.hmacSha256(Hashing.hmacSha256(hashKey)
                .hashString("shardproof roster " + VERSION, UTF_8)
                .asBytes());
        seals = new FileSeals(hashKey);
    }

    /** Under the same secret. */
    public FileSeals seals() {
        return seals;
    }

    public long fingerprint(StoredFile file) {
        return next(ByteBuffer.wrap(hash.hashBytes(Span.identity(file)).asBytes()));
    }

    public byte[] part(List<StoredFile> files) {
        ByteArrayOutputStream part = new ByteArrayOutputStream();
        part.write(VERSION);
        files.forEach(file -> part.write(hash.hashBytes(Span.identity(file)).asBytes(), 0, FINGERPRINT_BYTES));
        return part.toByteArray();
    }

    /** Takes the files that a part has on the pages with {@code spans} out of {@code files}, which maps to fingerprints. */
    public static void strike(byte[] part, List<Span> spans, Map<StoredFile, Long> files) {
        ByteBuffer stored = ByteBuffer.wrap(part);
        Preconditions.checkArgument(stored.get() == VERSION, "not a roster of format %s", VERSION);
        for (Span span : spans) {
            long[] page = new long[span.files()];
            Arrays.setAll(page, _ -> next(stored));
            Arrays.sort(page);
            files.entrySet()
                    .removeIf(file -> Arrays.binarySearch(page, file.getValue()) >= 0
                            && span.mayOverlap(Span.of(List.of(file.getKey()))));
        }
    }

    static int partBytes(int files) {
        return 1 + FINGERPRINT_BYTES * files;
    }

    private static long next(ByteBuffer bytes) {
        return (long) bytes.getInt() << Byte.SIZE | Byte.toUnsignedLong(bytes.get());
    }
}
