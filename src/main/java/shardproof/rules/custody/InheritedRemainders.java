package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import shardproof.reconcile.Digest;

/**
 * What erasures leave of a verdict that came after their selectors were lost. It holds all rows of an earlier record, so each of them
 * takes from it what it has taken from that one. Its further rows stay owed, since nothing tells which of them are selected.
 *
 * @param lost the ids of those erasures
 */
public record InheritedRemainders(Custody custody, Set<String> lost) {
    /**
     * Each comes after the one for which it stands in.
     *
     * @param same the verdict, or a remainder of it that has just its rows
     */
    public List<Heir> of(Provable verdict, Provable same) {
        if (lost.isEmpty()
                || verdict.remainder() != null
                || leftOf(same).findAny().isPresent()) {
            return List.of();
        }
        return Streams.stream(Traverser.<Provable>forGraph(this::heldBy).breadthFirst(verdict))
                .filter(held -> leftOf(held).findAny().isPresent())
                .limit(1)
                .flatMap(held -> copies(held, same))
                .toList();
    }

    private Stream<Heir> copies(Provable held, Provable holder) {
        Digest further = requireNonNull(holder.digest()).minus(requireNonNull(held.digest()));
        return leftOf(held).flatMap(left -> {
            Remainder taken = Remainder.of(left);
            for (String earlier : Remainder.of(held).erasures()) {
                taken = taken.closing(earlier);
            }
            Heir copy = Heir.remainder(
                            Obligation.idOf(holder.id(), left.id()),
                            holder,
                            left.digest().plus(further),
                            holder.home(),
                            Remainder.of(holder).plus(taken))
                    .alsoOf(ErasureRule.twinsOf(custody, holder));
            return Stream.concat(Stream.of(copy), copies(left, copy));
        });
    }

    /** The remainders that lost erasures alone have made of a record. */
    private Stream<Heir> leftOf(Provable record) {
        return custody.heirsOf(record).stream().filter(heir -> {
            Set<String> further = Sets.difference(
                    Remainder.of(heir).erasures(), Remainder.of(record).erasures());
            Digest taken = Remainder.of(heir).takenBy(further);
            return lost.containsAll(further)
                    && taken != null
                    && !heir.hasRowsOf(record)
                    && heir.digest().plus(taken).equals(record.digest());
        });
    }

    /** A verdict stands in for a redaction's remainder even while it has the values from before, so it need not hold that one's rows. */
    private List<Provable> heldBy(Provable verdict) {
        return verdict.remainder() != null
                ? List.of()
                : Stream.concat(
                                custody.lineage(custody.of(verdict.shard())).stream()
                                        .filter(verdict::hasRowsOf),
                                OutdatingRule.parentsOf(custody, verdict))
                        .filter(held -> held.isReadAs(verdict.terms(), verdict.hashKey()) && !custody.isOutdated(held))
                        .filter(held -> Collections.disjoint(
                                Remainder.of(held).erasures(),
                                OpenErasures.of(custody).redactions()))
                        .toList();
    }
}
