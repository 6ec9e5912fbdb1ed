package shardproof.worker;

import static shardproof.reconcile.BlockChecksums.BLOCK_BYTES;

import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;

/**
 * Ties the parse of a file that is too large to hold to the read that gave its SHA-256. Unlike a CRC, a part of each
 * block's SHA-256 has no pattern of wrong bits that it always misses.
 */
final class BlockHashes {
    private final long[] hashes;

    BlockHashes(long fileBytes) {
        hashes = new long[Math.toIntExact(Math.ceilDiv(fileBytes, BLOCK_BYTES))];
    }

    /** Takes whole blocks, of which the file's last may be short. */
    void note(long offset, MemorySegment blocks) {
        for (long at = 0; at < blocks.byteSize(); at += BLOCK_BYTES) {
            hashes[index(offset + at)] = hash(blocks, at);
        }
    }

    boolean match(long offset, MemorySegment blocks) {
        for (long at = 0; at < blocks.byteSize(); at += BLOCK_BYTES) {
            if (hashes[index(offset + at)] != hash(blocks, at)) {
                return false;
            }
        }
        return true;
    }

    private static int index(long offset) {
        return Math.toIntExact(offset / BLOCK_BYTES);
    }

    private static long hash(MemorySegment blocks, long at) {
        MemorySegment block = blocks.asSlice(at, Math.min(BLOCK_BYTES, blocks.byteSize() - at));
        return Hashing.sha256().hashBytes(block.asByteBuffer()).asLong();
    }
}
