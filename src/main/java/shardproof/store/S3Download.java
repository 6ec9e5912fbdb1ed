package shardproof.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.store.Retries.Hopeless;

/** Fills a segment from one span of an object, over as many requests as it takes. */
final class S3Download {
    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d{1,18})-\\d+/(\\d{1,18})");
    private static final int BUFFER_BYTES = 64 << 10;

    private final S3Http http;
    private final S3Path path;
    private final @Nullable StoredFile pinned;
    private final long offset;
    private final MemorySegment into;
    private final Retries retries;
    private long filled;

    /** @param pinned the version that every byte must be of, or null for any one version */
    S3Download(S3Http http, S3Path path, @Nullable StoredFile pinned, long offset, MemorySegment into) {
        this.http = http;
        this.path = path;
        this.pinned = pinned;
        this.offset = offset;
        this.into = into;
        this.retries = http.retries(path);
    }

    void run() throws IOException {
        retries.run(() -> {
            // Without a pin, the rest of a broken body could come from another version.
            filled = pinned == null ? 0 : filled;
            return http.exchange(request(), this::receive);
        });
    }

    private S3Request request() {
        Map<String, String> headers = new HashMap<>();
        if (pinned != null) {
            headers.put("if-match", '"' + S3Version.eTagOf(pinned.version()) + '"');
        }
        if (pinned == null || into.byteSize() - filled < pinned.size()) {
            headers.put("range", "bytes=" + (offset + filled) + "-" + (offset + into.byteSize() - 1));
        }
        return new S3Request("GET", path, Map.of(), headers, null);
    }

    private long receive(S3Reply reply) throws IOException, Hopeless {
        if (reply.status() == 412 || reply.status() == 416) {
            throw notAsAsked();
        }
        reply.requireSuccess(path);
        long start = 0;
        long size = reply.header("content-length").map(Long::parseLong).orElse(-1L);
        if (reply.status() == 206) {
            Matcher range = CONTENT_RANGE.matcher(reply.header("content-range").orElse(""));
            if (!range.matches()) {
                throw new IOException("S3 did not say which bytes it sent");
            }
            start = Long.parseLong(range.group(1));
            size = Long.parseLong(range.group(2));
        }
        // Not every store honours If-Match.
        if (pinned != null) {
            String eTag = reply.header("etag").orElseThrow(() -> new IOException("S3 sent no ETag"));
            if (!S3Version.unquote(eTag).equals(S3Version.eTagOf(pinned.version()))
                    || (size >= 0 && size != pinned.size())) {
                throw notAsAsked();
            }
        } else if (size >= 0 && size < offset + into.byteSize()) {
            throw notAsAsked();
        }
        if (start != offset + filled) {
            throw new IOException("S3 sent other bytes than were asked for");
        }
        copy(reply);
        return filled;
    }

    private void copy(S3Reply reply) throws IOException {
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, into.byteSize() - filled)];
        long before = filled;
        while (filled < into.byteSize()) {
            int count = reply.body().read(buffer, 0, (int) Math.min(buffer.length, into.byteSize() - filled));
            if (count < 0) {
                throw new IOException("S3's answer was cut short");
            }
            MemorySegment.copy(buffer, 0, into, JAVA_BYTE, filled, count);
            filled += count;
            if (pinned != null && filled - before >= BUFFER_BYTES) {
                retries.progressed();
            }
        }
    }

    private Hopeless notAsAsked() {
        return new Hopeless(
                pinned != null
                        ? new FileChangedException(pinned.path())
                        : new EOFException(path + ": shorter than " + (offset + into.byteSize()) + " bytes"));
    }
}
