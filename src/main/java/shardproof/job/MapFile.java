package shardproof.job;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import shardproof.common.BadInputException;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;

/**
 * Turns a shard map, CSV with the header {@code value,shard}, into bytes that depend only on what it means.
 *
 * <p>They are the format's version (1 byte), the encoding's version (1) and the number of entries (4), then the entries
 * in the byte order of their encoded values. An entry is the number of bytes shared with the value before (1), the
 * number of further bytes (1), those bytes, and the shard (2). Numbers are unsigned and big-endian.
 */
final class MapFile {
    static final int VERSION = 1;
    static final int MAX_ENTRIES = 50_000_000;
    static final int MAX_VALUE_BYTES = 255;
    static final int MAX_TOTAL_BYTES = 1 << 30;

    // Columns of primitives: an object for each of 7 million entries would take three times the memory.
    private final Encoder values = new Encoder();
    private final ImmutableIntArray.Builder starts = ImmutableIntArray.builder().add(0);
    private final ImmutableIntArray.Builder shards = ImmutableIntArray.builder();
    private final ImmutableIntArray.Builder lines = ImmutableIntArray.builder();
    private final Path file;
    private final ColumnType type;
    private int count;

    private MapFile(Path file, ColumnType type) {
        this.file = file;
        this.type = type;
    }

    static byte[] load(Path file, ColumnType type, int shardCount) {
        try {
            return read(file, type, shardCount);
        } catch (OutOfMemoryError e) {
            // Only the map's own arrays are large, and nothing refers to them any more.
            throw new BadInputException(
                    "%s: does not fit in this process's heap of %d MB; a map needs about 150 bytes a value"
                            .formatted(file, Runtime.getRuntime().maxMemory() >> 20));
        }
    }

    private static byte[] read(Path file, ColumnType type, int shardCount) {
        MapFile map = new MapFile(file, type);
        CsvFile.readPairs(
                file,
                "value",
                Values.isText(type),
                "shard",
                MAX_ENTRIES,
                (value, shard, line) -> map.add(value, (int) TextFile.number("shard", shard, 0, shardCount - 1), line));
        JobRules.require(map.count > 0, "%s: maps no value", file);
        return map.canonical();
    }

    private void add(String text, int shard, long line) {
        if (text.length() > 2 * MAX_VALUE_BYTES) {
            throw tooLong();
        }
        byte[] value;
        try {
            value = Values.parse(type, type == ColumnType.INT ? TextFile.plainDigits(text) : text);
        } catch (InvalidValueException e) {
            throw new BadInputException(String.valueOf(e.getMessage()));
        }
        if (value.length > MAX_VALUE_BYTES) {
            throw tooLong();
        }
        if (++count > MAX_ENTRIES || values.size() + value.length > MAX_TOTAL_BYTES) {
            throw new BadInputException("a map holds at most " + MAX_ENTRIES + " values, and 1 GiB of them");
        }
        values.putEncoded(value, 0);
        starts.add(values.size());
        shards.add(shard);
        lines.add(Ints.saturatedCast(line));
    }

    static BadInputException tooLong() {
        return new BadInputException("a value has at most " + (MAX_VALUE_BYTES - Encoding.HEADER_BYTES) + " bytes");
    }

    private byte[] canonical() {
        byte[] bytes = values.array();
        ImmutableIntArray start = starts.build();
        ImmutableIntArray shard = shards.build();
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        out.writeByte(VERSION);
        out.writeByte(Encoding.VERSION);
        out.writeInt(count);
        int previous = -1;
        for (int entry : order(bytes, start)) {
            int from = start.get(entry);
            int to = start.get(entry + 1);
            int shared = previous < 0
                    ? 0
                    : Arrays.mismatch(bytes, start.get(previous), start.get(previous + 1), bytes, from, to);
            if (shared < 0) {
                throw mappedTwice(Arrays.copyOfRange(bytes, from, to), previous, entry);
            }
            out.writeByte(shared);
            out.writeByte(to - from - shared);
            out.write(bytes, from + shared, to - from - shared);
            out.writeShort(shard.get(entry));
            previous = entry;
        }
        return out.toByteArray();
    }

    /**
     * The entries by value, equal ones by line. Comparing values in place misses the cache at every step, so numbers
     * that hold four telling bytes and the entry are sorted first, and only their ties are looked up.
     */
    private int[] order(byte[] bytes, ImmutableIntArray start) {
        int common = start.get(1);
        for (int entry = 1; entry < count; entry++) {
            int differs = Arrays.mismatch(bytes, 0, common, bytes, start.get(entry), start.get(entry + 1));
            common = differs < 0 ? common : differs;
        }
        long[] heads = new long[count];
        for (int entry = 0; entry < count; entry++) {
            long head = 0;
            for (int at = start.get(entry) + common; at < start.get(entry) + common + Integer.BYTES; at++) {
                head = head << Byte.SIZE | (at < start.get(entry + 1) ? Byte.toUnsignedLong(bytes[at]) : 0);
            }
            heads[entry] = (head << Integer.SIZE | entry) ^ Long.MIN_VALUE;
        }
        Arrays.parallelSort(heads);
        int[] order = Arrays.stream(heads).mapToInt(head -> (int) head).toArray();
        Comparator<Integer> byValue = (left, right) -> Arrays.compareUnsigned(
                bytes, start.get(left), start.get(left + 1), bytes, start.get(right), start.get(right + 1));
        int from = 0;
        for (int to = 1; to <= count; to++) {
            if (to == count || heads[to] >> Integer.SIZE != heads[from] >> Integer.SIZE) {
                if (to - from > 1) {
                    Ints.asList(order).subList(from, to).sort(byValue);
                }
                from = to;
            }
        }
        return order;
    }

    private BadInputException mappedTwice(byte[] value, int first, int second) {
        ImmutableIntArray line = lines.build();
        return TextFile.fault(
                file,
                line.get(second),
                "the value '" + Values.text(type, value) + "' is already mapped on line " + line.get(first));
    }
}
