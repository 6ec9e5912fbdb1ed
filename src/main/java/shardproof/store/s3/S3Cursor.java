package shardproof.store.s3;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;
import shardproof.store.s3.S3Page.Entry;

/**
 * The objects below a folder from some point on, in the store's order.
 *
 * <p>Pages overlap: the end of each is held back, and the next must show it again. So a page that is lost, repeated or
 * out of place cannot pass for the next one, and a key that only the next page shows is still delivered in its place.
 * The end counts only when a second page agrees. A {@linkplain ShadowedFolders shadowed folder} is listed by its own
 * prefix.
 */
final class S3Cursor {
    static final String HIGHEST = Character.toString(Character.MAX_CODE_POINT);

    private final S3Client client;
    private final S3Pager pager;
    private final S3Path folder;
    private final @Nullable String after;
    private final int pageKeys;
    private final Deque<Entry> ready = new ArrayDeque<>();

    /** Where the next page starts. */
    private @Nullable String marker;

    /** The paths after the marker that the store has shown. */
    private final Set<String> held = new LinkedHashSet<>();

    /** The shadowed folders that hold the marker, the outermost first. */
    private final List<String> shadowed = new ArrayList<>();

    private boolean endClaimed;
    private boolean ended;

    /** @param after a path below the folder, which need not exist, or null for the start */
    S3Cursor(
            S3Client client,
            ShadowedFolders shadows,
            S3Path folder,
            @Nullable String after,
            int pageKeys,
            Map<String, String> headers)
            throws IOException {
        this.client = client;
        this.folder = folder;
        this.after = after;
        this.pageKeys = pageKeys;
        pager = new S3Pager(client, headers);
        if (after != null) {
            marker = justBefore(after);
            shadowed.addAll(shadows.around(folder, marker));
        }
    }

    /** The first file that has the prefix, or null. */
    static @Nullable StoredFile first(S3Client client, S3Path prefix) throws IOException {
        Entry first =
                new S3Cursor(client, new ShadowedFolders(client), prefix, null, S3Pager.PROBE_KEYS, Map.of()).next();
        return first == null ? null : first.file();
    }

    /** Returns null at the end. */
    @Nullable
    Entry next() throws IOException {
        while (ready.isEmpty() && !ended) {
            ended = client.retries(folder).run(this::advance);
        }
        return ready.poll();
    }

    /** Takes in one page, or changes nothing; returns whether the listing has ended. */
    private boolean advance() throws IOException {
        S3Path prefix = shadowed.isEmpty() ? folder : S3Path.parse(shadowed.getLast());
        // An empty page leaves no key to start from, so only the size makes the next question another one.
        int keys = endClaimed && held.isEmpty() ? pageKeys - 1 : pageKeys;
        S3Pager.Keys page = pager.fetch(prefix, marker, keys, held.isEmpty());
        List<Entry> files = page.entries();
        boolean confirmed = endClaimed && page.last() && files.stream().allMatch(file -> held.contains(file.path()));
        int taken = confirmed || files.size() < 2 ? files.size() : Math.min(files.size() - 1, S3Pager.RELIABLE_KEYS);
        List<String> gone = goneFrom(files, prefix, confirmed || taken == 0 ? null : files.get(taken - 1));
        String beyond = confirmed && !shadowed.isEmpty() ? justAfter(shadowed.getLast()) : null;
        List<Entry> atBeyond = beyond == null ? List.of() : pager.probe(S3Path.parse(beyond), null);

        gone.forEach(held::remove);
        files.subList(0, taken).forEach(this::take);
        files.subList(taken, files.size()).forEach(file -> held.add(file.path()));
        endClaimed = page.last() && !confirmed;
        if (beyond != null) {
            // No marker lies between the folder's last key and this one, so it has been asked for by its name.
            atBeyond.stream().filter(file -> file.path().equals(beyond)).forEach(this::take);
            moveTo(beyond);
        }
        return confirmed && beyond == null;
    }

    /**
     * The held paths that the page has passed without showing them, as when a released shard is deleted meanwhile.
     *
     * @param lastTaken null if the page has passed all of its prefix
     * @throws RetryableException if one of them exists
     */
    private List<String> goneFrom(List<Entry> page, S3Path prefix, @Nullable Entry lastTaken) throws IOException {
        Set<String> shown = page.stream().map(Entry::path).collect(Collectors.toSet());
        List<String> gone = new ArrayList<>();
        for (String path : held) {
            boolean passed = !shown.contains(path)
                    && path.startsWith(prefix.toString())
                    && (lastTaken == null || !PathRange.precedes(lastTaken.path(), path));
            if (passed) {
                if (client.exists(S3Path.parse(path))) {
                    throw new RetryableException("S3's listing skipped " + path);
                }
                gone.add(path);
            }
        }
        return gone;
    }

    private void take(Entry file) {
        String path = file.path();
        String entered = marker == null ? null : ShadowedFolders.between(marker, path);
        moveTo(path);
        if (entered != null) {
            shadowed.add(entered);
        }
        held.remove(path);
        if (after == null || !(path.equals(after) || PathRange.precedes(path, after))) {
            ready.add(file);
        }
    }

    private void moveTo(String path) {
        marker = path;
        shadowed.removeIf(left -> !path.startsWith(left));
    }

    /** The lowest path, in byte order, that follows all of a folder. */
    private static String justAfter(String folder) {
        return folder.substring(0, folder.length() - 1) + (char) ('/' + 1);
    }

    /**
     * Asked to start after {@code a}, SeaweedFS also skips all of {@code a/}. No store skips anything when asked to
     * start just before it, and the few keys too many are dropped.
     */
    static String justBefore(String path) {
        int last = path.codePointBefore(path.length());
        if (last == '/' || last <= ' ' || last == Character.MAX_SURROGATE + 1) {
            return path;
        }
        String stem = path.substring(0, path.length() - Character.charCount(last));
        return stem + Character.toString(last == '0' && stem.endsWith("/") ? '.' : last - 1) + HIGHEST;
    }
}
