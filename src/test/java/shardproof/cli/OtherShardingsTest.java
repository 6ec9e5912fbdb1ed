package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import tools.jackson.databind.JsonNode;

/** Tables that have no shard column: in one database, or in several under {@code rule: origin}. */
class OtherShardingsTest {
    private static final String ORIGIN = "shards: {count: 2, column: db, rule: origin}";

    private SqlSite site;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        site = new SqlSite(root.toRealPath());
    }

    @Test
    void oneDatabaseGoesFromADraftToAnAuditedErasure() throws Exception {
        String rows = "SELECT 'k' || n AS id, 'text ' || n AS body FROM range(%d, %d) t(n)";
        site.write("src/a.parquet", rows.formatted(0, 30));
        site.write("arc/a.parquet", rows.formatted(0, 30));
        site.init().expect(0);
        assertThat(site.job()).content().doesNotContain("shards");
        Result.run("plan", site.job()).expect(0);

        assertThat(release("0").has("shards")).isFalse();
        deleteSource();
        site.write("src/late.parquet", rows.formatted(30, 32));
        site.write("arc/late.parquet", rows.formatted(30, 32));
        release("0");
        deleteSource();

        Path match = Files.writeString(site.root().resolve("match.csv"), "id\nk31\n");
        assertThat(site.run("erase", site.job(), "--gone", "--match", match, "--reason", "lost")
                        .expect(2)
                        .err())
                .contains("tenants");
        site.run("erase", site.job(), "--match", match, "--reason", "asked").expect(0);
        site.write("arc/late.parquet", rows.formatted(30, 31));
        site.run("audit", site.job()).expect(0);
        auditBundle(0);

        Files.writeString(site.job(), Files.readString(site.job()) + "shards: {count: 1, column: id, rule: crc32}\n");
        site.run("verify", site.job()).expect(2);
    }

    @Test
    void anAuditOfOneDatabaseKeepsNoCopyOfItsManyKeys() throws Exception {
        String rows = "SELECT md5(n::VARCHAR) AS id, 'text' AS body FROM range(%d) t(n)";
        site.write("src/a.parquet", rows.formatted(60_000));
        site.write("arc/a.parquet", rows.formatted(60_000));
        site.init().expect(0);
        release("0");
        site.run("audit", site.job()).expect(0);

        auditBundle(0);
        assertThat(Files.size(site.root().resolve("bundle-0"))).isLessThan(60_000 * 16);
        site.write("arc/a.parquet", rows.formatted(59_999));
        site.run("audit", site.job()).expect(1);
    }

    @Test
    void aChildTableGoesFromADraftToAnAuditedErasure() throws Exception {
        writeBoth("a", 0, 0, 30);
        writeBoth("a", 1, 0, 30);
        site.init().expect(0);
        assertThat(site.job()).content().contains("rule: origin", "key: [db, id]", "db={db}");
        Result.run("plan", site.job()).expect(0);

        assertThat(release("0-1").at("/shards/rule").asString()).isEqualTo("origin");
        deleteSource();
        writeBoth("late", 1, 30, 32);
        release("1");
        deleteSource();

        Path match = Files.writeString(site.root().resolve("match.csv"), "db,id\n1,31\n");
        site.run("erase", site.job(), "--match", match, "--reason", "asked").expect(0);
        site.write("arc/db=1/late.parquet", comments(1, 30, 31));
        site.run("audit", site.job()).expect(0);
        auditBundle(0);

        site.write("arc/db=0/a.parquet", comments(1, 0, 30));
        auditBundle(1);
        Files.writeString(site.job(), Files.readString(site.job()).replace("rule: origin", "rule: modulo"));
        site.run("verify", site.job()).expect(2);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 0", "1, 0, 1"})
    void anArchiveThatIsTakenAsASourceMustKeepItsOrigins(int first, int second, int exitCode) throws Exception {
        for (int shard = 0; shard < 2; shard++) {
            site.write("src/shard=%d/a.parquet".formatted(shard), comments(shard, 0, 3));
            site.write("old/%d/a.parquet".formatted(shard), comments(shard, 0, 3));
            site.write("arc/db=%d/a.parquet".formatted(shard), comments(shard == 0 ? first : second, 0, 3));
        }
        describe("int", ORIGIN);
        String job = Files.readString(site.job());
        Files.writeString(site.job(), job.replace("arc/db={db}/", "old/{db}/"));
        release("0-1");
        deleteSource();

        Path moving = Files.writeString(
                site.root().resolve("moving.yaml"),
                job.replace("name: comments", "name: moving")
                        .replace(
                                "path: 'src/shard={shard}/'",
                                "shards: {0: {path: old/%d/}, 1: {path: old/%d/}}".formatted(first, second)));
        site.run("verify", moving).expect(0);

        Result released = site.run("verify", moving, "--release", "--shards", "0-1");
        assertThat(released.expect(exitCode).err().contains("last copy of the column db"))
                .isEqualTo(exitCode != 0);
    }

    @Test
    void aLossInOneShardStopsNoOtherShardsRelease() throws Exception {
        writeBoth("a", 0, 0, 3);
        writeBoth("a", 1, 0, 3);
        describe("int", ORIGIN);
        release("1");
        site.write("arc/db=1/a.parquet", comments(1, 0, 2));

        assertThat(release("0").at("/shards/rule").asString()).isEqualTo("origin");
    }

    @Test
    void rowsUnderAnotherOriginAreFound() throws Exception {
        for (int shard = 0; shard < 2; shard++) {
            site.write("src/shard=%d/a.parquet".formatted(shard), comments(shard, 0, 3));
            site.write("arc/db=%d/a.parquet".formatted(1 - shard), comments(shard, 0, 3));
        }
        describe("int", ORIGIN);

        assertThat(site.verify().at("/totals/altered").asInt()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"0, VERIFIED", "1, MISMATCH", "2, unmapped-value"})
    void aSourceThatHasTheColumnIsRead(int stored, String outcome) throws Exception {
        writeBoth("a", 0, 0, 3);
        writeBoth("a", 1, 0, 3);
        site.write("src/shard=0/a.parquet", "SELECT %d AS db, * FROM (%s)".formatted(stored, comments(0, 0, 3)));
        describe("int", ORIGIN);

        assertThat(site.outcome()).isEqualTo(outcome);
    }

    @Test
    void anArchiveRowOfNoShardVoidsEveryVerdictOnceTheCountShrinks() throws Exception {
        writeBoth("a", 0, 0, 3);
        writeBoth("a", 1, 0, 3);
        describe("int", ORIGIN);
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        describe("int", ORIGIN.replace("count: 2", "count: 1"));
        assertThat(site.outcome()).isEqualTo("unmapped-value");
    }

    @Test
    void theOriginCannotBeTheRange() throws IOException {
        describe("int", ORIGIN + "\nrange: {column: db, before: 1}");
        assertThat(site.run("verify", site.job()).expect(2).err()).contains("origin");
    }

    @Test
    void aStringHoldsTheShardsNameAndFollowsItsEdits() throws Exception {
        for (String name : new String[] {"east", "west"}) {
            site.write("src/shard=%s/a.parquet".formatted(name), comments(name.charAt(0), 0, 3));
            site.write("arc/db=%s/a.parquet".formatted(name), comments(name.charAt(0), 0, 3));
        }
        describe("string", ORIGIN);
        assertThat(site.run("verify", site.job()).expect(2).err()).contains("names");

        for (String names : new String[] {"east, west", "west, east"}) {
            describe("string", ORIGIN.replace("}", ", names: [" + names + "]}"));
            site.run("verify", site.job()).expect(0);
        }
        describe("string", ORIGIN.replace("}", ", names: [west, north]}"));
        assertThat(site.outcome()).isEqualTo("unmapped-value");
    }

    private static String comments(int shard, int from, int before) {
        return "SELECT n AS id, 'comment ' || n || ' of %d' AS body FROM range(%d, %d) t(n)"
                .formatted(shard, from, before);
    }

    private void writeBoth(String file, int shard, int from, int before) throws IOException, SQLException {
        site.write("src/shard=%d/%s.parquet".formatted(shard, file), comments(shard, from, before));
        site.write("arc/db=%d/%s.parquet".formatted(shard, file), comments(shard, from, before));
    }

    private void describe(String type, String shards) throws IOException {
        Files.writeString(site.job(), """
                name: comments
                columns: {db: %s, id: int, body: string}
                key: [db, id]
                %s
                source: {path: 'src/shard={shard}/'}
                archive: {path: 'arc/db={db}/'}
                """.formatted(type, shards));
    }

    /** Returns the terms of the first shard's certificate. */
    private JsonNode release(String shards) throws Exception {
        Path evidence = site.root().resolve("evidence");
        site.run("verify", site.job(), "--release", "--shards", shards, "--out", evidence)
                .expect(0);
        return Certificate.parse(Envelope.claimed(
                        Files.readString(evidence.resolve("shard-" + shards.charAt(0) + ".certificate.json"))))
                .terms();
    }

    private void deleteSource() throws IOException {
        MoreFiles.deleteDirectoryContents(site.root().resolve("src"), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private void auditBundle(int exitCode) throws IOException {
        Path passphrase =
                Files.writeString(site.root().resolve("passphrase"), "seven words that nobody would ever guess");
        Path bundle = site.root().resolve("bundle-" + exitCode);
        site.run("bundle", site.job(), "--out", bundle, "--passphrase-file", passphrase)
                .expect(0);
        Result.run("audit", "--bundle", bundle, "--passphrase-file", passphrase).expect(exitCode);
    }
}
