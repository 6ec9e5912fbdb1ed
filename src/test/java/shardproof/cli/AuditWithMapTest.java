package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Audits and bundles of a released shard 0, whose job file's map is not the one in the work store. */
class AuditWithMapTest {
    private SqlSite site;
    private Path bundle;
    private Path passphrase;

    @BeforeEach
    void write(@TempDir Path temporary) throws IOException, SQLException {
        site = new SqlSite(temporary.toRealPath());
        bundle = site.root().resolve("b.zip");
        passphrase = Files.writeString(site.root().resolve("words"), "seven tall ledgers\n");
        add(0, 0);
        add(1, 1);
    }

    @Test
    void anotherRuleIsRefused() throws IOException {
        describe("rule: modulo");
        release();
        map("0,1 1,0");
        assertThat(site.run("audit", site.job()).expect(2).err()).contains("shard rule");
        map("0,0 1,1");
        audit(0);
    }

    @Test
    void anotherMapIsRefused() throws IOException {
        map("0,0 1,1");
        release();
        map("0,1 1,0");
        assertThat(site.run("audit", site.job()).expect(2).err()).contains("shard rule");
    }

    @Test
    void aGrownMapPlacesItsNewValue() throws IOException, SQLException {
        map("0,0 1,1");
        release();
        add(7, 1);
        audit(3);
        map("0,0 1,1 7,1");
        audit(0);
        site.write("arc/0.parquet", "SELECT 0 AS id, 'other' AS v");
        audit(1);
    }

    @Test
    void anOlderMapIsAnsweredByTheKeptJob() throws IOException, SQLException {
        add(7, 1);
        map("0,0 1,1 7,1");
        release();
        map("0,0 1,1");
        audit(0);
        site.write("arc/0.parquet", "SELECT 0 AS id, 'other' AS v");
        audit(1);
        map("0,0 1,1 7,1");
        JsonNode status = site.run("status", site.job(), "--json").json();
        assertThat(status.at("/shards/0/verdict").asString()).isEqualTo("MISMATCH");
    }

    @Test
    void theJobFilesMapStandsInForALostOne() throws IOException {
        map("0,0 1,1");
        release();
        wipe();
        assertThat(bundle().err()).doesNotContain("shard map");
        Result.run("audit", "--bundle", bundle, "--passphrase-file", passphrase).expect(0);
        audit(0);
    }

    @Test
    void theDigestsAreBundledEvenWithoutTheMap() throws IOException {
        map("0,0 1,1");
        release();
        wipe();
        map("0,0 1,1 7,1");
        assertThat(bundle().err()).contains("lacks the shard map");
        map("0,0 1,1");
        Result.run("audit", site.job(), "--bundle", bundle, "--passphrase-file", passphrase)
                .expect(0);
    }

    private void add(int id, int shard) throws IOException, SQLException {
        String row = "SELECT " + id + " AS id, 'text' AS v";
        site.write("src/shard=" + shard + "/" + id + ".parquet", row);
        site.write("arc/" + id + ".parquet", row);
    }

    private void map(String entries) throws IOException {
        Files.writeString(site.root().resolve("map.csv"), "value,shard\n" + entries.replace(' ', '\n') + "\n");
        describe("rule: map, map: map.csv");
    }

    private void describe(String rule) throws IOException {
        site.describe("v: string");
        Files.writeString(
                site.job(),
                Files.readString(site.job()).replace("count: 1", "count: 2").replace("rule: modulo", rule));
    }

    private void release() throws IOException {
        site.run("verify", site.job()).expect(0);
        Path certificate = Files.writeString(
                site.root().resolve("certificate"),
                site.run("certificate", site.job(), "--shard", 0).expect(0).out());
        Files.delete(Path.of(
                site.run("release", certificate, "--shard", 0).expect(0).out().strip()));
    }

    private void wipe() throws IOException {
        MoreFiles.deleteRecursively(site.root().resolve("state/work"));
    }

    private Result bundle() {
        return site.run("bundle", site.job(), "--out", bundle, "--passphrase-file", passphrase)
                .expect(0);
    }

    private void audit(int exitCode) {
        site.run("audit", site.job(), "--shard", 0).expect(exitCode);
    }
}
