package shardproof.format.keys;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A column's values in Parquet's PLAIN encoding. The library's column writers take several times as long for each value. */
final class PlainPage {
    private ByteBuffer bytes = ByteBuffer.allocate(0);
    private int bits;

    void add(int value) {
        room(Integer.BYTES).putInt(value);
    }

    void add(long value) {
        room(Long.BYTES).putLong(value);
    }

    void add(boolean value) {
        if (bits % Byte.SIZE == 0) {
            room(1).put((byte) 0);
        }
        bytes.array()[bits / Byte.SIZE] |= (byte) (value ? 1 << (bits % Byte.SIZE) : 0);
        bits++;
    }

    void addFixed(byte[] value, int offset, int length) {
        room(length).put(value, offset, length);
    }

    void addSized(byte[] value, int offset, int length) {
        room(Integer.BYTES + length).putInt(length).put(value, offset, length);
    }

    /** Gives the values, which are valid until the next is added, and begins another page. */
    ByteBuffer take() {
        ByteBuffer page = bytes.slice(0, bytes.position());
        bytes.clear();
        bits = 0;
        return page;
    }

    private ByteBuffer room(int more) {
        return bytes.remaining() < more ? grow(more) : bytes;
    }

    private ByteBuffer grow(int more) {
        bytes = ByteBuffer.allocate(2 * bytes.position() + more)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(bytes.flip());
        return bytes;
    }
}
