package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.Clearance.Grounds.FORGOTTEN;
import static shardproof.rules.Clearance.Grounds.PERMIT;
import static shardproof.rules.Clearance.Grounds.RELEASE;
import static shardproof.rules.Clearance.Grounds.VERDICT;
import static shardproof.rules.Samples.ID;
import static shardproof.rules.Samples.JOB;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.manifest.Page;
import shardproof.manifest.Span;

class ClearedFileRuleTest {
    private static final Page LOCAL = page("/old/a", "/old/z");
    private static final Page REMOTE = page("s3://old/m/a", "s3://old/t/z");

    @Test
    void anArchiveIsSearchedForWhatWasReleasedOrCertified() {
        assertThat(rule(at("/bin/"), RELEASE, true).needsSearch()).isTrue();
        assertThat(rule(at("/bin/"), PERMIT, true).needsSearch()).isTrue();
        assertThat(rule(at("/bin/"), VERDICT, true).needsSearch()).isFalse();
        assertThat(rule(at("/bin/"), FORGOTTEN, true).needsSearch()).isFalse();
    }

    @Test
    void butNotTheirOwnIfThatIsKnown() {
        assertThat(rule(at("/archive/part/"), RELEASE, true).needsSearch()).isFalse();
        assertThat(rule(at("/archive/part/"), RELEASE, false).needsSearch()).isTrue();
    }

    @Test
    void norThatOfATableWithNoColumnInCommon() {
        Job other = JOB.withColumns(List.of(ID), List.of())
                .withArchive("/bin/", false, null, new SideSettings(null, Map.of("id", "n"), List.of(), List.of()));

        assertThat(rule(other, RELEASE, true).needsSearch()).isFalse();
    }

    @Test
    void aRemoteFileIsLookedForOnlyUnderItsOwnPath() {
        assertThat(rule(at("/bin/"), RELEASE, true).pages()).containsExactly(LOCAL);
        assertThat(rule(at("s3://new/"), RELEASE, true).pages()).isEmpty();
        for (String folder : List.of("m", "p", "t")) {
            assertThat(rule(at("s3://old/" + folder + "/"), RELEASE, true).pages())
                    .containsExactly(REMOTE);
        }
    }

    @Test
    void aFileThatIsFoundIsNamed() {
        var refusal = rule(at("/bin/"), PERMIT, true).found("/bin/a");

        assertThat(refusal.code()).isEqualTo(Code.RELEASED_FILE_IN_ARCHIVE);
        assertThat(refusal.reason()).contains("/bin/a", "notes has certified");
    }

    @Test
    void withoutTheManifestOnlyNewerFilesInAnotherFolderPass() {
        assertThat(rule(at("/bin/"), RELEASE, true).withoutManifest(List.of())).isNull();
        assertThat(rule(at("/bin/"), RELEASE, true)
                        .withoutManifest(List.of("/bin/a"))
                        .reason())
                .startsWith("/bin/a:");
        assertThat(rule(at("/old/"), RELEASE, true).withoutManifest(List.of()).reason())
                .startsWith("/old/:");
    }

    @Test
    void andAnyOfAJobThatCouldNotReadThem() {
        assertThat(rule(at("/bin/"), RELEASE, true).doubts(0)).isTrue();
        assertThat(rule(at("/bin/").withColumns(List.of(ID), List.of()), RELEASE, true)
                        .doubts(0))
                .isFalse();
    }

    @Test
    void andAnyOfTheSameJobsOtherShardsWhileTheRowsKeepTheirShard() {
        Job other = Samples.job("other", List.of("id"), null, 2);

        assertThat(rule(JOB, RELEASE, true).doubts(1)).isFalse();
        assertThat(rule(Samples.mapped("a"), RELEASE, true).doubts(1)).isFalse();
        assertThat(rule(JOB, PERMIT, true).doubts(1)).isFalse();
        assertThat(rule(other, RELEASE, true).doubts(1)).isTrue();
        assertThat(rule(JOB, RELEASE, false).doubts(1)).isTrue();
        assertThat(rule(JOB, RELEASE, true, Samples.terms(JOB).withPlacing(null))
                        .doubts(1))
                .isTrue();
        assertThat(rule(Samples.mapped("a"), PERMIT, true).doubts(1)).isTrue();
        assertThat(rule(Samples.years("2020", null), PERMIT, true).doubts(1)).isTrue();
    }

    private static ClearedFileRule rule(Job job, Clearance.Grounds grounds, boolean exact) {
        return rule(job, grounds, exact, Samples.terms(JOB));
    }

    private static ClearedFileRule rule(Job job, Clearance.Grounds grounds, boolean exact, Terms terms) {
        return new ClearedFileRule(
                job,
                new Clearance(
                        JOB,
                        new Clearance.Kind(grounds, terms, exact, SideSettings.NONE),
                        List.of(new Clearance.Source(
                                0, "/old/", "root", List.of(LOCAL, REMOTE), List.of("node"), null))));
    }

    private static Job at(String archive) {
        return JOB.withArchive(archive, false, null, SideSettings.NONE);
    }

    private static Page page(String first, String last) {
        return new Page(first, new Span(first, 2, first, last));
    }
}
