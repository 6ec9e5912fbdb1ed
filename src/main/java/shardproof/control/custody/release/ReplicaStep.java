package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.task.MirroredFolders;
import shardproof.task.ProbeTask;

/**
 * Looks for replication between jobs: from a source that is already cleared for deletion to this archive, and from the
 * candidates' sources to the home of any owed rows. The search for expiry holds an archive against its own sources.
 */
final class ReplicaStep {
    private final Candidates candidates;
    private final Set<MirroredFolders> pairs = new LinkedHashSet<>();
    private final Map<String, String> profiles = new HashMap<>();

    ReplicaStep(Candidates candidates) {
        this.candidates = candidates;
    }

    CompletableFuture<?> inspect(Collection<Obligation> covering, Collection<List<Home>> homes) {
        if (candidates.request.certificateOnly()) {
            return Futures.done();
        }
        Session session = candidates.session;
        Job job = session.job;
        for (Obligation owed : covering) {
            if (owed.covers() && !CoveredTwins.isDeleted(session.ledger.find(owed.job()), owed)) {
                add(requireNonNull(owed.cover()).export(), Home.of(job, null, null));
            }
        }
        homes.stream()
                .flatMap(List::stream)
                .map(home -> home.withNode(null))
                .distinct()
                .filter(home -> !home.path().equals(job.archivePath()))
                .forEach(home ->
                        candidates.shards().forEach(shard -> add(job.sources().get(shard), home)));
        if (pairs.isEmpty()) {
            return Futures.done();
        }
        return session.run(new ProbeTask.FindReplicas(List.copyOf(pairs), profiles))
                .thenAccept(found -> found.names()
                        .forEach(danger -> candidates.objectToAll(new Refusal(Code.ARCHIVE_EXPIRES, danger))));
    }

    private void add(Job.Source source, Home archive) {
        MirroredFolders.of(source.path(), archive.path()).ifPresent(pair -> {
            pairs.add(pair);
            reach(pair.source(), source.settings().profile());
            reach(pair.archive(), archive.settings().profile());
        });
    }

    private void reach(String folder, @Nullable String profile) {
        if (profile != null) {
            profiles.put(folder, profile);
        }
    }
}
