package shardproof.certificate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.interfaces.EdECPrivateKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** A deployment's Ed25519 key pair. The JDK makes and encodes it, and Bouncy Castle signs with it, ten times as fast. */
public final class SigningKey {
    static final String ALGORITHM = "Ed25519";
    private static final String FORMAT = "ed25519-v1";

    private final PrivateKey privateKey;
    private final byte[] publicKey;
    private final Ed25519PrivateKeyParameters signer;

    private SigningKey(PrivateKey privateKey, byte[] publicKey) {
        this.privateKey = privateKey;
        this.publicKey = publicKey;
        signer = new Ed25519PrivateKeyParameters(
                ((EdECPrivateKey) privateKey).getBytes().orElseThrow());
    }

    public static SigningKey generate() {
        try {
            KeyPair pair = KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
            return new SigningKey(pair.getPrivate(), pair.getPublic().getEncoded());
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has Ed25519", e);
        }
    }

    /** Reverses {@link #encoded}. */
    public static SigningKey decode(String encoded) {
        String[] parts = encoded.split(":", -1);
        if (parts.length != 3 || !parts[0].equals(FORMAT)) {
            throw new IllegalArgumentException("the signing key is not in the format " + FORMAT);
        }
        Base64.Decoder base64 = Base64.getDecoder();
        try {
            return new SigningKey(
                    KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(base64.decode(parts[1]))),
                    base64.decode(parts[2]));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("the signing key is damaged", e);
        }
    }

    /** Both halves as one line of text, which is a secret. */
    public String encoded() {
        Base64.Encoder base64 = Base64.getEncoder();
        return String.join(
                ":", FORMAT, base64.encodeToString(privateKey.getEncoded()), base64.encodeToString(publicKey));
    }

    public String publicKeyPem() {
        return PublicKeyPem.encode(publicKey);
    }

    /** The statement in a DSSE envelope. Ed25519 is deterministic, so equal statements give equal text. */
    public String sign(String statementJson) {
        byte[] payload = statementJson.getBytes(UTF_8);
        byte[] message = Envelope.signedBytes(payload);
        byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
        signer.sign(Ed25519.Algorithm.Ed25519, null, message, 0, message.length, signature, 0);
        return Envelope.text(payload, publicKey, signature);
    }
}
