package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scheduler keeps what a command prints, and every reader sees what the ledger keeps. */
class PasswordsTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "postgresql://ann:hunter2@db/app",
                "plan postgresql://ann:hunter2@db/app",
                "plan job.yaml db/app --password=hunter2",
                "plan job.yaml mysql://ann:hun/ter2@db/app",
                "plan job.yaml --sorce=jdbc:postgresql://db/app?user=ann&password=hunter2"
            })
    void aWrongCallRepeatsNoPassword(String call) {
        assertThat(Result.run((Object[]) call.split(" ", -1)).expect(2).err())
                .contains("***", "db/app")
                .doesNotContain("ter2");
    }

    @Test
    void aUrlWithAPortAndAnAtSignIsShownWhole() {
        String url = "https://host:9000/ann@example.org/job.yaml";
        assertThat(Result.run("plan", url).expect(2).err()).contains(url);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{path: 's3://KEY:hunter2@bucket/'}",
                "{path: 's3://KEY:hun/ter2@bucket/'}",
                "{path: 's3://KEY:hun{ter2@bucket/'}",
                "{path: 's3:/KEY:hunter2@bucket/'}",
                "{path: 's3://no bucket/', profile: 'https://KEY:hunter2@host'}"
            })
    void keysInAPathReachNeitherAMessageNorTheLedger(String archive) throws IOException {
        Path job = Files.writeString(root.resolve("job.yaml"), """
                name: leaky
                columns: {id: int}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: source/}
                archive: %s
                """.formatted(archive));
        Path state = root.resolve("state");
        assertThat(Result.run("verify", job, "--state", state).expect(2).err())
                .contains(archive.contains("profile") ? "no URL" : "s3:/")
                .doesNotContain("ter2");
        assertThat(Result.run("jobs", "--state", state).out()).doesNotContain("leaky");
    }
}
