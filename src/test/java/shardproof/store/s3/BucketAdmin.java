package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import shardproof.store.S3Server;

/** Sets up buckets on a real server, with the requests that the product itself never sends. */
final class BucketAdmin implements AutoCloseable {
    private final S3Client client;

    BucketAdmin(S3Server server) throws IOException {
        client = new S3Client(
                S3Settings.fromVariables(server.environment()).resolve(),
                RetryPolicy.STANDARD,
                Addresses.Resolver.system());
    }

    /** Returns the new bucket as a folder. */
    String create() throws IOException {
        String root = "s3://b" + UUID.randomUUID() + "/";
        client.call(new S3Request("PUT", S3Path.parse(root), Map.of(), Map.of(), MemorySegment.ofArray(new byte[0])));
        return root;
    }

    void enableVersioning(String root) throws IOException {
        configure(root, "versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>");
    }

    @SuppressWarnings("deprecation")
    void configure(String root, String topic, String xml) throws IOException {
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
