package shardproof.certificate;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import shardproof.common.Pem;

/** An Ed25519 public key in the text form that OpenSSL reads. */
final class PublicKeyPem {
    private static final String LABEL = "PUBLIC KEY";

    private PublicKeyPem() {}

    static String encode(byte[] der) {
        return Pem.encode(LABEL, der);
    }

    /** The keys of a text that holds one or more. */
    static List<PublicKey> decodeAll(String pem) throws BadEvidenceException {
        List<PublicKey> keys = new ArrayList<>();
        int start = 0;
        do {
            keys.add(decode(pem.substring(start)));
            start = pem.indexOf(Pem.begin(LABEL), pem.indexOf(Pem.begin(LABEL), start) + 1);
        } while (start >= 0);
        return keys;
    }

    private static PublicKey decode(String pem) throws BadEvidenceException {
        try {
            byte[] der = Pem.decode(LABEL, pem)
                    .orElseThrow(() ->
                            new BadEvidenceException("the public key is not in PEM form (" + Pem.begin(LABEL) + ")"));
            return KeyFactory.getInstance(SigningKey.ALGORITHM).generatePublic(new X509EncodedKeySpec(der));
        } catch (GeneralSecurityException | IllegalArgumentException | IndexOutOfBoundsException e) {
            // The JDK throws the last for a key without any bits.
            throw new BadEvidenceException("the public key is not an Ed25519 key");
        }
    }
}
