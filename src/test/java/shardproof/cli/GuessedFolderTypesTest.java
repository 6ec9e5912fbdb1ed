package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.input.Inputs;

/** A text that only a folder holds gets a warning if an engine that guesses its type would change it. */
class GuessedFolderTypesTest {
    @TempDir
    private Path root;

    @ParameterizedTest
    @CsvSource({
        "00501, true",
        "0x1F, true",
        "1.10, true",
        "1e3, true",
        "2024-1-5, true",
        "501, false",
        "2024-01-05, false",
        "north, false"
    })
    @CsvSource({
        "7d, true",
        "1.5F, true",
        "inf, true",
        "epoch, true",
        "0.1234567890123456789, true",
        "7w, false",
        "1.5, false"
    })
    @CsvSource({"123456789012345678901234567890123456789, true", "12345678901234567890123456789012345678, false"})
    void theOperatorsWordEndsTheWarning(String text, boolean warns) throws Exception {
        Inputs.writeParquet(root.resolve("source/part"), "SELECT 1 AS id, '" + text + "' AS zip", "");
        Inputs.writeParquet(root.resolve("archive/zip=" + text + "/part"), "SELECT 1 AS id", "");

        assertThat(verify("").expect(0).out().contains("guessed-folder")).isEqualTo(warns);
        assertThat(verify("typed-folders").expect(0).out()).doesNotContain("guessed-folder");
        assertThat(verify("").expect(0).out().contains("guessed-folder")).isEqualTo(warns);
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
