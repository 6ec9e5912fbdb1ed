package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.Samples.JOB;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.job.Job;
import shardproof.job.SideSettings;

/** A released column may become optional, or be found elsewhere, but its values must never read as NULL. */
class PassedOverColumnTest {
    private static final SideSettings RENAMED = new SideSettings(null, Map.of("body", "text"), List.of(), List.of());
    private static final SideSettings PASSED_OVER = new SideSettings(null, Map.of(), List.of("text"), List.of());

    @Test
    void anArchivesColumnMayBeOptionalOrUncomparedButNotBoth() {
        Job released = archive("/archive/", RENAMED);
        Job uncompared = archive("/archive/", PASSED_OVER);

        assertThat(refusal(released, released, optional(released))).isNull();
        assertThat(refusal(released, released, uncompared)).isNull();
        assertThat(refusal(released, released, optional(uncompared))).contains("shard 1", "column body");
        assertThat(refusal(released, uncompared, optional(uncompared))).isNotNull();
        assertThat(refusal(JOB, released, optional(uncompared)))
                .as("renamed since its release")
                .isNotNull();
        assertThat(refusal(JOB, JOB, optional(uncompared)))
                .as("never read from there")
                .isNull();
        assertThat(refusal(released, optional(uncompared), optional(uncompared)))
                .as("taken by an earlier version")
                .isNull();
    }

    @Test
    void soMayASources() {
        Job released = source(RENAMED);

        assertThat(refusal(released, released, optional(released))).isNull();
        assertThat(refusal(released, released, optional(source(PASSED_OVER)))).isNotNull();
    }

    @Test
    void aFoldersValueMayLeaveThePathOnlyWhereFilesMustHoldItOrTheArchiveIsAnother() {
        Job released = archive("/archive/{body}/", SideSettings.NONE);

        assertThat(refusal(released, released, archive("/archive/{*}/", SideSettings.NONE)))
                .isNull();
        assertThat(refusal(released, released, optional(archive("/other/", SideSettings.NONE))))
                .isNull();
        assertThat(refusal(released, released, optional(archive("/archive/{*}/", SideSettings.NONE))))
                .isNotNull();
    }

    @Test
    void soMayAPaddedOne() {
        Job released = archive("/archive/{year:04}/", SideSettings.NONE);
        Job after = archive("/archive/{*}/", SideSettings.NONE);

        assertThat(refusal(released, released, after.withColumns(after.columns(), List.of("year"))))
                .isNotNull();
    }

    @Test
    void aReleaseWithoutTermsOrWithoutItsShardIsLeftToTheOtherRules() {
        Release release = Samples.release(JOB);
        var withoutTerms = new Release(release.basis(), release.certificate(), release.receipt(), null, null);

        assertThat(EditRule.readingRefusal(
                        JOB, optional(JOB), new TreeMap<>(Map.of(1, withoutTerms, 2, release)), _ -> List.of()))
                .isNull();
    }

    private static @Nullable String refusal(Job released, Job before, Job after) {
        return EditRule.readingRefusal(
                before, after, new TreeMap<>(Map.of(1, Samples.release(released))), _ -> List.of());
    }

    private static Job archive(String path, SideSettings settings) {
        return JOB.withArchive(path, false, null, settings);
    }

    private static Job source(SideSettings settings) {
        return JOB.withSources(Collections.nCopies(2, new Job.Source("/source/{shard}/", null, null, settings)));
    }

    private static Job optional(Job job) {
        return job.withColumns(job.columns(), List.of("body"));
    }
}
