package shardproof.store.s3;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Parallel;
import shardproof.store.PathRange;

/**
 * Lists a range of SeaweedFS one folder at a time. An empty folder is then an entry of the answer, so it cannot use up
 * a page unseen, as it does in a listing of all depths.
 */
final class FolderWalk {
    private static final int REQUESTS = 16;

    /** @param folders those that were entered, with the top one */
    record Tree(List<String> folders, List<String> files) {}

    private final S3Client client;
    private final PathRange range;

    FolderWalk(S3Client client, PathRange range) {
        this.client = client;
        this.range = range;
    }

    /** @param enters whether to look into a folder below {@code top} */
    Tree below(S3Path top, Predicate<String> enters) throws IOException {
        Tree tree = new Tree(new ArrayList<>(), new ArrayList<>());
        List<String> level = List.of(top.toString());
        while (!level.isEmpty()) {
            tree.folders.addAll(level);
            List<String> entries = Parallel.map(level, REQUESTS, this::entriesOf).stream()
                    .flatMap(List::stream)
                    .toList();
            entries.stream().filter(entry -> !entry.endsWith("/")).forEach(tree.files::add);
            level = entries.stream()
                    .filter(entry -> entry.endsWith("/") && enters.test(entry))
                    .toList();
        }
        return tree;
    }

    /** The range's files and folders directly in this folder. */
    private List<String> entriesOf(String folder) throws IOException {
        NavigableSet<String> entries = new TreeSet<>(PathRange.FOLDER_ORDER);
        String marker = firstMarker(folder);
        // SeaweedFS also calls a page the last if a few deleted keys lie in it, so only a short page ends the folder.
        for (int before = 0; ; before = entries.size()) {
            page(S3Path.parse(folder), marker)
                    .filter(entry -> entry.startsWith(folder) && !entry.equals(folder))
                    .forEach(entries::add);
            if (entries.size() - before < S3Pager.RELIABLE_KEYS || isBeyond(entries.getLast())) {
                return entries.stream().filter(this::isInRange).toList();
            }
            marker = entries.getLast();
        }
    }

    /** Starts a little before the entry that holds the range's start, since SeaweedFS would skip all of that entry. */
    private @Nullable String firstMarker(String folder) {
        String after = range.after();
        if (after == null || !after.startsWith(folder)) {
            return null;
        }
        int slash = after.indexOf('/', folder.length());
        int end = after.offsetByCodePoints(slash < 0 ? after.length() : slash, -1);
        return end > folder.length() ? after.substring(0, end) : null;
    }

    private boolean isBeyond(String entry) {
        return range.upTo() != null && PathRange.precedes(range.upTo(), entry);
    }

    private boolean isInRange(String entry) {
        return entry.endsWith("/") ? range.within(entry) != null : range.holdsInFolderOrder(entry);
    }

    private Stream<String> page(S3Path folder, @Nullable String marker) throws IOException {
        Map<String, String> query = new HashMap<>(Map.of("delimiter", "/"));
        if (marker != null) {
            query.put("start-after", S3Path.parse(marker).key());
        }
        XmlElement page = XmlElement.ask(
                client, S3Request.listing(folder, S3Pager.WIDE_PAGE_KEYS, query, Map.of()), "ListBucketResult");
        UnaryOperator<String> decode = page.keyDecoder();
        return Stream.concat(page.all("Key"), page.all("CommonPrefixes").flatMap(entry -> entry.all("Prefix")))
                .map(key -> folder.root() + decode.apply(key.text()));
    }
}
