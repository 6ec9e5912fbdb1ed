package shardproof.rules.custody;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.task.StoredSelector;

/**
 * An erasure that is open: its rows are no longer owed, but some may still be in the archive.
 *
 * @param selector its list. One from before ledger format 12 has its selection instead, until the job next reads its archive.
 * @param job the one whose operator announced it
 * @param archive where it was announced
 * @param redacts false if its rows will be deleted
 * @param verifiedBefore by shard of the job that keeps this copy, the generation of a VERIFIED that did not need the erasure
 * @param finished whether the job that keeps this copy had nothing left to erase when it last looked
 * @param outdates the ids of that job's records which may have had listed rows then
 * @param request the {@link Selection#fingerprint} under the list's key; null without a list
 * @param twins only from before ledger format 12: the ids of the erasures that may repeat it, or that it may repeat
 */
public record Erasure(
        StoredSelector selector,
        String job,
        Home archive,
        boolean redacts,
        Map<Integer, Long> verifiedBefore,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean finished,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> outdates,
        @Nullable String request,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> twins) {
    public Erasure {
        twins = ImmutableSortedSet.copyOf(requireNonNullElse(twins, Set.<String>of()));
        verifiedBefore = ImmutableSortedMap.copyOf(verifiedBefore);
        outdates = ImmutableSortedSet.copyOf(requireNonNullElse(outdates, Set.<String>of()));
    }

    public static Erasure announced(StoredSelector list, String job, Home archive, boolean redacts, String request) {
        return new Erasure(list, job, archive, redacts, Map.of(), false, Set.of(), request, Set.of());
    }

    /** That of its act. */
    public String id() {
        return selector.erasure();
    }

    /** The copy that a further job keeps. */
    public Erasure with(Map<Integer, Long> verified) {
        return new Erasure(selector, job, archive, redacts, verified, false, Set.of(), request, twins);
    }

    public Erasure withFinished(boolean now, Set<String> outdated) {
        return new Erasure(selector, job, archive, redacts, verifiedBefore, now, outdated, request, twins);
    }

    public Erasure withTwins(Set<String> more) {
        return new Erasure(
                selector, job, archive, redacts, verifiedBefore, finished, outdates, request, Sets.union(twins, more));
    }

    public Erasure withList(StoredSelector list, @Nullable String fingerprint) {
        return new Erasure(list, job, archive, redacts, verifiedBefore, finished, outdates, fingerprint, twins);
    }

    /** This copy, with the other's list if it has none yet. */
    Erasure union(Erasure other) {
        return selector.list() == null && other.selector.list() != null
                ? withList(other.selector, other.request)
                : this;
    }
}
