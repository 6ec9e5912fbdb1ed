package shardproof.ledger;

import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;

/**
 * A shard in the ledger. A decision stands while its generation is the shard's. Generations only rise, so a void is
 * for good:
 *
 * <pre>
 * PENDING, REFUSED or VOID --decide--> VERIFIED, MISMATCH or REFUSED
 * VERIFIED or MISMATCH     --raise---> VOID
 * REFUSED                  --raise---> PENDING
 * </pre>
 *
 * @param sourceFiles the digest of the source's last listing, or of the released one if files have only been removed
 * @param raisedBecause why the decision's generation ended
 * @param holding from the last VERIFIED since the release
 */
public record ShardState(
        long generation,
        @Nullable Digest sourceFiles,
        @Nullable Decision decision,
        @Nullable String raisedBecause,
        @Nullable Release release,
        @Nullable Holding holding) {

    public static final ShardState NEW = new ShardState(0, null, null, null, null, null);

    /** The permission to delete a source, with the statements of the certificate behind it and of its receipt. */
    public record Release(Decision.Basis basis, String certificate, String receipt) {}

    /** The two nodes of a manifest whose source and archive each held all the released rows. */
    public record Holding(String manifest, String archiveNode) {}

    public Verdict verdict() {
        if (decision == null) {
            return Verdict.PENDING;
        }
        if (decision.generation() == generation) {
            return decision.verdict();
        }
        return decision.verdict() == Verdict.REFUSED ? Verdict.PENDING : Verdict.VOID;
    }

    /** The basis of the VERIFIED or MISMATCH that stands, if one does. */
    public Decision.@Nullable Basis standing() {
        return decision != null && decision.generation() == generation ? decision.basis() : null;
    }

    /** The certificate's statement, if the shard is VERIFIED now. */
    public @Nullable String statement() {
        return decision != null && verdict() == Verdict.VERIFIED ? decision.statement() : null;
    }

    /** The receipt's statement, if the certificate that stands has been released. */
    public @Nullable String receipt() {
        return release != null && release.certificate().equals(statement()) ? release.receipt() : null;
    }

    /** Whether the release covers exactly this source's files. */
    public boolean hasReleased(Decision.Source source) {
        return release != null && release.basis().source().pages().equals(source.pages());
    }

    ShardState raise(String cause) {
        return new ShardState(
                generation + 1, sourceFiles, decision, standing() != null ? cause : raisedBecause, release, holding);
    }

    ShardState with(Digest files) {
        return new ShardState(generation, files, decision, raisedBecause, release, holding);
    }

    ShardState with(Decision next) {
        return new ShardState(generation, sourceFiles, next, null, release, holding);
    }

    ShardState with(Release next) {
        return new ShardState(generation, sourceFiles, decision, raisedBecause, next, null);
    }

    ShardState with(Holding next) {
        return new ShardState(generation, sourceFiles, decision, raisedBecause, release, next);
    }
}
