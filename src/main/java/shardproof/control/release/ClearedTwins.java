package shardproof.control.release;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.ledger.JobState;
import shardproof.manifest.Page;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.AliasRule;
import shardproof.rules.custody.Obligation;
import shardproof.task.ProbeTask;

/** Searches a job's archive for twins of the files that obligations cover, which a gateway may serve under any name. */
public final class ClearedTwins {
    private final Session session;
    private final AliasRule rule;

    public ClearedTwins(Session session) {
        this.session = session;
        rule = new AliasRule(session.job, new StoreRule(session.job, session.places::of));
    }

    /** Why the files of these nodes cannot count as an archive. */
    public CompletableFuture<Optional<Refusal>> find(Collection<Obligation> obligations, List<String> archiveNodes) {
        Map<String, Set<Page>> pagesByJob = new TreeMap<>();
        for (Obligation owed : obligations) {
            JobState job = session.ledger.find(owed.job());
            Obligation.Cover cover = owed.cover();
            if (cover != null
                    && !isPresentSource(owed, cover.export())
                    && rule.twinsMatter(owed, job == null ? Map.of() : job.pins())) {
                pagesByJob
                        .computeIfAbsent(owed.job(), _ -> new LinkedHashSet<>())
                        .addAll(requireNonNull(cover.pages()));
            }
        }
        return Futures.each(
                        pagesByJob.entrySet(),
                        each -> search(each.getKey(), List.copyOf(each.getValue()), archiveNodes))
                .thenApply(found -> found.stream().flatMap(Optional::stream).findFirst());
    }

    /** The shard's own verdict and gate answer for those files. */
    private boolean isPresentSource(Obligation owed, Job.Source export) {
        if (!owed.job().equals(session.job.name()) || owed.shard() < 0 || owed.shard() >= session.job.shardCount()) {
            return false;
        }
        Job.Source now = session.job.sources().get(owed.shard());
        return Objects.equals(now.path(), export.path())
                && Objects.equals(now.settings().profile(), export.settings().profile());
    }

    /** {@link ClearedFileStep} judges a lost manifest. */
    private CompletableFuture<Optional<Refusal>> search(String job, List<Page> pages, List<String> archiveNodes) {
        var task = new ProbeTask.FindTwins(new TreeMap<>(Map.of(0, pages)), archiveNodes);
        String original = "a file that the job " + job + " has cleared for deletion";
        return TaskFailures.ifLost(
                session.run(task)
                        .thenApply(found -> found.paths().values().stream()
                                .findFirst()
                                .map(twin -> rule.stores().twinOf(original, twin))),
                () -> CompletableFuture.completedFuture(Optional.empty()));
    }
}
