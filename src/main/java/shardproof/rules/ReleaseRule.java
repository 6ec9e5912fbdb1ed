package shardproof.rules;

import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;

/**
 * Whether a shard's source may be deleted now. Every certificate, check and release passes through {@link #refusal},
 * after a fresh listing, and the ledger applies {@link #ledgerRefusal} once more as it records a release.
 */
public final class ReleaseRule {
    public static final String LEAVE_THE_LIFECYCLE =
            "copy the archive to a bucket without that lifecycle rule, since some stores, such as SeaweedFS, delete the files even after the rule is removed";

    private static final String IF_FILES_ARE_GONE =
            ", unless released files are gone. Delete nothing from an earlier list meanwhile, and if verify does not help,"
                    + " copy the files of manifest/, as `manifest --out` or a bundle saved them, into the work store's evidence/";

    private static final Refusal VERIFY_AGAIN = new Refusal(
            Code.VERIFY_AGAIN,
            "an earlier version gave this verdict; run verify, which holds its files to today's rules");

    private ReleaseRule() {}

    /**
     * What is known after the listing.
     *
     * @param presented why the caller's certificate or job file does not fit, if it does not
     * @param inspected the statement that stood when the manifest was inspected, before the listing
     * @param doubt why an archive file is in doubt
     * @param unread why a file of a live archive could not be read
     * @param objections what speaks against the folders themselves, such as being the same on both sides
     * @param liveRows the database's own count, if the caller gave one
     */
    public record Facts(
            int shard,
            ShardState state,
            @Nullable Refusal presented,
            @Nullable String inspected,
            boolean manifestIntact,
            @Nullable String doubt,
            @Nullable Refusal unread,
            List<Refusal> objections,
            @Nullable Long liveRows,
            Storage storage) {}

    /**
     * Whether the archive will last.
     *
     * @param fuseMount the FUSE mount on which it lies
     * @param expiring the file with the shard's rows that the store will delete first
     */
    public record Storage(
            @Nullable String fuseMount,
            @Nullable Expiring expiring,
            @Nullable LocalDate keptUntil,
            LocalDate today) {}

    /** A file and the day, in UTC, on which it expires. */
    public record Expiring(String path, LocalDate day) {}

    /** Null if and only if the claim passes. */
    public static @Nullable Refusal refusal(Facts facts) {
        ShardState state = facts.state();
        if (facts.presented() != null) {
            return facts.presented();
        }
        Refusal recorded = ledgerRefusal(facts.shard(), state, facts.doubt(), facts.unread());
        if (recorded != null) {
            return recorded;
        }
        if (state.needsReview()) {
            return VERIFY_AGAIN;
        }
        Decision decision = Objects.requireNonNull(state.decision());
        Decision.Source source = Objects.requireNonNull(decision.basis()).source();
        if (!Objects.equals(state.statement(), facts.inspected())) {
            return new Refusal(Code.TRY_AGAIN, "the verdict is newer than this request; try again");
        }
        if (!facts.manifestIntact()) {
            return new Refusal(
                    Code.MANIFEST_LOST,
                    "the work store has lost or damaged the manifest; verify rebuilds it"
                            + (state.hasReleased(source) ? IF_FILES_ARE_GONE : ""));
        }
        if (!facts.objections().isEmpty()) {
            return facts.objections().getFirst();
        }
        if (decision.code() != null) {
            return new Refusal(decision.code(), Objects.requireNonNull(decision.reason()));
        }
        if (state.hasUnreadRelease()) {
            return new Refusal(
                    Code.VERIFY_AGAIN, "this version has not read the released files that are there now; run verify");
        }
        long exported = source.exportedRows().count();
        if (facts.liveRows() != null && facts.liveRows() != exported) {
            return new Refusal(
                    Code.ROW_COUNT,
                    "the database has " + facts.liveRows() + " rows, but the export has " + exported
                            + ". Stop the writes to these rows, export them again, and run verify");
        }
        return storageRefusal(facts.storage());
    }

    /** The part of the rule that needs only the ledger. */
    public static @Nullable Refusal ledgerRefusal(
            int shard, ShardState state, @Nullable String doubt, @Nullable Refusal unread) {
        if (state.verdict() != Verdict.VERIFIED) {
            return new Refusal(Code.NOT_VERIFIED, describe(shard, state), state.refusedPath());
        }
        if (unread != null) {
            return unread;
        }
        if (doubt != null) {
            return new Refusal(
                    Code.ARCHIVE_IN_DOUBT, "the archive could not be read again; verify tries anew: " + doubt);
        }
        // Replay must keep every release that was recorded, so this cannot rise with Decision.READER.
        return Objects.requireNonNull(state.decision()).reader() == 0 ? VERIFY_AGAIN : null;
    }

    /**
     * Why the gate's own listing does not bear out the verdict that stood before it; null if it does.
     *
     * @param liveFiles by shard, the digest of the files of a live archive that hold its rows, if they were read
     */
    public static @Nullable Refusal listingRefusal(
            ShardState verified, int shard, Digest source, boolean archiveChanged, @Nullable List<Digest> liveFiles) {
        return InvalidationRule.byListing(verified, shard, source, archiveChanged, liveFiles != null, liveFiles)
                        == InvalidationRule.Change.NONE
                ? null
                : new Refusal(Code.FILE_CHANGED, "the stores hold other files than were verified; run verify");
    }

    /** A certificate passes only if its statement is, byte for byte, that of the verdict that stands. */
    public static @Nullable Refusal certificateRefusal(
            String envelope, String publicKey, String job, int shard, ShardState state) {
        try {
            String statement = Envelope.open(envelope, publicKey);
            Certificate certificate = Certificate.parse(statement);
            if (!certificate.job().equals(job)) {
                return new Refusal(
                        Code.OTHER_JOB,
                        "the certificate is for the job " + certificate.job()
                                + ". Give that job's file, or a certificate of the job " + job);
            }
            if (certificate.shard() != shard) {
                return new Refusal(
                        Code.OTHER_SHARD,
                        "the certificate is for shard " + certificate.shard() + ". Give the certificate of shard "
                                + shard);
            }
            if (statement.equals(state.statement())) {
                return null;
            }
            String cause = state.verdict() == Verdict.VERIFIED
                    ? "the shard has a newer one, which `certificate` prints"
                    : describe(shard, state);
            return new Refusal(Code.CERTIFICATE_VOID, "the certificate is void: " + cause, state.refusedPath());
        } catch (BadEvidenceException e) {
            return new Refusal(Code.CERTIFICATE_NOT_GENUINE, "the certificate is not genuine: " + e.getMessage());
        }
    }

    /**
     * Whether a file of a released manifest is printed for deletion.
     *
     * @param listed whether the listing just made shows it in this shard's source, at the version that was verified
     * @param read false for a marker or a skipped file, which proves nothing
     * @param covered see {@link FileEntry#isCovered}
     */
    public static boolean mayDelete(boolean listed, boolean read, boolean covered) {
        return listed && read && covered;
    }

    /**
     * Whether a page of a later scan may stand in for released ones that are lost. A file that was not read is never printed.
     *
     * @param sealed whether the ledger has the seal that a release made of this very line
     */
    public static boolean areReleased(List<FileEntry> page, Predicate<FileEntry> sealed) {
        return page.stream().filter(entry -> entry.sha256() != null).allMatch(sealed);
    }

    private static @Nullable Refusal storageRefusal(Storage storage) {
        if (storage.fuseMount() != null) {
            return new Refusal(
                    Code.ARCHIVE_NOT_DURABLE,
                    "the archive lies on the FUSE mount " + storage.fuseMount() + ", which may answer from a cache;"
                            + " give its s3:// address as archive.path");
        }
        Expiring expiring = storage.expiring();
        LocalDate keptUntil = storage.keptUntil();
        if (keptUntil != null && keptUntil.isBefore(storage.today())) {
            return new Refusal(
                    Code.ARCHIVE_EXPIRES,
                    "archive.keptUntil is " + keptUntil
                            + ", which has passed; give the day until which these rows must be kept");
        }
        boolean accepted =
                expiring == null || (keptUntil != null && !expiring.day().isBefore(keptUntil));
        return accepted
                ? null
                : Refusal.at(
                        Code.ARCHIVE_EXPIRES,
                        Objects.requireNonNull(expiring).path(),
                        "the store will delete it on " + expiring.day()
                                + ". Accept that day with archive.keptUntil, or " + LEAVE_THE_LIFECYCLE);
    }

    private static String describe(int shard, ShardState state) {
        String reason = state.reason();
        return "shard " + shard + " is " + state.verdict() + (reason == null ? "" : ": " + reason);
    }
}
