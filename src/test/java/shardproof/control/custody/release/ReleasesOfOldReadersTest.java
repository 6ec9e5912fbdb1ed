package shardproof.control.custody.release;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Site;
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

    @Test
    void andSoIsItsBundle() throws IOException {
        MemoryStore store = unpack("column-order");
        byte[] export;
        try (var service = LocalService.open(site.path("state"), store, 2)) {
            export = service.call(new Request.Export(site.job().name())).bytes();
        }

        try (var service = LocalService.open(site.path("fresh"), store, 2)) {
            site.use(service);
            site.call(new Request.Import(export));
            Reply.Auditing audit = site.call(new Request.Audit(site.job(), null, null, true));
            var result = new Request.Status(audit.job().name(), null, null, false);
            Site.await(() -> site.call(result).finishedRun() >= audit.run());
            assertSound(site.call(result));
        }
    }

    private static void assertSound(JobStatus status) {
        checkState(status.shards().stream().allMatch(ShardStatus::released), status);
        assertThat(status.shards())
                .allSatisfy(
                        shard -> assertThat(shard.verdict()).as(shard.reason()).isEqualTo(VERIFIED));
    }

    private JobStatus audit(String state) throws IOException {
        try (var service = LocalService.open(site.path("state"), unpack(state), 2)) {
            site.use(service);
            return site.audit();
        }
    }

    private MemoryStore unpack(String state) throws IOException {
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
        return store;
    }
}
