package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.ROWS;
import static shardproof.rules.Samples.basis;
import static shardproof.rules.Samples.decided;
import static shardproof.rules.Samples.pending;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.certificate.Envelope;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.manifest.FileEntry;
import shardproof.store.StoredFile;

/** Each test takes a claim that passes, and spoils one fact. */
class ReleaseRuleTest {
    private static final LocalDate TODAY = LocalDate.of(2027, 1, 6);
    private static final Refusal CAUSE = new Refusal(Code.FILE_DAMAGED, "a: cut short");
    private static final Path KEPT = Path.of("src/test/resources/format-2");

    private ShardState state = decided(VERIFIED);
    private @Nullable Refusal presented;
    private String inspected = "statement";
    private boolean manifestIntact = true;
    private @Nullable String doubt;
    private @Nullable Refusal unread;
    private List<Refusal> objections = List.of();
    private @Nullable Long liveRows;
    private ReleaseRule.@Nullable Storage storage = new ReleaseRule.Storage(null, null, null, TODAY);

    @Test
    void aLaterPageStandsInOnlyIfEachFileThatWasReadIsSealed() {
        var released = new FileEntry(new StoredFile("/a", 1, "1", true), "a", 1, 0);
        var late = new FileEntry(new StoredFile("/b", 1, "1", true), "b", 1, 0);
        FileEntry marker = FileEntry.unread(new StoredFile("/_SUCCESS", 0, "1", true));

        assertThat(ReleaseRule.areReleased(List.of(marker, released), released::equals))
                .isTrue();
        assertThat(ReleaseRule.areReleased(List.of(released, late), released::equals))
                .isFalse();
    }

    @Test
    void soundFactsPass() {
        assertThat(refusal()).isNull();
    }

    @Test
    void onlyAVerifiedThatStandsPasses() {
        state = decided(MISMATCH);
        assertThat(refusal()).isEqualTo(new Refusal(Code.NOT_VERIFIED, "shard 0 is MISMATCH"));
        state = decided(VERIFIED).raise("a was changed");
        assertThat(refusal()).isEqualTo(new Refusal(Code.NOT_VERIFIED, "shard 0 is VOID: a was changed"));
    }

    @Test
    void aWrongCertificateIsNamedFirst() {
        state = pending();
        presented = CAUSE;
        assertThat(refusal()).isEqualTo(CAUSE);
    }

    @Test
    void anUnreadOrDoubtedFileStopsEverything() {
        doubt = "a: 403";
        assertThat(refusal().code()).isEqualTo(Code.ARCHIVE_IN_DOUBT);
        unread = CAUSE;
        assertThat(refusal()).isEqualTo(CAUSE);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void anEarlierReadersVerdictPassesOnceItIsConfirmed(int reader, boolean refusedInReplay) {
        state = pending().withDecision(Samples.decision(VERIFIED, basis(ROWS), "statement", reader));
        assertThat(refusal().code()).isEqualTo(Code.VERIFY_AGAIN);
        assertThat(ReleaseRule.ledgerRefusal(0, state, null, null) != null).isEqualTo(refusedInReplay);
        state = state.confirmedBy(Decision.READER);
        assertThat(refusal()).isNull();
    }

    @Test
    void theManifestMustHaveBeenFoundWhole() {
        manifestIntact = false;
        assertThat(refusal().code()).isEqualTo(Code.MANIFEST_LOST);
        assertThat(refusal().reason()).endsWith("verify rebuilds it");
        state = Samples.released(Samples.release(JOB));
        assertThat(refusal().reason()).contains("unless released files are gone");
        inspected = "an earlier statement";
        assertThat(refusal().code()).isEqualTo(Code.TRY_AGAIN);
    }

    @Test
    void anObjectionOfTheListingOrOfTheVerdictStops() {
        objections = List.of(CAUSE);
        assertThat(refusal()).isEqualTo(CAUSE);
        objections = List.of();
        state = pending()
                .withDecision(new Decision(
                        0, 1, VERIFIED, CAUSE.code(), CAUSE.reason(), basis(ROWS), null, "statement", Decision.READER));
        assertThat(refusal()).isEqualTo(CAUSE);
    }

    @Test
    void theDatabasesCountMustBeTheExports() {
        liveRows = 6L;
        assertThat(refusal()).isNull();
        liveRows = 7L;
        assertThat(refusal().code()).isEqualTo(Code.ROW_COUNT);
    }

    @Test
    void anArchiveOnFuseIsRefused() {
        storage = new ReleaseRule.Storage("/mnt/bucket", null, null, TODAY);
        assertThat(refusal().code()).isEqualTo(Code.ARCHIVE_NOT_DURABLE);
        assertThat(refusal().reason()).contains("/mnt/bucket", "s3://");
    }

    @ParameterizedTest
    @CsvSource({",false", "-1,false", "0,true", "30,true", "31,false"})
    void expiryIsAcceptedFromTheDayThatTheJobGives(@Nullable Integer keptDays, boolean accepted) {
        var expiring = new ReleaseRule.Expiring("s3://b/a", TODAY.plusDays(30));
        storage = new ReleaseRule.Storage(null, expiring, keptDays == null ? null : TODAY.plusDays(keptDays), TODAY);

        assertThat(refusal() == null ? null : refusal().code()).isEqualTo(accepted ? null : Code.ARCHIVE_EXPIRES);
    }

    @Test
    void aCertificateMustBeTheVeryOneThatStands() throws Exception {
        String envelope = Files.readString(KEPT.resolve("certificate.json"));
        String key = Files.readString(KEPT.resolve("public-key.pem"));
        state = pending()
                .withDecision(Samples.decision(VERIFIED, basis(ROWS), Envelope.open(envelope, key), Decision.READER));

        assertThat(ReleaseRule.certificateRefusal(envelope, key, "notes", 0, state))
                .isNull();
        assertThat(ReleaseRule.certificateRefusal("{}", key, "notes", 0, state).code())
                .isEqualTo(Code.CERTIFICATE_NOT_GENUINE);
        assertThat(ReleaseRule.certificateRefusal(envelope, key, "other", 0, state)
                        .code())
                .isEqualTo(Code.OTHER_JOB);
        assertThat(ReleaseRule.certificateRefusal(envelope, key, "notes", 1, state)
                        .code())
                .isEqualTo(Code.OTHER_SHARD);
        assertThat(ReleaseRule.certificateRefusal(envelope, key, "notes", 0, decided(VERIFIED)))
                .returns(Code.CERTIFICATE_VOID, Refusal::code)
                .extracting(Refusal::reason)
                .asString()
                .contains("newer");
        assertThat(ReleaseRule.certificateRefusal(envelope, key, "notes", 0, state.raise("late")))
                .isEqualTo(new Refusal(Code.CERTIFICATE_VOID, "the certificate is void: shard 0 is VOID: late"));
    }

    @Test
    void onlyAListedFileWhoseRowsWereAllComparedMayBeDeleted() {
        assertThat(ReleaseRule.mayDelete(true, true, true)).isTrue();
        assertThat(ReleaseRule.mayDelete(false, true, true)).isFalse();
        assertThat(ReleaseRule.mayDelete(true, false, true)).isFalse();
        assertThat(ReleaseRule.mayDelete(true, true, false)).isFalse();
    }

    @Test
    void theGatesListingMustShowTheVerifiedFiles() {
        assertThat(ReleaseRule.listingRefusal(state, 0, Samples.FILES, false, null))
                .isNull();
        assertThat(ReleaseRule.listingRefusal(state, 0, Samples.FILES, true, null)
                        .code())
                .isEqualTo(Code.FILE_CHANGED);
        assertThat(ReleaseRule.listingRefusal(state, 0, Samples.OTHER_FILES, false, null))
                .isNotNull();
        assertThat(ReleaseRule.listingRefusal(state, 0, Samples.FILES, false, List.of(Samples.FILES)))
                .isNotNull();
    }

    private @Nullable Refusal refusal() {
        return ReleaseRule.refusal(new ReleaseRule.Facts(
                0, state, presented, inspected, manifestIntact, doubt, unread, objections, liveRows, storage));
    }
}
