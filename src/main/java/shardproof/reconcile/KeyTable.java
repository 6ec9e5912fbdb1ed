package shardproof.reconcile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.workstore.Scratch;

/** What the join has seen of each distinct key, in flat arrays. Keys are numbered from 0 and compared by their bytes. */
public final class KeyTable {
    private static final int FINGERPRINT = 0;
    private static final int KEY_END = 1;

    /** A row's hash, unless keys repeat. The same words then count each side's rows. */
    private static final int HIGH = 2;

    private static final int LOW = 3;
    private static final int SOURCE_ROWS = HIGH;
    private static final int ARCHIVE_ROWS = LOW;
    private static final int FLAGS = 4;
    private static final int SOURCE_PLACE = 5;
    private static final int ARCHIVE_PLACE = 6;
    private static final int STRIDE = 7;

    private static final int IN_SOURCE = 1;
    private static final int IN_ARCHIVE = 2;
    private static final int REPEATED = 4;
    private static final int MISPLACED_IN_SOURCE = 8;
    private static final int DIFFERENT = 16;
    private static final int HAS_HASH = 32;
    private static final int COPY_SOUGHT = 64;
    private static final int COPY_FOUND = 128;
    private static final int KEY_ONLY = 256;

    private static final int PLACES_CUT = 512;
    private static final int MISPLACED_IN_ARCHIVE = 1024;
    private static final int SURPLUS_IN_SOURCE = 2048;
    private static final int SURPLUS_IN_ARCHIVE = 4096;

    /** For each side. A file has a place in each run that names it, so this is more than the files that are listed. */
    private static final int MAX_FURTHER_PLACES = 2 * (Offender.MAX_FILES - 1);

    private final int columnBytes;

    /** Null unless keys repeat. */
    private final @Nullable RowSurplus surplus;

    /** By the entry of the side's first place. */
    private final Map<Integer, List<Join.Place>> furtherPlaces = new HashMap<>();

    /** For each key, the sums of the source's column fingerprints less the archive's, and then its bytes. */
    private ByteBuffer keys = ByteBuffer.allocate(1024);

    private long[] entries = new long[16 * STRIDE];

    /** Key numbers plus one, at most half full. */
    private int[] slots = new int[32];

    private int size;

    private KeyTable(int columns, @Nullable RowSurplus surplus) {
        columnBytes = columns * Integer.BYTES;
        this.surplus = surplus;
    }

    /** For records with the fingerprints of so many columns. */
    public static KeyTable ofUniqueKeys(int columns) {
        return new KeyTable(columns, null);
    }

    /** The same under {@code unique: false}. The rows of its keys take the budget at most, and the rest go to {@code spill}. */
    public static KeyTable ofRepeatingKeys(int columns, Scratch spill, long budgetBytes) {
        return new KeyTable(columns, new RowSurplus(spill, budgetBytes));
    }

    int columnBytes() {
        return columnBytes;
    }

    boolean keysRepeat() {
        return surplus != null;
    }

    int size() {
        return size;
    }

    /** Forgets every key, and keeps the memory. */
    void clear() {
        Arrays.fill(entries, 0, size * STRIDE, 0);
        Arrays.fill(slots, 0);
        Arrays.fill(keys.array(), 0, keys.position(), (byte) 0);
        keys.clear();
        furtherPlaces.clear();
        size = 0;
    }

    /** The key's number, which is new if the key is. */
    int find(long fingerprint, byte[] bytes, int offset, int length) {
        if (size * STRIDE == entries.length) {
            grow();
        }
        int slot = firstSlot(fingerprint);
        for (; slots[slot] != 0; slot = nextSlot(slot)) {
            int key = slots[slot] - 1;
            if (entries[key * STRIDE + FINGERPRINT] == fingerprint
                    && Arrays.equals(
                            keys.array(), end(key - 1) + columnBytes, end(key), bytes, offset, offset + length)) {
                return key;
            }
        }
        if (keys.remaining() < columnBytes + length) {
            keys = ByteBuffer.allocate(2 * keys.position() + columnBytes + length)
                    .put(keys.flip());
        }
        entries[size * STRIDE + FINGERPRINT] = fingerprint;
        entries[size * STRIDE + KEY_END] = keys.position(keys.position() + columnBytes)
                .put(bytes, offset, length)
                .position();
        slots[slot] = ++size;
        return size - 1;
    }

    /** Whether a source row with this fingerprint has been added, under any key. */
    boolean inSource(long fingerprint) {
        for (int slot = firstSlot(fingerprint); slots[slot] != 0; slot = nextSlot(slot)) {
            int key = slots[slot] - 1;
            if (entries[key * STRIDE + FINGERPRINT] == fingerprint && has(key, IN_SOURCE)) {
                return true;
            }
        }
        return false;
    }

    /** The keys with this fingerprint whose bytes begin with the given ones. */
    List<Integer> startingWith(long fingerprint, byte[] bytes, int offset, int length) {
        List<Integer> found = new ArrayList<>();
        for (int slot = firstSlot(fingerprint); slots[slot] != 0; slot = nextSlot(slot)) {
            int key = slots[slot] - 1;
            int start = end(key - 1) + columnBytes;
            if (fingerprint(key) == fingerprint
                    && Arrays.equals(
                            keys.array(), start, Math.min(end(key), start + length), bytes, offset, offset + length)) {
                found.add(key);
            }
        }
        return found;
    }

    long fingerprint(int key) {
        return entries[key * STRIDE + FINGERPRINT];
    }

    /** Whether the archive has a row that the source does not account for, apart from an altered or doubled unique one. */
    boolean hasExtraRow(int key) {
        return !has(key, IN_SOURCE) || has(key, SURPLUS_IN_ARCHIVE);
    }

    /** Adds a record, whose flags are those of {@link JoinRecords}. Where keys repeat, its rows are equal, and it has the hash of one. */
    void add(int key, boolean source, int recordFlags, Digest rows, ByteBuffer columns, Join.Place place) {
        int at = key * STRIDE;
        long flags = entries[at + FLAGS];
        long copies = source ? rows.count() : -rows.count();
        if (surplus != null) {
            entries[at + (source ? SOURCE_ROWS : ARCHIVE_ROWS)] += rows.count();
            surplus.add(key, rows.low(), copies);
        } else if ((recordFlags & JoinRecords.KEY_ONLY) != 0) {
            flags |= KEY_ONLY;
        } else if ((recordFlags & JoinRecords.FURTHER) != 0) {
            flags |= (recordFlags & JoinRecords.UNEQUAL) != 0 ? DIFFERENT : 0;
        } else {
            boolean other =
                    (flags & HAS_HASH) != 0 && (entries[at + HIGH] != rows.high() || entries[at + LOW] != rows.low());
            flags |= HAS_HASH | (other ? DIFFERENT : 0);
            entries[at + HIGH] = rows.high();
            entries[at + LOW] = rows.low();
        }
        for (int index = end(key - 1); columns.hasRemaining(); index += Integer.BYTES) {
            keys.putInt(index, keys.getInt(index) + (int) copies * columns.getInt());
        }
        int misplaced = source ? MISPLACED_IN_SOURCE : MISPLACED_IN_ARCHIVE;
        int side = source ? IN_SOURCE : IN_ARCHIVE;
        int placeAt = at + (source ? SOURCE_PLACE : ARCHIVE_PLACE);
        if ((recordFlags & JoinRecords.COPY) != 0) {
            // Its file is not listed, since that copy lies where it should and no repair may touch it.
            flags |= COPY_FOUND;
        } else if ((flags & side) == 0) {
            flags |= side;
            entries[placeAt] = (long) place.input() << Integer.SIZE | place.file();
        } else {
            flags |= REPEATED;
            if (!place.equals(place(placeAt)) && !addPlace(placeAt, place)) {
                flags |= PLACES_CUT;
            }
        }
        entries[at + FLAGS] = flags
                | ((recordFlags & JoinRecords.MISPLACED) != 0 ? misplaced : 0)
                | ((recordFlags & JoinRecords.COPY_SOUGHT) != 0 ? COPY_SOUGHT : 0);
    }

    /** Must come between the last record and the first question about a key. */
    void settle() throws IOException {
        if (surplus != null) {
            surplus.drain((key, copies) ->
                    entries[key * STRIDE + FLAGS] |= copies > 0 ? SURPLUS_IN_SOURCE : SURPLUS_IN_ARCHIVE);
        }
    }

    Join.Offence offence(int key, Offender.Kind kind) {
        Offender.Counts counts = surplus == null
                ? null
                : new Offender.Counts(entries[key * STRIDE + SOURCE_ROWS], entries[key * STRIDE + ARCHIVE_ROWS]);
        // With more rows on one side, every column differs.
        boolean paired = kind == Offender.Kind.ALTERED && (counts == null || counts.source() == counts.archive());
        return new Join.Offence(
                kind,
                bytes(key),
                places(key),
                has(key, PLACES_CUT),
                misplacedIn(key),
                copy(key),
                paired ? differingColumns(key) : List.of(),
                counts);
    }

    boolean lacksContent(int key) {
        return has(key, KEY_ONLY);
    }

    /** How the key offends, or null if no difference between its sides is in sight. */
    Offender.@Nullable Kind kind(int key) {
        if (misplacedIn(key) != null) {
            return Offender.Kind.MISPLACED;
        }
        if (surplus != null) {
            if (has(key, SURPLUS_IN_SOURCE)) {
                return has(key, SURPLUS_IN_ARCHIVE) ? Offender.Kind.ALTERED : Offender.Kind.MISSING;
            }
            return has(key, SURPLUS_IN_ARCHIVE) ? Offender.Kind.EXTRA : null;
        }
        if (has(key, REPEATED)) {
            return Offender.Kind.DUPLICATE;
        }
        if (!has(key, IN_ARCHIVE)) {
            return has(key, IN_SOURCE) ? Offender.Kind.MISSING : null;
        }
        if (!has(key, IN_SOURCE)) {
            return Offender.Kind.EXTRA;
        }
        return has(key, DIFFERENT) ? Offender.Kind.ALTERED : null;
    }

    /** Null unless the key is misplaced. */
    private Offender.@Nullable Sides misplacedIn(int key) {
        if (has(key, MISPLACED_IN_SOURCE)) {
            return has(key, MISPLACED_IN_ARCHIVE) ? Offender.Sides.BOTH : Offender.Sides.SOURCE;
        }
        return has(key, MISPLACED_IN_ARCHIVE) ? Offender.Sides.ARCHIVE : null;
    }

    /** Null unless the key is a misplaced source row's, and its copy was looked for. */
    private Offender.@Nullable Copy copy(int key) {
        if (!has(key, COPY_SOUGHT)) {
            return null;
        }
        if (!has(key, COPY_FOUND)) {
            return Offender.Copy.ABSENT;
        }
        return has(key, DIFFERENT) ? Offender.Copy.DIFFERENT : Offender.Copy.EQUAL;
    }

    /** The columns in which the key's sides hold other values. */
    private List<Integer> differingColumns(int key) {
        return IntStream.range(0, columnBytes / Integer.BYTES)
                .filter(column -> keys.getInt(end(key - 1) + column * Integer.BYTES) != 0)
                .boxed()
                .toList();
    }

    private byte[] bytes(int key) {
        return Arrays.copyOfRange(keys.array(), end(key - 1) + columnBytes, end(key));
    }

    private List<Join.Place> places(int key) {
        List<Join.Place> places = new ArrayList<>();
        if (has(key, IN_SOURCE)) {
            places.add(place(key * STRIDE + SOURCE_PLACE));
        }
        if (has(key, IN_ARCHIVE)) {
            places.add(place(key * STRIDE + ARCHIVE_PLACE));
        }
        places.addAll(furtherPlaces.getOrDefault(key * STRIDE + SOURCE_PLACE, List.of()));
        places.addAll(furtherPlaces.getOrDefault(key * STRIDE + ARCHIVE_PLACE, List.of()));
        return places;
    }

    /** Returns false if there is no room. */
    private boolean addPlace(int first, Join.Place place) {
        List<Join.Place> further = furtherPlaces.computeIfAbsent(first, _ -> new ArrayList<>(1));
        return further.contains(place) || (further.size() < MAX_FURTHER_PLACES && further.add(place));
    }

    private boolean has(int key, int flag) {
        return (entries[key * STRIDE + FLAGS] & flag) != 0;
    }

    private Join.Place place(int at) {
        return new Join.Place((int) (entries[at] >>> Integer.SIZE), (int) entries[at]);
    }

    private int end(int key) {
        return key < 0 ? 0 : (int) entries[key * STRIDE + KEY_END];
    }

    private int firstSlot(long fingerprint) {
        return (int) fingerprint & (slots.length - 1);
    }

    private int nextSlot(int slot) {
        return (slot + 1) & (slots.length - 1);
    }

    private void grow() {
        entries = Arrays.copyOf(entries, 2 * entries.length);
        slots = new int[2 * slots.length];
        for (int key = 0; key < size; key++) {
            int slot = firstSlot(entries[key * STRIDE + FINGERPRINT]);
            while (slots[slot] != 0) {
                slot = nextSlot(slot);
            }
            slots[slot] = key + 1;
        }
    }
}
