package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A limit on the size of files stands for a full disk. */
@Tag("slow")
class LostOutputTest {
    private static final String ON_A_FULL_DISK = "set -o pipefail; prlimit --fsize=${2:-100} \"$0\" $1 2>&1 | cat";

    @ParameterizedTest
    @ValueSource(strings = {"manifest job.yaml --shard 0 --state state --out saved", "init src arc --out saved"})
    void outputThatCannotBeSavedExitsAboveThree(String command, @TempDir Path temporary)
            throws IOException, SQLException, InterruptedException {
        var site = new SqlSite(temporary.toRealPath());
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, 2 AS v");
        site.write("arc/a.parquet", "SELECT 1 AS id, 2 AS v");
        site.describe("v: int");
        assertThat(site.outcome()).isEqualTo("VERIFIED");
        Path launcher = Path.of("shardproof").toAbsolutePath();
        Result.of(Result.process(site.root(), "bash", "-c", "\"$0\" $1", launcher, command.replace("saved", "roomy")))
                .expect(0);
        assertThat(Files.exists(site.root().resolve("roomy"))).isTrue();

        Result full = Result.of(Result.process(site.root(), "bash", "-c", ON_A_FULL_DISK, launcher, command));

        assertThat(full.expect(4).out()).startsWith("shardproof: ").doesNotContain("\tat ");
        assertThat(site.root().resolve("saved")).doesNotExist();
    }

    /** The greater limit admits the authority's files, but not the certificate of a node with so long a name. */
    @ParameterizedTest
    @ValueSource(ints = {100, 900})
    void credentialsThatCannotBeSavedLeaveNothingInTheWay(int limit, @TempDir Path root)
            throws IOException, InterruptedException {
        String command = "credentials init --dir saved --controls a=127.0.0.1:7400 --host "
                + ("x".repeat(60) + ".").repeat(3) + "example,"
                + ("y".repeat(60) + ".").repeat(3) + "example";
        Path launcher = Path.of("shardproof").toAbsolutePath();
        Result.of(Result.process(root, launcher, "--version")).expect(0);

        Result full = Result.of(Result.process(root, "bash", "-c", ON_A_FULL_DISK, launcher, command, limit));

        assertThat(root.resolve("saved")).isEmptyDirectory();
        assertThat(full.expect(4).out()).startsWith("shardproof: saved/" + (limit == 100 ? "authority:" : "a:"));
        Result.of(Result.process(root, "bash", "-c", "\"$0\" $1", launcher, command))
                .expect(0);
    }
}
