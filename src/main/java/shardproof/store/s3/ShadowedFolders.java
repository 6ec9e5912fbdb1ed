package shardproof.store.s3;

import com.google.common.base.Strings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import shardproof.store.s3.S3Page.Entry;

/**
 * Finds the folders inside which a page must not start, unless that folder is the page's prefix.
 *
 * <p>A folder {@code a/} is <i>shadowed</i> if the store lists keys such as {@code a-1/x} just before it. Asked to start
 * inside {@code a/}, MinIO walks those keys too and counts them against the page. It then leaves keys out, or claims
 * that the listing has ended, and says the same each time that it is asked.
 */
final class ShadowedFolders {
    private static final Set<String> NO_NAMES = Set.of("", ".", "..");

    private final S3Client client;
    private final Map<String, Boolean> known = new ConcurrentHashMap<>();

    ShadowedFolders(S3Client client) {
        this.client = client;
    }

    /** The folder of {@code path} that is shadowed by {@code previous}, the key just before it, or null. */
    static @Nullable String between(String previous, String path) {
        int shared = Strings.commonPrefix(previous, path).length();
        return shared < previous.length() && path.startsWith("/", shared) && previous.charAt(shared) < '/'
                ? path.substring(0, shared + 1)
                : null;
    }

    /** The shadowed folders below {@code top} that hold {@code marker}, the outermost first. */
    List<String> around(S3Path top, String marker) throws IOException {
        List<String> folders = new ArrayList<>();
        int slash = marker.indexOf('/', top.toString().length());
        for (; slash >= 0; slash = marker.indexOf('/', slash + 1)) {
            String stem = marker.substring(0, slash);
            // MinIO rejects such a prefix, and holds no key below it.
            if (NO_NAMES.contains(stem.substring(stem.lastIndexOf('/') + 1))) {
                break;
            }
            Boolean shadowed = known.get(stem);
            if (shadowed == null) {
                shadowed = isShadowed(stem);
                known.put(stem, shadowed);
            }
            if (shadowed) {
                folders.add(stem + "/");
            }
        }
        return folders;
    }

    private boolean isShadowed(String stem) throws IOException {
        S3Path prefix = S3Path.parse(stem);
        if (client.vendor(prefix) == Vendor.SEAWEEDFS) {
            return false;
        }
        S3Pager pager = new S3Pager(client, Map.of());
        // A store that lists folder by folder shows such keys first only if the folder is empty, and also after it.
        return startsWithSibling(pager.probe(prefix, null), stem)
                && !startsWithSibling(
                        pager.probe(
                                S3Path.parse(stem.substring(0, stem.lastIndexOf('/') + 1)),
                                stem + "/" + S3Cursor.HIGHEST),
                        stem);
    }

    private static boolean startsWithSibling(List<Entry> page, String stem) {
        return page.stream()
                .map(Entry::path)
                .filter(path -> !path.equals(stem))
                .limit(1)
                .anyMatch(path -> path.startsWith(stem) && path.charAt(stem.length()) < '/');
    }
}
