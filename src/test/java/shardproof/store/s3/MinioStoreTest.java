package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.store.S3Server;

@Tag("slow")
@Tag("tools")
class MinioStoreTest extends S3Contract {
    @Override
    S3Server startServer() throws IOException {
        return S3Server.minio();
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
