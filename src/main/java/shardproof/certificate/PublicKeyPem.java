package shardproof.certificate;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import shardproof.common.Pem;

/** An Ed25519 public key in the text form that OpenSSL reads. */
final class PublicKeyPem {
    private static final String LABEL = "PUBLIC KEY";

    private PublicKeyPem() {}

    static String encode(byte[] der) {
        return Pem.encode(LABEL, der);
    }

    static PublicKey decode(String pem) throws BadEvidenceException {
        try {
            byte[] der = Pem.decode(LABEL, pem)
                    .orElseThrow(() ->
                            new BadEvidenceException("the public key is not in PEM form (" + Pem.begin(LABEL) + ")"));
            return KeyFactory.getInstance(SigningKey.ALGORITHM).generatePublic(new X509EncodedKeySpec(der));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new BadEvidenceException("the public key is not an Ed25519 key");
        }
    }
}
