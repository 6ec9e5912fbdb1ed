package shardproof.scan;

import java.nio.ByteBuffer;

/** Makes keys that share a fingerprint, which takes the job's secret. */
public final class CollidingKeys {
    private CollidingKeys() {}

    /** Sixteen bytes whose second word cancels a factor of {@link KeyMix}, so that the first word makes no difference. */
    public static byte[] of(byte[] hashKey, long firstWord) {
        long factor = new Secrets(hashKey).words("fingerprint", 2).get(1);
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(firstWord)
                .putLong(factor)
                .array();
    }
}
