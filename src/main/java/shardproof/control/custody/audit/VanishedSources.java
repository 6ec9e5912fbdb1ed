package shardproof.control.custody.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.listing.TwinReleases;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Trail;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.AuditRule;
import shardproof.rules.custody.VanishedSourceRule;
import shardproof.rules.custody.VanishedSourceRule.Listed;
import shardproof.rules.custody.VanishedSourceRule.Watched;
import shardproof.task.CustodyTask;
import shardproof.task.ManifestTask;

/**
 * Gathers the facts for the {@link VanishedSourceRule}.
 *
 * @param kept the job whose verdicts count, which is not the session's if that is a copy
 */
public record VanishedSources(JobState kept) {
    /** The shards whose sources an audit of all shards has to list. */
    public List<Integer> shards() {
        return List.copyOf(sources().keySet());
    }

    /**
     * The sources that a bundle's audit has to list. An auditor may have no access to sound sources, so these are only those
     * of the shards that it would pass as retired, and those that this ledger has missed already.
     */
    public List<Watched> forBundle() {
        Set<Integer> unaccounted = Streams.findLast(kept.audits().stream().filter(AuditReport::wholeJob)).stream()
                .flatMap(report -> report.shards().stream())
                .filter(finding -> finding.code() == Code.UNACCOUNTED)
                .map(AuditReport.Finding::shard)
                .collect(Collectors.toSet());
        return sources().values().stream()
                .filter(source -> {
                    int shard = source.shard();
                    ShardState state = kept.shard(shard);
                    boolean shrunk = state.dataFiles() != null
                            && state.dataFiles() < kept.trails().of(shard).mostFiles(state);
                    return AuditRule.isRetired(kept.custody().of(shard))
                            || (state.verdict() != Verdict.VERIFIED && (shrunk || unaccounted.contains(shard)));
                })
                .toList();
    }

    private SortedMap<Integer, Watched> sources() {
        SortedMap<Integer, Watched> sources = new TreeMap<>();
        kept.job().shards().stream()
                .filter(shard -> VanishedSourceRule.mustBeSeen(
                        kept.custody().of(shard),
                        kept.shard(shard),
                        kept.trails().of(shard).mostFiles(kept.shard(shard))))
                .forEach(shard -> sources.put(shard, new Watched(shard, verifiedManifest(kept.shard(shard)))));
        kept.custody().watched().forEach(source -> sources.put(source.shard(), source));
        return sources;
    }

    /** Only the files of a VERIFIED may be deleted. */
    private static @Nullable String verifiedManifest(ShardState state) {
        return VanishedSourceRule.hadRows(state)
                ? Objects.requireNonNull(state.verified()).manifest()
                : null;
    }

    CompletableFuture<SortedMap<Integer, Refusal>> find(Session session, ListingSnapshot listing) {
        SortedMap<Integer, Refusal> found = new TreeMap<>();
        TwinReleases twins = TwinReleases.of(session, kept);
        return Futures.each(
                        sources().values(),
                        source -> listed(session, listing, source).thenCompose(listed -> {
                            Refusal refusal = VanishedSourceRule.refusal(listed);
                            return refusal == null
                                    ? Futures.done()
                                    : isReleasedBy(twins, session, source).thenAccept(released -> {
                                        if (!released) {
                                            found.put(source.shard(), refusal);
                                        }
                                    });
                        }))
                .thenApply(done -> found);
    }

    /** Then the ledger has forgotten nothing, and the other job's audit tests the rows. A lost manifest shows nothing. */
    private CompletableFuture<Boolean> isReleasedBy(TwinReleases twins, Session session, Watched source) {
        int shard = source.shard();
        Trail trail = kept.trails().of(shard);
        List<Release> releases = VanishedSourceRule.notOutgrown(twins.byJob(shard), trail);
        long mostFiles = trail.mostFiles(kept.shard(shard));
        // A listing from before a release was in the ledger has left only its count.
        CompletableFuture<Boolean> enough = anyOf(
                releases,
                release -> session.run(
                                new CustodyTask.CountDataFiles(release.source().pages()))
                        .thenApply(counted -> counted.files() >= mostFiles));
        String verified = source.manifest();
        return enough.thenCompose(hasEnough -> verified == null || !hasEnough
                ? completedFuture(hasEnough)
                : anyOf(
                        releases,
                        release -> session.run(ManifestTask.Diff.ofNodes(
                                        verified, release.basis().manifest(), null, ManifestTask.Diff.Scope.FIRST_LOSS))
                                .thenApply(found -> !found.anyLoss())));
    }

    private static CompletableFuture<Boolean> anyOf(
            List<Release> releases, Function<Release, CompletableFuture<Boolean>> test) {
        return Futures.each(releases, release -> TaskFailures.ignore(test.apply(release), false))
                .thenApply(passed -> passed.contains(true));
    }

    private CompletableFuture<Listed> listed(Session session, ListingSnapshot listing, Watched source) {
        int shard = source.shard();
        if (!listing.sourcesListed()
                || shard >= session.job.shardCount()
                || (listing.state().temporary()
                        && session.job.sources().get(shard).path() == null)) {
            return completedFuture(Listed.NOT_AT_ALL);
        }
        if (Long.valueOf(0).equals(listing.state().shard(shard).dataFiles())) {
            return completedFuture(Listed.EMPTY);
        }
        Decision.Basis last = kept.shard(shard).verifiedBasis();
        if (source.manifest() == null || (last != null && last.source().files().equals(listing.digest(shard)))) {
            return completedFuture(Listed.WHOLE);
        }
        ManifestTask.Diff diff = ManifestTask.Diff.ofNode(
                source.manifest(), List.copyOf(listing.chunks().get(shard)), null, ManifestTask.Diff.Scope.FIRST_LOSS);
        return TaskFailures.ignore(
                session.run(diff).thenApply(found -> found.anyLoss() ? Listed.IN_PART : Listed.WHOLE), Listed.IN_PART);
    }
}
