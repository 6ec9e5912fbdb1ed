package shardproof.ledger;

import com.google.common.collect.ImmutableSortedSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import shardproof.rules.custody.Erasure;

/**
 * Keeps an erasure from closing on a stale {@link Erasure#finished}. While it is open, a verdict may pass with its rows, and only
 * a later look at the archive tells whether it has.
 */
record ErasureMarks(Jobs jobs) {
    /** In the entry of a new VERIFIED. */
    static void clear(JobLedger job) {
        if (job.owed().erasures().stream().anyMatch(Erasure::finished)) {
            job.custody.owed = job.owed().replacingErasures(copy -> copy.withFinished(false, Set.of()));
        }
    }

    /** Of the open erasures. */
    Set<String> ids() {
        return ImmutableSortedSet.copyOf(copies().map(Erasure::id).iterator());
    }

    /** Whether one of its jobs has had a VERIFIED that the look does not answer for. */
    boolean isOvertaken(ErasureCommand.FinishErasures note) {
        Map<Integer, Long> known = note.verified();
        return known != null
                && note.jobs().stream()
                        .map(jobs::find)
                        .filter(Objects::nonNull)
                        .map(job -> ErasureCommand.FinishErasures.verifiedIn(job.state()))
                        .anyMatch(now -> !known.entrySet().containsAll(now.entrySet()));
    }

    /** A verdict may have been ordered just before the closing. */
    ErasureCommand.CloseErasures onlyFinished(ErasureCommand.CloseErasures command) {
        return new ErasureCommand.CloseErasures(
                command.ids().stream()
                        .filter(id ->
                                copies().filter(copy -> copy.id().equals(id)).allMatch(Erasure::finished))
                        .toList(),
                command.spared(),
                command.keepsVerdicts());
    }

    private Stream<Erasure> copies() {
        return jobs.lasting().flatMap(job -> job.owed().erasures().stream());
    }
}
