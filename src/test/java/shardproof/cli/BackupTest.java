package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.control.LocalService;
import shardproof.evidence.Bundle;
import shardproof.job.JobFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Bundles and exports save what they can, say what they lack, and write over no evidence. */
class BackupTest {
    private static final String WORDS = "seven tall ledgers";

    @TempDir
    Path root;

    private Site site;
    private Path bundle;
    private Path passphrase;

    @BeforeEach
    void release() throws IOException {
        site = Site.generate(root, "--damage", "none", "--file-rows", 30);
        bundle = root.resolve("first.zip");
        passphrase = Files.writeString(root.resolve("passphrase"), WORDS);
        site.onJob("verify", "--shards", "0-1", "--release").expect(0);
    }

    @Test
    void aLostManifestStopsNoBundle() throws IOException {
        assertThat(bundle(root.resolve("whole.zip")).err()).doesNotContain("lacks");
        remove(site.sourceFolder(0));
        remove(site.state().resolve("work"));

        assertThat(bundle(bundle).err()).contains("lacks parts of the manifests of the shards 0-1");

        Result.run("audit", "--bundle", bundle, "--passphrase-file", passphrase).expect(0);
        remove(site.state());
        assertThat(restore(bundle).expect(0).err()).contains("lacks parts of the manifests");
    }

    @Test
    void aDamagedBundleGivesItsReleasesAndAsksForAnotherCopy() throws IOException {
        bundle(bundle);
        Path damaged = Files.copy(bundle, root.resolve("damaged.zip"));
        try (FileSystem zip = FileSystems.newFileSystem(damaged);
                Stream<Path> nodes = Files.list(zip.getPath("manifest"))) {
            Files.writeString(nodes.findFirst().orElseThrow(), "other bytes");
        }
        remove(site.state());

        assertThat(restore(damaged).expect(2).err()).contains("is damaged");
        assertThat(site.onJob("status").out()).contains("released");

        assertThat(restore(bundle).expect(0).err()).doesNotContain("lacks");
        assertThat(bundle(root.resolve("next.zip")).err()).doesNotContain("lacks");
    }

    @Test
    void aBundleLeavesAFileThatAppearedWhileItWasMade() throws IOException {
        Files.writeString(bundle, "another job's");

        try (LocalService service = LocalService.open(site.state())) {
            assertThatThrownBy(() -> Bundle.write(bundle, service, name(), null, WORDS, _ -> {}))
                    .isInstanceOf(BadInputException.class);
        }
        assertThat(bundle).hasContent("another job's");
    }

    @Test
    void aReleaseWithoutSignaturesKeepsNoOtherFromItsBundle() throws IOException {
        List<String> warnings = new ArrayList<>();
        try (LocalService service = LocalService.open(site.state())) {
            JsonNode export = Json.MAPPER.readTree(
                    service.call(new Request.Export(name())).bytes());
            ((ObjectNode) export.requiredAt("/releases/0/0/origin"))
                    .put("publicKey", "")
                    .put("certificate", "")
                    .put("receipt", "");
            Api imported = new Api() {
                @Override
                public <R> R call(Request<R> request) {
                    return request instanceof Request.Export
                            ? request.replyType().cast(new Reply.Content(Json.bytes(export)))
                            : service.call(request);
                }
            };

            assertThat(Bundle.write(bundle, imported, name(), null, WORDS, warnings::add))
                    .containsExactly(0, 1);
        }
        assertThat(warnings).singleElement().asString().contains("shards 0 ", "signatures");
        Result.run("audit", "--bundle", bundle, "--passphrase-file", passphrase).expect(0);
    }

    @Test
    void anExportKeepsTheDocumentsOfAReleaseThatTheStateHasLost() throws IOException {
        Path evidence = root.resolve("evidence");
        site.onJob("manifest", "--shard", 0, "--out", evidence).expect(0);
        List<String> first = documents(evidence);
        site.onJob("manifest", "--shard", 0, "--out", evidence).expect(0);
        assertThat(documents(evidence)).isEqualTo(first).hasSize(2);

        startOver();
        site.onJob("verify", "--shard", 0).expect(0);
        site.saveCertificate(0);
        site.onJob("manifest", "--shard", 0, "--out", evidence).expect(0);

        assertThat(documents(evidence)).containsAll(first).hasSize(3);
        Result.run("inspect-evidence", evidence, "--key", evidence.resolve("public-key.pem"))
                .expect(0);
    }

    @Test
    void aNewCertificateIsNotSavedBesideAnOlderOnesReceipt() throws IOException {
        Path evidence = root.resolve("evidence");
        site.onJob("manifest", "--shard", 0, "--out", evidence).expect(0);
        List<String> first = documents(evidence);
        startOver();
        site.onJob("verify", "--shard", 0).expect(0);

        site.onJob("certificate", "--shard", 0, "--out", evidence).expect(0);

        assertThat(evidence.resolve("shard-0.receipt.json")).doesNotExist();
        assertThat(documents(evidence)).containsAll(first).hasSize(3);
    }

    private void startOver() throws IOException {
        remove(site.state());
        remove(Result.checkpoints(site.state()).folder());
    }

    private static List<String> documents(Path folder) throws IOException {
        List<String> documents = new ArrayList<>();
        try (var files = Files.newDirectoryStream(folder, "*.json")) {
            for (Path file : files) {
                documents.add(Files.readString(file));
            }
        }
        return documents.stream().sorted().toList();
    }

    private String name() {
        return JobFile.load(site.job()).job().name();
    }

    private Result bundle(Path file) {
        return site.onJob("bundle", "--out", file, "--passphrase-file", passphrase)
                .expect(0);
    }

    private Result restore(Path file) {
        return site.run("restore", "--bundle", file, "--passphrase-file", passphrase);
    }

    private static void remove(Path folder) throws IOException {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
