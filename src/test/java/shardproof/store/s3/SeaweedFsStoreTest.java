package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.store.PathRange;
import shardproof.store.S3Server;

@Tag("slow")
@Tag("tools")
class SeaweedFsStoreTest extends S3Contract {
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

    @Test
    void aFileThatWasWrittenUnderADisabledRuleStillExpires() throws IOException {
        assertThat(expiryAfterChanging("Enabled", "Disabled")).isNotNull();
    }

    @Test
    @KnownBug("SeaweedFS keeps the lifetime of a replaced rule on its files, and no request shows it")
    void aFileThatWasWrittenUnderAReplacedRuleStillExpires() throws IOException {
        assertThat(expiryAfterChanging("old/", "other/")).isNotNull();
    }

    private @Nullable Instant expiryAfterChanging(String before, String after) throws IOException {
        String rule = """
                <LifecycleConfiguration><Rule><ID>tidy</ID><Status>Enabled</Status><Filter><Prefix>old/</Prefix></Filter>
                <Expiration><Days>10</Days></Expiration></Rule></LifecycleConfiguration>""";
        try (BucketAdmin admin = new BucketAdmin(server)) {
            folder = admin.create();
            admin.configure(folder, "lifecycle", rule);
            write("old/x", "x");
            admin.configure(folder, "lifecycle", rule.replace(before, after));
        }
        return store.retention(folder).expires(list(PathRange.ALL).getFirst());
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
