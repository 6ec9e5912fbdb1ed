package shardproof.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.job.RangeBounds;
import shardproof.job.SelectedText;
import shardproof.job.Selection;
import shardproof.job.Selector;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;

/** One erasure's selection or a section of its list, bound to the columns of a reader. */
final class RowSelector {
    private final int[] matched;

    /** If there is one, it picks the rows in place of {@link #lines}. */
    private final @Nullable ListedRows list;

    /** The encodings of each line's values, one after the other. */
    private final Set<ByteBuffer> lines = new HashSet<>();
    /** By column, the values that the lines give it. */
    private final Map<Integer, NavigableSet<byte[]>> values = new HashMap<>();

    private final @Nullable RangeBounds before;
    /** By column, the encoding of what a selected row will hold. */
    private final Map<Integer, byte[]> redactions = new TreeMap<>();

    private final Encoder encoder = new Encoder();

    /** {@code indexes} gives the place among {@code columns} of each column that the selector names. */
    RowSelector(
            Selector selector,
            @Nullable RowList list,
            Map<String, Integer> indexes,
            List<Column> columns,
            SideSettings side) {
        Selection selection = selector.selection();
        matched = selection.columns().stream().mapToInt(indexes::get).toArray();
        this.list = list == null ? null : new ListedRows(list, selection, indexes, redactions);
        for (List<String> line : selection.lines()) {
            encoder.clear();
            for (int field = 0; field < matched.length; field++) {
                ColumnType type = columns.get(matched[field]).type();
                byte[] value = SelectedText.parse(type, line.get(field));
                values.computeIfAbsent(matched[field], _ -> new TreeSet<>(orderOf(type)))
                        .add(value);
                encoder.putEncoded(value, 0);
            }
            lines.add(ByteBuffer.wrap(encoder.toByteArray()));
        }
        Selection.Value bound = selection.before();
        before = bound == null
                ? null
                : new RangeBounds(
                        requireNonNull(indexes.get(bound.column())),
                        null,
                        bound.encoded(selector.column(bound.column()).type()));
        for (Selection.Value value : selection.set()) {
            for (int index = 0; index < columns.size(); index++) {
                Column column = columns.get(index);
                // Only NULL is the same value however a column is read.
                if (value.text() == null
                        ? selector.isSame(value.column(), side, column.name())
                        : selector.isReadAs(value.column(), side, column)) {
                    redactions.put(index, value.encoded(column.type()));
                }
            }
        }
    }

    /** Empty if it deletes its rows. */
    Map<Integer, byte[]> redactions() {
        return redactions;
    }

    ListedRows list() {
        return requireNonNull(list);
    }

    boolean selectsBy(int column) {
        return list != null
                ? list.selectsBy(column)
                : Ints.contains(matched, column) || (before != null && before.column() == column);
    }

    /** Whether a row with this value in a column can be selected. */
    boolean admits(int column, byte[] value) {
        return list == null ? admits(column, value, value) : list.admits(column, value);
    }

    /** Whether a row can be selected whose value in this column lies between two encoded values, both included. */
    boolean admits(int column, byte[] least, byte[] greatest) {
        if (list != null || least.length == 0 || !selectsBy(column)) {
            return true;
        }
        if (Encoding.isNull(least, 0) || (before != null && before.column() == column && !before.contains(least, 0))) {
            return false;
        }
        NavigableSet<byte[]> wanted = values.get(column);
        byte[] first = wanted == null ? null : wanted.ceiling(least);
        return wanted == null
                || (first != null && requireNonNull(wanted.comparator()).compare(first, greatest) <= 0);
    }

    boolean selects(RowReader.Batch batch, int row) throws FileFault {
        if (list != null) {
            return list.knows(batch, row) && list.isInItsRange(batch, row);
        }
        if (before != null
                && !before.contains(encode(batch, row, before.column()).array(), 0)) {
            return false;
        }
        return matched.length == 0 || lines.contains(encode(batch, row, matched));
    }

    /** Whether a selected row counts as the erasure will leave it, and is not yet so. */
    boolean changes(RowReader.Batch batch, int row) throws FileFault {
        if (list != null) {
            return list.isAsListed(batch, row);
        }
        for (int column : redactions.keySet()) {
            if (!isRedacted(batch, row, column)) {
                return true;
            }
        }
        return redactions.isEmpty();
    }

    /** Whether a selected row that it does not {@link #changes change} keeps the erasure open all the same. */
    boolean holdsUp(RowReader.Batch batch, int row) throws FileFault {
        return list != null && list.remains(batch, row, _ -> false);
    }

    /** Whether the row has the value that this redaction gives the column. */
    boolean isRedacted(RowReader.Batch batch, int row, int column) throws FileFault {
        byte[] value = redactions.get(column);
        return value != null && encode(batch, row, column).equals(ByteBuffer.wrap(value));
    }

    /** The result lasts until the encoder's next use. */
    static ByteBuffer encode(Encoder encoder, RowReader.Batch batch, int row, int... columns) throws FileFault {
        encoder.clear();
        for (int column : columns) {
            batch.column(column).encode(row, encoder);
        }
        return ByteBuffer.wrap(encoder.array(), 0, encoder.size());
    }

    private ByteBuffer encode(RowReader.Batch batch, int row, int... columns) throws FileFault {
        return encode(encoder, batch, row, columns);
    }

    /** That of a file's statistics, for the types that {@link RowReader.RowChoice#admits} is asked about. */
    private static Comparator<byte[]> orderOf(ColumnType type) {
        return switch (type) {
            case INT, DATE, TIMESTAMP -> (left, right) -> RangeBounds.compare(left, 0, right);
            default ->
                (left, right) -> Arrays.compareUnsigned(
                        left, Encoding.HEADER_BYTES, left.length, right, Encoding.HEADER_BYTES, right.length);
        };
    }
}
