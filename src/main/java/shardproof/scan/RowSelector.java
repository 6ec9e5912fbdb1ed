package shardproof.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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
    private final @Nullable RowList list;

    private final int tenant;

    /** A list knows the former value of each of these columns by itself, since they may be redacted one after the other. */
    private final int[] redacted;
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
        this.list = list;
        Selection selection = selector.selection();
        matched = selection.columns().stream().mapToInt(indexes::get).toArray();
        tenant = list == null ? -1 : requireNonNull(indexes.get(list.tenantColumn()));
        redacted = selection.redacted().stream().mapToInt(indexes::get).toArray();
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

    boolean selectsBy(int column) {
        return Ints.contains(matched, column) || (before != null && before.column() == column);
    }

    /** Whether a row with this value in a column can be selected. */
    boolean admits(int column, byte[] value) {
        return list == null ? admits(column, value, value) : column != tenant || list.mayHave(ByteBuffer.wrap(value));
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
            return list.mayHave(encode(batch, row, tenant)) && list.has(list.entryOf(encode(batch, row, matched)));
        }
        if (before != null
                && !before.contains(encode(batch, row, before.column()).array(), 0)) {
            return false;
        }
        return matched.length == 0 || lines.contains(encode(batch, row, matched));
    }

    /** Whether a selected row is not yet as the erasure leaves it. */
    boolean changes(RowReader.Batch batch, int row) throws FileFault {
        if (list != null) {
            return redactions.isEmpty() || hasFormerValues(list, batch, row);
        }
        for (int column : redactions.keySet()) {
            if (!isRedacted(batch, row, column)) {
                return true;
            }
        }
        return redactions.isEmpty();
    }

    /** What its list has to hold of a row. */
    Eraser.Listed listed(RowReader.Batch batch, int row, boolean changes) throws FileFault {
        RowList own = requireNonNull(list);
        List<RowList.Entry> entries = new ArrayList<>(List.of(own.entryOf(encode(batch, row, matched))));
        for (int place = 0; changes && place < redacted.length; place++) {
            if (!isRedacted(batch, row, redacted[place])) {
                entries.add(entryOfValue(own, batch, row, place));
            }
        }
        int mark = own.markOf(encode(batch, row, tenant));
        return new Eraser.Listed(entries, ByteBuffer.wrap(encoder.toByteArray()), mark, changes);
    }

    /** Whether some redacted columns still have their listed values, and all others the new ones. A third value is damage. */
    private boolean hasFormerValues(RowList own, RowReader.Batch batch, int row) throws FileFault {
        boolean any = false;
        for (int place = 0; place < redacted.length; place++) {
            if (!isRedacted(batch, row, redacted[place])) {
                if (!own.has(entryOfValue(own, batch, row, place))) {
                    return false;
                }
                any = true;
            }
        }
        return any;
    }

    private boolean isRedacted(RowReader.Batch batch, int row, int column) throws FileFault {
        return encode(batch, row, column).equals(ByteBuffer.wrap(requireNonNull(redactions.get(column))));
    }

    private RowList.Entry entryOfValue(RowList own, RowReader.Batch batch, int row, int place) throws FileFault {
        return own.entryOf(encode(batch, row, Ints.concat(matched, new int[] {redacted[place]})), place);
    }

    private ByteBuffer encode(RowReader.Batch batch, int row, int... columns) throws FileFault {
        encoder.clear();
        for (int column : columns) {
            batch.column(column).encode(row, encoder);
        }
        return ByteBuffer.wrap(encoder.array(), 0, encoder.size());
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
