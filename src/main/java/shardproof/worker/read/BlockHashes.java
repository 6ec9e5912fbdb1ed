package shardproof.worker.read;

import static shardproof.reconcile.BlockChecksums.BLOCK_BYTES;

import com.google.common.hash.Hashing;
import io.airlift.compress.v3.xxhash.XxHash128;
import io.airlift.compress.v3.xxhash.XxHash3Native;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Ties the second read and the parse of a file that is too large to hold to the read that gave its SHA-256. Unlike a CRC,
 * 128 bits of XXH3 under a new seed have no known pattern of wrong bits that they always miss.
 */
public final class BlockHashes {
    private final long seed = ThreadLocalRandom.current().nextLong();
    private final long[] lows;
    private final long[] highs;

    public BlockHashes(long fileBytes) {
        lows = new long[Math.toIntExact(Math.ceilDiv(fileBytes, BLOCK_BYTES))];
        highs = new long[lows.length];
    }

    /** Takes whole blocks, of which the file's last may be short. */
    public void note(long offset, MemorySegment blocks) {
        for (long at = 0; at < blocks.byteSize(); at += BLOCK_BYTES) {
            XxHash128 hash = hash(blocks, at);
            lows[index(offset + at)] = hash.low();
            highs[index(offset + at)] = hash.high();
        }
    }

    public boolean match(long offset, MemorySegment blocks) {
        for (long at = 0; at < blocks.byteSize(); at += BLOCK_BYTES) {
            XxHash128 hash = hash(blocks, at);
            if (lows[index(offset + at)] != hash.low() || highs[index(offset + at)] != hash.high()) {
                return false;
            }
        }
        return true;
    }

    private static int index(long offset) {
        return Math.toIntExact(offset / BLOCK_BYTES);
    }

    private XxHash128 hash(MemorySegment blocks, long at) {
        MemorySegment block = blocks.asSlice(at, Math.min(BLOCK_BYTES, blocks.byteSize() - at));
        if (XxHash3Native.isEnabled()) {
            return XxHash3Native.hash128(block, seed);
        }
        ByteBuffer sha256 =
                ByteBuffer.wrap(Hashing.sha256().hashBytes(block.asByteBuffer()).asBytes());
        return new XxHash128(sha256.getLong(), sha256.getLong());
    }
}
