package shardproof.manifest;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import shardproof.store.PathRange;

/** Cuts a folder where few of some manifests' pages cross, so that the tasks of the ranges seldom read the same page. */
public final class PageCuts {
    /** One task lists and holds about so many files. */
    public static final int RANGE_FILES = 200_000;

    private static final int MOST_RANGES = 256;

    private PageCuts() {}

    /** Ranges that tile the folder, in order, each with the number of files on the pages that end in it. */
    public static Map<PathRange, Long> of(Collection<Page> pages, int least) {
        List<Span> byFirst = sorted(pages, Span::first);
        long all = byFirst.stream().mapToLong(Span::files).sum();
        long size = Math.ceilDiv(all, Math.clamp(Math.max(least, Math.ceilDiv(all, RANGE_FILES)), 1, MOST_RANGES));
        Map<PathRange, Long> ranges = new LinkedHashMap<>();
        Deque<Span> waiting = new ArrayDeque<>(byFirst);
        String after = null;
        long begun = 0;
        long ended = 0;
        long cut = 0;
        for (Span span : sorted(pages, Span::last)) {
            ended += span.files();
            while (!waiting.isEmpty()
                    && PathRange.BYTE_ORDER.compare(waiting.getFirst().first(), span.last()) <= 0) {
                begun += waiting.removeFirst().files();
            }
            // The pages of a live archive's shards lie side by side, and both ranges would read those that a cut
            // crosses.
            if (ended - cut >= Math.max(size, begun - ended)
                    && !waiting.isEmpty()
                    && (after == null || PathRange.precedes(after, span.last()))) {
                ranges.put(new PathRange(after, span.last()), ended - cut);
                after = span.last();
                cut = ended;
            }
        }
        ranges.put(new PathRange(after, null), all - cut);
        return ranges;
    }

    private static List<Span> sorted(Collection<Page> pages, Function<Span, String> end) {
        return pages.stream()
                .map(Page::span)
                .sorted(Comparator.comparing(end, PathRange.BYTE_ORDER))
                .toList();
    }
}
