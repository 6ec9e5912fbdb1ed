package shardproof.reconcile;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The CRC-32C that each block of a file had in the first read. With them a second read can fetch any part of the file,
 * and still notice other bytes.
 */
public record BlockChecksums(ByteBuffer stored) {
    /** Far less than a usual page, so that a reader can pass over pages and fetch only their headers. */
    public static final int BLOCK_BYTES = 16 << 10;

    /** For a file that is never read again. */
    public static final BlockChecksums NONE = new BlockChecksums(ByteBuffer.allocate(0));

    public static BlockChecksums of(MemorySegment file) {
        return new BlockChecksums(checksums(file));
    }

    /** The same, without holding on to the block of records that it was read from. */
    public BlockChecksums copy() {
        return new BlockChecksums(ByteBuffer.wrap(Packer.toArray(stored)));
    }

    /** Whether some whole blocks, of which the file's last may be short, are as they were. */
    public boolean match(long offset, MemorySegment blocks) {
        ByteBuffer now = checksums(blocks);
        int first = Math.toIntExact(offset / BLOCK_BYTES * Integer.BYTES);
        return first + now.remaining() <= stored.remaining()
                && stored.slice(stored.position() + first, now.remaining()).equals(now);
    }

    /** The stored form for some whole blocks, of which only a file's last may be short. */
    public static ByteBuffer checksums(MemorySegment bytes) {
        long size = bytes.byteSize();
        ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(Math.ceilDiv(size, BLOCK_BYTES) * Integer.BYTES));
        CRC32C crc = new CRC32C();
        for (long at = 0; at < size; at += BLOCK_BYTES) {
            crc.reset();
            crc.update(bytes.asSlice(at, Math.min(BLOCK_BYTES, size - at)).asByteBuffer());
            all.putInt((int) crc.getValue());
        }
        return all.flip();
    }
}
