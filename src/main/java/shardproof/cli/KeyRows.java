package shardproof.cli;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.job.Job;
import shardproof.job.RangeBounds;
import shardproof.row.Column;
import shardproof.row.Encoder;
import shardproof.row.Values;

/** Chooses the rows of one key from a whole file, as far as they lie in the job's range. */
final class KeyRows implements RowReader.RowChoice {
    private final List<Column> columns;
    private final Map<String, byte[]> key = new HashMap<>();
    private final @Nullable RangeBounds range;
    private final Encoder encoder = new Encoder();
    private final Queue<Long> numbers = new ArrayDeque<>();
    private final List<Long> outside = new ArrayList<>();
    private long rowsBefore;

    KeyRows(Job job, Map<String, String> key) {
        columns = job.columns();
        range = job.rangeBounds();
        key.forEach((column, shown) -> this.key.put(column, Values.fromDisplay(job.typeOf(column), shown)));
    }

    @Override
    public boolean needs(int column) {
        return key.containsKey(columns.get(column).name()) || (range != null && range.column() == column);
    }

    @Override
    public int choose(RowReader.Batch batch, int[] wanted) throws FileFault {
        int count = 0;
        for (int row = 0; row < batch.size(); row++) {
            if (!hasKey(batch, row)) {
                continue;
            }
            if (range == null || range.contains(value(batch, range.column(), row), 0)) {
                wanted[count++] = row;
                numbers.add(rowsBefore + row + 1);
            } else {
                outside.add(rowsBefore + row + 1);
            }
        }
        rowsBefore += batch.size();
        return count;
    }

    /** The number in its file, from 1, of the next row that was chosen. */
    long nextNumber() {
        return numbers.remove();
    }

    /** The numbers of the key's rows that were passed over. */
    List<Long> outsideTheRange() {
        return outside;
    }

    List<byte[]> values(RowReader.Batch batch, int row) throws FileFault {
        List<byte[]> values = new ArrayList<>();
        for (int column = 0; column < columns.size(); column++) {
            values.add(value(batch, column, row));
        }
        return List.copyOf(values);
    }

    private boolean hasKey(RowReader.Batch batch, int row) throws FileFault {
        for (int index = 0; index < columns.size(); index++) {
            byte[] wanted = key.get(columns.get(index).name());
            if (wanted != null && !Arrays.equals(wanted, value(batch, index, row))) {
                return false;
            }
        }
        return true;
    }

    private byte[] value(RowReader.Batch batch, int column, int row) throws FileFault {
        encoder.clear();
        batch.column(column).encode(row, encoder);
        return encoder.toByteArray();
    }
}
