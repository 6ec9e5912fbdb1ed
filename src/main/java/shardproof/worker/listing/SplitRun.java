package shardproof.worker.listing;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import shardproof.common.Json;
import shardproof.input.Split;
import shardproof.input.SplitDetails;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;
import shardproof.task.ListingResult;
import shardproof.workstore.Block;
import shardproof.workstore.Scratch;

/**
 * Splits in the order of their paths, as a scratch object of which a range can be read alone. Its blocks are the last path
 * of each group of splits, then each group's identities, and then each group's details.
 */
final class SplitRun {
    private static final int GROUP_FILES = 128;

    private final Scratch.Index index;
    private final int groups;

    /** Where a split's details lie. */
    record Entry(StoredFile identity, SplitRun run, int group, int position) {}

    /** A split that is ready to be written. Its details are hashed while they are still in the processor's cache. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Line(byte[] key, StoredFile identity, SplitDetails details) {
        static Line of(Split split, List<Line> before) {
            return new Line(
                    PathRange.folderOrderKey(split.file().path()),
                    split.identity(),
                    before.isEmpty() ? split.text() : split.text().beside(before.getLast().details));
        }
    }

    SplitRun(Scratch scratch, ListingResult.SortedRun run) throws IOException {
        index = scratch.open(run.ref());
        groups = Math.ceilDiv(run.files(), GROUP_FILES);
    }

    /** Takes at least one split, in any order. */
    static ListingResult.SortedRun write(Scratch scratch, String state, List<Line> lines) throws IOException {
        List<Line> sorted = lines.stream()
                .sorted((one, other) -> Arrays.compareUnsigned(one.key, other.key))
                .toList();
        List<List<Line>> groups = Lists.partition(sorted, GROUP_FILES);
        List<String> ends =
                groups.stream().map(group -> group.getLast().identity.path()).toList();
        List<Block> blocks = new ArrayList<>(List.of(new Block(0, ByteBuffer.wrap(Json.bytes(ends)))));
        groups.forEach(
                group -> blocks.add(SplitBlocks.identities(blocks.size(), Lists.transform(group, Line::identity))));
        groups.forEach(group -> blocks.add(SplitBlocks.details(blocks.size(), Lists.transform(group, Line::details))));
        return new ListingResult.SortedRun(
                state,
                scratch.put(blocks),
                sorted.size(),
                lines.stream().mapToLong(line -> line.identity.size()).sum(),
                sorted.getFirst().identity.path(),
                ends.getLast());
    }

    /** The details of the groups from {@code first} to {@code last}, still compressed. */
    List<Block> details(int first, int last) throws IOException {
        return index.read(1 + groups + first, 1 + groups + last);
    }

    /** Goes through the splits of one range. */
    final class Scan {
        private final PathRange range;
        private final int groupsAtOnce;
        private final int lastGroup;
        private final Deque<Entry> fetched = new ArrayDeque<>();
        private int nextGroup;

        Scan(PathRange range, int filesAtOnce) throws IOException {
            this.range = range;
            groupsAtOnce = 1 + filesAtOnce / GROUP_FILES;
            String[] ends = Json.parse(SplitBlocks.bytes(index.read(0, 0).getFirst()), String[].class);
            PathRange fromStart = new PathRange(range.after(), null);
            PathRange toEnd = new PathRange(null, range.upTo());
            nextGroup = (int) Arrays.stream(ends)
                    .takeWhile(end -> !fromStart.holdsInFolderOrder(end))
                    .count();
            lastGroup = Math.min(groups - 1, (int)
                    Arrays.stream(ends).takeWhile(toEnd::holdsInFolderOrder).count());
            fill();
        }

        boolean hasNext() {
            return !fetched.isEmpty();
        }

        String nextPath() {
            return fetched.getFirst().identity().path();
        }

        Entry next() throws IOException {
            Entry entry = fetched.removeFirst();
            fill();
            return entry;
        }

        private void fill() throws IOException {
            while (fetched.isEmpty() && nextGroup <= lastGroup) {
                for (Block block : index.read(1 + nextGroup, 1 + Math.min(lastGroup, nextGroup + groupsAtOnce - 1))) {
                    List<StoredFile> identities = SplitBlocks.identities(block);
                    for (int position = 0; position < identities.size(); position++) {
                        if (range.holdsInFolderOrder(identities.get(position).path())) {
                            fetched.add(new Entry(identities.get(position), SplitRun.this, nextGroup, position));
                        }
                    }
                    nextGroup++;
                }
            }
        }
    }
}
