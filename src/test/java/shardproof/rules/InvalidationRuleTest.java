package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.rules.InvalidationRule.Change.ARCHIVE;
import static shardproof.rules.InvalidationRule.Change.NONE;
import static shardproof.rules.InvalidationRule.Change.SOURCE;
import static shardproof.rules.InvalidationRule.byListing;
import static shardproof.rules.Samples.FILES;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.OTHER_FILES;
import static shardproof.rules.Samples.ROWS;
import static shardproof.rules.Samples.decided;
import static shardproof.rules.Samples.mapped;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;

class InvalidationRuleTest {
    private static final ShardState SOUND = decided(VERIFIED);

    @Test
    void onlyReleasedFilesMayDisappear() {
        ShardState released = Samples.released(Samples.release(JOB));

        assertThat(InvalidationRule.sourceFiles(released, OTHER_FILES, false)).isEqualTo(FILES);
        assertThat(InvalidationRule.sourceFiles(released, OTHER_FILES, true)).isEqualTo(OTHER_FILES);
        assertThat(InvalidationRule.sourceFiles(SOUND, OTHER_FILES, false)).isEqualTo(OTHER_FILES);
    }

    @Test
    void releasedFilesMayNotComeBackUnseen() {
        ShardState released = Samples.released(Samples.release(JOB));
        ShardState halfDeleted = released.withListing(FILES, null, 1L);

        assertThat(InvalidationRule.byReturn(halfDeleted, 2L)).isTrue();
        assertThat(InvalidationRule.byReturn(halfDeleted, 1L)).isFalse();
        assertThat(InvalidationRule.byReturn(halfDeleted, null)).isFalse();
        assertThat(InvalidationRule.byReturn(released.withListing(FILES, null, null), 2L))
                .isFalse();
        assertThat(InvalidationRule.byReturn(SOUND.withListing(FILES, null, 1L), 2L))
                .isFalse();
    }

    @Test
    void aSourceVoidsItsShardAndAnyArchiveFileVoidsAll() {
        assertThat(byListing(SOUND, 0, FILES, false, false, null)).isEqualTo(NONE);
        assertThat(byListing(SOUND, 0, null, false, false, null)).isEqualTo(NONE);
        assertThat(byListing(SOUND, 0, OTHER_FILES, true, false, null)).isEqualTo(SOURCE);
        assertThat(byListing(SOUND, 0, FILES, true, false, null)).isEqualTo(ARCHIVE);
    }

    @Test
    void aLiveArchiveVoidsOnlyTheShardsWhoseFilesDiffer() {
        var basis = new Decision.Basis("root", "node", 1, 6, Samples.source(Samples.EXPORT, ROWS), FILES);
        ShardState live = Samples.pending().withDecision(Samples.decision(VERIFIED, basis, "statement", 1));

        assertThat(byListing(live, 0, FILES, true, true, List.of(FILES, ROWS))).isEqualTo(NONE);
        assertThat(byListing(live, 0, FILES, true, true, null)).isEqualTo(NONE);
        assertThat(byListing(live, 0, FILES, false, true, List.of(OTHER_FILES, ROWS)))
                .isEqualTo(ARCHIVE);
        assertThat(byListing(Samples.pending(), 0, FILES, true, true, List.of(OTHER_FILES, ROWS)))
                .isEqualTo(NONE);
    }

    @Test
    void whatAnOffenderSaysOfACopyInAnotherShardIsBoundToAllFiles() {
        var basis = new Decision.Basis("root", "node", 1, 6, Samples.source(Samples.EXPORT, ROWS), FILES);
        var offences = new Decision.Offences(OffenderList.EMPTY, false, Map.of(), true, null, FILES.plus(ROWS));
        ShardState state =
                Samples.pending().withDecision(new Decision(0, 1, MISMATCH, null, null, basis, offences, null, 1));
        ShardState sound =
                Samples.pending().withDecision(new Decision(0, 1, VERIFIED, null, null, basis, null, "statement", 1));

        assertThat(byListing(state, 0, FILES, true, true, List.of(FILES, ROWS))).isEqualTo(NONE);
        assertThat(byListing(state, 0, FILES, true, true, List.of(FILES, FILES)))
                .isEqualTo(ARCHIVE);
        assertThat(byListing(sound, 0, FILES, true, true, List.of(FILES, FILES)))
                .isEqualTo(NONE);
    }

    @Test
    void anEditVoidsTheShardsWhoseComparisonOrCertificateItChanges() {
        Job snapshot = JOB.withSources(List.of(Samples.EXPORT, new Job.Source(Samples.EXPORT.path(), "later", null)));
        List<Job> others = List.of(
                Samples.job("other", JOB.key(), null, 2),
                Samples.job("notes", List.of("id", "year"), null, 2),
                Samples.job("notes", JOB.key(), null, 3),
                JOB.withColumns(List.of(Samples.ID), List.of()),
                JOB.withColumns(JOB.columns(), List.of("body")),
                Samples.years("1", null),
                JOB.withArchive("/moved/", false, null, SideSettings.NONE),
                JOB.withArchive("/archive/", true, null, SideSettings.NONE),
                JOB.withArchive("/archive/", false, LocalDate.of(2099, 1, 1), SideSettings.NONE),
                JOB.withArchive("/archive/", false, null, new SideSettings(null, Map.of(), List.of("x"), List.of())));

        assertThat(InvalidationRule.byEdit(SOUND, 0, JOB, snapshot, List.of())).isFalse();
        assertThat(InvalidationRule.byEdit(SOUND, 1, JOB, snapshot, List.of())).isTrue();
        assertThat(Bindings.agree(JOB, snapshot, 0)).isTrue();
        assertThat(Bindings.agree(JOB, JOB, 2)).isFalse();
        assertThat(Bindings.ofShard(snapshot, 0)).isEqualTo(Bindings.ofShard(JOB, 0));
        assertThat(Bindings.ofShard(JOB.withKeysRepeat(true), 0)).isNotEqualTo(Bindings.ofShard(JOB, 0));
        assertThat(others).allMatch(other -> InvalidationRule.byEdit(SOUND, 0, JOB, other, List.of()));
        assertThat(others).noneMatch(other -> Bindings.agree(JOB, other, 0));
        assertThat(others)
                .map(other -> Bindings.ofShard(other, 0))
                .doesNotHaveDuplicates()
                .doesNotContain(Bindings.ofShard(JOB, 0));
    }

    /** Certificates and releases of every earlier version hold these. */
    @Test
    void aJobWithoutOptionalSettingsKeepsItsHashes() {
        String placing = Json.sha256(JOB.columns(), JOB.key(), "id", "null", 2);

        assertThat(Bindings.ofShard(JOB, 0))
                .isEqualTo(Json.sha256("notes", placing, Map.of("path", "/source/{shard}/"), "/archive/"));
        assertThat(Bindings.ofEncoding(JOB))
                .isEqualTo(Json.sha256(
                        JOB.columns(), JOB.key(), Map.of("encoding", "tagged/1", "rowHash", "nh64x2-aes256/1")));
    }

    @Test
    void newEntriesOfTheMapVoidNoVerified() {
        assertThat(byMap(SOUND, Set.of(), Set.of())).isFalse();
        assertThat(byMap(SOUND, Set.of(1), Set.of(1))).isFalse();
        assertThat(byMap(SOUND, Set.of(0), Set.of(1))).isTrue();
        assertThat(byMap(SOUND, Set.of(1), Set.of(0))).isTrue();
        assertThat(byMap(decided(MISMATCH), Set.of(), Set.of())).isTrue();
        assertThat(InvalidationRule.byEdit(
                        SOUND, 0, JOB, mapped("a"), List.of(new Placing.Move(Placing.of(JOB), Set.of(), Set.of()))))
                .isTrue();
        assertThat(InvalidationRule.movesRows(mapped("a"), mapped("b"), move(Set.of(), Set.of())))
                .isFalse();
        assertThat(InvalidationRule.movesRows(mapped("a"), mapped("b"), move(Set.of(1), Set.of())))
                .isTrue();
    }

    @Test
    void anotherCapVoidsOnlyListsOfOffenders() {
        Job capped = new Job("notes", JOB.columns(), JOB.key(), "id", null, JOB.sources(), JOB.archivePath(), 1);

        assertThat(InvalidationRule.byEdit(SOUND, 0, JOB, capped, List.of())).isFalse();
        assertThat(InvalidationRule.byEdit(decided(MISMATCH), 0, JOB, capped, List.of()))
                .isTrue();
        assertThat(InvalidationRule.byEdit(decided(MISMATCH), 0, JOB, JOB, List.of()))
                .isFalse();
    }

    @Test
    void onlyAMismatchThatStandsListsExtraKeys() {
        var extra = Samples.offences(Offender.Kind.EXTRA);
        ShardState state = Samples.pending()
                .withDecision(new Decision(0, 1, MISMATCH, null, null, Samples.basis(ROWS), extra, null, 1));

        assertThat(InvalidationRule.listsExtraKeys(state)).isTrue();
        assertThat(InvalidationRule.listsExtraKeys(state.raise("changed"))).isFalse();
        assertThat(InvalidationRule.listsExtraKeys(decided(MISMATCH))).isFalse();
    }

    private static boolean byMap(ShardState state, Set<Integer> losing, Set<Integer> gaining) {
        return InvalidationRule.byEdit(state, 0, mapped("a"), mapped("b"), move(losing, gaining));
    }

    private static List<Placing.Move> move(Set<Integer> losing, Set<Integer> gaining) {
        return List.of(new Placing.Move(Placing.of(mapped("a")), losing, gaining));
    }
}
