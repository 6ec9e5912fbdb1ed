package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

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
    void norItsOwnInALiveArchive() throws IOException {
        String own = goLiveAndDeleteTheRest();

        assertThat(site.check(0, own).refusal()).isNull();
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
        assertThat(site.check(0, own).refusal()).isNull();
    }

    @Test
    void whereAMismatchThatCitesAllFilesStandsBesideIt() throws IOException {
        String own = goLiveAndDeleteTheRest();
        site.delete(archive(2));
        site.write(archive(2), Row.altered(2));

        assertThat(verdicts(site.verify())).containsExactly(VERIFIED, VERIFIED, MISMATCH);
        assertThat(site.check(0, own).refusal()).isNull();
        assertThat(verdicts(site.status())).containsExactly(VERIFIED, VERIFIED, MISMATCH);
    }

    @Test
    void andAWriteWhoseTimeIsSetBackStillVoidsIt() throws IOException {
        String own = goLiveAndDeleteTheRest();
        FileTime written = Files.getLastModifiedTime(site.path(archive(3)));
        byte[] content = Files.readAllBytes(site.path(archive(3)));
        byte[] other = Row.file(Row.all(3).reversed()).bytes();
        assertThat(other).hasSameSizeAs(content).isNotEqualTo(content);
        Files.write(site.path(archive(3)), other);
        Files.setLastModifiedTime(site.path(archive(3)), written);

        assertThat(site.check(0, own).code()).isEqualTo(Code.CERTIFICATE_VOID);
    }

    /** Returns shard 0's certificate. */
    private String goLiveAndDeleteTheRest() throws IOException {
        site.verifyAs(Site.JOB.replace("archive:\n", "archive:\n  live: true\n"));
        String own = site.certificate(0);
        site.delete(source(3));
        return own;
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
