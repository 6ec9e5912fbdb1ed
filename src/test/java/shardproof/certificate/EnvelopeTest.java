package shardproof.certificate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import shardproof.common.Json;
import shardproof.common.Sha256;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class EnvelopeTest {
    private static final Certificate CERTIFICATE = new Certificate(
            "d1",
            "révisions \"q\"",
            7,
            3,
            "aa".repeat(32),
            "s3://b/source/shard=7/",
            "s3://b/archive/",
            null,
            "bb".repeat(32),
            13_000_000_000L,
            13_000_000_000L,
            null,
            Map.of("row", "x", "digest", "y", "file", "z"),
            "cc".repeat(32),
            "2027-01-03T00:00:00Z",
            (ObjectNode) Json.MAPPER.readTree("{\"key\": [\"id\"]}"));
    private final SigningKey key = SigningKey.generate();
    private final String envelope = key.sign(CERTIFICATE.statement());

    @Test
    void bothKindsSurviveSigning() throws Exception {
        assertThat(Certificate.parse(open(envelope))).isEqualTo(CERTIFICATE);
        assertThat(Receipt.parse(open(key.sign(receipt()))))
                .isEqualTo(new Receipt(
                        "d1",
                        CERTIFICATE.job(),
                        7,
                        3,
                        "bb".repeat(32),
                        Sha256.hex(CERTIFICATE.statement()),
                        12L,
                        "ops",
                        "2027-01-04T00:00:00Z",
                        License.EXPORT_FILES,
                        null,
                        null,
                        Json.MAPPER.createObjectNode()));
    }

    @Test
    void aStoredKeySignsTheSameBytes() {
        SigningKey stored = SigningKey.decode(key.encoded());
        assertThat(stored.sign(CERTIFICATE.statement())).isEqualTo(envelope);
        assertThat(stored.publicKeyPem()).isEqualTo(key.publicKeyPem());
    }

    @Test
    void theStatementKeepsItsLayout() throws Exception {
        assertThat(receipt())
                .startsWith(
                        "{\"_type\":\"https://in-toto.io/Statement/v1\",\"subject\":[{\"name\":\"révisions \\\"q\\\"/shard-7/manifest\","
                                + "\"digest\":{\"sha256\":\"" + "bb".repeat(32) + "\"}}],"
                                + "\"predicateType\":\"urn:shardproof:receipt:v1\",\"predicate\":{\"deployment\":\"d1\",");
        assertThat(CERTIFICATE.statement())
                .contains("\"algorithms\":{\"digest\":\"y\",\"file\":\"z\",\"row\":\"x\"}")
                .contains("covers the export, not rows");
    }

    @Test
    void savingTheFileChangesNothing() throws Exception {
        JsonNode tree = Json.MAPPER.readTree(envelope);
        for (String saved : List.of(
                "\uFEFF" + envelope, envelope.replace("\n", "\r\n"), tree.toString(), tree.toPrettyString() + "\n\n")) {
            assertThat(open(saved)).isEqualTo(CERTIFICATE.statement());
        }
        assertThat(Envelope.open(envelope, "\uFEFF" + key.publicKeyPem().replace("\n", "\r\n")))
                .isEqualTo(CERTIFICATE.statement());
    }

    /** Earlier releases signed with the JDK, and a repeated request must still give the same text. */
    @Test
    void theJdkMakesTheSameSignature() throws Exception {
        SigningKey key = SigningKey.generate();
        String[] parts = key.encoded().split(":", -1);
        Signature jdk = Signature.getInstance("Ed25519");
        jdk.initSign(KeyFactory.getInstance("Ed25519")
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(parts[1]))));

        for (String statement : List.of("", "{}", "é".repeat(5000))) {
            byte[] payload = statement.getBytes(UTF_8);
            jdk.update(Envelope.signedBytes(payload));
            assertThat(key.sign(statement))
                    .isEqualTo(Envelope.text(payload, Base64.getDecoder().decode(parts[2]), jdk.sign()));
        }
    }

    @Test
    void urlSafeBase64AndFurtherSignaturesAreAccepted() throws Exception {
        String statement = "{\"a\": \"???>>>???>>>\"}";
        var tree = (ObjectNode) Json.MAPPER.readTree(key.sign(statement));
        var own = (ObjectNode) tree.get("signatures").get(0);
        tree.put("payload", urlSafe(tree.get("payload")));
        own.put("sig", urlSafe(own.get("sig"))).remove("keyid");
        SigningKey auditor = SigningKey.generate();
        tree.withArrayProperty("signatures")
                .insert(0, Json.MAPPER.readTree(auditor.sign(statement)).at("/signatures/0"));

        assertThat(tree.get("payload").asString()).contains("_", "-");
        assertThat(open(tree.toString())).isEqualTo(statement);
        assertThat(Envelope.open(tree.toString(), auditor.publicKeyPem())).isEqualTo(statement);
        assertThatThrownBy(() ->
                        Envelope.open(tree.toString(), SigningKey.generate().publicKeyPem()))
                .isInstanceOf(BadEvidenceException.class);
    }

    @Test
    void anyOfSeveralKeysMayHaveSigned() throws Exception {
        String other = SigningKey.generate().publicKeyPem();
        assertThat(Envelope.open(envelope, other + key.publicKeyPem() + other)).isEqualTo(CERTIFICATE.statement());
    }

    private static String urlSafe(JsonNode base64) {
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(Base64.getDecoder().decode(base64.asString()));
    }

    @Test
    void anAlteredStatementIsRefused() {
        var tree = (ObjectNode) Json.MAPPER.readTree(envelope);
        String altered = CERTIFICATE.statement().replace("\"shard\":7", "\"shard\":8");
        tree.put("payload", Base64.getEncoder().encodeToString(altered.getBytes(UTF_8)));
        assertRefused(tree.toString(), "altered");
    }

    @Test
    void anotherDeploymentsKeyIsRefused() {
        assertRefused(SigningKey.generate().sign(CERTIFICATE.statement()), "not signed with this deployment's key");
    }

    @Test
    void damagedEnvelopesNameTheCause() {
        assertRefused("", "empty");
        assertRefused(envelope.substring(0, 200), "JSON");
        assertRefused(envelope + envelope, "JSON");
        assertRefused(envelope.replaceFirst("\\{", "{\"payload\": \"e30=\","), "Duplicate");
        assertRefused("[1]", "not a DSSE envelope");
        assertRefused(envelope.replaceFirst("\\[.*]", "[]"), "signatures");
        assertRefused(envelope.replace("\"sig\": \"", "\"sig\": \"!"), "base64");
        assertRefused(envelope.replaceFirst("\"sig\": \"[^\"]*", "\"sig\": \""), "altered");
        assertThatThrownBy(() -> Envelope.open(envelope, "x")).hasMessageContaining("PEM");
    }

    @Test
    void aKeyOfAnotherLengthIsNoKey() {
        for (int bytes : List.of(0, 31, 33)) {
            String der = "30%02x300506032b657003%02x00".formatted(10 + bytes, 1 + bytes) + "01".repeat(bytes);
            assertThatThrownBy(() -> Envelope.requireKeys(
                            PublicKeyPem.encode(HexFormat.of().parseHex(der))))
                    .isInstanceOf(BadEvidenceException.class)
                    .hasMessageContaining("not an Ed25519 key");
        }
    }

    /** The JDK takes the neutral point for a key, and with it this signature for any statement. */
    @Test
    void aKeyThatNobodyHoldsOpensNothing() {
        byte[] neutral = HexFormat.of().parseHex("302a300506032b657003210001" + "00".repeat(31));
        byte[] signature = HexFormat.of().parseHex("01" + "00".repeat(63));

        assertThatThrownBy(() ->
                        Envelope.open(Envelope.text(new byte[1], neutral, signature), PublicKeyPem.encode(neutral)))
                .isInstanceOf(BadEvidenceException.class);
    }

    @Test
    void aReceiptOrALaterVersionIsNoCertificate() {
        assertThatThrownBy(() -> Certificate.parse(receipt())).hasMessageContaining("not a certificate");
        assertThatThrownBy(() -> Certificate.parse(CERTIFICATE.statement().replace("certificate:v1", "certificate:v5")))
                .hasMessageContaining("certificate:v5");
    }

    private static String receipt() throws BadEvidenceException {
        return Receipt.statementFor(CERTIFICATE.statement(), 12L, null, "ops", "2027-01-04T00:00:00Z");
    }

    private String open(String text) throws BadEvidenceException {
        return Envelope.open(text, key.publicKeyPem());
    }

    private void assertRefused(String text, String cause) {
        assertThatThrownBy(() -> open(text))
                .isInstanceOf(BadEvidenceException.class)
                .hasMessageContaining(cause);
    }
}
