package shardproof.reconcile;

import static shardproof.row.Encoding.intAt;
import static shardproof.row.Encoding.longAt;
import static shardproof.scan.RowBatch.BUCKETS;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import shardproof.row.PackedKey;
import shardproof.scan.RowBatch;

/**
 * Writes every row of some buckets for the {@link FullJoin}. A record goes to the shard that the rule gives its row, so
 * that a misplaced source row meets its copy in the archive.
 *
 * <p>A list costs mostly by its bytes. So a record is one word, the low word of the row's hash, its file, the
 * fingerprints of its columns outside the key, and a {@link PackedKey}.
 * The first word has 40 bits of the fingerprint, the bucket, whether the row is misplaced, and the key's length. A length
 * of zero means that the length and the row's shard precede the key.
 */
public final class BucketRecords {
    private static final int FINGERPRINT_SHIFT = 24;
    private static final int BUCKET_SHIFT = 12;
    private static final int MISPLACED = 1 << 11;
    private static final int MOST_LENGTH = MISPLACED - 1;

    private final RunWriter writer;
    private final int[] columns;
    private final BitSet strayCells = new BitSet();
    private final PackedKey key = new PackedKey();

    private String path = "";

    /** The current file's number, once it has a record. */
    private int file = -1;

    /** @param columns the positions of those in which two rows of one key can differ */
    public BucketRecords(RunWriter writer, List<Integer> columns) {
        this.writer = writer;
        this.columns = Ints.toArray(columns);
    }

    public void beginFile(String newPath) {
        path = newPath;
        file = -1;
    }

    /** As much of a digest as records can give. */
    public static Digest shortened(Digest rows) {
        return new Digest(rows.count(), 0, rows.low());
    }

    /** The archive's cells in which the copies of misplaced source rows would lie. */
    public BitSet strayCells() {
        return strayCells;
    }

    public void add(RowBatch batch) {
        int[] cells = batch.cells();
        long[] hashes = batch.hashes();
        long[] fingerprints = batch.keyFingerprints();
        int[][] content = batch.columnFingerprints();
        int fixedBytes = Long.BYTES + (1 + columns.length) * Integer.BYTES;
        file = file >= 0 ? file : writer.name(path);
        for (int row = 0; row < batch.size(); row++) {
            batch.packKey(row, key);
            int bucket = cells[row] % BUCKETS;
            long head = fingerprints[row] >>> FINGERPRINT_SHIFT << FINGERPRINT_SHIFT
                    | (long) bucket << BUCKET_SHIFT
                    | (batch.misplaced(row) ? MISPLACED : 0);
            int shard = batch.ruleShard(row);
            boolean stray = shard != cells[row] / BUCKETS;
            if (stray) {
                strayCells.set(shard * BUCKETS + bucket);
            }
            boolean inFull = stray || key.size() > MOST_LENGTH;
            ByteBuffer out = writer.append(
                            shard,
                            inFull ? head : head | key.size(),
                            fixedBytes + (inFull ? 2 * Integer.BYTES : 0) + key.size())
                    .putLong(hashes[2 * row])
                    .putInt(file);
            for (int column : columns) {
                out.putInt(content[row][column]);
            }
            if (inFull) {
                out.putInt(key.size()).putInt(cells[row] / BUCKETS);
            }
            out.put(key.array(), 0, key.size());
        }
    }

    /** Steps through the records of a block. */
    static final class Cursor {
        final byte[] bytes;
        long hash;
        int file;
        int keyOffset;
        int keyLength;

        /** The one for which the row counts. */
        int shard;

        private final int blockShard;
        private final int end;
        private final int columnBytes;
        private final ByteBuffer columns;
        private int columnsOffset;
        private long head;

        Cursor(ByteBuffer block, int blockShard, int columnBytes) {
            this.columnBytes = columnBytes;
            this.blockShard = blockShard;
            bytes = block.array();
            columns = ByteBuffer.wrap(bytes);
            keyOffset = block.arrayOffset() + block.position();
            end = block.arrayOffset() + block.limit();
        }

        boolean next() {
            int at = keyOffset + keyLength;
            if (at == end) {
                return false;
            }
            head = longAt(bytes, at);
            hash = longAt(bytes, at + Long.BYTES);
            file = intAt(bytes, at + 2 * Long.BYTES);
            columnsOffset = at + 2 * Long.BYTES + Integer.BYTES;
            keyOffset = columnsOffset + columnBytes;
            keyLength = (int) head & MOST_LENGTH;
            shard = blockShard;
            if (keyLength == 0) {
                readInFull();
            }
            return true;
        }

        /** It is valid until the next call. */
        ByteBuffer columns() {
            return columns.limit(columnsOffset + columnBytes).position(columnsOffset);
        }

        boolean isIn(Slice slice) {
            return slice.holds(head);
        }

        long fingerprint() {
            return head >>> FINGERPRINT_SHIFT;
        }

        int cell() {
            return shard * BUCKETS + ((int) head >>> BUCKET_SHIFT & (BUCKETS - 1));
        }

        boolean isMisplaced() {
            return (head & MISPLACED) != 0;
        }

        private void readInFull() {
            keyLength = intAt(bytes, keyOffset);
            shard = intAt(bytes, keyOffset + Integer.BYTES);
            keyOffset += 2 * Integer.BYTES;
        }
    }
}
