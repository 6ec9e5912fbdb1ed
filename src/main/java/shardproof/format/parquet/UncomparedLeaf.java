package shardproof.format.parquet;

import static shardproof.format.RowReader.BATCH_ROWS;

import shardproof.format.FileFault;

/**
 * A leaf of an archive's column that the job does not compare. Nobody needs its values, but a filter on it skips whole rows
 * by its statistics, page index, Bloom filter, dictionary or order. So it is decoded, and held to those.
 *
 * @param flat whether the leaf is a whole column, with one entry a row
 */
record UncomparedLeaf(int leaf, boolean flat) {
    /** The compared rows can still be read, so whatever is wrong here is a read-back fault. */
    void check(Footer footer, Footer.RowGroup group, ReadContext context) throws FileFault {
        if (!context.checksReadBack()) {
            return;
        }
        StoredColumn stored = footer.writer().leaves().get(leaf);
        ChunkReader chunk = context.spareReader(flat);
        try {
            chunk.openUncompared(
                    group.chunks().get(leaf), stored, footer.totalOrders().get(leaf));
            while (chunk.hasEntries()) {
                chunk.read(Math.min(chunk.available(), BATCH_ROWS), context.values);
            }
            chunk.finish();
        } catch (FileFault e) {
            if (!e.liesInFile()) {
                throw e;
            }
            context.deferReadBack(stored.name(), "it is uncompared, and cannot be read (" + e.getMessage() + ")");
        } finally {
            chunk.release();
            context.release();
        }
    }
}
