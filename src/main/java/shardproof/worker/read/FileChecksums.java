package shardproof.worker.read;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static shardproof.reconcile.BlockChecksums.BLOCK_BYTES;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.reconcile.BlockChecksums;

/** Takes a file's SHA-256 and the checksums of its blocks in one pass. */
final class FileChecksums {

    /** The processor fetches the next piece from memory while it hashes one so small. */
    private static final int PIECE_BYTES = 1024;

    private final MessageDigest digest = Sha256.digest();
    private final byte[] piece = new byte[PIECE_BYTES];
    private final ByteBuffer blocks;
    private final long fileBytes;
    private long addedBytes;
    private @Nullable String sha256;

    FileChecksums(long fileBytes) {
        this.fileBytes = fileBytes;
        blocks = ByteBuffer.allocate(Math.toIntExact(Math.ceilDiv(fileBytes, BLOCK_BYTES) * Integer.BYTES));
    }

    /** Takes the next whole blocks, of which only the file's last may be short. */
    void add(MemorySegment bytes) {
        for (long at = 0; at < bytes.byteSize(); at += BLOCK_BYTES) {
            addBlock(bytes.asSlice(at, Math.min(BLOCK_BYTES, bytes.byteSize() - at)));
        }
    }

    boolean isComplete() {
        return addedBytes == fileBytes;
    }

    String sha256() {
        checkState(isComplete());
        sha256 = sha256 != null ? sha256 : Sha256.hex(digest);
        return sha256;
    }

    BlockChecksums blocks() {
        checkState(isComplete());
        return new BlockChecksums(blocks.duplicate().flip());
    }

    private void addBlock(MemorySegment block) {
        for (long at = 0; at < block.byteSize(); at += PIECE_BYTES) {
            int length = (int) Math.min(PIECE_BYTES, block.byteSize() - at);
            MemorySegment.copy(block, JAVA_BYTE, at, piece, 0, length);
            digest.update(piece, 0, length);
        }
        blocks.put(BlockChecksums.checksums(block));
        addedBytes += block.byteSize();
    }
}
