package shardproof.control.listing;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Collections2;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.manifest.Span;
import shardproof.store.PathRange;
import shardproof.task.Chunk;
import shardproof.task.ListingTask;

/**
 * Cuts a top folder into the ranges with which a listing begins. Known chunks give their bounds. The ledger has no chunks of
 * a source that was never scanned, so for those the bounds of the last listing are remembered here.
 */
public final class FirstRanges {
    private static final int LEAST_FILES = 2000;
    private static final int MOST_FILES = 20_000;
    private static final int MOST_PATH_CHARS = 4 << 20;

    /** So many ranges a slot run at once on a remote store. A few more would double a listing's time. */
    private static final int RANGES_PER_SLOT = 3;

    /** Each side's first and last. */
    private static final int SHORT_RANGES = 4;

    /** These keep two prefixes of S3 busy, and each further range costs some requests of its own. */
    private static final int MOST_AT_ONCE = 2048;

    /** However many workers join, a range has this many times the square root of the job's files. */
    private static final int ROOT_FACTOR = 8;

    static final Comparator<ListingTask.Known> BY_END =
            Comparator.comparing(each -> each.span().last());

    /** By owner, runs of consecutive files. */
    private final ListMultimap<Integer, Span> remembered = ArrayListMultimap.create();

    /** A range, and known chunks that start in it and in no other. */
    record Part(PathRange range, List<ListingTask.Known> own) {}

    /** A folder's first ranges, and the known chunks that are no part's own. */
    record Cut(String folder, List<Part> parts, List<ListingTask.Known> unplaced) {
        /** The same chunks in other ranges. */
        Cut into(List<PathRange> ranges) {
            return new Cut(
                    folder,
                    ranges.stream().map(range -> new Part(range, List.of())).toList(),
                    Stream.concat(parts.stream().flatMap(part -> part.own().stream()), unplaced.stream())
                            .toList());
        }
    }

    /** How many ranges should be listed at a time. */
    static int atOnce(int slots) {
        return Math.clamp((long) RANGES_PER_SLOT * slots, RANGES_PER_SLOT, MOST_AT_ONCE);
    }

    /** Notes an owner's chunks, in the order of their paths, unless the ledger has them. */
    void remember(int owner, List<Chunk> listed, Set<Chunk> known) {
        remembered.removeAll(owner);
        int files = 0;
        for (Chunk chunk : listed.stream().anyMatch(known::contains) ? List.<Chunk>of() : listed) {
            Span span = chunk.span();
            files += span.files();
            if (files >= LEAST_FILES) {
                remembered.put(owner, new Span("", files, span.last(), span.last()));
                files = 0;
            }
        }
    }

    /** Returns the work of cutting, which any thread may do: sorting 150,000 chunks takes seconds. */
    Supplier<List<Cut>> cutter(List<String> folders, List<Chunk> known, Predicate<Chunk> scanned, int slots) {
        // A bound inside a known chunk would have its files cut anew.
        known.forEach(chunk -> remembered.removeAll(chunk.owner()));
        List<Span> guides = List.copyOf(remembered.values());
        return () -> {
            List<ListingTask.Known> all = Stream.concat(
                            known.stream().map(chunk -> new ListingTask.Known(chunk.span(), scanned.test(chunk))),
                            guides.stream().map(span -> new ListingTask.Known(span, false)))
                    .sorted(BY_END)
                    .toList();
            long files = all.stream().mapToLong(each -> each.span().files()).sum();
            int rangeFiles = Math.clamp(
                    Math.max(
                            files / Math.max(RANGES_PER_SLOT, atOnce(slots) - SHORT_RANGES),
                            ROOT_FACTOR * (long) Math.sqrt((double) files)),
                    LEAST_FILES,
                    MOST_FILES);
            return folders.stream().map(folder -> cut(folder, all, rangeFiles)).toList();
        };
    }

    private static Cut cut(String folder, List<ListingTask.Known> all, int rangeFiles) {
        List<Part> parts = new ArrayList<>();
        List<ListingTask.Known> unplaced = new ArrayList<>();
        List<ListingTask.Known> since = new ArrayList<>();
        String after = null;
        int count = 0;
        long pathChars = 0;
        for (ListingTask.Known each :
                Collections2.filter(all, known -> known.span().first().startsWith(folder))) {
            count += each.span().files();
            if (!each.span().id().isEmpty()) {
                since.add(each);
            }
            String bound = each.span().last();
            pathChars += (long) each.span().files() * bound.length();
            // The first range also looks above the folder, which takes as long as ten pages.
            if ((count >= (after == null ? LEAST_FILES : rangeFiles) || pathChars >= MOST_PATH_CHARS)
                    && bound.startsWith(folder)
                    && (after == null || PathRange.precedes(after, bound))) {
                parts.add(place(new PathRange(after, bound), since, unplaced));
                since.clear();
                after = bound;
                count = 0;
                pathChars = 0;
            }
        }
        parts.add(place(new PathRange(after, null), since, unplaced));
        return new Cut(folder, parts, unplaced);
    }

    /** Nearly every chunk starts in the range that it ends in, which saves searching 150,000 of them among 6,000 ranges. */
    private static Part place(PathRange range, List<ListingTask.Known> endingIn, List<ListingTask.Known> unplaced) {
        Map<Boolean, List<ListingTask.Known>> sure = endingIn.stream()
                .collect(Collectors.partitioningBy(
                        each -> range.surelyHolds(each.span().first())));
        unplaced.addAll(sure.getOrDefault(false, List.of()));
        return new Part(range, sure.getOrDefault(true, List.of()));
    }
}
