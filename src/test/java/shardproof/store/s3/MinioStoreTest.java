package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.store.PathRange;
import shardproof.store.S3Server;
import shardproof.store.StoredFile;

@Tag("slow")
@Tag("tools")
class MinioStoreTest extends S3Contract {
    @Override
    S3Server startServer() throws IOException {
        return S3Server.minio();
    }

    @Test
    void aLifecycleRuleShowsInTheFilesThatItCovers() throws IOException {
        try (BucketAdmin admin = new BucketAdmin(server)) {
            folder = admin.create();
            writeAll(List.of("kept/x", "old/x"));
            List<StoredFile> files = list(PathRange.ALL);
            assertThat(store.retention(folder).expires(files.getLast())).isNull();

            admin.configure(folder, "lifecycle", """
                    <LifecycleConfiguration><Rule><ID>tidy</ID><Status>Enabled</Status>
                    <Filter><Prefix>old/</Prefix></Filter><Expiration><Days>10</Days></Expiration>
                    </Rule></LifecycleConfiguration>""");

            Instant written = S3Version.timeOf(files.getLast());
            assertThat(store.retention(folder).expires(files.getFirst())).isNull();
            assertThat(store.retention(folder).expires(files.getLast()))
                    .isBetween(written.plus(Duration.ofDays(10)), written.plus(Duration.ofDays(11)));
        }
    }

    @Test
    @KnownBug(
            "MinIO hides the folder t.parquet/ behind a file t.parquet, and without a _SUCCESS in it nothing shows that")
    void listsOrNamesAFolderThatHasADataFilesName() throws IOException {
        write("t.parquet/x", "x");
        write("t.parquet", "x");

        assertThat(isListedOrNamed("t.parquet/x")).isTrue();
    }
}
