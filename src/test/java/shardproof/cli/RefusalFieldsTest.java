package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Programs find what a refusal is about in its fields, and need not read its reason. */
class RefusalFieldsTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(strings = {"source", "archive"})
    void verifyStatusAndTheGateNameADamagedFile(String side) throws IOException {
        Site site = Site.clean(root.toRealPath());
        site.onJob("verify").expect(0);
        Path certificate = site.saveCertificate(0);
        Path file = damageAFileIn(
                side.equals("source") ? site.sourceFolder(0) : site.data().resolve(side));

        assertFields(site.onJob("verify", "--json").expect(3), "file-damaged", side, file);
        assertFields(site.onJob("status", "--json"), "file-damaged", side, file);
        assertFields(
                site.run("release", certificate, "--shard", 0, "--json").expect(1), "certificate-void", side, file);
    }

    @Test
    void anAuditNamesADamagedFile() throws IOException {
        Site site = Site.clean(root.toRealPath());
        site.onJob("verify").expect(0);
        site.run("release", site.saveCertificate(0), "--shard", 0).expect(0);
        Path file = damageAFileIn(site.data().resolve("archive"));

        assertFields(site.onJob("audit", "--json"), "file-damaged", "archive", file);
    }

    private static Path damageAFileIn(Path folder) throws IOException {
        return Files.writeString(Site.dataFiles(folder).getFirst(), "PAR1, and then cut short");
    }

    private static void assertFields(Result result, String code, String side, Path path) {
        JsonNode shard = result.json().path("shards").path(0);
        assertThat(Stream.of("code", "side", "path")
                        .map(field -> shard.path(field).asString()))
                .as("%s", shard)
                .containsExactly(code, side, path.toString());
    }
}
