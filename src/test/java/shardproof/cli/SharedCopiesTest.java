package shardproof.cli;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.KnownBug;
import shardproof.control.ShownRisks;
import tools.jackson.databind.JsonNode;

/** Two jobs never count on one archived copy of equal rows. Each file has one row. */
@Tag("slow")
class SharedCopiesTest {
    private static final String REPEATING = "unique: false";

    @TempDir
    private Path root;

    private SqlSite site;

    @BeforeEach
    void archiveOneRow() throws Exception {
        site = new SqlSite(root);
        write("arc/first", 1);
        write("j/first", 1);
        write("k/twin", 1);
    }

    @ParameterizedTest
    @CsvSource({"certificate, false, false", "check, false, true", "certificate, true, false"})
    void aCertificateBindsOtherJobsUntilItIsWithdrawn(String gate, boolean firstUnique, boolean secondUnique)
            throws Exception {
        Path first = job("j", "j", "arc", "unique: " + firstUnique);
        site.run("verify", first).expect(0);
        site.run("certificate", first, "--shards", 0, "--out", root.resolve("out"))
                .expect(0);
        if (gate.equals("check")) {
            site.run("withdraw", first, "--shards", 0, "--reason", "a trial").expect(0);
            site.run("check", root.resolve("out"), "--shards", 0).expect(0);
        }
        Path second = job("k", "k", "arc", "unique: " + secondUnique);

        assertRefused(second);

        site.run("withdraw", first, "--shards", 0, "--reason", "a trial").expect(0);
        release(second);
    }

    @Test
    void theGateStopsAVerdictThatCameBeforeTheOtherJobsRelease() throws Exception {
        Path second = job("k", "k", "arc", REPEATING);
        site.run("verify", second).expect(0);
        Path first = job("j", "j", "arc", REPEATING);
        release(first);

        assertStopped(second);

        site.run("retire", first, "--shards", 0, "--reason", "not needed").expect(0);
        release(second);
    }

    @Test
    void jobsWhoseRangesFollowEachOtherTakeLateRowsAndOneAcrossThemDoesNot() throws Exception {
        release(job("j", "j", "arc", range(0, 5)));
        write("arc/second", 7);
        write("k/twin", 7);
        release(job("k", "k", "arc", range(5, 9)));
        write("arc/late", 1);
        write("j/late", 1);
        release(job("j", "j", "arc", range(0, 5)));

        write("k/twin", 7);

        assertRefused(job("across", "k", "arc", range(3, 9)));
    }

    @Test
    void aTrialOfTheSameFilesStopsNeitherTheReleaseNorItsTopUp() throws Exception {
        Path trial = job("trial", "j", "arc", REPEATING);
        site.run("verify", trial).expect(0);
        site.run("certificate", trial, "--shard", 0).expect(0);
        release(job("j", "j", "arc", REPEATING));
        write("arc/late", 1);
        write("j/late", 1);
        release(job("j", "j", "arc", REPEATING));

        write("j/twins", 1);

        assertRefused(trial);
    }

    @Test
    void aForgottenTrialBindsNothing() throws Exception {
        Path trial = job("j", "j", "arc", REPEATING);
        site.run("verify", trial).expect(0);
        site.run("certificate", trial, "--shard", 0).expect(0);

        site.run("forget", trial).expect(0);

        release(job("k", "k", "arc", REPEATING));
    }

    @Test
    void aRestoredJobMayHaveLostARelease() throws Exception {
        Path first = job("j", "j", "arc", REPEATING);
        site.run("verify", first).expect(0);
        site.run("certificate", first, "--shard", 0).expect(0);
        String secret = "--passphrase-file=" + Files.writeString(root.resolve("secret"), "a passphrase that is long");
        site.run("bundle", first, "--out", root.resolve("bundle"), secret).expect(0);
        release(first);
        Files.move(root.resolve("state"), root.resolve("lost"));

        site.run("restore", "--bundle", root.resolve("bundle"), secret).expect(0);
        JsonNode owed = site.run("status", first, "--json").json().at("/shards/0/obligations");
        String certificate = owed.valueStream()
                .filter(each -> each.path("kind").asString().equals("certificate"))
                .findFirst()
                .orElseThrow()
                .path("id")
                .asString();
        site.run("withdraw", "--id", certificate, "--reason", "not used").expect(0);

        assertRefused(job("k", "k", "arc", REPEATING));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAMigrationEitherJobTakesLateRowsAndTheOtherNotTheirTwins(boolean byTheMigration) throws Exception {
        release(job("j", "j", "arc", REPEATING));
        write("new/first", 1);
        Path migration = job("m", "arc", "new", REPEATING);
        release(migration);
        Path original = job("j", "j", "new", REPEATING);
        write("new/late", 2);
        write(byTheMigration ? "arc/late" : "j/late", 2);
        release(byTheMigration ? migration : original);

        write(byTheMigration ? "j/twin" : "arc/twin", 2);

        assertRefused(byTheMigration ? original : migration);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherNameForTheArchiveFreesNoTwin(boolean linked) throws Exception {
        release(job("j", "j", "arc", REPEATING));
        Files.move(root.resolve("arc"), root.resolve("new"));
        if (linked) {
            Files.createSymbolicLink(root.resolve("arc"), root.resolve("new"));
        }
        Path second = job("k", "k", "new", REPEATING);
        site.run("verify", second);

        assertStopped(second);

        Object[] release = {"verify", second, "--release", "--shards", 0};
        String refusal = site.run(release).err();
        assertThat(refusal.contains("--risk shared-copy:j:")).isEqualTo(!linked);
        assertThat(site.run(ShownRisks.options(refusal, release)).exitCode() == 0)
                .isEqualTo(!linked);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalRowsPassInTwoArchivesWhichCannotThenBecomeOne(boolean released) throws Exception {
        Path first = job("j", "j", "arc", REPEATING);
        if (released) {
            release(first);
        } else {
            site.run("verify", first).expect(0);
            site.run("certificate", first, "--shard", 0).expect(0);
            Files.delete(root.resolve("j/first.parquet"));
        }
        write("new/first", 1);
        release(job("k", "k", "new", REPEATING));

        Path merged = job("j", "j", "new", REPEATING);

        assertThat(site.run("audit", merged).expect(3).out()).contains("second copy");
        assertRefused(merged, "--moved");
        assertThat(site.run("audit", merged).expect(3).out()).contains("second copy");
    }

    @Test
    void anAcceptedLossMovesNoRowOntoAnotherJobsCopy() throws Exception {
        certifyTwoRowsAndReleaseATwin(REPEATING);
        Path merged = job("j", "j", "new", range(0, 5));

        site.run("verify", merged, "--moved").expect(3);
        site.run("erase", merged, "--gone", "--shards", 0, "--reason", "the second row is lost")
                .expect(0);

        assertThat(site.run("audit", merged).expect(3).out()).contains("second copy");
    }

    @ParameterizedTest
    @CsvSource({"2, false", "0, true"})
    void norDoesAnEditOfTheJob(int from, boolean unique) throws Exception {
        certifyTwoRowsAndReleaseATwin("unique: " + unique);
        write("new/second", 2);
        Path merged = job("j", "j", "new", range(from, 5).replace(REPEATING, "unique: " + unique));

        assertRefused(merged, "--moved");

        assertThat(site.run("audit", merged).expect(3).out()).contains("second copy");
    }

    /** The first archive is then gone, and the second has only the twin. */
    private void certifyTwoRowsAndReleaseATwin(String ofTwin) throws Exception {
        write("j/second", 2);
        write("arc/second", 2);
        Path first = job("j", "j", "arc", range(0, 5));
        Files.writeString(first, Files.readString(first).replace("rows: 1", "rows: 2"));
        site.run("verify", first).expect(0);
        site.run("certificate", first, "--shard", 0).expect(0);
        Files.move(root.resolve("j"), root.resolve("deleted"));
        write("new/first", 1);
        release(job("k", "k", "new", range(0, 2).replace(REPEATING, ofTwin)));
        Files.move(root.resolve("arc"), root.resolve("discarded"));
    }

    @Test
    @KnownBug("after a migration, the late rows of one job stop those of the other")
    void afterAMigrationBothJobsTakeLateRows() throws Exception {
        release(job("j", "j", "arc", REPEATING));
        write("new/first", 1);
        Path migration = job("m", "arc", "new", REPEATING);
        release(migration);
        write("new/late", 2);
        write("arc/late", 2);
        release(migration);
        write("new/later", 3);
        write("j/later", 3);

        assertPasses(job("j", "j", "new", REPEATING));
    }

    @Test
    @KnownBug("a migration knows the old archive only by its name")
    void aMigrationFromAnotherNameOfTheArchiveIsReleasedAgain() throws Exception {
        release(job("j", "j", "arc", REPEATING));
        Files.move(root.resolve("arc"), root.resolve("old"));
        Files.createSymbolicLink(root.resolve("arc"), root.resolve("old"));
        write("new/first", 1);
        Path migration = job("m", "old", "new", REPEATING);
        Result first = site.run("verify", migration, "--release", "--shards", 0);
        checkState(first.exitCode() == 0, "%s", first);

        assertPasses(migration);
    }

    @Test
    @KnownBug("two jobs have the same files only if they cut them into the same shards and pages")
    void aTrialOfTheSameFilesInOtherShardsStopsNoRelease() throws Exception {
        for (int id : List.of(0, 1)) {
            write("cut/%d/rows".formatted(id), id);
        }
        write("arc/second", 0);
        Path trial = job("trial", "cut", "arc", REPEATING);
        Files.writeString(trial, Files.readString(trial).replace("rows: 1", "rows: 2"));
        site.run("verify", trial);
        checkState(site.run("certificate", trial, "--shard", 0).exitCode() == 0);
        Path sharded = job("j", "cut", "arc", REPEATING + "\nshards: {count: 2, column: id, rule: modulo}");
        Files.writeString(root.resolve("counts.csv"), "shard,rows\n0,1\n1,1\n");
        Files.writeString(
                sharded, Files.readString(sharded).replace("cut/, rows: 1", "'cut/{shard}/', rows: counts.csv"));

        assertPasses(sharded);
    }

    @Test
    void jobsWithUniqueKeysShareACopy() throws Exception {
        Path first = job("j", "j", "arc", "");
        release(first);
        write("new/first", 1);
        release(job("k", "k", "new", ""));
        write("m/twin", 1);
        release(job("m", "m", "arc", ""));

        Path merged = job("j", "j", "new", "");

        site.run("verify", merged, "--moved").expect(0);
        site.run("audit", "--all").expect(0);
    }

    private void assertPasses(Path job) {
        Result gate = site.run("verify", job, "--release", "--shards", 0);
        checkState(gate.exitCode() == 0 || (gate.out() + gate.err()).contains("second copy"), "%s", gate);
        gate.expect(0);
    }

    private void assertRefused(Object... arguments) {
        Result result = site.run(Stream.concat(Stream.of("verify", "--json"), Stream.of(arguments))
                .toArray());
        JsonNode shard = result.json().at("/shards/0");
        assertThat(shard.path("code").asString()).as(result::toString).isEqualTo("unaccounted");
        assertThat(shard.path("reason").asString()).contains("second copy");
    }

    private void assertStopped(Path job) {
        Result gate = site.run("verify", job, "--release", "--shards", 0);
        assertThat(gate.exitCode()).as(gate::out).isNotZero();
        assertThat(gate.out() + gate.err()).contains("unaccounted", "second copy");
    }

    private static String range(int from, int before) {
        return REPEATING + "\nrange: {column: id, from: %d, before: %d}".formatted(from, before);
    }

    private void write(String file, int id) throws Exception {
        site.write(file + ".parquet", "SELECT " + id + " AS id");
    }

    private Path job(String name, String source, String archive, String more) throws IOException {
        return Files.writeString(root.resolve(name + ".yaml"), """
                name: %s
                columns: {id: int}
                key: [id]
                source: {path: %s/, rows: 1}
                archive: {path: %s/}
                %s
                """.formatted(name, source, archive, more));
    }

    /** Releases the shard, and deletes its files. */
    private void release(Path job) throws IOException {
        Path out = Files.createTempDirectory(root, "evidence");
        site.run("verify", job, "--release", "--shards", 0, "--out", out).expect(0);
        for (String file :
                Splitter.on('\0').omitEmptyStrings().split(Files.readString(out.resolve("shard-0.files0")))) {
            Files.delete(Path.of(file));
        }
    }
}
