package shardproof.worker.listing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import shardproof.input.Split;
import shardproof.input.SplitDetails;
import shardproof.input.Splits;
import shardproof.input.table.TableFolder;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;
import shardproof.task.ListingResult;
import shardproof.workstore.Block;
import shardproof.workstore.Scratch;

/** One range of a planned table. It merges the sorted runs of the table's parts, and looks up the files that they name. */
final class MergedRuns {
    /** About so many identities are fetched ahead, from all runs together. */
    private static final int FILES_AT_ONCE = 8192;

    /** Just within two pages of S3. */
    private static final int FILES_A_LOOKUP = 1995;

    private final Scratch scratch;
    private final Locator store;
    private final List<ListingResult.SortedRun> runs;
    private final Map<String, SplitRun.Entry> visited = new HashMap<>();
    private final ListMultimap<Group, SplitRun.Entry> visitedByGroup = ArrayListMultimap.create();

    /** By path, those that have been read and not yet asked for. */
    private final Map<String, SplitDetails> details = new HashMap<>();

    private record Group(SplitRun run, int number) {}

    /** See {@link TableFolder#locate}. */
    interface Locator {
        List<StoredFile> locate(List<StoredFile> named) throws IOException;
    }

    MergedRuns(Scratch scratch, List<ListingResult.SortedRun> runs, Locator store) {
        this.store = store;
        this.scratch = scratch;
        this.runs = runs;
    }

    /** Visits identities in the order of folders, until the visitor returns false. It refuses a path that comes twice. */
    void visit(PathRange range, Predicate<StoredFile> visitor) throws IOException {
        PriorityQueue<SplitRun.Scan> scans =
                new PriorityQueue<>(Comparator.comparing(SplitRun.Scan::nextPath, PathRange.FOLDER_ORDER));
        Consumer<SplitRun.Scan> enqueue = scan -> {
            if (scan.hasNext()) {
                scans.add(scan);
            }
        };
        scratch.readAhead()
                .forEach(
                        runs,
                        _ -> 0,
                        run -> new SplitRun(scratch, run).new Scan(range, FILES_AT_ONCE / runs.size()),
                        (_, scan) -> enqueue.accept(scan));
        List<StoredFile> named = new ArrayList<>();
        while (!scans.isEmpty()) {
            SplitRun.Scan scan = scans.remove();
            SplitRun.Entry entry = scan.next();
            enqueue.accept(scan);
            String path = entry.identity().path();
            // This looks ahead, since the next range begins after the path at which a visit stops.
            if (!scans.isEmpty() && scans.element().nextPath().equals(path)) {
                throw Splits.namedTwice(path);
            }
            visited.put(path, entry);
            visitedByGroup.put(new Group(entry.run(), entry.group()), entry);
            named.add(entry.identity());
            if (named.size() == FILES_A_LOOKUP || scans.isEmpty()) {
                if (!Streams.zip(
                                store.locate(named).stream(),
                                named.stream().map(StoredFile::detailsSha256),
                                StoredFile::logical)
                        .allMatch(visitor)) {
                    return;
                }
                named.clear();
            }
        }
    }

    /**
     * The splits of some identities that were visited one after another. Where many runs overlap, the next chunks lie in the same
     * groups, so their details are kept too.
     */
    synchronized List<Split> splitsOf(List<StoredFile> identities) throws IOException {
        Map<SplitRun, TreeSet<Integer>> groups = new HashMap<>();
        for (StoredFile identity : identities) {
            if (!details.containsKey(identity.path())) {
                SplitRun.Entry entry = requireNonNull(visited.get(identity.path()));
                groups.computeIfAbsent(entry.run(), _ -> new TreeSet<>()).add(entry.group());
            }
        }
        scratch.readAhead()
                .forEach(
                        List.copyOf(groups.entrySet()),
                        _ -> 0,
                        run -> detailsOf(
                                run.getKey(),
                                run.getValue().first(),
                                run.getValue().last()),
                        (_, found) -> details.putAll(found));
        return identities.stream()
                .map(identity -> new Split(
                        identity.physical(),
                        requireNonNull(details.remove(identity.path()))
                                .withSha256(requireNonNull(identity.detailsSha256()))))
                .toList();
    }

    private Map<String, SplitDetails> detailsOf(SplitRun run, int firstGroup, int lastGroup) throws IOException {
        Map<String, SplitDetails> found = new HashMap<>();
        int group = firstGroup;
        for (Block block : run.details(firstGroup, lastGroup)) {
            List<SplitDetails> texts = SplitBlocks.details(block);
            for (SplitRun.Entry entry : visitedByGroup.get(new Group(run, group++))) {
                // The copy lets go of the rest of the block.
                found.put(entry.identity().path(), texts.get(entry.position()).beside(texts.getFirst()));
            }
        }
        return found;
    }
}
