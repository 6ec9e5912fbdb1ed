package shardproof.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.Json;
import shardproof.common.Parallel;
import shardproof.common.Ports;
import shardproof.store.PathRange;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.Stores;

@Tag("slow")
@Tag("tools")
class WalkThroughTest {
    private static final String PAGE = "walk-through.md";

    @TempDir
    Path root;

    private S3Server server;
    private Store store;
    private final Map<String, String> environment = new HashMap<>();

    @BeforeEach
    void start() throws IOException {
        server = S3Server.minio();
        store = Stores.open(server.environment());
        environment.putAll(server.environment());
        environment.put("AWS_CONFIG_FILE", root + "/absent");
        environment.put("AWS_SHARED_CREDENTIALS_FILE", root + "/absent");
    }

    @AfterEach
    void stop() throws IOException {
        store.close();
        server.close();
    }

    @Test
    void twoRoundsGoFromPostgresIntoALiveArchive() throws Exception {
        Result.of(Result.process(Path.of("."), "scripts/install-tools", "postgres", "writers"))
                .expect(0);
        Process postgres = new ProcessBuilder("scripts/postgres-server", Integer.toString(Ports.take(1)))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            postgres.inputReader()
                    .lines()
                    .limit(4)
                    .map(line -> line.split("[ =]", 3))
                    .forEach(words -> environment.put(words[1], words[2]));
            assertThat(environment).containsKey("PGHOST");

            Result result = Manual.run(PAGE, root, environment).expect(0);
            assertThat(result.out())
                    .containsSubsequence(
                            "revisions-2024: 1 VERIFIED, 1 MISMATCH",
                            "Columns that differ: body",
                            "revisions-2024: 2 VERIFIED.",
                            "revisions-2024: 2 VERIFIED; 2 released",
                            "a top-up",
                            "revisions-2025: 2 VERIFIED.",
                            "rows left to erase",
                            "revisions-2024: 2 VERIFIED; 2 released",
                            "covered 2 of the job's 2 shards",
                            "revisions-2025: 2 VERIFIED; 2 released",
                            "covered 2 of the job's 2 shards",
                            "revisions-2024: 2 VERIFIED; 2 released",
                            "genuine receipt");
            assertThat(result.err()).contains("deleted 366 rows", "deleted 2 rows", "deleted 364 rows");

            assertThat(Manual.bash(
                                    "psql -At shard0 -c 'SELECT DISTINCT extract(year FROM created_at) FROM revisions ORDER BY 1'",
                                    root,
                                    environment)
                            .expect(0)
                            .out())
                    .isEqualTo("2026\n");
            assertThat(files("archive/year=2026/")).as("written throughout").hasSizeGreaterThan(10);
            // The fourth file straddles the turn of the year, and the later ones hold rows of 2025.
            assertThat(files("export/2024/shard=0/"))
                    .containsExactly(
                            "part-00300.parquet",
                            "part-00400.parquet",
                            "part-00500.parquet",
                            "part-00600.parquet",
                            "part-00700.parquet");
        } finally {
            Result.run("cluster", "down", "--dir", root.resolve("cluster"));
            postgres.destroy();
            postgres.waitFor();
        }
    }

    @Test
    void theBatchDeleteTakesExactlyTheWholeNamesOfItsList() throws Exception {
        List<String> listed = Stream.concat(
                        Stream.of(
                                "a b",
                                "it's",
                                "\"q\"",
                                "back\\slash",
                                "x+y%20z",
                                "<&>",
                                "caf\u00e9",
                                "$(touch run)",
                                "a\u0001"),
                        IntStream.range(0, 1100).mapToObj(number -> "deep/er/" + number))
                .toList();
        List<String> kept = List.of("a", "cut");
        String folder = server.root() + "source/";
        Parallel.map(Stream.concat(listed.stream(), kept.stream()).toList(), 8, name -> {
            store.write(folder + name, MemorySegment.ofArray(new byte[1]), Store.Durability.CACHED);
            return name;
        });
        Files.writeString(
                root.resolve("list"),
                listed.stream().map(name -> guard(folder + name)).collect(joining()));
        Files.writeString(root.resolve("cut"), "{\"path\": \"" + folder + "cut");
        Files.writeString(root.resolve("wrong"), guard("s3://no-such-bucket/file"));

        Manual.bash("delete-released cut", root, environment);
        Manual.bash("delete-released list; delete-released /dev/null", root, environment)
                .expect(0);
        assertThat(files("source/")).isEqualTo(kept);
        assertThat(Manual.bash("delete-released wrong", root, environment).err())
                .contains("NoSuchBucket");
    }

    @Test
    void anAuditNeedsNoSourceBucket() throws Exception {
        String out = Manual.bash("""
                aws s3 mb s3://exports
                shardproof generate --out data --rows 100 --workspaces 4 --shards 2 --damage none
                aws s3 sync --quiet data/source s3://exports/source
                sed -i 's#path: source/#rows: counts.csv\\n  path: s3://exports/source/#' data/job.yaml
                export SHARDPROOF_PASSPHRASE='seven tall ledgers'
                shardproof verify data/job.yaml --shards 0-1 --release --state state > /dev/null
                shardproof bundle data/job.yaml --out bundle.zip --state state
                aws s3 rb --force s3://exports
                shardproof audit data/job.yaml --state state
                shardproof audit --bundle bundle.zip
                """, root, environment).expect(0).out();
        assertThat(out).containsSubsequence("remove_bucket", "2 VERIFIED", "2 VERIFIED");
    }

    private String guard(String path) {
        return Json.MAPPER.writeValueAsString(Map.of(
                        "path",
                        path,
                        "etag",
                        "93b885adfe0da089cdf634904fd59f71",
                        "at",
                        List.of(environment.get("AWS_ENDPOINT_URL"))))
                + "\n";
    }

    private List<String> files(String folder) throws IOException {
        List<String> names = new ArrayList<>();
        String top = server.root() + folder;
        store.listing().visit(top, PathRange.ALL, file -> names.add(file.path().substring(top.length())));
        return names;
    }
}
