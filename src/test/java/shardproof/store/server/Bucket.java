package shardproof.store.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.xml.XmlEscapers;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import shardproof.store.server.LoopbackS3.Answer;
import shardproof.store.server.LoopbackS3.Request;

/** Answers S3's requests from a sorted map of keys, which may be any view that makes its objects on request. */
public record Bucket(NavigableMap<String, ServedObject> objects) implements LoopbackS3.Handler {
    private static final Pattern RANGE = Pattern.compile("bytes=(\\d+)-(\\d+)");

    public Bucket() {
        this(new ConcurrentSkipListMap<>());
    }

    @Override
    public Answer answer(Request request) {
        if (request.isListing()) {
            return list(request);
        }
        if (request.query().containsKey("versioning")) {
            return Answer.text(200, "<VersioningConfiguration/>");
        }
        return switch (request.method()) {
            case "PUT" -> {
                ServedObject object = ServedObject.of(request.body());
                String checksum = request.headers().get("x-amz-checksum-crc32c");
                objects.put(
                        request.key(),
                        checksum == null ? object : object.withHeader("x-amz-checksum-crc32c", checksum));
                yield Answer.text(200, "");
            }
            case "DELETE" -> {
                objects.remove(request.key());
                yield Answer.text(204, "");
            }
            default -> read(request);
        };
    }

    private Answer read(Request request) {
        ServedObject object = objects.get(request.key());
        if (object == null) {
            return Answer.error(404, "NoSuchKey");
        }
        String eTag = '"' + object.eTag() + '"';
        if (!request.headers().getOrDefault("if-match", eTag).equals(eTag)) {
            return Answer.error(412, "PreconditionFailed");
        }
        long start = 0;
        long end = object.size();
        Matcher range = RANGE.matcher(request.headers().getOrDefault("range", ""));
        String part = request.query().get("partNumber");
        if (range.matches()) {
            start = Long.parseLong(range.group(1));
            end = Math.min(end, Long.parseLong(range.group(2)) + 1);
        } else if (part != null) {
            List<Long> upToPart = object.partSizes().subList(0, Integer.parseInt(part));
            end = upToPart.stream().mapToLong(Long::longValue).sum();
            start = end - upToPart.getLast();
        }
        boolean whole = !range.matches() && part == null;
        if (!whole && start >= end) {
            return Answer.error(416, "InvalidRange");
        }
        Map<String, String> headers = new HashMap<>(object.headers());
        headers.put("etag", eTag);
        if (!whole || !request.headers().containsKey("x-amz-checksum-mode")) {
            headers.keySet().removeIf(name -> name.startsWith("x-amz-checksum-"));
        }
        if (!whole) {
            headers.put("content-range", "bytes " + start + "-" + (end - 1) + "/" + object.size());
        }
        return new Answer(whole ? 200 : 206, headers, object.content().get().asSlice(start, end - start));
    }

    private Answer list(Request request) {
        Map<String, String> query = request.query();
        String prefix = query.getOrDefault("prefix", "");
        String after = query.getOrDefault("continuation-token", query.getOrDefault("start-after", ""));
        int most = Integer.parseInt(query.getOrDefault("max-keys", "1000"));
        StringBuilder xml = new StringBuilder("<ListBucketResult><EncodingType>url</EncodingType>");
        String last = "";
        int count = 0;
        boolean truncated = false;
        for (var entry : (after.compareTo(prefix) < 0 ? objects.tailMap(prefix, true) : objects.tailMap(after, false))
                .entrySet()) {
            truncated = entry.getKey().startsWith(prefix) && count == most;
            if (truncated || !entry.getKey().startsWith(prefix)) {
                break;
            }
            last = entry.getKey();
            count++;
            ServedObject object = entry.getValue();
            xml.append("<Contents><Key>" + URLEncoder.encode(last, UTF_8).replace("%2F", "/") + "</Key>")
                    .append("<LastModified>2027-01-01T00:00:00.000Z</LastModified>")
                    .append("<ETag>&quot;" + object.eTag() + "&quot;</ETag><Size>" + object.size() + "</Size>")
                    .append("<StorageClass>" + object.headers().getOrDefault("x-amz-storage-class", "STANDARD")
                            + "</StorageClass>");
            String restore = object.headers().get("x-amz-restore");
            if (restore != null && request.headers().containsKey("x-amz-optional-object-attributes")) {
                xml.append("<RestoreStatus><IsRestoreInProgress>" + restore.contains("true")
                        + "</IsRestoreInProgress></RestoreStatus>");
            }
            xml.append("</Contents>");
        }
        xml.append("<KeyCount>" + count + "</KeyCount><IsTruncated>" + truncated + "</IsTruncated>");
        if (truncated) {
            xml.append("<NextContinuationToken>"
                    + XmlEscapers.xmlContentEscaper().escape(last) + "</NextContinuationToken>");
        }
        return Answer.text(200, xml + "</ListBucketResult>");
    }
}
