package shardproof.control.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.common.Refusal;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.manifest.Page;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.AliasRule;
import shardproof.rules.custody.Obligation;

/**
 * Finds the shards whose owed rows may have been read from the very files that were cleared for deletion, as through a
 * gateway. Such a reading bears out neither a released shard's verdict nor an audit.
 */
public final class ServedSources {
    private final Session session;
    private final JobState job;
    private final JobState kept;
    private final AliasRule rule;

    public ServedSources(Session session, JobState job) {
        this.session = session;
        this.job = job;
        kept = job.keptAmong(session.ledger.states());
        rule = new AliasRule(session.job, new StoreRule(session.job, session.places::of));
    }

    /** Takes, by shard, the archive's nodes in which its rows were found. */
    public CompletableFuture<Map<Integer, Refusal>> find(Map<Integer, List<String>> nodes) {
        Map<Integer, List<Page>> own = new HashMap<>();
        nodes.keySet()
                .forEach(shard -> own.put(
                        shard, pagesLeft(kept, job.custody().of(shard).stream().filter(this::isAsked))));
        List<Integer> moved = nodes.keySet().stream()
                .filter(shard -> job.custody().of(shard).stream().anyMatch(rule::hasMoved))
                .toList();
        List<String> movedNodes =
                moved.stream().map(nodes::get).flatMap(List::stream).distinct().toList();
        Map<Integer, Refusal> refusals = new HashMap<>();
        return orNone(StoreEvidence.findTwins(session, own, shard -> requireNonNull(nodes.get(shard))))
                .thenCombine(
                        orNone(StoreEvidence.findTwins(
                                session, movedNodes.isEmpty() ? Map.of() : ofOtherJobs(), _ -> movedNodes)),
                        (twins, ofOthers) -> {
                            ofOthers.values().stream().sorted().limit(1).forEach(twin -> refuse(moved, twin, refusals));
                            twins.forEach((shard, twin) -> refuse(List.of(shard), twin, refusals));
                            return refusals;
                        });
    }

    /** A bundle from before pins knows neither where its sources lay nor whether they are left. */
    private boolean isAsked(Obligation owed) {
        return !rule.standsUnasked(owed) && !(kept.temporary() && AliasRule.isFromBeforePins(owed));
    }

    private void refuse(Collection<Integer> shards, String twin, Map<Integer, Refusal> refusals) {
        Refusal refusal = rule.stores().twinOf("a file that has been cleared for deletion", twin);
        shards.forEach(shard -> refusals.put(shard, refusal));
    }

    /** The gate has searched only the former archive for these. They are numbered, since their shards are not this job's. */
    private Map<Integer, List<Page>> ofOtherJobs() {
        Map<Integer, List<Page>> pages = new HashMap<>();
        for (JobState other : session.ledger.others(kept.job().name())) {
            other.custody().obligations().forEach(owed -> pages.put(pages.size(), pagesLeft(other, Stream.of(owed))));
        }
        return pages;
    }

    /** An archive that has outlasted a source's files is not those files. */
    private List<Page> pagesLeft(JobState owner, Stream<Obligation> obligations) {
        return obligations
                .filter(owed -> !isDeleted(owner, owed) && rule.twinsMatter(owed, owner.pins()))
                .flatMap(owed -> requireNonNull(requireNonNull(owed.cover()).pages()).stream())
                .distinct()
                .toList();
    }

    private static boolean isDeleted(JobState owner, Obligation owed) {
        Obligation.Cover cover = owed.cover();
        return cover != null
                && owed.shard() < owner.job().shardCount()
                && Objects.equals(
                        cover.export().path(),
                        owner.job().sources().get(owed.shard()).path())
                && Long.valueOf(0).equals(owner.shard(owed.shard()).dataFiles());
    }

    /** A released manifest may be lost for good, which stops the gate but no verdict. */
    private static CompletableFuture<Map<Integer, String>> orNone(CompletableFuture<Map<Integer, String>> search) {
        return TaskFailures.ifLost(search, () -> completedFuture(Map.of()));
    }
}
