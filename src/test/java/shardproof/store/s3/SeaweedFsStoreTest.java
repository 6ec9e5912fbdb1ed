package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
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
    @KnownBug("SeaweedFS lists no folder that is named like its own")
    void listsFoldersOfAnyName() throws IOException {
        List<String> written = List.of("a.versions/x", "b/.uploads/x");
        writeAll(written);

        assertThat(names(PathRange.ALL)).isEqualTo(written);
    }

    @Test
    @KnownBug("SeaweedFS keeps the lifetime of a disabled rule on its files, and no request shows it")
    void aFileThatWasWrittenUnderARuleStillExpires() throws IOException {
        String rule = """
                <LifecycleConfiguration><Rule><ID>tidy</ID><Status>%s</Status><Filter><Prefix>old/</Prefix></Filter>
                <Expiration><Days>10</Days></Expiration></Rule></LifecycleConfiguration>""";
        try (BucketAdmin admin = new BucketAdmin(server)) {
            folder = admin.create();
            admin.configure(folder, "lifecycle", rule.formatted("Enabled"));
            write("old/x", "x");
            admin.configure(folder, "lifecycle", rule.formatted("Disabled"));
        }

        assertThat(store.retention(folder).expires(list(PathRange.ALL).getFirst()))
                .isNotNull();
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
