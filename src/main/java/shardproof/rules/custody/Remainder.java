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
import shardproof.rules.Decision;
import shardproof.rules.TopUp;

/**
 * What sets an heir apart that lacks erased rows.
 *
 * @param erasures the ids of the open ones on which it rests
 * @param taken what each of those has subtracted, where adding that back would give the digest of real rows again
 * @param uniqueKeys whether a verdict has shown that no key repeats among its rows
 */
public record Remainder(Set<String> erasures, Map<String, Digest> taken, boolean uniqueKeys) {

    public Remainder {
        erasures = ImmutableSortedSet.copyOf(erasures);
        taken = ImmutableSortedMap.copyOf(taken);
    }

    /** That of a record which is no remainder rests on nothing. */
    public static Remainder of(Provable record) {
        Decision.Basis basis = record.basis();
        TopUp topUp = basis == null ? null : basis.source().topUp();
        return requireNonNullElse(
                record.remainder(),
                new Remainder(Set.of(), Map.of(), basis != null && (topUp == null || topUp.erased() == null)));
    }

    /** Of rows that are taken as they are. */
    public static Remainder accepted(Set<String> erasures) {
        return new Remainder(erasures, Map.of(), false);
    }

    /** Whether the record is a remainder that no withdrawal can drop. */
    public static boolean isFinal(Provable record) {
        return record.remainder() != null && of(record).erasures.isEmpty();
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
        return new Remainder(Sets.union(erasures, further), known, uniqueKeys);
    }

    Remainder without(String erasure) {
        return new Remainder(
                Sets.difference(erasures, Set.of(erasure)),
                Maps.filterKeys(taken, id -> !erasure.equals(id)),
                uniqueKeys);
    }
}
