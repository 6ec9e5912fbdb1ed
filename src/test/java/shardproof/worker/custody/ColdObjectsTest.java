package shardproof.worker.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.store.server.Bucket;
import shardproof.store.server.LoopbackS3;
import shardproof.store.server.ServedObject;

class ColdObjectsTest {
    @Test
    void aColdObjectIsFoundBehindManyOthers(@TempDir Path folder) throws IOException {
        Job job =
                JobFile.load(Files.writeString(folder.resolve("job.yaml"), """
                name: j
                columns: {id: int}
                key: id
                shards: {count: 1, column: id, rule: modulo}
                source: {path: 's3://bucket/export/{shard}'}
                archive: {path: s3://bucket/archive}
                """)).job();
        Bucket bucket = new Bucket();
        ServedObject warm = ServedObject.of(new byte[1]);
        for (int name = 0; name < 20_100; name++) {
            bucket.objects().put("archive/" + name, warm);
        }
        try (LoopbackS3 server = new LoopbackS3(ServerSocketFactory.getDefault(), 1, bucket);
                Store store = Stores.open(server.environment("http://127.0.0.1"))) {
            assertThat(ColdObjects.find(store, job)).isNull();

            bucket.objects().put("archive/z", warm.withHeader("x-amz-storage-class", "GLACIER"));

            assertThat(ColdObjects.find(store, job)).contains("s3://bucket/archive/z", "GLACIER");

            bucket.objects().put("archive/z", warm.withHeader("x-amz-storage-class", "INTELLIGENT_TIERING"));
            assertThat(ColdObjects.find(store, job)).isNull();

            server.handle(request -> request.key().equals("archive/z")
                    ? LoopbackS3.Answer.error(403, "InvalidObjectState")
                    : bucket.answer(request));
            assertThat(ColdObjects.find(store, job)).contains("s3://bucket/archive/z", "INTELLIGENT_TIERING");
        }
    }
}
