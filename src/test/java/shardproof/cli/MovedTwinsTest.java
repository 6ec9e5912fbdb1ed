package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Under {@code unique: false}, a certified row keeps its copy to itself when the job gives its tenant another shard. */
@Tag("slow")
class MovedTwinsTest {
    @TempDir
    private Path root;

    private SqlSite site;

    @BeforeEach
    void certifyTheTenantInShardZero() throws Exception {
        site = new SqlSite(root);
        write("src/0/first", 7);
        write("src/1/first", 2);
        write("arc/first", 7);
        write("arc/second", 2);
        describe("7,0\n2,1\n", 1, 1);
        site.run("verify", site.job()).expect(0);
        site.run("certificate", site.job(), "--shard", 0).expect(0);
        Files.delete(root.resolve("src/0/first.parquet"));
    }

    @Test
    void aTwinInItsNewShardIsRefusedUntilTheCertificateIsWithdrawn() throws Exception {
        write("src/1/late", 7);
        describe("7,1\n2,1\n1,0\n", 0, 2);

        assertThat(verifyShardOne().path("code").asString()).isEqualTo("unaccounted");

        site.run("withdraw", site.job(), "--shards", 0, "--reason", "not used").expect(0);
        assertThat(verifyShardOne().path("verdict").asString()).isEqualTo("VERIFIED");
    }

    @Test
    void aMapThatOnlyGrowsStopsNoShard() throws Exception {
        write("src/1/late", 8);
        write("arc/late", 8);
        describe("7,0\n2,1\n8,1\n", 0, 2);

        site.run("verify", site.job(), "--shard", 1, "--release").expect(0);
    }

    @Test
    void norDoesItOnceTheMapOfAReleaseIsLost() throws Exception {
        write("src/0/first", 7);
        site.run("withdraw", site.job(), "--shards", 0, "--reason", "not used").expect(0);
        site.run("verify", site.job(), "--shard", 0, "--release").expect(0);
        describe("7,0\n2,1\n8,1\n", 1, 1);
        site.run("verify", site.job()).expect(0);
        MoreFiles.deleteRecursively(root.resolve("state/work"), RecursiveDeleteOption.ALLOW_INSECURE);
        write("src/1/late", 8);
        write("arc/late", 8);
        describe("7,0\n2,1\n8,1\n", 1, 2);
        site.run("verify", site.job());

        site.run("verify", site.job(), "--shard", 1, "--release").expect(0);
    }

    private JsonNode verifyShardOne() {
        return site.run("verify", site.job(), "--shard", 1, "--json")
                .json()
                .path("shards")
                .valueStream()
                .filter(shard -> shard.path("shard").asInt() == 1)
                .findFirst()
                .orElseThrow();
    }

    private void write(String file, int id) throws Exception {
        site.write(file + ".parquet", "SELECT " + id + " AS id");
    }

    private void describe(String map, int first, int second) throws IOException {
        Files.writeString(root.resolve("map.csv"), "value,shard\n" + map);
        Files.writeString(root.resolve("counts.csv"), "shard,rows\n0,%d\n1,%d\n".formatted(first, second));
        Files.writeString(site.job(), """
                name: j
                columns: {id: int}
                key: [id]
                unique: false
                shards: {count: 2, column: id, rule: map, map: map.csv}
                source: {path: 'src/{shard}/', rows: counts.csv}
                archive: {path: arc/}
                """);
    }
}
