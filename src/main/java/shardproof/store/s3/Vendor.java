package shardproof.store.s3;

import java.net.URI;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.store.s3.HttpTransport.Response;

/** Whose server answers for a bucket, by its headers or its errors. */
enum Vendor {
    AMAZON,
    MINIO,
    SEAWEEDFS,
    UNKNOWN;

    /** Customers' machines and load balancers have names under amazonaws.com too. */
    private static final Pattern AMAZONS_HOST = Pattern.compile(
            "(?i)(?:.*\\.)?s3(?:-fips)?(?:\\.dualstack)?(?:[.-][a-z0-9-]+)?(?:\\.vpce)?\\.amazonaws\\.com(?:\\.cn)?");

    /** @param endpoint null if none is set */
    static boolean isAmazons(@Nullable URI endpoint) {
        return endpoint == null || AMAZONS_HOST.matcher(endpoint.getHost()).matches();
    }

    /** Both begin a request's id with the time in nanoseconds, whose first digit is 1 until 2043. SeaweedFS 4.09 gives it in decimal. */
    private static final Pattern SEAWEEDFS_ID = Pattern.compile("1[0-9A-F]{23}|[12][0-9]{18}");

    private static final Pattern MINIO_IDS = Pattern.compile("1[0-9A-F]{15} [0-9a-f]{64}");

    /** A proxy such as nginx replaces the {@code Server} header, but passes the others on. */
    static Vendor of(Response response) {
        String server = response.header("server").orElse("");
        if (server.equals("AmazonS3")) {
            return AMAZON;
        }
        if (server.startsWith("MinIO")) {
            return MINIO;
        }
        if (server.startsWith("SeaweedFS")) {
            return SEAWEEDFS;
        }
        Vendor byIds = ofIds(
                response.header("x-amz-request-id").orElse(""),
                response.header("x-amz-id-2").orElse(""));
        return byIds == UNKNOWN && response.headers().keySet().stream().anyMatch(name -> name.startsWith("seaweed-"))
                ? SEAWEEDFS
                : byIds;
    }

    /** The body of an error repeats the ids, and passes even a proxy that drops their headers. */
    static Vendor ofError(Response response) {
        return ofIds(S3Error.element(response, "RequestId"), S3Error.element(response, "HostId"));
    }

    private static Vendor ofIds(String request, String host) {
        if (MINIO_IDS.matcher(request + " " + host).matches()) {
            return MINIO;
        }
        return SEAWEEDFS_ID.matcher(request).matches() ? SEAWEEDFS : UNKNOWN;
    }
}
