package shardproof.control.custody.release;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.ledger.JobState;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.AliasRule;
import shardproof.rules.custody.Obligation;

/** Searches a job's archive for identical copies of the files that obligations cover, which a gateway may serve under any name. */
public final class ClearedTwins {
    private final Session session;
    private final AliasRule rule;

    public ClearedTwins(Session session) {
        this.session = session;
        rule = new AliasRule(session.job, new StoreRule(session.job, session.places::of));
    }

    /** Why the files of these nodes cannot count as an archive. */
    public CompletableFuture<Optional<Refusal>> find(Collection<Obligation> obligations, List<String> archiveNodes) {
        List<Obligation> always = new ArrayList<>();
        List<Obligation> untilDeleted = new ArrayList<>();
        for (Obligation owed : obligations) {
            JobState job = session.ledger.find(owed.job());
            Obligation.Cover cover = owed.cover();
            Map<String, String> pins = job == null ? Map.of() : job.pins();
            if (cover == null || isPresentSource(owed, cover.export())) {
                continue;
            }
            if (rule.twinsMatter(owed, pins)) {
                always.add(owed);
            } else if (rule.timesMatter(owed, pins)) {
                untilDeleted.add(owed);
            }
        }
        var deleted = new DeletedSources(session);
        return deleted.withFilesLeft(untilDeleted)
                .thenCompose(left -> search(
                        Stream.concat(always.stream(), left.stream())
                                .collect(Collectors.groupingBy(Obligation::job, TreeMap::new, Collectors.toList())),
                        deleted,
                        archiveNodes));
    }

    private CompletableFuture<Optional<Refusal>> search(
            Map<String, List<Obligation>> byJob, DeletedSources deleted, List<String> archiveNodes) {
        return Futures.each(
                        byJob.entrySet(),
                        each -> new CoveredTwins(
                                        session,
                                        rule,
                                        "a file that the job " + each.getKey() + " has cleared for deletion",
                                        owed -> rule.stores().assumesCopies()
                                                ? CompletableFuture.completedFuture(List.of())
                                                : deleted.withFilesLeft(owed))
                                .find(Map.of(0, each.getValue()), _ -> archiveNodes))
                .thenApply(found ->
                        found.stream().flatMap(each -> each.values().stream()).findFirst());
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
}
