package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.input.database.DatabaseServer;

@Tag("slow")
@Tag("tools")
class CsvOnClusterTest {
    @Test
    void whatPsqlCopiesIsRepairedReleasedErasedAndAudited(@TempDir Path root) throws Exception {
        Path script = Files.writeString(root.resolve("export.sql"), """
                CREATE TEMP TABLE notes AS SELECT n AS id, '"a",' || chr(10) || n AS body FROM generate_series(1, 5000) AS n;
                \\copy notes TO '%s' (FORMAT csv, HEADER)
                """.formatted(
                        Files.createDirectory(root.resolve("source")).resolve("all.csv")));
        Result.of(DatabaseServer.shared(DatabaseServer.Product.POSTGRES).psql("postgres", script))
                .expect(0);
        Files.writeString(root.resolve("job.yaml"), """
                name: notes
                columns: {id: int, body: string}
                key: [id]
                source: {path: source/, format: csv, rows: 5000}
                archive: {path: archive/, format: csv}
                """);
        try {
            Result result = Manual.bash("""
                    shardproof cluster up --dir cluster --controls 1 --workers 2
                    export SHARDPROOF_CREDENTIAL=$PWD/cluster/credentials/operator SHARDPROOF_PASSPHRASE='seven tall ledgers'
                    server=--server=$(jq -r .servers cluster/cluster.json)
                    mkdir archive
                    sed 's/^4711"$/4712"/' source/all.csv | gzip > archive/all.csv.gz
                    shardproof verify job.yaml "$server" --json | jq -c '.shards[0].offenders' || true
                    gzip < source/all.csv > archive/all.csv.gz
                    shardproof verify job.yaml --release --shards 0 "$server"
                    printf 'id\\n7\\n' > left.csv
                    shardproof erase job.yaml --match left.csv --reason asked "$server"
                    sed '/^7,/,+1d' source/all.csv | gzip > archive/all.csv.gz
                    rm source/all.csv
                    shardproof audit job.yaml "$server"
                    shardproof bundle job.yaml --out bundle.zip "$server"
                    shardproof audit --bundle bundle.zip
                    truncate -s -1 archive/all.csv.gz
                    shardproof audit job.yaml "$server" || echo "audit exits with $?"
                    """, root, Map.of());
            assertThat(result.expect(0).out())
                    .containsSubsequence(
                            "altered",
                            "4711",
                            "source/all.csv",
                            "VERIFIED",
                            "VERIFIED",
                            "cut off",
                            "audit exits with 3");
        } finally {
            Result.run("cluster", "down", "--dir", root.resolve("cluster"));
        }
    }
}
