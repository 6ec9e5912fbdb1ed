package shardproof.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.cli.Result;
import shardproof.row.Column;

/**
 * Flips single bits in files of pyarrow, Polars and DuckDB. If a file still passes as an archive of the same rows, all
 * three engines must answer as they did before. {@code -Dreader.flips} sets the flips of each file.
 */
@Tag("slow")
@Tag("tools")
class BitFlipTest {
    private static final int FLIPS_PER_FILE = Integer.getInteger("reader.flips", 200);

    @Test
    void noArchivePassesThatAnEngineMisreadsOrRejects(@TempDir Path folder) throws Exception {
        Result.of(Result.process(Path.of("."), "scripts/install-tools", "writers"))
                .expect(0);
        engines("write", folder);
        List<String> passed = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.sorted().toList()) {
                passingFlips(file).forEach(bit -> passed.add(file.getFileName() + " " + bit));
            }
        }
        assertThat(passed).as("flips of what no reader needs").isNotEmpty();
        Files.write(folder.resolve("flips"), passed);
        assertThat(engines("judge", folder)).isEmpty();
    }

    static List<Integer> passingFlips(Path file) throws IOException, FileFault {
        byte[] bytes = Files.readAllBytes(file);
        MemorySegment segment = MemorySegment.ofArray(bytes);
        List<Column> columns = Tables.columns(segment);
        Tables.Read intact = Tables.readAsArchive(segment);
        assertThat(intact.deferred()).as("the intact %s", file).isNull();
        List<Integer> bits = new ArrayList<>(
                IntStream.range(0, bytes.length * Byte.SIZE).boxed().toList());
        Collections.shuffle(bits, new Random(1));
        return bits.stream()
                .limit(FLIPS_PER_FILE)
                .filter(bit -> passes(bytes, bit, columns, intact))
                .toList();
    }

    private static boolean passes(byte[] file, int bit, List<Column> columns, Tables.Read intact) {
        byte[] flipped = file.clone();
        flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        try {
            return Tables.read(TestFile.segment(flipped), columns, Tables.ARCHIVE, PathValues.NONE)
                    .equals(intact);
        } catch (FileFault e) {
            return false;
        }
    }

    private static String engines(String command, Path folder) throws Exception {
        ProcessBuilder python =
                Result.process(Path.of("."), ".tools/writers/bin/python", "tools/flips/engines.py", command, folder);
        python.environment().put("POLARS_MAX_THREADS", "1");
        return Result.of(python).expect(0).out();
    }
}
