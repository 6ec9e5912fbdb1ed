package shardproof.rules.custody;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.reconcile.Digest;
import shardproof.rules.TopUp;

/**
 * Before ledger format 12, a withdrawal gave each outdated remainder a successor without a mark, which may have the rows of a
 * closed erasure. Nothing tells a successor from another remainder. But that erasure made its own remainder later, so a shard's last
 * one is sound, and any other is outdated unless the last one vouches for it. A withdrawal could also drop the only remainder of a
 * third erasure, and then no record of the shard is sound.
 *
 * <p>The ledger runs this in replay, so a change of any result needs a new format.
 */
public final class RevivedRemainders {
    private RevivedRemainders() {}

    /** Brings a custody of 0.8.0 or earlier to {@link OutdatingRule#afterWithdrawals}. */
    public static Custody marked(Custody former) {
        return hasWithdrawnErasure(former)
                ? former.outdating(former.shards().stream()
                        .flatMap(shard -> mayHaveDroppedErasure(former, shard)
                                ? former.lineage(former.open(shard)).stream()
                                : doubted(former, shard, _ -> true))
                        .map(Provable::id)
                        .collect(Collectors.toSet()))
                : former;
    }

    private static boolean hasWithdrawnErasure(Custody custody) {
        return custody.acts().stream()
                .filter(act -> act.type() == Act.Type.WITHDRAW)
                .flatMap(act -> act.obligations().stream())
                .anyMatch(id -> custody.find(id) == null);
    }

    /** Whether an erasure that stands was announced beside two that have not closed, and one of those was withdrawn afterwards. */
    private static boolean mayHaveDroppedErasure(Custody custody, int shard) {
        Set<String> owed = custody.open(shard).stream().map(Obligation::id).collect(Collectors.toSet());
        Set<String> unclosed = new HashSet<>();
        Set<String> overtaken = new HashSet<>();
        for (Act act : custody.acts()) {
            if (act.type() == Act.Type.WITHDRAW) {
                if (!Collections.disjoint(act.obligations(), overtaken)) {
                    return true;
                }
                act.obligations().forEach(unclosed::remove);
            } else if (act.type() == Act.Type.ERASE && !Collections.disjoint(act.obligations(), owed)) {
                boolean withdrawn = custody.hasWithdrawn(act.id());
                if (!withdrawn && unclosed.size() > 1) {
                    overtaken.addAll(unclosed);
                }
                if (withdrawn || custody.erasure(act.id()) != null) {
                    unclosed.add(act.id());
                }
            }
        }
        return false;
    }

    /** Those of the {@code chosen} remainders for which the last of them does not vouch. */
    static Stream<Heir> doubted(Custody custody, int shard, Predicate<Heir> chosen) {
        List<Provable> records = custody.lineage(custody.open(shard));
        // The closing of an erasure marks the obligation whose rows it has taken, and that mark stays.
        if (records.stream().noneMatch(custody::isOutdated)) {
            return Stream.empty();
        }
        List<Heir> remainders = custody.heirs().stream()
                .filter(heir -> heir.remainder() != null && records.contains(heir))
                .filter(chosen)
                .toList();
        if (remainders.isEmpty()) {
            return Stream.empty();
        }
        Heir last = remainders.getLast();
        Set<String> examined = custody.forebears(last::equals);
        List<Digest> lateRows = records.stream()
                .flatMap(record -> Stream.ofNullable(TopUpRule.partsOf(record)))
                .map(TopUp::later)
                .toList();
        return remainders.stream()
                .filter(heir -> !examined.contains(heir.id()) && !heir.hasRowsOf(last))
                // The base of a top-up lacks whatever the whole lacks.
                .filter(heir -> !lateRows.contains(last.digest().minus(heir.digest())));
    }
}
