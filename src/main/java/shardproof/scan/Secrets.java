package shardproof.scan;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import shardproof.row.Encoding;

/** Independent keys from a job's secret, one for each label: knowing one says nothing of another. */
final class Secrets {
    private static final int BLOCK_BYTES = 16;

    private final Mac root;

    Secrets(byte[] hashKey) {
        checkArgument(
                hashKey.length == RowScanner.HASH_KEY_BYTES,
                "the hash key must have %s bytes",
                RowScanner.HASH_KEY_BYTES);
        root = hmacWith(hashKey);
    }

    /** Tells secrets apart, and says nothing of any key. */
    String id() {
        return HexFormat.of().formatHex(key("id"));
    }

    Mac hmac(String label) {
        return hmacWith(key(label));
    }

    /** AES-256 on single blocks. */
    Cipher aes(String label) {
        try {
            Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key(label), "AES"));
            return cipher;
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has AES", e);
        }
    }

    /** The key stream of AES-256 in counter mode from zero, as big-endian words. */
    LongBuffer words(String label, int count) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(
                    Cipher.ENCRYPT_MODE,
                    new SecretKeySpec(key(label), "AES"),
                    new IvParameterSpec(new byte[BLOCK_BYTES]));
            return ByteBuffer.wrap(cipher.doFinal(new byte[count * Long.BYTES])).asLongBuffer();
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has AES", e);
        }
    }

    private byte[] key(String label) {
        return root.doFinal(("shardproof/" + Encoding.VERSION + "/" + RowHash.NAME + "/" + label).getBytes(US_ASCII));
    }

    private static Mac hmacWith(byte[] key) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key, "HmacSHA256"));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has HMAC-SHA-256", e);
        }
    }
}
