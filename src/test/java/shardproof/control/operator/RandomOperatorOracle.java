package shardproof.control.operator;

import static shardproof.control.operator.RandomOperatorArchive.SHARDS;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import shardproof.control.operator.RandomOperatorArchive.Item;

/**
 * What every job owes, and which erasures are open, by the manual alone. Of any archive it says that it must fail, that it
 * must pass, or neither.
 */
final class RandomOperatorOracle {
    final List<Erasure> erasures = new ArrayList<>();

    private final Map<String, List<RandomOperatorDebt>> debts = new TreeMap<>();

    /** By job. */
    final Map<String, Integer> parts = new TreeMap<>();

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

        /** The rows that it has read in the archive of each part, changed or not. */
        final SetMultimap<Integer, Item> read = HashMultimap.create();

        /** Whether a gate has passed without comparing one of its rows. */
        boolean builtUpon;

        Erasure(String id, RandomOperatorChoice choice, Set<String> jobs) {
            this.id = id;
            this.choice = choice;
            openFor.addAll(jobs);
        }

        /** What it selects in one part's archive. Another table may have the same keys, of which it has listed other ones. */
        RandomOperatorChoice in(int part) {
            return choice.listing(Set.copyOf(Sets.filter(read.get(part), choice::changes)));
        }

        private Erasure copy() {
            var copy = new Erasure(id, choice, openFor);
            copy.closedFor.addAll(closedFor);
            copy.clearedFor.addAll(clearedFor);
            copy.finishedFor.addAll(finishedFor);
            copy.begunIn.addAll(begunIn);
            copy.read.putAll(read);
            copy.builtUpon = builtUpon;
            return copy;
        }
    }

    RandomOperatorOracle copy() {
        var copy = new RandomOperatorOracle();
        copy.parts.putAll(parts);
        erasures.forEach(erasure -> copy.erasures.add(erasure.copy()));
        debts.forEach((job, shards) -> copy.debts.put(
                job, shards.stream().map(RandomOperatorDebt::copy).toList()));
        return copy;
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
        return open(job).stream().map(each -> each.in(parts.get(job))).toList();
    }

    /** What the open and the closed erasures of a job select. */
    List<RandomOperatorChoice> everSelected(String job) {
        return erasures.stream()
                .filter(each -> each.openFor.contains(job) || each.closedFor.contains(job))
                .map(each -> each.in(parts.get(job)))
                .toList();
    }

    boolean isSound(String job, int shard, Set<Item> archive, Set<Item> late) {
        return debts(job).get(shard).isSound(archive, late, selected(job));
    }

    boolean mustPassAudit(String job, int shard, Set<Item> archive) {
        RandomOperatorDebt debt = debts(job).get(shard);
        return !debt.blank && (isSound(job, shard, archive, Set.of()) || isSound(job, shard, archive, debt.verified));
    }

    void changed() {
        erasures.forEach(erasure -> erasure.finishedFor.clear());
    }

    /** {@code part} is the job's. */
    void close(Erasure erasure, String job, int part) {
        erasure.openFor.remove(job);
        erasure.closedFor.add(job);
        for (int shard : SHARDS) {
            debts(job)
                    .get(shard)
                    .erased(
                            erasure.in(part),
                            Sets.filter(
                                    erasure.read.get(part),
                                    row -> row.shard() == shard && erasure.choice.changes(row)));
        }
    }

    /** Its rows are owed again. */
    void withdraw(Erasure erasure) {
        erasures.remove(erasure);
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
