package shardproof.reconcile;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Builds the content of a scratch block. Counts take seven bits a byte, as in LEB128. */
final class Packer {
    private ByteBuffer buffer = ByteBuffer.allocate(64);

    Packer count(long value) {
        ByteBuffer room = room(10);
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            room.put((byte) (rest | 0x80));
        }
        room.put((byte) rest);
        return this;
    }

    Packer word(long value) {
        room(Long.BYTES).putLong(value);
        return this;
    }

    Packer digest(Digest value) {
        return count(value.count()).word(value.high()).word(value.low());
    }

    Packer words(long[] values, int count) {
        ByteBuffer room = room(count * Long.BYTES);
        room.asLongBuffer().put(values, 0, count);
        room.position(room.position() + count * Long.BYTES);
        return this;
    }

    /** Appends the remaining bytes as they are. */
    Packer raw(ByteBuffer bytes) {
        room(bytes.remaining()).put(bytes.duplicate());
        return this;
    }

    /** Appends the remaining bytes after their length. */
    Packer sized(ByteBuffer bytes) {
        return count(bytes.remaining()).raw(bytes);
    }

    /** The buffer, with at least {@code bytes} left in it. */
    ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            int size = size();
            // Large buffers grow by less, since a task's budget must cover what they leave unused.
            int spare = size < 1 << 16 ? size : size / 4;
            buffer = ByteBuffer.wrap(Arrays.copyOf(buffer.array(), size + bytes + spare))
                    .position(size);
        }
        return buffer;
    }

    int size() {
        return buffer.position();
    }

    ByteBuffer content() {
        return ByteBuffer.wrap(buffer.array(), 0, size());
    }

    static ByteBuffer join(List<ByteBuffer> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        ByteBuffer whole = ByteBuffer.allocate(
                parts.stream().mapToInt(ByteBuffer::remaining).sum());
        parts.forEach(whole::put);
        return whole.flip();
    }

    static long readCount(ByteBuffer stored) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = stored.get();
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    static int readInt(ByteBuffer stored) {
        return Math.toIntExact(readCount(stored));
    }

    static Digest readDigest(ByteBuffer stored) {
        return new Digest(readCount(stored), stored.getLong(), stored.getLong());
    }

    static long[] readWords(ByteBuffer stored, int count) {
        long[] words = new long[count];
        take(stored, count * Long.BYTES).asLongBuffer().get(words);
        return words;
    }

    static ByteBuffer readSized(ByteBuffer stored) {
        return take(stored, readInt(stored));
    }

    static ByteBuffer take(ByteBuffer stored, int bytes) {
        ByteBuffer taken = stored.slice(stored.position(), bytes);
        stored.position(stored.position() + bytes);
        return taken;
    }

    static byte[] toArray(ByteBuffer bytes) {
        byte[] copy = new byte[bytes.remaining()];
        bytes.duplicate().get(copy);
        return copy;
    }
}
