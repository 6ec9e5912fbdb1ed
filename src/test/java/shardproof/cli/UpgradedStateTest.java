package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.KnownBug;

/**
 * The state of format 9 in {@link KeptStatesTest}, as the launcher has taken it on to ledger format 10 and bundle format 9. It
 * was saved after an audit, with shard 1 in doubt, and again after that shard was accepted.
 */
class UpgradedStateTest {
    @TempDir
    Path root;

    @BeforeEach
    void unpack() throws IOException {
        KeptStatesTest.unpack("upgraded-to-format-10.zip", root);
    }

    @ParameterizedTest
    @CsvSource({"doubted, REFUSED", "doubted.zip, REFUSED", "accepted, VERIFIED", "accepted.zip, VERIFIED"})
    void itKeepsItsDoubtsAndOwesWhatItOwed(String saved, String verdict) throws IOException {
        assertThat(audit(saved)).containsExactly("VERIFIED", verdict, "VERIFIED");

        Files.delete(root.resolve("archive/workspace=1/late.parquet"));
        assertThat(audit(saved)).containsExactly("VERIFIED", "MISMATCH", "VERIFIED");
    }

    @Test
    @KnownBug("the records of a sound erasure by 0.7.0 do not rule out a mistake, so its shard has to be accepted")
    void itsSoundArchivePassesWithoutAnAcceptance() {
        assertThat(audit("doubted")).containsOnly("VERIFIED");
    }

    private List<String> audit(String saved) {
        Path job = root.resolve("job.yaml");
        Result audit = saved.endsWith(".zip")
                ? Result.run(
                        "audit",
                        job,
                        "--json",
                        "--shards=0-2",
                        "--bundle",
                        root.resolve(saved),
                        "--passphrase-file",
                        root.resolve("passphrase"))
                : Result.run("audit", job, "--json", "--state", root.resolve(saved), "--shards=0-2");
        return audit.json().required("shards").findValuesAsString("verdict");
    }
}
