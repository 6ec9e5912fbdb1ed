package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.Role;
import shardproof.cli.Result;
import shardproof.cluster.ClusterFile;
import shardproof.cluster.TestCluster;
import shardproof.common.FileTrees;
import shardproof.control.OnSite;
import shardproof.control.Row;

/** Real processes lose the only two disks that hold some voids, and go on from the third. */
@Tag("slow")
class RecoveryTest extends OnSite {
    private static final String LATE = "archive/workspace=0/late.parquet";

    @Test
    void noCertificateWhoseVoidWasLostPassesAgain() throws Exception {
        try (TestCluster cluster = TestCluster.start(site.path("cluster"), Map.of(), "--workers", 1)) {
            site.use(cluster.api(Role.OPERATOR));
            Path remembered = certify(cluster, "remembered.json");
            ClusterFile.Node survivor = cluster.leader();
            cluster.signal("KILL", survivor);
            voidByAFileThatComesAndGoes(cluster, remembered);
            // The recovered ledger will give its next verdict this one's generation, for the same files.
            Path forgotten = certify(cluster, "forgotten.json");
            voidByAFileThatComesAndGoes(cluster, forgotten);

            cluster.down().expect(0);
            for (ClusterFile.Node node : cluster.file().nodes()) {
                if (!node.name().equals(survivor.name())) {
                    FileTrees.deleteIfExists(Path.of(node.data()));
                }
            }
            assertThat(cluster.up("--recover", "fire", "--from", survivor.name())
                            .expect(3)
                            .err())
                    .contains("add --lost");
            String lost = cluster.file().nodes().stream()
                    .filter(node -> node.isControl() && !node.name().equals(survivor.name()))
                    .map(ClusterFile.Node::name)
                    .collect(Collectors.joining(","));
            cluster.up("--recover", "fire", "--from", survivor.name(), "--lost", lost)
                    .expect(0);

            assertThat(verdicts(site.status())).containsOnly(VOID);
            giveUpTheForgottenCertificate(cluster, remembered);
            assertThat(gate(cluster, "release", remembered).expect(1).err()).contains("is void", "recovered: fire");
            Path current = certify(cluster, "current.json");
            for (Path old : List.of(remembered, forgotten)) {
                assertThat(gate(cluster, "release", old).expect(1).err()).contains("is void");
            }
            gate(cluster, "release", current).expect(0);
        }
    }

    /** This account has seen it, and has no bundle, so it passes no gate until it deletes the checkpoint that it is told to. */
    private static void giveUpTheForgottenCertificate(TestCluster cluster, Path certificate)
            throws IOException, InterruptedException {
        Result refused = gate(cluster, "release", certificate).expect(3);
        assertThat(refused.out()).isEmpty();
        Matcher advice = Pattern.compile("restore the latest bundle of notes.* delete (.+) to go on")
                .matcher(refused.err());
        assertThat(advice.find()).as(refused.err()).isTrue();
        Files.delete(Path.of(advice.group(1)));
    }

    private Path certify(TestCluster cluster, String name) throws IOException, InterruptedException {
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        site.write(
                name,
                gate(cluster, "certificate", site.path("job.yaml")).expect(0).out());
        return site.path(name);
    }

    private void voidByAFileThatComesAndGoes(TestCluster cluster, Path certificate)
            throws IOException, InterruptedException {
        site.write(LATE, Row.all(0));
        gate(cluster, "check", certificate).expect(1);
        site.delete(LATE);
    }

    private static Result gate(TestCluster cluster, String command, Path file)
            throws IOException, InterruptedException {
        return cluster.run(command, file, "--shard", 0);
    }
}
