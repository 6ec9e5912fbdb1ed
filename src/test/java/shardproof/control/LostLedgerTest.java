package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.cli.Result;
import shardproof.common.FileTrees;

class LostLedgerTest {
    @TempDir
    Path folder;

    @Test
    void aStateWithEvidenceButNoLedgerCountsAsRestored() throws IOException {
        generate();
        assertThat(isRestored()).isFalse();
        FileTrees.deleteIfExists(folder.resolve("state/ledger"));
        assertThat(isRestored()).isTrue();
    }

    /** The folder's mark stays valid, as it does in a snapshot of the file system. */
    @Test
    void aStateThatWasRolledBackCountsAsRestored() throws IOException {
        generate();
        assertThat(isRestored()).isFalse();
        Path head = folder.resolve("state/ledger/head");
        Path entries = folder.resolve("state/ledger/entries-0");
        byte[] oldHead = Files.readAllBytes(head);
        byte[] oldEntries = Files.readAllBytes(entries);
        assertThat(isRestored()).isFalse();
        Files.write(head, oldHead);
        Files.write(entries, oldEntries);
        assertThat(isRestored()).isTrue();
    }

    private void generate() {
        Result.run(
                        "generate",
                        "--out",
                        folder.resolve("data"),
                        "--rows=100",
                        "--workspaces=4",
                        "--shards=2",
                        "--damage=none")
                .expect(0);
    }

    private boolean isRestored() {
        return Result.run("verify", folder.resolve("data/job.yaml"), "--state", folder.resolve("state"), "--json")
                .expect(0)
                .json()
                .has("restored");
    }
}
