package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.store.FolderIdentity;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.store.WorkerFaultException;

/** Nothing here sends a request. */
class S3SettingsTest {
    private static final String CONFIG = """
                    [default]
                    region = eu-west-1
                    [profile lab]
                    endpoint_url = http://127.0.0.1:1/
                    [profile split]
                    endpoint_url = http://127.0.0.1:1
                    services = own
                    [services own]
                    s3 =
                      endpoint_url = http://127.0.0.1:2
                    """;

    @TempDir
    Path folder;

    @Test
    void amazonsBucketsAreNamedInTheHostWhereTheirCertificateAllows() throws IOException {
        assertThat(settings(Map.of()).locate("data", "eu-west-1"))
                .hasToString("https://data.s3.eu-west-1.amazonaws.com");
        assertThat(settings(Map.of()).locate("a.b", "eu-west-1")).hasToString("https://s3.eu-west-1.amazonaws.com/a.b");
        assertThat(settings(Map.of("AWS_USE_FIPS_ENDPOINT", "true")).locate("data", "eu-west-1"))
                .hasToString("https://data.s3-fips.eu-west-1.amazonaws.com");
    }

    @Test
    void ownEndpointTakesTheBucketInThePathAndNeedsNoRegion() throws IOException {
        assertThat(settings(Map.of("AWS_PROFILE", "lab")).region()).isEqualTo("us-east-1");
        assertThat(settings(Map.of("AWS_PROFILE", "lab")).locate("data", "eu-west-1"))
                .hasToString("http://127.0.0.1:1/data");
        assertThat(settings(Map.of("AWS_PROFILE", "split")).locate("data", "eu-west-1"))
                .hasToString("http://127.0.0.1:2/data");
        assertThat(settings(Map.of("AWS_PROFILE", "split", "AWS_ENDPOINT_URL", "http://127.0.0.1:3"))
                        .locate("data", "eu-west-1"))
                .hasToString("http://127.0.0.1:3/data");
        assertThat(settings(Map.of(
                                "AWS_ENDPOINT_URL", "http://127.0.0.1:3", "AWS_ENDPOINT_URL_S3", "http://127.0.0.1:4"))
                        .locate("data", "eu-west-1"))
                .hasToString("http://127.0.0.1:4/data");
    }

    @Test
    void anEndpointThatNoRequestCanNameIsAWrongSetting() throws IOException {
        for (String wrong : List.of("http://minio_1:9000", "http://minio.1a", "http://minio:70000", "http://[::1")) {
            assertThatThrownBy(() -> settings(Map.of("AWS_ENDPOINT_URL", wrong)))
                    .isInstanceOf(WorkerFaultException.class)
                    .hasMessageContaining(wrong);
        }
        for (String sound : List.of("http://minio-1:9000", "http://[::1]:65535", "https://s3.test/a_b")) {
            assertThat(settings(Map.of("AWS_ENDPOINT_URL", sound)).endpoint()).hasToString(sound);
        }
    }

    @Test
    void aPasswordInAnEndpointIsNotRepeated() {
        assertThatThrownBy(() -> settings(Map.of("AWS_ENDPOINT_URL", "http://ann:secret@127.0.0.1:1")))
                .hasMessageContaining("@127.0.0.1:1")
                .hasMessageNotContaining("secret");
    }

    @Test
    void variablesOutrankTheDefaultProfileButNotOneThatALocationNames() throws IOException {
        S3Settings settings =
                unresolved(Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:3", "AWS_DEFAULT_REGION", "us-east-2"));

        assertThat(settings(Map.of()).region()).isEqualTo("eu-west-1");
        assertThat(settings.resolve().region()).isEqualTo("us-east-2");
        assertThat(settings.withProfile("default").resolve().region()).isEqualTo("eu-west-1");
        assertThat(settings.withProfile("lab").resolve().endpoint()).hasToString("http://127.0.0.1:1/");
        assertThatThrownBy(() -> settings.withProfile("absent").resolve())
                .isInstanceOf(WorkerFaultException.class)
                .hasMessageContaining("absent");
    }

    @Test
    void anAccessPointOrAnEndpointsPathDoesNotHideAnOverlap() throws IOException {
        Store plain = new S3Store(unresolved(Map.of("AWS_PROFILE", "lab")), RetryPolicy.STANDARD);
        Store nested =
                new S3Store(unresolved(Map.of("AWS_ENDPOINT_URL", "http://localhost:1/data")), RetryPolicy.STANDARD);
        FolderIdentity source = plain.identify("s3://data/source/");

        assertThat(source.overlaps(plain.identify("s3://point-abc-s3alias/source/a/")))
                .isTrue();
        assertThat(source.overlaps(nested.identify("s3://source/a/"))).isTrue();
        assertThat(source.overlaps(plain.identify("s3://point-abc-s3alias/archive/")))
                .isFalse();
        assertThat(source.overlaps(plain.identify("s3://other/source/"))).isFalse();
    }

    @Test
    void missingOrWrongSettingsAreNamed() {
        assertRefused(Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:1"), "AWS_ACCESS_KEY_ID");
        assertRefused(Map.of("AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "secret"), "AWS_REGION");
        assertRefused(
                Map.of("AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "secret", "AWS_ENDPOINT_URL", "127.0.0.1:1"),
                "https://host");
    }

    @Test
    void pathsOfNoStoreAreNamed() {
        Map<String, String> variables = Map.of(
                "AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "secret", "AWS_ENDPOINT_URL", "http://127.0.0.1:1");
        try (Store store = Stores.open(variables)) {
            assertThatThrownBy(() -> store.read("gs://data/a"))
                    .hasMessage("gs://data/a: neither an absolute path nor an s3:// URL");
            assertThatThrownBy(() -> store.read("s3://da?ta/a"))
                    .hasMessage("s3://da?ta/a: not of the form s3://bucket/key");
            assertThatThrownBy(() -> store.delete("s3://data/")).hasMessage("s3://data/: names a bucket, not a file");
        }
    }

    private static void assertRefused(Map<String, String> variables, String advice) {
        try (Store store = Stores.open(variables)) {
            assertThatThrownBy(() -> store.read("s3://data/a"))
                    .isInstanceOf(WorkerFaultException.class)
                    .hasMessageContaining(advice);
        }
    }

    private S3Settings.Resolved settings(Map<String, String> variables) throws IOException {
        return unresolved(variables).resolve();
    }

    private S3Settings unresolved(Map<String, String> variables) throws IOException {
        Map<String, String> all = new HashMap<>(variables);
        all.put(
                "AWS_CONFIG_FILE",
                Files.writeString(folder.resolve("config"), CONFIG).toString());
        all.put("AWS_SHARED_CREDENTIALS_FILE", folder.resolve("absent").toString());
        return S3Settings.fromVariables(all);
    }
}
