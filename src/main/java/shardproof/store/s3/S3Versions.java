package shardproof.store.s3;

import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import shardproof.store.PathRange;

/** The latest version of each key, which unlike a listing also shows the keys that were deleted. */
final class S3Versions {
    record Latest(String path, boolean deleted) {}

    private final S3Client client;

    S3Versions(S3Client client) {
        this.client = client;
    }

    /**
     * False if the bucket says that it never kept versions. A store that does not know the request may say so, answer with a
     * listing, or look for an object without a name.
     */
    boolean mayBeKept(S3Path folder) throws IOException {
        var request = new S3Request("GET", new S3Path(folder.bucket(), ""), Map.of("versioning", ""), Map.of(), null);
        try {
            return client.retries(request.path())
                    .run(() -> XmlElement.parse(client.send(request, null).body()))
                    .text("Status")
                    .filter(status -> !status.isEmpty())
                    .isPresent();
        } catch (S3Error.Rejected e) {
            return !e.isNotImplemented();
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Visits the keys that the range may hold. */
    void visit(S3Path folder, PathRange range, Consumer<Latest> visitor) throws IOException {
        String after = range.after();
        visitFrom(after == null ? null : startFor(after, folder), folder, range, visitor);
    }

    /** The same without going back before the range, for a precaution that concerns only a server which lists in byte order. */
    void visitInByteOrder(S3Path folder, PathRange range, Consumer<Latest> visitor) throws IOException {
        visitFrom(range.after(), folder, range, visitor);
    }

    private void visitFrom(@Nullable String after, S3Path folder, PathRange range, Consumer<Latest> visitor)
            throws IOException {
        String upTo = range.upTo();
        Map<String, String> marker = after == null
                ? Map.of()
                : Map.of("key-marker", S3Path.parse(after).key());
        Set<Map<String, String>> asked = new HashSet<>();
        while (asked.add(marker)) {
            Map<String, String> query = new HashMap<>(marker);
            query.putAll(Map.of("versions", "", "encoding-type", "url", "prefix", folder.key()));
            XmlElement page = XmlElement.ask(
                    client,
                    new S3Request("GET", new S3Path(folder.bucket(), ""), query, Map.of(), null),
                    "ListVersionsResult");
            UnaryOperator<String> decode = page.keyDecoder();
            List<Latest> keys = latestIn(page, folder);
            keys.stream().filter(key -> range.mayHold(key.path())).forEach(visitor);
            if (!flag(page, "IsTruncated", folder)
                    || (upTo != null && keys.stream().anyMatch(key -> PathRange.precedes(upTo, key.path())))) {
                return;
            }
            marker = Map.of(
                    "key-marker", decode.apply(page.text("NextKeyMarker").orElse("")),
                    "version-id-marker", page.text("NextVersionIdMarker").orElse(""));
        }
        throw new IOException(folder + ": S3's listing of versions does not advance");
    }

    private static List<Latest> latestIn(XmlElement page, S3Path folder) throws IOException {
        UnaryOperator<String> decode = page.keyDecoder();
        List<Latest> keys = new ArrayList<>();
        for (XmlElement entry : page.children().toList()) {
            boolean deleted = entry.name().equals("DeleteMarker");
            String key = entry.text("Key").orElse(null);
            if ((key != null) != (deleted || entry.name().equals("Version"))) {
                throw malformed(folder, entry.name());
            }
            if (key != null && flag(entry, "IsLatest", folder)) {
                keys.add(new Latest(folder.root() + decode.apply(key), deleted));
            }
        }
        return keys;
    }

    private static boolean flag(XmlElement parent, String name, S3Path folder) throws IOException {
        return switch (parent.text(name).orElse("")) {
            case "true" -> true;
            case "false" -> false;
            default -> throw malformed(folder, name);
        };
    }

    private static IOException malformed(S3Path folder, String element) {
        return new IOException(folder + ": S3's listing of versions is malformed at " + element);
    }

    /** SeaweedFS lists {@code a-1/} after {@code a/}, but holds a marker against its keys byte by byte. */
    private static String startFor(String after, S3Path prefix) {
        int slash = after.indexOf(
                '/', Strings.commonPrefix(after, prefix.toString()).length());
        return slash < 0 ? after : S3Cursor.justBefore(after.substring(0, slash));
    }
}
