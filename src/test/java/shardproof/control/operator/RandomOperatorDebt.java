package shardproof.control.operator;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.operator.RandomOperatorArchive.Item;

/** What the manual says that one shard of one job owes. It knows rows, and nothing of digests. */
final class RandomOperatorDebt {
    static final String LOSS = "the loss of an owed row never passes";
    static final String RETURN = "an erased row that is back never passes";
    static final String GAIN = "a released shard never passes with a row that nobody verified";

    /** The rows that have passed the gate or were accepted, less those of closed erasures. */
    Set<Item> required = Set.of();

    /** The rows of closed erasures. */
    Set<Item> forbidden = Set.of();

    /** The rows that any verdict or acceptance has covered. */
    Set<Item> known = Set.of();

    /** The rows of a standing verdict that has not passed the gate. */
    Set<Item> verified = Set.of();

    /** Such rows that a closed erasure has selected, or an acceptance has given up. An export that still has them may be refused. */
    private Set<Item> erasedLate = Set.of();

    boolean owes;
    boolean released;
    boolean owesPriority;
    boolean defaultFixed;
    int keptUntil;

    /** Whether the shard is unaccounted for since a restore. */
    boolean blank;

    RandomOperatorDebt copy() {
        var copy = new RandomOperatorDebt();
        copy.required = required;
        copy.forbidden = forbidden;
        copy.known = known;
        copy.verified = verified;
        copy.erasedLate = erasedLate;
        copy.owes = owes;
        copy.released = released;
        copy.owesPriority = owesPriority;
        copy.defaultFixed = defaultFixed;
        copy.keptUntil = keptUntil;
        copy.blank = blank;

        return copy;
    }

    /** The promise that a pass of these rows would break, if any. */
    @Nullable
    String objection(Set<Item> archive, List<RandomOperatorChoice> open) {

        Set<Item> left = after(open, archive);

        if (hasReturned(archive, open)) {
            return RETURN;
        }
        // A redacted row whose original is back has been judged above.
        if (required.stream()
                .filter(row -> !left.containsAll(after(open, Set.of(row))))
                .anyMatch(row -> !(forbidden.contains(row.original()) && archive.contains(row.original())))) {
            return LOSS;
        }
        return released && !after(open, known).containsAll(left) ? GAIN : null;
    }

    /** Whether an erased row is back that no open erasure is about to take, or to make of an owed one. */
    boolean hasReturned(Set<Item> archive, List<RandomOperatorChoice> open) {
        return !Collections.disjoint(
                Sets.intersection(archive, after(open, archive)), Sets.difference(forbidden, after(open, required)));
    }

    /** Whether the archive holds just the owed rows and some late ones, less any that open erasures select. */
    boolean isSound(Set<Item> archive, Set<Item> late, List<RandomOperatorChoice> open) {
        Set<Item> expected = Sets.union(required, late);
        List<RandomOperatorChoice> redactions =
                open.stream().filter(RandomOperatorChoice::redacts).toList();
        return Collections.disjoint(archive, forbidden)
                && after(open, archive).equals(after(open, expected))
                && Sets.union(expected, after(redactions, expected)).containsAll(archive);
    }

    /** A verdict has compared a source, of which these rows have not passed the gate. */
    void compared(Set<Item> rows) {
        verified = Sets.difference(rows, erasedLate).immutableCopy();
        know(rows);
        blank = false;
    }

    void gated(Set<Item> rows, boolean release, RandomOperatorJobFile job) {
        required = Sets.union(required, Sets.difference(rows, forbidden)).immutableCopy();
        verified = Set.of();

        owes = true;
        released |= release;
        keptUntil = Math.max(keptUntil, job.keptUntil());
        owesPriority |= job.priority() != null;
    }

    void accepted(Predicate<Item> scope, Set<Item> archive) {
        Set<Item> present = Sets.filter(archive, scope::test);
        forbidden = Sets.difference(forbidden, present).immutableCopy();
        if (!owes) {
            return;
        }
        Set<Item> expected = Sets.filter(Sets.union(required, verified), scope::test);
        erasedLate = Sets.difference(Sets.union(erasedLate, expected), present).immutableCopy();
        required = Sets.union(Sets.filter(required, row -> !scope.test(row)), present)
                .immutableCopy();
        verified = Set.copyOf(Sets.filter(verified, row -> !scope.test(row)));
        know(present);
    }

    /** {@code listed} are the rows of this shard that it has changed, owed or not. */
    void erased(RandomOperatorChoice choice, Set<Item> listed) {
        erasedLate =
                Sets.union(erasedLate, Sets.filter(verified, choice::changes)).immutableCopy();
        forbidden = Sets.union(Sets.union(forbidden, listed), Sets.filter(required, choice::changes))
                .immutableCopy();
        // A deleted row is known again by its key, even if the archive had it only in a redacted form.
        if (!choice.redacts()) {
            forbidden =
                    Sets.union(forbidden, listed.stream().map(Item::original).collect(toSet()));
        }
        required = after(List.of(choice), required);
        verified = after(List.of(choice), verified);
        know(after(List.of(choice), known));
        forbidden = Sets.difference(forbidden, required).immutableCopy();
    }

    /** Whether an act has taken one of these late rows, so that the gate may refuse their export. */
    boolean hasErased(Set<Item> late) {
        return !Collections.disjoint(late, erasedLate);
    }

    void know(Set<Item> rows) {
        known = Sets.union(known, rows).immutableCopy();
    }

    /** What is left once some erasures are carried out. */
    static Set<Item> after(List<RandomOperatorChoice> erasures, Set<Item> rows) {
        Stream<Item> left = rows.stream();
        for (RandomOperatorChoice erasure : erasures) {
            left = left.flatMap(erasure::leaves);
        }
        return left.collect(toSet());
    }

    @Override
    public String toString() {
        return "required " + required + ", forbidden " + forbidden + ", verified " + verified;
    }
}
