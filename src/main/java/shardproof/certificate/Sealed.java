package shardproof.certificate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts a secret under a passphrase, with AES-256-GCM and a key from PBKDF2-HMAC-SHA-256. The result is a version
 * byte, the salt, the nonce, two SHA-256s, and the ciphertext with its tag. The label says what the secret belongs to, and
 * the other hash lists the contents of its bundle. Anyone can read them, and the tag covers them. Version 1 has neither, and
 * version 2 only the label.
 */
public final class Sealed {
    private static final byte VERSION = 3;
    private static final int ITERATIONS = 600_000;
    private static final int SALT_END = 1 + 16;
    private static final int NONCE_BYTES = 12;
    private static final int NONCE_END = SALT_END + NONCE_BYTES;
    private static final int LABEL_END = NONCE_END + 32;
    private static final int CONTENTS_END = LABEL_END + 32;
    private static final int TAG_BYTES = 16;

    /** What sealing adds to a secret. */
    public static final int OVERHEAD_BYTES = CONTENTS_END + TAG_BYTES;

    private Sealed() {}

    public static byte[] seal(byte[] secret, String labelSha256, String contentsSha256, String passphrase) {
        byte[] random = new byte[NONCE_END - 1];
        new SecureRandom().nextBytes(random);
        byte[] header =
                Bytes.concat(new byte[] {VERSION}, random, HexFormat.of().parseHex(labelSha256 + contentsSha256));
        byte[] sealed = Arrays.copyOf(header, secret.length + OVERHEAD_BYTES);
        try {
            cipher(Cipher.ENCRYPT_MODE, header, passphrase).doFinal(secret, 0, secret.length, sealed, CONTENTS_END);
            return sealed;
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has AES-GCM and PBKDF2", e);
        }
    }

    public static byte[] open(byte[] sealed, String passphrase) throws BadEvidenceException {
        byte[] header = header(sealed);
        try {
            return cipher(Cipher.DECRYPT_MODE, header, passphrase)
                    .doFinal(sealed, header.length, sealed.length - header.length);
        } catch (AEADBadTagException e) {
            throw new BadEvidenceException("the passphrase is wrong, or its secret was altered");
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has AES-GCM and PBKDF2", e);
        }
    }

    /** Encrypts under a random secret, which needs no stretching. The result is the nonce, and the ciphertext with its tag. */
    public static byte[] sealUnder(String secret, byte[] content) {
        byte[] nonce = new byte[NONCE_BYTES];
        new SecureRandom().nextBytes(nonce);
        try {
            return Bytes.concat(
                    nonce, aes(Cipher.ENCRYPT_MODE, keyOf(secret), nonce, 0).doFinal(content));
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has AES-GCM", e);
        }
    }

    /** Empty unless {@link #sealUnder} has made these bytes with that secret. */
    public static Optional<byte[]> openUnder(String secret, byte[] sealed) {
        if (sealed.length < NONCE_BYTES + TAG_BYTES) {
            return Optional.empty();
        }
        try {
            return Optional.of(aes(Cipher.DECRYPT_MODE, keyOf(secret), sealed, 0)
                    .doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES));
        } catch (AEADBadTagException e) {
            return Optional.empty();
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has AES-GCM", e);
        }
    }

    private static byte[] keyOf(String secret) {
        return Hashing.hmacSha256(secret.getBytes(UTF_8))
                .hashString("shardproof sealed object 1", UTF_8)
                .asBytes();
    }

    /** The label in hex, which only {@link #open} proves unaltered. */
    public static Optional<String> label(byte[] sealed) throws BadEvidenceException {
        byte[] header = header(sealed);
        return header.length == NONCE_END
                ? Optional.empty()
                : Optional.of(HexFormat.of().formatHex(header, NONCE_END, LABEL_END));
    }

    /** The hash of the contents in hex, from the first {@link #OVERHEAD_BYTES}; empty if they have none. */
    public static Optional<String> contents(byte[] start) {
        return start.length >= CONTENTS_END && start[0] == VERSION
                ? Optional.of(HexFormat.of().formatHex(start, LABEL_END, CONTENTS_END))
                : Optional.empty();
    }

    private static byte[] header(byte[] sealed) throws BadEvidenceException {
        int version = sealed.length == 0 ? 0 : sealed[0];
        int length = version == 1 ? NONCE_END : version == 2 ? LABEL_END : CONTENTS_END;
        if (version < 1 || version > VERSION || sealed.length < length + TAG_BYTES) {
            throw new BadEvidenceException("its secret is cut short, or in a format that this version does not know");
        }
        return Arrays.copyOf(sealed, length);
    }

    private static Cipher cipher(int mode, byte[] header, String passphrase) throws GeneralSecurityException {
        // Years later, another keyboard may spell the same accented letter with other code points.
        char[] letters = Normalizer.normalize(passphrase, Normalizer.Form.NFC).toCharArray();
        byte[] key = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                .generateSecret(new PBEKeySpec(letters, Arrays.copyOfRange(header, 1, SALT_END), ITERATIONS, 256))
                .getEncoded();
        Cipher cipher = aes(mode, key, header, SALT_END);
        cipher.updateAAD(header, NONCE_END, header.length - NONCE_END);
        return cipher;
    }

    private static Cipher aes(int mode, byte[] key, byte[] bytes, int nonceOffset) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                mode,
                new SecretKeySpec(key, "AES"),
                new GCMParameterSpec(TAG_BYTES * Byte.SIZE, bytes, nonceOffset, NONCE_BYTES));
        return cipher;
    }
}
