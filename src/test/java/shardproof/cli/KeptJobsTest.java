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
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import tools.jackson.databind.JsonNode;

/**
 * The kinds of job that 0.9.0 added, as {@code scripts/write-fixtures} had its launcher write them. The job {@code clicks} reads CSV
 * without a unique key, and its top-up was a third copy of one row. The job {@code origins} has {@code rule: origin}, a top-up in
 * shard 1, and an open redaction of revision 0.
 */
class KeptJobsTest {
    @TempDir
    Path root;

    @BeforeEach
    void unpack() throws IOException {
        KeptStatesTest.unpack("jobs-of-0.9.0.zip", root);
        Files.delete(root.resolve("state/ledger/witnesses"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"state", "clicks.zip"})
    void everyCopyOfARowInCsvIsStillOwed(String kept) throws IOException {
        assertThat(verdicts(audit("clicks", kept, "0"))).containsExactly("VERIFIED");

        Files.delete(root.resolve("clicks/archive/late.csv"));

        assertThat(verdicts(audit("clicks", kept, "0"))).containsExactly("MISMATCH");
    }

    @ParameterizedTest
    @ValueSource(strings = {"state", "origins.zip"})
    void eachOriginOwesItsRowsAndTheRedactionStaysOpen(String kept) throws IOException {
        JsonNode whole = audit("origins", kept, "0-1");
        assertThat(verdicts(whole)).containsExactly("VERIFIED", "VERIFIED");
        assertThat(whole.requiredAt("/erasures/0/rowsLeft").asLong()).isEqualTo(2);

        Files.delete(root.resolve("origins/archive/db=west/late.parquet"));

        assertThat(verdicts(audit("origins", kept, "0-1"))).containsExactly("VERIFIED", "MISMATCH");
    }

    @Test
    void theCertificateOfTheTopUpIsStillGenuine() throws Exception {
        String statement = Envelope.open(
                Files.readString(root.resolve("certificate.json")), Files.readString(root.resolve("public-key.pem")));

        assertThat(statement).contains("certificate:v4");
        assertThat(Certificate.parse(statement).shard()).isZero();
    }

    private JsonNode audit(String job, String kept, String shards) {
        Path file = root.resolve(job + ".yaml");
        Result audit = kept.endsWith(".zip")
                ? Result.run(
                        "audit",
                        file,
                        "--json",
                        "--bundle",
                        root.resolve(kept),
                        "--key",
                        root.resolve("public-key.pem"),
                        "--passphrase-file",
                        root.resolve("passphrase"))
                : Result.run("audit", file, "--json", "--shards", shards, "--state", root.resolve(kept));
        return audit.json();
    }

    private static List<String> verdicts(JsonNode audit) {
        return audit.required("shards").findValuesAsString("verdict");
    }
}
