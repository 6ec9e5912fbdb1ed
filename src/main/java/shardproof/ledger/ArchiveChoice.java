package shardproof.ledger;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.RestoreRule;

/**
 * Chooses between the ledger's archive and the bundle's, so that no restore sends a job back to a copy that it has left.
 *
 * @param kept the ledger's job; null if there is none, and for entries before format 13, which only the clocks order
 * @param moved whether the bundle's archive is taken for the later one
 * @param outdated whether the ledger's is
 * @param guessed whether the two differ, and nothing but a clock orders them
 */
record ArchiveChoice(
        @Nullable Job kept, Job bundled, MoveOrder order, boolean moved, boolean outdated, boolean guessed) {
    static ArchiveChoice of(
            @Nullable JobLedger kept, HashChain chain, Command.Restore command, Custody owed, int version) {
        Job bundled = command.context().job();
        Custody own = kept == null ? Custody.NONE : kept.owed();
        boolean moved = kept != null && RestoreRule.hasLaterHomes(owed, own);
        boolean outdated = kept != null && RestoreRule.hasLaterHomes(own, owed);
        if (kept == null || version < Entry.LINKED || command.temporary()) {
            return new ArchiveChoice(null, bundled, MoveOrder.EQUAL, moved, outdated, false);
        }
        // A chain outlasts its job, and so may have the moves of a forgotten namesake.
        MoveOrder order = own.open().isEmpty()
                ? MoveOrder.EQUAL
                : MoveOrder.of(chain, Objects.requireNonNullElse(command.chain(), HashChain.EMPTY));
        boolean differ = Holding.haveOtherArchives(kept.job(), bundled);
        boolean onlyOneHasMoved = (moved && own.stored().moves() == 0)
                || (outdated && owed.stored().moves() == 0);
        return switch (order) {
            case EQUAL -> new ArchiveChoice(kept.job(), bundled, order, moved, outdated, differ && !onlyOneHasMoved);
            case BUNDLE_IS_LATER -> new ArchiveChoice(kept.job(), bundled, order, true, false, false);
            case LEDGER_IS_LATER -> new ArchiveChoice(kept.job(), bundled, order, false, true, false);
            case FORKED -> new ArchiveChoice(kept.job(), bundled, order, false, true, differ);
        };
    }

    Restoration applyTo(Restoration joined, Command.Restore command, JobState state) {
        return moved ? joined.withJobOf(command, state) : keepingLaterArchive(joined);
    }

    Restoration keepingLaterArchive(Restoration restoration) {
        return kept != null && outdated && Holding.haveOtherArchives(kept, restoration.job())
                ? restoration.withKept(kept)
                : restoration;
    }

    /** The archive that {@code restored} has not got, unless that is known to be the earlier one. */
    @Nullable
    String rivalOf(Job restored) {
        if (kept == null) {
            return null;
        }
        Job other = Holding.haveOtherArchives(kept, restored) ? kept : bundled;
        boolean hasEarlier = (moved && Holding.haveOtherArchives(bundled, restored))
                || (outdated && Holding.haveOtherArchives(kept, restored));
        return guessed || hasEarlier ? other.archivePath() : null;
    }
}
