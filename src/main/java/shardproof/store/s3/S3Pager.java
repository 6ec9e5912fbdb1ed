package shardproof.store.s3;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.store.PathRange;
import shardproof.store.s3.S3Page.Entry;

/** Asks for the keys that follow a marker, and checks that they are in place. One thread uses it. */
final class S3Pager {
    static final int PAGE_KEYS = 1000;
    static final int PROBE_KEYS = 3;

    /**
     * SeaweedFS reads only as many entries of a folder as the page still has room for, and then leaves the folder in
     * silence. Deleted versions and empty folders use up that allowance, so it is always asked for this many keys.
     */
    static final int WIDE_PAGE_KEYS = 20_000;

    /** Only this many keys of a page are relied on, so that the rest of a wide page is room to spare. */
    static final int RELIABLE_KEYS = 8000;

    /** S3 passes over about a thousand deleted objects a page. */
    private static final int MOST_PAGES_WITHOUT_KEYS = 1_000_000;

    private final S3Client client;
    private final Map<String, String> headers;
    private final PageSender sender;

    /** @param last whether the store says that no key follows */
    record Keys(List<Entry> entries, boolean last) {}

    S3Pager(S3Client client, Map<String, String> headers) {
        this.client = client;
        this.headers = headers;
        sender = new PageSender(client);
    }

    /** The paths that one short page shows. Nothing confirms that they are all. */
    List<Entry> probe(S3Path prefix, @Nullable String marker) throws IOException {
        return client.retries(prefix).run(() -> fetch(prefix, marker, PROBE_KEYS, true).entries);
    }

    /**
     * Returns at least two keys, or the last ones. S3 may send short or empty pages, as across deleted versions; only
     * its token leads on from those.
     *
     * @param blind true if the caller knows no key by which to check the page
     */
    Keys fetch(S3Path prefix, @Nullable String marker, int keys, boolean blind) throws IOException {
        List<Entry> files = new ArrayList<>();
        Set<String> tokens = new HashSet<>();
        String start = marker == null ? "" : marker.substring(prefix.root().length());
        Map<String, String> query = marker == null ? Map.of() : Map.of("start-after", start);
        while (true) {
            S3Page page = send(prefix, keys, query);
            if (blind && tokens.isEmpty() && !page.answers(start)) {
                throw new RetryableException("S3 sent another page than was asked for");
            }
            for (Entry file : page.entries()) {
                add(files, file, prefix, marker);
            }
            String token = page.nextToken();
            if (files.size() >= 2 || token == null) {
                return new Keys(files, token == null);
            }
            if (!tokens.add(token) || tokens.size() >= MOST_PAGES_WITHOUT_KEYS) {
                throw new RetryableException("S3's listing does not advance");
            }
            query = Map.of("continuation-token", token);
        }
    }

    /**
     * With versioning, SeaweedFS files the key {@code a} as {@code a.versions}. So it shows that key after {@code a-1},
     * and again when asked to start after {@code a} or {@code a-1}. If the key was written before versioning too, it first
     * shows that outdated object in the key's own place.
     */
    private void add(List<Entry> files, Entry file, S3Path prefix, @Nullable String marker) throws IOException {
        String path = file.path();
        if (!path.startsWith(prefix.toString())) {
            throw new RetryableException("S3 listed " + path + ", which is outside this folder");
        }
        int place = files.size();
        if (isWide(prefix)) {
            // The page that ended at this marker showed all of these keys too, in the room that it had to spare.
            if (marker != null && marker.startsWith(path) && place < RELIABLE_KEYS) {
                return;
            }
            while (place > 0 && isLonger(files.get(place - 1).path(), path)) {
                place--;
            }
            if (place > 0 && files.get(place - 1).path().equals(path)) {
                files.set(place - 1, file);
                return;
            }
        } else if (place == 0 && path.equals(marker)) {
            return;
        }
        String previous = place == 0 ? marker : files.get(place - 1).path();
        if (previous != null && (path.equals(previous) || PathRange.precedes(path, previous))) {
            throw new RetryableException("S3 listed " + path + " again or out of order");
        }
        files.add(place, file);
    }

    private static boolean isLonger(String path, String stem) {
        return path.length() > stem.length() && path.startsWith(stem);
    }

    private boolean isWide(S3Path prefix) throws IOException {
        return client.vendor(prefix) == Vendor.SEAWEEDFS;
    }

    /** Retries by itself, so that an error does not lose the token, and with it all the empty pages before. */
    private S3Page send(S3Path prefix, int keys, Map<String, String> query) throws IOException {
        boolean wide = isWide(prefix);
        S3Request request = S3Request.listing(prefix, wide ? WIDE_PAGE_KEYS : keys, query, headers);
        S3Page page = client.retries(prefix).run(() -> S3Page.parse(sender.send(request), prefix));
        // The first answer for a bucket is what tells its vendor.
        return !wide && isWide(prefix) ? send(prefix, keys, query) : page;
    }
}
