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
import shardproof.control.tasks.SecondLook;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.task.MirroredFolders;
import shardproof.task.ProbeTask;

/**
 * Looks for replication between jobs: from a source that is already cleared for deletion to this archive, and from the
 * candidates' sources to the home of any owed rows. The search for expiry holds an archive against its own sources, but
 * takes a second look only for the archive's sake.
 */
final class ReplicaStep {
    private final Candidates candidates;
    private final Set<MirroredFolders> pairs = new LinkedHashSet<>();
    private final Map<String, String> profiles = new HashMap<>();
    private SecondLook look;

    ReplicaStep(Candidates candidates) {
        this.candidates = candidates;
        look = SecondLook.at(candidates.session, FileRole.ARCHIVE).waived();
    }

    CompletableFuture<?> inspect(Collection<Obligation> covering, Collection<List<Home>> homes) {
        if (candidates.request.certificateOnly()) {
            return Futures.done();
        }
        Session session = candidates.session;
        Job job = session.job;
        Home own = Home.of(job, null, null);
        for (int shard : candidates.shards()) {
            if (job.sources().get(shard).path() != null
                    && SecondLook.at(session, shard).isNeeded()) {
                add(job.sources().get(shard), own, shard);
            }
        }
        for (Obligation owed : covering) {
            if (owed.covers() && !CoveredTwins.isDeleted(session.ledger.find(owed.job()), owed)) {
                add(requireNonNull(owed.cover()).export(), own, FileRole.ARCHIVE);
            }
        }
        homes.stream()
                .flatMap(List::stream)
                .map(home -> home.withNode(null))
                .distinct()
                .filter(home -> !home.path().equals(job.archivePath()))
                .forEach(home ->
                        candidates.shards().forEach(shard -> add(job.sources().get(shard), home, shard)));
        if (pairs.isEmpty()) {
            return Futures.done();
        }
        return look.run(
                        new ProbeTask.FindReplicas(List.copyOf(pairs), profiles),
                        first -> first.names().isEmpty(),
                        (_, second) -> second)
                .thenAccept(found -> found.names()
                        .forEach(danger -> candidates.objectToAll(new Refusal(Code.ARCHIVE_EXPIRES, danger))));
    }

    /** One of the two folders is this job's, and belongs to {@code owner}. */
    private void add(Job.Source source, Home archive, int owner) {
        MirroredFolders.of(source.path(), archive.path()).ifPresent(pair -> {
            pairs.add(pair);
            look = look.isNeeded() ? look : SecondLook.at(candidates.session, owner);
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
