package shardproof.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import shardproof.common.Sha256;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Span;
import shardproof.store.StoredFile;

/** Digests sets of file versions, so that listings can be compared however they were cut into ranges. */
public final class ListingDigest {
    private final byte[] key;

    public ListingDigest(byte[] hashKey) {
        HashFunction derive = Hashing.hmacSha256(hashKey);
        key = derive.hashString("shardproof listing 1", UTF_8).asBytes();
    }

    public Digest of(List<StoredFile> files) {
        return sum(Lists.transform(files, Span::identity));
    }

    /**
     * The same for files that have been read, whose contents count too.
     *
     * @param withRows whether their numbers of compared rows do, which a new entry of the map can raise
     */
    public Digest ofContents(List<FileEntry> entries, boolean withRows) {
        return sum(Lists.transform(
                entries,
                entry -> Bytes.concat(
                        ((withRows ? entry.rows() + " " : "") + "sha256:" + entry.sha256()).getBytes(UTF_8),
                        Span.identity(entry.file()))));
    }

    private Digest sum(List<byte[]> identities) {
        MessageDigest hash = Sha256.digest();
        Digest sum = Digest.EMPTY;
        for (byte[] identity : identities) {
            // Identities are prefix-free, so SHA-256 with the key in front is a pseudorandom function of them.
            hash.update(key);
            ByteBuffer value = ByteBuffer.wrap(hash.digest(identity));
            sum = sum.plus(new Digest(1, value.getLong(), value.getLong()));
        }
        return sum;
    }
}
