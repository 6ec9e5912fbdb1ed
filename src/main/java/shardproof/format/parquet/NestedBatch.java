package shardproof.format.parquet;

import static shardproof.format.RowReader.BATCH_ROWS;
import static shardproof.row.Encoding.HEADER_BYTES;

import java.util.Arrays;
import shardproof.format.FileFault;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;
import shardproof.row.Scatter;

/**
 * Assembles many rows of a nested column, or many elements of one list, with one loop for each node of the type and no
 * branch on the data. Sizes are summed from the leaves up, and then places are handed down.
 *
 * <p>Each node has an instance, which holds its <em>slots</em>: its values and NULLs in the batch. A group's children
 * have one slot for each <em>element</em>, of which a list has any number, and a struct that is not NULL has one.
 *
 * <p>It takes only entries that the leaves have decoded already, and declines whatever is faulty. The caller's walk over
 * single values then fetches more entries, or names the fault.
 */
final class NestedBatch {
    /** Sums stop here, above any batch that is assembled, so that they cannot overflow. */
    private static final int TOO_MANY_BYTES = 2 * ColumnReader.BATCH_BYTES;

    /** From so many elements a list, a loop for each list repays the misprediction of its end. */
    private static final int LONG_LIST = 32;

    final NestedNode node;
    final NestedBatch[] children;
    private final LeafCursor[] leaves;
    private final int tag;
    private final boolean mismatched;

    /** The bytes before each slot, and then those of all. */
    private final int[] before = new int[BATCH_ROWS + 1];

    /** For a group the elements before each slot, and for a leaf the values. */
    private final int[] firsts = new int[BATCH_ROWS + 1];

    // Only for a group: each slot's tag, and the bytes before each element, and its next place to write.
    private final int[] tags;

    private final int[] elementsBefore;
    private final int[] places;

    /** For a leaf or a struct, whether no slot is NULL, so that {@link #firsts}  is unset. */
    private boolean dense;

    /** For a leaf, the step by which {@link #before} is known to rise throughout, or else 0. */
    private int evenStep;

    /** A column's rows, as the elements of a list. */
    static NestedBatch ofRows(NestedNode root, LeafCursor[] leaves) {
        NestedNode rows = new NestedNode(
                NestedNode.Kind.REPEATED,
                root.column(),
                "",
                0,
                0,
                0,
                0,
                leaves.length,
                new NestedNode[] {root},
                new NestedNode[0],
                new byte[0]);
        return new NestedBatch(rows, leaves, new int[0]);
    }

    private NestedBatch(NestedNode node, LeafCursor[] leaves, int[] filledAbove) {
        this.node = node;
        this.leaves = leaves;
        tag = Encoding.tag(node.column().type());
        int[] filled = filledAbove;
        if (node.kind() == NestedNode.Kind.REPEATED) {
            filled = Arrays.copyOf(filled, node.repetition() + 1);
            filled[node.repetition()] = node.filled();
        } else if (node.kind() == NestedNode.Kind.VALUE) {
            leaves[node.firstLeaf()].setFilledLevels(filled);
        }
        children = new NestedBatch[node.children().length];
        for (int i = 0; i < children.length; i++) {
            children[i] = new NestedBatch(node.children()[i], leaves, filled);
        }
        mismatched = node.kind() == NestedNode.Kind.MISMATCH
                || node.kind() == NestedNode.Kind.ABSENT
                || node.unlisted().length > 0
                || Arrays.stream(children).anyMatch(child -> child.mismatched);
        int room = children.length > 0 ? BATCH_ROWS + 1 : 0;
        tags = new int[room];

        elementsBefore = new int[room];
        places = new int[BATCH_ROWS + 1];
    }

    /** Appends further elements of this list, whose last one has just been assembled, and returns how many. */
    int appendElements(int mostElements, int mostBytes, Encoder out) throws FileFault {
        int count = mismatched ? 0 : mostElements;
        for (int leaf = node.firstLeaf(); leaf < node.endLeaf() && count > 0; leaf++) {
            count = leaves[leaf].findElements(node.repetition(), count);
        }
        if (count <= 0) {
            return 0;
        }
        for (int leaf = node.firstLeaf(); leaf < node.endLeaf(); leaf++) {
            leaves[leaf].select(count);
        }
        if (!measureElements(count)) {
            return 0;
        }
        int fitting = Arrays.binarySearch(elementsBefore, 0, count + 1, mostBytes);
        count = fitting < 0 ? -fitting - 2 : fitting;
        int start = out.size();
        out.reserve(elementsBefore[count]);
        for (int element = 0; element < count; element++) {
            places[element] = start + elementsBefore[element];
        }
        try {
            writeElements(count, out);
        } catch (InvalidValueException e) {
            out.truncate(start);
            return 0;
        }
        for (int leaf = node.firstLeaf(); leaf < node.endLeaf(); leaf++) {
            leaves[leaf].consume(count);
        }
        return count;
    }

    /** The bytes of so many of the elements that were appended last. */
    int bytesOfElements(int count) {
        return elementsBefore[count];
    }

    /** Returns false if the leaves disagree, or a value is invalid. */
    private boolean measureElements(int count) throws FileFault {
        Arrays.fill(elementsBefore, 0, count + 1, 0);
        LeafCursor first = leaves[node.firstLeaf()];
        for (NestedBatch child : children) {
            LeafCursor leaf = leaves[child.node.firstLeaf()];
            if ((leaf != first && !leaf.agreesWith(first, node.repetition(), node.filled()))
                    || !(child.children.length > 0
                            ? child.measureGroup(node, count)
                            : child.measureLeaf(node, count))) {
                return false;
            }
            add(child.before, count, elementsBefore);
        }
        return true;
    }

    private static void add(int[] bytes, int count, int[] sums) {
        for (int i = 0; i <= count; i++) {
            sums[i] = Math.min(sums[i] + bytes[i], TOO_MANY_BYTES);
        }
    }

    private boolean measureGroup(NestedNode parent, int slots) throws FileFault {
        LeafCursor leaf = leaves[node.firstLeaf()];
        dense = node.kind() == NestedNode.Kind.STRUCT
                && leaf.repetition() == node.repetition()
                && leaf.valuesUpTo(leaf.selectedEnd) == slots;
        if (dense) {
            Arrays.fill(tags, 0, slots, tag);
            boolean sound = measureElements(slots);
            for (int slot = 0; slot <= slots; slot++) {
                before[slot] = slot * HEADER_BYTES + elementsBefore[slot];
            }
            return sound;
        }
        firsts[slots] = findSlots(leaf, parent.repetition(), parent.filled());
        if (!measureElements(firsts[slots])) {
            return false;
        }
        for (int slot = 0; slot <= slots; slot++) {
            before[slot] = slot * HEADER_BYTES + elementsBefore[firsts[slot]];
        }
        return true;
    }

    /** Notes each slot's tag and first element, and returns the number of elements. */
    private int findSlots(LeafCursor leaf, int slotRepetition, int least) {
        Levels repetitions = leaf.window.repetitions;
        Levels definitions = leaf.window.definitions;
        int slot = 0;
        int element = 0;
        for (int at = leaf.entry, end = leaf.selectedEnd; at < end; at += Long.SIZE) {
            long slots = definitions.reaching(at, end, least) & ~repetitions.reaching(at, end, slotRepetition + 1);
            long elements = definitions.reaching(at, end, node.filled())
                    & ~repetitions.reaching(at, end, node.repetition() + 1);
            long defined = slots == 0 ? 0 : definitions.reaching(at, end, node.defined());
            for (; slots != 0; slots &= slots - 1, slot++) {
                firsts[slot] = element + Long.bitCount(elements & (slots - 1) & ~slots);
                tags[slot] = tag * Long.bitCount(defined & slots & -slots);
            }
            element += Long.bitCount(elements);
        }
        return element;
    }

    private boolean measureLeaf(NestedNode parent, int slots) throws FileFault {
        LeafCursor leaf = leaves[node.firstLeaf()];
        if (!leaf.convert()) {
            return false;
        }
        int values = leaf.valuesUpTo(leaf.selectedEnd);
        dense = values == slots;
        int step = dense && leaf.hasOneLength() ? HEADER_BYTES + leaf.lengths()[0] : 0;
        if (step == 0) {
            sumLengths(leaf.lengths(), leaf.value, values);
        } else if (step != evenStep) {
            Arrays.setAll(before, slot -> (int) Math.min((long) slot * step, TOO_MANY_BYTES));
        }
        evenStep = step;
        if (!dense) {
            addNulls(leaf, parent.filled(), slots, values);
        }
        return true;
    }

    private void sumLengths(int[] lengths, int first, int count) {
        long bytes = 0;
        for (int i = 0; i < count; i++) {
            bytes += lengths[first + i] + HEADER_BYTES;
            before[i + 1] = (int) Math.min(bytes, TOO_MANY_BYTES);
        }
    }

    /** Turns the bytes before each value into those before each slot. */
    private void addNulls(LeafCursor leaf, int least, int slots, int values) {
        Levels definitions = leaf.window.definitions;
        int defined = node.defined();
        for (int i = leaf.entry, end = leaf.selectedEnd, slot = 0, value = 0; i < end; i++) {
            firsts[slot] = value;
            value += ~(definitions.get(i) - defined) >>> 31;
            slot += ~(definitions.get(i) - least) >>> 31;
        }
        firsts[slots] = values;
        for (int slot = slots; slot > 0; slot--) {
            before[slot] = before[firsts[slot]] + (slot - firsts[slot]) * HEADER_BYTES;
        }
    }

    private void writeElements(int count, Encoder out) {
        for (int i = 0; i < children.length; i++) {
            NestedBatch child = children[i];
            if (child.children.length > 0) {
                child.writeGroup(places, count, out);
            } else {
                child.writeLeaf(places, count, out.array());
            }
            if (i + 1 < children.length) {
                advance(places, child.before, count);
            }
        }
    }

    private static void advance(int[] places, int[] before, int count) {
        for (int i = 0; i < count; i++) {
            places[i] += before[i + 1] - before[i];
        }
    }

    private void writeGroup(int[] slotPlaces, int slots, Encoder out) {
        Scatter.headers(tags, before, slots, slotPlaces, out.array());
        if (dense) {
            for (int slot = 0; slot < slots; slot++) {
                places[slot] = slotPlaces[slot] + HEADER_BYTES;
            }
            writeElements(slots, out);
            return;
        }
        int count = firsts[slots];
        placeElements(slotPlaces, slots, count);
        writeElements(count, out);
        if (node.column().type() == ColumnType.MAP) {
            for (int slot = 0; slot < slots; slot++) {
                out.sortMap(slotPlaces[slot]);
            }
        }
    }

    /** All elements of a slot lie equally far from where they would lie end to end, and that shift rises from slot to slot. */
    private void placeElements(int[] slotPlaces, int slots, int count) {
        boolean longLists = count > LONG_LIST * slots;
        if (!longLists) {
            Arrays.fill(places, 0, count, 0);
        }
        for (int slot = 0; slot < slots; slot++) {
            int shift = slotPlaces[slot] + HEADER_BYTES - elementsBefore[firsts[slot]];
            places[firsts[slot]] = shift;
            if (longLists) {
                Arrays.fill(places, firsts[slot], firsts[slot + 1], shift);
            }
        }
        for (int element = 0, shift = 0; !longLists && element < count; element++) {
            places[element] = shift = Math.max(shift, places[element]);
        }
        for (int element = 0; element < count; element++) {
            places[element] += elementsBefore[element];
        }
    }

    private void writeLeaf(int[] slotPlaces, int slots, byte[] out) {
        LeafCursor leaf = leaves[node.firstLeaf()];
        if (dense) {
            leaf.scatter(tag, slots, slotPlaces, out);
            return;
        }
        for (int slot = 0; slot < slots; slot++) {
            places[firsts[slot]] = slotPlaces[slot];
        }
        Scatter.nulls(slots, slotPlaces, out);
        leaf.scatter(tag, firsts[slots], places, out);
    }
}
