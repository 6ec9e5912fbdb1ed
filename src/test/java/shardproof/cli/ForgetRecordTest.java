package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForgetRecordTest {
    @Test
    void forgettingPrintsAndSavesTheRecordOfItsAct(@TempDir Path root) throws IOException {
        Site site = Site.clean(root);
        site.onJob("verify").expect(0);
        site.saveCertificate(0);
        Path key = Files.writeString(
                root.resolve("key.pem"), site.run("public-key").expect(0).out());

        Result forgotten = site.onJob("forget", "--out", root.resolve("acts")).expect(0);

        assertThat(forgotten.out()).as("an act's id").containsPattern("[0-9a-f]{32}");
        assertThat(Result.run("inspect-evidence", root.resolve("acts"), "--key", key)
                        .expect(0)
                        .out())
                .contains("a genuine act");
    }
}
