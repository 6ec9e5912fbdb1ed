package shardproof.rules;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;

/**
 * A shard in the ledger. A decision stands while its generation is the shard's. Generations only rise, so a void is
 * for good, and only {@code retire} takes a release away:
 *
 * <pre>
 * PENDING, REFUSED or VOID --decide---> VERIFIED, MISMATCH or REFUSED
 * VERIFIED or MISMATCH     --raise----> VOID
 * REFUSED                  --raise----> PENDING
 * VERIFIED                 --release--> VERIFIED, with one more release
 * </pre>
 *
 * @param sourceFiles the digest of the source's last listing, or of the released one if files have only been removed
 * @param archiveFiles under {@code archive.live}, the digest of the archive files that last held the shard's rows
 * @param dataFiles how many data files the source had at its last listing
 * @param leftFiles the digest of that listing without its markers, if it had released files but was not the release's own
 * @param raisedBecause why the decision's generation ended
 * @param releases the open ones, oldest first. Each holds every row of those before it.
 */
public record ShardState(
        long generation,
        @Nullable Digest sourceFiles,
        @Nullable Digest archiveFiles,
        @Nullable Long dataFiles,
        @Nullable Digest leftFiles,
        @Nullable Decision decision,
        @Nullable String raisedBecause,
        // Ledger formats 1 and 2 hold only the last release.
        @JsonAlias("release") @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
        List<Release> releases,

        @Nullable Verified verified) {

    public ShardState {
        releases = List.copyOf(Objects.requireNonNullElse(releases, List.of()));
    }

    /**
     * The last VERIFIED, void or not. An operator may have deleted its source without asking the gate.
     *
     * @param rows the digest of its rows; null if an earlier VERIFIED had other rows, which its files may lack
     * @param earlierEndings how many of the shard's obligations had been answered for by acts that did not know these rows
     * @param sinceRetired whether it came after the same rows had been retired
     */
    public record Verified(
            String manifest,
            @Nullable Digest rows,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int earlierEndings,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sinceRetired) {}

    public static ShardState initial(long generation) {
        return new ShardState(generation, null, null, null, null, null, null, List.of(), null);
    }

    public Verdict verdict() {
        if (decision == null) {
            return Verdict.PENDING;
        }
        if (decision.generation() == generation) {
            return decision.verdict();
        }
        return decision.verdict() == Verdict.REFUSED ? Verdict.PENDING : Verdict.VOID;
    }

    /** Why the shard has its verdict, where that needs saying. */
    public @Nullable String reason() {
        return switch (verdict()) {
            case PENDING -> null;
            case VOID -> raisedBecause;
            case VERIFIED, MISMATCH, REFUSED ->
                needsReview() && InvalidationRule.listsExtraKeys(this)
                        ? "an earlier version listed these keys, so keep every extra row until verify has run again"
                        : Objects.requireNonNull(decision).reason();
        };
    }

    /** The basis of the VERIFIED or MISMATCH that stands, if one does. */
    public Decision.@Nullable Basis standing() {
        return decision != null && decision.generation() == generation ? decision.basis() : null;
    }

    /** Whether a verdict stands whose files have not been held to today's rules. */
    public boolean needsReview() {
        return standing() != null && Objects.requireNonNull(decision).reader() < Decision.READER;
    }

    /**
     * Whether the source has only released files, and no record shows that today's reader has passed them all. Until one does, the
     * trace of an unfinished export is held against the release. Afterwards it belongs to a later wave.
     */
    public boolean hasUnreadRelease() {
        if (!sourceIsReleased()) {
            return false;
        }
        Release.Reading last = Objects.requireNonNull(release()).reading();
        if (last == null || last.reader() < Decision.READER) {
            return true;
        }
        // A digest cannot show that these files are among those that were read, unless all were.
        Digest read = last.files();
        boolean anyLeft = dataFiles != null && dataFiles > 0;
        return anyLeft && (read == null || !(read.equals(sourceFiles) || read.equals(leftFiles)));
    }

    /** The reading of a release of the VERIFIED that stands. To repeat a release reads no more of it. */
    public Release.@Nullable Reading readingToRelease() {
        return sourceIsReleased()
                ? Objects.requireNonNull(release()).reading()
                : new Release.Reading(Objects.requireNonNull(decision).reader(), sourceFiles);
    }

    /** Whether each run judges the verdict again: one that needs a review, or a VERIFIED whose objection may have come or gone. */
    public boolean isProvisional() {
        return needsReview()
                || (verdict() == Verdict.VERIFIED
                        && (Objects.requireNonNull(decision).code() != null || hasUnreadRelease()));
    }

    /** The certificate's statement, if the shard is VERIFIED now. */
    public @Nullable String statement() {
        return verdict() == Verdict.VERIFIED ? Objects.requireNonNull(decision).statement() : null;
    }

    /** The receipt's statement, if the certificate that stands has been released. */
    public @Nullable String receipt() {
        Release last = release();
        return last != null && last.certificate().equals(statement()) ? last.receipt() : null;
    }

    /** The last release. */
    public @Nullable Release release() {
        return releases.isEmpty() ? null : releases.getLast();
    }

    /** Whether the last release covers every file that the source was last seen to have. */
    public boolean sourceIsReleased() {
        Release last = release();
        return last != null && last.source().files().equals(sourceFiles);
    }

    /** Whether the last release covers exactly this source's files. */
    public boolean hasReleased(Decision.Source source) {
        Release last = release();
        return last != null && last.source().pages().equals(source.pages());
    }

    /** Whether it also covers all that was read from them. An earlier reader may have passed a column over. */
    public boolean hasReleasedRows(Decision.Source source) {
        return hasReleased(source)
                && Objects.requireNonNull(release()).source().rows().equals(source.rows());
    }

    /** The terms of a verdict on {@code source}. Released rows keep those under which they were read. */
    public Terms terms(Decision.Source source, Job job, List<String> slots) {
        Release last = release();
        return last != null && last.terms() != null && last.source().equals(source)
                ? last.terms()
                        .withArchiveOf(job)
                        .withPlacing(Objects.requireNonNullElse(last.placing(), Placing.of(job)))
                : Terms.of(job, slots);
    }

    /** Whether the ledger takes a decision: only the first verdict on the input as it was last listed. */
    public boolean accepts(Decision next) {
        return next.generation() == generation
                && standing() == null
                && !next.equals(decision)
                && (next.basis() == null
                        || next.basis().archiveFiles() == null
                        || next.basis().archiveFiles().equals(archiveFiles));
    }

    public ShardState raise(String cause) {
        String because = standing() != null ? cause : raisedBecause;
        return new ShardState(
                generation + 1, sourceFiles, archiveFiles, dataFiles, leftFiles, decision, because, releases, verified);
    }

    public ShardState withListing(@Nullable Digest source, @Nullable Digest archive, @Nullable Long files) {
        return new ShardState(generation, source, archive, files, null, decision, raisedBecause, releases, verified);
    }

    public ShardState withLeftFiles(@Nullable Digest left) {
        return new ShardState(
                generation, sourceFiles, archiveFiles, dataFiles, left, decision, raisedBecause, releases, verified);
    }

    public ShardState withDecision(Decision next) {
        return new ShardState(
                generation, sourceFiles, archiveFiles, dataFiles, leftFiles, next, null, releases, verified);
    }

    /** After a reader has borne out the last verdict. */
    public ShardState confirmedBy(int reader) {
        Decision confirmed = Objects.requireNonNull(decision).confirmedBy(reader);
        return new ShardState(
                generation,
                sourceFiles,
                archiveFiles,
                dataFiles,
                leftFiles,
                confirmed,
                raisedBecause,
                releases,
                verified);
    }

    public ShardState withReleases(List<Release> all) {
        return new ShardState(
                generation, sourceFiles, archiveFiles, dataFiles, leftFiles, decision, raisedBecause, all, verified);
    }

    /** Remembers a VERIFIED on these rows, which are null if they are not known. */
    public ShardState withVerified(String manifest, @Nullable Digest rows) {
        return withVerified(manifest, rows, 0, false);
    }

    public ShardState withVerified(String manifest, @Nullable Digest rows, int earlierEndings, boolean sinceRetired) {
        var last = new Verified(
                manifest,
                verified == null || Objects.equals(verified.rows(), rows) ? rows : null,
                earlierEndings,
                sinceRetired);
        return new ShardState(
                generation, sourceFiles, archiveFiles, dataFiles, leftFiles, decision, raisedBecause, releases, last);
    }

    /** The basis of the last decision, void or not, if that was VERIFIED. */
    public Decision.@Nullable Basis verifiedBasis() {
        return decision != null && decision.verdict() == Verdict.VERIFIED ? decision.basis() : null;
    }

    /** The file or folder for which the shard is REFUSED, if it is for one. */
    public @Nullable String refusedPath() {
        return decision != null && verdict() == Verdict.REFUSED ? decision.path() : null;
    }
}
