package shardproof.workstore;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scratch object that is made block by block. One that outgrows its share of the heap moves to a temporary file. */
public final class Draft implements AutoCloseable {
    /** A channel copies what it is given at once to memory outside the heap, and keeps that memory. */
    private static final int WRITE_BYTES = 256 << 10;

    private final Scratch scratch;
    private final Path folder;
    private final long limitBytes;

    /** The file keeps this much free before the blocks, for their index. */
    private final int mostIndexBytes;

    private final List<Block> held = new ArrayList<>();
    private final Scratch.IndexWriter index;
    private long heldBytes;
    private @Nullable FileChannel file;

    public Draft(Scratch scratch, int mostBlocks, long limitBytes, Path folder) {
        this.scratch = scratch;
        this.folder = folder;
        this.limitBytes = limitBytes;
        index = new Scratch.IndexWriter(mostBlocks);
        mostIndexBytes = index.capacity();
    }

    /** Their ids must ascend. */
    public void add(Block block) throws IOException {
        held.add(block);
        heldBytes += block.content().remaining();
        if (heldBytes > limitBytes) {
            moveToFile();
        }
    }

    /** Gives the very object that {@link Scratch#put} gives for these blocks. */
    public Ref store() throws IOException {
        if (file == null) {
            return scratch.put(held);
        }
        FileChannel whole = moveToFile();
        long end = whole.position();
        int start = mostIndexBytes - index.content().remaining();
        write(whole.position(start), index.content());
        try (Arena arena = Arena.ofShared()) {
            return scratch.put(index, whole.map(FileChannel.MapMode.READ_ONLY, start, end - start, arena));
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private FileChannel moveToFile() throws IOException {
        if (file == null) {
            Files.createDirectories(folder);
            file = FileChannel.open(Files.createTempFile(folder, "draft", null), READ, WRITE, DELETE_ON_CLOSE);
            file.position(mostIndexBytes);
        }
        for (Block block : held) {
            index.add(block);
            write(file, block.content());
        }
        held.clear();
        heldBytes = 0;
        return file;
    }

    private static void write(FileChannel to, ByteBuffer bytes) throws IOException {
        for (int at = bytes.position(); at < bytes.limit(); ) {
            at += to.write(bytes.slice(at, Math.min(WRITE_BYTES, bytes.limit() - at)));
        }
    }
}
