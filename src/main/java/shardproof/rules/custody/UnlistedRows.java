package shardproof.rules.custody;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.ShardSet;
import shardproof.rules.Placing;
import shardproof.task.StoredSelector;

/**
 * Rows that were gone before anything could list them: those that an acceptance has given up, and those of erasures from
 * before ledger format 12. No digest tells one of them from a late row. So they count as a lost list does, and their shards
 * take no new rows until the operator has retired it.
 */
public record UnlistedRows(Custody custody) {
    /** The ids that have to be retired before this shard takes new rows. */
    public List<String> idsIn(Job job, int shard) {
        return Stream.concat(
                        custody.closedLists().all().stream()
                                .filter(list -> list.isUnlisted() && list.concerns(job, shard))
                                .map(StoredSelector::erasure),
                        ofFormerActsIn(job, shard).stream())
                .toList();
    }

    /** One id stands for all of a job's acts before ledger format 12, since their remainders do not name them. */
    public Optional<String> ofFormerActsIn(Job job, int shard) {
        Placing placing = Placing.of(job);
        return formerIds(left ->
                        left.shard() == shard || !placing.equals(left.terms().placing()))
                .findFirst();
    }

    boolean isOfFormerActs(String id) {
        return formerIds(_ -> true).anyMatch(id::equals);
    }

    public static Refusal refusal(List<String> ids) {
        return new Refusal(
                Code.UNACCOUNTED,
                "the shard has new rows, and nothing tells them from those that an erase has given up without a list. "
                        + advice(ids));
    }

    public static String warning(String acceptance, Collection<Integer> shards) {
        return "No list has the rows that are given up, so the shards "
                + ShardSet.format(shards.stream().sorted().toList()) + " take no new rows yet. "
                + advice(List.of(acceptance));
    }

    private static String advice(List<String> ids) {
        return "Keep any that were lost, since a source may have their last copy, but see to it that no export has one that was erased on purpose; then run "
                + ActAdvice.retire(String.join(" ", ids))
                + ", which ends no obligation, but frees every shard of the job that an earlier act has stopped too";
    }

    /** An erasure that was open at the upgrade gets a list only of the rows that were left. */
    private Stream<String> formerIds(Predicate<Heir> wanted) {
        return custody.heirs().stream()
                .filter(heir -> !Remainder.of(heir).listed())
                .filter(wanted)
                .filter(heir -> custody.lineage(custody.open(heir.shard())).contains(heir))
                .map(UnlistedRows::idOf)
                .filter(id -> !custody.hasEnded(id));
    }

    private static String idOf(Heir left) {
        return Obligation.idOf("unlisted rows", left.hashKey());
    }
}
