package shardproof.log.local;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.log.ListMachine.padded;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.log.ListMachine;

class RollbackWitnessTest {
    @TempDir
    Path folder;

    @TempDir
    Path elsewhere;

    /** The larger entry leads to a snapshot, and so to a shorter file. */
    @ParameterizedTest
    @ValueSource(ints = {10, 2 << 20})
    void aLogThatHasGoneBackIsNoticedUntilThatIsRecorded(int bytes) throws IOException {
        write("verdict", 1000);
        byte[] head = Files.readAllBytes(folder.resolve("head"));
        write("release", bytes);
        renew(false);
        assertThat(witness().showsRollback("owner")).isFalse();

        Files.write(folder.resolve("head"), head);
        assertThat(witness().showsRollback("owner")).isTrue();
        assertThat(witness().showsRollback("a new deployment")).isTrue();
        renew(true);
        assertThat(witness().showsRollback("owner")).isFalse();
    }

    @Test
    void aWitnessThatIsMissingOrBehindShowsNothing() throws IOException {
        write("verdict", 10);
        assertThat(witness().showsRollback("owner")).isFalse();
        renew(false);
        write("release", 10);
        assertThat(witness().showsRollback("owner")).isFalse();
    }

    /** No length shows these, since an earlier version kept none, and the earlier branch is whole. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReturnToAnEarlierBranchOrVersionIsNoticed(boolean earlierVersion) throws IOException {
        write("verdict", 10);
        renew(false);
        byte[] branch = Files.readAllBytes(folder.resolve("branch"));
        renew(true);
        assertThat(witness().showsRollback("owner")).isFalse();

        Files.delete(folder.resolve("branch"));
        if (!earlierVersion) {
            Files.write(folder.resolve("branch"), branch);
        }
        assertThat(witness().showsRollback("owner")).isTrue();
        assertThat(witness().showsRollback("a new deployment")).isFalse();
    }

    private void renew(boolean diverged) throws IOException {
        RollbackWitness witness = witness();
        witness.begin(diverged);
        witness.renew("owner");
    }

    private RollbackWitness witness() throws IOException {
        return new RollbackWitness(folder, elsewhere);
    }

    private void write(String text, int bytes) throws IOException {
        try (var log = LocalLog.open(folder, new ListMachine())) {
            log.append(padded(text, bytes)).join();
        }
    }
}
