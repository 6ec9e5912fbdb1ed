package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.code;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.reason;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;

/** What a release protects stays protected when an archive, a source or the state is copied or renamed. */
class CopiedFoldersTest extends OnSite {
    private static final String SECOND = Site.JOB.replace("name: notes", "name: second");
    private static final String ON_COPY = SECOND.replace("archive/", "copy/");

    @Test
    void releasedKeysAreNotExtraInACopyOfTheArchive() throws IOException {
        site.verifyAndRelease();
        site.delete(source(1));
        copy("archive", "copy");

        JobStatus status = site.verifyAs(ON_COPY);

        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(code(status, 1)).isEqualTo(Code.RELEASED_ROWS_AT_RISK);
    }

    @Test
    void otherKeysAreListedIfTheSourceWasCopiedToo() throws IOException {
        site.verifyAndRelease();
        copy("archive", "copy");
        copy("source", "export");
        site.delete("source");
        site.write("copy/workspace=1/more", List.of(Row.of(1, 9)));

        assertThat(offenders(site.verifyAs(ON_COPY.replace("source/", "export/")), 1))
                .containsExactly("extra 1/9");
    }

    @Test
    void soAreThoseOfAnotherTableWithTheSameColumns() throws IOException {
        site.verifyAndRelease();
        site.delete("source");
        site.write("export/shard=1/part", Row.range(1, 11, 12));
        site.write("copy/workspace=1/part", Row.range(1, 11, 13));

        assertThat(offenders(site.verifyAs(ON_COPY.replace("source/", "export/")), 1))
                .containsExactly("extra 1/13");
    }

    @Test
    void anAlteredKeyThatWasListedBeforeAnotherJobsReleaseIsThenToBeKept() throws IOException {
        copy("archive", "copy");
        copy("source", "export");
        site.write(source(1).replace("source/", "export/"), Row.altered(1));
        String second = ON_COPY.replace("source/", "export/");
        assertThat(site.verifyAs(second).shards().get(1).reason()).isNull();
        site.verifyAs(Site.JOB);

        site.verifyAndRelease();

        assertThat(reason(site.verifyAs(second), 1)).contains("keep");
    }

    @ParameterizedTest
    @ValueSource(strings = {"notes", "second"})
    void aReleasedFolderIsNoArchiveUnderAnotherName(String name) throws IOException {
        site.verifyAndRelease();
        copy("source", "export");
        site.move("source", "trash");

        JobStatus status = site.verifyAs(onTrash(name));

        assertThat(status.shards()).allMatch(shard -> shard.code() == Code.RELEASED_FILE_IN_ARCHIVE);
        assertThat(reason(status, 0)).contains("trash/shard=0/part-0.parquet");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyOfItOrHardLinksToItAreOne(boolean linked) throws IOException {
        copy("source", "export");
        copy("source", "trash");
        for (int workspace = 0; linked && workspace < Site.WORKSPACES; workspace++) {
            Path link = site.path(source(workspace).replace("source/", "trash/"));
            Files.delete(link);
            Files.createLink(link, site.path(source(workspace)));
        }
        site.verifyAndRelease();

        assertThat(verdicts(site.verifyAs(onTrash("second")))).containsOnly(VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStateFromABackupIsKnownToBeRestored(boolean overwrittenInPlace) throws IOException {
        site.finish(site.start(List.of(0), false, true));
        String certificate = site.certificate(0);
        site.close();
        copy("state", "backup");
        site.verifyAndRelease();
        site.close();
        site.delete(source(1));
        if (!overwrittenInPlace) {
            site.delete("state");
        }

        copy("backup", "state");

        Request.Status status = new Request.Status("notes", null, null, false);
        assertThat(LocalService.read(site.path("state")).call(status).restored())
                .isTrue();
        assertThat(site.check(0, certificate).code()).isEqualTo(Code.CERTIFICATE_VOID);
        assertThat(reason(site.verify(), 1)).contains("keep");
        site.close();
        assertThat(site.status().restored()).isTrue();
        assertThat(verdicts(site.status())).doesNotContain(VOID);
    }

    @Test
    void itSaysToKeepAnAlteredRowWhoseReleaseItMayLack() throws IOException {
        site.verify();
        site.close();
        copy("state", "backup");
        site.verifyAndRelease();
        site.close();
        site.write(source(1), Row.altered(1));

        copy("backup", "state");

        assertThat(reason(site.verify(), 1)).contains("altered", "keep");
    }

    @Test
    void oneThatWasOnlyRenamedIsNot() throws IOException {
        site.verify();
        site.close();

        site.move("state", "renamed");

        try (LocalService service = LocalService.open(site.path("renamed"), site.store, 1)) {
            JobStatus status = service.call(new Request.Status("notes", null, null, false));
            assertThat(status.restored()).isNull();
            assertThat(verdicts(status)).containsOnly(VERIFIED);
        }
    }

    private static String onTrash(String name) {
        return Site.JOB
                .replace("notes", name)
                .replace("archive/workspace={workspace}/", "trash/")
                .replace("source/", "export/");
    }

    private void copy(String from, String to) throws IOException {
        for (Path file : site.filesBelow(from)) {
            site.write(to + "/" + site.path(from).relativize(file), Files.readAllBytes(file));
        }
    }
}
