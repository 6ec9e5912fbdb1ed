package shardproof.store.s3;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.KnownBug;
import shardproof.store.PathRange;
import shardproof.store.S3Server;
import shardproof.store.StoredFile;
import shardproof.store.UnknownExpiryException;

@Tag("slow")
@Tag("tools")
class SeaweedFsStoreTest extends S3Contract {
    private static final int FILER_PORT_OFFSET = 6;

    @Override
    S3Server startServer() throws IOException {
        return S3Server.seaweedFs();
    }

    @Test
    @KnownBug("SeaweedFS lists no folder whose name ends in .versions, and nothing shows that there is one")
    void listsOrNamesAFolderThatIsNamedLikeItsVersions() throws IOException {
        writeAll(List.of("a.versions/x", "b"));

        assertThat(isListedOrNamed("a.versions/x")).isTrue();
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

    /** After each of these changes, SeaweedFS still deletes the file on its tenth day. */
    @ParameterizedTest
    @CsvSource({"old/, old/", "Enabled, Disabled", "old/, other/", "<Days>10, <Days>2555"})
    void aFileThatWasWrittenUnderARuleIsNeverKnownToLast(String before, String after) throws IOException {
        String rule = """
                <LifecycleConfiguration><Rule><ID>tidy</ID><Status>Enabled</Status><Filter><Prefix>old/</Prefix></Filter>
                <Expiration><Days>10</Days></Expiration></Rule></LifecycleConfiguration>""";
        try (BucketAdmin admin = new BucketAdmin(server)) {
            folder = admin.create();
            write("kept/x", "x");
            assertThat(store.retention(folder).expires(list(PathRange.ALL).getFirst()))
                    .isNull();
            admin.configure(folder, "lifecycle", rule);
            write("old/x", "x");
            admin.configure(folder, "lifecycle", rule.replace(before, after));
        }

        assertThatThrownBy(() ->
                        store.retention(folder).expires(list(PathRange.ALL).getLast()))
                .isInstanceOf(UnknownExpiryException.class)
                .hasMessageContaining(folder);
    }

    /** The file is written through the filer, which stamps it as {@code fs.configure -ttl} does. */
    @Test
    @KnownBug("SeaweedFS's own lifetimes, as set by fs.configure, show in no answer of S3")
    void aFileWithALifetimeOfTheFilersIsNotKnownToLast() throws IOException, InterruptedException {
        String filer = "http://127.0.0.1:%d/buckets/%sx"
                .formatted(server.endpoint().getPort() + FILER_PORT_OFFSET, folder.substring("s3://".length()));
        try (HttpClient http = HttpClient.newHttpClient()) {
            var write = HttpRequest.newBuilder(URI.create(filer + "?ttl=7d")).PUT(BodyPublishers.ofString("x"));
            http.send(write.build(), BodyHandlers.discarding());
            var ask = HttpRequest.newBuilder(URI.create(filer + "?metadata=true"));
            String record = http.send(ask.build(), BodyHandlers.ofString()).body();
            checkState(record.contains("\"TtlSec\":604800"), record);
        }
        StoredFile file = list(PathRange.ALL).getFirst();

        assertThatThrownBy(() -> store.retention(folder).expires(file)).isInstanceOf(UnknownExpiryException.class);
    }

    @Test
    @Override
    protected void backslashIsNoSeparator() throws IOException {
        write("back\\slash", "x");

        assertThat(names(PathRange.ALL))
                .as("SeaweedFS itself renames it on writing")
                .containsExactly("back/slash");
    }
}
