package shardproof.store.local;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import shardproof.store.Mappings;

/** Whole reads, writes and syncs through channels. */
final class FileChannels {
    /** The JDK passes heap bytes through a native buffer as large as the call, which each thread then keeps. */
    private static final int CALL_BYTES = 256 << 10;

    private FileChannels() {}

    /** Returns false if the file ends first. */
    static boolean fill(SeekableByteChannel channel, long offset, MemorySegment into) throws IOException {
        channel.position(offset);
        for (long done = 0, count; done < into.byteSize(); done += count) {
            count = channel.read(window(into, done));
            if (count < 0) {
                return false;
            }
        }
        return true;
    }

    static void write(FileChannel channel, MemorySegment content) throws IOException {
        for (long done = 0, count; done < content.byteSize(); done += count) {
            count = channel.write(window(content, done));
            Mappings.passed(content, done, count);
        }
    }

    static void force(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }

    /** Any of these folders may be new, made by this write or by another that has not synced it. */
    static void syncFoldersAbove(Path file) throws IOException {
        for (Path folder = file.getParent(); folder != null && Files.isWritable(folder); folder = folder.getParent()) {
            force(folder);
        }
    }

    private static ByteBuffer window(MemorySegment segment, long offset) {
        return segment.asSlice(offset, Math.min(CALL_BYTES, segment.byteSize() - offset))
                .asByteBuffer();
    }
}
