package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.common.Backups;
import shardproof.common.FileTrees;
import shardproof.common.Jvm;

/** Whatever has an obligation or an act can be bundled, and a bundle that is called written can be restored. */
class WrittenBundleTest {
    private static final String ON_SMALL_DISK = """
            mount -t tmpfs -o "size=$1" tmpfs backups || exit 99
            "${@:2}" --out backups/bundle.zip || exit
            cp backups/bundle.zip "saved-$1.zip"
            """;

    @TempDir
    Path root;

    private Site site;
    private Path words;

    @BeforeEach
    void verify() throws IOException {
        site = Site.clean(root);
        words = Files.writeString(root.resolve("words"), "seven tall ledgers");
        site.onJob("verify").expect(0);
    }

    @Test
    @Tag("slow")
    void aNearlyFullDiskGivesAWholeBundleOrAFailure() throws Exception {
        assumeTrue(Result.of(Result.process(root, "sh", "-c", "unshare -rm mount -t tmpfs tmpfs data"))
                        .exitCode()
                == 0);
        site.onJob("verify", "--shards", "0-3", "--release").expect(0);
        Files.createDirectory(root.resolve("backups"));
        List<Integer> exitCodes = new ArrayList<>();

        // The last failure before the first success is the one that leaves the least out.
        int tooSmall = 0;
        int enough = 64;
        while (enough - tooSmall > 1) {
            int pages = (tooSmall + enough) / 2;
            String size = 4 * pages + "k";
            ProcessBuilder command = Jvm.process(
                    List.of("-XX:TieredStopAtLevel=1"),
                    Main.class,
                    List.of("bundle", site.job().toString(), "--state=" + site.state(), "--passphrase-file=" + words));
            command.command().addAll(0, List.of("unshare", "-rm", "bash", "-c", ON_SMALL_DISK, "bash", size));
            Result written = Result.of(command.directory(root.toFile()));
            exitCodes.add(written.exitCode());
            if (written.exitCode() == 0) {
                Result.run(
                                "restore",
                                "--bundle",
                                root.resolve("saved-" + size + ".zip"),
                                "--passphrase-file",
                                words,
                                "--state",
                                root.resolve("state-" + size))
                        .expect(0);
                enough = pages;
            } else {
                tooSmall = pages;
            }
        }

        assertThat(exitCodes).contains(0).anyMatch(code -> code != 0);
    }

    @Test
    void anErasureBeforeAnyGateOutlastsTheLedger() throws IOException {
        Path bundle = root.resolve("bundle.zip");
        site.onJob("bundle", "--out", bundle, "--passphrase-file", words).expect(2);
        Path match = Files.writeString(root.resolve("match.csv"), "workspace_id\n3\n");
        site.onJob("erase", "--match", match, "--reason", "a request").expect(0);
        Path tenant = site.data().resolve("archive/workspace=3");
        Backups.copy(tenant, root.resolve("erased"));
        FileTrees.deleteIfExists(tenant);
        site.onJob("verify").expect(1);

        site.onJob("bundle", "--out", bundle, "--passphrase-file", words).expect(0);
        FileTrees.deleteIfExists(site.state());
        site.run("restore", "--bundle", bundle, "--passphrase-file", words).expect(0);
        Backups.copy(root.resolve("erased"), tenant);

        site.onJob("verify", "--shards", "0-2").expect(0);
        assertThat(site.onJob("verify", "--shards", 3, "--release").exitCode()).isNotZero();
    }
}
