package shardproof.rules;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;

/**
 * What follows once a source that was certified for deletion has changed. It may have gone without a release, and the next
 * export may have any number of files.
 *
 * @param permits all of the job's
 * @param listed the digest of the source's files now; null if they have not been listed
 */
public record PermitRule(
        int shard,
        ShardState state,
        List<Permit> permits,
        @Nullable Digest listed) {
    private static final String CAUSE = "its source has changed since it was certified for deletion";

    /** Why an audit of all shards may not pass this one over; null if it may. */
    public @Nullable Refusal unaccounted() {
        Decision.Basis last = state.verifiedBasis();
        boolean verifiedSince = last != null && last.source().files().equals(listed);
        return state.release() == null && !verifiedSince && sourceHasChanged()
                ? new Refusal(
                        Code.UNACCOUNTED,
                        "the shard has no release here, and " + CAUSE
                                + ", so the archive may hold rows that no audit covers. Verify the shard")
                : null;
    }

    /**
     * Why an audit of all shards may not pass this released one; null if it may. An archive that equals the release lacks
     * the rows that were certified since.
     *
     * @param audited the shard as the audit has left it
     */
    public @Nullable Refusal lostBeyondRelease(ShardState audited) {
        if (audited.verdict() != Verdict.VERIFIED) {
            return null;
        }
        Digest found = Objects.requireNonNull(audited.standing()).source().rows();
        return state.release() != null
                        && found.equals(
                                Objects.requireNonNull(state.release()).source().rows())
                        && own().anyMatch(permit -> permit.goesBeyond(found))
                ? new Refusal(
                        Code.UNACCOUNTED,
                        "the archive holds only the released rows, but others were certified for deletion since, and"
                                + " may now be on neither side. Put them back on both, and verify and release the shard")
                : null;
    }

    /** Why an altered row in the archive may be the only copy of an earlier one; null if not for this cause. */
    public @Nullable String whyKeepAltered() {
        return sourceHasChanged() ? CAUSE : null;
    }

    private Stream<Permit> own() {
        return permits.stream().filter(permit -> permit.shard() == shard);
    }

    private boolean sourceHasChanged() {
        List<Digest> certified =
                own().map(permit -> permit.basis().source().files()).toList();
        return !certified.isEmpty() && certified.stream().noneMatch(files -> files.equals(listed));
    }
}
