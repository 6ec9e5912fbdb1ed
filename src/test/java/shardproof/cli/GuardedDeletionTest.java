package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.store.S3Server;

/** The manual's script keeps a source file that was overwritten after its release. A list has no earlier release's files. */
@Tag("slow")
@Tag("tools")
class GuardedDeletionTest {
    private static final String GENERATE =
            "shardproof generate --out \"it's data\" --rows 100 --workspaces 4 --shards 2 --damage none > /dev/null; cd \"it's data\"\n";

    private static final String RELEASE = """
            list=../evidence/released.files.jsonl
            release() { shardproof verify job.yaml --shards "$1" --release --out ../evidence --state ../state > /dev/null; }
            release 0
            cp "$list" ../first
            release 1
            changed=$(jq -rs 'last.path' "$list")
            grep shard=000 "$list" || true
            """;

    @TempDir
    Path root;

    @Test
    void onADisk() throws Exception {
        assertOnlyTheChangedFileStays(GENERATE + RELEASE + """
                echo later > "$changed"
                delete-released ../absent && echo passed
                delete-released ../first
                delete-released "$list" || echo stopped
                cat "$changed"
                find source -name '*.parquet*' | wc -l
                """, Map.of());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inABucket(boolean ignoresConditions) throws Exception {
        try (S3Server server = ignoresConditions ? S3Server.minio() : S3Server.seaweedFs()) {
            Map<String, String> environment = new HashMap<>(server.environment());
            environment.putAll(Map.of(
                    "AWS_CONFIG_FILE",
                    root + "/absent",
                    "AWS_SHARED_CREDENTIALS_FILE",
                    root + "/absent",
                    "AWS_EC2_METADATA_DISABLED",
                    "true",
                    "TOP",
                    server.root() + "source/"));

            assertOnlyTheChangedFileStays(GENERATE + """
                    aws s3 sync --quiet source "$TOP"
                    sed -i "s#path: source/#rows: counts.csv\\n  path: $TOP#" job.yaml
                    """ + RELEASE + """
                    echo later | aws s3 cp - "$changed"
                    delete-released ../absent && echo passed
                    delete-released ../first
                    delete-released "$list" || echo stopped
                    aws s3 cp "$changed" -
                    aws s3 ls --recursive "$TOP" | grep -c parquet
                    """, environment);
        }
    }

    private void assertOnlyTheChangedFileStays(String script, Map<String, String> environment) throws Exception {
        assertThat(Manual.bash(script, root, environment).expect(0).out().lines())
                .containsExactly("stopped", "later", "1");
    }
}
