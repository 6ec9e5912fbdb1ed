package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.Samples.EXPORT;
import static shardproof.rules.Samples.ROWS;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Digest;

class RereadingTest {
    private static final Decision.Source RELEASED = Samples.source(EXPORT, ROWS);
    private static final Digest LEFT = new Digest(2, 7, 7);
    private static final Job.Source EDITED = new Job.Source(
            EXPORT.path(), null, null, new SideSettings(null, Map.of("id", "key"), List.of(), List.of()));

    @Test
    void filesThatReadAsBeforeContradictNothing() {
        assertThat(new Rereading(null, null, List.of(), ROWS).contradiction(RELEASED, EXPORT))
                .isNull();
        assertThat(new Rereading(null, null, List.of(), null).contradiction(RELEASED, EXPORT))
                .isNull();
    }

    @Test
    void otherBytesOrOtherRowsDo() {
        assertThat(new Rereading(null, null, List.of("a was changed"), null).contradiction(RELEASED, EXPORT))
                .extracting(Refusal::code)
                .isEqualTo(Code.FILE_UNSTABLE);
        assertThat(new Rereading(null, null, List.of(), new Digest(6, 3, 5)).contradiction(RELEASED, EXPORT))
                .extracting(Refusal::code)
                .isEqualTo(Code.RELEASED_TERMS_DIFFER);
    }

    @Test
    void soDoesAFaultUnlessEditedSettingsExplainIt() {
        Rereading columns = new Rereading(new Refusal(Code.COLUMNS_DIFFER, "a"), null, List.of(), null);
        Rereading damaged = new Rereading(new Refusal(Code.FILE_DAMAGED, "a"), null, List.of(), null);

        assertThat(columns.contradiction(RELEASED, EXPORT))
                .extracting(Refusal::code)
                .isEqualTo(Code.COLUMNS_DIFFER);
        assertThat(columns.contradiction(RELEASED, EDITED)).isNull();
        assertThat(damaged.contradiction(RELEASED, EDITED))
                .extracting(Refusal::code)
                .isEqualTo(Code.FILE_DAMAGED);
    }

    @Test
    void onlyAnEditThatCouldCauseAFaultExplainsIt() {
        Rereading columns = new Rereading(new Refusal(Code.COLUMNS_DIFFER, "a"), null, List.of(), null);
        Job.Source leavingOut = new Job.Source(
                EXPORT.path(), null, null, new SideSettings("cold", Map.of(), List.of("batch"), List.of("_x")));

        assertThat(columns.contradiction(RELEASED, leavingOut)).isNotNull();
        assertThat(columns.contradiction(Samples.source(leavingOut, ROWS), EXPORT))
                .isNull();
    }

    @Test
    void filesThatWereNotReadLeaveADoubt() {
        Refusal columns = new Refusal(Code.COLUMNS_DIFFER, "a");
        Refusal denied = new Refusal(Code.FILE_UNREADABLE, "b");

        assertThat(new Rereading(null, null, List.of(), null).doubt()).isNull();
        assertThat(new Rereading(columns, null, List.of(), null).doubt())
                .extracting(Refusal::code)
                .isEqualTo(Code.COLUMNS_DIFFER);
        assertThat(new Rereading(null, denied, List.of(), null).doubt())
                .extracting(Refusal::code)
                .isEqualTo(Code.FILE_UNREADABLE);
    }

    @Test
    void aListingCountsUntilTodaysReaderHasPassedTheFiles() {
        Release release = Samples.release(Samples.JOB);

        Digest all = release.source().files();

        assertThat(heeds(release.withReading(new Release.Reading(Decision.READER, all))))
                .isFalse();
        assertThat(heeds(release.withReading(new Release.Reading(Decision.READER, LEFT))))
                .isFalse();
        assertThat(heeds(release.withReading(new Release.Reading(Decision.READER, new Digest(2, 8, 8)))))
                .isTrue();
        assertThat(heeds(release.withReading(new Release.Reading(Decision.READER, null))))
                .isTrue();
        assertThat(heeds(release.withReading(new Release.Reading(Decision.READER - 1, all))))
                .isTrue();
        assertThat(heeds(release)).isTrue();
    }

    @Test
    void foldersMayHoldLaterColumnsAndOptionalOnesThatAnEarlierVersionIgnored() {
        Job wider = Samples.JOB.withColumns(List.of(Samples.ID, Samples.LATER), List.of("later"));
        Release narrow = Samples.release(Samples.JOB);

        assertThat(Rereading.unreadInFolders(narrow, Samples.JOB)).isEmpty();
        assertThat(Rereading.unreadInFolders(narrow.withBorneOut(true), wider)).containsExactly("later");
        assertThat(Rereading.unreadInFolders(Samples.release(wider), wider)).containsExactly("later");
        assertThat(Rereading.unreadInFolders(Samples.release(wider).withBorneOut(true), wider))
                .isEmpty();
        assertThat(Rereading.unreadInFolders(new Release(narrow.basis(), "c", "r", null, null), wider))
                .isEmpty();
    }

    @Test
    void aContradictionStaysWithItsDigest() {
        Release release = Samples.release(Samples.JOB);
        Release contradicted = release.withBorneOut(false);
        Release other = Samples.release(Samples.JOB, new Digest(6, 3, 5), "other");

        assertThat(Rereading.earlierFinding(release, RELEASED)).isNull();
        assertThat(Rereading.earlierFinding(release.withBorneOut(true), RELEASED))
                .isNull();
        assertThat(Rereading.earlierFinding(contradicted, RELEASED)).isNotNull();
        assertThat(Rereading.earlierFinding(contradicted, other.source())).isNull();

        assertThat(release.after(null).borneOut()).isTrue();
        assertThat(release.after(release).borneOut()).isNull();
        assertThat(release.after(contradicted).borneOut()).isFalse();
        assertThat(other.after(contradicted).borneOut()).isTrue();
        var otherFiles = new Decision.Source(EXPORT, List.of(), Samples.OTHER_FILES, ROWS, "encoding", 0);
        var again = new Release(new Decision.Basis("root", "node", 1, 6, otherFiles, null), "c", "r", null, null);
        assertThat(again.after(contradicted).borneOut()).isTrue();
    }

    private static boolean heeds(Release release) {
        return Samples.pending()
                .withReleases(List.of(release))
                .withListing(release.source().files(), null, 2L)
                .withLeftFiles(LEFT)
                .hasUnreadRelease();
    }
}
