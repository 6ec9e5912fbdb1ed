package shardproof.store.s3;

import java.net.URI;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.store.s3.HttpTransport.Response;

/** Whose server answers for a bucket, by its {@code Server} header. A proxy that replaces the header makes it unknown. */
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

    static Vendor of(Response response) {
        String server = response.header("server").orElse("");
        if (server.equals("AmazonS3")) {
            return AMAZON;
        }
        return server.startsWith("MinIO") ? MINIO : server.startsWith("SeaweedFS") ? SEAWEEDFS : UNKNOWN;
    }
}
