package shardproof.scan;

import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.any.AnyReader;
import shardproof.input.RowSource;
import shardproof.job.Job;
import shardproof.row.Column;

/**
 * Tells whether a file whose columns do not fit the job holds any compared row. A live archive's later files follow
 * later schemas, and the job of a released range cannot be edited to fit them.
 */
final class RangeProbe {
    private final RangeFilter range;

    /** The range's column, and then the key's, in which a NULL is a fault anywhere. */
    private final List<Column> columns = new ArrayList<>();

    private final int firstKey;

    RangeProbe(Job job, RangeFilter range) {
        this.range = range;
        Column ranged = job.columns().get(range.column());
        columns.add(ranged);
        job.columns().stream()
                .filter(column -> job.key().contains(column.name()) && !column.equals(ranged))
                .forEach(columns::add);
        firstKey = job.key().contains(ranged.name()) ? 0 : 1;
    }

    /** Whether the fault is one that a later schema can cause. */
    static boolean mayExcuse(@Nullable FileFault fault) {
        return fault != null && (fault.code() == Code.VALUE_INVALID || fault.code() == Code.COLUMNS_DIFFER);
    }

    /** What reading only these columns gives, if that shows every row to lie outside the range, and else null. */
    RowReader.@Nullable Result whollyOutside(RowSource source, ReadOptions options, RowReader.RowGroups groups)
            throws FileFault {
        boolean[] outside = new boolean[BATCH_ROWS];
        long[] excused = {0};
        try (RowReader reader = new AnyReader(columns)) {
            RowReader.Result read = source.read(reader, options.ignoringOthers(), groups, null, batch -> {
                boolean nullKey = false;
                for (int column = firstKey; column < columns.size(); column++) {
                    nullKey |= batch.values(column).hasNull();
                }
                excused[0] += nullKey ? 0 : range.markOutside(batch.column(0), outside);
            });
            return excused[0] == read.rows() ? read : null;
        } catch (FileFault e) {
            if (mayExcuse(e)) {
                return null;
            }
            throw e;
        }
    }
}
