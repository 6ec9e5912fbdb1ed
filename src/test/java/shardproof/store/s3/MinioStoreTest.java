package shardproof.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.store.PathRange;
import shardproof.store.S3Server;

@Tag("slow")
@Tag("tools")
class MinioStoreTest extends S3Contract {
    @Override
    S3Server startServer() throws IOException {
        return S3Server.minio();
    }

    @Test
    @KnownBug("MinIO shows no client the key a/b while an object a exists")
    void listsAFolderThatHasAnObjectsName() throws IOException {
        write("a/b", "x");
        write("a", "x");

        assertThat(names(PathRange.ALL)).containsExactly("a", "a/b");
    }
}
