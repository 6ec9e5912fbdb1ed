package shardproof.certificate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.security.PublicKey;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import shardproof.common.Json;
import shardproof.common.Sha256;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;

/** The DSSE envelope. Its signature covers the decoded payload, so the JSON around it may be saved in any layout. */
public final class Envelope {
    private static final String PAYLOAD_TYPE = "application/vnd.in-toto+json";
    /** Bounds the work that one document can cause. */
    private static final int MAX_SIGNATURES = 32;

    private Envelope() {}

    /** The statement, if any of its signatures is by one of the keys in the PEM text. */
    public static String open(String text, String publicKeysPem) throws BadEvidenceException {
        List<PublicKey> keys = PublicKeyPem.decodeAll(publicKeysPem);
        JsonNode envelope = parse(text);
        JsonNode signatures = envelope.path("signatures");
        if (!envelope.path("payloadType").asString("").equals(PAYLOAD_TYPE)
                || !signatures.isArray()
                || signatures.isEmpty()
                || signatures.size() > MAX_SIGNATURES) {
            throw new BadEvidenceException("it is not a DSSE envelope with an in-toto statement and from 1 to "
                    + MAX_SIGNATURES + " signatures");
        }
        byte[] payload = base64(envelope, "payload");
        boolean namesAKey = false;
        for (JsonNode signature : signatures) {
            for (PublicKey key : keys) {
                if (verifies(key, payload, base64(signature, "sig"))) {
                    return new String(payload, UTF_8);
                }
                namesAKey |= signature.path("keyid").asString("").equals(keyId(key.getEncoded()));
            }
        }
        throw new BadEvidenceException(
                namesAKey
                        ? "its signature does not match its content: it was altered"
                        : "it was not signed with this deployment's key");
    }

    /** Throws unless the text holds public keys with which an envelope could be opened. */
    public static void requireKeys(String publicKeysPem) throws BadEvidenceException {
        var _ = PublicKeyPem.decodeAll(publicKeysPem);
    }

    /** The statement, without a look at its signatures. It serves advice, and no decision. */
    public static String claimed(String text) throws BadEvidenceException {
        return new String(base64(parse(text), "payload"), UTF_8);
    }

    static String text(byte[] payload, byte[] publicKey, byte[] signature) {
        Base64.Encoder base64 = Base64.getEncoder();
        return """
            {
              "payloadType": "%s",
              "payload": "%s",
              "signatures": [{"keyid": "%s", "sig": "%s"}]
            }
            """.formatted(
                PAYLOAD_TYPE, base64.encodeToString(payload), keyId(publicKey), base64.encodeToString(signature));
    }

    /** DSSE's pre-authentication encoding. */
    static byte[] signedBytes(byte[] payload) {
        String header = "DSSEv1 " + PAYLOAD_TYPE.length() + " " + PAYLOAD_TYPE + " " + payload.length + " ";
        return Bytes.concat(header.getBytes(UTF_8), payload);
    }

    private static String keyId(byte[] publicKey) {
        return Sha256.hex(publicKey);
    }

    private static JsonNode parse(String text) throws BadEvidenceException {
        try {
            // With a field given twice, another tool could show a payload that was not the one checked.
            JsonNode tree = Json.MAPPER
                    .reader()
                    .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .readTree(text.getBytes(UTF_8));
            if (tree.isMissingNode()) {
                throw new BadEvidenceException("it is empty");
            }
            return tree;
        } catch (JacksonException e) {
            throw new BadEvidenceException("it is not one whole JSON document: " + e.getOriginalMessage());
        }
    }

    private static byte[] base64(JsonNode parent, String field) throws BadEvidenceException {
        try {
            // DSSE allows the URL-safe alphabet as well as the standard one.
            return Base64.getDecoder()
                    .decode(parent.path(field).asString("").replace('-', '+').replace('_', '/'));
        } catch (IllegalArgumentException e) {
            throw new BadEvidenceException("its \"" + field + "\" is not base64");
        }
    }

    private static boolean verifies(PublicKey key, byte[] payload, byte[] signature) {
        // The X.509 form of an Ed25519 key ends with the key itself.
        byte[] encoded = key.getEncoded();
        byte[] message = signedBytes(payload);
        return signature.length == Ed25519.SIGNATURE_SIZE
                && Ed25519.verify(
                        signature, 0, encoded, encoded.length - Ed25519.PUBLIC_KEY_SIZE, message, 0, message.length);
    }
}
