package shardproof.rules;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.ComparedTable;
import shardproof.certificate.Receipt;
import shardproof.common.Shared;
import shardproof.reconcile.Digest;

/**
 * The permission to delete a source, with all that it rested on.
 *
 * @param certificate the statement of the certificate behind it
 * @param receipt the statement of its receipt
 * @param terms null if an earlier version recorded it under other columns than the job has now
 * @param origin set if it came from a bundle. This deployment never signs such a release's statements.
 * @param firstReceipt the statement that {@code receipt} has replaced, if a later request licensed more
 * @param borneOut whether all its files gave its digest when they were last read together; null if only a version
 *     before 0.6.0 has done that
 * @param certifiedSince from a bundle, the other rows that the shard had when it was last certified after this release
 * @param reading the last one that found nothing against its source; null if none is recorded
 */
public record Release(
        Decision.Basis basis,
        String certificate,
        String receipt,
        @Nullable Terms terms,
        @Nullable Origin origin,
        @Nullable String firstReceipt,
        @Nullable Boolean borneOut,
        @Nullable Digest certifiedSince,
        @Nullable Reading reading) {

    public Release {
        Objects.requireNonNull(basis);
        certificate = Shared.copyOf(certificate);
        Objects.requireNonNull(receipt);
    }

    public Release(
            Decision.Basis basis, String certificate, String receipt, @Nullable Terms terms, @Nullable Origin origin) {
        this(basis, certificate, receipt, terms, origin, null, null, null, null);
    }

    /**
     * A {@link Decision#READER} has found no fault in the source, and no trace of an unfinished export.
     *
     * @param files the release's own digest if just its files were listed, and otherwise {@link ShardState#leftFiles}; null if it is not known
     */
    public record Reading(int reader, @Nullable Digest files) {}

    /** The envelopes as the releasing deployment signed them, and its public key as PEM. */
    public record Origin(String publicKey, String certificate, String receipt) {
        /** Stands for the envelopes of a release that was imported without them. Nobody signs it later. */
        public static final Origin UNSIGNED = new Origin("", "", "");
    }

    /** Whether its documents can be shown with signatures: this deployment's, or those that came with it. */
    public boolean isSigned() {
        return !Origin.UNSIGNED.equals(origin);
    }

    public Decision.Source source() {
        return basis.source();
    }

    public @Nullable Placing placing() {
        return terms == null ? null : terms.placing();
    }

    /** Names the release, whichever receipt has replaced its first. */
    public String originalReceipt() {
        return Objects.requireNonNullElse(firstReceipt, receipt);
    }

    /** The epoch, if an earlier version imported a receipt that cannot be read. */
    public Instant releasedAt() {
        return timeOf(originalReceipt());
    }

    /** The same for its present receipt. */
    public Instant licensedAt() {
        return timeOf(receipt);
    }

    private static Instant timeOf(String receipt) {
        try {
            return Instant.parse(Receipt.parse(receipt).releasedAt());
        } catch (BadEvidenceException | DateTimeParseException e) {
            return Instant.EPOCH;
        }
    }

    /** The database tables that its first receipt and its present one name, in that order. */
    public List<ComparedTable> tables() {
        try {
            return Stream.of(Receipt.parse(originalReceipt()), Receipt.parse(receipt))
                    .flatMap(each -> Stream.ofNullable(each.database()))
                    .distinct()
                    .toList();
        } catch (BadEvidenceException e) {
            // An earlier version imported such receipts, and it compared no table.
            return List.of();
        }
    }

    public Release withTerms(Terms other) {
        return new Release(basis, certificate, receipt, other, origin, firstReceipt, borneOut, certifiedSince, reading);
    }

    public Release withOrigin(Origin other) {
        return new Release(basis, certificate, receipt, terms, other, firstReceipt, borneOut, certifiedSince, reading);
    }

    /** The same release under a receipt that licenses more. */
    public Release withReceipt(String wider) {
        return new Release(
                basis, certificate, wider, terms, origin, originalReceipt(), borneOut, certifiedSince, reading);
    }

    public Release withBorneOut(@Nullable Boolean found) {
        return new Release(basis, certificate, receipt, terms, origin, firstReceipt, found, certifiedSince, reading);
    }

    public Release withReading(Reading last) {
        return new Release(basis, certificate, receipt, terms, origin, firstReceipt, borneOut, certifiedSince, last);
    }

    public Release withCertifiedSince(@Nullable Digest rows) {
        return new Release(basis, certificate, receipt, terms, origin, firstReceipt, borneOut, rows, reading);
    }

    /** A release that today's reader makes after {@code last}. One that rests on the same digest knows no more of it. */
    public Release after(@Nullable Release last) {
        boolean repeats = last != null
                && last.source().files().equals(source().files())
                && last.source().rows().equals(source().rows());
        return withBorneOut(repeats ? Objects.requireNonNull(last).borneOut : Boolean.TRUE);
    }
}
