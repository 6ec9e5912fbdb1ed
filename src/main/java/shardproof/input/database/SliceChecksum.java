package shardproof.input.database;

import static shardproof.common.Sha256.BYTES;

import com.google.common.primitives.Bytes;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Sha256;
import shardproof.input.InputException;
import shardproof.row.Encoding;

/** The SHA-256 of the sorted SHA-256s of rows. It does not depend on their order, since a DELETE returns them in any. */
final class SliceChecksum {
    private static final int INDEX_BITS = 22;

    /** Four times what a slice is planned with. So many hashes take 128 MiB. */
    static final int MAX_ROWS = 1 << INDEX_BITS;

    private static final int PAGE_ROWS = 1 << 7;

    private final MessageDigest digest = Sha256.digest();
    private final byte[] hash = new byte[BYTES];

    /** By their first byte. Each fits a core's cache while it is sorted. */
    private final Bucket[] buckets =
            Stream.generate(Bucket::new).limit(1 << Byte.SIZE).toArray(Bucket[]::new);

    private int rows;

    void add(RowRecord row) throws InputException {
        if (rows == MAX_ROWS) {
            throw new InputException(
                    Code.FILE_OVER_LIMIT,
                    "a slice of the table has grown beyond " + MAX_ROWS + " rows. Stop the writes to these rows.");
        }
        row.hashColumns(digest);
        try {
            digest.digest(hash, 0, BYTES);
        } catch (DigestException e) {
            throw new AssertionError("the array has room for the hash", e);
        }
        buckets[Byte.toUnsignedInt(hash[0])].add(hash);
        rows++;
    }

    SliceSum finish(KeySlice slice) {
        for (Bucket bucket : buckets) {
            digest.update(bucket.sorted());
        }
        return new SliceSum(slice, rows, Sha256.hex(digest));
    }

    /** Hashes with the same first byte. */
    static final class Bucket {
        private final List<byte[]> pages = new ArrayList<>();
        private int rows;

        void add(byte[] hash) {
            if (rows % PAGE_ROWS == 0) {
                pages.add(new byte[PAGE_ROWS * BYTES]);
            }
            System.arraycopy(hash, 0, pages.getLast(), rows++ % PAGE_ROWS * BYTES, BYTES);
        }

        byte[] sorted() {
            byte[] hashes = Bytes.concat(pages.toArray(byte[][]::new));
            // Each entry is a hash's first bits and its row, so that one sort of numbers settles nearly all of the
            // order.
            long[] order = new long[rows];
            Arrays.setAll(order, row -> (Encoding.longAt(hashes, row * BYTES) & -MAX_ROWS) | row);
            Arrays.sort(order);
            byte[] sorted = new byte[rows * BYTES];
            for (int next = 0; next < rows; next++) {
                int from = (int) (order[next] & (MAX_ROWS - 1)) * BYTES;
                int to = next * BYTES;
                for (;
                        to > 0 && Arrays.compareUnsigned(hashes, from, from + BYTES, sorted, to - BYTES, to) < 0;
                        to -= BYTES) {
                    System.arraycopy(sorted, to - BYTES, sorted, to, BYTES);
                }
                System.arraycopy(hashes, from, sorted, to, BYTES);
            }
            return sorted;
        }
    }
}
