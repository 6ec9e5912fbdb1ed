package shardproof.store.s3;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.function.ObjIntConsumer;

/** Helps with the memory that callers hand to the store. */
final class Segments {
    /** Small enough to stay in the processor's cache between the copy and its use. */
    private static final int PIECE_BYTES = 32 << 10;

    private Segments() {}

    /** A confined segment admits only its owner. The caller must end all use of the result before it returns. */
    @SuppressWarnings("restricted")
    static MemorySegment forAnyThread(MemorySegment segment) {
        return segment.isNative()
                ? MemorySegment.ofAddress(segment.address()).reinterpret(segment.byteSize())
                : segment;
    }

    /** Gives the content in pieces, each as an array and the length that is filled. */
    static void forEachPiece(MemorySegment content, ObjIntConsumer<byte[]> consumer) {
        forEachPiece(content, new byte[(int) Math.min(PIECE_BYTES, content.byteSize())], consumer);
    }

    static void forEachPiece(MemorySegment content, byte[] piece, ObjIntConsumer<byte[]> consumer) {
        for (long offset = 0; offset < content.byteSize(); offset += piece.length) {
            int count = (int) Math.min(piece.length, content.byteSize() - offset);
            MemorySegment.copy(content, JAVA_BYTE, offset, piece, 0, count);
            consumer.accept(piece, count);
        }
    }
}
