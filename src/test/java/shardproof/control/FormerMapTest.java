package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.cli.Result;

/** The work store is wiped after a job's map has grown, so the map of an earlier release is lost. */
class FormerMapTest extends OnSite {
    private static final String MAP = "value,shard\n0,0\n1,1\n2,2\n3,0\n4,1\n5,2\n";

    /** The command line releases only an archive on a disk. */
    @Override
    @BeforeEach
    public void open(@TempDir Path folder) throws IOException {
        super.open(folder);
    }

    @Test
    void laterReleasesAreStillBundled() throws IOException {
        site.write("job.yaml", Site.JOB.replace("rule: modulo", "rule: map, map: map.csv"));
        site.write("map.csv", MAP);
        site.write("passphrase", "seven tall ledgers");
        releaseAndDelete(0);
        Path first = bundle("first.zip");
        site.write("map.csv", MAP + "7,1\n");
        onJob("verify");

        site.delete("state/work");
        onJob("verify");
        try (FileSystem zip = FileSystems.newFileSystem(first);
                var nodes = Files.newDirectoryStream(zip.getPath("manifest"))) {
            for (Path node : nodes) {
                site.write("state/work/evidence/" + node.getFileName(), Files.readAllBytes(node));
            }
        }
        releaseAndDelete(1);

        Result audit = Result.run(
                "audit", "--json", "--bundle", bundle("second.zip"), "--passphrase-file", site.path("passphrase"));
        assertThat(audit.expect(0).json().required("shards").findValuesAsString("verdict"))
                .containsExactly("VERIFIED", "VERIFIED");
    }

    private void releaseAndDelete(int shard) throws IOException {
        onJob("verify", "--shard", shard, "--release");
        site.delete("source/shard=" + shard);
    }

    private Path bundle(String name) {
        onJob("bundle", "--out", site.path(name), "--passphrase-file", site.path("passphrase"));
        return site.path(name);
    }

    private void onJob(String command, Object... more) {
        Result.run(Stream.concat(
                                Stream.of(command, site.path("job.yaml"), "--state", site.path("state")),
                                Stream.of(more))
                        .toArray())
                .expect(0);
    }
}
