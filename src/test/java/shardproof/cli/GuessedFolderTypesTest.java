package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.input.Inputs;

/** A text that only a folder holds must come back from an engine that guesses its type. */
class GuessedFolderTypesTest {
    @TempDir
    private Path root;

    @ParameterizedTest
    @CsvSource({"00501, 3", "0x1F, 3", "1.10, 3", "1e3, 3", "2024-1-5, 3", "501, 0", "2024-01-05, 0", "north, 0"})
    @CsvSource({"7d, 3", "1.5F, 3", "inf, 3", "epoch, 3", "0.1234567890123456789, 3", "7w, 0", "1.5, 0"})
    @CsvSource({"123456789012345678901234567890123456789, 3", "12345678901234567890123456789012345678, 0"})
    void oneThatWouldNotNeedsTheOperatorsWord(String text, int exitCode) throws Exception {
        Inputs.writeParquet(root.resolve("source/part"), "SELECT 1 AS id, '" + text + "' AS zip", "");
        Inputs.writeParquet(root.resolve("archive/zip=" + text + "/part"), "SELECT 1 AS id", "");

        assertThat(verify("").expect(exitCode).out().contains("typed-folders")).isEqualTo(exitCode != 0);
        verify("typed-folders").expect(0);
        verify("").expect(exitCode);
    }

    private Result verify(String assumed) throws Exception {
        Path job = Files.writeString(root.resolve("job.yaml"), """
                name: notes
                columns: {id: int, zip: string}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {path: source/}
                archive: {path: 'archive/zip={zip}/', assume: [%s]}
                """.formatted(assumed));
        return Result.run("verify", job, "--json", "--state", root.resolve("state"));
    }
}
