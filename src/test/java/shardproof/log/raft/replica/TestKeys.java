package shardproof.log.raft.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import shardproof.common.FileTrees;

/** A self-signed certificate for loopback, and trust in it alone. */
record TestKeys(KeyManager keys, TrustManager trust) {
    private static final String PASSWORD = "for-tests";

    static final TestKeys SHARED = create();

    static TestKeys create() {
        try {
            Path folder = Files.createTempDirectory("log-keys");
            TestKeys keys = load(generate(folder));
            FileTrees.deleteIfExists(folder);
            return keys;
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    static Path generate(Path folder) throws IOException, InterruptedException {
        Path file = folder.resolve("keys.p12");
        var keytool = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        keytool.command()
                .addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=control", "-ext", "san=ip:127.0.0.1"));
        keytool.command()
                .addAll(List.of("-groupname", "secp256r1", "-keystore", file.toString(), "-storepass", PASSWORD));
        keytool.start().waitFor();
        return file;
    }

    static TestKeys load(Path file) {
        try {
            KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
            // As in a credential. The PKIX manager would derive the key from the password anew for each handshake.
            var keys = KeyManagerFactory.getInstance("SunX509");
            keys.init(store, PASSWORD.toCharArray());
            var trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(store);
            return new TestKeys(keys.getKeyManagers()[0], trust.getTrustManagers()[0]);
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }
}
