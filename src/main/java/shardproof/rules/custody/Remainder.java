package shardproof.rules.custody;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import shardproof.reconcile.Digest;

/**
 * What sets an heir apart that lacks erased rows.
 *
 * @param erasures the ids of the open ones on which it rests
 * @param taken what each of those has subtracted, where adding that back would give the digest of real rows again
 */
public record Remainder(Set<String> erasures, Map<String, Digest> taken) {
    public static final Remainder FINAL = new Remainder(Set.of(), Map.of());

    public Remainder {
        erasures = ImmutableSortedSet.copyOf(erasures);
        taken = ImmutableSortedMap.copyOf(taken);
    }

    /** That of a record which is no remainder rests on nothing. */
    public static Remainder of(Provable record) {
        return requireNonNullElse(record.remainder(), FINAL);
    }

    /**
     * After further erasures have together subtracted {@code rows}.
     *
     * @param overlapping the redactions whose rows they have changed again
     */
    public Remainder after(Set<String> further, Digest rows, Set<String> overlapping) {
        Map<String, Digest> known = new HashMap<>(taken);
        known.keySet().removeAll(Sets.union(further, overlapping));
        if (further.size() == 1 && !erasures.containsAll(further)) {
            known.put(Iterables.getOnlyElement(further), rows);
        }
        return new Remainder(Sets.union(erasures, further), known);
    }

    Remainder without(String erasure) {
        return new Remainder(
                Sets.difference(erasures, Set.of(erasure)), Maps.filterKeys(taken, id -> !erasure.equals(id)));
    }
}
