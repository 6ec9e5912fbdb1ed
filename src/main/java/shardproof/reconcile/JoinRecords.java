package shardproof.reconcile;

import static shardproof.scan.RowBatch.BUCKETS;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import shardproof.scan.RowBatch;

/**
 * Writes the wanted rows of a second read for the {@link Join}. A record's payload is its flags, its file, how many rows
 * it stands for, the sum of their hashes, and the lengths and bytes of the key and of the columns' fingerprints. Where keys
 * may repeat, a record stands only for equal rows, and has the hash of one.
 */
public final class JoinRecords {
    static final int MISPLACED = 1;

    /** The row's whole bucket is wanted. */
    static final int WHOLE_BUCKET = 2;

    /** A misplaced source row, whose copy in another shard of the archive is looked for. */
    static final int COPY_SOUGHT = 4;

    /** Such a copy. It does not count for the shard whose join gets it. */
    static final int COPY = 8;

    /** Further rows of a key that has a record already. */
    static final int FURTHER = 16;

    /** Those rows do not all equal that record's. */
    static final int UNEQUAL = 32;

    /** The key has more rows on one side, and their content does not count. */
    static final int KEY_ONLY = 64;

    private static final int[] NO_COLUMNS = {};
    private static final int FIXED_BYTES = 1 + 3 * Integer.BYTES + 3 * Long.BYTES;
    private static final int MOST_RECENT_KEYS = 8192;

    private final RunWriter writer;
    private final Wanted wanted;
    private final boolean archive;
    private final boolean keysRepeat;

    /** The keys that the current file has shown lately. One key in millions of rows then takes two records. */
    private final Map<Identity, Recent> recent = new LinkedHashMap<>();

    private String path = "";

    /** The current file's number, once it has a record. */
    private int file = -1;

    /** {@code hash} is a word of the row's hash where keys may repeat, and otherwise zero. */
    private record Identity(int cell, long fingerprint, int flags, long hash) {}

    private static final class Recent {
        final byte[] key;
        final Digest first;
        final int[] columns;
        Digest further = Digest.EMPTY;
        boolean unequal;

        Recent(byte[] key, Digest first, int[] columns) {
            this.columns = columns;
            this.key = key;
            this.first = first;
        }
    }

    public JoinRecords(RunWriter writer, Wanted wanted, boolean keysRepeat) {
        this.keysRepeat = keysRepeat;
        this.writer = writer;
        this.wanted = wanted;
        archive = wanted.side() == Side.ARCHIVE;
    }

    public void beginFile(String newPath) {
        flush();
        path = newPath;
        file = -1;
    }

    /** Takes a batch that {@link Wanted} has filtered. */
    public void add(RowBatch batch) {
        int[][] columns = null;
        for (int row = 0; row < batch.size(); row++) {
            int cell = batch.cells()[row];
            int shard = cell / BUCKETS;
            long key = DifferenceTable.shortFingerprint(batch.keyFingerprints()[row]);
            if (!wanted.joins(cell, key)) {
                continue;
            }
            if (columns == null && batch.hasContent()) {
                columns = batch.columnFingerprints();
            }
            int[] ownColumns = columns != null ? columns[row] : NO_COLUMNS;
            boolean sought = false;
            // Where keys repeat, an equal row in the archive may be the copy of another source row.
            for (MisplacedKey stray : keysRepeat ? List.<MisplacedKey>of() : wanted.misplaced(key)) {
                if (archive && stray.ruleShard() == shard) {
                    add(batch, row, stray.shard() * BUCKETS + cell % BUCKETS, COPY, ownColumns);
                }
                sought |= !archive && stray.shard() == shard && stray.ruleShard() == batch.ruleShard(row);
            }
            if (!wanted.wantsTableOf(shard) && (wanted.wantsBucket(cell) || wanted.names(shard, key))) {
                int flags = (batch.misplaced(row) ? MISPLACED : 0)
                        | (wanted.isUneven(shard, key) ? KEY_ONLY : 0)
                        | (wanted.wantsBucket(cell) ? WHOLE_BUCKET : 0)
                        | (sought ? COPY_SOUGHT : 0);
                add(batch, row, cell, flags, ownColumns);
            }
        }
    }

    public List<RunWriter.Run> finish() {
        flush();
        return writer.finish();
    }

    private void add(RowBatch batch, int row, int cell, int flags, int[] columns) {

        Digest hash = batch.hasContent()
                ? new Digest(1, batch.hashes()[2 * row + 1], batch.hashes()[2 * row])
                : new Digest(1, 0, 0);
        Identity identity = new Identity(cell, batch.keyFingerprints()[row], flags, keysRepeat ? hash.low() : 0);
        byte[] key = batch.key(row);
        Recent seen = recent.get(identity);
        if (seen != null && Arrays.equals(seen.key, key) && (!keysRepeat || hash.equals(seen.first))) {
            seen.further = seen.further.plus(hash);
            seen.unequal |= !hash.equals(seen.first);
            return;
        }
        write(identity, 0, hash, key, columns);
        if (recent.size() == MOST_RECENT_KEYS) {
            flush();
        }
        recent.putIfAbsent(identity, new Recent(key, hash, keysRepeat ? columns : NO_COLUMNS));
    }

    private void flush() {
        recent.forEach((identity, seen) -> {
            if (seen.further.count() > 0) {
                Digest rows = keysRepeat
                        ? new Digest(seen.further.count(), seen.first.high(), seen.first.low())
                        : seen.further;
                write(identity, FURTHER | (seen.unequal ? UNEQUAL : 0), rows, seen.key, seen.columns);
            }
        });
        recent.clear();
    }

    private void write(Identity identity, int moreFlags, Digest rows, byte[] key, int[] columns) {
        file = file >= 0 ? file : writer.name(path);
        int columnBytes = columns.length * Integer.BYTES;
        ByteBuffer out = writer.append(
                        identity.cell / BUCKETS, identity.fingerprint, FIXED_BYTES + key.length + columnBytes)
                .put((byte) (identity.flags | moreFlags))
                .putInt(file)
                .putLong(rows.count())
                .putLong(rows.high())
                .putLong(rows.low())
                .putInt(key.length)
                .putInt(columnBytes)
                .put(key);
        for (int column : columns) {
            out.putInt(column);
        }
    }
}
