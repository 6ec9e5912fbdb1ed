package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.basis;
import static shardproof.rules.Samples.terms;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Receipt;
import shardproof.common.Json;
import shardproof.ledger.upgrade.OldPermissions;
import shardproof.ledger.upgrade.Permit;
import shardproof.reconcile.Digest;
import tools.jackson.databind.node.ObjectNode;

class ReleaseOrderTest {
    private static final Digest FEW = new Digest(3, 1, 1);
    private static final Digest MORE = new Digest(5, 2, 2);
    private static final Digest OTHERS = new Digest(5, 3, 3);

    @Test
    void aListThatExtendsTheOtherKeepsItsOrderWhateverTheClocksSaid() throws BadEvidenceException {
        Release first = release("here", 9, FEW, false);
        Release second = release("here", 2, FEW, false);
        List<Release> both = List.of(first, second);

        assertThat(ReleaseOrder.merge(List.of(), both)).isEqualTo(both);
        assertThat(ReleaseOrder.merge(List.of(first), both)).isEqualTo(both);
        assertThat(ReleaseOrder.merge(both, List.of(first))).isEqualTo(both);
    }

    @Test
    void releasesThatFollowedALossContradictThoseThatWereLost() throws BadEvidenceException {
        Release shared = release("here", 1, FEW, false);
        Release lost = release("here", 2, MORE, false);
        Release later = release("there", 3, OTHERS, false);

        assertThat(ReleaseOrder.merge(List.of(shared, later), List.of(shared, lost)))
                .isNull();
        assertThat(ReleaseOrder.merge(List.of(lost), List.of(shared))).isNull();
        assertThat(ReleaseOrder.merge(List.of(shared), List.of(lost))).isNull();
    }

    @Test
    void equalRowsLinkTwoListsAndTheLaterReceiptComesLast() throws BadEvidenceException {
        Release older = release("here", 1, FEW, false);
        Release again = release("there", 3, FEW, false);
        Release grown = release("there", 2, MORE, false);
        Release undated = Samples.release(JOB, FEW, "unreadable");

        assertThat(ReleaseOrder.merge(List.of(older), List.of(undated))).containsExactly(undated, older);
        assertThat(ReleaseOrder.merge(List.of(again), List.of(older))).containsExactly(older, again);
        assertThat(ReleaseOrder.merge(List.of(again, grown), List.of(older))).containsExactly(older, again, grown);
        assertThat(ReleaseOrder.merge(List.of(older), List.of(again, grown))).containsExactly(older, again, grown);
    }

    @Test
    void aReleaseOfTheOldestBundlesStandsForTheSmallerOnesBeforeItInItsDeployment() throws BadEvidenceException {
        Release first = release("here", 1, FEW, true);
        Release second = release("here", 2, MORE, true);

        assertThat(ReleaseOrder.merge(List.of(second), List.of(first))).containsExactly(first, second);
        assertThat(ReleaseOrder.merge(List.of(first), List.of(second))).containsExactly(first, second);
        for (Release stranger : List.of(
                release("there", 1, FEW, true),
                release("here", 2, FEW, true),
                release("here", 1, OTHERS, true),
                Samples.release(JOB, FEW, "unreadable"))) {
            assertThat(ReleaseOrder.merge(List.of(second), List.of(stranger))).isNull();
        }
    }

    @Test
    void aBundleGivesAReleaseItsSignaturesOrAWiderReceiptAndTakesNeitherAway() throws BadEvidenceException {
        Release own = release("here", 1, FEW, false);
        Release signed = own.withOrigin(new Release.Origin("key", "certificate", "receipt"));
        Release unsigned = own.withOrigin(Release.Origin.UNSIGNED);
        Release wider = signed.withReceipt("wider");

        assertThat(ReleaseOrder.merge(List.of(unsigned), List.of(signed))).containsExactly(signed);
        assertThat(ReleaseOrder.merge(List.of(own), List.of(signed))).containsExactly(own);
        assertThat(ReleaseOrder.merge(List.of(own), List.of(unsigned.withReceipt("wider"))))
                .containsExactly(own);
        assertThat(ReleaseOrder.merge(List.of(own), List.of(wider))).containsExactly(wider);
        assertThat(ReleaseOrder.merge(List.of(wider), List.of(signed))).containsExactly(wider);
        assertThat(ReleaseOrder.merge(List.of(own.withReceipt("wider")), List.of(wider)))
                .containsExactly(own.withReceipt("wider"));
    }

    @Test
    void theLatestOfThreeReceiptsStaysInEitherOrder() throws BadEvidenceException {
        Release first = release("here", 1, FEW, false).withOrigin(new Release.Origin("key", "certificate", "receipt"));
        Release second = first.withReceipt(release("here", 2, FEW, false).receipt());
        Release third = second.withReceipt(release("here", 3, FEW, false).receipt());

        assertThat(ReleaseOrder.withLatestReceipts(List.of(second), List.of(third)))
                .containsExactly(third);
        assertThat(ReleaseOrder.withLatestReceipts(List.of(third), List.of(second)))
                .containsExactly(third);
    }

    @Test
    void onlyACheckThatIsNotOlderThanARestoredReleaseShowsALaterWave() throws BadEvidenceException {
        Release restored = release("here", 2, FEW, false);

        assertThat(afterCheck(release("here", 1, MORE, false), restored)).isEqualTo(restored);
        for (Release checked : List.of(release("there", 2, MORE, false), release("here", 3, MORE, false))) {
            assertThat(afterCheck(checked, restored).certifiedSince()).isEqualTo(MORE);
        }
    }

    /** How format 5 replays the restore of a release after a check. */
    private static Release afterCheck(Release checked, Release restored) {
        var permit = new Permit(0, checked.basis(), checked.certificate(), terms(JOB), null, false);
        return new OldPermissions(new OldPermissions.Stored(List.of(permit), true, Set.of(), Set.of(), List.of()))
                .withLaterRows(0, restored);
    }

    /** The generation is also the day of its receipt. */
    private static Release release(String deployment, int generation, Digest rows, boolean oldest)
            throws BadEvidenceException {
        String at = "2026-01-0" + generation + "T00:00:00Z";
        ObjectNode stated = Json.MAPPER.createObjectNode();
        if (!oldest) {
            stated.putArray("key").add("id");
        }
        String root = "%064x".formatted(rows.hashCode() & 0xffff);
        String certificate = new Certificate(
                        deployment,
                        "notes",
                        0,
                        generation,
                        root,
                        "/source/",
                        "/archive/",
                        null,
                        root,
                        rows.count(),
                        rows.count(),
                        null,
                        Map.of(),
                        root,
                        at,
                        stated)
                .statement();
        return new Release(
                basis(rows), certificate, Receipt.statementFor(certificate, null, null, "ann", at), terms(JOB), null);
    }
}
