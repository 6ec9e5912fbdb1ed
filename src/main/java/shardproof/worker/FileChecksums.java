package shardproof.worker;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static shardproof.reconcile.BlockChecksums.BLOCK_BYTES;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.reconcile.BlockChecksums;

/**
 * Takes a file's SHA-256 and the checksums of its blocks in one pass.
 *
 * <p>Each of SHA-256's instructions waits for the one before. So two files that take turns, 64 bytes at a time, are done
 * sooner than one after the other (journal/hashing-in-pairs.md).
 */
final class FileChecksums {
    private static final int TURN_BYTES = 64;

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

    /** Goes on with two files, each of which is given whole, until one is complete. */
    static void addInTurns(FileChecksums left, MemorySegment leftFile, FileChecksums right, MemorySegment rightFile) {
        while (!left.isComplete() && !right.isComplete()) {
            MemorySegment leftBlock = blockAt(leftFile, left.addedBytes);
            MemorySegment rightBlock = blockAt(rightFile, right.addedBytes);
            long shared = Math.min(leftBlock.byteSize(), rightBlock.byteSize()) & -PIECE_BYTES;
            for (long at = 0; at < shared; at += PIECE_BYTES) {
                MemorySegment.copy(leftBlock, JAVA_BYTE, at, left.piece, 0, PIECE_BYTES);
                MemorySegment.copy(rightBlock, JAVA_BYTE, at, right.piece, 0, PIECE_BYTES);
                hashInTurns(left.digest, left.piece, right.digest, right.piece);
            }
            left.finishBlock(leftBlock, shared);
            right.finishBlock(rightBlock, shared);
        }
    }

    /** Takes the next whole blocks, of which only the file's last may be short. */
    void add(MemorySegment bytes) {
        for (long at = 0; at < bytes.byteSize(); at += BLOCK_BYTES) {
            finishBlock(blockAt(bytes, at), 0);
        }
    }

    /** Takes whatever it has not yet seen of the whole file. */
    void addRest(MemorySegment file) {
        add(file.asSlice(addedBytes));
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

    private static void hashInTurns(MessageDigest left, byte[] leftPiece, MessageDigest right, byte[] rightPiece) {
        for (int at = 0; at < PIECE_BYTES; at += TURN_BYTES) {
            left.update(leftPiece, at, TURN_BYTES);
            right.update(rightPiece, at, TURN_BYTES);
        }
    }

    private void finishBlock(MemorySegment block, long hashedBytes) {
        for (long at = hashedBytes; at < block.byteSize(); at += PIECE_BYTES) {
            int length = (int) Math.min(PIECE_BYTES, block.byteSize() - at);
            MemorySegment.copy(block, JAVA_BYTE, at, piece, 0, length);
            digest.update(piece, 0, length);
        }
        blocks.put(BlockChecksums.checksums(block));
        addedBytes += block.byteSize();
    }

    private static MemorySegment blockAt(MemorySegment bytes, long offset) {
        return bytes.asSlice(offset, Math.min(BLOCK_BYTES, bytes.byteSize() - offset));
    }
}
