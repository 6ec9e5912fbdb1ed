package shardproof.worker;

import shardproof.input.SplitDetails;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import shardproof.input.Split;
import shardproof.input.Splits;
import shardproof.input.table.TableFolder;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;
import shardproof.task.ListingResult;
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

    /** The splits of some identities that were visited one after another. */
    List<Split> splitsOf(List<StoredFile> identities) throws IOException {
        Map<SplitRun, List<SplitRun.Entry>> byRun = identities.stream()
                .map(identity -> requireNonNull(visited.get(identity.path())))
                .collect(Collectors.groupingBy(SplitRun.Entry::run));
        Map<String, SplitDetails> details = new HashMap<>();
        scratch.readAhead()
                .forEach(
                        List.copyOf(byRun.values()),
                        _ -> 0,
                        MergedRuns::detailsOf,
                        (_, found) -> details.putAll(found));
        return identities.stream()
                .map(identity -> new Split(identity.physical(), requireNonNull(details.get(identity.path())).withSha256(requireNonNull(identity.detailsSha256()))))
                .toList();
    }

    private static Map<String, SplitDetails> detailsOf(List<SplitRun.Entry> ofOneRun) throws IOException {
        int first = ofOneRun.getFirst().group();
        List<List<SplitDetails>> groups = ofOneRun
                .getFirst()
                .run()
                .details(first, ofOneRun.getLast().group())
                .stream()
                .map(SplitBlocks::details)
                .toList();
        return ofOneRun.stream()
                .collect(Collectors.toMap(
                        entry -> entry.identity().path(),
                        entry -> groups.get(entry.group() - first).get(entry.position())));
    }
}
