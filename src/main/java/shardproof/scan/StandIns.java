package shardproof.scan;

import static shardproof.scan.NhKernel.MOST_BYTES;
import static shardproof.scan.NhSums.TERM_WORDS;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.ShortBufferException;
import shardproof.common.Sha256;
import shardproof.format.ColumnValues;
import shardproof.row.ColumnVector;

/** Condenses a payload that is too long for NH: it is cut into pieces, and its stand-in is the HMAC of their sums. */
final class StandIns {
    /** The pieces that are hashed in one call of the kernel. */
    private static final int PIECES = 64;

    private final NhKey key;
    private final Mac condenser;
    private final int[] offsets = new int[PIECES];
    private final int[] lengths = new int[PIECES];
    private final long[] terms = new long[PIECES * TERM_WORDS];
    private final ByteBuffer sums =
            ByteBuffer.allocate(PIECES * NhKey.PASSES * 2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final byte[] standIn = new byte[Sha256.BYTES + ColumnVector.SLACK_BYTES];

    StandIns(NhKey key, Mac condenser) {
        this.key = key;
        this.condenser = condenser;
    }

    /** The stand-in, with slack after it, in an array that the next call overwrites. */
    byte[] of(byte[] data, int offset, int length, NhKernel kernel) {
        for (int done = 0; done < length; ) {
            int count = 0;
            for (; count < PIECES && done < length; count++, done += MOST_BYTES) {
                offsets[count] = offset + done;
                lengths[count] = Math.min(MOST_BYTES, length - done);
            }
            Arrays.fill(terms, 0, count * TERM_WORDS, 0);
            kernel.addBytes(new NhMessages(data, offsets, lengths, 0, ColumnValues.IN_ORDER, count), key, terms);
            sums.clear();
            for (int at = 0; at < count * TERM_WORDS; at += TERM_WORDS) {
                sums.putLong(NhSums.low(terms, at)).putLong(NhSums.high(terms, at));
                sums.putLong(NhSums.low(terms, at + 1)).putLong(NhSums.high(terms, at + 1));
            }
            condenser.update(sums.flip());
        }
        try {
            condenser.doFinal(standIn, 0);
        } catch (ShortBufferException e) {
            throw new AssertionError("the array holds a whole HMAC", e);
        }
        return standIn;
    }
}
