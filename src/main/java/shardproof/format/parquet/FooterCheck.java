package shardproof.format.parquet;

import static shardproof.format.parquet.Thrift.STOP;

import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.parquet.StoredColumn.Meaning;

/**
 * Finds what in a footer keeps a query engine from opening the file, though this reader needs none of it. The numbers
 * in the switches are the field ids of parquet.thrift.
 */
final class FooterCheck {
    private FooterCheck() {}

    /** Returns a read-back fault, or throws if not even the generated readers can parse the footer. */
    static @Nullable FileFault fault(Footer footer) throws FileFault {
        try {
            Grammar.FOOTER.check(new Thrift(footer.bytes().copy()));
            checkChunks(footer);
            if (footer.columnOrders() != null) {
                checkOrders(footer.columnOrders().copy(), footer.schema());
            }
            return null;
        } catch (FileFault e) {
            Grammar.parse(footer.bytes(), new FileMetaData());
            return FileFault.readBack("the footer breaks the format's rules, so query engines cannot open the file");
        }
    }

    private static void checkChunks(Footer footer) throws FileFault {
        boolean framedLz4 = false;
        boolean rawLz4 = false;
        for (Footer.RowGroup group : footer.rowGroups()) {
            for (StoredChunk chunk : group.chunks()) {
                framedLz4 |= chunk.isCompressedWith(CompressionCodec.LZ4);
                rawLz4 |= chunk.isCompressedWith(CompressionCodec.LZ4_RAW);
                if (chunk.sizeStatistics != null) {
                    checkSizes(
                            chunk.sizeStatistics.copy(),
                            footer.schema().leaves().get(chunk.leaf));
                }
            }
        }
        // The numbers of the two differ in one bit, DuckDB reads only one of them, and no writer mixes them.
        footer.bytes().require(!(framedLz4 && rawLz4));
    }

    private static void checkSizes(Thrift in, StoredColumn column) throws FileFault {
        for (int id = in.first(); id != STOP; id = in.next(id)) {
            Thrift value = in.later();
            switch (id) {
                case 1 -> in.cursor.require(column.physical() == Type.BYTE_ARRAY);
                case 2, 3 -> {
                    int levels = value.list();
                    in.cursor.require(
                            levels == 0 || levels == 1 + (id == 2 ? column.repetition() : column.definition()));
                }
                default -> {}
            }
        }
    }

    /** The orders are the type's own, IEEE 754's total order, and that of time for INT96. {@link Bounds} knows these. */
    private static void checkOrders(Thrift in, Schema schema) throws FileFault {
        in.cursor.require(in.list() == schema.leaves().size());
        for (StoredColumn column : schema.leaves()) {
            for (int id = in.first(); id != STOP; id = in.next(id)) {
                in.cursor.require(
                        switch (id) {
                            case 1 -> true;
                            case 2 -> column.meaning() == Meaning.FLOAT;
                            case 3 -> column.physical() == Type.INT96;
                            default -> false;
                        });
                in.skip(Thrift.STRUCT);
            }
        }
    }
}
