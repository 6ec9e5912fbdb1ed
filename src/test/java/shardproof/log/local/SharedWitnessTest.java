package shardproof.log.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.FileTrees;
import shardproof.control.LocalService;
import shardproof.log.ListMachine;

/** A state folder that several accounts use, or that moves between versions. */
class SharedWitnessTest {
    private static final String OWNER = "owner";

    @TempDir
    Path root;

    @Test
    void theLossOfAnotherAccountsReleaseIsNoticed() throws IOException {
        Path state = root.resolve("state");
        command(state, "ana", "verdict");
        byte[] head = Files.readAllBytes(state.resolve("head"));
        byte[] list = Files.readAllBytes(state.resolve("witnesses"));
        command(state, "ben", "release");
        assertThat(witness(state, "ana").showsRollback(OWNER)).isFalse();

        Files.write(state.resolve("head"), head);
        Files.write(state.resolve("witnesses"), list);

        assertThat(witness(state, "ana").showsRollback(OWNER)).isTrue();
    }

    @Test
    void soIsAReturnToAnEarlierVersionAndPath() throws IOException {
        Path before = root.resolve("before");
        Path after = root.resolve("after");
        // Earlier versions kept no witness and no branch.
        append(before, "verdict");
        byte[] head = Files.readAllBytes(before.resolve("head"));
        Files.move(before, after);
        command(after, "ana", "release");
        assertThat(witness(after, "ana").showsRollback(OWNER)).isFalse();

        Files.move(after, before);
        Files.write(before.resolve("head"), head);
        Files.delete(before.resolve("branch"));

        assertThat(witness(before, "ana").showsRollback(OWNER)).isTrue();
    }

    @Test
    void anAccountThatIsNewToTheStateNoticesItToo() throws IOException {
        Path state = root.resolve("state");
        command(state, "ben", "verdict");
        byte[] head = Files.readAllBytes(state.resolve("head"));
        command(state, "ben", "release");
        assertThat(witness(state, "ana").showsRollback(OWNER)).isFalse();

        Files.write(state.resolve("head"), head);

        assertThat(witness(state, "ana").showsRollback(OWNER)).isTrue();
    }

    @Test
    void aRollbackThatOneAccountHasRecordedIsNoneToTheOther() throws IOException {
        Path state = root.resolve("state");
        command(state, "ana", "verdict");
        RollbackWitness bens = witness(state, "ben");
        bens.begin(true);
        bens.renew(OWNER);

        assertThat(witness(state, "ana").showsRollback(OWNER)).isFalse();
    }

    @Test
    void norToAMachineWhoseWitnessWasOutOfReach() throws IOException {
        Path state = root.resolve("state");
        command(state, "ana", "verdict");
        Path unmounted = Files.move(root.resolve("home-of-ana"), root.resolve("unmounted"));
        for (int restore = 0; restore < 2; restore++) {
            RollbackWitness bens = witness(state, "ben");
            bens.begin(true);
            bens.renew(OWNER);
        }
        Files.move(unmounted, root.resolve("home-of-ana"));

        assertThat(witness(state, "ana").showsRollback(OWNER)).isFalse();
    }

    @Test
    void aTrialOfTheUpgradeOnACopyLeavesTheOriginalAlone() throws IOException {
        Path state = root.resolve("state");
        append(state, "verdict");

        command(copy(state), "ana", "release");

        assertThat(witness(state, "ana").showsRollback(OWNER)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyThatWasTriedOutMayReplaceOnlyAnOriginalThatHasNotGoneOn(boolean goesOn) throws IOException {
        Path state = root.resolve("state");
        command(state, "ana", "verdict");
        Path backup = copy(state);
        RollbackWitness drill = witness(backup, "ana");
        append(backup, "a longer entry than the original will get");
        drill.begin(true);
        drill.renew(OWNER);
        if (goesOn) {
            command(state, "ana", "release");
        }
        assertThat(witness(backup, "ana").showsRollback(OWNER)).isFalse();

        FileTrees.deleteIfExists(state);
        Files.move(backup, state);

        assertThat(witness(state, "ana").showsRollback(OWNER)).isEqualTo(goesOn);
    }

    @Test
    void aFolderOfWitnessesThatHasGoneIsNotMadeAgain() throws IOException {
        Path state = root.resolve("state");
        command(state, "ana", "verdict");
        FileTrees.deleteIfExists(root.resolve("home-of-ana"));

        command(state, "ben", "release");

        assertThat(root.resolve("home-of-ana")).doesNotExist();
    }

    @Test
    void anotherContainerMayReleaseOnlyWhereItsLossWouldBeNoticed() throws IOException {
        Path state = root.resolve("state");
        command(state, "ana", "verdict");
        Path unmounted = Files.move(root.resolve("home-of-ana"), root.resolve("unmounted"));
        assertThat(command(state, "ben", "verdict").gap()).get().asString().contains("home-of-ana is out of reach");

        Path mountedElsewhere = Files.move(unmounted, root.resolve("home-of-cem"));
        assertThat(command(state, "cem", "verdict").gap()).isEmpty();
        Files.move(mountedElsewhere, root.resolve("home-of-ana"));
        assertThat(command(state, "ben", "release").gap()).isEmpty();
    }

    @Test
    void aNewFolderAtTheSamePathIsAnotherWitness() throws IOException {
        Path state = root.resolve("state");
        assertThat(command(state, "ana", "verdict").gap()).isEmpty();
        FileTrees.deleteIfExists(root.resolve("home-of-ana"));

        assertThat(command(state, "ana", "verdict").gap()).isPresent();
        assertThat(command(state, "ana", "verdict").gap()).isPresent();
    }

    @Test
    void aWitnessThatCannotBeWrittenIsAGapUntilAnotherFolderIsGiven() throws IOException {
        Path state = root.resolve("state");
        Files.createFile(root.resolve("home-of-ana"));

        assertThat(command(state, "ana", "verdict").gap()).get().asString().contains("Set XDG_STATE_HOME");
        assertThat(command(state, "ben", "verdict").gap()).isEmpty();
    }

    @Test
    void theGateRefusesUntilALostWitnessIsGivenUp() throws IOException {
        Path state = root.resolve("state");
        var check = new Request.Check(null, List.of(), false);
        LocalService.open(state).close();
        witness(state.resolve("ledger"), "ana").begin(false);
        FileTrees.deleteIfExists(root.resolve("home-of-ana"));
        Path list = state.resolve("ledger/witnesses");

        try (var service = LocalService.open(state)) {
            assertThat(service.call(new Request.Overview()).jobs()).isEmpty();
            assertThatThrownBy(() -> service.call(check))
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContaining("delete " + list);
        }
        Files.delete(list);
        try (var service = LocalService.open(state)) {
            assertThat(service.call(check).outcomes()).isEmpty();
        }
    }

    private RollbackWitness command(Path state, String account, String entry) throws IOException {
        append(state, entry);
        RollbackWitness witness = witness(state, account);
        witness.begin(false);
        witness.renew(OWNER);
        return witness;
    }

    private Path copy(Path state) throws IOException {
        Path copy = Files.createDirectory(root.resolve("copy"));
        for (String name : state.toFile().list()) {
            Files.copy(state.resolve(name), copy.resolve(name));
        }
        return copy;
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
