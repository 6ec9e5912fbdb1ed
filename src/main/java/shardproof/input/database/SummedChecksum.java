package shardproof.input.database;

import static java.util.stream.Collectors.joining;
import static shardproof.input.database.RowChecksum.requireSame;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.stream.IntStream;
import shardproof.common.Sha256;
import shardproof.input.InputException;

/**
 * Adds up each of the four signed words of the rows' SHA-256s, and hashes the sums in decimal. A slice has all rows of its keys, so
 * neither side could sort their hashes. The sums have no modulus, under which many equal rows would cancel.
 */
final class SummedChecksum implements RowChecksum {
    private static final int WORDS = 4;

    /** The same in SQL, as an aggregate of the column {@code hash}. */
    static final String SQL = IntStream.range(0, WORDS)
            .mapToObj(word ->
                    "\n    pg_catalog.sum(('x' || pg_catalog.encode(pg_catalog.substr(hash, %s, 8), 'hex'))::bit(64)::bigint)"
                            .formatted(1 + word * Long.BYTES))
            .collect(joining(",", "pg_catalog.sha256(pg_catalog.convert_to(pg_catalog.concat_ws(' ',", "), 'UTF8'))"));

    private final MessageDigest digest = Sha256.digest();
    private final Sums all = new Sums();
    private Sums again = new Sums();
    private long expectedAgain;

    /** Each sum has 128 bits, in two's complement. */
    private static final class Sums {
        final long[] high = new long[WORDS];
        final long[] low = new long[WORDS];
        long rows;

        void add(byte[] hash) {
            ByteBuffer words = ByteBuffer.wrap(hash);
            for (int index = 0; index < WORDS; index++) {
                long word = words.getLong();
                low[index] += word;
                high[index] += (word < 0 ? -1 : 0) + (Long.compareUnsigned(low[index], word) < 0 ? 1 : 0);
            }
            rows++;
        }

        BigInteger sum(int index) {
            return new BigInteger(ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(high[index])
                    .putLong(low[index])
                    .array());
        }
    }

    @Override
    public void rewind() {
        expectedAgain = all.rows;
        again = new Sums();
    }

    @Override
    public void requireAllAgain() throws InputException {
        requireSame(expectedAgain == 0);
    }

    @Override
    public boolean add(RowRecord row) throws InputException {
        row.hashColumns(digest);
        if (expectedAgain == 0) {
            all.add(digest.digest());
            return true;
        }
        again.add(digest.digest());
        requireSame(--expectedAgain > 0 || Arrays.equals(again.low, all.low));
        return false;
    }

    @Override
    public SliceSum finish(KeySlice slice) {
        String sums = IntStream.range(0, WORDS)
                .mapToObj(word -> all.sum(word).toString())
                .collect(joining(" "));
        return new SliceSum(slice, all.rows, Sha256.hex(sums));
    }
}
