package shardproof.control.custody.erase;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.control.custody.proof.ErasedRows;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.ledger.JobState;
import shardproof.rules.Placing;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.task.ClosestTally;
import shardproof.task.ErasureTask;
import shardproof.task.ProofTask;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.SelectedSums;
import shardproof.task.Task;
import shardproof.task.TenantSums;
import shardproof.workstore.Ref;

/** Builds tallies in the evidence, and holds an archive against them. Maps give their names by {@link Provable#rowsId}. */
record Tallies(ScannedArchive scanned) {
    /** A merge holds five times as much. */
    private static final long MERGED_BYTES = 8 << 20;

    /** A remainder's tally follows from its parent's, without any read of the archive. */
    CompletableFuture<Map<String, String>> ofRemainders(Custody custody, List<ErasedRows.Made> made) {
        Map<String, String> tallies = new TreeMap<>();
        return Futures.each(
                        Multimaps.asMap(Multimaps.index(
                                        made, each -> each.remainder().shard()))
                                .values(),
                        ofShard -> Futures.inTurn(ofShard, each -> {
                            Heir remainder = each.remainder();
                            String base = Optional.ofNullable(custody.tallyOf(each.parent()))
                                    .orElse(tallies.get(each.parent().rowsId()));
                            return base == null
                                    ? Futures.done()
                                    : store(
                                            new ErasureTask.Addends(
                                                    remainder.shard(),
                                                    remainder.hashKey(),
                                                    base,
                                                    List.of(),
                                                    each.taken().parts()),
                                            remainder,
                                            tallies);
                        }))
                .thenApply(done -> tallies);
    }

    /** The tallies of some shards as they are now, with the open erasures applied. One with too many tenants has none. */
    CompletableFuture<Map<Integer, ErasureTask.Addends>> ofArchive(List<Integer> shards, SelectedSums pending) {
        Map<Integer, ErasureTask.Addends> all = new TreeMap<>();
        return Futures.each(
                        shards,
                        shard -> scanned.sides()
                                .hasTenants(shard, scanned.archive())
                                .thenAccept(has -> {
                                    if (has) {
                                        all.put(
                                                shard,
                                                new ErasureTask.Addends(
                                                        shard,
                                                        scanned.job().context().hashKey(),
                                                        null,
                                                        scanned.archive().summariesOf(shard),
                                                        List.of(),
                                                        pending.tenants().parts()));
                                    }
                                }))
                .thenCompose(known -> byReading(
                        shards.stream().filter(shard -> !all.containsKey(shard)).toList(), pending))
                .thenAccept(all::putAll)
                .thenApply(done -> all);
    }

    /** For shards with files in which many tenants' rows are mixed. */
    private CompletableFuture<Map<Integer, ErasureTask.Addends>> byReading(List<Integer> shards, SelectedSums pending) {
        if (shards.isEmpty()) {
            return completedFuture(Map.of());
        }
        Session session = scanned.session();
        ProofTask.Reading reading = scanned.search().scanned();
        List<ScanResult.Scanned> scans = scanned.archive().scans().all();
        var uncounted = new ScanStage.Scans(
                scans.stream().filter(scan -> scan.tenants() == null).toList());
        Stream<CompletableFuture<TenantSums>> read = uncounted
                .batches(scanned.sides().listing().bytes())
                .stream()
                .map(batch ->
                        new ErasureTask.SumTenants(batch.stored(), new ProofTask.Pick(reading, null), shards, false))
                .map(task ->
                        session.scans.watchSecondRead(FileRole.ARCHIVE, session.run(FileRole.ARCHIVE, task, task)));
        Stream<CompletableFuture<TenantSums>> counted = scans.stream()
                .flatMap(scan -> Stream.ofNullable(scan.tenants()))
                .map(CompletableFuture::completedFuture);
        return scanned.sides()
                .failures()
                .all(Stream.concat(read, counted).toList())
                .thenApply(TenantSums::of)
                .thenCompose(sums -> shards.size() == 1 ? completedFuture(sums) : merged(sums))
                .thenApply(sums -> Maps.toMap(
                        Iterables.filter(shards, shard -> !sums.crowded().contains(shard)),
                        shard -> new ErasureTask.Addends(
                                shard,
                                reading.hashKey(),
                                null,
                                sums.parts(),
                                pending.tenants().parts())));
    }

    /** Each shard's task opens every part, which would cost shards times scans. */
    private CompletableFuture<TenantSums> merged(TenantSums sums) {
        List<List<Ref>> groups = new ArrayList<>();
        long room = 0;
        for (Ref part : sums.parts()) {
            if (groups.isEmpty() || room < part.bytes()) {
                groups.add(new ArrayList<>());
                room = MERGED_BYTES;
            }
            groups.getLast().add(part);
            room -= part.bytes();
        }
        if (groups.size() == sums.parts().size()) {
            return completedFuture(sums);
        }
        return Futures.each(
                        groups,
                        group -> group.size() == 1
                                ? completedFuture(new TenantSums(group, Set.of()))
                                : run(new ErasureTask.MergeTenants(group)))
                .thenCompose(all -> merged(new TenantSums(TenantSums.of(all).parts(), sums.crowded())));
    }

    /** Adds the tally to {@code tallies}, if it is the record's. */
    CompletableFuture<Void> store(ErasureTask.Addends addends, Provable record, Map<String, String> tallies) {
        return run(new ErasureTask.StoreTally(addends, requireNonNull(record.digest())))
                .thenAccept(stored -> stored.names().forEach(name -> tallies.put(record.rowsId(), name)));
    }

    /** The shards of those of these records whose tallies the evidence still has. */
    CompletableFuture<Set<Integer>> counted(List<Provable> records) {
        Custody custody = scanned.open().custody();
        Set<Integer> shards = new HashSet<>();
        return Futures.each(records, record -> {
                    String name = custody.tallyOf(record);
                    return name == null
                            ? Futures.done()
                            : closest(
                                            new ErasureTask.Addends(
                                                    record.shard(), record.hashKey(), name, List.of(), List.of()),
                                            Set.of(name),
                                            List.of())
                                    .thenAccept(found -> Stream.ofNullable(found.closest())
                                            .forEach(_ -> shards.add(record.shard())));
                })
                .thenApply(done -> shards);
    }

    /** Those of these records whose tallies can be held against the job's present rows, by the tallies' names, oldest first. */
    Map<String, Provable> among(List<Provable> records) {
        Custody custody = scanned.open().custody();
        JobState job = scanned.job();
        Map<String, Provable> tallies = new LinkedHashMap<>();
        for (Provable record : records) {
            Placing placing = record.terms().placing();
            if (record.hashKey().equals(job.context().hashKey())
                    && record.terms().slots().equals(job.terms().slots())
                    && (placing == null || placing.column().equals(job.job().shardColumn()))
                    && ProofRule.compares(job.job(), record)) {
                Stream.ofNullable(custody.tallyOf(record)).forEach(name -> tallies.put(name, record));
            }
        }
        return Maps.toMap(
                Iterables.filter(Lists.transform(custody.tallies(), Custody.Counted::tally), tallies::containsKey),
                name -> requireNonNull(tallies.get(name)));
    }

    CompletableFuture<ClosestTally> closest(ErasureTask.Addends archive, Set<String> tallies, List<String> accepted) {
        return closest(List.of(archive), tallies, accepted);
    }

    CompletableFuture<ClosestTally> closest(
            List<ErasureTask.Addends> archive, Set<String> tallies, List<String> accepted) {
        return run(new ErasureTask.CompareTallies(archive, List.copyOf(tallies), accepted));
    }

    private <R extends Result> CompletableFuture<R> run(Task<R> task) {
        return scanned.sides().failures().watch(scanned.session().run(task));
    }
}
