package shardproof.control.listing;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.database.TableSurveys;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.ReleasedShard;
import shardproof.control.tasks.SecondLook;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.ledger.Command;
import shardproof.ledger.JobState;
import shardproof.ledger.ListingCommand;
import shardproof.ledger.VerdictCommand;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.InvalidationRule;
import shardproof.rules.ShardState;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.task.Task;

/** Compares a job's stores with the ledger. One listing, begun after they asked, serves all who wait. */
public final class ChangeDetector {
    private static final int MAX_LISTINGS = 8;

    /** The first may come at once. */
    private static final int GATHERING_TICKS = 2;

    public final TableSurveys surveys;

    private final Session session;
    private final RangeDealer dealer;
    private final FirstRanges ranges = new FirstRanges();
    private final WorkingSets.WorkingSet room;
    private final Set<Integer> keep = new TreeSet<>();
    private final Set<String> callers = new TreeSet<>();
    private Scope wanted = new Scope(false, false);
    private CompletableFuture<Recorded> next = new CompletableFuture<>();
    private @Nullable ListingPass pass;
    private long listings;

    /** The last listing or exclusive step to have been started or queued. It never fails. */
    private CompletableFuture<?> busy = Futures.done();

    /**
     * What a listing covers besides the archive's names.
     *
     * @param sources whether it lists the sources
     * @param newFiles whether it reads the new files of a live archive, without which it can pass no shard
     * @param shards those whose sources it must list, unless all; it may pass over the folders of the others
     */
    public record Scope(
            boolean sources, boolean newFiles, @Nullable Set<Integer> shards) {
        public static final Scope ALL = new Scope(true, true);

        public Scope(boolean sources, boolean newFiles) {
            this(sources, newFiles, sources ? null : Set.of());
        }

        Scope and(Scope other) {
            return new Scope(
                    sources || other.sources,
                    newFiles || other.newFiles,
                    shards == null || other.shards == null ? null : Set.copyOf(Sets.union(shards, other.shards)));
        }
    }

    /** What a listing is to do, and for whom. {@code first} is the listing that it repeats for {@code looks}, if any. */
    private record Order(
            List<Integer> owners,
            Scope scope,
            String by,
            @Nullable Recorded first,
            Set<SecondLook> looks) {}

    /** A listing that the ledger has recorded, and its repeats, which the gates that have shared it share too. */
    private record Recorded(
            ListingSnapshot listing,
            Order order,
            RangeDealer.Deal deal,
            ListingPass.Coverage coverage,
            Map<Set<SecondLook>, CompletableFuture<Recorded>> repeats) {}

    public ChangeDetector(Session session, WorkingSets.WorkingSet room) {
        this.room = room;
        this.session = session;
        surveys = new TableSurveys(session);
        dealer = new RangeDealer(session.job, session.scheduler, session.tasks);
    }

    /** For a caller that asks workers about the stores before it has them listed. */
    public CompletableFuture<?> admitWorkers() {
        return session.places.admitWorkers(true);
    }

    /** Runs a step of {@link #surveys}, which needs admitted workers, if any source is a database table. */
    public CompletableFuture<?> survey(Function<TableSurveys, CompletableFuture<?>> step) {
        return session.job.sources().stream().anyMatch(Job.Source::readsDatabase)
                ? admitWorkers().thenCompose(admitted -> step.apply(surveys))
                : Futures.done();
    }

    /**
     * Lists for a step that permits a deletion, and has other workers repeat that if a store in the scope needs a
     * {@link SecondLook}. Each listing can void, and it completes with the last.
     *
     * @param permits is shown each listing, and says whether anything could still rest on it
     */
    public CompletableFuture<ListingSnapshot> listForGate(
            Scope scope, String caller, Predicate<ListingSnapshot> permits) {
        if (busy.isDone() && session.checks.isShared()) {
            // Checks that were ready together ask one after another, and the first would get a listing to itself.
            occupy(session.alarms.after(GATHERING_TICKS));
        }
        return enqueue(List.of(), scope, caller, null).thenCompose(first -> {
            Set<SecondLook> looks = permits.test(first.listing()) ? looksAt(scope) : Set.of();
            return looks.isEmpty()
                    ? CompletableFuture.completedFuture(first.listing())
                    : first.repeats()
                            .computeIfAbsent(looks, _ -> repeat(first, looks))
                            .thenApply(second -> {
                                var _ = permits.test(second.listing());
                                return second.listing();
                            });
        });
    }

    private Set<SecondLook> looksAt(Scope scope) {
        Collection<Integer> shards = Objects.requireNonNullElse(scope.shards(), session.job.shards());
        return Stream.concat(Stream.of(FileRole.ARCHIVE), shards.stream())
                .filter(owner -> owner == FileRole.ARCHIVE
                        || session.job.sources().get(owner).path() != null)
                .map(owner -> SecondLook.at(session, owner))
                .filter(SecondLook::isNeeded)
                .collect(Collectors.toSet());
    }

    /** It serves nobody else, so no run fails for want of a second worker. */
    private CompletableFuture<Recorded> repeat(Recorded first, Set<SecondLook> looks) {
        Order order = new Order(
                first.order().owners(), first.order().scope(), first.order().by(), first, looks);
        CompletableFuture<Recorded> served = new CompletableFuture<>();
        CompletableFuture<Void> ended = new CompletableFuture<>();
        CompletableFuture<?> before = busy;
        occupy(ended);
        var _ = before.thenRun(() -> run(order, null, served, ended));
        return served;
    }

    /** Completes once the ledger has recorded a fresh listing, in which the chunks of {@code owners} can be scanned. */
    public CompletableFuture<ListingSnapshot> listAndRecord(Collection<Integer> owners, Scope scope, String caller) {
        return enqueue(owners, scope, caller, null).thenApply(Recorded::listing);
    }

    /** The same for all sources and the timer, which shares the listing of the archive unless another is under way. */
    public CompletableFuture<ListingSnapshot> listForTimer(@Nullable SharedListing shared, String caller) {
        return enqueue(List.of(), Scope.ALL, caller, shared).thenApply(Recorded::listing);
    }

    public boolean isIdle() {
        return busy.isDone();
    }

    /** How many have ended. */
    long listings() {
        return listings;
    }

    private CompletableFuture<Recorded> enqueue(
            Collection<Integer> owners, Scope scope, String caller, @Nullable SharedListing shared) {
        boolean alone = callers.isEmpty();
        CompletableFuture<Recorded> listing = next;
        keep.addAll(owners);
        callers.add(caller);
        wanted = wanted.and(scope);
        if (busy.isDone()) {
            start(alone ? shared : null);
        }
        return listing;
    }

    /**
     * Runs a sweep of the scratch area between two listings of a live archive. Those read files, and the sweep would take
     * an object for dead whose result is not kept yet.
     */
    public CompletableFuture<Void> betweenListings(Supplier<CompletableFuture<Void>> sweep) {
        if (!session.job.live()) {
            return sweep.get();
        }
        CompletableFuture<Void> done = busy.thenCompose(idle -> sweep.get());
        occupy(done);
        return done;
    }

    /** Starts the next listing, if anybody waits for one, once {@code step} has ended and nothing else is queued. */
    private void occupy(CompletableFuture<?> step) {
        busy = step.handle((value, failure) -> null);
        var _ = busy.thenRun(() -> {
            if (session.ledger.find(session.job.name()) == null) {
                // A forgotten job has no next listing, and its callers would wait for ever.
                next.cancel(false);
            } else if (busy.isDone() && !callers.isEmpty()) {
                start(null);
            }
        });
    }

    /** Whether a listing is under way that leaves the timer's nothing to do. */
    public boolean isListingAll() {
        return pass != null && pass.coversAllSources();
    }

    /** The listing under way, if there is one. */
    public @Nullable ListingPass pass() {
        return pass;
    }

    private void start(@Nullable SharedListing shared) {
        JobState state = session.state();
        TwinReleases twins = TwinReleases.of(session, state);
        for (int shard = 0; shard < session.job.shardCount(); shard++) {
            if (state.shard(shard).standing() != null || state.shard(shard).release() != null) {
                keep.addAll(List.of(shard, FileRole.ARCHIVE));
            } else if (twins.mayHaveAny(shard)) {
                keep.add(shard);
            }
        }
        if (session.job.live()) {
            keep.add(FileRole.ARCHIVE);
        }
        Order order = new Order(List.copyOf(keep), wanted, String.join(", ", callers), null, Set.of());
        CompletableFuture<Recorded> served = next;
        next = new CompletableFuture<>();
        wanted = new Scope(false, false);
        keep.clear();
        callers.clear();
        CompletableFuture<Void> ended = new CompletableFuture<>();
        occupy(ended);
        run(order, shared, served, ended);
    }

    private void run(
            Order order,
            @Nullable SharedListing shared,
            CompletableFuture<Recorded> served,
            CompletableFuture<Void> ended) {
        var _ = room.during(() -> list(order, 1, shared)).whenComplete((listing, failure) -> {
            listings++;
            if (failure == null && shared != null && shared.isWrittenBy(session)) {
                shared.endWriting(listing.listing());
            }
            var _ = failure == null ? served.complete(listing) : served.completeExceptionally(failure);
            pass = null;
            ended.complete(null);
        });
    }

    /** Lists and records. It starts again if a work object is lost, or a live archive's file vanishes unread. */
    private CompletableFuture<Recorded> list(Order order, int attempt, @Nullable SharedListing offered) {
        List<Integer> owners = order.owners();
        Scope scope = order.scope();
        String by = order.by();
        Recorded first = order.first();
        // Files that another job has written down may have vanished since, or be lost.
        TablePlan written = offered == null || attempt > 1 ? null : offered.filesFor(this);
        SharedListing shared = offered != null && (written != null || offered.isWrittenBy(session)) ? offered : null;
        if (shared != null && written == null) {
            shared.beginWriting();
        }
        RangeDealer.Deal deal = first == null ? dealer.deal() : first.deal().again(order.looks());
        ListingPass started = new ListingPass(
                session,
                task -> (shared == null
                                ? deal.list(task)
                                : deal.list(shared.mark(task)).thenApply(shared::add))
                        .thenCompose(found -> pin(task, found)),
                owners,
                scope,
                ranges,
                room);
        if (first != null) {
            started.repeat(first.coverage());
        }
        pass = started;
        CompletableFuture<Void> listed = session.places
                .admitWorkers(scope.sources())
                .thenCompose(admitted ->
                        scope.sources() ? surveys.list(owners).thenAccept(started::include) : Futures.done())
                .thenCompose(admitted -> written != null
                        ? started.runOn(written)
                        : session.job.archiveSettings().table() == null ? started.run() : started.runOnTable(deal))
                .whenComplete((_, _) -> room.endListing())
                .thenRun(deal::remember);
        return listed.thenCompose(done -> record(started, scope, by))
                .thenApply(listing -> new Recorded(listing, order, deal, started.coverage(), new HashMap<>()))
                .exceptionallyCompose(failure -> {
                    Result.Trouble trouble = TaskFailedException.of(failure);
                    if (started.isOutOfRoom()) {
                        return voidOutgrown(started, by).thenCompose(voided -> CompletableFuture.failedFuture(failure));
                    }
                    Optional<Refusal> finding =
                            TablePlan.finding(trouble).filter(_ -> listed.isCompletedExceptionally());
                    if (finding.isPresent()) {
                        return voidAll(finding.get(), by)
                                .thenCompose(voided -> CompletableFuture.failedFuture(failure));
                    }
                    if (attempt < MAX_LISTINGS && trouble instanceof Result.Lost lost) {
                        return session.forgetObjects(Set.copyOf(lost.names()))
                                .thenCompose(forgotten -> list(order, attempt + 1, offered));
                    }
                    if (attempt < MAX_LISTINGS && LiveArchive.fileVanished(trouble)) {
                        return list(order, attempt + 1, offered);
                    }
                    return CompletableFuture.failedFuture(
                            trouble instanceof Result.Lost
                                    ? new TaskFailedException(Result.Refused.of(
                                            new Refusal(Code.WORK_STORE, "the work store keeps losing objects")))
                                    : failure);
                });
    }

    /** No file is read before its place is pinned. */
    private CompletableFuture<ListingResult.Listed> pin(ListingTask.ListFiles task, ListingResult.Listed found) {
        return (found.chunks().isEmpty() ? Futures.done() : session.places.pinBelow(task.folder()))
                .thenApply(pinned -> found);
    }

    private CompletableFuture<ListingSnapshot> record(ListingPass listed, Scope scope, String by) {
        ListingSnapshot listing = new ListingSnapshot(
                listed.chunks,
                listed.digests,
                listed.refusals(),
                scope.sources(),
                session.state(),
                Map.of(),
                null,
                listed.tableSnapshot());
        List<Integer> shards = listed.shards();
        Map<Integer, String> causes = new TreeMap<>();
        CompletableFuture<Digest> counts = new LinkedArchive(session, listing).digest();
        CompletableFuture<Optional<ListingCommand.LiveArchive>> archive = session.job.live()
                ? readLive(listing, scope, causes)
                : counts.thenCompose(files -> explainArchive(listing, files, causes))
                        .thenApply(explained -> Optional.empty());
        Command.Stamp stamp = session.environment.stamp(by);
        Map<Integer, Digest> left = new TreeMap<>();
        List<Integer> changed = new ArrayList<>();
        Map<Integer, Set<String>> outgrown = new TreeMap<>();
        CompletableFuture<ListingCommand.Observe> observed = Futures.each(
                        shards,
                        shard -> sourceFiles(listing, shard, causes).thenApply(counted -> {
                            if (listed.dataFiles(shard) > 0 && !counted.equals(listing.digest(shard))) {
                                left.put(shard, listed.withoutMarkers(shard));
                            } else if (listed.dataFiles(shard) > 0
                                    && !counted.equals(
                                            listing.state().shard(shard).sourceFiles())) {
                                changed.add(shard);
                            }
                            return counted;
                        }))
                .thenCompose(sources -> TwinReleases.of(session, listing.state())
                        .outgrownBy(session, listing, changed)
                        .thenAccept(outgrown::putAll)
                        .thenApply(done -> sources))
                .thenCombine(
                        archive,
                        (sources, live) -> new ListingCommand.Observe(
                                session.job.name(),
                                session.revision,
                                counts.join(),
                                scope.sources() ? sources : null,
                                scope.sources()
                                        ? shards.stream()
                                                .map(shard -> (long) listed.dataFiles(shard))
                                                .toList()
                                        : null,
                                causes,
                                shards.stream()
                                        .filter(shard ->
                                                listing.state().shard(shard).release() != null
                                                        && listed.dataFiles(shard) == 0)
                                        .collect(Collectors.toCollection(TreeSet::new)),
                                live.orElse(null),
                                listed.strays(),
                                stamp,
                                scope.sources() && shards.size() < session.job.shardCount() ? shards : null,
                                left,
                                outgrown));
        return observed.thenCompose(session::commit)
                .thenCompose(recorded -> voidRefused(listing, stamp))
                .thenCompose(voided -> DeletableCounts.record(session, listing, shards))
                .thenCompose(counted ->
                        archive.join().map(ListingCommand.LiveArchive::files).isPresent()
                                ? Findings.resolve(session, listing.state())
                                : Futures.done())
                .thenApply(committed -> listing.recorded(
                        session.state(), LiveArchive.finishedScans(session, listing), observed.join()));
    }

    /** The next listing may begin at once, and must cut these files into the same chunks, or they would be read twice. */
    private CompletableFuture<Optional<ListingCommand.LiveArchive>> readLive(
            ListingSnapshot listing, Scope scope, Map<Integer, String> causes) {
        return Housekeeping.planArchive(session, listing)
                .thenCompose(planned -> scope.newFiles()
                        ? LiveArchive.read(session, listing, scope.shards(), causes)
                                .thenApply(Optional::of)
                        : CompletableFuture.completedFuture(Optional.empty()));
    }

    /** A marker of an unfinished export or of a table format may lie outside every digest. */
    private CompletableFuture<Void> voidRefused(ListingSnapshot listing, Command.Stamp stamp) {
        JobState state = session.state();
        ListMultimap<String, Integer> byCause =
                MultimapBuilder.treeKeys().arrayListValues().build();
        for (int shard : session.job.shards()) {
            Refusal refusal = listing.refusalOf(shard);
            if (refusal != null
                    && state.shard(shard).standing() != null
                    && !state.shard(shard).sourceIsReleased()) {
                byCause.put(refusal.reason(), shard);
            }
        }
        return Futures.inTurn(
                List.copyOf(byCause.keySet()),
                cause -> session.commit(
                        new VerdictCommand.Invalidate(session.job.name(), byCause.get(cause), cause, stamp)));
    }

    private CompletableFuture<Void> voidAll(Refusal cause, String by) {
        JobState state = session.state();
        List<Integer> standing = session.job.shards().stream()
                .filter(shard -> state.shard(shard).standing() != null)
                .toList();
        return standing.isEmpty()
                ? Futures.done()
                : session.commit(new VerdictCommand.Invalidate(
                        session.job.name(),
                        standing,
                        TaskFailures.shortened(cause).reason(),
                        session.environment.stamp(by)));
    }

    /** New files are what leaves a listing without room, and those that it has seen void as they would in a whole one. */
    private CompletableFuture<Void> voidOutgrown(ListingPass part, String by) {
        JobState state = session.state();
        List<Integer> changed = session.job.shards().stream()
                .filter(shard -> state.shard(shard).standing() != null)
                .filter(shard -> part.withUnknownChunks.contains(FileRole.ARCHIVE)
                        || showsOtherSource(part, shard, state.shard(shard)))
                .toList();
        String cause = "files are new or changed, and there is no memory to list them all";
        return changed.isEmpty()
                ? Futures.done()
                : session.commit(new VerdictCommand.Invalidate(
                        session.job.name(), changed, cause, session.environment.stamp(by)));
    }

    /** The deletion of released files changes their chunks too, but never adds to their number. */
    private static boolean showsOtherSource(ListingPass part, int shard, ShardState state) {
        return part.withUnknownChunks.contains(shard)
                && (!state.sourceIsReleased()
                        || part.digests.getOrDefault(shard, Digest.EMPTY).count()
                                > Objects.requireNonNull(state.release())
                                        .source()
                                        .files()
                                        .count());
    }

    /** The digest by which a shard's source counts. */
    private CompletableFuture<Digest> sourceFiles(ListingSnapshot listing, int shard, Map<Integer, String> causes) {
        Digest listed = listing.digest(shard);
        ShardState state = listing.state().shard(shard);
        ReleasedShard released = ReleasedShard.of(session, listing, shard);
        Decision.Basis standing = state.standing();
        CompletableFuture<List<String>> arrived =
                released == null ? CompletableFuture.completedFuture(List.of()) : released.arrivals();
        return arrived.thenCompose(arrivals -> {
            Digest counted = InvalidationRule.sourceFiles(state, listed, !arrivals.isEmpty());
            if (counted.equals(state.sourceFiles())) {
                return CompletableFuture.completedFuture(counted);
            }
            // A later verdict may cover files that have arrived since the release.
            if (standing != null && !state.sourceIsReleased()) {
                return explain(standing.manifest(), listing, shard, causes).thenApply(explained -> counted);
            }
            note(shard, arrivals, causes);
            return CompletableFuture.completedFuture(counted);
        });
    }

    private CompletableFuture<Void> explainArchive(ListingSnapshot listing, Digest files, Map<Integer, String> causes) {
        List<Decision.Basis> standing = listing.state().standing();
        return standing.isEmpty() || files.equals(listing.state().archiveFiles())
                ? Futures.done()
                : explain(standing.getFirst().archiveNode(), listing, FileRole.ARCHIVE, causes);
    }

    private CompletableFuture<Void> explain(
            String node, ListingSnapshot listing, int owner, Map<Integer, String> causes) {
        return changes(session, node, List.copyOf(listing.chunks().get(owner)))
                .thenAccept(changes -> note(owner, changes, causes));
    }

    /** Names the files behind a void. The void is recorded even if that fails. */
    static CompletableFuture<List<String>> changes(Session session, String node, List<Task.Files> now) {
        ManifestTask.Diff diff = ManifestTask.Diff.ofNode(node, now, null, ManifestTask.Diff.Scope.FIRST_FEW);
        return TaskFailures.ignore(
                session.run(diff).thenApply(ManifestResult.Differences::firstFew), List.of("files changed"));
    }

    static void note(int owner, List<String> changes, Map<Integer, String> causes) {
        if (!changes.isEmpty()) {
            causes.putIfAbsent(owner, String.join("; ", changes));
        }
    }
}
