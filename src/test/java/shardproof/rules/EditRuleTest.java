package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.Samples.BODY;
import static shardproof.rules.Samples.EXPORT;
import static shardproof.rules.Samples.ID;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.LATER;
import static shardproof.rules.Samples.YEAR;
import static shardproof.rules.Samples.job;
import static shardproof.rules.Samples.mapped;
import static shardproof.rules.Samples.release;
import static shardproof.rules.Samples.years;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Digest;
import shardproof.row.Column;
import shardproof.row.ColumnType;

class EditRuleTest {
    private static final Job WIDER = JOB.withColumns(List.of(LATER, BODY, ID, YEAR), List.of("later"));
    private static final Job RETYPED =
            JOB.withColumns(List.of(ID, YEAR, new Column("body", ColumnType.BYTES)), List.of());

    @Test
    void whatMadeTheReleasedDigestMayNotChange() {
        assertThat(refusal(JOB, job("notes", List.of("id", "year"), null, 3))).contains("shard 1", "the key");
        assertThat(refusal(JOB, JOB.withKeysRepeat(true))).contains("the setting unique");
        assertThat(refusal(JOB.withKeysRepeat(true), JOB)).contains("the setting unique");
        assertThat(refusal(JOB, years("1", null))).contains("the range");
        assertThat(refusal(years("1", "5"), years("1", "4"))).contains("the range");
        assertThat(refusal(JOB, RETYPED)).contains("the column body");
        assertThat(refusal(JOB, JOB.withColumns(List.of(ID, YEAR), List.of()))).contains("the column body");
        assertThat(refusal(JOB, WIDER.withColumns(WIDER.columns(), List.of()))).contains("later may be added only");
    }

    @Test
    void anOptionalColumnMayComeAnywhereAndKeepsTheSlots() {
        assertThat(refusal(JOB, WIDER)).isNull();
        assertThat(EditRule.hashing(WIDER, List.of(release(JOB))).slots()).containsExactly("id", "year", "body");
        assertThat(EditRule.hashing(WIDER, List.of()).slots()).containsExactly("later", "body", "id", "year");
        assertThat(EditRule.hashing(WIDER, List.of(release(RETYPED))).slots()).startsWith("later");
    }

    @Test
    void aColumnThatTheReleasedFilesHeldUncomparedMayNotBecomeOptional() {
        var settings = new SideSettings(null, Map.of(), List.of("later"), List.of());
        Job uncompared = JOB.withSources(Collections.nCopies(2, new Job.Source(EXPORT.path(), null, null, settings)));

        Job inArchive = JOB.withArchive("/archive/", false, null, settings);
        var renamed = new SideSettings(null, Map.of("other", "later"), List.of(), List.of());
        Job other = JOB.withColumns(List.of(ID, YEAR, BODY, new Column("other", ColumnType.INT)), List.of("other"));

        assertThat(refusal(uncompared, WIDER)).contains("later may be added only");
        assertThat(refusal(inArchive, WIDER)).contains("later may be added only");
        assertThat(refusal(inArchive, other)).isNull();
        assertThat(refusal(inArchive, other.withArchive("/archive/", false, null, renamed)))
                .contains("other may be added only");
    }

    @Test
    void aReleasedShardMayLoseNoValue() {
        Placing from = Placing.of(mapped("a"));

        assertThat(refusal(JOB, job("notes", List.of("id"), null, 3))).contains("the shard rule");
        assertThat(refusal(mapped("a"), mapped("b"))).contains("the shard rule");
        assertThat(refusal(mapped("a"), mapped("b"), new Placing.Move(from, Set.of(1), Set.of(0))))
                .isNotNull();
        assertThat(refusal(mapped("a"), mapped("b"), new Placing.Move(Placing.of(mapped("c")), Set.of(), Set.of())))
                .isNotNull();
        assertThat(refusal(mapped("a"), mapped("b"), new Placing.Move(from, Set.of(0), Set.of(1))))
                .isNull();
    }

    @Test
    void aReleaseOfUnknownPlacingOnlyNeedsItsShard() {
        Release unknown = release(JOB).withTerms(Samples.terms(JOB).withPlacing(null));
        var releases = new TreeMap<>(Map.of(1, unknown));

        assertThat(EditRule.refusal(JOB, mapped("a"), releases, List.of())).isNull();
        assertThat(EditRule.refusal(JOB, job("notes", List.of("id"), null, 1), releases, List.of()))
                .isNotNull();
    }

    @Test
    void aJobThatHasStrayedFromAReleaseMayBeEditedAndMayGoBack() {
        Release unknown = new Release(Samples.basis(Samples.ROWS), "statement", "receipt", null, null);
        var mixed = new TreeMap<>(Map.of(0, release(RETYPED), 1, release(JOB)));

        assertThat(EditRule.refusal(JOB, WIDER, new TreeMap<>(Map.of(0, unknown)), List.of()))
                .isNull();
        assertThat(EditRule.difference(unknown, JOB)).contains("the columns");
        assertThat(EditRule.refusal(JOB, RETYPED, mixed, List.of())).isNull();
        assertThat(EditRule.refusal(JOB, years("1", null), mixed, List.of())).contains("shard 1");
        assertThat(EditRule.refusal(JOB, job("notes", List.of("id"), null, 3), mixed, List.of()))
                .isNotNull();
    }

    @Test
    void restoredReleasesNeedTheSameTerms() {
        Job reordered = JOB.withColumns(List.of(BODY, ID, YEAR), List.of());
        Release unplaced = release(JOB).withTerms(Samples.terms(JOB).withPlacing(null));
        Job byYear = new Job(
                "notes", JOB.columns(), List.of("id", "year"), "year", "a".repeat(64), JOB.sources(), "/archive/", 1);

        assertThat(restore(JOB, release(JOB))).isNull();
        assertThat(restore(JOB, unplaced)).isNull();
        assertThat(restore(mapped("a"), release(mapped("b")))).isNull();
        assertThat(restore(mapped("a"), release(JOB))).isNull();
        assertThat(restore(JOB, release(mapped("a")))).isNull();
        assertThat(restore(JOB, release(years("1", null)))).contains("range");
        assertThat(restore(JOB, release(job("notes", List.of("id", "year"), null, 3))))
                .contains("the key");
        assertThat(restore(JOB, release(JOB).withTerms(Samples.terms(JOB).withFormerMeanings(true))))
                .contains("the version");
        assertThat(restore(JOB, release(reordered))).contains("the order of the columns");
        assertThat(restore(JOB, release(job("notes", List.of("id"), null, 3)))).contains("the shard rule");
        assertThat(restore(byYear, release(job("notes", List.of("id", "year"), "a", 2))))
                .contains("the shard rule");
        assertThat(restore(JOB, new Release(Samples.basis(Samples.ROWS), "", "", null, null)))
                .isNotNull();
    }

    @Test
    void restoredReleasesJoinInTheOrderOfTheirRows() {
        Release first = release(JOB, new Digest(5, 0, 0), "first");
        Release second = release(JOB, new Digest(6, 0, 0), "second");
        Release third = release(JOB, new Digest(6, 0, 0), "third");

        assertThat(EditRule.merge(List.of(second), List.of(first, second, third)))
                .containsExactly(first, second, third);
    }

    private static @Nullable String restore(Job job, Release restored) {
        return EditRule.restoreRefusal(job, List.of(release(job)), List.of(restored));
    }

    private static @Nullable String refusal(Job before, Job after, Placing.Move... moves) {
        return EditRule.refusal(before, after, new TreeMap<>(Map.of(1, release(before))), List.of(moves));
    }
}
