package shardproof.control.release;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.rules.ShardState;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.Lifetime;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Provable;

/** What the ledger knew of each obligation when a gate tested it. The gate may take hours more, and news can outdate the test. */
final class TestedObligations {
    /** Compaction voids verdicts too, and may never pause, so only the first few tests are repeated for a void alone. */
    private static final int REPEATS_FOR_VOIDS = 3;

    private final Ledger ledger;
    private final SetMultimap<String, Standing> tested = HashMultimap.create();
    private Moment last = new Moment(List.of(), Map.of());
    private int repeats;

    /**
     * What can outdate the test of one obligation.
     *
     * @param excuses the ids of the heirs and open erasures that may have stood in for some of the rows
     * @param demands its homes, its job's lifetime, and each sign of damage
     * @param generation that of its shard
     */
    private record Standing(Set<String> excuses, Set<Object> demands, long generation) {}

    /**
     * What a job knows of its archive.
     *
     * @param demands no count of bad reads is among them: under a waiver, the gate's own read would raise it for ever
     */
    private record Owner(Set<Object> demands, List<Long> generations) {
        static final Owner FORGOTTEN = new Owner(Set.of(), List.of());

        static Owner of(JobState job) {
            return new Owner(
                    Streams.<Object>concat(
                                    Stream.of(Lifetime.of(job.job())),
                                    Stream.ofNullable(job.doubt()).map(_ -> Code.ARCHIVE_IN_DOUBT),
                                    Stream.ofNullable(job.unread()).map(Refusal::code),
                                    job.audits().stream()
                                            .filter(audit ->
                                                    !audit.shards().stream().allMatch(AuditReport.Finding::passes))
                                            .map(AuditReport::id))
                            .collect(Collectors.toSet()),
                    job.shards().stream().map(ShardState::generation).toList());
        }
    }

    private record Moment(List<Custody> custodies, Map<String, Owner> owners) {
        Stream<Map.Entry<String, Standing>> standings() {
            return custodies.stream()
                    .flatMap(custody -> custody.obligations().stream()
                            .filter(Obligation::isOpen)
                            .map(owed -> Map.entry(owed.id(), standing(owed, custody))));
        }

        private Standing standing(Obligation owed, Custody custody) {
            List<Provable> lineage = custody.lineage(owed);
            Owner owner = owners.getOrDefault(owed.job(), Owner.FORGOTTEN);
            return new Standing(
                    Stream.concat(
                                    lineage.stream().map(Provable::id),
                                    custody.erasures().stream().map(Erasure::id))
                            .collect(Collectors.toSet()),
                    Streams.<Object>concat(
                                    lineage.stream().map(record -> record.home().withNode(null)),
                                    Stream.of(owed.state()).filter(Obligation.State.UNPROVED::equals),
                                    owner.demands().stream())
                            .collect(Collectors.toSet()),
                    owed.shard() < owner.generations().size()
                            ? owner.generations().get(owed.shard())
                            : 0);
        }
    }

    TestedObligations(Ledger ledger) {
        this.ledger = ledger;
    }

    /** The ids of the obligations for which no test answers, and which the caller is about to test. */
    Set<String> takeUntested() {
        Moment now = now();
        SetMultimap<String, Standing> untested = HashMultimap.create();
        unanswered(now).forEach(each -> untested.put(each.getKey(), each.getValue()));
        repeats += Collections.disjoint(untested.keySet(), tested.keySet()) ? 0 : 1;
        tested.putAll(untested);
        last = now;
        return untested.keySet();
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
                                tested.get(each.getKey()).stream().noneMatch(test -> answers(test, each.getValue())));
    }

    private boolean answers(Standing test, Standing now) {
        return now.excuses().containsAll(test.excuses())
                && test.demands().containsAll(now.demands())
                && (repeats >= REPEATS_FOR_VOIDS || test.generation() == now.generation());
    }

    private Moment now() {
        return new Moment(
                ledger.custodies(),
                ledger.states().stream()
                        .collect(Collectors.toMap(job -> job.job().name(), Owner::of)));
    }
}
