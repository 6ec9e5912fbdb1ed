package shardproof.format.parquet;

import static shardproof.format.parquet.Thrift.STOP;

import io.airlift.compress.v3.xxhash.XxHash64JavaHasher;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.parquet.StoredColumn.Meaning;

/** A chunk's split-block Bloom filter: a value's XXH64 chooses a block of eight words, and one bit in each. */
final class BloomFilter {
    private static final String WHAT = "its Bloom filter";
    private static final int HEADER_BYTES = 256;
    private static final int BLOCK_BYTES = 32;

    /** The format's own. */
    private static final int[] SALTS = {
        0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31
    };

    private final StoredColumn column;
    private final Cursor blocks;
    private final byte[] plain = new byte[Integer.BYTES];

    private BloomFilter(StoredColumn column, Cursor blocks) {
        this.column = column;
        this.blocks = blocks;
    }

    /** Returns null for a filter that readers do not use. */
    static @Nullable BloomFilter read(FileWindow file, long start, StoredColumn column, Memory.Buffer buffer)
            throws FileFault {
        if (start < 0 || start >= file.size()) {
            throw FileFault.damaged("its Bloom filter lies outside the file");
        }
        int most = (int) Math.min(file.size() - start, HEADER_BYTES);
        Thrift in = new Thrift(file.read(start, most, WHAT));
        Grammar.BLOOM_FILTER_HEADER.check(in.copy());
        int length = 0;
        boolean known = column.physical() != Type.BOOLEAN && column.physical() != Type.INT96;
        for (int id = in.first(); id != STOP; id = in.next(id)) {
            switch (id) {
                case 1 -> length = in.i32();
                // The algorithm, the hash and the compression each have one choice so far.
                case 2, 3, 4 -> known &= in.later().first() == 1;
                default -> in.skip();
            }
        }
        if (!known) {
            return null;
        }
        long bits = start + most - in.cursor.remaining();
        in.cursor.require(length >= BLOCK_BYTES && length <= Math.min(file.size() - bits, Limits.PAGE_BYTES));
        return new BloomFilter(column, file.read(bits, length, WHAT, buffer));
    }

    boolean containsAll(StoredValues values, int count) {
        for (int i = 0; i < count; i++) {
            // NaN has many patterns of bits, so no reader can look it up.
            if (!contains(hash(values, i))
                    && !(column.meaning() == Meaning.FLOAT
                            && Double.isNaN(Bounds.Floats.value(values, i, column.parameter())))) {
                return false;
            }
        }
        return true;
    }

    private long hash(StoredValues values, int index) {
        if (column.isArray()) {
            return XxHash64JavaHasher.hash(values.data, values.offsets[index], values.lengths[index], 0);
        }
        if (column.width() == Long.BYTES) {
            return XxHash64JavaHasher.hash(values.numbers[index], 0);
        }
        LittleEndian.setInt(plain, 0, (int) values.numbers[index]);
        return XxHash64JavaHasher.hash(plain, 0, plain.length, 0);
    }

    private boolean contains(long hash) {
        int block = (int) (((hash >>> Integer.SIZE) * (blocks.remaining() / BLOCK_BYTES)) >>> Integer.SIZE);
        int at = blocks.position + block * BLOCK_BYTES;
        int all = 1;
        for (int word = 0; word < SALTS.length; word++) {
            all &= LittleEndian.intAt(blocks.bytes, at + word * Integer.BYTES) >>> (((int) hash * SALTS[word]) >>> 27);
        }
        return all != 0;
    }
}
