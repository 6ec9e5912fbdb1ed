package shardproof.control.custody.proof;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ScanStage;
import shardproof.ledger.JobState;
import shardproof.reconcile.Digest;
import shardproof.rules.TopUp;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.SurplusRule;
import shardproof.rules.custody.TableKeys;
import shardproof.rules.custody.TopUpRule;
import shardproof.task.CompareResult;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;
import shardproof.task.SelectedSums;
import shardproof.task.StoredSelector;

/**
 * Finds a top-up's base by reading, where no digest adds up with the later rows to the archive's. That is so if the owed rows were
 * hashed under other columns, if an acceptance has taken some of the later rows in, or if those include the rest of a table's slice.
 *
 * <p>The archive's rows with the later keys must be just the later rows. All its other rows, with some pick of the later ones,
 * must give a record's digest. The archive then holds that whole record, and no row that is in neither.
 */
public final class BaseSearch {
    private final JobState job;
    private final ScannedFiles files;
    private final TenantSearch tenants;
    private final Readings readings;
    private final OpenErasures erasures;
    private final int shard;
    private final CompareResult.Later later;
    private final List<Provable> records;
    private final Map<ProofTask.Pick, CompletableFuture<ProofSums>> sums = new HashMap<>();

    /**
     * {@code rest} picks the rows without a later key.
     *
     * @param parts must add up to the record
     * @param cover must pick every row, if the parts do not include {@code rest}. Lost keys pick none.
     */
    private record Attempt(
            Provable record, ProofTask.Pick rest, List<ProofTask.Pick> parts, ProofTask.@Nullable Pick cover) {}

    public BaseSearch(
            ScanStage sides, ScanStage.Archive archive, OpenErasures erasures, int shard, CompareResult.Later later) {
        job = sides.listing().state();
        files = ScannedFiles.ofArchive(sides, archive);
        tenants = new TenantSearch(sides, archive);
        readings = new Readings(job.job());
        this.erasures = erasures;
        this.shard = shard;
        this.later = later;
        records = job.custody().lineage(job.custody().open(shard).getLast());
    }

    /** {@code pending} is what the open erasures take from the rows without a later key. */
    public CompletableFuture<Optional<TopUp>> find(Digest archive, SelectedSums pending) {
        Digest stored = archive.minus(later.rows());
        Digest left = stored.minus(pending.changeOf(shard).taken());
        // What is found without the help of an erasure outlasts its withdrawal.
        List<Attempt> attempts = Stream.concat(attempts(List.of(), stored), attempts(erasures.selectors(), left))
                .distinct()
                .toList();
        if (attempts.isEmpty()) {
            return completedFuture(Optional.empty());
        }
        ProofTask.Reading scanned = readings.scanned(job.terms(), job.context().hashKey());
        return sum(new ProofTask.Pick(scanned, null, new ProofTask.Keys(later.keys(), false), List.of()))
                .thenCompose(own -> !own.give(shard, later.rows())
                        ? completedFuture(Optional.<TopUp>empty())
                        : firstFit(attempts, stored.count())
                                .thenCompose(fit -> fit.isEmpty()
                                        ? byTenants(stored)
                                        : completedFuture(fit.map(attempt -> TopUp.within(
                                                archive,
                                                attempt.rest().erased().isEmpty() ? stored : left,
                                                later.rows(),
                                                attempt.record().digest())))));
    }

    /** An acceptance of some tenants has taken in only their later rows, which its tally tells from the others. */
    private CompletableFuture<Optional<TopUp>> byTenants(Digest rest) {
        return tenants.fitting(shard, possible(rest), new ProofTask.Keys(later.keys(), true))
                .thenApply(fitting -> fitting.stream()
                        .findFirst()
                        .map(record -> new TopUp(rest, later.rows(), null, record.digest())));
    }

    private List<Provable> possible(Digest rest) {
        return records.stream()
                .filter(record -> mayHold(record, rest))
                .filter(new SurplusRule(job.custody())::admits)
                .toList();
    }

    private Stream<Attempt> attempts(List<StoredSelector> erased, Digest rest) {
        List<Provable> possible = possible(rest);
        return possible.isEmpty()
                ? Stream.empty()
                : ProofRule.withFilesToTry(possible).stream()
                        .flatMap(record -> readings.whole(record, job.terms()).stream()
                                .flatMap(reading -> {
                                    var others = new ProofTask.Pick(
                                            reading, null, new ProofTask.Keys(later.keys(), true), erased);
                                    return requireNonNull(record.digest()).count() == rest.count()
                                            ? Stream.of(new Attempt(record, others, List.of(others), null))
                                            : Stream.concat(
                                                    overlaps(record, others)
                                                            .map(overlap -> new Attempt(
                                                                    record, others, List.of(others, overlap), null)),
                                                    Stream.concat(
                                                            byTableKeys(record, others).stream(),
                                                            byLastTableKeys(record, others)));
                                }));
    }

    /** The counts spare a read wherever the sides simply differ. */
    private boolean mayHold(Provable record, Digest rest) {
        Digest rows = record.digest();
        if (rows == null
                || rest.count() < 0
                || !record.terms().key().equals(job.terms().key())) {
            return false;
        }
        long shared = rows.count() - rest.count();
        TopUp earlier = TopUpRule.partsOf(record);
        return shared == 0
                ? !ProofRule.gives(record, job.terms(), job.context().hashKey(), rows)
                : shared > 0
                        && shared <= later.rows().count()
                        && (TopUpRule.mayBeAccepted(record)
                                || (earlier != null && earlier.holds() != null)
                                || hasReleasedTable());
    }

    private boolean hasReleasedTable() {
        return job.shard(shard).releases().stream()
                .anyMatch(release -> !release.tables().isEmpty());
    }

    /** The rows with a released key are the record's, so no erased one is back, and each other row has a later key. */
    private Optional<Attempt> byTableKeys(Provable record, ProofTask.Pick rest) {
        return TableKeys.of(job.custody(), shard)
                .map(released -> new Attempt(
                        record,
                        rest,
                        List.of(new ProofTask.Pick(
                                rest.reading(), null, new ProofTask.Keys(released, false), rest.erased())),
                        new ProofTask.Pick(
                                rest.reading(),
                                null,
                                new ProofTask.Keys(released.plus(later.keys()), false),
                                List.of())));
    }

    /** The record has the rows with the last releases' keys, and all that have no later key either. */
    private Stream<Attempt> byLastTableKeys(Provable record, ProofTask.Pick rest) {
        return TableKeys.ofLastReleases(job.custody(), shard).stream()
                .map(released -> new Attempt(
                        record,
                        rest,
                        Stream.of(
                                        new ProofTask.Keys(released, false),
                                        new ProofTask.Keys(released.plus(later.keys()), true))
                                .map(keys -> new ProofTask.Pick(rest.reading(), null, keys, rest.erased()))
                                .toList(),
                        null));
    }

    /** All later rows, those in the record's last files, or those that an earlier top-up has compared. */
    private Stream<ProofTask.Pick> overlaps(Provable record, ProofTask.Pick rest) {
        var own = new ProofTask.Keys(later.keys(), false);
        var all = new ProofTask.Pick(rest.reading(), null, own, rest.erased());
        Custody custody = job.custody();
        if (hasReleasedTable() && custody.lineage(custody.open(shard)).stream().noneMatch(TopUpRule::mayBeAccepted)) {
            // The table may still have an erased row, whose return to the archive any other pick would take for a late
            // row.
            return Stream.of(all);
        }
        return Stream.concat(
                Stream.of(all, new ProofTask.Pick(rest.reading(), files.earlierPaths(record), own, rest.erased())),
                files.keysFor(records.getFirst()).stream()
                        .filter(ProofTask.Keys::others)
                        .map(keys -> new ProofTask.Pick(
                                rest.reading(), null, new ProofTask.Keys(keys.of(), false), rest.erased())));
    }

    private CompletableFuture<Optional<Attempt>> firstFit(List<Attempt> attempts, long otherRows) {
        return attempts.isEmpty()
                ? completedFuture(Optional.empty())
                : fits(attempts.getFirst(), otherRows)
                        .thenCompose(fits -> fits
                                ? completedFuture(Optional.of(attempts.getFirst()))
                                : firstFit(attempts.subList(1, attempts.size()), otherRows));
    }

    /** Under other settings than their own, files may give no rows at all, so the rest is counted too. */
    private CompletableFuture<Boolean> fits(Attempt attempt, long otherRows) {
        ProofTask.Pick cover = attempt.cover();
        return sum(attempt.rest())
                .thenCombine(
                        cover == null ? completedFuture(ProofSums.NONE) : sum(cover),
                        (rest, all) -> rest.storedIn(shard) == otherRows
                                && (cover == null
                                        || all.storedIn(shard)
                                                == otherRows + later.rows().count()))
                .thenCombine(Futures.each(attempt.parts(), this::sum), (covered, parts) -> {
                    ProofSums both = ProofSums.of(parts);
                    return covered
                            && both.give(shard, requireNonNull(attempt.record().digest()))
                            && erasures.allow(
                                    attempt.record(),
                                    both.erased().changeOf(shard).by());
                });
    }

    private CompletableFuture<ProofSums> sum(ProofTask.Pick pick) {
        List<Provable> ofShard = records.subList(0, 1);
        return sums.computeIfAbsent(
                pick, _ -> pick.erased().isEmpty() ? files.sum(pick, ofShard) : files.sumErased(pick, ofShard, null));
    }
}
