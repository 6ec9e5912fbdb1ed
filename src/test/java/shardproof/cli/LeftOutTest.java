package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.input.Inputs;

/** A row or file is left out only if every reading leaves it out. */
class LeftOutTest {
    @TempDir
    private Path root;

    @BeforeEach
    void export() throws Exception {
        write("source/shard=0/1/part", 1, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"shard=0/2/_temporary", ".spark-staging-4711"})
    void anExportThatDiedBeforeItsFirstFileIsUnfinished(String sign) throws Exception {
        write("archive/part", 1, 1);
        Path folder = Files.createDirectories(root.resolve("source/" + sign));

        assertThat(verify("notes", "path: archive/", "").expect(3).out()).contains("export-unfinished");
        Files.delete(folder);
        verify("notes", "path: archive/", "").expect(0);
    }

    @ParameterizedTest
    @CsvSource({"archive/day={day}/, false", "archive/, false", "archive/day={day}/, true"})
    void aFolderInsideTheRangeHidesNoRowOutsideIt(String pattern, boolean readByAnotherRange) throws Exception {
        String archive = "path: '" + pattern + "'";
        String range = "range: {column: day, from: 1, before: 5}";
        write("archive/day=1/part", 1, 1);
        write("archive/day=4/part", 1, 5);
        if (readByAnotherRange) {
            verify("later", archive, "range: {column: day, from: 9}");
        }

        assertThat(verify("notes", archive, range).expect(3).out()).contains("day=4/part");
        Files.move(root.resolve("archive/day=4"), root.resolve("archive/day=5"));
        verify("notes", archive, range).expect(0);
    }

    @Test
    void aMappedTenantsFolderHidesNoIgnoredRow() throws Exception {
        String archive = "path: archive/, live: true, unmapped: ignore";
        write("archive/tenant=1/part", 1, 1);
        write("archive/tenant=1/stray", 2, 2);

        assertThat(verify("notes", archive, "").expect(3).out()).contains("tenant=1/stray");
        Files.move(
                root.resolve("archive/tenant=1/stray"),
                Files.createDirectory(root.resolve("archive/tenant=2")).resolve("part"));
        verify("notes", archive, "").expect(0);
    }

    @ParameterizedTest
    @CsvSource({
        "1, +1, -1",
        "1, 1.0, 1.5",
        "16, 0x10, 10",
        "1, %201, a1",
        "true, TRUE, false",
        "2024-01-05, 2024-1-5%2000%3A00%3A00, 2024-01-06"
    })
    void anotherSpellingOfAFoldersValueIsNoOtherValue(String own, String alike, String other) throws Exception {
        String archive = "path: 'archive/tenant={tenant}/part=" + own + "/'";
        String range = "range: {column: day, before: 5}";
        write("archive/tenant=1/part=" + own + "/a", 1, 1);
        write("archive/tenant=1/part=" + alike + "/a", 1, 1);

        assertThat(verify("notes", archive, range).expect(3).out()).contains("path-unmatched");
        Files.move(root.resolve("archive/tenant=1/part=" + alike), root.resolve("archive/tenant=1/part=" + other));
        verify("notes", archive, range).expect(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"_SUCCESS", ".part.crc"})
    void aMarkersNameHidesNoSourceRow(String name) throws Exception {
        write("archive/part", 1, 1);
        write("source/shard=0/1/" + name, 1, 2);

        assertThat(verify("notes", "path: archive/", "").expect(3).out()).contains("skip-holds-rows");
        Files.writeString(root.resolve("source/shard=0/1/" + name), "{\"committer\": \"magic\"}");
        verify("notes", "path: archive/", "").expect(0);
    }

    @Test
    void anEmptyBatchBesideAMarkedOneIsUnfinished() throws Exception {
        write("archive/part", 1, 1);
        Files.createFile(root.resolve("source/shard=0/1/_SUCCESS"));
        Files.createDirectory(root.resolve("source/shard=0/2"));

        verify("notes", "path: archive/", "").expect(3);

        Files.createFile(root.resolve("source/shard=0/2/_SUCCESS"));
        Files.createDirectory(root.resolve("source/shard=0/.notes"));
        verify("notes", "path: archive/", "").expect(0);
    }

    private void write(String path, int tenant, int day) throws Exception {
        Inputs.writeParquet(root.resolve(path), "SELECT " + tenant + " AS tenant, " + day + " AS day", "");
    }

    private Result verify(String name, String archive, String more) throws Exception {
        Files.writeString(root.resolve("map.csv"), "value,shard\n1,0\n");
        Path job = Files.writeString(root.resolve(name + ".yaml"), """
                name: %s
                columns: {tenant: int, day: int}
                key: [tenant, day]
                shards: {count: 1, column: tenant, rule: map, map: map.csv}
                source: {path: 'source/shard={shard}/'}
                archive: {%s}
                %s
                """.formatted(name, archive, more));
        return Result.run("verify", job, "--json", "--state", root.resolve("state"));
    }
}
