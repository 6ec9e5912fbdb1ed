package shardproof.log.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.KnownBug;
import shardproof.log.ListMachine;

/** Rollbacks of a state folder that its witness misses, although the witness itself has not gone back. */
class OpenRollbacksTest {
    private static final String OWNER = "owner";

    @TempDir
    Path root;

    @Test
    @KnownBug("the witness misses a rollback whose lost commands were all run by another account")
    void theLossOfAnotherAccountsReleaseIsNoticed() throws IOException {
        Path state = root.resolve("state");
        command(state, "ana", "verdict");
        byte[] head = Files.readAllBytes(state.resolve("head"));
        command(state, "ben", "release");

        Files.write(state.resolve("head"), head);

        assertThat(witness(state, "ana").showsRollback(OWNER)).isTrue();
    }

    @Test
    @KnownBug("the witness misses a rollback to before 0.6.0 if the state was moved before 0.6.0 first opened it")
    void soIsAReturnToAnEarlierVersionAndPath() throws IOException {
        Path before = root.resolve("before");
        Path after = root.resolve("after");
        // Earlier versions kept no witness and no branch.
        append(before, "verdict");
        byte[] head = Files.readAllBytes(before.resolve("head"));
        Files.move(before, after);
        command(after, "ana", "release");

        Files.move(after, before);
        Files.write(before.resolve("head"), head);
        Files.delete(before.resolve("branch"));

        assertThat(witness(before, "ana").showsRollback(OWNER)).isTrue();
    }

    private void command(Path state, String account, String entry) throws IOException {
        append(state, entry);
        RollbackWitness witness = witness(state, account);
        witness.begin(false);
        witness.renew(OWNER);
    }

    private RollbackWitness witness(Path state, String account) throws IOException {
        return new RollbackWitness(state, root.resolve("home-of-" + account));
    }

    private static void append(Path state, String entry) throws IOException {
        try (var log = LocalLog.open(state, new ListMachine())) {
            log.append(ListMachine.entry(entry)).join();
        }
    }
}
