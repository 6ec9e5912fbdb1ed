package shardproof.format.parquet;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;

/**
 * A table of FlatBuffers, whose every field is verified as it is read. The Java library follows any offset, while the
 * libraries in query engines refuse one that is misaligned or leads outside the message. A field is named by its
 * place in the table's definition.
 */
final class FlatTable {
    private final ByteBuffer bytes;
    private final int start;
    private final int slots;
    private final int slotBytes;
    private final int tableBytes;

    private FlatTable(ByteBuffer bytes, int start) throws FileFault {
        this.bytes = bytes;
        this.start = start;
        slots = place((long) start - bytes.getInt(start), 2 * Short.BYTES, Short.BYTES);
        slotBytes = Short.toUnsignedInt(bytes.getShort(slots));
        require(slotBytes >= 2 * Short.BYTES && slotBytes % Short.BYTES == 0);
        place(slots, slotBytes, Short.BYTES);
        tableBytes = Short.toUnsignedInt(bytes.getShort(slots + Short.BYTES));
        require(tableBytes >= Integer.BYTES);
        place(start, tableBytes, Integer.BYTES);
    }

    static FlatTable root(ByteBuffer message) throws FileFault {
        ByteBuffer bytes = message.slice().order(ByteOrder.LITTLE_ENDIAN);
        require(bytes.limit() >= Integer.BYTES);
        return new FlatTable(bytes, follow(bytes, 0));
    }

    /** A signed number of so many bytes. */
    long number(int field, int width, long absent) throws FileFault {
        int at = field(field, width);
        if (at == 0) {
            return absent;
        }
        return switch (width) {
            case Byte.BYTES -> bytes.get(at);
            case Short.BYTES -> bytes.getShort(at);
            case Integer.BYTES -> bytes.getInt(at);
            default -> bytes.getLong(at);
        };
    }

    /** An enumeration of two bytes, whose constants count from 0. */
    int choice(int field, int constants, int absent) throws FileFault {
        long number = number(field, Short.BYTES, absent);
        require(number >= 0 && number < constants);
        return (int) number;
    }

    boolean flag(int field) throws FileFault {
        return number(field, Byte.BYTES, 0) != 0;
    }

    @Nullable
    FlatTable table(int field) throws FileFault {
        int at = field(field, Integer.BYTES);
        return at == 0 ? null : new FlatTable(bytes, follow(bytes, at));
    }

    FlatTable requiredTable(int field) throws FileFault {
        FlatTable table = table(field);
        if (table == null) {
            throw damaged();
        }
        return table;
    }

    List<FlatTable> tables(int field) throws FileFault {
        int vector = vector(field, Integer.BYTES);
        List<FlatTable> tables = new ArrayList<>();
        for (int i = 1; vector != 0 && i <= bytes.getInt(vector); i++) {
            tables.add(new FlatTable(bytes, follow(bytes, vector + i * Integer.BYTES)));
        }
        return tables;
    }

    @Nullable
    Cursor string(int field) throws FileFault {
        int vector = vector(field, Byte.BYTES);
        if (vector == 0) {
            return null;
        }
        int from = vector + Integer.BYTES;
        int end = place((long) from + bytes.getInt(vector), Byte.BYTES, Byte.BYTES);
        require(bytes.get(end) == 0);
        return new Cursor(bytes.array(), bytes.arrayOffset() + from, bytes.arrayOffset() + end, "");
    }

    /** Where a vector's length lies, or 0 if the field is absent. */
    int vector(int field, int elementBytes) throws FileFault {
        int at = field(field, Integer.BYTES);
        if (at == 0) {
            return 0;
        }
        int vector = follow(bytes, at);
        place(vector + Integer.BYTES, Integer.toUnsignedLong(bytes.getInt(vector)) * elementBytes, Byte.BYTES);
        return vector;
    }

    static void require(boolean sound) throws FileFault {
        if (!sound) {
            throw damaged();
        }
    }

    static FileFault damaged() {
        return FileFault.damaged("the footer's %s is damaged", ArrowUnits.KEY);
    }

    private int field(int field, int width) throws FileFault {
        int slot = (2 + field) * Short.BYTES;
        int offset = slot < slotBytes ? Short.toUnsignedInt(bytes.getShort(slots + slot)) : 0;
        require(offset == 0 || (offset >= Integer.BYTES && offset + width <= tableBytes));
        return offset == 0 ? 0 : place((long) start + offset, width, width);
    }

    private int place(long at, long length, int alignment) throws FileFault {
        require(at >= 0 && at + length <= bytes.limit() && at % alignment == 0);
        return (int) at;
    }

    private static int follow(ByteBuffer bytes, int at) throws FileFault {
        long target = (long) at + bytes.getInt(at);
        require(target > at && target + Integer.BYTES <= bytes.limit() && target % Integer.BYTES == 0);
        return (int) target;
    }
}
