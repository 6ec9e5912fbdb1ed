package shardproof.control.custody.proof;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ScanStage;
import shardproof.ledger.JobState;
import shardproof.rules.Decision;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.TopUpRule;
import shardproof.task.ErasureTask;
import shardproof.task.ProofTask;
import shardproof.task.SelectedSums;
import shardproof.task.TenantSums;

/** Finds rows tenant by tenant. An acceptance takes in the late rows of only some tenants, so no pick of files or keys gives its record. */
public final class TenantSearch {
    private final ScanStage sides;
    private final ScanStage.Archive archive;
    private final JobState job;
    private final ScannedFiles files;
    private final ProofTask.Reading reading;

    public TenantSearch(ScanStage sides, ScanStage.Archive archive) {
        this.sides = sides;
        this.archive = archive;
        job = sides.listing().state();
        files = ScannedFiles.ofArchive(sides, archive);
        reading = new Readings(job.job()).scanned(job.terms(), job.context().hashKey());
    }

    /** The name of a tally by which these tenants of an obligation can be accepted, if its manifest shows that no other has lost a row. */
    public CompletableFuture<Optional<String>> inferTally(Obligation owed, List<String> tenants) {
        Decision.Basis basis = owed.basis();
        Home compared = Home.of(owed.terms(), null);
        if (basis == null
                || job.job().archiveSettings().table() != null
                || !owed.isReadAs(job.terms(), reading.hashKey())
                || !compared.isArchiveOf(Home.of(job.terms(), null))) {
            return completedFuture(Optional.empty());
        }
        var paths = new ProofTask.EarlierPaths(basis.archiveNode(), false, compared.folder(), compared.folder());
        return sum(new ProofTask.Pick(reading, paths), owed.shard(), false)
                .thenCompose(kept -> kept.isEmpty()
                        ? completedFuture(Optional.empty())
                        : TaskFailures.ifLost(
                                sides.session()
                                        .run(new ErasureTask.InferTally(
                                                basis.archiveNode(),
                                                archive.scans().pages(),
                                                kept.get(),
                                                basis.rows(),
                                                tenants))
                                        .thenApply(stored ->
                                                stored.names().stream().findFirst()),
                                () -> completedFuture(Optional.empty())));
    }

    /** Proves the accepted records that are still missing. Known keys spare it the search among the files of earlier rows. */
    CompletableFuture<?> prove(Prover prover, ScannedSums known) {
        var missing = Multimaps.index(accepted(prover.missing()), Provable::shard);
        return Futures.each(Sets.difference(missing.keySet(), known.misplaced()), shard -> {
            List<Provable> records = missing.get(shard);
            CompletableFuture<List<Provable>> found = fitting(shard, records, null);
            for (ProofTask.Keys owed : job.custody().open(shard).stream()
                    .flatMap(each -> files.keysFor(each).stream())
                    .distinct()
                    .toList()) {
                found = found.thenCompose(
                        some -> some.isEmpty() ? fitting(shard, records, owed) : completedFuture(some));
            }
            return found.thenAccept(fitting -> prover.byDigest(fitting::contains));
        });
    }

    /** Those of one shard's records that have all rows which {@code held} picks, and each tenant's other rows of some files. */
    CompletableFuture<List<Provable>> fitting(int shard, List<Provable> records, ProofTask.@Nullable Keys held) {
        var byTally = Multimaps.index(
                accepted(records), record -> requireNonNull(job.custody().tallyOf(record)));
        if (byTally.isEmpty()) {
            return completedFuture(List.of());
        }
        CompletableFuture<Optional<ErasureTask.Addends>> rest = held == null
                ? completedFuture(addends(SelectedSums.NONE.tenants(), shard))
                : sum(new ProofTask.Pick(reading, null, held, List.of()), shard, false);
        ProofTask.Keys others = held == null ? null : new ProofTask.Keys(held.of(), !held.others(), held.keeper());
        return rest.thenCompose(all -> sum(new ProofTask.Pick(reading, null, others, List.of()), shard, true)
                .thenCompose(some -> all.isEmpty() || some.isEmpty()
                        ? completedFuture(List.<Provable>of())
                        : sides.failures()
                                .watch(sides.session()
                                        .run(new ErasureTask.FitTallies(
                                                all.get(),
                                                some.get(),
                                                byTally.keySet().asList())))
                                .thenApply(fit -> fit.names().stream()
                                        .flatMap(name -> byTally.get(name).stream())
                                        .toList())));
    }

    private List<Provable> accepted(List<Provable> records) {
        return records.stream()
                .filter(TopUpRule::mayBeAccepted)
                .filter(record -> record.isReadAs(job.terms(), reading.hashKey())
                        && job.custody().tallyOf(record) != null)
                .distinct()
                .toList();
    }

    private CompletableFuture<Optional<ErasureTask.Addends>> sum(ProofTask.Pick pick, int shard, boolean byFile) {
        return files.sumTenants(pick, shard, byFile).thenApply(sums -> addends(sums, shard));
    }

    /** Empty if the shard has too many tenants, or the pick's keys are lost. */
    private Optional<ErasureTask.Addends> addends(TenantSums sums, int shard) {
        return Optional.of(new ErasureTask.Addends(shard, reading.hashKey(), null, sums.parts(), List.of()))
                .filter(_ -> !sums.crowded().contains(shard));
    }
}
