package shardproof.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import shardproof.format.FileFault;
import shardproof.format.RowReader;
import shardproof.job.Selection;
import shardproof.row.Encoder;

/**
 * Holds rows against one section of a list. A listed row has these entries:
 *
 * <ul>
 *   <li>Its <i>identity</i> hashes the key and the selecting columns. A closed list knows a row by it, even under another date.
 *   <li>Each value that is to be redacted has one, since the columns may be redacted one after the other.
 *   <li>Its <i>refinements</i> tell it from other rows of that identity. They add a range's column, or all former values where keys repeat.
 * </ul>
 */
final class ListedRows {
    private static final String ALL_VALUES = "all former values";

    private final RowList list;
    private final RowList.Form form;
    private final int tenant;
    private final int[] identity;
    private final int[] bounds;
    private final int[] redacted;
    private final Map<Integer, byte[]> redactions;
    private final Encoder encoder = new Encoder();

    /** Tells whether a later redaction has given one row the value that it has in a column. */
    interface Written {
        boolean test(int column) throws FileFault;
    }

    ListedRows(RowList list, Selection shape, Map<String, Integer> indexes, Map<Integer, byte[]> redactions) {
        this.list = list;
        this.redactions = redactions;
        form = list.form();
        tenant = requireNonNull(indexes.get(form.tenant()));
        identity = shape.columns().stream().mapToInt(indexes::get).toArray();
        bounds = form.bounds().stream().mapToInt(indexes::get).toArray();
        redacted = shape.redacted().stream().mapToInt(indexes::get).toArray();
    }

    boolean selectsBy(int column) {
        return Ints.contains(identity, column) || Ints.contains(bounds, column);
    }

    boolean admits(int column, byte[] value) {
        return column != tenant || list.mayHave(ByteBuffer.wrap(value));
    }

    /** Whether the row has a listed identity, and has not been taken off the list. */
    boolean knows(RowReader.Batch batch, int row) throws FileFault {
        return list.mayHave(encode(batch, row, tenant))
                && list.has(list.entryOf(encode(batch, row, identity)))
                && refinements(batch, row).stream().noneMatch(list::hasAccepted);
    }

    /** Whether a known row is the listed one, and not one with its key in another range. */
    boolean isInItsRange(RowReader.Batch batch, int row) throws FileFault {
        return boundEntries(batch, row).stream().allMatch(list::has);
    }

    /** Whether a known row is as it was listed, or on its way to the announced form. A third value is damage. */
    boolean isAsListed(RowReader.Batch batch, int row) throws FileFault {
        int former = 0;
        for (int place = 0; place < redacted.length; place++) {
            if (!isRedacted(batch, row, place)) {
                if (!list.has(entryOfValue(batch, row, place))) {
                    return false;
                }
                former++;
            }
        }
        // Rows of one identity pool their values, and another row may mix those.
        return former == redacted.length ? !hashesAllValues() || list.has(entryOfAllValues(batch, row)) : former > 0;
    }

    /** Whether a known row has anything that the erasure takes, and that has not been {@code written} anew. */
    boolean remains(RowReader.Batch batch, int row, Written written) throws FileFault {
        // Only a unique key shows that a row with a third value is the listed one.
        if ((form.keysRepeat() || !isInItsRange(batch, row)) && !isAsListed(batch, row)) {
            return false;
        }
        for (int column : identity) {
            if (written.test(column)) {
                return false;
            }
        }
        for (int place = 0; place < redacted.length; place++) {
            if (!isRedacted(batch, row, place)
                    && list.has(entryOfValue(batch, row, place))
                    && !written.test(redacted[place])) {
                return true;
            }
        }
        return redacted.length == 0;
    }

    /** All entries of a row that is about to be listed. */
    List<RowList.Entry> entriesOf(RowReader.Batch batch, int row) throws FileFault {
        List<RowList.Entry> entries = refinements(batch, row);
        entries.add(list.entryOf(encode(batch, row, identity)));
        for (int place = 0; place < redacted.length; place++) {
            if (!isRedacted(batch, row, place)) {
                entries.add(entryOfValue(batch, row, place));
            }
        }
        return entries;
    }

    /** Those of a known row's refinements that no listed row has. */
    List<RowList.Entry> differencesOf(RowReader.Batch batch, int row) throws FileFault {
        return refinements(batch, row).stream()
                .filter(entry -> !list.has(entry))
                .toList();
    }

    /** The entries that take a known row off the list, and as few others with it as can be. */
    List<RowList.Entry> acceptanceOf(RowReader.Batch batch, int row) throws FileFault {
        List<RowList.Entry> own = differencesOf(batch, row);
        own = own.isEmpty() ? refinements(batch, row) : own;
        return own.isEmpty() ? entriesOf(batch, row) : own;
    }

    Eraser.Listed listed(RowReader.Batch batch, int row, List<RowList.Entry> entries, boolean changes)
            throws FileFault {
        int mark = list.markOf(encode(batch, row, tenant));
        return new Eraser.Listed(entries, ByteBuffer.wrap(encoder.toByteArray()), mark, changes);
    }

    private List<RowList.Entry> refinements(RowReader.Batch batch, int row) throws FileFault {
        List<RowList.Entry> entries = boundEntries(batch, row);
        if (hashesAllValues()) {
            entries.add(entryOfAllValues(batch, row));
        }
        return entries;
    }

    private List<RowList.Entry> boundEntries(RowReader.Batch batch, int row) throws FileFault {
        List<RowList.Entry> entries = new ArrayList<>();
        for (int place = 0; place < bounds.length; place++) {
            entries.add(list.entryOf(
                    withIdentity(batch, row, bounds[place]), form.bounds().get(place)));
        }
        return entries;
    }

    private boolean hashesAllValues() {
        return form.wholeRows() && redacted.length > 1;
    }

    private RowList.Entry entryOfAllValues(RowReader.Batch batch, int row) throws FileFault {
        return list.entryOf(withIdentity(batch, row, redacted), ALL_VALUES);
    }

    private RowList.Entry entryOfValue(RowReader.Batch batch, int row, int place) throws FileFault {
        return list.entryOf(withIdentity(batch, row, redacted[place]), place);
    }

    private boolean isRedacted(RowReader.Batch batch, int row, int place) throws FileFault {
        return encode(batch, row, redacted[place])
                .equals(ByteBuffer.wrap(requireNonNull(redactions.get(redacted[place]))));
    }

    private ByteBuffer withIdentity(RowReader.Batch batch, int row, int... further) throws FileFault {
        return encode(batch, row, Ints.concat(identity, further));
    }

    private ByteBuffer encode(RowReader.Batch batch, int row, int... columns) throws FileFault {
        return RowSelector.encode(encoder, batch, row, columns);
    }
}
