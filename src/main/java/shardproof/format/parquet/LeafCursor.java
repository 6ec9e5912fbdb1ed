package shardproof.format.parquet;

import static java.util.Objects.requireNonNull;
import static shardproof.format.RowReader.BATCH_ROWS;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.InvalidValueException;
import shardproof.row.Scatter;

/** A window on the entries of one leaf of a nested column, which it hands out one or many at a time. */
final class LeafCursor {
    private final ChunkReader chunk;
    private final Memory.Copies copies;
    private final ReadContext context;
    private @Nullable Conversion conversion;
    private @Nullable Conversion lenient;

    /** For each repetition level, the definition level from which its list has elements. */
    private int[] filledLevels = new int[0];

    final StoredValues window = new StoredValues();
    private int entries;
    private int values;
    private long entriesBefore;

    /** Whether no entry of the window continues a list that is empty or NULL, or that the schema does not have. */
    private boolean sound;

    // The next entry in the window, and the next value.
    int entry;
    int value;

    /** A bit for each entry from the next on, set where an element that {@link #findElements} found starts, or the last one ends. */
    private final long[] elementStarts = new long[BATCH_ROWS / Long.SIZE];

    /** The entry after the selected elements. */
    int selectedEnd;

    /** The window's values, once they are all converted. */
    private @Nullable ColumnVector converted;

    private boolean conversionTried;

    LeafCursor(ReadContext context) {
        this.context = context;
        chunk = new ChunkReader(context);
        copies = context.memory.new Copies();
    }

    void open(StoredChunk pages, ColumnPlan.Flat plan, boolean totalOrder) throws FileFault {
        conversion = plan.conversion();
        lenient = plan.lenient();
        entries = 0;
        entry = 0;
        entriesBefore = 0;
        chunk.open(pages, plan.conversion(), totalOrder, List.of());
    }

    void setFilledLevels(int[] levels) {
        filledLevels = levels;
    }

    /** The greatest repetition level. */
    int repetition() {
        return requireNonNull(conversion).stored().repetition();
    }

    /** The next entry's definition level. There must be one, and it must have the given repetition level. */
    int definition(int repetition) throws FileFault {
        if (entry == entries) {
            fill();
        }
        if (window.repetitions.get(entry) != repetition) {
            throw disagreement();
        }
        return window.definitions.get(entry);
    }

    /** Whether there is a next entry, and it has this repetition level. */
    boolean repeats(int repetition) throws FileFault {
        if (entry == entries) {
            if (!chunk.hasEntries()) {
                return false;
            }
            fill();
        }
        return window.repetitions.get(entry) == repetition;
    }

    /** Passes over an entry that has no value. */
    void skip() {
        entry++;
    }

    /** Passes over the entries of one value, which lies in lists that repeat up to the level {@code depth}. */
    void passValue(int repetition, int depth) throws FileFault {
        definition(repetition);
        do {
            moveTo(entry + 1);
            if (entry == entries && chunk.hasEntries()) {
                fill();
            }
        } while (entry < entries && window.repetitions.get(entry) > depth);
    }

    void copyValue(Encoder out) {
        int start = out.size();
        try {
            requireNonNull(conversion).encode(window, value, out);
        } catch (InvalidValueException strict) {
            if (lenient == null) {
                throw strict;
            }
            out.truncate(start);
            lenient.encode(window, value, out);
            context.defer(new FileFault(Code.VALUE_INVALID, String.valueOf(strict.getMessage()))
                    .inColumn(lenient.stored().name()));
        }
        entry++;
        value++;
    }

    /** Passes over whole rows. Without a list above it the leaf has one entry a row, and reads only pages' headers. */
    void pass(long rows) throws FileFault {
        if (repetition() == 0) {
            int inWindow = (int) Math.min(rows, entries - entry);
            moveTo(entry + inWindow);
            chunk.pass(rows - inWindow);
            entriesBefore += rows - inWindow;
            return;
        }
        for (long left = rows; left >= 0 && (entry < entries || chunk.hasEntries()); ) {
            if (entry == entries) {
                fill();
            }
            int end = entry;
            for (; end < entries && (left -= (window.repetitions.get(end) - 1) >>> 31) >= 0; ) {
                end++;
            }
            moveTo(end);
        }
    }

    /**
     * Returns how many further elements of the list that repeats at {@code level} lie wholly in the window, up to
     * {@code most}.
     */
    int findElements(int level, int most) {
        if (repetition() == 0) {
            return Math.min(most, entries - entry);
        }
        Levels repetitions = window.repetitions;
        if (!sound
                || entry == entries
                || repetitions.get(entry) != level
                || window.definitions.get(entry) < filledLevels[level]) {
            return 0;
        }
        int started = 0;
        long ends = 0;
        for (int at = entry; at < entries && started <= most && ends == 0; at += Long.SIZE) {
            long all = Levels.all(at, entries);
            ends = level == 0 ? 0 : all & ~repetitions.reaching(at, entries, level);
            long starts = all & ~repetitions.reaching(at, entries, level + 1) & (ends ^ (ends - 1));
            elementStarts[(at - entry) / Long.SIZE] = starts;
            started += Long.bitCount(starts);
        }
        return Math.min(most, started - 1);
    }

    /** Selects so many of the elements that were found. */
    void select(int elements) {
        selectedEnd = startOf(elements);
    }

    /** Goes past so many of the elements that were found. */
    void consume(int elements) {
        moveTo(startOf(elements));
    }

    /** Whether both selections say the same about a group above both leaves, which has these levels, and its parents. */
    boolean agreesWith(LeafCursor other, int repetition, int filled) {
        if (sameLevels(selectedEnd, other, other.selectedEnd)) {
            return true;
        }
        int count = project(repetition, filled);
        return Arrays.equals(window.indexes, 0, count, other.window.indexes, 0, other.project(repetition, filled));
    }

    /** How many values lie between the next entry and {@code end}. */
    int valuesUpTo(int end) {
        int most = requireNonNull(conversion).stored().definition();
        return values < entries ? window.definitions.countReaching(entry, end, most) : end - entry;
    }

    /** Makes the window's {@link #lengths} known, unless one of its values is invalid. */
    boolean convert() throws FileFault {
        Conversion used = requireNonNull(conversion);
        if (used.keepsArrays()) {
            return true;
        }
        if (converted == null || converted.type() != used.type()) {
            converted = new ColumnVector(used.type(), BATCH_ROWS);
        }
        if (!conversionTried) {
            conversionTried = true;
            converted.clear();
            try {
                if (values > 0) {
                    copies.convert(used, window, values, converted);
                }
            } catch (InvalidValueException e) {
                converted.clear();
            }
        }
        return converted.size() == values;
    }

    /** Whether the window's values are known to have payloads of equal length. */
    boolean hasOneLength() {
        return !requireNonNull(conversion).keepsArrays()
                && requireNonNull(converted).shortest() == converted.longest();
    }

    /** The length of each value's payload. */
    int[] lengths() {
        return requireNonNull(conversion).keepsArrays()
                ? window.lengths
                : requireNonNull(converted).lengths();
    }

    /** Writes the next values' encodings to the given places. */
    void scatter(int tag, int count, int[] places, byte[] out) {
        if (requireNonNull(conversion).keepsArrays()) {
            Scatter.slices(tag, window.data, window.offsets, window.lengths, value, count, places, out);
        } else {
            Scatter.values(tag, requireNonNull(converted), value, count, places, out);
        }
    }

    void finish() throws FileFault {
        if (entry < entries) {
            throw FileFault.damaged("counts disagree: the levels give more rows than the footer");
        }
        chunk.finish();
    }

    void release() {
        window.data = Memory.EMPTY;
        if (converted != null) {
            converted.release();
        }
        chunk.release();
    }

    static FileFault disagreement() {
        return FileFault.damaged("its levels disagree on where a list, a map or a struct ends");
    }

    private int startOf(int element) {
        if (repetition() == 0) {
            return entry + element;
        }
        int word = 0;
        int before = element;
        for (; before >= Long.bitCount(elementStarts[word]); word++) {
            before -= Long.bitCount(elementStarts[word]);
        }
        return entry + word * Long.SIZE + Long.numberOfTrailingZeros(Long.expand(1L << before, elementStarts[word]));
    }

    private boolean sameLevels(int end, LeafCursor other, int otherEnd) {
        return window.repetitions.equal(entry, end, other.window.repetitions, other.entry, otherEnd)
                && window.definitions.equal(entry, end, other.window.definitions, other.entry, otherEnd);
    }

    private void moveTo(int end) {
        value += valuesUpTo(end);
        entry = end;
    }

    /** Lists the selected levels as they would be if the group were a leaf. The dictionary indexes are used up by now. */
    private int project(int repetition, int filled) {
        int count = 0;
        for (int i = entry; i < selectedEnd; i++) {
            window.indexes[count] =
                    window.repetitions.get(i) << Short.SIZE | Math.min(window.definitions.get(i), filled);
            count += (window.repetitions.get(i) - repetition - 1) >>> 31;
        }
        return count;
    }

    private void fill() throws FileFault {
        StoredColumn stored = requireNonNull(conversion).stored();
        entriesBefore += entries;
        // The windows of a struct's leaves then end together, wherever their pages do.
        entries = Math.min(chunk.available(), BATCH_ROWS - (int) (entriesBefore % BATCH_ROWS));
        entry = 0;
        value = 0;
        conversionTried = false;
        values = chunk.read(entries, window);
        if (values > 0 && chunk.isIndexed()) {
            chunk.dictionary().gather(window.indexes, values, window);
        }
        if (values == entries) {
            window.definitions.fill(entries, stored.definition());
        }
        if (stored.repetition() == 0) {
            window.repetitions.fill(entries, 0);
        }
        // A page's bits can hold a greater repetition level than the schema has, unless that one fills them.
        int most = stored.repetition();
        sound = Integer.bitCount(most + 1) == 1 || window.repetitions.countReaching(0, entries, most + 1) == 0;
        for (int level = 1; level <= most && values < entries && level < filledLevels.length; level++) {
            sound &= continuesFilled(level, filledLevels[level]);
        }
    }

    /** Whether each entry that repeats at this level or deeper, and the one before it, reach the definition level. */
    private boolean continuesFilled(int level, int filled) {
        long faults = 0;
        long previous = -1;
        for (int at = 0; at < entries; at += Long.SIZE) {
            long reach = window.definitions.reaching(at, entries, filled);
            faults |= window.repetitions.reaching(at, entries, level) & ~(reach & (reach << 1 | previous >>> 63));
            previous = reach;
        }
        return faults == 0;
    }
}
