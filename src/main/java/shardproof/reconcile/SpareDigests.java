package shardproof.reconcile;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * The digests of the files that have too many for their {@link FileRecord}. They lie in blocks of their own at the end
 * of a scan's summary, which only a later scan of the chunk reads, to subtract a file that has gone. Until the summary is
 * written they wait on the worker's own disk.
 */
public final class SpareDigests {
    /** So many cells of one file are tracked under any budget. They are all those of 32 shards. */
    static final int LEAST_FILE_CELLS = 1 << 17;

    private static final int TRACKED_CELL_BYTES = 48;

    private static final int BLOCK_BYTES = 1 << 20;

    /** They hold the digests of 3,000 files that each touch all buckets of a shard. */
    private static final int MOST_FULL_BLOCKS = 256;

    /** With a last one that is not full, and the list of the files. */
    public static final int MOST_BLOCKS = MOST_FULL_BLOCKS + 2;

    /** The block that lists the files' serials follows their digests. */
    private static final int SERIALS = Integer.MAX_VALUE - 1;

    private static final int FIRST = SERIALS + 1 - MOST_BLOCKS;

    /** A worker with 1 GB a core tracks all cells of 200 shards. */
    final int mostFileCells;

    private final Scratch own;
    private final List<Ref> full = new ArrayList<>();
    private final List<Integer> serials = new ArrayList<>();
    private Packer last = new Packer();

    SpareDigests(Scratch own, long budgetBytes) {
        mostFileCells = Math.clamp(budgetBytes / TRACKED_CELL_BYTES, LEAST_FILE_CELLS, Integer.MAX_VALUE);
        this.own = own;
    }

    /** The files whose digests a stored summary has. */
    static Set<Integer> serialsIn(Scratch.Index summary) throws IOException {
        Set<Integer> serials = new HashSet<>();
        for (Block block : summary.read(SERIALS, SERIALS)) {
            serials.addAll(FileRecord.readList(block.content(), () -> Packer.readInt(block.content())));
        }
        return serials;
    }

    /** Gives each file's stored cells, with its serial. */
    static void forEach(Scratch.Index summary, ObjIntConsumer<ByteBuffer> visitor) throws IOException {
        for (int id = FIRST; id < SERIALS && summary.bytes(id, id) > 0; id++) {
            for (ByteBuffer in = summary.read(id); in.hasRemaining(); ) {
                int serial = Packer.readInt(in);
                visitor.accept(Packer.readSized(in), serial);
            }
        }
    }

    boolean hasRoom() {
        return full.size() < MOST_FULL_BLOCKS;
    }

    /** Keeps them if there is room. */
    void add(int serial, ByteBuffer cells) {
        if (!hasRoom()) {
            return;
        }
        serials.add(serial);
        last.count(serial).sized(cells);
        if (last.size() >= BLOCK_BYTES) {
            try {
                full.add(own.put(List.of(new Block(0, last.content()))));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            last = new Packer();
        }
    }

    void write(Summary.Sink sink) throws IOException {
        int id = FIRST;
        for (Ref block : full) {
            sink.accept(new Block(id++, own.open(block).read(0)));
        }
        if (last.size() > 0) {
            sink.accept(new Block(id, last.content()));
        }
        if (!serials.isEmpty()) {
            Packer out = new Packer();
            FileRecord.writeList(serials, out, serial -> out.count(serial));
            sink.accept(new Block(SERIALS, out.content()));
        }
    }
}
