package shardproof.rules;

import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import shardproof.reconcile.FullJoin;
import shardproof.reconcile.Offender;

/**
 * Applies a report's advice to each key of a full list, by which operators delete rows.
 *
 * @param keptKinds by shard, the kinds of keys that its {@link Judge.Ruling} says to leave alone
 * @param misplacedValues those that the ledger has recorded for the {@link MisplacedRule}
 */
public record KeepRule(Map<Integer, Set<Offender.Kind>> keptKinds, Set<String> misplacedValues) {
    /** {@code value} is that of the shard column, as text. */
    public boolean keeps(int shard, Offender.Kind kind, FullJoin.Reliance reliance, Supplier<String> value) {
        Set<Offender.Kind> kept = keptKinds.getOrDefault(shard, Set.of());
        return kept.contains(kind)
                || switch (reliance) {
                    case ONLY_COPY -> true;
                    // Once this row is purged, only the ledger's record stops a later list from giving up its copy.
                    case ARCHIVED -> !misplacedValues.contains(value.get());
                    case NO_SOURCE_ROW ->
                        kept.contains(Offender.Kind.EXTRA)
                                || (!misplacedValues.isEmpty() && misplacedValues.contains(value.get()));
                    case NONE -> false;
                };
    }
}
