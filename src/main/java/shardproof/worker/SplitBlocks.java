package shardproof.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import shardproof.input.Split;
import shardproof.manifest.FileEntry;
import shardproof.store.StoredFile;
import shardproof.workstore.Block;

/** Writes splits as two blocks of scratch, so that a listing can read their identities without their much larger details. */
final class SplitBlocks {
    /** Most of a file's details repeat its neighbour's, which the fastest level finds. */
    private static final int ZSTD_LEVEL = -1;

    private SplitBlocks() {}

    static Block identities(int id, List<Split> splits) {
        return new Block(
                id,
                ByteBuffer.wrap(FileEntry.page(splits.stream()
                        .map(Split::identity)
                        .map(FileEntry::unread)
                        .toList())));
    }

    static List<StoredFile> identities(Block block) {
        return FileEntry.parsePage(bytes(block)).stream().map(FileEntry::file).toList();
    }

    static Block details(int id, List<Split> splits) {
        List<byte[]> texts =
                splits.stream().map(split -> split.details().getBytes(UTF_8)).toList();
        ByteBuffer all = ByteBuffer.allocate(
                texts.stream().mapToInt(text -> Integer.BYTES + text.length).sum());
        texts.forEach(text -> all.putInt(text.length).put(text));
        return new Block(id, ByteBuffer.wrap(Zstd.compress(all.array(), ZSTD_LEVEL)));
    }

    static List<String> details(Block block) {
        byte[] packed = bytes(block);
        byte[] all = Zstd.decompress(packed, Math.toIntExact(Zstd.getFrameContentSize(packed)));
        List<String> texts = new ArrayList<>();
        for (ByteBuffer rest = ByteBuffer.wrap(all); rest.hasRemaining(); ) {
            int length = rest.getInt();
            texts.add(new String(all, rest.position(), length, UTF_8));
            rest.position(rest.position() + length);
        }
        return texts;
    }

    static byte[] bytes(Block block) {
        byte[] bytes = new byte[block.content().remaining()];
        block.content().duplicate().get(bytes);
        return bytes;
    }
}
