package shardproof.manifest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import shardproof.store.PathRange;

/** Finds, among many pages, those that may share a path with a span. */
public final class PagesByPath {
    /** Each has pages that do not overlap in its order, by their last paths. One listing's pages fill one for each order. */
    private final List<NavigableMap<String, Page>> layers = new ArrayList<>();

    public PagesByPath(List<Page> pages) {
        Stream.of(PathRange.BYTE_ORDER, PathRange.FOLDER_ORDER).forEach(order -> layers.addAll(layers(pages, order)));
    }

    /** The spans must have been listed in the same order as the pages, whichever that is. */
    public List<Page> overlapping(List<Span> spans) {
        Set<Page> found = new LinkedHashSet<>();
        for (NavigableMap<String, Page> layer : layers) {
            for (Span span : spans) {
                for (Page page : layer.tailMap(span.first(), true).values()) {
                    if (Objects.requireNonNull(layer.comparator())
                                    .compare(page.span().first(), span.last())
                            > 0) {
                        break;
                    }
                    found.add(page);
                }
            }
        }
        return List.copyOf(found);
    }

    private static List<NavigableMap<String, Page>> layers(List<Page> pages, Comparator<String> order) {
        List<NavigableMap<String, Page>> layers = new ArrayList<>();
        for (Page page : pages.stream()
                .sorted(Comparator.comparing(each -> each.span().first(), order))
                .toList()) {
            int free = 0;
            while (free < layers.size()
                    && order.compare(layers.get(free).lastKey(), page.span().first()) >= 0) {
                free++;
            }
            // A page that runs backwards in this order was listed in the other.
            if (order.compare(page.span().first(), page.span().last()) <= 0) {
                if (free == layers.size()) {
                    layers.add(new TreeMap<>(order));
                }
                layers.get(free).put(page.span().last(), page);
            }
        }
        return layers;
    }
}
