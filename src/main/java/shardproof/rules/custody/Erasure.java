package shardproof.rules.custody;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.job.Selection;
import shardproof.task.StoredSelector;

/**
 * An erasure that is open: its rows are no longer owed, but some may still be in the archive.
 *
 * @param job the one whose operator announced it
 * @param archive where it was announced
 * @param redacts false if its rows will be deleted
 * @param verifiedBefore by shard of the job that keeps this copy, the generation of a VERIFIED that did not need the erasure
 * @param finished whether the job that keeps this copy had nothing left to erase when it last looked
 * @param outdates the ids of that job's records which may have had selected rows then
 * @param checkByte {@link Selection#checkByte}, until it has been announced again
 * @param needsSelector whether no digest shows when its rows are gone, since nobody owes some, or a later act could not apply it. If
 *     the selector is lost, it then stays open until it has been announced again.
 * @param twins the ids of the erasures that may have the same selection, since one of the two came when the other's selector was lost.
 *     One of 0.7.0 names none, since it cannot recognise its repeat, and so may be the twin of any later one.
 * @param waitsFor the ids of earlier erasures that may have taken some of its rows before it was announced. Their withdrawal would
 *     make those owed again, so it does not close before them.
 */
public record Erasure(
        StoredSelector selector,
        String job,
        Home archive,
        boolean redacts,
        Map<Integer, Long> verifiedBefore,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean finished,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> outdates,
        @Nullable Integer checkByte,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean needsSelector,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> twins,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> waitsFor) {
    public Erasure {
        waitsFor = ImmutableSortedSet.copyOf(requireNonNullElse(waitsFor, Set.<String>of()));
        twins = ImmutableSortedSet.copyOf(requireNonNullElse(twins, Set.<String>of()));
        verifiedBefore = ImmutableSortedMap.copyOf(verifiedBefore);
        outdates = ImmutableSortedSet.copyOf(requireNonNullElse(outdates, Set.<String>of()));
    }

    /** {@code unowed} tells whether it selects rows that no obligation has. */
    public static Erasure announced(StoredSelector selector, String job, Home archive, Selection rows, boolean unowed) {
        return new Erasure(
                selector,
                job,
                archive,
                !rows.set().isEmpty(),
                Map.of(),
                false,
                Set.of(),
                rows.checkByte(),
                unowed,
                Set.of(),
                Set.of());
    }

    /** That of its act. */
    public String id() {
        return selector.erasure();
    }

    /** The copy that a further job keeps. */
    public Erasure with(Map<Integer, Long> verified) {
        return new Erasure(
                selector, job, archive, redacts, verified, false, Set.of(), checkByte, needsSelector, twins, waitsFor);
    }

    public Erasure withFinished(boolean now, Set<String> outdated) {
        return new Erasure(
                selector,
                job,
                archive,
                redacts,
                verifiedBefore,
                now,
                outdated,
                checkByte,
                needsSelector,
                twins,
                waitsFor);
    }

    public Erasure withTwins(Set<String> more) {
        return new Erasure(
                selector,
                job,
                archive,
                redacts,
                verifiedBefore,
                finished,
                outdates,
                checkByte,
                needsSelector,
                Sets.union(twins, more),
                waitsFor);
    }

    public Erasure waitingFor(Set<String> earlier) {
        return new Erasure(
                selector,
                job,
                archive,
                redacts,
                verifiedBefore,
                finished,
                outdates,
                checkByte,
                needsSelector,
                twins,
                earlier);
    }

    /** Rows that it selects may now be put back. */
    Erasure afterWithdrawalOf(String other) {
        return waitsFor.contains(other) ? withFinished(false, Set.of()) : this;
    }

    /** Once a later erasure of the same rows answers for them. */
    public Erasure announcedAgain() {
        return new Erasure(
                selector, job, archive, redacts, verifiedBefore, finished, outdates, null, false, twins, waitsFor);
    }

    /** Once another act has made remainders without its selector. It does not wait for a repeat that it could not recognise. */
    public Erasure overtaken() {
        return new Erasure(
                selector,
                job,
                archive,
                redacts,
                verifiedBefore,
                finished,
                outdates,
                checkByte,
                checkByte != null,
                twins,
                waitsFor);
    }
}
