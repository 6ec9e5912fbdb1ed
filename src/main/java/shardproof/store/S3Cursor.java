package shardproof.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.store.Retries.Hopeless;

/**
 * The objects below a folder from some point on, in the store's order.
 *
 * <p>Pages overlap by one key: each is asked for from the last key but one, and must hold the last. A page that is
 * lost, repeated or out of place cannot pass for the next one, and the end counts only when a second answer confirms it.
 */
final class S3Cursor {
    private static final String HIGHEST = Character.toString(Character.MAX_CODE_POINT);
    private static final int MOST_PAGES_WITHOUT_KEYS = 10_000;

    private final S3Http http;
    private final S3Path folder;
    private final @Nullable String after;
    private final int pageKeys;
    private final Deque<StoredFile> ready = new ArrayDeque<>();

    /** Where the next page starts. */
    private @Nullable String anchor;

    /** The last path received, which the next page must repeat. */
    private @Nullable String overlap;

    private boolean endClaimed;
    private boolean ended;

    /** @param after a path below the folder, which need not exist, or null for the start */
    S3Cursor(S3Http http, S3Path folder, @Nullable String after, int pageKeys) {
        this.http = http;
        this.folder = folder;
        this.after = after;
        this.pageKeys = pageKeys;
        this.anchor = after == null ? null : justBefore(after);
    }

    /** Returns null at the end. */
    @Nullable
    StoredFile next() throws IOException {
        while (ready.isEmpty() && !ended) {
            ended = http.retries(folder).run(this::advance);
        }
        return ready.poll();
    }

    /** Takes in one page, or changes nothing; returns whether the listing has ended. */
    private boolean advance() throws IOException, Hopeless {
        S3Page page = fetchTwoKeys();
        List<StoredFile> files = page.files();
        List<StoredFile> fresh = files.subList(overlap == null ? 0 : endOfOverlap(files, overlap), files.size());
        for (StoredFile file : fresh) {
            if (after == null || !(file.path().equals(after) || PathRange.precedes(file.path(), after))) {
                ready.add(file);
            }
        }
        if (!fresh.isEmpty()) {
            overlap = fresh.getLast().path();
        }
        if (files.size() >= 2) {
            anchor = files.get(files.size() - 2).path();
        }
        boolean confirmed = endClaimed && fresh.isEmpty() && page.nextToken() == null;
        endClaimed = page.nextToken() == null;
        return confirmed;
    }

    private int endOfOverlap(List<StoredFile> files, String last) throws IOException, Hopeless {
        for (int index = 0; index < files.size(); index++) {
            if (files.get(index).path().equals(last)) {
                return index + 1;
            }
        }
        // The key may be gone, as when a released shard is deleted meanwhile; then only its place is left to go by.
        if (http.exists(new S3Path(folder.bucket(), keyOf(last)))) {
            throw new IOException("S3's listing skipped " + last);
        }
        int index = 0;
        while (index < files.size() && PathRange.precedes(files.get(index).path(), last)) {
            index++;
        }
        return index;
    }

    /** S3 may send short or empty pages, as across deleted versions; only its token leads on from those. */
    private S3Page fetchTwoKeys() throws IOException, Hopeless {
        List<StoredFile> files = new ArrayList<>();
        String token = null;
        for (int pages = 0; pages < MOST_PAGES_WITHOUT_KEYS; pages++) {
            S3Page page = fetch(token);
            for (StoredFile file : page.files()) {
                requireInPlace(
                        file.path(), files.isEmpty() ? anchor : files.getLast().path());
                files.add(file);
            }
            if (files.size() >= 2 || page.nextToken() == null) {
                return new S3Page(files, page.startAfter(), page.nextToken());
            }
            if (page.nextToken().equals(token)) {
                break;
            }
            token = page.nextToken();
        }
        throw new IOException("S3's listing does not advance");
    }

    private void requireInPlace(String path, @Nullable String previous) throws IOException {
        if (!path.startsWith(folder.key(), folder.root().length())) {
            throw new IOException("S3 listed " + path + ", which is outside this folder");
        }
        if (previous != null && (path.equals(previous) || PathRange.precedes(path, previous))) {
            throw new IOException("S3 listed " + path + " again or out of order");
        }
    }

    private S3Page fetch(@Nullable String token) throws IOException, Hopeless {
        Map<String, String> query = new HashMap<>(Map.of(
                "list-type",
                "2",
                "encoding-type",
                "url",
                "prefix",
                folder.key(),
                "max-keys",
                Integer.toString(pageKeys)));
        if (token != null) {
            query.put("continuation-token", token);
        } else if (anchor != null) {
            query.put("start-after", keyOf(anchor));
        }
        S3Page page =
                http.exchange(new S3Request("GET", new S3Path(folder.bucket(), ""), query, Map.of(), null), reply -> {
                    reply.requireSuccess(folder);
                    return S3Page.parse(reply.body(), folder);
                });
        // The first page has no overlap to be checked by.
        if (overlap == null && token == null && !page.answers(query.getOrDefault("start-after", ""))) {
            throw new IOException("S3 sent another page than was asked for");
        }
        return page;
    }

    private String keyOf(String path) {
        return path.substring(folder.root().length());
    }

    /**
     * Asked to start after {@code a}, SeaweedFS also skips all of {@code a/}. No store skips anything when asked to
     * start just before it, and the few keys too many are dropped.
     */
    private static String justBefore(String path) {
        int last = path.codePointBefore(path.length());
        if (last == '/' || last <= ' ' || last == Character.MAX_SURROGATE + 1) {
            return path;
        }
        String stem = path.substring(0, path.length() - Character.charCount(last));
        return stem + Character.toString(last == '0' && stem.endsWith("/") ? '.' : last - 1) + HIGHEST;
    }
}
