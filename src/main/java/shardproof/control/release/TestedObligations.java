package shardproof.control.release;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.ledger.Ledger;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Provable;

/** What the ledger knew of each obligation when a gate tested it. The gate may take hours more, and news can outdate the test. */
final class TestedObligations {
    private final Ledger ledger;
    private final SetMultimap<String, Standing> tested = HashMultimap.create();
    private Moment last = new Moment(List.of(), Set.of());

    /**
     * A count of bad reads has no place here: under a waiver, the gate's own read would raise it for ever.
     *
     * @param excuses the ids of the heirs and open erasures that may have stood in for some of the rows
     */
    private record Standing(Set<Home> homes, Set<String> excuses, boolean unproved, boolean inDoubt) {
        boolean answersFor(Standing later) {
            return homes.containsAll(later.homes)
                    && later.excuses.containsAll(excuses)
                    && (unproved || !later.unproved)
                    && (inDoubt || !later.inDoubt);
        }
    }

    private record Moment(List<Custody> custodies, Set<String> jobsInDoubt) {
        Stream<Map.Entry<String, Standing>> standings() {
            return custodies.stream()
                    .flatMap(custody -> custody.obligations().stream()
                            .filter(Obligation::isOpen)
                            .map(owed -> Map.entry(owed.id(), standing(owed, custody))));
        }

        private Standing standing(Obligation owed, Custody custody) {
            List<Provable> lineage = custody.lineage(owed);
            return new Standing(
                    lineage.stream().map(record -> record.home().withNode(null)).collect(Collectors.toSet()),
                    Stream.concat(
                                    lineage.stream().map(Provable::id),
                                    custody.erasures().stream().map(Erasure::id))
                            .collect(Collectors.toSet()),
                    owed.state() == Obligation.State.UNPROVED,
                    jobsInDoubt.contains(owed.job()));
        }
    }

    TestedObligations(Ledger ledger) {
        this.ledger = ledger;
    }

    /** The ids of the obligations for which no test answers, and which the caller is about to test. */
    Set<String> takeUntested() {
        Set<String> untested = new HashSet<>();
        Moment now = now();
        unanswered(now).toList().forEach(each -> {
            untested.add(each.getKey());
            tested.put(each.getKey(), each.getValue());
        });
        last = now;
        return untested;
    }

    /** Whether a test is outdated. New obligations are left to the ledger's fence. */
    boolean anyOutdated() {
        return unanswered(now()).anyMatch(each -> tested.containsKey(each.getKey()));
    }

    private Stream<Map.Entry<String, Standing>> unanswered(Moment now) {
        return now.equals(last)
                ? Stream.empty()
                : now.standings()
                        .filter(each ->
                                tested.get(each.getKey()).stream().noneMatch(test -> test.answersFor(each.getValue())));
    }

    private Moment now() {
        return new Moment(
                ledger.custodies(),
                ledger.states().stream()
                        .filter(job -> job.doubt() != null)
                        .map(job -> job.job().name())
                        .collect(Collectors.toSet()));
    }
}
