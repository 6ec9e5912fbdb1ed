package shardproof.store.s3;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Pem;
import shardproof.store.WorkerFaultException;
import software.amazon.awssdk.crt.io.TlsContext;
import software.amazon.awssdk.crt.io.TlsContextOptions;

/** Which servers are trusted: those of the JVM's trust store, and of the file that {@code AWS_CA_BUNDLE} names. */
final class CrtTrust {
    private static final int HTTPS_PORT = 443;

    private CrtTrust() {}

    static TlsContext newContext() {
        try (TlsContextOptions options = TlsContextOptions.createDefaultClient()) {
            StringBuilder text = new StringBuilder();
            for (Certificate authority : authorities()) {
                text.append(Pem.encode("CERTIFICATE", authority.getEncoded()));
            }
            return new TlsContext(options.withCertificateAuthority(text.toString())
                    .withMinimumTlsVersion(TlsContextOptions.TlsVersions.TLSv1_2));
        } catch (GeneralSecurityException | IOException e) {
            throw new UncheckedIOException(new WorkerFaultException(
                    Code.STORE_UNAVAILABLE, "the JVM's trust store or AWS_CA_BUNDLE cannot be read: " + e));
        }
    }

    private static List<Certificate> authorities() throws GeneralSecurityException, IOException {
        X509TrustManager ofJvm = (X509TrustManager) trustManagers(null)[0];
        List<Certificate> authorities = new ArrayList<>(List.of(ofJvm.getAcceptedIssuers()));
        String bundle = System.getenv("AWS_CA_BUNDLE");
        if (bundle != null && !bundle.isBlank()) {
            try (InputStream in = Files.newInputStream(Path.of(bundle))) {
                authorities.addAll(CertificateFactory.getInstance("X.509").generateCertificates(in));
            }
        }
        return authorities;
    }

    private static TrustManager[] trustManagers(@Nullable KeyStore authorities) throws GeneralSecurityException {
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(authorities);
        return factory.getTrustManagers();
    }

    private static SSLSocketFactory jdkSockets() throws GeneralSecurityException, IOException {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        for (Certificate authority : authorities()) {
            trusted.setCertificateEntry(Integer.toString(trusted.size()), authority);
        }
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trustManagers(trusted), null);
        return context.getSocketFactory();
    }

    /**
     * Throws if the server's certificate is the reason why no connection opens. The runtime's TLS library reports a bad
     * certificate only after 10 to 30 s, and gives no cause, so the JDK's own handshake is asked for one.
     */
    static void requireAccepted(InetAddress address, URI origin, Duration limit) throws WorkerFaultException {
        int port = origin.getPort() < 0 ? HTTPS_PORT : origin.getPort();
        try (Socket plain = new Socket()) {
            plain.connect(new InetSocketAddress(address, port), (int) limit.toMillis());
            plain.setSoTimeout((int) limit.toMillis());
            SSLSocket tls = (SSLSocket) jdkSockets().createSocket(plain, origin.getHost(), port, true);
            SSLParameters parameters = tls.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            tls.setSSLParameters(parameters);
            tls.startHandshake();
        } catch (IOException | GeneralSecurityException e) {
            if (e.getCause() instanceof CertificateException) {
                throw new WorkerFaultException(
                        Code.STORE_UNAVAILABLE,
                        origin.getAuthority() + ": the server's TLS certificate is not accepted: "
                                + Throwables.getRootCause(e).getMessage()
                                + ". Check the endpoint and this machine's clock, or add the certificate's authority"
                                + " to AWS_CA_BUNDLE or the JVM's trust store");
            }
        }
    }
}
