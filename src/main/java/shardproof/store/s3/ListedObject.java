package shardproof.store.s3;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.store.FileChangedException;
import shardproof.store.ListedButAbsentException;
import shardproof.store.StoreAccessException;
import shardproof.store.StoredFile;
import shardproof.store.WorkerFaultException;
import shardproof.store.s3.HttpTransport.Response;
import shardproof.store.s3.HttpTransport.Sink;

/** Requests that only the listed version of an object may answer. */
final class ListedObject {
    private static final String PART_NUMBER = "partNumber";

    private final S3Client client;
    private final StoredFile file;
    private final S3Path path;

    /** Whether the last answer denied the version that the listing still shows. */
    private volatile boolean disowned;

    /** An answer suggests that the object is no longer the listed version. */
    static final class Suspect extends IOException {
        Suspect(String cause) {
            super(cause);
        }
    }

    /** MinIO keeps the numbers under which parts were uploaded, with their gaps, and denies each that is missing. */
    static final class NoSuchPart extends IOException {}

    ListedObject(S3Client client, StoredFile file) throws IOException {
        this.client = client;
        this.file = file;
        path = S3Path.parse(file.path());
        client.trustEndpoint();
    }

    long size() {
        return file.size();
    }

    Retries retries() throws IOException {
        return client.retries(path);
    }

    Response head(Map<String, String> query, Map<String, String> headers) throws IOException {
        try {
            return retries().run(() -> send("HEAD", query, headers, null));
        } catch (StoreAccessException e) {
            throw e;
        } catch (IOException e) {
            throw disowned ? new ListedButAbsentException(file.path()) : e;
        }
    }

    /** Shows whether the object can be read now, which a HEAD does not. It must not be empty. */
    void readFirstByte() throws IOException {
        WholeRead.readSpan(this, 0, MemorySegment.ofArray(new byte[1]));
    }

    /** @throws NoSuchPart if the store does not tell */
    long sizeOfPart(int part) throws IOException {
        return Math.max(0, ContentRange.lengthOf(head(Map.of(PART_NUMBER, "" + part), Map.of())));
    }

    /** One attempt. A sink must call {@link #requireListedTag} before it takes any byte. */
    Response send(String method, Map<String, String> query, Map<String, String> headers, @Nullable Sink sink)
            throws IOException {
        disowned = false;
        Map<String, String> pinned = new HashMap<>(headers);
        pinned.put("if-match", '"' + S3Version.eTagOf(file.version()) + '"');
        try {
            Response response = client.send(new S3Request(method, path, query, pinned, null), sink);
            requireListedTag(response);
            return response;
        } catch (Suspect e) {
            throw changedOr(String.valueOf(e.getMessage()));
        } catch (NoSuchFileException e) {
            throw changedOr("S3 answered 404 NoSuchKey");
        } catch (S3Error.Rejected e) {
            if (e.status() == 416 && query.containsKey(PART_NUMBER)) {
                throw new NoSuchPart();
            }
            if (e.isOtherVersion()) {
                throw changedOr("S3 answered " + e.status());
            }
            if (e.isDenied()) {
                var _ = listAgain();
            }
            throw e;
        }
    }

    /** Not every store honours If-Match. */
    void requireListedTag(Response response) throws IOException {
        String eTag = response.header("etag").orElseThrow(() -> new RetryableException("S3 sent no ETag"));
        if (!S3Version.unquote(eTag).equals(S3Version.eTagOf(file.version()))) {
            throw new Suspect("S3 sent another ETag");
        }
    }

    /** A change voids verdicts, so one odd answer is not enough: the listing must show it too. */
    private IOException changedOr(String cause) throws IOException {
        disowned = file.equals(listAgain());
        return disowned
                ? new RetryableException(cause + ", though it still lists the same version")
                : new FileChangedException(file.path());
    }

    /** The first file whose path begins with this one's. Whoever listed the file was allowed to. */
    private @Nullable StoredFile listAgain() throws IOException {
        try {
            return S3Cursor.first(client, path);
        } catch (S3Error.Rejected e) {
            throw e.isDenied()
                    ? new WorkerFaultException(
                            Code.CREDENTIALS,
                            path.root() + ": these keys may neither read nor list a file that was listed before")
                    : e;
        }
    }
}
