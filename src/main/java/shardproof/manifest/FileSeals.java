package shardproof.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keyed 96-bit hashes of the lines of manifest pages. Unlike {@link FileFingerprints} they cover a file's content, and are
 * long enough for a deletion to rest on them. They follow the fingerprints of a roster's part, in the same order. The
 * rosters of 0.5.0 and earlier have none.
 */
public final class FileSeals {
    private static final int SEAL_BYTES = 12;

    private final HashFunction hash;

    public FileSeals(byte[] hashKey) {
        hash = Hashing.hmacSha256(Hashing.hmacSha256(hashKey)
                .hashString("shardproof seals 1", UTF_8)
                .asBytes());
    }

    public HashCode of(FileEntry entry) {
        byte[] whole = hash.hashBytes(FileEntry.page(List.of(entry))).asBytes();
        return HashCode.fromBytes(Arrays.copyOf(whole, SEAL_BYTES));
    }

    /** What is appended to the fingerprints of these files. */
    public byte[] bytes(List<FileEntry> entries) {
        ByteArrayOutputStream seals = new ByteArrayOutputStream();
        entries.forEach(entry -> seals.writeBytes(of(entry).asBytes()));
        return seals.toByteArray();
    }

    /** The seals in a roster's part of so many files. */
    public static Set<HashCode> in(byte[] part, int files) {
        Set<HashCode> seals = new HashSet<>();
        for (int at = FileFingerprints.partBytes(files); at < part.length; at += SEAL_BYTES) {
            seals.add(HashCode.fromBytes(Arrays.copyOfRange(part, at, at + SEAL_BYTES)));
        }
        return seals;
    }
}
