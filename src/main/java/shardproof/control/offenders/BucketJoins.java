package shardproof.control.offenders;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.control.verify.DrillDown;
import shardproof.control.verify.ShardComparison;
import shardproof.format.keys.ValueShape;
import shardproof.job.FileRole;
import shardproof.reconcile.BucketRecords;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Side;
import shardproof.reconcile.Slice;
import shardproof.rules.Judge;
import shardproof.task.OffenderResult;
import shardproof.task.OffenderTask;
import shardproof.workstore.Ref;

/** Finds every offending key of some shards, by joining all rows of each bucket that may hold one. The keys stay in scratch. */
final class BucketJoins {
    /** A join's keys share no file with another's, and engines like few files. */
    private static final long LEAST_JOIN_BYTES = 64 << 20;

    /** The ledger keeps these values for good, and has room for only so many. */
    static final int MOST_MISPLACED_VALUES = 10_000;

    final Set<String> misplacedValues = new TreeSet<>();

    /** The joins that have found keys. */
    private final List<Found> found = new ArrayList<>();

    private final ScanStage sides;
    private final Session session;
    private final String list;
    private final ScanStage.Archive archive;
    private final Map<Integer, OffenderResult.Buckets> chosen = new TreeMap<>();
    private final List<OffenderResult.Records> ofSources = new ArrayList<>();
    private final Map<Integer, Digest> joined = new HashMap<>();
    private final Table<Integer, Offender.Kind, Long> totals = TreeBasedTable.create();

    /** A join, and its result without the values. */
    private record Found(OffenderTask.JoinBuckets task, OffenderResult.Keys keys) {}

    BucketJoins(ScanStage sides, String list, ScanStage.Archive archive) {
        this.sides = sides;
        this.list = list;
        this.archive = archive;
        session = sides.session();
    }

    /** The archive is read after the sources, whose misplaced rows add to its buckets. */
    CompletableFuture<?> run(List<ShardComparison> shards) {
        return Futures.each(shards, this::readSource)
                .thenCompose(done -> session.run(new OffenderTask.UniteBuckets(
                        list,
                        Stream.concat(
                                        chosen.values().stream().map(OffenderResult.Buckets::cells),
                                        ofSources.stream().flatMap(read -> Stream.ofNullable(read.copies())))
                                .distinct()
                                .toList())))
                .thenCompose(united -> read(FileRole.ARCHIVE, archive.scans(), united.leads()))
                .thenCompose(ofArchive -> Futures.each(session.job.shards(), shard -> join(shard, ofArchive)));
    }

    Map<Offender.Kind, Long> totals(int shard) {
        return new TreeMap<>(totals.row(shard));
    }

    /** For the {@link Judge}, which refuses a shard unless every row that the scans found in its buckets was joined once. */
    Judge.Drilled drilled(int shard) {
        long keys = totals(shard).values().stream().mapToLong(Long::longValue).sum();
        return new Judge.Drilled(
                BucketRecords.shortened(requireNonNull(chosen.get(shard)).rows()),
                BucketRecords.shortened(joined.getOrDefault(shard, Digest.EMPTY)),
                0,
                keys);
    }

    /** Each join has written its files with plain labels. It is repeated if the advice, or any join's keys, need others. */
    CompletableFuture<List<OffenderResult.Keys>> label(
            Map<Integer, Set<Offender.Kind>> keptKinds, Set<String> knownValues) {
        List<ValueShape> shapes = found.stream()
                .map(each -> each.keys().shapes())
                .reduce((some, more) -> Streams.zip(some.stream(), more.stream(), ValueShape::plus)
                        .toList())
                .orElseThrow();
        return Futures.each(found, each -> {
            Map<Integer, Set<Offender.Kind>> own =
                    Maps.toMap(each.keys().totals().keySet(), shard -> requireNonNull(keptKinds.get(shard)));
            var labels =
                    new OffenderTask.Labels(shapes, Maps.filterValues(own, kinds -> !kinds.isEmpty()), knownValues);
            return labels.equals(each.task().labels())
                    ? CompletableFuture.completedFuture(each.keys())
                    : session.run(each.task().with(labels));
        });
    }

    private CompletableFuture<Void> readSource(ShardComparison compared) {
        int shard = compared.shard();
        ScanStage.Scans scans = compared.source().scans();
        var task = new OffenderTask.ChooseBuckets(
                list,
                shard,
                scans.summaries(),
                archive.summariesOf(shard),
                compared.source().keys().repeats() > 0);
        return sides.failures()
                .watch(session.run(task))
                .thenCompose(buckets -> {
                    chosen.put(shard, buckets);
                    return read(shard, scans, buckets.cells());
                })
                .thenAccept(ofSources::addAll);
    }

    private CompletableFuture<List<OffenderResult.Records>> read(int owner, ScanStage.Scans scans, Ref cells) {
        return Futures.each(
                scans.batches(sides.listing().bytes()),
                batch -> sides.failures()
                        .watch(session.scans.watchSecondRead(
                                owner,
                                session.tasks.run(
                                        owner,
                                        new OffenderTask.ReadBuckets(
                                                list, Side.of(owner), batch.stored(), batch.bytes(), cells)))));
    }

    private CompletableFuture<List<Void>> join(int shard, List<OffenderResult.Records> ofArchive) {
        long bytes = Stream.concat(ofSources.stream(), ofArchive.stream())
                .mapToLong(read -> read.bytes().getOrDefault(shard, 0L))
                .sum();
        List<Ref> source = runsFor(shard, ofSources);
        List<Ref> archived = runsFor(shard, ofArchive);
        OffenderResult.Buckets own = chosen.get(shard);
        return Futures.each(bytes == 0 ? List.<Slice>of() : DrillDown.slices(bytes, LEAST_JOIN_BYTES), slice -> {
            var task = new OffenderTask.JoinBuckets(
                    list,
                    shard,
                    own == null ? null : own.cells(),
                    bytes,
                    source,
                    archived,
                    slice,
                    OffenderTask.Labels.plain(session.job.key().size()));
            return sides.failures().watch(session.run(task)).thenAccept(keys -> add(task, keys));
        });
    }

    private static List<Ref> runsFor(int shard, List<OffenderResult.Records> reads) {
        return reads.stream()
                .filter(read -> read.bytes().containsKey(shard))
                .map(OffenderResult.Records::runs)
                .toList();
    }

    private void add(OffenderTask.JoinBuckets task, OffenderResult.Keys keys) {
        keys.rows().forEach((shard, rows) -> joined.merge(shard, rows, Digest::plus));
        keys.totals()
                .forEach((shard, own) ->
                        own.forEach((kind, count) -> totals.row(shard).merge(kind, count, Long::sum)));
        keys.misplacedValues().stream()
                .limit(MOST_MISPLACED_VALUES - misplacedValues.size())
                .forEach(misplacedValues::add);
        if (!keys.totals().isEmpty()) {
            found.add(new Found(
                    task,
                    new OffenderResult.Keys(
                            keys.files(), keys.keptKeys(), keys.totals(), Map.of(), keys.shapes(), Set.of())));
        }
    }
}
