package shardproof.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;

/**
 * The text of a split's details. A task holds tens of thousands, and half of each repeats its neighbour's. So each is the start
 * of one array followed by a part of another, both of which its neighbours may share. See journal/table-speed.md.
 */
public final class SplitDetails {
    static final SplitDetails NONE = of("");

    private final byte[] head;
    private final int headBytes;
    private final byte[] tail;
    private final int tailOffset;
    private final int tailBytes;

    /** Computed when it is first needed. Threads that race for it get the same. */
    private @Nullable String sha256;

    private SplitDetails(byte[] head, int headBytes, byte[] tail, int tailOffset, int tailBytes) {
        this.head = head;
        this.headBytes = headBytes;
        this.tail = tail;
        this.tailOffset = tailOffset;
        this.tailBytes = tailBytes;
    }

    @JsonCreator
    static SplitDetails of(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return new SplitDetails(bytes, bytes.length, bytes, 0, 0);
    }

    /** Writes each text after its length, and before that the negated length of any prefix that it shares with the first. */
    public static ByteBuffer pack(List<SplitDetails> texts) {
        SplitDetails first = texts.getFirst();
        int[] prefixes = new int[texts.size()];
        int bytes = 0;
        for (int index = 0; index < prefixes.length; index++) {
            SplitDetails text = texts.get(index);
            prefixes[index] = index == 0 ? 0 : text.prefixOf(first.head, first.headBytes);
            bytes = Math.addExact(bytes, 2 * Integer.BYTES + text.headBytes - prefixes[index] + text.tailBytes);
        }
        ByteBuffer all = ByteBuffer.allocate(bytes);
        for (int index = 0; index < prefixes.length; index++) {
            SplitDetails text = texts.get(index);
            int prefix = prefixes[index];
            if (prefix > 0) {
                all.putInt(-prefix);
            }
            text.write(prefix, all.putInt(text.headBytes - prefix + text.tailBytes));
        }
        return all.flip();
    }

    /** Reverses {@link #pack}. The texts stay in this array. */
    public static List<SplitDetails> unpack(byte[] all) {
        List<SplitDetails> texts = new ArrayList<>();
        ByteBuffer rest = ByteBuffer.wrap(all);
        byte[] first = new byte[rest.getInt()];
        rest.get(first);
        texts.add(new SplitDetails(first, first.length, first, 0, 0));
        while (rest.hasRemaining()) {
            int prefix = rest.getInt(rest.position()) < 0 ? -rest.getInt() : 0;
            int length = rest.getInt();
            texts.add(new SplitDetails(first, prefix, all, rest.position(), length));
            rest.position(rest.position() + length);
        }
        return texts;
    }

    /** The same text, holding only the bytes that it cannot share with this neighbour. */
    public SplitDetails beside(SplitDetails neighbour) {
        int prefix = prefixOf(neighbour.head, neighbour.head.length);
        byte[] rest = bytesFrom(prefix);
        return new SplitDetails(neighbour.head, prefix, rest, 0, rest.length);
    }

    /** The same text, whose hash was stored beside it. */
    public SplitDetails withSha256(String stored) {
        var known = new SplitDetails(head, headBytes, tail, tailOffset, tailBytes);
        known.sha256 = stored;
        return known;
    }

    public int unsharedBytes() {
        return tailBytes;
    }

    public boolean isEmpty() {
        return headBytes + tailBytes == 0;
    }

    String sha256() {
        String known = sha256;
        if (known == null) {
            MessageDigest digest = Sha256.digest();
            digest.update(head, 0, headBytes);
            digest.update(tail, tailOffset, tailBytes);
            known = Sha256.hex(digest);
            sha256 = known;
        }
        return known;
    }

    @JsonValue
    @Override
    public String toString() {
        return new String(bytesFrom(0), UTF_8);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SplitDetails details && Arrays.equals(bytesFrom(0), details.bytesFrom(0));
    }

    @Override
    public int hashCode() {
        return headBytes + tailBytes;
    }

    private int prefixOf(byte[] other, int length) {
        int mismatch = Arrays.mismatch(head, 0, headBytes, other, 0, length);
        return mismatch < 0 ? length : mismatch;
    }

    private byte[] bytesFrom(int start) {
        return write(start, ByteBuffer.allocate(headBytes - start + tailBytes)).array();
    }

    private ByteBuffer write(int start, ByteBuffer out) {
        return out.put(head, start, headBytes - start).put(tail, tailOffset, tailBytes);
    }
}
