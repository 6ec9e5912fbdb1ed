package shardproof.rules.custody;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.Decision;

/** What tells late rows from those that an act without a list has given up, in a shard without a release. */
public record ErasedKeys(Custody custody, int shard) {
    /** The open obligations from which an act has taken rows for good. */
    public List<Obligation> reduced() {
        var surplus = new SurplusRule(custody);
        return custody.open(shard).stream()
                .filter(_ -> Remainder.hasUnlistedRows(custody.lineage(custody.open(shard))))
                .filter(owed -> surplus.hasErasedRows(owed)
                        || custody.lineage(owed).stream()
                                .anyMatch(record -> record instanceof Heir heir
                                        && !heir.former().isEmpty()))
                .toList();
    }

    /** The keys of all rows that those have ever owed; empty unless verdicts have indexed them all, and in one way. */
    public Optional<SourceKeys> everOwed() {
        // The index of a top-up has only its later keys.
        Traverser<Provable> bases =
                Traverser.forGraph(record -> record.basis() != null && TopUpRule.partsOf(record) == null
                        ? List.of()
                        : ProofRule.withParents(custody, record).toList());
        List<Provable> verdicts = Streams.stream(bases.breadthFirst(reduced()))
                .filter(record -> record instanceof Obligation || record.basis() != null)
                .toList();
        List<SourceKeys> indexes = verdicts.stream()
                .flatMap(record -> Optional.ofNullable(record.basis()).map(Decision.Basis::keys).stream())
                .toList();
        return indexes.size() < verdicts.size() || hasSeveralKeys(verdicts) || mayHaveErasedAcceptedRows()
                ? Optional.empty()
                : Optional.of(new SourceKeys(
                        indexes.stream()
                                .flatMap(keys -> keys.runs().stream())
                                .distinct()
                                .toList(),
                        indexes.stream().distinct().mapToLong(SourceKeys::rows).sum()));
    }

    private boolean hasSeveralKeys(List<Provable> verdicts) {
        return custody.lineage(verdicts).stream()
                        .map(record -> List.of(record.terms().key(), record.hashKey()))
                        .distinct()
                        .count()
                > 1;
    }

    /** No index has the keys of rows that an acceptance has added. More rows than any obligation had show that there were some. */
    private boolean mayHaveErasedAcceptedRows() {
        return custody.lineage(custody.open(shard)).stream()
                .filter(TopUpRule::wasAccepted)
                .flatMap(record -> ((Heir) record).former().stream())
                .anyMatch(rows -> custody.of(shard).stream()
                        .flatMap(owed -> Stream.ofNullable(owed.digest()))
                        .allMatch(owed -> owed.count() < rows.count()));
    }
}
