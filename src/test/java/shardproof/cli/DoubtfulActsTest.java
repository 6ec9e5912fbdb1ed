package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * A state in which the launcher of 0.7.0 has freed too much in each known way, with its archives, which have moved since. Each job has
 * three rows, of which an erasure was meant to take some. Only the job {@code late} has carried that out.
 */
class DoubtfulActsTest {
    @TempDir
    Path root;

    @BeforeEach
    void unpack() throws IOException {
        KeptStatesTest.unpack("doubtful-acts-of-0.7.0.zip", root);
    }

    @ParameterizedTest
    @CsvSource({
        "millis, units/31, another way",
        "rewritten, after/41, another way",
        "uncounted, names/60, counted none",
        "repeated, twice/71, repeat"
    })
    void anAuditFailsUntilTheShardIsAcceptedAndThenOwesItsRowsAgain(String job, String file, String why)
            throws IOException {
        JsonNode shard =
                run("audit", job, "--json", "--shards=0").expect(3).json().requiredAt("/shards/0");
        assertThat(shard.required("code").asString()).isEqualTo("unaccounted");
        assertThat(shard.required("reason").asString()).contains("0.7.0", why);
        accept(job);
        run("audit", job, "--shards=0").expect(0);
        Files.delete(root.resolve(file + ".parquet"));
        run("audit", job, "--shards=0").expect(1);
    }

    @Test
    void soDoesThatOfAVacatedFolder() throws IOException {
        Files.createDirectory(root.resolve("vacated"));
        assertThat(run("audit", "migrated", "--shards=0").expect(3).out()).contains("released as a source");
        Path job = root.resolve("migrated.yaml");
        Files.writeString(job, Files.readString(job).replace("vacated", "cold"));
        accept("migrated");
        run("audit", "migrated", "--shards=0").expect(0);
    }

    @Test
    void anErasureOfAJobWithOtherFoldersFailsTheAuditToo() {
        assertThat(run("audit", "invoices", "--shards=0").expect(3).out()).contains("other folders");
        accept("invoices");
        assertThat(run("audit", "invoices", "--shards=0").expect(0).out()).doesNotContain("0.7.0");
    }

    @Test
    void oneThatWasRepeatedHalfwayAndThenWithdrawnFailsTheAudit() {
        assertThat(run("audit", "halfway", "--shards=0").expect(3).out()).contains("may have been its repeat");
        accept("halfway");
        assertThat(run("audit", "halfway", "--shards=0").expect(0).out()).doesNotContain("0.7.0");
    }

    @Test
    void soundErasuresAreInNoDoubt() {
        for (String job : List.of("micros", "alike", "asking", "comments", "migration", "late")) {
            assertThat(run("audit", job, "--shards=0").expect(0).out()).as(job).doesNotContain("0.7.0");
        }
    }

    @ParameterizedTest
    @CsvSource({"millis", "uncounted"})
    void aBundleNamesThemToo(String job) {
        assertThat(Result.run(
                                "audit",
                                root.resolve(job + ".yaml"),
                                "--bundle",
                                root.resolve(job + ".zip"),
                                "--passphrase-file",
                                root.resolve("passphrase"))
                        .expect(3)
                        .out())
                .contains("0.7.0 may have freed");
    }

    @Test
    void anEarlierVerdictPassesNoErasedRow() throws IOException {
        Files.move(root.resolve("taken/110.parquet"), root.resolve("grown/110.parquet"));
        Files.delete(root.resolve("grown/114.parquet"));
        run("audit", "late", "--shards=0").expect(1);
    }

    private void accept(String job) {
        run("verify", job);
        run("erase", job, "--gone", "--shards=0", "--reason=checked").expect(0);
    }

    private Result run(String command, String job, Object... more) {
        return Result.run(ObjectArrays.concat(
                new Object[] {command, root.resolve(job + ".yaml"), "--state", root.resolve("state")},
                more,
                Object.class));
    }
}
