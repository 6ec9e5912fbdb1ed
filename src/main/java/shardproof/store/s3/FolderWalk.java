package shardproof.store.s3;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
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
    private static final String VERSIONS = ".versions";

    /**
     * @param folders those that were entered, with the top one
     * @param uncertain those in which deleted keys may follow the last entry, and so may hide further ones
     */
    record Tree(List<String> folders, List<String> files, Collection<String> uncertain) {}

    private record Page(String root, XmlElement xml) {}

    private final S3Client client;
    private final PathRange range;
    private final boolean versioned;
    private final Queue<String> uncertain = new ConcurrentLinkedQueue<>();

    FolderWalk(S3Client client, PathRange range, boolean versioned) {
        this.versioned = versioned;
        this.client = client;
        this.range = range;
    }

    /** @param enters whether to look into a folder below {@code top} */
    Tree below(S3Path top, Predicate<String> enters) throws IOException {
        Tree tree = new Tree(new ArrayList<>(), new ArrayList<>(), uncertain);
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
        String marker = firstMarker(folder);
        NavigableSet<String> entries = entriesAfter(folder, marker);
        if (versioned) {
            // A range that begins after the folder's last entry needs that entry too, to ask what follows it.
            entries = entries.isEmpty() && marker != null ? entriesAfter(folder, null) : entries;
            if (!entries.isEmpty() && isBeyond(entries.getLast())) {
                entries.addAll(keysFiledAfter(folder, entries.getLast()));
            } else if (entries.isEmpty() || !isLast(folder, entries.getLast())) {
                uncertain.add(folder);
            }
        }
        return entries.stream().filter(this::isInRange).toList();
    }

    /** The entries up to the folder's end, or past the range's. */
    private NavigableSet<String> entriesAfter(String folder, @Nullable String start) throws IOException {
        NavigableSet<String> entries = new TreeSet<>(PathRange.FOLDER_ORDER);
        String marker = start;
        // SeaweedFS also calls a page the last if a few deleted keys lie in it, so only a short page ends the folder.
        for (int before = 0; ; before = entries.size()) {
            entries(page(folder, marker, S3Pager.WIDE_PAGE_KEYS))
                    .filter(entry -> entry.startsWith(folder) && !entry.equals(folder))
                    .forEach(entries::add);
            if (entries.size() - before < S3Pager.RELIABLE_KEYS || isBeyond(entries.getLast())) {
                return entries;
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

    /** The range's keys that begin this later entry's name and are filed after it, as {@code a} is after {@code a-1}. */
    private List<String> keysFiledAfter(String folder, String entry) throws IOException {
        List<String> keys = new ArrayList<>();
        for (int end = folder.length() + 1; end < entry.length(); end++) {
            String key = entry.substring(0, end);
            if (PathRange.FOLDER_ORDER.compare(entry, key + VERSIONS) < 0
                    && isInRange(key)
                    && entries(page(folder, S3Cursor.justBefore(key + VERSIONS), 1))
                            .anyMatch(key::equals)) {
                keys.add(key);
            }
        }
        return keys;
    }

    /**
     * A page that is full with this entry is called truncated if anything follows, even a deleted key. The page must begin
     * right at the name under which the entry is filed, which for a key with versions ends in {@code .versions}.
     */
    private boolean isLast(String folder, String entry) throws IOException {
        List<String> names = entry.endsWith("/")
                ? List.of(entry.substring(0, entry.length() - 1))
                : List.of(entry + VERSIONS, entry);
        for (String name : names) {
            Page page = page(folder, S3Cursor.justBefore(name), 1);
            if (entries(page).anyMatch(entry::equals)) {
                return page.xml.text("IsTruncated").orElse("").equals("false")
                        && (!name.equals(entry + VERSIONS) || leadsToItsVersions(folder, entry));
            }
        }
        return false;
    }

    /**
     * A key from before versioning stays filed under its own name too, and the folder's listing may have ended there. So
     * a page from just after that name must get as far as the key's versions, and show no other key.
     */
    private boolean leadsToItsVersions(String folder, String key) throws IOException {
        return entries(page(folder, key + " ", S3Pager.WIDE_PAGE_KEYS)).toList().equals(List.of(key));
    }

    private Page page(String folder, @Nullable String marker, int keys) throws IOException {
        Map<String, String> query = new HashMap<>(Map.of("delimiter", "/"));
        if (marker != null) {
            query.put("start-after", S3Path.parse(marker).key());
        }
        S3Path prefix = S3Path.parse(folder);
        return new Page(
                prefix.root(),
                XmlElement.ask(client, S3Request.listing(prefix, keys, query, Map.of()), "ListBucketResult"));
    }

    private static Stream<String> entries(Page page) throws IOException {
        UnaryOperator<String> decode = page.xml.keyDecoder();
        return Stream.concat(page.xml.all("Key"), page.xml.all("CommonPrefixes").flatMap(entry -> entry.all("Prefix")))
                .map(key -> page.root + decode.apply(key.text()));
    }
}
