package shardproof.cli;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.certificate.Envelope;
import shardproof.common.KnownBug;
import shardproof.oracle.DuckDb;
import tools.jackson.databind.JsonNode;

/** Jobs with {@code unique: false}. Each letter stands for a row of the tenant 1, and the key is the tenant alone. */
@Tag("slow")
class RepeatingKeysTest {
    @TempDir
    private Path root;

    private SqlSite site;
    private int compactions;

    @BeforeEach
    void createSite() {
        site = new SqlSite(root);
    }

    @Test
    void eachKeyIsJudgedByHowOftenItsRowsOccur() throws Exception {
        site.write(
                "src/shard=0/a.parquet",
                String.join(
                        " UNION ALL ", rows(1, "aab"), rows(2, "aab"), rows(3, "ab"), rows(4, "aabb"), rows(5, "aab")));
        site.write(
                "arc/a.parquet",
                String.join(
                        " UNION ALL ", rows(1, "aba"), rows(2, "ab"), rows(3, "abb"), rows(4, "ccbb"), rows(5, "bb")));
        describe(15);

        assertThat(site.verify().path("offenders").valueStream().map(RepeatingKeysTest::summary))
                .containsExactly("2 missing 3 2", "3 extra 2 3", "4 altered 4 4", "5 altered 3 2");
        site.run("offenders", site.job(), "--all", "--out", root.resolve("keys"))
                .expect(0);
        try (DuckDb duck = DuckDb.shared()) {
            assertThat(duck.query("SELECT concat_ws(' ', id, _kind, _source_rows, _archive_rows, _columns::TEXT) FROM "
                            + DuckDb.quote(root.resolve("keys/*.parquet")) + " ORDER BY id"))
                    .map(List::getFirst)
                    .containsExactly("2 missing 3 2 []", "3 extra 2 3 []", "4 altered 4 4 [body]", "5 altered 3 2 []");
        }
        assertThat(site.run("offenders", site.job()).out()).contains("source_rows,archive_rows");
    }

    @Test
    void theSettingNeedsCountsIsCertifiedAndStaysOnceReleased() throws Exception {
        archive("first", "aab");
        export("first", "aab");
        edit("unique: false", "");
        assertThat(site.outcome()).isEqualTo("MISMATCH");
        describe(3);
        edit(", rows: 3", "");
        assertThat(site.run("verify", site.job()).expect(2).err()).contains("source.rows");
        edit("src/shard={shard}/'", "src/shard={shard}/', database: 'mysql://u@127.0.0.1:1/d', table: t");
        assertThat(site.run("verify", site.job()).expect(2).err()).contains("MySQL");
        describe(3);

        release();

        assertThat(Envelope.open(
                        Files.readString(root.resolve("evidence/shard-0.certificate.json")),
                        site.run("public-key").out()))
                .contains("\"unique\":false", "certificate:v4", "Every row");
        edit("unique: false", "unique: true");
        assertThat(site.run("verify", site.job()).expect(2).err()).contains("unique");
    }

    @Test
    @Tag("tools")
    void theManualsScriptAcceptsTheEvidence() throws Exception {
        archive("first", "aa");
        export("rows", "aa");
        release();
        site.run("manifest", site.job(), "--out", root.resolve("evidence")).expect(0);
        Files.writeString(root.resolve("public-key.pem"), site.run("public-key").out());

        Manual.run("evidence.md", root, Map.of()).expect(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "aab", "aabc"})
    void eachLateRowNeedsACopyOfItsOwnEveryTime(String late) throws Exception {
        archive("first", "aab");
        export("rows", "aab");
        release();

        for (int round = 0; round < 2; round++) {
            export("rows", late);
            archive("late" + round, late.replaceAll("[ab]", ""));
            assertThat(site.verify().path("reason").asString()).contains("second copy");
            assertThat(site.run("verify", site.job()).exitCode()).isNotZero();

            archive("late" + round, late);
            release();
        }
        site.run("audit", site.job()).expect(0);
        archive("late0", "");
        site.run("audit", site.job()).expect(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"verify", "export again", "certificate", "withdraw"})
    void lateRowsThatAreArchivedTwiceDoNotPassOnTheirOwnEarlierVerdict(String step) throws Exception {
        archive("first", "aab");
        export("rows", "aab");
        release();
        archive("late", "cd");
        export("rows", "cd");
        assertThat(site.outcome()).isEqualTo("VERIFIED");
        if (step.equals("export again")) {
            export("rows", "dc");
        } else if (!step.equals("verify")) {
            site.run("certificate", site.job(), "--shard", 0).expect(0);
        }
        if (step.equals("withdraw")) {
            site.run("withdraw", site.job(), "--shards", 0, "--reason", "unused")
                    .expect(0);
        }

        archive("retry", "cd");
        assertThat(site.outcome()).isNotEqualTo("VERIFIED");

        archive("retry", "");
        release();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWholeExportThatIsArchivedTwiceIsNoTopUpOfItself(boolean releasedBefore) throws Exception {
        if (releasedBefore) {
            archive("first", "a");
            export("first", "a");
            site.run("verify", site.job(), "--release", "--shards", 0).expect(0);
        }
        archive("late", "cd");
        export("late", "cd");
        describe(releasedBefore ? 3 : 2);
        assertThat(site.outcome()).isEqualTo("VERIFIED");
        if (!releasedBefore) {
            site.run("certificate", site.job(), "--shard", 0).expect(0);
        }
        describe(2);

        archive("retry", "cd");
        assertThat(site.outcome()).isEqualTo(releasedBefore ? "row-count" : "MISMATCH");

        archive("retry", "");
        describe(releasedBefore ? 3 : 2);
        release();
    }

    @Test
    void aCertifiedTopUpIsABaseOnceItsFilesAreGoneAndTakesMoreRowsBefore() throws Exception {
        archive("first", "a");
        export("rows", "a");
        release();
        for (String file : List.of("second", "third")) {
            archive(file, "c");
            export(file, "c");
            describe(file.equals("second") ? 1 : 2);
            assertThat(site.outcome()).isEqualTo("VERIFIED");
            site.run("certificate", site.job(), "--shard", 0).expect(0);
        }
        Files.delete(root.resolve("src/shard=0/second.parquet"));
        Files.delete(root.resolve("src/shard=0/third.parquet"));
        export("fourth", "c");
        assertThat(site.outcome()).isEqualTo("unaccounted");

        archive("fourth", "c");

        release();
    }

    @Test
    void aLateRowDoesNotStandInForAReleasedFileThatIsGone() throws Exception {
        archive("first", "ab");
        site.write("src/shard=0/kept.parquet", rows(1, "b"));
        export("gone", "a");
        describe(2);
        site.run("verify", site.job(), "--release", "--shards", 0).expect(0);
        Files.delete(root.resolve("src/shard=0/gone.parquet"));
        export("late", "a");
        describe(2);

        assertThat(site.outcome()).isEqualTo("unaccounted");

        archive("late", "a");
        describe(1);
        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @Test
    void lateRowsBesideAllReleasedFilesPassAsAWhole() throws Exception {
        archive("first", "ab");
        export("first", "ab");
        site.run("verify", site.job(), "--release", "--shards", 0).expect(0);
        export("late", "a");
        describe(3);
        assertThat(site.outcome()).isEqualTo("MISMATCH");

        archive("late", "a");

        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @Test
    void aCertificateCountsAsADeletionUntilItIsWithdrawn() throws Exception {
        archive("first", "ab");
        export("rows", "ab");
        site.run("verify", site.job()).expect(0);
        site.run("certificate", site.job(), "--shard", 0).expect(0);
        archive("first", "ba");
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        export("rows", "ba");
        assertThat(site.outcome()).isEqualTo("unaccounted");

        site.run("withdraw", site.job(), "--shards", 0, "--reason", "exported again")
                .expect(0);
        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"false", "true"})
    void anotherNameForTheJobFreesNoLateRow(String unique) throws Exception {
        archive("first", "a");
        export("rows", "a");
        release();
        export("late", "a");
        edit("name: j", "name: k");
        edit("unique: false", "unique: " + unique);

        assertThat(site.outcome()).isEqualTo("unaccounted");
    }

    @Test
    void droppingTheSettingFreesNoTwinOfACertifiedRow() throws Exception {
        archive("first", "a");
        export("rows", "a");
        site.run("verify", site.job()).expect(0);
        site.run("certificate", site.job(), "--shard", 0).expect(0);
        edit("unique: false", "");
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        export("rows", "a");
        edit("unique: false", "");

        assertThat(site.outcome()).isEqualTo("unaccounted");
    }

    @Test
    void twinsOfATopUpThatABundleLacksDoNotPassOnItsCopies() throws Exception {
        archive("first", "ab");
        export("rows", "ab");
        release();
        Path older = bundle("older");
        archive("late", "c");
        export("rows", "c");
        release();
        Path newer = bundle("newer");
        restoreAfterLoss(older);

        export("rows", "c");
        assertThat(site.outcome()).isEqualTo("unaccounted");

        site.run("restore", "--bundle", newer, secret()).expect(0);
        site.run("withdraw", site.job(), "--shards", 0, "--reason", "no release is lacking")
                .expect(0);
        assertThat(site.verify().path("verdict").asString()).isEqualTo("REFUSED");
        archive("twin", "c");
        release();
        site.run("audit", site.job()).expect(0);
    }

    @Test
    void anErasureKnowsItsRowsByAllTheirValues() throws Exception {
        archive("first", "aab");
        site.write("arc/other.parquet", rows(2, "aa"));
        site.write("src/shard=0/rows.parquet", rows(1, "aab") + " UNION ALL " + rows(2, "aa"));
        describe(5);
        release();
        site.run("erase", site.job(), "--before", "id=2", "--reason", "asked").expect(0);
        site.run("audit", site.job()).expect(0);
        export("rows", "aab");
        assertThat(site.outcome()).isEqualTo("erasure-open");
        Files.delete(root.resolve("src/shard=0/rows.parquet"));
        describe(0);
        archive("first", "a");
        site.run("audit", site.job()).expect(0);
        archive("first", "");
        site.run("audit", site.job()).expect(0);

        archive("late", "cc");
        export("rows", "cc");
        release();

        site.run("audit", site.job()).expect(0);
        archive("first", "a");
        site.run("audit", site.job()).expect(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateTwinOutlastsTheErasureOfAnotherTenantAndACompaction(boolean verifiedBefore) throws Exception {
        site.write("arc/first.parquet", rows(1, "ab") + " UNION ALL " + rows(2, "a") + " UNION ALL " + rows(3, "a"));
        Files.copy(
                root.resolve("arc/first.parquet"),
                Files.createDirectories(root.resolve("src/shard=0")).resolve("rows.parquet"));
        describe(4);
        release();
        archive("late", "a");
        export("rows", "a");
        if (verifiedBefore) {
            assertThat(site.outcome()).isEqualTo("VERIFIED");
            compact(rows(2, "a"), rows(3, "a"));
        }

        for (int tenant : verifiedBefore ? List.of(2, 3) : List.of(2)) {
            Path match = Files.writeString(root.resolve("match.csv"), "id\n" + tenant + "\n");
            site.run("erase", site.job(), "--match", match, "--reason", "asked").expect(0);
            assertThat(site.outcome()).isEqualTo("erasure-open");
            compact(rows(3, tenant == 2 ? "a" : ""));
            site.run("audit", site.job());
        }

        archive("retry", "a");
        assertThat(site.outcome()).isNotEqualTo("VERIFIED");
        archive("retry", "");
        release();
        site.run("audit", site.job()).expect(0);
        assertThat(site.run("status", site.job(), "--json").json().path("erasures"))
                .isEmpty();
    }

    @Test
    @KnownBug("an erasure that selects a late row's key leaves no base, if a compaction has merged that row")
    void aLateTwinOutlastsTheErasureOfAnotherRowOfItsKey() throws Exception {
        archive("first", "ab");
        export("rows", "ab");
        release();
        archive("first", "aab");
        export("rows", "a");
        checkState(site.outcome().equals("VERIFIED"));
        Path match = Files.writeString(root.resolve("match.csv"), "id,body\n1,b\n");
        checkState(site.run("erase", site.job(), "--match", match, "--reason", "asked")
                        .exitCode()
                == 0);
        archive("first", "aa");
        checkState(site.run("audit", site.job()).exitCode() == 0);

        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @Test
    @KnownBug("a key that only locates rows may hold no NULL")
    void aTableWithANullInEveryColumnIsCompared() throws Exception {
        for (String side : List.of("src", "arc")) {
            site.write(side + "/a.parquet", "FROM (VALUES (1, NULL), (NULL, 'a')) AS t(id, body)");
        }
        Files.writeString(site.job(), """
                name: j
                columns: {id: int, body: string}
                key: [id]
                unique: false
                source: {path: src/, rows: 2}
                archive: {path: arc/}
                """);

        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    /** Leaves one file of a new name, with the rows "aab" and these others. */
    private void compact(String... others) throws Exception {
        MoreFiles.deleteDirectoryContents(root.resolve("arc"));
        site.write(
                "arc/merged" + ++compactions + ".parquet",
                rows(1, "aab") + " UNION ALL " + String.join(" UNION ALL ", others));
    }

    @Test
    void aRedactionMayMakeRowsEqual() throws Exception {
        archive("first", "aab");
        export("rows", "aab");
        release();
        site.run("erase", site.job(), "--before", "id=2", "--set", "body=x", "--reason", "asked")
                .expect(0);

        for (String rows : List.of("xab", "xxx")) {
            archive("first", rows);
            site.run("audit", site.job()).expect(0);
        }

        archive("first", "xx");
        site.run("audit", site.job()).expect(1);
    }

    @Test
    void aBundleKeepsTheSettingAndTheReleasedCopies() throws Exception {
        archive("first", "aab");
        export("rows", "aab");
        release();
        Path bundle = bundle("bundle");
        Result.run("audit", "--bundle", bundle, secret()).expect(0);
        restoreAfterLoss(bundle);
        // An archive with just the released rows shows that no later release was lost.
        site.run("audit", site.job()).expect(0);

        export("rows", "aab");
        assertThat(site.outcome()).isEqualTo("unaccounted");
        archive("late", "aab");
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        archive("late", "");
        archive("first", "abb");
        Result.run("audit", "--bundle", bundle, secret()).expect(1);
    }

    private String secret() throws IOException {
        return "--passphrase-file=" + Files.writeString(root.resolve("secret"), "a passphrase that is long enough");
    }

    private Path bundle(String name) throws IOException {
        site.run("bundle", site.job(), "--out", root.resolve(name), secret()).expect(0);
        return root.resolve(name);
    }

    private void restoreAfterLoss(Path bundle) throws IOException {
        Files.move(root.resolve("state"), root.resolve("lost"));
        site.run("restore", "--bundle", bundle, secret()).expect(0);
    }

    private static String summary(JsonNode offender) {
        return List.of("/key/id", "/kind", "/sourceRows", "/archiveRows").stream()
                .map(field -> offender.at(field).asString())
                .collect(Collectors.joining(" "));
    }

    private static String rows(int id, String letters) {
        return "SELECT %d AS id, '%s'[n] AS body, [n > 0] AS tags FROM range(1, %d) AS letters(n)"
                .formatted(id, letters, letters.length() + 1);
    }

    private void archive(String file, String letters) throws Exception {
        site.write("arc/" + file + ".parquet", rows(1, letters));
    }

    private void export(String file, String letters) throws Exception {
        site.write("src/shard=0/" + file + ".parquet", rows(1, letters));
        describe(letters.length());
    }

    private void describe(int rows) throws IOException {
        site.describe(
                "body: string, tags: 'list<bool>'",
                "path: 'src/shard={shard}/', rows: " + rows,
                "path: arc/",
                "unique: false");
    }

    private void edit(String from, String to) throws IOException {
        Files.writeString(site.job(), Files.readString(site.job()).replace(from, to));
    }

    /** Releases the shard, and deletes its files. */
    private void release() throws IOException {
        site.run("verify", site.job(), "--release", "--shards", 0, "--out", root.resolve("evidence"))
                .expect(0);
        for (String file :
                Splitter.on('\0').omitEmptyStrings().split(Files.readString(root.resolve("evidence/shard-0.files0")))) {
            Files.delete(Path.of(file));
        }
    }
}
