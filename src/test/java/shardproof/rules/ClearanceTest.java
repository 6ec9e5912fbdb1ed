package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.rules.Clearance.Grounds.PERMIT;
import static shardproof.rules.Clearance.Grounds.RELEASE;
import static shardproof.rules.Clearance.Grounds.VERDICT;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.ROWS;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import shardproof.certificate.Certificate;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;

class ClearanceTest {
    private static final Job WITHOUT_BODY = JOB.withColumns(List.of(Samples.ID, Samples.YEAR), List.of());
    private static final Digest MORE_ROWS = new Digest(9, 7, 8);
    private static final ShardState VERIFIED_ONCE = Samples.decided(VERIFIED).withVerified("root", ROWS);
    private static final Permit OF_ROOT = new Permit(0, Samples.basis(ROWS), "statement", Samples.terms(JOB));

    @Test
    void aShardThatWasNeverVerifiedClearsNothing() {
        assertThat(Clearance.of(JOB, List.of(Samples.decided(MISMATCH)), List.of(), true))
                .isEmpty();
    }

    @Test
    void eachSourceIsClearedOnItsStrongestGrounds() {
        assertThat(grounds(VERIFIED_ONCE, List.of(), false)).containsExactly(VERDICT);
        assertThat(grounds(VERIFIED_ONCE, List.of(OF_ROOT), false)).containsExactly(PERMIT);
        assertThat(grounds(Samples.released(Samples.release(JOB)), List.of(OF_ROOT), true))
                .containsExactly(RELEASE);
    }

    @Test
    void aReleaseStandsForCertifiedRowsOnlyOnTheirTerms() {
        Clearance certified = Clearance.of(JOB, List.of(VERIFIED_ONCE), List.of(OF_ROOT), false)
                .getFirst();
        var unplaced = new Clearance.Kind(PERMIT, Samples.terms(JOB).withPlacing(null), true, SideSettings.NONE);

        assertThat(certified.isCoveredBy(Samples.release(JOB))).isTrue();
        assertThat(List.of(WITHOUT_BODY, Samples.years("1", "2"), Samples.mapped("a")))
                .noneMatch(other -> certified.isCoveredBy(Samples.release(other)));
        assertThat(certified.isCoveredBy(new Release(Samples.basis(ROWS), "statement", "receipt", null, null)))
                .isFalse();
        assertThat(new Clearance(JOB, unplaced, List.of()).isCoveredBy(Samples.release(JOB)))
                .isFalse();
    }

    @Test
    void aCheckThatNamedNoShardMayHaveBeenOfAny() {
        assertThat(grounds(VERIFIED_ONCE, List.of(), true)).containsExactly(PERMIT);
        assertThat(grounds(VERIFIED_ONCE.withVerified("later", ROWS), List.of(OF_ROOT), true))
                .containsExactly(PERMIT, VERDICT);
    }

    @Test
    void aLaterExportIsClearedBesideTheReleasedOne() {
        ShardState released = Samples.released(Samples.release(JOB));
        ShardState later = released.withDecision(Samples.decision(VERIFIED, Samples.basis(MORE_ROWS), "next", 2))
                .withVerified("next", MORE_ROWS);
        ShardState refused = released.withDecision(Decision.refused(0, 1, new Refusal(Code.ROW_COUNT, "too few")));

        assertThat(grounds(later, List.of(), false)).containsExactly(RELEASE, VERDICT);
        assertThat(grounds(later.withDecision(released.decision()), List.of(), false))
                .containsExactly(RELEASE);
        assertThat(grounds(refused, List.of(), false)).containsExactly(RELEASE);
        assertThat(only(refused).archiveNodes()).containsExactly("node");
    }

    @Test
    void onlyTheManifestKnowsTheFilesOfAVerdictThatWasReplaced() {
        Clearance replaced = only(Samples.decided(MISMATCH).withVerified("first", ROWS));

        assertThat(replaced.pages()).isEmpty();
        assertThat(replaced.manifests()).containsExactly("first");
        assertThat(replaced.archiveNodes()).containsExactly("first", "node");
        assertThat(only(VERIFIED_ONCE).pages())
                .isEqualTo(Samples.basis(ROWS).source().pages());
        assertThat(only(VERIFIED_ONCE).manifests()).isEmpty();
    }

    @Test
    void releasedRowsAreLookedForWhereTheyWereLastSeen() {
        ShardState compacted = Samples.pending()
                .withReleases(List.of(Samples.release(JOB)), new ShardState.Holding("root", "compacted"));

        assertThat(only(compacted).archiveNodes()).containsExactly("compacted");
    }

    @Test
    void shardsOfOneKindAreTakenTogetherEvenBeyondTodaysCount() {
        var skipping = new SideSettings(null, Map.of(), List.of(), List.of("*.crc"));
        Job job = JOB.withSources(List.of(new Job.Source("/source/", null, null, skipping)));

        List<Clearance> found =
                Clearance.of(job, List.of(VERIFIED_ONCE, VERIFIED_ONCE, VERIFIED_ONCE), List.of(), false);

        assertThat(found).map(each -> each.kind().settings()).containsExactly(skipping, SideSettings.NONE);
        assertThat(found).map(each -> each.sources().size()).containsExactly(1, 2);
    }

    @Test
    void aCertificateTellsOfTheTimeAndOfTermsThatWereNotRecorded() {
        Instant at = Instant.parse("2026-03-01T00:00:00Z");
        Instant listed = at.plusSeconds(60);
        String statement = new Certificate(
                        "deployment",
                        "notes",
                        0,
                        1,
                        "0".repeat(64),
                        "/source/",
                        "/first/",
                        null,
                        "0".repeat(64),
                        6,
                        6,
                        Map.of(),
                        "0".repeat(64),
                        at.toString(),
                        Json.MAPPER.createObjectNode())
                .statement();
        var old = new Release(Samples.basis(ROWS), statement, "receipt", null, null);
        Job moved = JOB.withArchive("/second/", false, null, SideSettings.NONE);

        assertThat(only(Samples.released(old)).archivePaths()).containsExactly("/archive/", "/first/");
        assertThat(only(Samples.released(old.withTerms(Samples.terms(moved)))).archivePaths())
                .containsExactly("/archive/", "/second/");
        assertThat(only(Samples.released(old)).archivePathsThen()).containsExactly("/first/");
        assertThat(only(Samples.released(old)).madeBefore(listed)).isEqualTo(at);
        assertThat(only(VERIFIED_ONCE).madeBefore(listed)).isEqualTo(listed);
        assertThat(only(Samples.pending().withVerified("root", ROWS)).madeBefore(listed))
                .isEqualTo(listed);
    }

    @Test
    void aReleaseCoversAVerdictOnlyWithBothItsFilesAndItsRows() {
        ShardState released = Samples.released(Samples.release(JOB));

        assertThat(released.hasReleasedRows(Samples.basis(ROWS).source())).isTrue();
        assertThat(released.hasReleasedRows(
                        verifiedOn("next", MORE_ROWS, null).verifiedBasis().source()))
                .isFalse();
        assertThat(released.hasReleasedRows(
                        verifiedOn("next", ROWS, "new files").verifiedBasis().source()))
                .isFalse();
    }

    @Test
    void aPermitOutlastsAReleaseOfFewerColumns() {
        assertThat(grounds(Samples.released(Samples.release(WITHOUT_BODY)), List.of(OF_ROOT), false))
                .containsExactly(RELEASE, PERMIT);
    }

    @Test
    void aPermitsRowsAreLastSeenByAVerdictOnTheSameRows() {
        assertThat(lastSeen(verifiedOn("next", ROWS, "new files"))).isEqualTo(Map.of("next node", List.of(0)));
        assertThat(lastSeen(verifiedOn("next", MORE_ROWS, "new files"))).isEqualTo(Map.of("node", List.of(0)));
        assertThat(lastSeen(Samples.pending())).isEqualTo(Map.of("node", List.of(0)));
    }

    @Test
    void aForgottenJobLeavesItsPermitsAlone() {
        List<Clearance> left = Clearance.leftBy(JOB, List.of(VERIFIED_ONCE, VERIFIED_ONCE), List.of(OF_ROOT));

        assertThat(left).map(each -> each.kind().grounds()).containsExactly(Clearance.Grounds.FORGOTTEN);
        assertThat(left.getFirst().lastSeen()).isEqualTo(Map.of("node", List.of(0)));
    }

    @Test
    void aVerdictKeepsItsTermsThroughEdits() {
        ShardState edited = VERIFIED_ONCE.beforeEdit(0, JOB, WITHOUT_BODY).beforeEdit(0, WITHOUT_BODY, JOB);
        List<Clearance> found = Clearance.of(WITHOUT_BODY, List.of(edited), List.of(), false);

        assertThat(found).map(each -> each.kind().terms()).containsExactly(Samples.terms(JOB));
        assertThat(found.getFirst().pages())
                .isEqualTo(Samples.basis(ROWS).source().pages());
        assertThat(grounds(edited, List.of(OF_ROOT), false)).containsExactly(PERMIT);
    }

    @Test
    void evenIfItWasReplacedBefore() {
        ShardState edited =
                Samples.decided(MISMATCH).withVerified("first", ROWS).beforeEdit(0, JOB, WITHOUT_BODY);

        assertThat(edited.verified().formers())
                .containsExactly(new FormerVerdict("first", ROWS, null, Samples.EXPORT, Samples.terms(JOB)));
        assertThat(edited.withVerified("second", ROWS).verified().formers()).hasSize(1);
    }

    @Test
    void unlessItsTermsStayOrAReleaseHasThem() {
        ShardState released = Samples.released(Samples.release(JOB));

        assertThat(VERIFIED_ONCE.beforeEdit(0, JOB, Samples.mapped("a"))).isEqualTo(VERIFIED_ONCE);
        assertThat(released.beforeEdit(0, JOB, WITHOUT_BODY)).isEqualTo(released);
        assertThat(Samples.pending().beforeEdit(0, JOB, WITHOUT_BODY)).isEqualTo(Samples.pending());
    }

    @Test
    void andUntilItsRowsOrItsFilesAreVerifiedAgain() {
        assertThat(grounds(verifiedOn("next", MORE_ROWS, "new files"), List.of(), false))
                .hasSize(2);
        for (ShardState later : List.of(
                verifiedOn("root", MORE_ROWS, "new files"),
                verifiedOn("next", ROWS, "new files"),
                verifiedOn("next", MORE_ROWS, null))) {
            assertThat(later.verified().formers()).isEmpty();
        }
    }

    /** After an edit, a second VERIFIED. Its source has the first one's files if {@code page} is null. */
    private static ShardState verifiedOn(String manifest, Digest rows, String page) {
        Decision.Source first = Samples.basis(ROWS).source();
        List<Page> pages = page == null
                ? first.pages()
                : List.of(new Page(page, first.pages().getFirst().span()));
        var source = new Decision.Source(first.export(), pages, first.files(), rows, first.encoding(), 0);
        var basis = new Decision.Basis(manifest, manifest + " node", 1, rows.count(), source, null);
        return VERIFIED_ONCE
                .withVerified("root", null)
                .beforeEdit(0, WITHOUT_BODY, JOB)
                .withDecision(Samples.decision(VERIFIED, basis, "next", Decision.READER))
                .withVerified(manifest, rows);
    }

    private static Map<String, List<Integer>> lastSeen(ShardState state) {
        return Clearance.of(JOB, List.of(state), List.of(OF_ROOT), false)
                .getFirst()
                .lastSeen();
    }

    private static Clearance only(ShardState state) {
        List<Clearance> found = Clearance.of(JOB, List.of(state), List.of(), false);
        assertThat(found).hasSize(1);
        return found.getFirst();
    }

    private static List<Clearance.Grounds> grounds(ShardState state, List<Permit> permits, boolean checked) {
        return Clearance.of(JOB, List.of(state), permits, checked).stream()
                .map(each -> each.kind().grounds())
                .toList();
    }
}
