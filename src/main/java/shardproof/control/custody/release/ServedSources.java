package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.common.Refusal;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.AliasRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.ProofRule;
import shardproof.store.Stores;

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
        Map<Integer, List<Obligation>> own = Maps.toMap(
                nodes.keySet(),
                shard -> withFilesLeft(kept, job.custody().of(shard).stream().filter(this::isAsked)));
        List<Integer> moved = nodes.keySet().stream()
                .filter(shard -> job.custody().of(shard).stream().anyMatch(rule::hasMoved))
                .toList();
        List<String> movedNodes =
                moved.stream().map(nodes::get).flatMap(List::stream).distinct().toList();
        var twins = new CoveredTwins(
                session,
                rule,
                "a file that has been cleared for deletion",
                owed -> CompletableFuture.completedFuture(
                        owed.stream().filter(this::needsManifest).toList()));
        return twins.find(own, shard -> requireNonNull(nodes.get(shard)))
                .thenCombine(
                        twins.find(movedNodes.isEmpty() ? Map.of() : ofOtherJobs(), _ -> movedNodes),
                        (ofOwn, ofOthers) -> {
                            Map<Integer, Refusal> refusals = new HashMap<>(ofOwn);
                            ofOthers.values().stream()
                                    .min(Comparator.comparing(Refusal::reason))
                                    .ifPresent(first -> moved.forEach(shard -> refusals.putIfAbsent(shard, first)));
                            return refusals;
                        });
    }

    /** A bundle from before pins does not know where its sources lay, and a local one counts as a disk beside a local archive. */
    private boolean isAsked(Obligation owed) {
        String source = ProofRule.sourceFolder(owed);
        return !(kept.temporary() && AliasRule.isFromBeforePins(owed))
                || Stores.isRemote(session.job.archivePath())
                || (source != null && Stores.isRemote(source));
    }

    /** An archive that has not moved was searched at the gate. Before pins, no bundle had the manifest of a check. */
    private boolean needsManifest(Obligation owed) {
        return rule.hasMoved(owed) && !AliasRule.isFromBeforePins(owed);
    }

    /** The gate has searched only the former archive for these. They are numbered, since their shards are not this job's. */
    private Map<Integer, List<Obligation>> ofOtherJobs() {
        Map<Integer, List<Obligation>> numbered = new HashMap<>();
        for (JobState other : session.ledger.others(kept.job().name())) {
            withFilesLeft(other, other.custody().obligations().stream())
                    .forEach(owed -> numbered.put(numbered.size(), List.of(owed)));
        }
        return numbered;
    }

    private List<Obligation> withFilesLeft(JobState owner, Stream<Obligation> obligations) {
        return obligations
                .filter(owed -> !CoveredTwins.isDeleted(owner, owed) && rule.twinsMatter(owed, owner.pins()))
                .toList();
    }
}
