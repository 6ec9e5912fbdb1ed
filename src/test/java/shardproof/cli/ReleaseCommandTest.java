package shardproof.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.certificate.Envelope;
import shardproof.common.FileTrees;
import shardproof.common.Json;
import tools.jackson.databind.JsonNode;

class ReleaseCommandTest {
    @TempDir
    Path root;

    private Site site;

    @BeforeEach
    void generate() {
        site = Site.generate(root, "--damage", "none", "--file-rows", 40);
    }

    @Test
    void printsExactlyTheCoveredFilesAndCanBeRepeatedOnceTheyAreGone() throws IOException {
        Files.createFile(site.sourceFolder(1).resolve("_SUCCESS"));
        site.onJob("verify").expect(0);
        Path certificate = site.saveCertificate(1);
        assertThat(site.onJob("certificate", "--shard", 1).out()).isEqualTo(Files.readString(certificate));
        site.run("check", certificate, "--shard", 1).expect(0);
        List<String> files = names(1);
        Result released = site.run("release", certificate, "--shard", 1).expect(0);
        assertThat(released.out().lines()).hasSizeGreaterThan(1).containsExactlyInAnyOrderElementsOf(files);
        assertThat(filesLeft(1)).isEqualTo(files.size());
        Files.delete(Path.of(files.getFirst()));
        assertThat(site.run("release", certificate, "--shard", 1)
                        .expect(0)
                        .out()
                        .lines())
                .containsExactlyElementsOf(names(1));
        assertThat(filesLeft(1)).isEqualTo(files.size() - 1);
        for (String file : names(1)) {
            Files.delete(Path.of(file));
        }
        assertThat(site.run("release", certificate, "--shard", 1, "--job", site.job())
                        .expect(0)
                        .out())
                .as("only what the listing shows is printed")
                .isEmpty();
        assertThat(site.onJob("verify", "--json").expect(0).json().findValues("released"))
                .hasSize(1);
        assertThat(site.onJob("history", "--shard", 1).expect(0).out()).containsSubsequence("VERIFIED", "RELEASED");
    }

    @Test
    void afterAWipeAHalfDeletedShardSaysHowToGoOnAndSavedEvidenceOpensItsGate() throws IOException {
        site.onJob("verify").expect(0);
        Path certificate = site.saveCertificate(1);
        Path untouched = site.saveCertificate(2);
        site.run("release", certificate, "--shard", 1).expect(0);
        Path saved = root.resolve("saved");
        site.onJob("manifest", "--out", saved).expect(0);
        Files.delete(Path.of(names(1).getFirst()));
        FileTrees.deleteIfExists(site.state().resolve("work"));

        assertThat(site.run("check", untouched, "--shard", 2).expect(1).err()).endsWith("verify rebuilds it\n");
        assertThat(site.run("check", certificate, "--shard", 1).expect(1).err())
                .contains("evidence/", "manifest --out", "Delete nothing from an earlier list");
        site.onJob("verify").expect(0);
        site.run("check", untouched, "--shard", 2).expect(0);
        assertThat(site.run("release", certificate, "--shard", 1)
                        .expect(0)
                        .out()
                        .lines())
                .isNotEmpty()
                .containsExactlyElementsOf(names(1));

        FileTrees.deleteIfExists(site.state().resolve("work/evidence"));
        Files.createDirectory(site.state().resolve("work/evidence"));
        site.run("check", certificate, "--shard", 1).expect(1);
        try (Stream<Path> nodes = Files.list(saved.resolve("manifest"))) {
            for (Path node : nodes.toList()) {
                Files.copy(node, site.state().resolve("work/evidence").resolve(node.getFileName()), REPLACE_EXISTING);
            }
        }
        assertThat(site.run("release", certificate, "--shard", 1)
                        .expect(0)
                        .out()
                        .lines())
                .isNotEmpty()
                .containsExactlyElementsOf(names(1));
    }

    @Test
    void aWrongOrVoidCertificatePrintsNoFile() throws IOException {
        site.onJob("verify").expect(0);
        Path certificate = site.saveCertificate(1);
        Path empty = Files.createFile(root.resolve("empty"));
        assertRefused(certificate, 2);
        assertRefused(empty, 1);
        Path late =
                Files.copy(Path.of(names(1).getFirst()), site.sourceFolder(1).resolve("late"));
        assertThat(site.onJob("certificate", "--shard", 1).expect(1).out()).isEmpty();
        Files.delete(late);
        assertRefused(certificate, 1);
        assertThat(site.onJob("status").expect(3).out()).contains("VOID", "was VERIFIED", late.toString());
        site.onJob("verify").expect(0);
        assertRefused(certificate, 1);
    }

    @Test
    void aCertificateMayBeSavedAsEditorsDo() throws IOException {
        site.onJob("verify").expect(0);
        Path certificate = site.saveCertificate(0);
        String text = Files.readString(certificate);
        Files.writeString(certificate, "\uFEFF" + text.replace("\n", "\r\n"));
        site.run("check", certificate, "--shard", 0).expect(0);
        Files.writeString(certificate, text, UTF_16);
        assertThat(site.run("check", certificate, "--shard", 0).expect(2).err()).contains("UTF-8");
    }

    @Test
    void aNameWithALineBreakIsNeverPrintedAsLines() throws IOException {
        Path odd = Files.move(Path.of(names(0).getFirst()), site.sourceFolder(0).resolve("a\nb.parquet"));
        site.onJob("verify").expect(0);
        Path certificate = site.saveCertificate(0);
        Result lines = site.run("release", certificate, "--shard", 0).expect(2);
        assertThat(lines.out()).isEmpty();
        assertThat(lines.err()).contains("-0");
        assertThat(site.run("release", certificate, "--shard", 0, "-0")
                        .expect(0)
                        .out()
                        .split("\0"))
                .contains(odd.toString())
                .containsExactlyInAnyOrderElementsOf(names(0));
    }

    @Test
    void aWaveReleasesOnlyTheShardsWhoseLiveCountsAgree() throws IOException {
        List<Long> rows = site.onJob("verify", "--json").expect(0).json().findValues("sourceRows").stream()
                .map(count -> count.asLong())
                .toList();
        Path wave = root.resolve("wave");
        site.onJob("certificate", "--shards", "0-2", "--out", wave).expect(0);
        site.run("check", wave, "--shards", "0-2").expect(0);
        Path counts = Files.writeString(
                root.resolve("live.csv"), "shard,rows\n0,%d\n1,%d\n".formatted(rows.get(0), rows.get(1) + 1));
        assertThat(site.run("release", wave, "--shards", "0-2", "--live-rows", counts)
                        .expect(2)
                        .err())
                .contains("no count for shard 2");
        Result result = site.run("release", wave, "--shards", "0-1", "--live-rows", counts, "--out", wave)
                .expect(1);
        assertThat(result.out().lines()).containsExactlyInAnyOrderElementsOf(names(0));
        assertThat(wave.resolve("shard-0.receipt.json")).exists();
        assertThat(wave.resolve("shard-1.receipt.json")).doesNotExist();
        site.run("release", wave, "--shard", 1, "--live-rows", rows.get(1)).expect(0);
    }

    @Test
    void aRepeatPrintsNoFileThatATableHasTakenOver() throws IOException {
        site.onJob("verify").expect(0);
        Path certificate = site.saveCertificate(1);
        site.run("release", certificate, "--shard", 1).expect(0);
        Path log = Files.createDirectory(site.sourceFolder(1).resolveSibling("_delta_log"));
        Path commit = Files.createFile(log.resolve("00000000000000000000.json"));

        assertThat(site.run("release", certificate, "--shard", 1).expect(1).out())
                .isEmpty();

        Files.delete(commit);
        assertThat(site.run("release", certificate, "--shard", 1).expect(0).out())
                .isNotEmpty();
    }

    @Test
    void verifyReleasesTheChosenShardsThatPass() throws IOException {
        Files.copy(Path.of(names(1).getFirst()), site.sourceFolder(1).resolve("twice"));
        Path wave = root.resolve("wave");
        site.onJob("verify", "--shards", "0-1", "--release", "--out", wave).expect(1);
        try (var saved = Files.list(wave)) {
            assertThat(saved.map(file -> file.getFileName().toString()))
                    .containsExactlyInAnyOrder(
                            "shard-0.certificate.json",
                            "shard-0.receipt.json",
                            "shard-0.files0",
                            "released.files.jsonl");
        }
        assertThat(Files.readString(wave.resolve("shard-0.files0")).split("\0"))
                .containsExactlyInAnyOrderElementsOf(names(0));
        assertThat(site.onJob("status", "--json").json().findValues("released")).hasSize(1);

        Files.writeString(site.job(), "no job");
        site.onJob("verify", "--shards", "0-1", "--release", "--out", wave).expect(2);
        assertThat(wave).isDirectoryNotContaining("glob:**.files*");
    }

    @Test
    void licensesOnlyTheExportsFilesWhetherOrNotCountsMatch() throws Exception {
        long rows = site.onJob("verify", "--json")
                .expect(0)
                .json()
                .at("/shards/1/sourceRows")
                .asLong();
        Path wave = root.resolve("wave");
        site.onJob("certificate", "--shards", "0-1", "--out", wave).expect(0);
        assertThat(predicate(wave.resolve("shard-0.certificate.json"))
                        .get("meaning")
                        .asString())
                .contains("completeness was not checked");

        assertThat(site.run("release", wave, "--shard", 0, "--out", wave)
                        .expect(0)
                        .err())
                .contains("no DELETE");
        assertThat(predicate(wave.resolve("shard-0.receipt.json"))
                        .get("licenses")
                        .asString())
                .isEqualTo("export-files");
        assertThat(site.run("release", wave, "--shard", 1, "--live-rows", rows, "--out", wave)
                        .expect(0)
                        .err())
                .contains("no DELETE");
        assertThat(predicate(wave.resolve("shard-1.receipt.json"))
                        .get("licenses")
                        .asString())
                .isEqualTo("export-files");
    }

    @Test
    void aShardThatTookNewRowsExportsTheCertificateThatStandsAndBundlesBothReleases() throws Exception {
        Site more = Site.generate(root.resolve("more"), "--damage", "none", "--file-rows", 40);
        Path late = Path.of(names(1).getLast());
        Files.delete(late);
        FileTrees.deleteIfExists(site.data().resolve("archive"));
        Files.writeString(
                site.job(), Files.readString(site.job()).replace("archive/workspace={workspace_id}/", "archive/"));
        Path archive = Files.createDirectory(site.data().resolve("archive"));
        for (String name : names(1)) {
            Files.copy(Path.of(name), archive.resolve(Path.of(name).getFileName()));
        }
        site.onJob("verify", "--shard", 1, "--release").expect(0);
        Path evidence = root.resolve("evidence");
        site.onJob("manifest", "--shard", 1, "--out", evidence).expect(0);

        Files.copy(more.sourceFolder(1).resolve(late.getFileName()), late);
        Files.copy(late, archive.resolve("late"));
        JsonNode shard =
                site.onJob("verify", "--shard", 1, "--json").expect(0).json().at("/shards/0");
        assertThat(shard.has("released")).isFalse();
        assertThat(shard.get("releases").asInt()).isEqualTo(1);

        site.saveCertificate(1);
        site.onJob("manifest", "--shard", 1, "--out", evidence).expect(0);
        site.run("check", evidence, "--shard", 1).expect(0);
        assertThat(evidence.resolve("shard-1.receipt.json")).doesNotExist();
        assertThat(Result.run("inspect-evidence", evidence, "--key", evidence.resolve("public-key.pem"))
                        .expect(0)
                        .out())
                .contains("shard-1.release-1.receipt.json");

        site.run("release", evidence, "--shard", 1).expect(0);
        Path bundle = root.resolve("bundle.zip");
        Path passphrase = Files.writeString(root.resolve("passphrase"), "seven tall ledgers");
        site.onJob("bundle", "--out", bundle, "--passphrase-file", passphrase).expect(0);
        Result.run("audit", "--bundle", bundle, "--passphrase-file", passphrase).expect(0);
        assertThat(Result.run("inspect-evidence", bundle, "--key", evidence.resolve("public-key.pem"))
                        .expect(0)
                        .out())
                .contains("shard-1.release-1.receipt.json", "shard-1.receipt.json");
    }

    private JsonNode predicate(Path document) throws Exception {
        return Json.MAPPER
                .readTree(Envelope.open(
                        Files.readString(document), site.run("public-key").out()))
                .get("predicate");
    }

    private int filesLeft(int shard) {
        return site.onJob("status", "--json")
                .json()
                .at("/shards/" + shard + "/releasedFilesLeft")
                .asInt();
    }

    private void assertRefused(Path certificate, int shard) {
        for (String command : List.of("check", "release")) {
            assertThat(site.run(command, certificate, "--shard", shard)
                            .expect(1)
                            .out())
                    .isEmpty();
        }
    }

    private List<String> names(int shard) throws IOException {
        return Site.dataFiles(site.sourceFolder(shard)).stream()
                .map(Path::toString)
                .toList();
    }
}
