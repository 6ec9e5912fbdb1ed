package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Request;
import shardproof.cli.Result;
import shardproof.common.FileTrees;
import shardproof.control.LocalService;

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

    /** The open service stands for a command that is killed, and so never closes the state. */
    @Test
    void aRollbackOfWhatARunningCommandHasConfirmedIsNoticed() throws IOException {
        generate();
        assertThat(isRestored()).isFalse();
        Path head = folder.resolve("state/ledger/head");
        Path entries = folder.resolve("state/ledger/entries-0");
        byte[] oldHead = Files.readAllBytes(head);
        byte[] oldEntries = Files.readAllBytes(entries);
        try (var service = LocalService.open(folder.resolve("state"))) {
            assertThat(status()).containsOnly("VERIFIED");
            service.call(new Request.Forget("tallybook-revisions"));
            Files.write(head, oldHead);
            Files.write(entries, oldEntries);
            assertThat(status()).containsOnly("VOID");
        }
    }

    @Test
    void aRollbackToBeforeAMoveIsNoticed() throws IOException {
        generate();
        assertThat(isRestored()).isFalse();
        byte[] oldHead = Files.readAllBytes(folder.resolve("state/ledger/head"));
        byte[] oldEntries = Files.readAllBytes(folder.resolve("state/ledger/entries-0"));
        Files.move(folder.resolve("state"), folder.resolve("moved"));
        assertThat(isRestored("moved")).isFalse();
        Files.move(folder.resolve("moved"), folder.resolve("state"));
        Files.write(folder.resolve("state/ledger/head"), oldHead);
        Files.write(folder.resolve("state/ledger/entries-0"), oldEntries);
        assertThat(isRestored()).isTrue();
    }

    @Test
    void workInACopyVoidsNothingInTheOriginal() throws IOException {
        generate();
        assertThat(isRestored()).isFalse();
        Path copy = Files.createDirectories(folder.resolve("copy/ledger"));
        try (var files = Files.newDirectoryStream(folder.resolve("state/ledger"))) {
            for (Path file : files) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
        assertThat(isRestored("copy")).isTrue();
        assertThat(isRestored()).isFalse();
    }

    private List<String> status() {
        return Result.run("status", folder.resolve("data/job.yaml"), "--state", folder.resolve("state"), "--json")
                .json()
                .get("shards")
                .findValuesAsString("verdict");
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
        return isRestored("state");
    }

    private boolean isRestored(String state) {
        return Result.run("verify", folder.resolve("data/job.yaml"), "--state", folder.resolve(state), "--json")
                .expect(0)
                .json()
                .has("restored");
    }
}
