package shardproof.control;

import static shardproof.control.RandomOperatorArchive.SHARDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import shardproof.control.RandomOperatorArchive.Item;

/**
 * What every job owes, and which erasures are open, by the manual alone. Of any archive it says that it must fail, that it
 * must pass, or neither.
 */
final class RandomOperatorOracle {
    final List<Erasure> erasures = new ArrayList<>();

    private final Map<String, List<RandomOperatorDebt>> debts = new TreeMap<>();

    private final Predicate<RandomOperatorIssue> tolerance;

    RandomOperatorOracle(Predicate<RandomOperatorIssue> tolerance) {
        this.tolerance = tolerance;
    }

    /** One that has not been withdrawn. */
    static final class Erasure {
        final String id;
        final RandomOperatorChoice choice;
        final Set<String> openFor = new TreeSet<>();
        final Set<String> closedFor = new TreeSet<>();

        /** The jobs that had none of its rows left during some command. */
        final Set<String> clearedFor = new TreeSet<>();

        /** The jobs whose audits have passed without its rows, since the last change of a file or act. */
        final Set<String> finishedFor = new TreeSet<>();

        /** The shards from which some of its rows have gone. */
        final Set<Integer> begunIn = new TreeSet<>();

        /** The earlier erasures that may have taken some of its rows, and with which it may stay open. */
        final Set<String> waitsFor = new TreeSet<>();

        /** Whether it selected rows that nobody owed, so that it may stay open. */
        boolean lingers;

        /** Whether the work store may lack the selected values. */
        boolean valuesLost;

        /** Whether another erasure or a gate has come since, or was open then. */
        boolean overlapped;

        Erasure(String id, RandomOperatorChoice choice, Set<String> jobs) {
            this.id = id;
            this.choice = choice;
            openFor.addAll(jobs);
        }

        private Erasure copy() {
            var copy = new Erasure(id, choice, openFor);
            copy.closedFor.addAll(closedFor);
            copy.clearedFor.addAll(clearedFor);
            copy.finishedFor.addAll(finishedFor);
            copy.begunIn.addAll(begunIn);
            copy.waitsFor.addAll(waitsFor);
            copy.lingers = lingers;
            copy.valuesLost = valuesLost;
            copy.overlapped = overlapped;
            return copy;
        }
    }

    RandomOperatorOracle copy() {
        var copy = new RandomOperatorOracle(tolerance);
        erasures.forEach(erasure -> copy.erasures.add(erasure.copy()));
        debts.forEach((job, shards) -> copy.debts.put(
                job, shards.stream().map(RandomOperatorDebt::copy).toList()));
        return copy;
    }

    /** Whether an open bug explains the refusal of a sound shard. */
    boolean excuses(String job, int shard) {
        return debts(job).get(shard).refusedBy.stream().anyMatch(tolerance);
    }

    boolean excuses(String job) {
        return SHARDS.stream().anyMatch(shard -> excuses(job, shard));
    }

    /** By shard. */
    List<RandomOperatorDebt> debts(String job) {
        return debts.computeIfAbsent(
                job, _ -> SHARDS.stream().map(_ -> new RandomOperatorDebt()).toList());
    }

    /** Differs whenever a job's debts or open erasures do. */
    String summary(String job) {
        return debts(job) + " " + selected(job);
    }

    boolean owesPriority() {
        return debts.values().stream().flatMap(List::stream).anyMatch(debt -> debt.owesPriority);
    }

    List<Erasure> open() {
        return erasures.stream().filter(each -> !each.openFor.isEmpty()).toList();
    }

    List<Erasure> open(String job) {
        return erasures.stream().filter(each -> each.openFor.contains(job)).toList();
    }

    List<RandomOperatorChoice> selected(String job) {
        return open(job).stream().map(each -> each.choice).toList();
    }

    /** What the open and the closed erasures of a job select. */
    List<RandomOperatorChoice> everSelected(String job) {
        return erasures.stream()
                .filter(each -> each.openFor.contains(job) || each.closedFor.contains(job))
                .map(each -> each.choice)
                .toList();
    }

    /** Without its values, an erasure passes only before it is begun and after it is finished. */
    boolean isSound(String job, int shard, Set<Item> archive, Set<Item> late) {
        RandomOperatorDebt debt = debts(job).get(shard);
        return debt.isSound(archive, late, selected(job))
                && (open(job).stream().noneMatch(erasure -> erasure.valuesLost)
                        || debt.isSound(archive, late, List.of())
                        || RandomOperatorDebt.after(selected(job), archive).equals(archive));
    }

    boolean mustPassAudit(String job, int shard, Set<Item> archive) {
        RandomOperatorDebt debt = debts(job).get(shard);
        return !debt.blank && (isSound(job, shard, archive, Set.of()) || isSound(job, shard, archive, debt.verified));
    }

    void changed() {
        erasures.forEach(erasure -> erasure.finishedFor.clear());
    }

    void overlap(String job) {
        changed();
        open(job).forEach(erasure -> erasure.overlapped = true);
    }

    void close(Erasure erasure, String job) {
        erasure.openFor.remove(job);
        erasure.closedFor.add(job);
        debts(job).forEach(debt -> debt.erased(erasure.choice));
    }

    /** Its rows are owed again. */
    void withdraw(Erasure erasure) {
        erasures.remove(erasure);
        for (String job : erasure.openFor) {
            if (erasure.overlapped) {
                erasure.begunIn.forEach(
                        shard -> debts(job).get(shard).refusedBy.add(RandomOperatorIssue.OVERTAKEN_WITHDRAWAL));
            }
        }
    }

    /** A restore voids verdicts, and changes no debt. */
    void restored(String job) {
        changed();
        for (RandomOperatorDebt debt : debts(job)) {
            debt.verified = Set.of();
            debt.blank = !debt.released;
        }
    }
}
