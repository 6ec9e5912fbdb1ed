package shardproof.input.database;

import static shardproof.common.Sha256.BYTES;
import static shardproof.input.database.RowChecksum.requireSame;

import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;
import shardproof.common.Code;
import shardproof.common.Sha256;
import shardproof.input.InputException;
import shardproof.row.Encoding;

/** The SHA-256 of the sorted SHA-256s of rows. It does not depend on their order, since a DELETE returns them in any. */
final class SliceChecksum implements RowChecksum {
    private static final int INDEX_BITS = 22;

    /** Four times what a slice is planned with. So many hashes take 128 MiB. */
    static final int MAX_ROWS = 1 << INDEX_BITS;

    private static final int PAGE_ROWS = 1 << 12;

    private final MessageDigest digest = Sha256.digest();
    private final byte[][] pages = new byte[MAX_ROWS / PAGE_ROWS][];
    private int rows;
    private int expectedAgain;

    @Override
    public void rewind() {
        expectedAgain = rows;
    }

    @Override
    public void requireAllAgain() throws InputException {
        requireSame(expectedAgain == 0);
    }

    @Override
    public boolean add(RowRecord row) throws InputException {
        if (expectedAgain > 0) {
            int known = rows - expectedAgain--;
            row.hashColumns(digest);
            requireSame(Arrays.equals(digest.digest(), 0, BYTES, page(known), offset(known), offset(known) + BYTES));
            return false;
        }
        if (rows == MAX_ROWS) {
            throw new InputException(
                    Code.FILE_OVER_LIMIT,
                    "a slice of the table has grown beyond " + MAX_ROWS + " rows. Stop the writes to these rows.");
        }
        if (rows % PAGE_ROWS == 0) {
            pages[rows / PAGE_ROWS] = new byte[PAGE_ROWS * BYTES];
        }
        row.hashColumns(digest);
        try {
            digest.digest(page(rows), offset(rows), BYTES);
        } catch (DigestException e) {
            throw new AssertionError("the page has room for the hash", e);
        }
        rows++;
        return true;
    }

    @Override
    public SliceSum finish(KeySlice slice) {
        // Each entry is a hash's first bits and its row, so that one sort of numbers settles nearly all of the order.
        long[] order = new long[rows];
        Arrays.setAll(order, row -> ((Encoding.longAt(page(row), offset(row)) ^ Long.MIN_VALUE) & -MAX_ROWS) | row);
        Arrays.sort(order);
        for (int next = 1; next < rows; next++) {
            for (int at = next; at > 0 && isBefore(order[at], order[at - 1]); at--) {
                long earlier = order[at];
                order[at] = order[at - 1];
                order[at - 1] = earlier;
            }
        }
        for (long entry : order) {
            digest.update(page(row(entry)), offset(row(entry)), BYTES);
        }
        return new SliceSum(slice, rows, Sha256.hex(digest));
    }

    private boolean isBefore(long entry, long other) {
        if (entry >> INDEX_BITS != other >> INDEX_BITS) {
            return entry < other;
        }
        int at = offset(row(entry));
        int otherAt = offset(row(other));
        return Arrays.compareUnsigned(page(row(entry)), at, at + BYTES, page(row(other)), otherAt, otherAt + BYTES) < 0;
    }

    private byte[] page(int row) {
        return pages[row / PAGE_ROWS];
    }

    private static int offset(int row) {
        return row % PAGE_ROWS * BYTES;
    }

    private static int row(long entry) {
        return (int) (entry & (MAX_ROWS - 1));
    }
}
