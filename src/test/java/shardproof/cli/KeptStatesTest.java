package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * A state and a bundle as the launcher of each format really wrote them, with their archive, which has moved since. Shards 0
 * and 1 are released, and shard 2 has a withdrawn and an open certificate. From format 7 on, workspace 3 has been erased, and
 * an open erasure has taken workspace 4, but not yet 5.
 */
@ParameterizedClass
@ValueSource(ints = {6, 7})
class KeptStatesTest {
    @Parameter
    private int format;

    @TempDir
    Path root;

    @BeforeEach
    void unpack() throws IOException {
        try (FileSystem zip =
                        FileSystems.newFileSystem(Path.of("src/test/resources/launcher-format-" + format + ".zip"));
                Stream<Path> files = Files.walk(zip.getPath(""))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                MoreFiles.createParentDirectories(root.resolve(file.toString()));
                Files.copy(file, root.resolve(file.toString()));
            }
        }
        Files.writeString(root.resolve("passphrase"), "seven tall ledgers");
    }

    @Test
    void theStateOwesWhatItOwed() throws IOException {
        auditsWith("--state", root.resolve("state"), "--shards", "0-2");
    }

    @Test
    void soDoesTheBundle() throws IOException {
        auditsWith("--bundle", root.resolve("bundle.zip"), "--passphrase-file", root.resolve("passphrase"));
    }

    private void auditsWith(Object... where) throws IOException {
        Object[] audit =
                ObjectArrays.concat(new Object[] {"audit", root.resolve("job.yaml"), "--json"}, where, Object.class);
        JsonNode whole = Result.run(audit).expect(0).json();
        assertThat(whole.required("shards")).hasSize(3);
        assertThat(whole.required("erasures")).hasSize(format - 6);

        Files.delete(Site.dataFiles(root.resolve("archive/workspace=6")).getFirst());

        assertThat(Result.run(audit)
                        .expect(1)
                        .json()
                        .requiredAt("/shards/0/damaged")
                        .findValuesAsString("value"))
                .isEqualTo(format == 6 ? List.of() : List.of("6"));
    }
}
