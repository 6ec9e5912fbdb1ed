package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.input.Inputs;

class MapCommandTest {
    @TempDir
    private Path root;

    private String range = "";

    @Test
    void aMapGrowsWithEachExportAndKeepsTheEntriesOfThoseThatAreGone() throws Exception {
        export("source/0/part", "(7, 1), (10, 2), (7, 3)");
        export("source/1/part", "(8, 1)");
        map("int").expect(0);
        assertThat(root.resolve("map.csv")).hasContent("value,shard\n7,0\n8,1\n10,0\n");

        Files.delete(root.resolve("source/0/part"));
        Inputs.writeParquet(root.resolve("source/1/tenant=9/part"), "SELECT 1 AS id", "");
        map("int").expect(0);
        assertThat(root.resolve("map.csv")).hasContent("value,shard\n7,0\n8,1\n9,1\n10,0\n");
    }

    @Test
    void anyTextComesBackAsItWas() throws Exception {
        String rows =
                "('', 1), (' a', 1), ('a ', 1), ('a,\"b', 1), ('a' || chr(13) || chr(10) || 'b', 1), ('007', 1), ('é;', 1), ('CORP\\xbarnes', 1)";
        export("source/0/part", rows);
        export("source/1/part", "('a', 1)");
        export("archive/part", rows + ", ('a', 1)");
        map("string").expect(0);

        map("string").expect(0);

        Result.run("verify", root.resolve("job.yaml"), "--state", root.resolve("state"))
                .expect(0);
    }

    @Test
    void aValueInTwoShardsIsNamedAndNothingIsWritten() throws Exception {
        export("source/0/part", "(4711, 1)");
        export("source/1/part", "(8, 1), (4711, 2)");
        assertThat(map("int").expect(3).err()).contains("'4711'");
        assertThat(root.resolve("map.csv")).doesNotExist();

        Files.delete(root.resolve("source/0/part"));
        Files.writeString(root.resolve("map.csv"), "value,shard\n4711,0\n");
        assertThat(map("int").expect(3).err()).contains("'4711'");
        assertThat(root.resolve("map.csv")).hasContent("value,shard\n4711,0\n");
    }

    @Test
    void aJobWithoutShardsIsToldThatItHasNoMap() throws Exception {
        Path job = Files.writeString(root.resolve("single.yaml"), """
            name: single
            columns: {id: int}
            key: [id]
            source: {path: source/}
            archive: {path: archive/}
            """);

        assertThat(Result.run("map", job, "--out", root.resolve("map.csv"))
                        .expect(2)
                        .err())
                .contains("'rule: map'");
    }

    @Test
    void norIsAnythingWrittenForAnAbsentOrDamagedSource() throws Exception {
        map("int").expect(3);
        export("source/0/part", "(7, 1)");
        Files.writeString(root.resolve("source/0/broken"), "no Parquet");

        assertThat(map("int").expect(3).err()).contains("broken");
        assertThat(root.resolve("map.csv")).doesNotExist();
    }

    @Test
    void aRowOutsideTheRangeAddsItsValueButContradictsNone() throws Exception {
        export("source/0/part", "(7, 1), (8, 1), (9, 1)");
        export("source/1/part", "(7, 2), (7, 10), (9, 2)");
        range = "range: {column: id, from: 10}";

        map("int").expect(0);

        assertThat(root.resolve("map.csv")).hasContent("value,shard\n7,1\n8,0\n");
    }

    @Test
    void noFileButAMapIsReplaced() throws Exception {
        export("source/0/part", "(7, 1)");
        map("int").expect(0);

        for (String file : List.of("source/0/part", "job.yaml", "source")) {
            Result.run("map", root.resolve("job.yaml"), "--out", root.resolve(file))
                    .expect(2);
        }
    }

    @Test
    void anIgnoredTenantThatLooksLikeAnEscapeIsComparedOnceItIsMapped() throws Exception {
        Path job = Files.writeString(root.resolve("live.yaml"), """
                name: notes
                columns: {tenant: string, id: int}
                key: [tenant, id]
                shards: {count: 2, column: tenant, rule: map, map: map.csv}
                source: {path: 'source/{shard}/'}
                archive: {path: archive/, live: true, unmapped: ignore}
                """);
        Files.writeString(root.resolve("map.csv"), "value,shard\nalice,0\n");
        export("source/0/part", "('alice', 1)");
        export("archive/a", "('alice', 1)");
        export("archive/old", "('CORP\\xbarnes', 9)");
        Result.run("verify", job, "--shards", "0", "--state", root.resolve("state"))
                .expect(0);

        Files.writeString(root.resolve("map.csv"), "value,shard\nalice,0\nCORP\\xbarnes,1\n");
        export("source/1/part", "('CORP\\xbarnes', 1)");
        export("archive/new", "('CORP\\xbarnes', 1)");

        Result.run("verify", job, "--state", root.resolve("state")).expect(1);
        Files.delete(root.resolve("archive/old"));
        Result.run("verify", job, "--state", root.resolve("state")).expect(0);
    }

    @Test
    void aJobWithAnotherRuleIsAWrongCall() {
        Result.run("map", Site.clean(root).job(), "--out", root.resolve("map.csv"))
                .expect(2);
    }

    private void export(String path, String rows) throws Exception {
        Inputs.writeParquet(root.resolve(path), "FROM (VALUES " + rows + ") AS t(tenant, id)", "");
    }

    private Result map(String type) throws IOException {
        Path job = Files.writeString(root.resolve("job.yaml"), """
                name: notes
                columns: {tenant: %s, id: int}
                key: [tenant, id]
                shards: {count: 2, column: tenant, rule: map, map: map.csv}
                source: {path: "source/{shard}/"}
                archive: {path: archive/}
                """.formatted(type) + range);
        return Result.run("map", job, "--out", root.resolve("map.csv"));
    }
}
