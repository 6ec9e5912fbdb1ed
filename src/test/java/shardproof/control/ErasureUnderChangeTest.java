package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.KnownBug;
import shardproof.common.Parallel;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;

/** An erasure beside things that go wrong or change under it. */
class ErasureUnderChangeTest extends OnErasures {
    @Test
    void aCompactionUnderAnErasureStartsItAgain() throws Exception {
        releaseAll();
        site.store.once(
                WatchedStore.Moment.AFTER_LISTING,
                "archive/",
                1,
                () -> site.move(archive(3), "archive/workspace=3/compacted.parquet"));

        assertThat(erase(tenants(3)).rows()).isEqualTo(3);

        site.delete("archive/workspace=3");
        passes();
    }

    @Test
    void aRepeatedRequestIsOneErasure() throws Exception {
        releaseAll();
        var request = new Request.Named<>(
                "once", new Request.Erase(site.job(), "a request", tenants(3), false, List.of(), false, Map.of()));

        List<Reply.Acted> replies = Parallel.map(List.of(1, 2, 3), 3, _ -> site.call(request));

        assertThat(replies)
                .map(Reply.Acted::act)
                .doesNotContainNull()
                .containsOnly(replies.getFirst().act());
        passes(3);
    }

    @Test
    void erasuresAndReleasesThatComeTogetherAllCount() throws Exception {
        site.verify();

        var _ = Parallel.map(
                List.of(0, 1, 2, 3, 4, 5), 6, each -> each < Site.SHARDS ? site.deletable(each) : erase(tenants(each)));

        site.delete("source");
        for (int workspace = Site.SHARDS; workspace < Site.WORKSPACES; workspace++) {
            site.delete(archive(workspace));
        }
        passes();
        site.delete(archive(1));
        assertThat(damaged()).containsExactly("1 3 0");
    }

    @Test
    void aCertificateWhoseColumnHasLeftTheArchiveFailsOnlyItsOwnShard() throws Exception {
        site.verify();
        site.certificate(1);
        site.write(
                archive(0),
                new TestFile(
                                TestColumn.longs("workspace", 0L),
                                TestColumn.longs("id", 1L),
                                TestColumn.text("title", "title 1"))
                        .bytes());
        site.write(Site.source(0), Row.range(0, 1, 1));
        site.write(archive(1), Row.altered(1));
        site.verifyAs(Site.JOB.replace(", body: string", "").replace("  path:", "  uncompared: [body]\n  path:"));
        SiteActs.waive(site, 0);

        erase(tenants(0));

        assertThat(new Auditor(site).findings()).containsExactly("0 VERIFIED", "1 unaccounted");
    }

    @Test
    void anErasureMovesWithItsArchiveAndLeavesTheNextOneAtItsPathAlone() throws Exception {
        releaseAll();
        erase(tenants(3));
        site.move("archive", "moved");
        String moved = Site.JOB.replace("archive/", "moved/");
        site.verifyAs(moved);

        releaseAnotherJobInto("archive/");
        site.delete(archive(3));

        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
        site.write("job.yaml", moved);
        passes(3);
    }

    @Test
    @KnownBug("an open erasure reaches the next archive at its path until its own job is verified at the new one")
    void soItDoesBeforeItsJobHasBeenVerifiedThere() throws Exception {
        releaseAll();
        erase(tenants(3));
        site.move("archive", "moved");

        releaseAnotherJobInto("archive/");
        site.delete(archive(3));

        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
    }

    @Test
    void anArchiveInASkippedFolderIsAnotherArchive() throws Exception {
        String outer = Site.JOB.replace("archive:\n", "archive:\n  skip: [_other]\n");
        site.write("job.yaml", outer);
        releaseAll();
        releaseAnotherJobInto("archive/_other/");
        String inner = Files.readString(site.path("job.yaml"));
        site.write("job.yaml", outer);

        assertThat(erase(tenants(3)).obligations()).hasSize(1);

        site.write("job.yaml", inner);
        site.delete("archive/_other/workspace=3/part.parquet");
        assertThat(new Auditor(site).findings()).containsExactly("0 released-rows-differ");
    }

    private void releaseAnotherJobInto(String folder) throws IOException {
        site.write("export/shard=0/part.parquet", Row.range(3, 7, 9));
        site.write(folder + "workspace=3/part.parquet", Row.range(3, 7, 9));
        site.write(
                "job.yaml",
                Site.JOB.replace("notes", "other").replace("source/", "export/").replace("archive/", folder));
        site.verify(0);
        site.deletable(0);
    }
}
