package shardproof.common;

import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** SHA-256 without the checked exception. */
public final class Sha256 {
    public static final int BYTES = 32;

    private static final Pattern HEX = Pattern.compile("[0-9a-f]{64}");

    /** A buffer cannot span a larger segment than 2 GiB. */
    private static final int STEP_BYTES = 1 << 30;

    /** Copied for each use, since a provider makes its digests by reflection. */
    private static final MessageDigest UNUSED = lookUp();

    private Sha256() {}

    /** Whether the text is a hash as {@link #hex} spells it. */
    public static boolean isHex(String text) {
        return HEX.matcher(text).matches();
    }

    public static MessageDigest digest() {
        try {
            return (MessageDigest) UNUSED.clone();
        } catch (CloneNotSupportedException e) {
            return lookUp();
        }
    }

    private static MessageDigest lookUp() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    public static String hex(byte[] content) {
        return HexFormat.of().formatHex(digest().digest(content));
    }

    /** Of the text as UTF-8. */
    public static String hex(String text) {
        return hex(text.getBytes(StandardCharsets.UTF_8));
    }

    public static String hex(MemorySegment content) {
        return hex(digest(), content);
    }

    /** The same with a digest that is used again and again, and so keeps its buffer. */
    public static String hex(MessageDigest digest, MemorySegment content) {
        for (long offset = 0; offset < content.byteSize(); offset += STEP_BYTES) {
            digest.update(content.asSlice(offset, Math.min(STEP_BYTES, content.byteSize() - offset))
                    .asByteBuffer());
        }
        return hex(digest);
    }

    /** Finishes {@code digest}. */
    public static String hex(MessageDigest digest) {
        return HexFormat.of().formatHex(digest.digest());
    }
}
