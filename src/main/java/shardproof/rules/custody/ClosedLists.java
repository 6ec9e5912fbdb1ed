package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import shardproof.task.StoredSelector;

/**
 * The lists of one job's closed erasures, by which their rows are known if they come back.
 *
 * @param all oldest first. One that has taken others in has the id of the latest of them.
 * @param revision how often lists have been replaced or dropped
 */
public record ClosedLists(List<StoredSelector> all, long revision) {
    public static final ClosedLists NONE = new ClosedLists(List.of(), 0);

    public ClosedLists {
        all = List.copyOf(all);
    }

    /** Puts one list in the place of some others. Without any, the job gets its own copy of another job's list, as it can since format 13. */
    public record Replacement(List<StoredSelector> before, StoredSelector after) {}

    public boolean has(String id) {
        return all.stream().anyMatch(each -> each.erasure().equals(id));
    }

    ClosedLists plus(StoredSelector closed) {
        return closed.list() == null || closed.list().rows().isEmpty() || has(closed.erasure())
                ? this
                : new ClosedLists(Stream.concat(all.stream(), Stream.of(closed)).toList(), revision);
    }

    /** Changes nothing if one of the replaced lists has changed meanwhile. */
    ClosedLists after(Replacement change) {
        if (change.before.isEmpty()) {
            return has(change.after.erasure())
                    ? joining(change.after)
                    : new ClosedLists(
                            Stream.concat(Stream.of(change.after), all.stream()).toList(), revision + 1);
        }
        return !all.containsAll(change.before)
                ? this
                : new ClosedLists(
                        all.stream()
                                .map(each -> each.erasure().equals(change.after.erasure()) ? change.after : each)
                                .filter(each -> each.equals(change.after) || !change.before.contains(each))
                                .toList(),
                        revision + 1);
    }

    ClosedLists without(Predicate<String> ids) {
        List<StoredSelector> left =
                all.stream().filter(each -> !ids.test(each.erasure())).toList();
        return left.size() == all.size() ? this : new ClosedLists(left, revision + 1);
    }

    /** One entry stands for all acceptances, so that daily ones do not fill the ledger. */
    ClosedLists plusUnlisted(StoredSelector accepted) {
        return all.stream()
                .filter(StoredSelector::isUnlisted)
                .findFirst()
                .map(earlier -> without(earlier.erasure()::equals).plus(joined(accepted, earlier)))
                .orElseGet(() -> plus(accepted));
    }

    /**
     * Adds the lists of an earlier or equal revision. Those of erasures that are {@code closedHere} have been replaced
     * since, unless the other has folded an erasure into them of which nothing is known here.
     *
     * @param acts the ids of the other's acts
     */
    ClosedLists union(ClosedLists other, Set<String> acts, Predicate<String> closedHere) {
        boolean forked = other.revision > 0 && acts.stream().anyMatch(id -> !closedHere.test(id) && !other.has(id));
        ClosedLists both = this;
        for (StoredSelector list : other.all) {
            if (forked) {
                both = both.joining(list);
            } else if (revision == other.revision || !closedHere.test(list.erasure())) {
                both = both.plus(list);
            }
        }
        return both;
    }

    private ClosedLists joining(StoredSelector given) {
        return all.stream()
                .filter(own -> own.erasure().equals(given.erasure()))
                .findFirst()
                .map(own -> joined(own, given).equals(own)
                        ? this
                        : after(new Replacement(List.of(own), joined(own, given))))
                .orElseGet(() -> plus(given));
    }

    private static StoredSelector joined(StoredSelector named, StoredSelector other) {
        return StoredSelector.ofList(
                named.erasure(), requireNonNull(named.list()).plus(requireNonNull(other.list())));
    }
}
