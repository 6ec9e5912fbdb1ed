package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Base64;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;
import shardproof.store.S3Server;

/** Sets up buckets on a real server, with the requests that the product itself never sends. */
public final class BucketAdmin implements AutoCloseable {
    private final S3Client client;

    public BucketAdmin(S3Server server) throws IOException {
        client = new S3Client(
                S3Settings.fromVariables(server.environment()).resolve(),
                RetryPolicy.STANDARD,
                Addresses.Resolver.system());
    }

    HttpTransport.Response call(S3Request request) throws IOException {
        return client.call(request);
    }

    /** Returns the new bucket as a folder. */
    public String create() throws IOException {
        String root = "s3://b" + UUID.randomUUID() + "/";
        client.call(new S3Request("PUT", S3Path.parse(root), Map.of(), Map.of(), MemorySegment.ofArray(new byte[0])));
        return root;
    }

    public void enableVersioning(String root) throws IOException {
        setVersioning(root, "Enabled");
    }

    void setVersioning(String root, String state) throws IOException {
        configure(
                root,
                "versioning",
                "<VersioningConfiguration><Status>" + state + "</Status></VersioningConfiguration>");
    }

    /** Uploads the parts under their numbers, with a composite checksum. */
    void uploadInParts(String path, SortedMap<Integer, byte[]> parts) throws IOException {
        S3Path object = S3Path.parse(path);
        var begin = new S3Request(
                "POST",
                object,
                Map.of("uploads", ""),
                Map.of("x-amz-checksum-algorithm", "CRC32C"),
                MemorySegment.ofArray(new byte[0]));
        String id = XmlElement.parse(client.call(begin).body()).text("UploadId").orElseThrow();
        StringBuilder list = new StringBuilder();
        for (var part : parts.entrySet()) {
            MemorySegment bytes = MemorySegment.ofArray(part.getValue());
            Map<String, String> checksum = ObjectChecksum.forUpload(bytes);
            var query = Map.of("uploadId", id, "partNumber", part.getKey().toString());
            String eTag = client.call(new S3Request("PUT", object, query, checksum, bytes))
                    .header("etag")
                    .orElseThrow();
            list.append("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag><ChecksumCRC32C>%s</ChecksumCRC32C></Part>"
                    .formatted(part.getKey(), eTag, checksum.get("x-amz-checksum-crc32c")));
        }
        byte[] body = ("<CompleteMultipartUpload>" + list + "</CompleteMultipartUpload>").getBytes(UTF_8);
        client.call(new S3Request("POST", object, Map.of("uploadId", id), Map.of(), MemorySegment.ofArray(body)));
    }

    @SuppressWarnings("deprecation")
    public void configure(String root, String topic, String xml) throws IOException {
        byte[] body = xml.getBytes(UTF_8);
        String md5 =
                Base64.getEncoder().encodeToString(Hashing.md5().hashBytes(body).asBytes());
        client.call(new S3Request(
                "PUT", S3Path.parse(root), Map.of(topic, ""), Map.of("content-md5", md5), MemorySegment.ofArray(body)));
    }

    @Override
    public void close() {
        client.close();
    }
}
