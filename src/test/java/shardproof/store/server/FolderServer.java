package shardproof.store.server;

import static java.nio.channels.FileChannel.MapMode.READ_ONLY;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import shardproof.common.Json;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;

/**
 * Serves a folder's files over TLS as the bucket {@code data}, each with a checksum as on Amazon, until standard input
 * ends. Writes stay in memory. Once ready, it prints a client's variables as one line of JSON.
 *
 * <p>Arguments: the folder, a key store to create, the delay of each request in milliseconds, and the checksum's
 * algorithm. NONE gives no checksum, and COLD gives none to objects of a cold class whose ETag is their MD5.
 */
public final class FolderServer {
    private static final String PASSWORD = "only-a-test";

    /** Smaller files are kept on the heap, since a process may have only some 65,000 mappings. */
    private static final long MAPPED_FROM_BYTES = 256 << 10;

    private FolderServer() {}

    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        Path keys = Path.of(arguments[1]).toAbsolutePath();
        Duration delay = Duration.ofMillis(Long.parseLong(arguments[2]));
        String algorithm = arguments[3];
        Bucket bucket = new Bucket();
        try (Stream<Path> files = Files.find(folder, Integer.MAX_VALUE, (_, file) -> file.isRegularFile())) {
            files.toList().parallelStream()
                    .forEach(
                            file -> bucket.objects().put(folder.relativize(file).toString(), load(file, algorithm)));
        }
        try (LoopbackS3 server = new LoopbackS3(newTlsContext(keys).getServerSocketFactory(), 1, request -> {
            Thread.sleep(delay);
            return bucket.answer(request);
        })) {
            Map<String, String> variables = new TreeMap<>(server.environment("https://127.0.0.1"));
            variables.put("SHARDPROOF_JAVA_OPTS", String.join(" ", trusting(keys)));
            System.out.println(Json.MAPPER.writeValueAsString(variables));
            System.in.readAllBytes();
        }
    }

    /** Makes a key and a certificate for 127.0.0.1, in a file that clients can take as their trust store. */
    public static SSLContext newTlsContext(Path keys) throws Exception {
        Files.deleteIfExists(keys);
        List<String> command = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/keytool", "-keystore", keys.toString()));
        command.addAll(
                List.of(("-genkeypair -keyalg EC -groupname secp256r1 -dname CN=store -ext san=ip:127.0.0.1 -storepass "
                                + PASSWORD)
                        .split(" ")));
        Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (keytool.waitFor() != 0) {
            throw new IOException(output);
        }
        KeyManagerFactory managers = KeyManagerFactory.getInstance("PKIX");
        managers.init(KeyStore.getInstance(keys.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(managers.getKeyManagers(), null, null);
        return context;
    }

    /** A client's JVM options. */
    public static List<String> trusting(Path keys) {
        return List.of("-Djavax.net.ssl.trustStore=" + keys, "-Djavax.net.ssl.trustStorePassword=" + PASSWORD);
    }

    @SuppressWarnings("deprecation") // S3 defines the ETag by MD5.
    private static ServedObject load(Path file, String algorithm) {
        try (FileChannel channel = FileChannel.open(file)) {
            MemorySegment content = channel.size() < MAPPED_FROM_BYTES
                    ? MemorySegment.ofArray(Files.readAllBytes(file))
                    : channel.map(READ_ONLY, 0, channel.size(), Arena.global());
            if (algorithm.equals("COLD")) {
                String md5 = Hashing.md5().hashBytes(content.asByteBuffer()).toString();
                Map<String, String> headers = Map.of("x-amz-storage-class", "GLACIER_IR");
                return new ServedObject(content.byteSize(), md5, () -> content, headers, List.of());
            }
            String eTag = Hashing.sha256().hashUnencodedChars(file.toString()).toString();
            ServedObject object = new ServedObject(content.byteSize(), eTag, () -> content, Map.of(), List.of());
            return algorithm.equals("NONE")
                    ? object
                    : object.withChecksum(DefaultChecksumAlgorithm.fromValue(algorithm), List.of());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
