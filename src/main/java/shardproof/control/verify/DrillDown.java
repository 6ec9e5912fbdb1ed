package shardproof.control.verify;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.Packs;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.reconcile.Attempt;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Join;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.Side;
import shardproof.reconcile.Slice;
import shardproof.rules.JoinRule;
import shardproof.rules.Judge;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.Result;
import shardproof.workstore.Ref;

/**
 * Names the offending keys of shards whose sides differ. Each shard makes the {@link Attempt}s that its comparison plans,
 * until one has found more keys than the cap or has explained the whole difference. The shards make their attempts
 * together, so that an archive file which spans many of them is read once for all.
 */
public final class DrillDown {
    private static final long LEAST_JOIN_BYTES = 8 << 20;
    private static final long MOST_JOIN_BYTES = 2L << 30;

    private final ScanStage sides;
    private final Session session;
    private final TaskFailures failures;
    private final ScanStage.Scans archive;

    /** A shard whose sides have been compared. */
    public record Subject(int shard, ScanStage.Source source, Comparison comparison) {}

    /** What the drill-down found in a shard. The totals are lower bounds unless {@code exact}. */
    public record Outcome(
            Judge.Drilled drilled,
            OffenderList offenders,
            boolean truncated,
            Map<Offender.Kind, Long> totals,
            boolean exact) {
        /** Unpacks the offenders, which takes memory. */
        public List<Offender> listed() {
            return offenders.read();
        }
    }

    /** A shard on its way: it has an outcome, or else attempts left. */
    private record Progress(
            Subject subject, List<Attempt> left, @Nullable Outcome outcome) {
        Attempt next() {
            return left.getFirst();
        }

        /** Goes on with a join of {@code leads}, if the attempt has given any, and then with the later attempts. */
        Progress afterAttempt(@Nullable Ref leads) {
            List<Attempt> later = new ArrayList<>(left.subList(1, left.size()));
            if (leads != null) {
                later.addFirst(Attempt.join(leads, Digest.EMPTY));
            }
            return new Progress(subject, later, null);
        }
    }

    /** What the tasks that read one side again are to look for, and in which {@code groups} of its index if that is known. */
    private record Guide(Ref leads, @Nullable Ref groups) {
        CompareTask.Extract task(Side side, ScanStage.Scans batch, int firstRun) {
            var located = groups == null ? null : new CompareTask.Located(groups, firstRun);
            return new CompareTask.Extract(side, batch.stored(), batch.bytes(), leads, located);
        }
    }

    /** What one read has written for a shard, and its size. */
    private record Written(Join.Input input, int bytes) {}

    public DrillDown(ScanStage sides, ScanStage.Scans archive) {
        this.sides = sides;
        this.archive = archive;
        session = sides.session();
        failures = sides.failures();
    }

    /** Returns each shard's outcome, which fails if one of the tasks that it needs does. The shards ascend. */
    public Map<Integer, CompletableFuture<Outcome>> start(List<Subject> subjects) {
        return readAgain(subjects.stream()
                .map(subject -> new Progress(subject, subject.comparison().attempts(), null))
                .toList());
    }

    /** Takes a step for each shard, and once all have ended, the next for those that have no outcome yet. */
    private Map<Integer, CompletableFuture<Outcome>> goOn(
            List<Progress> shards, Function<Progress, CompletableFuture<Progress>> step) {
        Map<Integer, CompletableFuture<Progress>> stepped = new TreeMap<>();
        shards.forEach(each -> stepped.put(each.subject().shard(), step.apply(each)));
        CompletableFuture<Map<Integer, CompletableFuture<Outcome>>> later = Futures.each(
                        stepped.values(), each -> each.exceptionally(failure -> null))
                .thenApply(ended -> readAgain(ended.stream()
                        .filter(Objects::nonNull)
                        .filter(each -> each.outcome() == null)
                        .toList()));
        Map<Integer, CompletableFuture<Outcome>> outcomes = new TreeMap<>();
        stepped.forEach((shard, progress) -> outcomes.put(
                shard,
                progress.thenCompose(each -> each.outcome() != null
                        ? CompletableFuture.completedFuture(each.outcome())
                        : later.thenCompose(all -> requireNonNull(all.get(shard))))));
        return outcomes;
    }

    private Map<Integer, CompletableFuture<Outcome>> readAgain(List<Progress> shards) {
        if (shards.isEmpty()) {
            return Map.of();
        }
        List<Ref> leads = shards.stream().map(each -> each.next().leads()).toList();
        var fromArchive = extract(
                FileRole.ARCHIVE,
                archive,
                Json.sha256(leads),
                Suppliers.memoize(() -> session.run(new CompareTask.Collect(leads))
                        .thenApply(collected -> new Guide(collected.leads(), null))));
        // Each of the archive's runs has records of many shards.
        CompletableFuture<List<Ref>> packed = fromArchive.thenCompose(written -> {
            List<Ref> reads = written.values().stream()
                    .map(Written::input)
                    .filter(Join.Input::small)
                    .map(Join.Input::run)
                    .toList();
            List<Ref> runs = reads.stream().distinct().toList();
            return failures.watch(Packs.of(session, runs, true, reads.size() / Math.max(1, runs.size()))
                    .get());
        });
        return goOn(shards, progress -> {
            int shard = progress.subject().shard();
            Ref own = progress.next().leads();
            return extract(
                            shard,
                            progress.subject().source().scans(),
                            own.sha256(),
                            Suppliers.memoize(() -> locate(progress.subject().source(), own)))
                    .thenCombine(fromArchive, (source, archived) -> {
                        List<Written> both = new ArrayList<>(source.get(shard));
                        both.addAll(archived.get(shard));
                        return both;
                    })
                    .thenCompose(written -> progress.next().kind() == Attempt.Kind.BUILD_TABLES
                            ? decode(progress, written)
                            : packed.thenCompose(packs ->
                                    join(progress, written, packs.size() < written.size() ? packs : List.of())));
        });
    }

    private CompletableFuture<Guide> locate(ScanStage.Source source, Ref leads) {
        if (source.locators().isEmpty()) {
            return CompletableFuture.completedFuture(new Guide(leads, null));
        }
        int runs = source.scans().index().size();
        return session.run(new CompareTask.LocateKeys(source.locators(), runs, leads))
                .thenApply(located -> new Guide(leads, located.leads()));
    }

    /** Reads one side again, and returns what was written by shard. */
    private CompletableFuture<ListMultimap<Integer, Written>> extract(
            int owner, ScanStage.Scans scans, String leadsId, Supplier<CompletableFuture<Guide>> guide) {
        Side side = Side.of(owner);
        List<ScanStage.Scans> batches = scans.batches(sides.listing().bytes());
        List<CompletableFuture<CompareResult.Extracted>> reads = new ArrayList<>();
        int runs = 0;
        for (ScanStage.Scans batch : batches) {
            int firstRun = runs;
            reads.add(session.scans.watchSecondRead(
                    owner,
                    session.run(
                            owner,
                            CompareTask.Extract.class,
                            sides.identityOf(List.of(batch.stored(), leadsId, session.job.offenderCap())),
                            () -> guide.get().thenApply(known -> known.task(side, batch, firstRun)))));
            runs += batch.index().size();
        }
        return failures.all(reads).thenApply(extracted -> {
            if (side == Side.ARCHIVE) {
                Streams.forEachPair(batches.stream(), extracted.stream(), this::noteDrilled);
            }
            ListMultimap<Integer, Written> byShard =
                    MultimapBuilder.treeKeys().arrayListValues().build();
            extracted.stream().flatMap(each -> each.runs().stream()).forEach(run -> {
                Join.Input input = Join.Input.of(run, side);
                run.bytes().forEach((shard, bytes) -> byShard.put(shard, new Written(input, bytes)));
            });
            return byShard;
        });
    }

    private void noteDrilled(ScanStage.Scans batch, CompareResult.Extracted found) {
        Set<Integer> shards = found.runs().stream()
                .flatMap(run -> run.bytes().keySet().stream())
                .collect(Collectors.toSet());
        batch.all().forEach(scan -> session.disputes.noteDrilled(scan.chunk(), shards));
    }

    private CompletableFuture<Progress> decode(Progress progress, List<Written> tables) {
        CompareTask.Decode task = new CompareTask.Decode(
                tables.stream().map(Written::input).toList(), progress.next().leads(), session.job.offenderCap());
        return failures.watch(session.run(progress.subject().shard(), task, task))
                .thenApply(found -> progress.afterAttempt(found.leads()));
    }

    /** Nothing else vouches for a join that lets a shard pass, so such a join is made twice. */
    private CompletableFuture<Progress> join(Progress progress, List<Written> records, List<Ref> packs) {
        Subject subject = progress.subject();
        return join(subject, records, packs)
                .thenCompose(first -> mayPass(subject, first)
                        ? join(subject, records, packs)
                        : CompletableFuture.completedFuture(first))
                .thenApply(parts -> afterJoin(progress, parts));
    }

    private static boolean mayPass(Subject subject, List<CompareResult.Joined> parts) {
        return subject.comparison().unequal() == 0
                && parts.stream()
                        .flatMap(part -> part.totals().values().stream())
                        .allMatch(total -> total == 0);
    }

    private CompletableFuture<List<CompareResult.Joined>> join(
            Subject subject, List<Written> records, List<Ref> packs) {
        int cap = session.job.offenderCap();
        List<Join.Input> inputs = records.stream().map(Written::input).toList();
        long bytes = records.stream().mapToLong(Written::bytes).sum();
        return failures.all(slices(bytes, LEAST_JOIN_BYTES).stream()
                .map(slice -> session.run(new CompareTask.Join(subject.shard(), bytes, inputs, slice, cap, packs)))
                .toList());
    }

    /** As many joins as each has megabytes: every one of them opens every input. */
    public static List<Slice> slices(long bytes, long leastBytes) {
        return Slice.ALL.split(
                bytes, Math.clamp((long) Math.sqrt((double) bytes * (1 << 20)), leastBytes, MOST_JOIN_BYTES));
    }

    private Progress afterJoin(Progress progress, List<CompareResult.Joined> parts) {
        Map<Offender.Kind, Long> totals = new EnumMap<>(Offender.Kind.class);
        parts.forEach(part -> part.totals().forEach((kind, count) -> totals.merge(kind, count, Long::sum)));
        long found = totals.values().stream().mapToLong(Long::longValue).sum();
        Join.Sums sums = parts.stream().map(CompareResult.Joined::sums).reduce(Join.Sums.NONE, Join.Sums::plus);
        int cap = session.job.offenderCap();
        JoinRule.Shown shown = JoinRule.of(progress.subject().comparison(), progress.next(), sums, found, cap);
        if (!shown.settled() && progress.left().size() > 1) {
            return progress.afterAttempt(null);
        }
        OffenderList listed = parts.size() == 1
                ? parts.getFirst().offenders()
                : OffenderList.first(parts.stream()
                        .flatMap(part -> part.offenders().read().stream())
                        .limit(cap));
        // A worker with a lasting fault bears out its own scan, and a new leader does not know whom to avoid.
        if (totals.getOrDefault(Offender.Kind.ALTERED, 0L) > 0
                && session.disputes.mayRaise(progress.subject().shard())
                && listed.read().stream().anyMatch(Offender::differsInNoColumn)) {
            throw new TaskFailedException(Result.Refused.of(
                    new Refusal(Code.RESULTS_INCONSISTENT, "a row has two hashes, although no column differs")));
        }
        boolean truncated = found > listed.size() || !shown.exact();
        return new Progress(
                progress.subject(), List.of(), new Outcome(shown.drilled(), listed, truncated, totals, shown.exact()));
    }
}
