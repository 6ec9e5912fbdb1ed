package shardproof.store.s3;

import shardproof.store.s3.HttpTransport.Response;

/** Whose server answers for a bucket, by its {@code Server} header. A proxy that replaces the header makes it unknown. */
enum Vendor {
    AMAZON,
    MINIO,
    SEAWEEDFS,
    UNKNOWN;

    static Vendor of(Response response) {
        String server = response.header("server").orElse("");
        if (server.equals("AmazonS3")) {
            return AMAZON;
        }
        return server.startsWith("MinIO") ? MINIO : server.startsWith("SeaweedFS") ? SEAWEEDFS : UNKNOWN;
    }
}
