package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command that fails must blame the right thing. */
@Tag("slow")
class TrueCausesTest {
    @Test
    void aFileWithoutAKeyIsAWrongCallAndNoForgery(@TempDir Path root) throws Exception {
        Site site = Site.clean(root);
        site.onJob("verify").expect(0);
        Path certificate = site.saveCertificate(0);
        Path key = Files.writeString(
                root.resolve("key.pem"), site.run("public-key").expect(0).out());
        Result.run("inspect-evidence", certificate, "--key", key).expect(0);

        Files.writeString(key, "");

        assertThat(Result.run("inspect-evidence", certificate, "--key", key)
                        .expect(2)
                        .err())
                .contains("key.pem");
    }

    @Test
    void aNameInLatin1IsNoLink(@TempDir Path root) throws Exception {
        Site site = Site.clean(root);
        Path file = Site.dataFiles(site.sourceFolder(0)).getFirst();
        Result.of(Result.process(file.getParent(), "bash", "-c", "mv \"$0\" $'M\\xe4rz.parquet'", file))
                .expect(0);

        assertThat(site.onJob("verify").expect(3).out())
                .contains("not UTF-8; rename it")
                .doesNotContain("symbolic");

        Result.of(Result.process(file.getParent(), "bash", "-c", "mv $'M\\xe4rz.parquet' \"$0\"", file))
                .expect(0);
        site.onJob("verify").expect(0);
    }
}
