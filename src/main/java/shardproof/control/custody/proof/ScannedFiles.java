package shardproof.control.custody.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.SecondLook;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.Placing;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.task.ErasureTask;
import shardproof.task.ManifestTask;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;
import shardproof.task.Result;
import shardproof.task.SelectedSums;
import shardproof.task.StoredSelector;
import shardproof.task.Task;
import shardproof.task.TenantSums;

/**
 * The files of the archive, or of some shards' sources, as a round has scanned them.
 *
 * @param byOwner under {@link FileRole#ARCHIVE}, or else by shard
 */
record ScannedFiles(ScanStage sides, Map<Integer, ScanStage.Scans> byOwner) implements SearchedFiles {
    static ScannedFiles ofArchive(ScanStage sides, ScanStage.Archive archive) {
        return new ScannedFiles(sides, Map.of(FileRole.ARCHIVE, archive.scans()));
    }

    @Override
    public CompletableFuture<Set<String>> unchanged(List<Provable> records) {
        return Futures.each(
                        records,
                        record -> isUnchanged(record)
                                .thenApply(kept -> Optional.of(record.id()).filter(_ -> kept)))
                .thenApply(ids -> ids.stream().flatMap(Optional::stream).collect(Collectors.toSet()));
    }

    @Override
    public ProofTask.@Nullable EarlierPaths earlierPaths(Provable record) {
        Job job = sides.session().job;
        int owner = ownerOf(record);
        if (owner == FileRole.ARCHIVE) {
            String node = record.home().node();
            return node == null
                    ? null
                    : new ProofTask.EarlierPaths(
                            node, false, record.home().folder(), Locations.topFolder(job.archivePath()));
        }
        String then = ProofRule.sourceFolder(record);
        String now = job.sources().get(owner).path();
        return then == null || now == null
                ? null
                : new ProofTask.EarlierPaths(
                        Objects.requireNonNull(ProofRule.coverOf(record)).manifest(),
                        true,
                        then,
                        Locations.topFolder(now));
    }

    @Override
    public CompletableFuture<ProofSums> sum(ProofTask.Pick pick, List<Provable> records) {
        Job job = sides.session().job;
        if (pick.reading().ownSettings()
                && byOwner.containsKey(FileRole.ARCHIVE)
                && job.archiveSettings().table() != null) {
            // The scans know nothing of a table's other columns, which may have been dropped since.
            return new ListedFiles(
                            sides.session(),
                            job,
                            sides.session().places.of(FileRole.ARCHIVE),
                            ProofTask.Without.NOTHING,
                            SecondLook.at(sides.session(), FileRole.ARCHIVE).waived(),
                            false,
                            _ -> {})
                    .sum(pick, records);
        }
        List<CompletableFuture<ProofSums>> parts = new ArrayList<>();
        records.stream()
                .collect(Collectors.groupingBy(this::ownerOf, TreeMap::new, Collectors.toList()))
                .forEach((owner, own) -> parts.addAll(partsOf(owner, pick, SearchedFiles.shardsOf(own))));
        return sides.failures().all(parts).thenApply(ProofSums::of);
    }

    /** The same for whole shards of the archive, and a pick that reads it as the scans did. */
    CompletableFuture<ProofSums> sumArchived(ProofTask.Pick pick, List<Integer> shards) {
        return sides.failures().all(partsOf(FileRole.ARCHIVE, pick, shards)).thenApply(ProofSums::of);
    }

    private List<CompletableFuture<ProofSums>> partsOf(int owner, ProofTask.Pick pick, List<Integer> shards) {
        Job job = sides.session().job;
        Job table = pick.reading().table();
        boolean amongCompared = Placing.of(table).equals(Placing.of(job))
                && ProofRule.includes(job.range(), job.columns(), table.range());
        return scansOf(owner).batches(sides.listing().bytes()).stream()
                .map(batch -> sum(
                        owner,
                        batch,
                        new ProofTask.SumScanned(batch.stored(), pick, shards, amongCompared),
                        ProofSums.NONE))
                .toList();
    }

    @Override
    public List<ProofTask.Keys> keysFor(Provable record) {
        return areArchived() ? SearchedFiles.keysIn(sides.listing().state().custody(), record, keeper()) : List.of();
    }

    ProofTask.Keys keys(SourceKeys keys, boolean others) {
        return new ProofTask.Keys(keys, others, keeper());
    }

    /** The job that audits a copy has its own scratch, without the key indexes of the kept job. */
    private @Nullable String keeper() {
        JobState job = sides.listing().state();
        return job.temporary()
                ? job.keptAmong(sides.session().ledger.states()).context().id()
                : null;
    }

    @Override
    public boolean areArchived() {
        return byOwner.containsKey(FileRole.ARCHIVE);
    }

    @Override
    public CompletableFuture<ProofSums> sumErased(
            ProofTask.Pick pick, List<Provable> records, @Nullable ProofSums stored) {
        ProofTask.Pick plain = pick.erasing(List.of());
        return (stored != null ? completedFuture(stored) : sum(plain, records))
                .thenCombine(sumSelected(plain, pick.erased()), ProofSums::less);
    }

    /** What some erasures change in the archive's picked rows, for all shards. */
    CompletableFuture<SelectedSums> sumSelected(ProofTask.Pick pick, List<StoredSelector> added) {
        List<ScanStage.Scans> batches = added.isEmpty()
                ? List.of()
                : scansOf(FileRole.ARCHIVE).batches(sides.listing().bytes());
        return sides.failures()
                .all(batches.stream()
                        .map(batch -> sum(
                                FileRole.ARCHIVE,
                                batch,
                                new ErasureTask.SumSelected(batch.stored(), pick, added),
                                SelectedSums.NONE))
                        .toList())
                .thenApply(SelectedSums::of);
    }

    /** The archive's rows of one shard that are picked, by tenant. */
    CompletableFuture<TenantSums> sumTenants(ProofTask.Pick pick, int shard, boolean byFile) {
        var unknown = new TenantSums(List.of(), Set.of(shard));
        return sides.failures()
                .all(scansOf(FileRole.ARCHIVE).batches(sides.listing().bytes()).stream()
                        .map(batch -> sum(
                                FileRole.ARCHIVE,
                                batch,
                                new ErasureTask.SumTenants(batch.stored(), pick, List.of(shard), byFile),
                                unknown))
                        .toList())
                .thenApply(TenantSums::of);
    }

    /** A lost scan is made again. An earlier manifest or shard map cannot be, so the pick then finds nothing. */
    private <R extends Result> CompletableFuture<R> sum(
            int owner, ScanStage.Scans batch, Task.Kept<R> task, R nothing) {
        Session session = sides.session();
        CompletableFuture<R> sums =
                session.scans.watchSecondRead(owner, session.run(owner, task, sides.identityOf(task)));
        return sums.exceptionallyCompose(failure -> TaskFailedException.of(failure) instanceof Result.Lost lost
                        && !lost.names().isEmpty()
                        && lost.contradiction() == null
                        && !lost.names().contains(String.valueOf(session.job.mapSha256()))
                        && batch.all().stream().flatMap(Result::objects).noneMatch(lost.names()::contains)
                ? completedFuture(nothing)
                : sums);
    }

    private CompletableFuture<Boolean> isUnchanged(Provable record) {
        ManifestTask.Diff diff = ownerOf(record) == FileRole.ARCHIVE ? archiveDiff(record) : sourceDiff(record);
        return diff == null
                ? completedFuture(false)
                : TaskFailures.ignore(sides.session().run(diff).thenApply(found -> !found.anyLoss()), false);
    }

    private ManifestTask.@Nullable Diff archiveDiff(Provable record) {
        String node = record.home().node();
        return node == null || !SearchedFiles.versionsCover(sides.session().job, record)
                ? null
                : new ManifestTask.Diff(
                        node,
                        List.of(),
                        scansOf(FileRole.ARCHIVE).written(),
                        record.shard(),
                        ManifestTask.Diff.Scope.FIRST_ARCHIVE_LOSS);
    }

    private ManifestTask.@Nullable Diff sourceDiff(Provable record) {
        Obligation.Cover cover = ProofRule.coverOf(record);
        return cover == null
                ? null
                : new ManifestTask.Diff(
                        cover.pages() == null ? cover.manifest() : null,
                        Objects.requireNonNullElse(cover.pages(), List.of()),
                        scansOf(record.shard()).written(),
                        record.shard(),
                        ManifestTask.Diff.Scope.FIRST_LOSS);
    }

    private int ownerOf(Provable record) {
        return byOwner.containsKey(FileRole.ARCHIVE) ? FileRole.ARCHIVE : record.shard();
    }

    private ScanStage.Scans scansOf(int owner) {
        return Objects.requireNonNull(byOwner.get(owner));
    }
}
