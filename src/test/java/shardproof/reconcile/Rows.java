package shardproof.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.LongStream;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.PackedKey;
import shardproof.scan.RowBatch;

/** A batch whose cells, hashes and fingerprints a test chooses. */
record Rows(List<Rows.One> rows, int rowGroup) implements RowBatch {
    Rows(List<One> rows) {
        this(rows, 0);
    }

    record One(int cell, long fingerprint, String key, long high, long low, boolean misplaced) {
        static One hashed(int cell, long high, long low) {
            return new One(cell, 0, "", high, low, false);
        }

        static One keyed(int cell, long fingerprint) {
            return new One(cell, fingerprint, "", 0, 0, false);
        }

        One astray() {
            return new One(cell, fingerprint, key, high, low, true);
        }

        Digest digest() {
            return new Digest(1, high, low);
        }
    }

    static Digest digest(List<One> rows) {
        return rows.stream().map(One::digest).reduce(Digest.EMPTY, Digest::plus);
    }

    @Override
    public int size() {
        return rows.size();
    }

    @Override
    public int[] cells() {
        return rows.stream().mapToInt(One::cell).toArray();
    }

    @Override
    public long[] hashes() {
        return rows.stream()
                .flatMapToLong(row -> LongStream.of(row.low, row.high))
                .toArray();
    }

    @Override
    public long[] keyFingerprints() {
        return rows.stream().mapToLong(One::fingerprint).toArray();
    }

    @Override
    public boolean anyMisplaced() {
        return rows.stream().anyMatch(One::misplaced);
    }

    @Override
    public boolean misplaced(int row) {
        return rows.get(row).misplaced;
    }

    @Override
    public int rowGroup() {
        return rowGroup;
    }

    @Override
    public int ruleShard(int row) {
        return 0;
    }

    /** Two columns, which follow the halves of the hash. */
    @Override
    public int[][] columnFingerprints() {
        return rows.stream()
                .map(row -> new int[] {Long.hashCode(row.high), Long.hashCode(row.low)})
                .toArray(int[][]::new);
    }

    @Override
    public void packKey(int row, PackedKey out) {
        var value = new ColumnVector(ColumnType.STRING, 1);
        value.putBytes(ColumnType.STRING, key(row), 0, key(row).length);
        out.clear();
        out.add(value, 0);
    }

    @Override
    public byte[] key(int row) {
        return rows.get(row).key.getBytes(UTF_8);
    }
}
