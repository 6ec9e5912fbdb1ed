package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.FileTrees;
import shardproof.control.Row;

/** The job b takes the archive of a for its source, and c takes that of b. Each was bundled only after its own release. */
class RestoredMigrationTest {
    @TempDir
    Path root;

    private Site site;
    private Path words;

    @BeforeEach
    void migrateTwice() throws IOException {
        site = new Site(root);
        words = Files.writeString(root.resolve("words"), "seven tall ledgers");
        String source = write("source");
        for (String name : List.of("a", "b", "c")) {
            Path job = Files.writeString(root.resolve(name + ".yaml"), """
                    name: %s
                    columns: {workspace: int, id: int, title: string, body: string}
                    key: [workspace, id]
                    source: {path: %s/}
                    archive: {path: %s/}
                    """.formatted(name, source, write(name)));
            site.run("verify", job, "--shards", 0, "--release").expect(0);
            Files.delete(root.resolve(source + "/part.parquet"));
            site.run("bundle", job, "--out", root.resolve(name + ".zip"), "--passphrase-file", words)
                    .expect(0);
            source = name;
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a b c", "c b a", "c a b a"})
    void theirBundlesBringTheMigrationsBackInAnyOrder(String order) throws IOException {
        FileTrees.deleteIfExists(site.state());
        for (String name : order.split(" ", -1)) {
            site.run("restore", "--bundle", root.resolve(name + ".zip"), "--passphrase-file", words)
                    .expect(0);
        }

        site.run("audit", "--all").expect(0);
        assertThat(Result.run("audit", "--bundle", root.resolve("a.zip"), "--passphrase-file", words)
                        .err())
                .contains("use a newer one");

        Files.write(root.resolve("c/part.parquet"), Row.file(Row.altered(1)).bytes());
        site.run("audit", root.resolve("a.yaml")).expect(1);
    }

    private String write(String folder) throws IOException {
        Files.write(
                Files.createDirectory(root.resolve(folder)).resolve("part.parquet"),
                Row.file(Row.all(1)).bytes());
        return folder;
    }
}
