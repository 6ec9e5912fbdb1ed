package shardproof.rules.custody;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.reconcile.Digest;
import shardproof.rules.TopUp;

/**
 * Records which erasures were subtracted from a successor digest, so that they can be undone.
 *
 * @param erasures the ids of the open ones on which it rests
 * @param taken what comes back if one of those is withdrawn, where that is known to give the digest of real rows again
 * @param uniqueKeys whether a verdict has shown that no key repeats among its rows
 * @param shared what comes back, beyond that, only once several have all been withdrawn
 * @param listed whether the {@link ClosedLists} account for each row that it lacks, as they do since ledger format 12
 */
public record Remainder(
        Set<String> erasures,
        Map<String, Digest> taken,
        boolean uniqueKeys,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Shared> shared,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean listed) {
    /** That of rows which are taken as they are. */
    public static final Remainder NONE = new Remainder(Set.of(), Map.of(), false, List.of(), true);

    private static final int MOST_COMBINED = 8;

    public Remainder {
        erasures = ImmutableSortedSet.copyOf(erasures);
        taken = ImmutableSortedMap.copyOf(taken);
        shared = ImmutableList.sortedCopyOf(
                Comparator.comparing(each -> each.erasures().toString()),
                requireNonNullElse(shared, List.<Shared>of()));
    }

    /** Rows that each of several erasures selects. */
    public record Shared(Set<String> erasures, Digest rows) {
        public Shared {
            erasures = ImmutableSortedSet.copyOf(erasures);
        }
    }

    /** What some open erasures have yet to take from an archive beyond what the others take, before and after one is added to those. */
    public record Pending(Digest before, Digest after) {}

    /** That of a record which is no remainder rests on nothing. */
    public static Remainder of(Provable record) {
        TopUp topUp = TopUpRule.partsOf(record);
        return requireNonNullElse(
                record.remainder(),
                new Remainder(
                        Set.of(),
                        Map.of(),
                        record.basis() != null && (topUp == null || topUp.erased() == null),
                        List.of(),
                        true));
    }

    /** One that rests on these erasures, although none has taken an owed row. */
    public static Remainder untouchedBy(Set<String> erasures) {
        return new Remainder(erasures, Maps.toMap(erasures, _ -> Digest.EMPTY), false, List.of(), true);
    }

    /** Whether an acceptance, or an erasure from before ledger format 12, may have taken rows from one of these records. */
    public static boolean hasUnlistedRows(List<Provable> records) {
        return records.stream()
                .flatMap(record -> Stream.ofNullable(record.remainder()))
                .anyMatch(left -> !left.listed || !left.uniqueKeys);
    }

    /** Whether the record is a remainder that no withdrawal can drop. */
    public static boolean isFinal(Provable record) {
        return record.remainder() != null && of(record).erasures.isEmpty();
    }

    /** Both {@link #taken} and {@link #shared}, by the erasures that all have to be withdrawn. Smaller sets come first. */
    public Map<Set<String>, Digest> parts() {
        Map<Set<String>, Digest> parts = new LinkedHashMap<>();
        taken.forEach((erasure, rows) -> parts.put(Set.of(erasure), rows));
        shared.stream()
                .sorted(Comparator.comparingInt(each -> each.erasures.size()))
                .forEach(each -> parts.put(each.erasures, each.rows));
        return parts;
    }

    /** What comes back if all of these are withdrawn; null if that is not known. */
    public @Nullable Digest takenBy(Set<String> withdrawn) {
        return taken.keySet().containsAll(withdrawn) ? within(parts(), withdrawn) : null;
    }

    /** What may still be there if each of these erasures is either finished or not begun. Of very many, only all or none count. */
    public Stream<Digest> leftByAnyOf(Set<String> unbegun) {
        Set<String> own = Sets.intersection(taken.keySet(), unbegun);
        return (own.size() <= MOST_COMBINED ? Sets.powerSet(own).stream() : Stream.of(Set.<String>of(), own))
                .map(some -> within(parts(), some));
    }

    /** After one more erasure has subtracted {@code rows}. */
    public Remainder after(String further, Digest rows) {
        return plus(new Remainder(Set.of(further), Map.of(further, rows), true, List.of(), true));
    }

    /** That of the rows of both. */
    public Remainder plus(Remainder other) {
        Map<Set<String>, Digest> parts = parts();
        other.parts().forEach((by, rows) -> parts.merge(by, rows, Digest::plus));
        return ofParts(
                        Sets.union(erasures, other.erasures),
                        parts,
                        uniqueKeys && other.uniqueKeys,
                        listed && other.listed)
                .forgetting(Sets.union(unknown(), other.unknown()));
    }

    /** How many of the {@link #parts} have been found whole, and without other rows. */
    public long partsIn(Map<Set<String>, Pending> pending) {
        Map<Set<String>, Digest> parts = parts();
        return pending.entrySet().stream()
                .filter(each -> each.getValue().before.equals(within(parts, each.getKey())))
                .count();
    }

    /**
     * Lets a further erasure keep the rows that it selects too. That is done only for a part of which no late row was found, since a sum
     * with a negative row would let a top-up pass without that row. Finding the whole part shows that. Any other part
     * that has such rows is forgotten, since a withdrawal would add them back even after the further erasure has closed.
     *
     * @param pending by the keys of {@link #parts}
     * @param allOwed whether the lists show that no part has a late row
     * @param overlapping those of the {@code redactions} whose rows the further erasure may change again
     */
    public Remainder sharing(
            String further,
            Map<Set<String>, Pending> pending,
            boolean allOwed,
            Set<String> redactions,
            Set<String> overlapping) {
        Map<Set<String>, Digest> before = new HashMap<>();
        Map<Set<String>, Digest> after = new HashMap<>();
        Map<Set<String>, Digest> parts = parts();
        Set<Set<String>> changed = new HashSet<>();
        Set<String> unknown = new HashSet<>();
        parts().forEach((by, rows) -> {
            Pending found = pending.getOrDefault(by, new Pending(Digest.EMPTY, Digest.EMPTY));
            Digest stored = found.before.minus(within(before, by));
            Digest own = found.after.minus(within(after, by));
            before.put(by, stored);
            after.put(by, own);
            if (!allOwed && !stored.equals(rows)) {
                changed.add(by);
                if (!own.equals(stored)) {
                    unknown.addAll(by);
                }
            } else if (!own.equals(stored)) {
                parts.merge(by, own.minus(stored), Digest::plus);
                parts.merge(Sets.union(by, Set.of(further)), stored.minus(own), Digest::plus);
            }
            if (changed.stream().anyMatch(by::containsAll)) {
                unknown.addAll(Sets.intersection(by, by.size() == 1 ? overlapping : redactions));
            }
        });
        return ofParts(erasures, parts, uniqueKeys, listed).forgetting(unknown);
    }

    /** The same, but a withdrawal of any of these erasures drops it. */
    public Remainder forgetting(Set<String> some) {
        return ofParts(erasures, Maps.filterKeys(parts(), by -> Collections.disjoint(by, some)), uniqueKeys, listed);
    }

    Remainder closing(String erasure) {
        return forgetting(Set.of(erasure)).withdrawing(erasure);
    }

    /** What the erasure has shared is left to the others. */
    Remainder withdrawing(String erasure) {
        Map<Set<String>, Digest> parts = new HashMap<>();
        parts().forEach((by, rows) -> parts.merge(Sets.difference(by, Set.of(erasure)), rows, Digest::plus));
        return ofParts(Sets.difference(erasures, Set.of(erasure)), parts, uniqueKeys, listed);
    }

    private Set<String> unknown() {
        return Sets.difference(erasures, taken.keySet());
    }

    private static Digest within(Map<Set<String>, Digest> parts, Set<String> some) {
        return Maps.filterKeys(parts, some::containsAll).values().stream().reduce(Digest.EMPTY, Digest::plus);
    }

    private static Remainder ofParts(
            Set<String> erasures, Map<Set<String>, Digest> parts, boolean uniqueKeys, boolean listed) {
        Map<String, Digest> taken = new HashMap<>();
        List<Shared> shared = new ArrayList<>();
        parts.forEach((by, rows) -> {
            if (by.size() == 1) {
                taken.put(Iterables.getOnlyElement(by), rows);
            } else if (!by.isEmpty() && !rows.equals(Digest.EMPTY)) {
                shared.add(new Shared(by, rows));
            }
        });
        return new Remainder(erasures, taken, uniqueKeys, shared, listed);
    }
}
