package shardproof.control;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.workstore.MemoryStore;

/** Three states of 0.3.0, with their archives. In each, every shard is released and its source is deleted. */
class ReleasesOfOldReadersTest extends OnSite {
    private static final Path KEPT = Path.of("src/test/resources/releases-of-0.3.0.zip");

    @Test
    void aReleaseWithAFolderInItsKeyIsAudited() throws IOException {
        assertSound(audit("plain-folder"));
    }

    @Test
    void aReleaseWithTheNullFolderInItsKeyIsAudited() throws IOException {
        assertSound(audit("null-folder"));
    }

    @Test
    void aReleaseUnderAnotherColumnOrderIsAudited() throws IOException {
        assertSound(audit("column-order"));
    }

    private static void assertSound(JobStatus status) {
        checkState(status.shards().stream().allMatch(ShardStatus::released), status);
        assertThat(status.shards())
                .allSatisfy(
                        shard -> assertThat(shard.verdict()).as(shard.reason()).isEqualTo(VERIFIED));
    }

    private JobStatus audit(String state) throws IOException {
        var store = new MemoryStore();
        try (var zip = new ZipFile(KEPT.toFile())) {
            for (ZipEntry entry : zip.stream()
                    .filter(each -> each.getName().startsWith(state + "/"))
                    .toList()) {
                String name = entry.getName().substring(state.length() + 1);
                byte[] content = zip.getInputStream(entry).readAllBytes();
                if (name.equals("job.yaml")) {
                    site.write(name, content);
                } else if (name.startsWith("ledger/")) {
                    site.write("state/" + name, content);
                } else {
                    store.objects.put(
                            name.replaceFirst("^input/", "s3://example/")
                                    .replaceFirst("^work/", LocalService.workFolder(site.path("state"))),
                            content);
                }
            }
        }
        try (var service = LocalService.open(site.path("state"), store, 2)) {
            site.use(service);
            return site.audit();
        }
    }
}
