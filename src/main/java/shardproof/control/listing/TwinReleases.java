package shardproof.control.listing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.ReleasedShard;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.ledger.JobState;
import shardproof.rules.PlaceRule;
import shardproof.rules.Release;
import shardproof.rules.custody.VanishedSourceRule;
import shardproof.store.Place;
import shardproof.task.ManifestTask;

/**
 * Other jobs' releases of a job's sources. They account for a source that has gone, unless it has had further files. Only
 * the listing that shows such a file has its name, so that listing is held against the releases.
 */
public record TwinReleases(JobState own, List<JobState> others) {
    public static TwinReleases of(Session session, JobState own) {
        return new TwinReleases(
                own,
                own.temporary()
                        ? List.of()
                        : session.ledger.others(own.job().name()).stream()
                                .filter(other -> other.job()
                                        .archivePath()
                                        .equals(own.job().archivePath()))
                                .toList());
    }

    /** For each job that has any, its open releases of the shard's source, oldest first. */
    public List<List<Release>> byJob(int shard) {
        return others.stream()
                .map(other -> releasesBy(other, shard))
                .filter(releases -> !releases.isEmpty())
                .toList();
    }

    /** Whether {@link #byJob} can have any once the job's places are pinned, which its first listing does. */
    boolean mayHaveAny(int shard) {
        return others.stream()
                .anyMatch(other -> !releasesOfSamePath(other, shard).isEmpty());
    }

    /** By shard, the manifests of the jobs' last releases that the listing has outgrown. */
    CompletableFuture<Map<Integer, Set<String>>> outgrownBy(
            Session session, ListingSnapshot listing, List<Integer> shards) {
        Map<Integer, Set<String>> found = new TreeMap<>();
        return Futures.each(
                        shards,
                        shard -> Futures.each(
                                byJob(shard).stream().map(List::getLast).toList(),
                                last -> outgrows(session, listing, shard, last).thenAccept(outgrows -> {
                                    if (outgrows) {
                                        found.computeIfAbsent(shard, _ -> new TreeSet<>())
                                                .add(last.basis().manifest());
                                    }
                                })))
                .thenApply(done -> found);
    }

    /** A release whose manifest is lost is not known to have any file. */
    private static CompletableFuture<Boolean> outgrows(
            Session session, ListingSnapshot listing, int shard, Release release) {
        var diff = new ManifestTask.Diff(
                null,
                release.source().pages(),
                List.copyOf(listing.chunks().get(shard)),
                shard,
                ManifestTask.Diff.Scope.ARRIVALS);
        return session.run(diff)
                .thenApply(found -> !found.arrivals().isEmpty())
                .exceptionallyCompose(failure -> ReleasedShard.lostPageOf(release.source(), failure)
                        ? completedFuture(true)
                        : CompletableFuture.failedFuture(failure));
    }

    private List<Release> releasesBy(JobState other, int shard) {
        List<Release> releases = releasesOfSamePath(other, shard);
        return releases.isEmpty() || placesOf(other, shard).equals(placesOf(own, shard)) ? releases : List.of();
    }

    private List<Release> releasesOfSamePath(JobState other, int shard) {
        return shard >= Math.min(own.job().shardCount(), other.job().shardCount())
                ? List.of()
                : other.shard(shard).releases().stream()
                        .filter(release -> VanishedSourceRule.isOfSameSource(own.job(), shard, other.job(), release))
                        .toList();
    }

    private static List<List<Place>> placesOf(JobState job, int shard) {
        var places = new PlaceRule(job.job(), job.pins());
        return List.of(places.of(shard), places.of(FileRole.ARCHIVE));
    }
}
