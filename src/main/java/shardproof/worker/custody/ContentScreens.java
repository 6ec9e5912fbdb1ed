package shardproof.worker.custody;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Page;
import shardproof.worker.manifest.Manifests;
import shardproof.workstore.Block;
import shardproof.workstore.LostObjectException;
import shardproof.workstore.Ref;

/**
 * A <i>screen</i> holds the first eight bytes of each file's SHA-256, for some pages of a manifest. Many searches for
 * contents can share it, and each then parses only the pages that may hold what it seeks.
 *
 * <p>A page's block has its number as the id, and begins with the first bytes of the page's own name.
 */
record ContentScreens(Manifests manifests, List<Page> pages) {
    private static final int PIECE_BYTES = 8 << 20;

    /** Makes the screen of every {@code parts}th page. */
    Ref write(int part, int parts) throws IOException {
        List<Block> blocks = new ArrayList<>();
        manifests.readInAnyOrder(
                IntStream.iterate(part, number -> number < pages.size(), number -> number + parts)
                        .boxed()
                        .toList(),
                number -> pages.get(number).span(),
                this::block,
                (_, block) -> blocks.add(block));
        blocks.sort(Comparator.comparingInt(Block::id));
        return manifests.scratch().put(blocks);
    }

    /** The pages that none of the screens shows to lack all these contents. */
    List<Page> mayHold(Set<String> sha256s, List<Ref> screens) throws IOException {
        long[] sought =
                sha256s.stream().mapToLong(ContentScreens::prefix).sorted().toArray();
        BitSet cleared = new BitSet();
        manifests
                .scratch()
                .readAhead()
                .forEachInAnyOrder(
                        screens,
                        screen -> Math.min(screen.bytes(), PIECE_BYTES),
                        screen -> clearedBy(screen, sought),
                        (_, some) -> cleared.or(some));
        return IntStream.range(0, pages.size())
                .filter(number -> !cleared.get(number))
                .mapToObj(pages::get)
                .toList();
    }

    private BitSet clearedBy(Ref screen, long[] sought) throws IOException {
        BitSet cleared = new BitSet();
        try {
            manifests.scratch().forEach(screen, PIECE_BYTES, block -> cleared.set(block.id(), lacks(block, sought)));
        } catch (LostObjectException lost) {
            LoggerFactory.getLogger(ContentScreens.class).debug("Reading the pages of a lost screen", lost);
        }
        return cleared;
    }

    private Block block(int number) throws IOException {
        String name = pages.get(number).sha256();
        List<FileEntry> files = manifests.page(name);
        ByteBuffer content =
                ByteBuffer.allocate(Long.BYTES * (1 + files.size())).putLong(prefix(name));
        files.stream()
                .filter(file -> file.rows() > 0)
                .forEach(file -> content.putLong(prefix(requireNonNull(file.sha256()))));
        return new Block(number, content.flip());
    }

    private boolean lacks(Block block, long[] sought) {
        LongBuffer prefixes = block.content().asLongBuffer();
        boolean lacks = block.id() < pages.size()
                && prefixes.get() == prefix(pages.get(block.id()).sha256());
        while (lacks && prefixes.hasRemaining()) {
            lacks = Arrays.binarySearch(sought, prefixes.get()) < 0;
        }
        return lacks;
    }

    private static long prefix(String sha256) {
        return HexFormat.fromHexDigitsToLong(sha256, 0, 2 * Long.BYTES);
    }
}
