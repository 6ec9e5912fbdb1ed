package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Role;
import shardproof.cli.Result;
import shardproof.cluster.access.Authority;
import shardproof.cluster.access.Credential;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;

/** The page over a cluster of real processes. Each test has a job and a table of its own, in two shards. */
@Tag("slow")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StatusPageOnClusterTest {
    private static Path root;
    private static TestCluster cluster;
    private static Browser browser;

    private String name;
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path temporary) throws Exception {
        root = temporary.toRealPath();
        cluster = TestCluster.start(root.resolve("cluster"), Map.of(), "--controls=1", "--workers=1");
        browser = new Browser(root.resolve("profile"), cluster.credential(Role.READER));
    }

    @AfterAll
    static void stop() throws Exception {
        try (TestCluster _ = cluster;
                Browser _ = browser) {
            // Both are closed.
        }
    }

    @BeforeEach
    void writeASoundTable(TestInfo test) throws IOException {
        name = test.getTestMethod().orElseThrow().getName();
        folder = root.resolve(name);
        for (int shard = 0; shard < 2; shard++) {
            write("source/shard=" + shard + "/a.parquet", shard, 1, 2);
            write("archive/space=" + shard + "/a.parquet", shard, 1, 2);
        }
        define("", "");
        browser.newTab(1440, 1000);
    }

    @Test
    void onlyFilesThatReleasePrintsAreCountedAsLeft() throws Exception {
        define("", "range: {column: " + name + ", before: 10}");
        write("source/shard=0/mixed.parquet", 0, 3, 11);
        write("source/shard=0/outside.parquet", 0, 12);
        write("archive/space=0/b.parquet", 0, 3);
        run("verify", "--shard=0", "--release").expect(0);
        visit(0);
        browser.awaitText("#shard", "Released files not yet deleted\n1");
        assertThat(run("status", "--shard=0").out()).contains("remained at the last listing: 1.");

        // The job of the next range may release this one.
        Files.delete(folder.resolve("source/shard=0/outside.parquet"));
        run("verify").expect(0);
        browser.awaitText("#shard", "Source files\n2");
        assertThat(browser.find("#shard").getText()).contains("Released files not yet deleted\n1");

        Files.delete(folder.resolve("source/shard=0/a.parquet"));
        run("verify").expect(0);
        browser.awaitText("#shard", "Released files not yet deleted\n0");
    }

    @Test
    void aMisplacedRowWithoutAnEqualCopySaysToKeepIt() throws Exception {
        write("source/shard=0/stray.parquet", 1, 1, 7);
        run("verify").expect(1);
        visit(0);
        browser.awaitText("#shard", "Offending keys");
        assertThat(browser.find("#shard").getText()).contains("have no equal copy in the archive. Keep them.");
        assertThat(browser.count("#shard td .alarm")).isOne();
        assertThat(browser.find("#shard td:has(.alarm)").getText()).contains("\"7\"", "keep this row");
        assertThat(browser.find("#shard").getText()).contains("the archive has an equal copy");
    }

    @Test
    void theOneMismatchAmongManyShardsIsFoundAndReadOnAPhone() throws Exception {
        write("source/shard=7321/a.parquet", 7321, 1, 2, 3);
        write("archive/space=7321/a.parquet", 7321, 1);
        define("", "offenderCap: 1");
        Path job = folder.resolve("job.yaml");
        Files.writeString(
                job,
                Files.readString(job)
                        .replace("count: 2", "count: 10000")
                        .replace("[space, " + name + "]", "[" + name + ", space]"));
        run("verify", "--shards=0,1,7321").expect(1);
        browser.newTab(390, 800);
        browser.driver.get(cluster.leader().url() + "/#job=" + name);
        browser.logIn(token(cluster.credential(Role.READER)));

        browser.awaitText("#grid-position", "of 10,000");
        assertThat(browser.count("#legend a")).isOne();
        assertThat(browser.isInView("#legend a")).isTrue();
        browser.keepPicture("many-shards");
        browser.find("#legend a").click();
        browser.awaitText("#shard h2", "Shard 7321");
        browser.awaitText("#grid-position", "Shards 72");
        assertThat(browser.find("#shard td code").getText())
                .startsWith(name + "=")
                .endsWith("space=\"7321\"");
        assertThat(browser.find("#shard").getText()).contains("offenders JOB --all");
        assertThat(browser.find("#history td:last-child").getRect().width).isGreaterThan(280);
        browser.keepPicture("one-mismatch");
    }

    @Test
    void aVoidedMismatchOffersNoKeysToRepairBy() throws Exception {
        run("verify").expect(0);
        write("source/shard=0/a.parquet", 0, 1);
        run("verify").expect(1);
        visit(0);
        browser.awaitText("#shard", "1 extra");
        assertThat(browser.find("#shard").getText()).contains("keep it");

        write("source/shard=0/late.parquet", 0, 5);
        run("certificate", "--shard=1").expect(0);
        browser.awaitText("#shard", "The voided verdict, which was MISMATCH");
        assertThat(browser.find("#shard").getText())
                .containsSubsequence("keep every row", "Source files\n2", "The voided verdict", "Source rows\n1")
                .doesNotContain("Offending keys", "The input changed");
        assertThat(run("status", "--json").json().at("/shards/0/reason").asString())
                .contains("keep every row");
    }

    @Test
    void theAlarmForLostRowsStaysUntilTheShardVerifies() throws Exception {
        run("verify", "--shard=0", "--release").expect(0);
        Files.delete(folder.resolve("source/shard=0/a.parquet"));
        Files.delete(folder.resolve("archive/space=0/a.parquet"));
        run("audit").expect(1);
        visit(0);
        browser.find("#grid .MISMATCH");
        assertThat(browser.find("#findings .alarm").getText()).contains("shard 0.");

        write("archive/space=1/a.parquet", 1, 2, 1);
        run("certificate", "--shard=0");
        browser.find("#grid .VOID");
        browser.awaitText("#shard h2", "VOID");
        assertThat(browser.count("#findings .alarm, #shard .alarm")).isEqualTo(2);
        assertThat(run("status").out()).contains("may be LOST");

        write("archive/space=0/a.parquet", 0, 1, 2);
        run("audit").expect(0);
        browser.find("#grid .released");
        assertThat(browser.count("#findings .alarm")).isZero();
    }

    @Test
    void aReleasedShardThatTheGateRefusesIsNotShownAsOrdinary() throws Exception {
        define(", live: true", "");
        run("verify", "--shard=0", "--release").expect(0);
        Path wrong = folder.resolve("archive/space=0/" + name + "=9/a.parquet");
        MoreFiles.createParentDirectories(wrong);
        Files.move(folder.resolve("archive/space=0/a.parquet"), wrong);
        run("verify", "--shard=0");
        assertThat(run("verify", "--shard=0", "--release").exitCode()).isNotZero();

        visit(0);
        browser.find("#grid .objected.ever-released");
        assertThat(browser.count("#grid .released")).isZero();
        assertThat(browser.find("#findings").getText()).contains(name + "=9");
    }

    @Test
    void aLinkFollowedWhileLoggedOutLeavesNothingOfTheLastJob() throws Exception {
        run("verify").expect(0);
        Path other = Files.writeString(
                folder.resolve("other.yaml"),
                Files.readString(folder.resolve("job.yaml")).replace("name: " + name, "name: other"));
        cluster.run("verify", other, "--shard=0").expect(0);
        Authority authority = Authority.open(root.resolve("cluster/credentials"));
        visit(authority.issue(Role.READER, "ana", List.of()), 0);

        authority.revoke("ana");
        browser.awaitText("#problem", "Not let in");
        browser.driver.executeScript("location.hash = '#job=other'");
        browser.logIn(token(cluster.credential(Role.READER)));
        browser.find("#status:not([hidden]) #grid .PENDING");

        assertThat(browser.open(1)).contains("PENDING");
        assertThat(browser.driver.getCurrentUrl()).endsWith("#job=other&shard=1");
    }

    /** It comes last, since a restore marks the whole ledger. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aRestoreIsSaidOfTheLedgerAndNotOfEachJob() throws Exception {
        Path other = Files.writeString(
                folder.resolve("other.yaml"),
                Files.readString(folder.resolve("job.yaml")).replace("name: " + name, "name: bundled"));
        Path words = Files.writeString(folder.resolve("passphrase"), "seven tall ledgers");
        Path bundle = folder.resolve("bundle.zip");
        run("verify", "--shard=1").expect(0);
        cluster.run("verify", other, "--shard=0", "--release").expect(0);
        cluster.run("bundle", other, "--out", bundle, "--passphrase-file", words)
                .expect(0);
        visit(1);
        assertThat(browser.find("#notes").getText()).doesNotContain("restored");

        cluster.run("restore", "--bundle", bundle, "--passphrase-file", words).expect(0);
        browser.awaitText("#notes", "This cluster's ledger has been restored");
    }

    /** The second column is named after the job, so that no job takes another's table for its own. */
    private void define(String archiveSettings, String more) throws IOException {
        Files.writeString(folder.resolve("job.yaml"), """
                name: %1$s
                columns: {space: int, %1$s: int}
                key: [space, %1$s]
                shards: {count: 2, column: space, rule: modulo}
                source: {path: 'source/shard={shard}/'}
                archive: {path: 'archive/space={space}/'%2$s}
                %3$s
                """.formatted(name, archiveSettings, more));
    }

    private void write(String path, long space, long... ids) throws IOException {
        MoreFiles.createParentDirectories(folder.resolve(path));
        Files.write(
                folder.resolve(path),
                new TestFile(
                                TestColumn.longs(
                                        "space",
                                        Collections.nCopies(ids.length, space).toArray()),
                                TestColumn.longs(
                                        name, Arrays.stream(ids).boxed().toArray()))
                        .bytes());
    }

    private Result run(String command, Object... options) throws Exception {
        Object[] arguments = new Object[options.length + 2];
        arguments[0] = command;
        arguments[1] = folder.resolve("job.yaml");
        System.arraycopy(options, 0, arguments, 2, options.length);
        return cluster.run(arguments);
    }

    private void visit(int shard) throws Exception {
        visit(cluster.credential(Role.READER), shard);
    }

    private void visit(Credential reader, int shard) throws Exception {
        browser.driver.get(cluster.leader().url() + "/#job=" + name + "&shard=" + shard);
        browser.logIn(token(reader));
        browser.awaitText("#shard h2", "Shard " + shard);
    }

    private static String token(Credential credential) throws IOException {
        return Files.readString(credential.folder().resolve("token")).strip();
    }
}
