package shardproof.workstore;

import com.google.common.hash.HashCode;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;

/** A scratch object that is made block by block. One that outgrows its share of the heap moves to a temporary file. */
public final class Draft implements AutoCloseable {
    private final Scratch scratch;
    private final Path folder;
    private final long limitBytes;

    /** The file keeps this much free before the blocks, for their index. */
    private final int indexRoom;

    private final List<Block> held = new ArrayList<>();
    private final List<Moved> moved = new ArrayList<>();
    private long heldBytes;
    private long bytes;
    private @Nullable FileChannel file;

    /** A block in the file. It was hashed before it was written, so a fault of the disk makes the object count as lost. */
    private record Moved(int id, long offset, int bytes, HashCode sha256) {}

    public Draft(Scratch scratch, int likelyBlocks, long limitBytes, Path folder) {
        this.scratch = scratch;
        this.folder = folder;
        this.limitBytes = limitBytes;
        indexRoom = new Scratch.IndexWriter(likelyBlocks).capacity();
    }

    /** Blocks may come in any order, and share an id. Unless the ids ascend, they are copied on the disk once more. */
    public void add(Block block) throws IOException {
        boolean ascends = held.isEmpty() || held.getLast().id() < block.id();
        held.add(block);
        heldBytes += block.content().remaining();
        bytes += block.content().remaining();
        if (heldBytes > limitBytes || !ascends) {
            moveToFile();
        }
    }

    /** Of the blocks so far. */
    public long bytes() {
        return bytes;
    }

    /** Gives the very object that {@link Scratch#put} gives for these blocks, and begins another. */
    public Ref store() throws IOException {
        Ref stored = file == null ? scratch.put(held) : storeSorted(moveToFile());
        close();
        return stored;
    }

    @Override
    public void close() throws IOException {
        held.clear();
        moved.clear();
        heldBytes = 0;
        bytes = 0;
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private Ref storeSorted(FileChannel blocks) throws IOException {
        List<Moved> sorted =
                moved.stream().sorted(Comparator.comparingInt(Moved::id)).toList();
        var index = new Scratch.IndexWriter(sorted.size());
        sorted.forEach(
                block -> index.add(block.id(), block.bytes(), block.sha256().asBytes()));
        if (sorted.equals(moved) && index.capacity() <= indexRoom) {
            return put(index, blocks, indexRoom - index.capacity());
        }
        try (FileChannel copy = SpillFile.newChannel(folder)) {
            write(copy, index.content());
            for (Moved block : sorted) {
                for (long done = 0; done < block.bytes(); ) {
                    done += blocks.transferTo(block.offset() + done, block.bytes() - done, copy);
                }
            }
            return put(index, copy, 0);
        }
    }

    private Ref put(Scratch.IndexWriter index, FileChannel object, int start) throws IOException {
        write(object.position(start), index.content());
        try (Arena arena = Arena.ofShared()) {
            return scratch.put(
                    index, object.map(FileChannel.MapMode.READ_ONLY, start, index.capacity() + bytes, arena));
        }
    }

    private FileChannel moveToFile() throws IOException {
        if (file == null) {
            file = SpillFile.newChannel(folder).position(indexRoom);
        }
        MessageDigest digest = Sha256.digest();
        for (Block block : held) {
            digest.update(block.content().duplicate());
            moved.add(new Moved(
                    block.id(), file.position(), block.content().remaining(), HashCode.fromBytes(digest.digest())));
            write(file, block.content());
        }
        held.clear();
        heldBytes = 0;
        return file;
    }

    private void write(FileChannel to, ByteBuffer bytes) throws IOException {
        SpillFile.write(to, bytes, folder);
    }
}
