package shardproof.cli;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.row.Column;
import shardproof.row.Encoder;
import shardproof.row.Values;

/** Chooses the rows of one key from a whole file. */
final class KeyRows implements RowReader.RowChoice {
    private final List<Column> columns;
    private final Map<String, String> key;
    private final Encoder encoder = new Encoder();
    private final Queue<Long> numbers = new ArrayDeque<>();
    private long rowsBefore;

    KeyRows(List<Column> columns, Map<String, String> key) {
        this.columns = columns;
        this.key = key;
    }

    @Override
    public boolean needs(int column) {
        return key.containsKey(columns.get(column).name());
    }

    @Override
    public int choose(RowReader.Batch batch, int[] wanted) throws FileFault {
        int count = 0;
        for (int row = 0; row < batch.size(); row++) {
            if (hasKey(batch, row)) {
                wanted[count++] = row;
                numbers.add(rowsBefore + row + 1);
            }
        }
        rowsBefore += batch.size();
        return count;
    }

    /** The number in its file, from 1, of the next row that was chosen. */
    long nextNumber() {
        return numbers.remove();
    }

    List<byte[]> values(RowReader.Batch batch, int row) throws FileFault {
        List<byte[]> values = new ArrayList<>();
        for (int column = 0; column < columns.size(); column++) {
            values.add(value(batch, column, row));
        }
        return List.copyOf(values);
    }

    /** Compares as text, since the text of a key that is not UTF-8 does not parse back to its bytes. */
    private boolean hasKey(RowReader.Batch batch, int row) throws FileFault {
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            String text = key.get(column.name());
            if (text != null && !text.equals(Values.text(column.type(), value(batch, index, row)))) {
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
