package shardproof.control.verify;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.ledger.Command;
import shardproof.ledger.VerdictCommand;
import shardproof.reconcile.Offender;
import shardproof.rules.Decision;
import shardproof.rules.MisplacedRule;
import shardproof.rules.ShardState;

/** Applies the {@link MisplacedRule} to a job's lists of keys, whichever of two shards is decided first. */
public record MisplacedRows(Session session, Command.Stamp stamp) {
    /** Records the misplaced source rows that these decisions report, and has any report of their copies say to keep them. */
    CompletableFuture<List<Decision>> guard(List<Decision> decisions) {
        Set<String> found = decisions.stream()
                .flatMap(decision -> MisplacedRule.values(
                        listedIf(decision, offences -> offences.has(Offender.Kind.MISPLACED)),
                        session.job.shardColumn()))
                .collect(Collectors.toCollection(TreeSet::new));
        Set<String> known = session.state().misplacedValues();
        Set<String> all = new HashSet<>(Sets.union(found, known));
        session.ledger.others(session.job.name()).forEach(other -> all.addAll(other.misplacedValues()));
        List<Decision> advised = decisions.stream()
                .map(decision -> {
                    String keep = all.isEmpty() ? null : whyKeep(decision, all);
                    return keep == null ? decision : decision.withAdvice(keep);
                })
                .toList();
        return note(List.copyOf(Sets.difference(found, known))).thenApply(noted -> advised);
    }

    /** Records the values, and with them the advice for each list that stands. */
    public CompletableFuture<Void> note(List<String> newValues) {
        if (newValues.isEmpty()) {
            return Futures.done();
        }
        Set<String> values = Set.copyOf(newValues);
        Map<Integer, VerdictCommand.Advised> lists = new TreeMap<>();
        for (ShardState shard : session.state().shards()) {
            Decision list = shard.standing() == null ? null : shard.decision();
            if (list != null && list.listsExtraKeys()) {
                lists.put(list.shard(), new VerdictCommand.Advised(list.generation(), whyKeep(list, values)));
            }
        }
        return session.commit(
                newValues,
                part -> new VerdictCommand.NoteMisplaced(session.job.name(), new TreeSet<>(part), stamp, lists));
    }

    private @Nullable String whyKeep(Decision decision, Set<String> values) {
        return MisplacedRule.whyKeep(
                listedIf(decision, Decision.Offences::hasExtraRows), session.job.shardColumn(), values);
    }

    private static List<Offender> listedIf(Decision decision, Predicate<Decision.Offences> concerned) {
        Decision.Offences offences = decision.offences();
        return offences != null && concerned.test(offences) ? offences.listed().read() : List.of();
    }
}
