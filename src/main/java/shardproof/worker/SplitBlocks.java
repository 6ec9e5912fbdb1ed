package shardproof.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.input.Split;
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

    /** Some details: the first {@code shared} bytes of others, and then the {@code rest}. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Text(byte[] other, int shared, byte[] rest) {
        static Text of(Split split, @Nullable Text previous) {
            byte[] text = split.details().getBytes(UTF_8);
            byte[] other = previous == null ? text : previous.other;
            int mismatch = Arrays.mismatch(other, text);
            int shared = mismatch < 0 ? text.length : mismatch;
            return new Text(other, shared, Arrays.copyOfRange(text, shared, text.length));
        }
    }

    /**
     * Takes texts that were made one after another, in any order. Each is written after its length, and before that the negated
     * length of any prefix that it shares with the first.
     */
    static Block details(int id, List<Text> texts) {
        Text first = texts.getFirst();
        ByteBuffer all = ByteBuffer.allocate(first.shared
                + texts.stream()
                        .mapToInt(
                                text -> 2 * Integer.BYTES + Math.max(0, text.shared - first.shared) + text.rest.length)
                        .sum());
        for (Text text : texts) {
            int prefix = all.position() == 0 ? 0 : Math.min(first.shared, text.shared);
            if (prefix > 0) {
                all.putInt(-prefix);
            }
            all.putInt(text.shared - prefix + text.rest.length)
                    .put(text.other, prefix, text.shared - prefix)
                    .put(text.rest);
        }
        return new Block(id, ByteBuffer.wrap(Zstd.compress(Arrays.copyOf(all.array(), all.position()), ZSTD_LEVEL)));
    }

    static List<String> details(Block block) {
        byte[] packed = bytes(block);
        byte[] all = Zstd.decompress(packed, Math.toIntExact(Zstd.getFrameContentSize(packed)));
        List<String> texts = new ArrayList<>();
        byte[] first = {};
        for (ByteBuffer rest = ByteBuffer.wrap(all); rest.hasRemaining(); ) {
            int shared = rest.getInt(rest.position()) < 0 ? -rest.getInt() : 0;
            byte[] text = Arrays.copyOf(first, shared + rest.getInt());
            rest.get(text, shared, text.length - shared);
            texts.add(new String(text, UTF_8));
            first = first.length == 0 ? text : first;
        }
        return texts;
    }

    static byte[] bytes(Block block) {
        byte[] bytes = new byte[block.content().remaining()];
        block.content().duplicate().get(bytes);
        return bytes;
    }
}
