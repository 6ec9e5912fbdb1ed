package shardproof.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import shardproof.row.Encoding;
import shardproof.scan.RowBatch;

/**
 * A digest that is split by tenant, which is a value of the shard column. Its sums are secret, so it is stored encrypted
 * under the hash key.
 */
public final class Tally {
    public static final int MAX_TENANTS = 1_000_000;

    private static final byte[] FORMAT = "shardproof-tally 1\n".getBytes(UTF_8);
    private static final int IV_BYTES = 16;

    /** By canonical encoding. No digest is empty. */
    private final Map<ByteBuffer, Digest> byTenant = new HashMap<>();

    /** The encoding of one column of a key. */
    public static byte[] tenantIn(byte[] key, int keyColumn) {
        int start = 0;
        for (int column = 0; column < keyColumn; column++) {
            start += Encoding.length(key, start);
        }
        return Arrays.copyOfRange(key, start, start + Encoding.length(key, start));
    }

    public void add(byte[] tenant, Digest rows) {
        byTenant.compute(ByteBuffer.wrap(tenant), (_, known) -> {
            Digest sum = known == null ? rows : known.plus(rows);
            return sum.equals(Digest.EMPTY) ? null : sum;
        });
    }

    /** Adds what {@link #bytes} gave, or subtracts it. */
    public void add(ByteBuffer stored, boolean subtract) {
        while (stored.hasRemaining()) {
            byte[] tenant = new byte[stored.getInt()];
            stored.get(tenant);
            var rows = new Digest(stored.getLong(), stored.getLong(), stored.getLong());
            add(tenant, subtract ? Digest.EMPTY.minus(rows) : rows);
        }
    }

    /** Of a batch's rows from {@code first} to before {@code end}. */
    public static Digest digestOf(RowBatch batch, int first, int end) {
        long[] hashes = batch.hashes();
        long high = 0;
        long low = 0;
        for (int row = first; row < end; row++) {
            high += hashes[2 * row + 1] + Digest.carry(low, hashes[2 * row]);
            low += hashes[2 * row];
        }
        return new Digest(end - first, high, low);
    }

    public Digest of(byte[] tenant) {
        return byTenant.getOrDefault(ByteBuffer.wrap(tenant), Digest.EMPTY);
    }

    public int tenants() {
        return byTenant.size();
    }

    public Digest total() {
        return byTenant.values().stream().reduce(Digest.EMPTY, Digest::plus);
    }

    /** The tenants that have other rows in the other tally, in the order of their encodings. */
    public List<byte[]> differingFrom(Tally other) {
        return Sets.union(byTenant.keySet(), other.byTenant.keySet()).stream()
                .filter(tenant -> !Objects.equals(byTenant.get(tenant), other.byTenant.get(tenant)))
                .sorted()
                .map(ByteBuffer::array)
                .toList();
    }

    /** For each tenant in order: the length of its encoding, that encoding, and the three numbers of its digest. */
    public byte[] bytes() {
        ByteBuffer[] tenants = byTenant.keySet().toArray(new ByteBuffer[0]);
        Arrays.sort(tenants);
        int bytes = 0;
        for (ByteBuffer tenant : tenants) {
            bytes += Integer.BYTES + tenant.remaining() + 3 * Long.BYTES;
        }
        ByteBuffer out = ByteBuffer.allocate(bytes);
        for (ByteBuffer tenant : tenants) {
            Digest rows = Objects.requireNonNull(byTenant.get(tenant));
            out.putInt(tenant.remaining()).put(tenant.duplicate());
            out.putLong(rows.count()).putLong(rows.high()).putLong(rows.low());
        }
        return out.array();
    }

    /** The form in the evidence. Its counter starts at a MAC of the content, so equal tallies get one name. */
    public byte[] seal(byte[] hashKey) {
        byte[] plain = bytes();
        byte[] iv = Arrays.copyOf(
                Hashing.hmacSha256(key(hashKey, "iv")).hashBytes(plain).asBytes(), IV_BYTES);
        return Bytes.concat(FORMAT, iv, crypt(hashKey, iv, plain, 0));
    }

    /** Reverses {@link #seal}. The evidence store has checked the bytes. */
    public static Tally open(byte[] sealed, byte[] hashKey) {
        int start = FORMAT.length + IV_BYTES;
        var tally = new Tally();
        tally.add(
                ByteBuffer.wrap(crypt(hashKey, Arrays.copyOfRange(sealed, FORMAT.length, start), sealed, start)),
                false);
        return tally;
    }

    private static byte[] key(byte[] hashKey, String use) {
        return Hashing.hmacSha256(hashKey)
                .hashString("shardproof tally " + use, UTF_8)
                .asBytes();
    }

    private static byte[] crypt(byte[] hashKey, byte[] iv, byte[] text, int start) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key(hashKey, "key"), "AES"), new IvParameterSpec(iv));
            return cipher.doFinal(text, start, text.length - start);
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has AES", e);
        }
    }
}
