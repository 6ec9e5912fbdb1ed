package shardproof.rules.custody;

import java.util.List;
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

    /** Puts one list in the place of some others. */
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

    /** Adds the lists of an earlier or equal revision. Those of erasures that are {@code closedHere} have been replaced since. */
    ClosedLists union(ClosedLists other, Predicate<String> closedHere) {
        ClosedLists both = this;
        for (StoredSelector list : other.all) {
            both = revision > other.revision && closedHere.test(list.erasure()) ? both : both.plus(list);
        }
        return both;
    }
}
