package shardproof.worker.listing;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import shardproof.input.SplitDetails;
import shardproof.manifest.FileEntry;
import shardproof.store.StoredFile;
import shardproof.workstore.Block;

/** Writes splits as two blocks of scratch, so that a listing can read their identities without their much larger details. */
final class SplitBlocks {
    /** Most of a file's details repeat its neighbour's, which the fastest level finds. */
    private static final int ZSTD_LEVEL = -1;

    private SplitBlocks() {}

    static Block identities(int id, List<StoredFile> files) {
        return new Block(
                id,
                ByteBuffer.wrap(
                        FileEntry.page(files.stream().map(FileEntry::unread).toList())));
    }

    static List<StoredFile> identities(Block block) {
        return FileEntry.parsePage(bytes(block)).stream().map(FileEntry::file).toList();
    }

    static Block details(int id, List<SplitDetails> texts) {
        ByteBuffer all = SplitDetails.pack(texts);
        byte[] packed = new byte[Math.toIntExact(Zstd.compressBound(all.limit()))];
        long bytes = Zstd.compressByteArray(
                packed, 0, packed.length, all.array(), all.arrayOffset(), all.limit(), ZSTD_LEVEL);
        return new Block(id, ByteBuffer.wrap(Arrays.copyOf(packed, Math.toIntExact(bytes))));
    }

    static List<SplitDetails> details(Block block) {
        byte[] packed = bytes(block);
        return SplitDetails.unpack(Zstd.decompress(packed, Math.toIntExact(Zstd.getFrameContentSize(packed))));
    }

    static byte[] bytes(Block block) {
        byte[] bytes = new byte[block.content().remaining()];
        block.content().duplicate().get(bytes);
        return bytes;
    }
}
