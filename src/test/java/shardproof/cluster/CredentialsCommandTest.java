package shardproof.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.cli.Main;
import shardproof.cli.Result;
import shardproof.common.Jvm;
import shardproof.common.PrivateFiles;

@Timeout(120)
class CredentialsCommandTest {
    private Path root;
    private Path folder;

    @BeforeEach
    void init(@TempDir Path temporary) {
        root = temporary;
        folder = root.resolve("credentials");
        Result.run("credentials", "init", "--dir", folder, "--controls", "a=127.0.0.1:7400")
                .expect(0);
        Result.run("credentials", "add", "--dir", folder, "--role", "operator", "--name", "ana")
                .expect(0);
    }

    /** The test plays a revocation that has read the list, and writes it back only once the other has had its chance. */
    @Test
    void aRevocationWaitsForAnotherAndKeepsItsName() throws Exception {
        Process revoke;
        try (FileChannel file = PrivateFiles.open(folder.resolve("authority/lock"));
                var _ = file.lock()) {
            revoke = Jvm.process(
                            List.of(), Main.class, List.of("credentials", "revoke", "--dir=" + folder, "--name=ana"))
                    .start();
            String waiting = "-> POSIX +ADVISORY +WRITE +" + revoke.pid() + " ";
            while (!revoke.waitFor(20, TimeUnit.MILLISECONDS)
                    && Files.readAllLines(Path.of("/proc/locks")).stream()
                            .noneMatch(line -> line.matches(".*" + waiting + ".*"))) {
                Thread.onSpinWait();
            }
            Files.writeString(folder.resolve("authority/revoked"), "reader\n");
            Files.writeString(folder.resolve("a/revoked"), "reader\n");
        }
        assertThat(revoke.waitFor()).isZero();
        assertThat(Files.readAllLines(folder.resolve("a/revoked"))).containsExactly("ana", "reader");
    }

    @Test
    void noNewAuthorityIsMadeBesideTheCredentialsOfOneThatIsKeptOffline() throws IOException {
        Files.move(folder.resolve("authority"), root.resolve("offline"));

        Result again = Result.run("credentials", "init", "--dir", folder, "--controls", "a=127.0.0.1:7400");

        assertThat(again.expect(2).err()).contains(folder.resolve("a").toString());
        assertThat(folder.resolve("authority")).doesNotExist();
    }

    @Test
    void whatAKilledCommandHasLeftCountsAsNoCredential() throws IOException {
        Path draft = Files.createDirectory(folder.resolve(".draft-7f"));
        try (var files = Files.newDirectoryStream(folder.resolve("a"), "*.pem")) {
            for (Path file : files) {
                Files.copy(file, draft.resolve(file.getFileName()));
            }
        }

        assertThat(Result.run("credentials", "renew", "--dir", folder).expect(0).out())
                .contains("ana")
                .doesNotContain(".draft");
    }

    @Test
    void aRenewalHandsOutNeitherTheAuthorityNorWhatIsRevoked() {
        Result.run("credentials", "revoke", "--dir", folder, "--name", "ana").expect(0);

        assertThat(Result.run("credentials", "renew", "--dir", folder).expect(0).out())
                .contains(folder.resolve("a") + " ")
                .doesNotContain(
                        folder.resolve("authority").toString(),
                        folder.resolve("ana").toString());
    }

    @Test
    void theAuthorityAloneRevokesWhatItHasIssued() throws IOException {
        Path safe = Files.createDirectory(root.resolve("safe"));
        Files.move(folder.resolve("authority"), safe.resolve("authority"));

        assertThat(revoke(safe, "ana").expect(0).out()).contains(safe + "/authority/revoked");
        assertThat(Files.readAllLines(safe.resolve("authority/revoked"))).containsExactly("ana");
        assertThat(revoke(safe, "anna").expect(2).err()).contains("--unrecorded");
    }

    @Test
    void anEarlierVersionsCredentialIsRevokedThoughItsFolderIsGone() throws IOException {
        Files.delete(folder.resolve("authority/issued"));
        revoke(folder, "reader").expect(0);
        Files.move(folder.resolve("ana"), root.resolve("laptop"));

        Result.run("credentials", "revoke", "--dir", folder, "--name", "ana", "--unrecorded")
                .expect(0);
        assertThat(Files.readAllLines(folder.resolve("a/revoked"))).containsExactly("ana", "reader");
    }

    private static Result revoke(Path credentials, String name) {
        return Result.run("credentials", "revoke", "--dir", credentials, "--name", name);
    }
}
