package shardproof.store.s3;

import java.net.URI;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.store.s3.HttpTransport.Response;

/** Whose server answers for a bucket, by its headers. */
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
        String id = response.header("x-amz-request-id").orElse("");
        if (server.startsWith("MinIO")
                || MINIO_IDS
                        .matcher(id + " " + response.header("x-amz-id-2").orElse(""))
                        .matches()) {
            return MINIO;
        }
        boolean seaweedFs = server.startsWith("SeaweedFS")
                || SEAWEEDFS_ID.matcher(id).matches()
                || response.headers().keySet().stream().anyMatch(name -> name.startsWith("seaweed-"));
        return seaweedFs ? SEAWEEDFS : UNKNOWN;
    }
}
