package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.ROWS;
import static shardproof.rules.Samples.pending;
import static shardproof.rules.Samples.release;
import static shardproof.rules.Samples.released;
import static shardproof.rules.Samples.years;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;
import shardproof.row.Column;
import shardproof.row.ColumnType;

class EarlierRowsTest {
    private static final ShardState VERIFIED = pending().withVerified("root", ROWS);

    @Test
    void aReleaseOutdatesOnlyTheListsThatCouldHoldItsKeys() {
        assertThat(mayList(JOB, 0, 5, true)).isTrue();
        assertThat(mayList(JOB, 0, 5, false)).isFalse();
        assertThat(mayList(JOB, 1, 5, true)).isFalse();
        assertThat(mayList(years("5", null), 0, 5, true)).isFalse();
        // The release has 6 rows, and the list's source 2.
        assertThat(mayList(JOB, 0, 6, false)).isTrue();
        assertThat(mayList(JOB, 0, 8, false)).isTrue();
        assertThat(mayList(JOB, 1, 6, false)).isFalse();
    }

    private static boolean mayList(Job job, int shard, long archiveRows, boolean sameArchive) {
        Decision.Source source = Samples.source(Samples.EXPORT, new Digest(2, 0, 0));
        var listed = new Decision.Basis("root", "node", 1, archiveRows, source, null);
        return EarlierRows.mayListReleasedKeys(job, shard, listed, 0, Samples.release(years("2", "5")), sameArchive);
    }

    @Test
    void aRestoredLedgerMayLackTheReleaseOfAnAlteredRow() {
        assertThat(EarlierRows.whyKeepAltered(Samples.JOB, 0, true, List.of())).contains("restored");
    }

    @Test
    void underTheSamePlacingAReleaseConcernsOnlyItsOwnShard() {
        assertThat(EarlierRows.releases(JOB, 1, releasing(JOB))).containsExactly(release(JOB));
        assertThat(EarlierRows.releases(JOB, 0, releasing(JOB))).isEmpty();
        assertThat(EarlierRows.releases(Samples.mapped("a"), 0, releasing(JOB))).hasSize(1);
    }

    @Test
    void aReleaseFromAnotherArchiveCountsIfItsKeyIsSimilar() {
        List<EarlierRows.OtherJob> others =
                List.of(new EarlierRows.OtherJob(releasing(JOB), EarlierRows.Place.ELSEWHERE));
        Job byYear =
                new Job("other", JOB.columns(), List.of("year"), "year", null, JOB.sources(), JOB.archivePath(), 1);

        assertThat(EarlierRows.whyKeepAltered(JOB, 1, false, others)).contains("notes");
        assertThat(EarlierRows.whyKeepAltered(JOB, 0, false, others)).isNull();
        assertThat(EarlierRows.whyKeepAltered(byYear, 1, false, others)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"5,9,false", "4,9,true", ",2,false", ",3,true", "5,,false", "3,4,true"})
    void onlyRangesThatOverlapShareRows(@Nullable String from, @Nullable String before, boolean shared) {
        assertThat(EarlierRows.releases(years(from, before), 1, releasing(years("2", "5"))))
                .hasSize(shared ? 1 : 0);
    }

    @Test
    void rangesThatCannotBeComparedMayShareRows() {
        Job byId = JOB.withRange(new Job.Range("id", "5", null));
        Job byDay = JOB.withColumns(List.of(Samples.ID, new Column("year", ColumnType.DATE)), List.of())
                .withRange(new Job.Range("year", "2027-01-01", null));

        assertThat(List.of(JOB, byId, byDay))
                .allMatch(job -> !EarlierRows.releases(job, 1, releasing(years("2", "5")))
                        .isEmpty());
        assertThat(EarlierRows.releases(years("5", null), 1, releasing(JOB))).hasSize(1);
    }

    @Test
    void whatThisJobMayHaveForgottenIsToBeKept() {
        ShardState unplaced = released(release(JOB).withTerms(Samples.terms(JOB).withPlacing(null)));

        assertThat(whyKeep(VERIFIED, released(release(JOB)))).isNull();
        assertThat(whyKeep(pending(), unplaced)).contains("shard rule");
        assertThat(whyKeep(VERIFIED.withVerified("later", Samples.FILES), pending()))
                .contains("other rows");
        assertThat(EarlierRows.whyKeep(job(JOB, pending()), 0, true, null, List.of()))
                .contains("restored");
        assertThat(EarlierRows.whyKeep(job(JOB, pending()), 0, false, "forgotten", List.of()))
                .isEqualTo("forgotten");
    }

    @Test
    void soIsWhatAnotherJobWithTheSameKeyHasVerified() {
        ShardState grown = released(release(JOB, Samples.FILES, "earlier"));

        assertThat(besides(job(JOB, VERIFIED))).contains("the job notes");
        assertThat(besides(job(JOB, released(release(JOB))))).contains("the job notes");
        assertThat(besides(job(JOB, pending(), grown))).contains("the job notes");
        assertThat(besides(releasing(JOB))).isNull();
        assertThat(besides(job(JOB, pending()))).isNull();
        assertThat(besides(job(Samples.job("other", List.of("year"), null, 2), VERIFIED)))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({"SAME,1,1,true", "VANISHED,1,0,true", "ELSEWHERE,0,0,false"})
    void whereTheOtherArchiveLiesDecidesForAnotherKey(
            EarlierRows.Place place, int sameKey, int otherKey, boolean keep) {
        Job byYear = Samples.job("other", List.of("year"), null, 2);

        assertThat(EarlierRows.releasesAtRisk(JOB, 1, new EarlierRows.OtherJob(releasing(JOB), place)))
                .hasSize(sameKey);
        assertThat(EarlierRows.releasesAtRisk(JOB, 1, new EarlierRows.OtherJob(releasing(byYear), place)))
                .hasSize(otherKey);
        assertThat(besides(job(byYear, VERIFIED), place) != null).isEqualTo(keep);
    }

    @Test
    void keysAreSimilarIfOneHasTheOthersColumnsUnderEitherName() {
        Job longer = Samples.job("other", List.of("year", "id"), null, 2);
        Job byYear = Samples.job("other", List.of("year"), null, 2);
        var swapped = new SideSettings(null, Map.of("year", "id", "id", "year"), List.of(), List.of());

        assertThat(EarlierRows.similarKeys(EarlierRows.keyNames(JOB), longer)).isTrue();
        assertThat(EarlierRows.similarKeys(EarlierRows.keyNames(longer), JOB)).isTrue();
        assertThat(EarlierRows.similarKeys(EarlierRows.keyNames(JOB), byYear)).isFalse();
        assertThat(EarlierRows.similarKeys(
                        EarlierRows.keyNames(JOB), byYear.withArchive("/copy/", false, null, swapped)))
                .isTrue();
    }

    @Test
    void theCopyOfAMisplacedSourceRowIsToBeKept() {
        List<Offender> offenders = List.of(
                offender(Offender.Kind.MISPLACED, "1", Offender.Copy.EQUAL),
                offender(Offender.Kind.MISPLACED, "2", Offender.Copy.ABSENT),
                offender(Offender.Kind.EXTRA, "3", null));
        Decision decision = Samples.decision(Verdict.MISMATCH, Samples.basis(ROWS), "", 1);

        assertThat(EarlierRows.misplacedValues(offenders, "id")).containsExactly("1");
        assertThat(EarlierRows.whyKeep(offenders, "id", Set.of("1"))).isNull();
        assertThat(EarlierRows.whyKeep(offenders, "id", Set.of("3"))).contains("id 3", "keep");
        assertThat(decision.withAdvice("a").withAdvice("b").reason()).isEqualTo("a. Also, b");
    }

    private static Offender offender(Offender.Kind kind, String id, Offender.@Nullable Copy copy) {
        return new Offender(kind, Map.of("id", id), List.of(), List.of(), copy, null, null);
    }

    private static @Nullable String whyKeep(ShardState... shards) {
        return EarlierRows.whyKeep(job(JOB, shards), 0, false, null, List.of());
    }

    private static @Nullable String besides(EarlierRows.KeptJob other) {
        return besides(other, EarlierRows.Place.ELSEWHERE);
    }

    private static @Nullable String besides(EarlierRows.KeptJob other, EarlierRows.Place place) {
        return EarlierRows.whyKeep(
                job(JOB, pending()), 0, false, null, List.of(new EarlierRows.OtherJob(other, place)));
    }

    private static EarlierRows.KeptJob releasing(Job job) {
        return job(job, pending(), released(release(job)));
    }

    private static EarlierRows.KeptJob job(Job job, ShardState... shards) {
        return new EarlierRows.KeptJob(job, List.of(shards));
    }
}
