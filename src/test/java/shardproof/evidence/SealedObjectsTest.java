package shardproof.evidence;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.Sha256;
import shardproof.control.custody.export.JobExport;

class SealedObjectsTest {
    @Test
    void aDraftGetsAnObjectOnlyInEncryptedForm(@TempDir Path draft) throws Exception {
        JobExport export = JobExport.parse(Files.readAllBytes(Path.of("src/test/resources/format-12/export.json")));
        byte[] map = "value,shard\n7770000,0\n".getBytes(ISO_8859_1);
        var objects = new SealedObjects(new EvidenceFolder(draft, false), export);

        objects.put(Sha256.hex(map), map);

        try (Stream<Path> files = Files.walk(draft)) {
            assertThat(files.filter(Files::isRegularFile))
                    .singleElement()
                    .satisfies(file -> assertThat(file).content(ISO_8859_1).doesNotContain("7770000"));
        }
        assertThat(objects.find(Sha256.hex(map))).contains(map);
    }
}
