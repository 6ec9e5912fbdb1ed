package shardproof.format.parquet;

import static shardproof.format.parquet.Thrift.STOP;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.Signature;

/**
 * A file's footer, found to be unencrypted, within the limits and in agreement with itself. The numbers in the switches
 * are the field ids of parquet.thrift.
 *
 * @param start its offset in the file
 * @param bytes the footer as it is stored, valid until the next file is opened
 * @param totalOrders the leaves whose statistics follow IEEE 754's total order, and not their type's
 */
record Footer(
        Schema schema,
        long rows,
        List<RowGroup> rowGroups,
        Writer writer,
        BitSet totalOrders,
        long start,
        Cursor bytes,
        @Nullable Thrift columnOrders) {
    static final int MAGIC_BYTES = 4;
    static final int PAR1 = 0x3152_4150;

    private static final int TAIL_BYTES = Integer.BYTES + MAGIC_BYTES;
    private static final int PARE = 0x4552_4150;
    private static final String WHAT = "the footer";

    /** Has a chunk for each leaf of the schema. */
    record RowGroup(long rows, List<StoredChunk> chunks) {}

    static Footer read(FileWindow file, Schemas schemas) throws FileFault {
        Cursor cursor = locate(file);
        long start = file.size() - TAIL_BYTES - cursor.remaining();
        Cursor bytes = cursor.copy();
        Thrift in = new Thrift(cursor);
        Schema schema = null;
        long rows = -1;
        List<RowGroup> groups = null;
        Thrift keyValues = null;
        Thrift createdBy = null;
        Thrift columnOrders = null;
        BitSet totalOrders = new BitSet(0);
        for (int id = in.first(); id != STOP; id = in.next(id)) {
            switch (id) {
                case 2 -> {
                    cursor.require(schema == null);
                    schema = schemas.read(in);
                }
                case 3 -> rows = in.i64();
                case 4 -> {
                    cursor.require(groups == null);
                    groups = rowGroups(in, schema, start);
                }
                case 5 -> keyValues = in.later();
                case 6 -> createdBy = in.later();
                case 7 -> {
                    columnOrders = in.later();
                    readOrders(columnOrders.copy(), totalOrders);
                }
                case 8 -> throw new FileFault(Code.FILE_UNSUPPORTED, StoredChunk.ENCRYPTED);
                default -> in.skip();
            }
        }
        if (schema == null || groups == null) {
            throw cursor.damaged();
        }
        long held = 0;
        for (RowGroup group : groups) {
            held += group.rows;
            cursor.require(held >= 0);
        }
        if (held != rows) {
            throw FileFault.damaged("counts disagree: the footer says %d rows and its row groups hold %d", rows, held);
        }
        return new Footer(
                schema,
                rows,
                groups,
                schemas.writer(schema, keyValues, createdBy),
                totalOrders,
                start,
                bytes,
                columnOrders);
    }

    private static Cursor locate(FileWindow file) throws FileFault {
        long size = file.size();
        if (size == 0) {
            throw FileFault.damaged("the file is empty, which no Parquet file is");
        }
        int head = size < MAGIC_BYTES ? 0 : file.isWhole() ? file.intAt(0) : PAR1;
        if (head != PAR1) {
            throw head == PARE ? new FileFault(Code.FILE_UNSUPPORTED, StoredChunk.ENCRYPTED) : otherFormat(file);
        }
        if (size < MAGIC_BYTES + TAIL_BYTES || file.intAt(size - MAGIC_BYTES) != PAR1) {
            throw FileFault.damaged("the footer is cut short");
        }
        long length = Integer.toUnsignedLong(file.intAt(size - TAIL_BYTES));
        Limits.check(WHAT, length, Limits.FOOTER_BYTES);
        if (length > size - TAIL_BYTES - MAGIC_BYTES) {
            throw FileFault.damaged("the footer claims to be longer than the file");
        }
        return file.readFooter(size - TAIL_BYTES - length, (int) length, WHAT);
    }

    private static List<RowGroup> rowGroups(Thrift in, @Nullable Schema schema, long pagesEnd) throws FileFault {
        if (schema == null) {
            throw in.cursor.damaged();
        }
        return new RowGroupList(in, each -> rowGroup(each, schema, pagesEnd));
    }

    private static RowGroup rowGroup(Thrift in, Schema schema, long pagesEnd) throws FileFault {
        List<StoredColumn> leaves = schema.leaves();
        List<StoredChunk> chunks = List.of();
        long rows = -1;
        Thrift sorting = null;
        for (int id = in.first(); id != STOP; id = in.next(id)) {
            switch (id) {
                case 1 -> {
                    in.cursor.require(chunks.isEmpty());
                    chunks = chunks(in, schema, pagesEnd);
                }
                case 3 -> rows = in.i64();
                case 4 -> sorting = in.later();
                default -> in.skip();
            }
        }
        in.cursor.require(rows >= 0 && !chunks.isEmpty());
        for (int leaf = 0; leaf < leaves.size(); leaf++) {
            chunks.get(leaf).sortingColumns = sorting;
            long values = chunks.get(leaf).values;
            if (leaves.get(leaf).repetition() == 0 ? values != rows : values < rows) {
                throw FileFault.damaged("counts disagree: %d values in a row group of %d rows", values, rows)
                        .inColumn(leaves.get(leaf).name());
            }
        }
        return new RowGroup(rows, chunks);
    }

    private static List<StoredChunk> chunks(Thrift in, Schema schema, long pagesEnd) throws FileFault {
        int leaves = schema.leaves().size();
        int count = in.list(Thrift.STRUCT);
        if (count != leaves) {
            throw FileFault.damaged("counts disagree: the schema has %d columns and a row group has %d", leaves, count);
        }
        List<StoredChunk> chunks = new ArrayList<>(leaves);
        for (int leaf = 0; leaf < leaves; leaf++) {
            try {
                chunks.add(StoredChunk.read(in, schema, leaf, pagesEnd));
            } catch (FileFault e) {
                throw e.inColumn(schema.leaves().get(leaf).name());
            }
        }
        return chunks;
    }

    private static void readOrders(Thrift in, BitSet totalOrders) throws FileFault {
        int count = in.list(Thrift.STRUCT);
        for (int leaf = 0; leaf < count; leaf++) {
            for (int id = in.first(); id != STOP; id = in.next(id)) {
                totalOrders.set(leaf, id == 2);
                in.skip();
            }
        }
    }

    private static FileFault otherFormat(FileWindow file) {
        String cause = Signature.of(file.content())
                .map(kind -> "it looks like " + kind
                        + (kind.mayBeCsv() ? "; CSV needs `format: csv` on its side" : ", which is not read"))
                .orElse("it does not start with PAR1");
        return new FileFault(Code.FILE_UNSUPPORTED, "not a Parquet file: " + cause);
    }
}
