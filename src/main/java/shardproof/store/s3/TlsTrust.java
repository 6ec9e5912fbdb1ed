package shardproof.store.s3;

import com.google.common.base.Throwables;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.store.WorkerFaultException;

/** Which servers are trusted: those of the JVM's trust store, and of the file that {@code AWS_CA_BUNDLE} names. */
final class TlsTrust {
    private static @Nullable SslContext context;

    private TlsTrust() {}

    /** One context serves the whole process. It also holds each certificate to the name that was asked for. */
    static synchronized SslContext context() throws WorkerFaultException {
        try {
            if (context == null) {
                context = SslContextBuilder.forClient()
                        .trustManager(authorities())
                        .endpointIdentificationAlgorithm("HTTPS")
                        .protocols("TLSv1.3", "TLSv1.2")
                        .build();
            }
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw new WorkerFaultException(
                    Code.STORE_UNAVAILABLE, "the JVM's trust store or AWS_CA_BUNDLE cannot be read: " + e);
        }
    }

    static WorkerFaultException notAccepted(String server, Throwable cause) {
        return new WorkerFaultException(
                Code.STORE_UNAVAILABLE,
                server + ": the server's TLS certificate is not accepted: "
                        + Throwables.getRootCause(cause).getMessage()
                        + ". Check the endpoint and this machine's clock, or add the certificate's authority"
                        + " to AWS_CA_BUNDLE or the JVM's trust store");
    }

    private static List<X509Certificate> authorities() throws GeneralSecurityException, IOException {
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init((KeyStore) null);
        X509TrustManager ofJvm = (X509TrustManager) factory.getTrustManagers()[0];
        List<X509Certificate> authorities = new ArrayList<>(List.of(ofJvm.getAcceptedIssuers()));
        String bundle = System.getenv("AWS_CA_BUNDLE");
        if (bundle != null && !bundle.isBlank()) {
            try (InputStream in = Files.newInputStream(Path.of(bundle))) {
                CertificateFactory.getInstance("X.509")
                        .generateCertificates(in)
                        .forEach(authority -> authorities.add((X509Certificate) authority));
            }
        }
        return authorities;
    }
}
