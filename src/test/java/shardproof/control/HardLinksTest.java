package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.common.KnownBug;

/** A local archive whose files are hard links of the source's. Shard 0 is released, and one of its files deleted. */
class HardLinksTest extends OnSite {
    private String certificate;

    @BeforeEach
    void linkReleaseAndDelete() throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.delete(archive(workspace));
            Files.createLink(site.path(archive(workspace)), site.path(source(workspace)));
        }
        site.verify(0, 1);
        certificate = site.certificate(1);
        assertThat(site.deletable(0)).containsExactly(source(0), source(3));
        site.delete(source(0));
    }

    @Test
    void deletingAReleasedFileVoidsNoOtherShard() throws IOException {
        assertThat(site.check(1, certificate).refusal()).isNull();
        assertThat(site.deletable(0)).containsExactly(source(3));
        site.delete(source(3));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
        assertThat(site.check(1, certificate).refusal()).isNull();
        assertThat(site.deletable(2)).containsExactly(source(2), source(5));
    }

    @Test
    @KnownBug("in a live archive, deleting a hard-linked source file voids its own shard")
    void norItsOwnInALiveArchive() throws IOException {
        site.verifyAs(Site.JOB.replace("archive:\n", "archive:\n  live: true\n"));
        String own = site.certificate(0);
        site.delete(source(3));

        assertThat(site.check(0, own).refusal()).isNull();
    }

    @Test
    void theArchiveMayBeRenamedAfterwards() throws IOException {
        site.delete(source(3));
        site.move("archive", "moved");
        site.verifyAs(Site.JOB.replace("archive/", "moved/"));

        assertThat(site.deletable(2)).containsExactly(source(2), source(5));
    }

    @Test
    void aWriteWhoseTimeIsSetBackStillDoes() throws IOException {
        assertThat(site.check(1, certificate).refusal()).isNull();
        FileTime written = Files.getLastModifiedTime(site.path(archive(0)));
        site.write(archive(0), Row.altered(0));
        Files.setLastModifiedTime(site.path(archive(0)), written);

        assertThat(site.check(1, certificate).code()).isEqualTo(Code.CERTIFICATE_VOID);
    }

    @Test
    void andSoDoesAnyChangeToAFileThatWasNotReleased() throws IOException {
        Files.setPosixFilePermissions(site.path(archive(2)), PosixFilePermissions.fromString("rw-rw----"));

        assertThat(site.check(1, certificate).code()).isEqualTo(Code.CERTIFICATE_VOID);
    }

    @Test
    void orARename() throws IOException {
        site.move(archive(0), archive(0) + ".moved");

        assertThat(site.check(1, certificate).code()).isEqualTo(Code.CERTIFICATE_VOID);
    }
}
