package shardproof.control.listing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;

/** A finding belongs to the file: it reaches every job that has read it, whatever the path, the side or the reading. */
class FileFindingsTest extends OnSite {
    private static final String SECOND = Site.JOB.replace("name: notes", "name: second");
    private static final byte[] OTHER_ROWS = Row.file(Row.altered(1)).bytes();

    @Test
    void rotThatLooksLikeAMistakeInTheFindersJobFile() throws IOException {
        site.verify();
        String stored = new String(Files.readAllBytes(site.path(archive(1))), ISO_8859_1);
        site.rot(archive(1), stored.replace("title", "tItle").getBytes(ISO_8859_1));

        assertThat(Site.code(site.verifyAs(SECOND), 1)).isEqualTo(Code.COLUMNS_DIFFER);

        assertThatIsInDoubt(Site.JOB);
    }

    @Test
    void rotThatTheFinderReadsAsItsSource() throws IOException {
        site.verify();
        site.rot(archive(1), OTHER_ROWS);

        site.verifyAs(SECOND.replace("count: 3", "count: 6")
                .replace("archive/workspace={workspace}/", "source/")
                .replace("source/shard={shard}/", "archive/workspace={shard}/"));

        assertThatIsInDoubt(Site.JOB);
    }

    @Test
    void rotInAFileThatALiveJobHasScannedForALaterWave() throws IOException {
        String live = Site.JOB.replace("source:", "  live: true\nsource:");
        site.write("job.yaml", live);
        site.verify(0);
        site.rot(archive(1), OTHER_ROWS);

        site.verifyAs(SECOND);

        assertThat(verdicts(site.verifyAs(live))).containsExactly(VERIFIED, MISMATCH, VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatTheFinderReachesUnderAnotherPath(boolean unreadable) throws IOException {
        mountArchiveAsAlias();
        site.verify();
        String alias = archive(1).replace("archive", "alias");
        if (unreadable) {
            site.store.always(Moment.BEFORE_READ, alias, () -> {
                throw new IOException(alias + ": Input/output error");
            });
        } else {
            site.rot(alias, new byte[OTHER_ROWS.length]);
        }

        assertThat(verdicts(site.verifyAs(SECOND.replace("archive/", "alias/"))))
                .containsOnly(REFUSED);

        site.write("job.yaml", Site.JOB);
        assertThat(site.release(1, null).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.release(1, null).refusal()).isNull();
    }

    @Test
    void aFileOfAnArchiveThatLiesInsideTheFindersBesideAFolderOfALongerName() throws IOException {
        site.move("archive", "all/eu");
        site.write("all/eu-old/part", List.of(Row.of(7, 1)));
        site.write("all/a/part", List.of(Row.of(7, 2)));
        String inner = Site.JOB.replace("archive/", "all/eu/");
        site.verifyAs(inner);
        site.rot(archive(1).replace("archive", "all/eu"), new byte[OTHER_ROWS.length]);

        site.verifyAs(SECOND.replace("archive/workspace={workspace}/", "all/"));

        assertThatIsInDoubt(inner);
    }

    @Test
    void aFindingOutlastsTheUndoingOfAnEdit() throws IOException {
        site.verify();
        site.rot(archive(1), new byte[OTHER_ROWS.length]);
        site.verifyAs(Site.JOB.replace("source:", "  uncompared: [ingested]\nsource:"));

        assertThat(verdicts(site.verifyAs(Site.JOB))).containsOnly(REFUSED);
    }

    @Test
    void soundReadsAndDamageInASiblingFolderStopNothingAndCostNoRead() throws IOException {
        mountArchiveAsAlias();
        site.verify();
        site.write("archive-old/workspace=1/part.parquet", "not Parquet");

        assertThat(verdicts(site.verifyAs(SECOND.replace("archive/", "alias/"))))
                .containsOnly(VERIFIED);
        assertThat(verdicts(site.verifyAs(SECOND.replace("archive/", "archive-old/"))))
                .containsOnly(REFUSED);

        site.takeReads();
        assertThat(verdicts(site.verifyAs(Site.JOB))).containsOnly(VERIFIED);
        assertThat(site.takeReads()).isEmpty();
        assertThat(site.release(1, null).refusal()).isNull();
    }

    /** Hard links have their files' versions, as a second mount would show them. */
    private void mountArchiveAsAlias() throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            Path link = site.path(archive(workspace).replace("archive", "alias"));
            MoreFiles.createParentDirectories(link);
            Files.createLink(link, site.path(archive(workspace)));
        }
        site.store.mounts.put(site.path("alias") + "/", site.path("archive") + "/");
    }

    private void assertThatIsInDoubt(String job) throws IOException {
        site.write("job.yaml", job);
        assertThat(site.release(1, null).code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
        assertThat(verdicts(site.verify()).get(1)).isNotEqualTo(VERIFIED);
    }
}
