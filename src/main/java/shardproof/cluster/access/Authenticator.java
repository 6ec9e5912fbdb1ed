package shardproof.cluster.access;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;
import shardproof.api.UnavailableException;
import shardproof.common.Sha256;

/** Decides whom a control node lets in: by token on its API, and by certificate on its log. */
public final class Authenticator {
    private static final int MAX_REMEMBERED = 10_000;

    private final Credential control;
    private final PublicKey authority;

    private final RevocationList revoked;

    /** Keyed by hash, so that the time a look-up takes says nothing about a genuine token. */
    private final Cache<String, Token> genuine =
            CacheBuilder.newBuilder().maximumSize(MAX_REMEMBERED).build();

    public Authenticator(Credential control) {
        this.control = control;
        authority = control.authority().getPublicKey();
        revoked = new RevocationList(control);
    }

    public RevocationList revoked() {
        return revoked;
    }

    /** Empty unless this cluster's authority signed the token, and its name is not revoked. Throws if that cannot be known. */
    public Optional<Token> admit(String secret) {
        Set<String> refused = revoked.refused();
        if (revoked.isUnreadable()) {
            throw new UnavailableException("this node cannot read its list of revoked credentials");
        }
        String hash = Sha256.hex(secret);
        Optional<Token> token = Optional.ofNullable(genuine.getIfPresent(hash));
        if (token.isEmpty()) {
            token = Token.parse(secret).filter(parsed -> parsed.isSignedBy(authority));
            token.ifPresent(signed -> genuine.put(hash, signed));
        }
        return token.filter(signed -> !refused.contains(signed.name()));
    }

    /** Trusts this cluster's control nodes, but for the revoked ones. */
    public X509TrustManager peerTrust() {
        X509TrustManager signed = control.trustManager();
        return new X509TrustManager() {
            @Override
            public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
                signed.checkClientTrusted(chain, type);
                requireNotRevoked(chain[0].getSubjectX500Principal());
            }

            @Override
            public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
                signed.checkServerTrusted(chain, type);
                requireNotRevoked(chain[0].getSubjectX500Principal());
            }

            @Override
            public X509Certificate[] getAcceptedIssuers() {
                return signed.getAcceptedIssuers();
            }
        };
    }

    private void requireNotRevoked(X500Principal peer) throws CertificateException {
        if (revoked.refused().stream().anyMatch(name -> peer.getName().equals("CN=" + name))) {
            throw new CertificateException(peer + " is revoked");
        }
    }
}
