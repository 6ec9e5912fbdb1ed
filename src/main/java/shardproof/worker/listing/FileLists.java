package shardproof.worker.listing;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import shardproof.input.Split;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Span;
import shardproof.store.StoredFile;
import shardproof.task.Chunk;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.Task;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** The splits of a chunk, as a scratch object: a page of their identities, and for a table a block of their details. */
public final class FileLists {
    private static final int DETAILS = 1;

    private FileLists() {}

    public static Ref put(Scratch scratch, List<Split> splits) throws IOException {
        Block identities = SplitBlocks.identities(0, Lists.transform(splits, Split::identity));
        if (splits.stream().allMatch(split -> split.text().isEmpty())) {
            return scratch.put(List.of(identities));
        }
        return scratch.put(List.of(identities, SplitBlocks.details(DETAILS, Lists.transform(splits, Split::text))));
    }

    static ListingResult.Parts split(Scratch scratch, ListingTask.Split task) throws IOException {
        List<Split> splits = splits(scratch, task.files());
        List<StoredFile> files = splits.stream().map(Split::identity).toList();
        List<Task.Files> parts = new ArrayList<>();
        int from = 0;
        long bytes = 0;
        for (int to = 1; to <= files.size(); to++) {
            bytes += files.get(to - 1).size();
            if (to == files.size() || bytes + files.get(to).size() > task.bytes()) {
                List<StoredFile> part = files.subList(from, to);
                parts.add(new Task.Files(
                        new Chunk(task.chunk().owner(), Span.of(part), bytes),
                        null,
                        put(scratch, splits.subList(from, to))));
                from = to;
                bytes = 0;
            }
        }
        return new ListingResult.Parts(parts);
    }

    public static List<FileEntry> get(Scratch scratch, Ref list) throws IOException {
        return FileEntry.parsePage(scratch.readWhole(list));
    }

    public static List<Split> splits(Scratch scratch, Ref list) throws IOException {
        List<Block> blocks = scratch.load(list).read(0, DETAILS);
        List<StoredFile> identities = SplitBlocks.identities(blocks.getFirst());
        return blocks.size() == 1
                ? identities.stream().map(Split::of).toList()
                : Streams.zip(
                                identities.stream().map(StoredFile::physical),
                                SplitBlocks.details(blocks.getLast()).stream(),
                                Split::new)
                        .toList();
    }
}
