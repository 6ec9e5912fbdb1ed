package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.PathRange;
import shardproof.store.Place;
import shardproof.store.S3Server;
import shardproof.store.StoredFile;
import shardproof.store.UnknownExpiryException;

@Tag("slow")
@Tag("tools")
class SeaweedFsStoreTest extends S3Contract {
    private static final int FILER_PORT_OFFSET = 6;
    private static final String ABORTS_UPLOADS =
            "<AbortIncompleteMultipartUpload><DaysAfterInitiation>7</DaysAfterInitiation></AbortIncompleteMultipartUpload>";

    @Override
    S3Server startServer() throws IOException {
        return S3Server.seaweedFs();
    }

    /** Each case is the bucket's final state, and whether the key is written once more in it. */
    @ParameterizedTest
    @CsvSource({"Enabled, false", "Suspended, false", "Suspended, true"})
    void aKeyFromBeforeAndAfterVersioningIsListedOnceAsItIsRead(String state, boolean again) throws IOException {
        List<String> keys = List.of("a", "a-1/x", "a.md5", "b", "c");
        try (BucketAdmin admin = new BucketAdmin(server)) {
            folder = admin.create();
            keys.forEach(key -> write(key, "first"));
            admin.enableVersioning(folder);
            List.of("a", "a.md5", "b").forEach(key -> write(key, "the second"));
            admin.setVersioning(folder, state);
        }
        if (again) {
            write("a", "and the third");
        }

        assertThat(names(PathRange.ALL)).isEqualTo(keys);
        for (StoredFile file : list(PathRange.ALL)) {
            byte[] listed = new byte[(int) file.size()];
            store.read(file, MemorySegment.ofArray(listed));
            assertThat(listed).isEqualTo(store.read(file.path()));
            assertThat(Stream.concat(
                            list(new PathRange(null, file.path())).stream(),
                            list(new PathRange(file.path(), null)).stream()))
                    .containsExactlyElementsOf(list(PathRange.ALL));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Enabled", "Suspended"})
    void aKeyFromBeforeVersioningIsNotListedOnceItIsDeleted(String state) throws IOException {
        List<String> keys = new ArrayList<>(List.of("a", "a-1/x", "a.md5", "b", "c", "z/x"));
        IntStream.range(100, 140).forEach(number -> keys.add("m/" + number));
        List<String> deleted = List.of("a", "b", "m/100", "m/117", "m/139", "z/x");
        try (BucketAdmin admin = new BucketAdmin(server)) {
            folder = admin.create();
            writeAll(keys);
            admin.enableVersioning(folder);
            write("b", "the second");
            for (String key : deleted) {
                store.delete(folder + key);
            }
            admin.setVersioning(folder, state);
        }
        keys.removeAll(deleted);

        assertThat(names(PathRange.ALL)).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(names(new PathRange(folder + "m/116", folder + "m/118"))).containsExactly("m/118");
    }

    @Test
    void norIsItInAFolderThatSortsBeforeItsElderSibling() throws IOException {
        try (BucketAdmin admin = new BucketAdmin(server)) {
            folder = admin.create();
            writeAll(List.of("acme/new", "acme/old", "acme-corp/a", "acme-corp/b"));
            admin.enableVersioning(folder);
        }
        store.delete(folder + "acme/old");
        store.delete(folder + "acme-corp/a");

        assertThat(names(PathRange.ALL)).containsExactlyInAnyOrder("acme/new", "acme-corp/b");
    }

    @Test
    void aBucketThatNeverHadARuleKeepsTheFiles() throws IOException {
        StoredFile file = fileUnder();

        assertThat(store.retention(folder).expires(file)).isNull();
    }

    @Test
    void aHarmlessRuleHidesNoneThatItHasReplaced() throws IOException {
        for (String harmless : List.of(ABORTS_UPLOADS, expires("logs/"))) {
            StoredFile file = fileUnder(expires(""), harmless);

            assertThatThrownBy(() -> store.retention(folder).expires(file)).isInstanceOf(UnknownExpiryException.class);
        }
    }

    @Test
    void aFileThatKeepsTheLifetimeOfARemovedRuleIsNotTakenToLast() throws IOException, InterruptedException {
        StoredFile file = fileUnder(expires(""));
        try (BucketAdmin admin = new BucketAdmin(server)) {
            admin.call(new S3Request("DELETE", S3Path.parse(folder), Map.of("lifecycle", ""), Map.of(), null));
        }

        assertThat(filer("GET", "x?metadata=true")).contains("\"TtlSec\":604800");
        assertThatThrownBy(() -> store.retention(folder).expires(file)).isInstanceOf(UnknownExpiryException.class);
    }

    /** Why a bucket with any rule is refused. */
    @Test
    void aHarmlessRuleGivesTheSameAnswersAsOneThatReplacedAHarmfulRule() throws IOException, InterruptedException {
        for (String harmless : List.of(ABORTS_UPLOADS, expires("logs/"))) {
            List<Object> sound = answersAbout(fileUnder(harmless));
            assertThat(filer("GET", "x?metadata=true")).contains("\"TtlSec\":0");

            List<Object> doomed = answersAbout(fileUnder(expires(""), harmless));
            assertThat(filer("GET", "x?metadata=true")).contains("\"TtlSec\":604800");

            assertThat(doomed).isEqualTo(sound);
        }
    }

    /** The file is written through the filer, which stamps it as {@code fs.configure -ttl} does. */
    @Test
    void aLifetimeOfTheFilersShowsInNoAnswer() throws IOException, InterruptedException {
        // A lifetime needs a volume of its own. Once the disk's share is used up, one more comes every five seconds.
        for (int attempt = 0; attempt < 60 && filer("PUT", "x?ttl=7d").contains("error"); attempt++) {
            Thread.sleep(1000);
        }

        assertThat(filer("GET", "x?metadata=true")).contains("\"TtlSec\":604800");
        assertThat(store.retention(folder).expires(list(PathRange.ALL).getFirst()))
                .isNull();
        assertThat(store.place(folder).kind())
                .as("so the gate asks for the operator's word")
                .isEqualTo(Place.Kind.OTHER);
    }

    @Test
    @Override
    protected void backslashIsNoSeparator() throws IOException {
        write("back\\slash", "x");

        assertThat(names(PathRange.ALL))
                .as("SeaweedFS itself renames it on writing")
                .containsExactly("back/slash");
    }

    private static String expires(String prefix) {
        return "<Filter><Prefix>" + prefix + "</Prefix></Filter><Expiration><Days>7</Days></Expiration>";
    }

    /** Writes the file {@code x} into a new bucket, which then gets each of the rules in turn. */
    private StoredFile fileUnder(String... rules) throws IOException {
        try (BucketAdmin admin = new BucketAdmin(server)) {
            folder = admin.create();
            write("x", "first");
            for (String rule : rules) {
                admin.configure(
                        folder,
                        "lifecycle",
                        "<LifecycleConfiguration><Rule><Status>Enabled</Status>" + rule
                                + "</Rule></LifecycleConfiguration>");
            }
        }
        return list(PathRange.ALL).getFirst();
    }

    /** The headers and bodies, but for times and ids. */
    private List<Object> answersAbout(StoredFile file) throws IOException {
        S3Path path = S3Path.parse(file.path());
        List<Object> answers = new ArrayList<>();
        try (BucketAdmin admin = new BucketAdmin(server)) {
            for (S3Request request : List.of(
                    new S3Request("GET", S3Path.parse(folder), Map.of("lifecycle", ""), Map.of(), null),
                    new S3Request("GET", path, Map.of("tagging", ""), Map.of(), null),
                    S3Request.of("HEAD", path, Map.of()),
                    S3Request.of("GET", path, Map.of()))) {
                HttpTransport.Response answer = admin.call(request);
                Map<String, String> headers = new HashMap<>(answer.headers());
                headers.keySet().removeAll(List.of("date", "last-modified", "x-amz-request-id"));
                answers.addAll(List.of(headers, new String(answer.body(), UTF_8)));
            }
        }
        return answers;
    }

    /** Asks the filer's own port about a file of the present folder. */
    private String filer(String method, String target) throws IOException, InterruptedException {
        String url = "http://127.0.0.1:%d/buckets/%s%s"
                .formatted(server.endpoint().getPort() + FILER_PORT_OFFSET, folder.substring("s3://".length()), target);
        var body = method.equals("PUT") ? BodyPublishers.ofString("x") : BodyPublishers.noBody();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                            HttpRequest.newBuilder(URI.create(url))
                                    .method(method, body)
                                    .build(),
                            BodyHandlers.ofString())
                    .body();
        }
    }
}
