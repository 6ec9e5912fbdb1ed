package shardproof.control.listing;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import shardproof.control.database.TableSurveys;
import shardproof.control.runtime.Futures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.service.EvidenceRemoval;
import shardproof.control.tasks.Catalog;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.ledger.KeptResult;
import shardproof.ledger.TaskCommand;
import shardproof.manifest.Span;
import shardproof.rules.custody.ProofRule;
import shardproof.store.Stores;
import shardproof.task.Chunk;
import shardproof.task.CompareResult;
import shardproof.task.DatabaseResult;
import shardproof.task.ListingResult;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.ScratchTask;
import shardproof.task.Task;
import shardproof.workstore.Ref;

/** Keeps the ledger's chunks in step with the listing, and drops the results, scratch and evidence that no repair could use. */
public final class Housekeeping {
    /** With more live objects than this, the sweep is shared out by the names' first digit. */
    private static final int OBJECTS_PER_SWEEP = 20_000;

    private static final int OBJECTS_PER_DELETE = 2000;
    private static final int HEX_DIGITS = 16;

    private final Session session;
    private final String job;
    private final EvidenceRemoval evidence;

    /** The owners whose results this run has asked for, or whose files are gone. */
    private final Set<Integer> reworked = new HashSet<>();

    /** Chunks that stay in the ledger without their scans. */
    private Set<Chunk> vacated = Set.of();

    public Housekeeping(Session session) {
        this.session = session;
        this.job = session.job.name();
        evidence = new EvidenceRemoval(session.environment, session.ledger, session.log, session.state());
        session.tasks.beginRun();
        session.scans.beginRun();
    }

    /** Records the chunks that a round on {@code shards} will scan, and drops those that the listing lacks. */
    public CompletableFuture<Void> plan(ListingSnapshot listing, List<Integer> shards) {
        Set<Integer> owners = new HashSet<>(shards);
        // Checks and the timer read a live archive's new files too, which outdates its merged summaries.
        if (!shards.isEmpty() || session.job.live()) {
            owners.add(FileRole.ARCHIVE);
        }
        vacated = ofVacatedHomes(session, listing);
        vacated.stream()
                .filter(chunk -> session.scans.scanned(chunk) != null)
                .forEach(chunk -> reworked.add(chunk.owner()));
        reworked.addAll(owners);
        return plan(
                session, listing, owners, owner -> listing.sourcesListed() || owner == FileRole.ARCHIVE, reworked::add);
    }

    /** The same for the archive alone, outside a run. */
    static CompletableFuture<Void> planArchive(Session session, ListingSnapshot listing) {
        return plan(session, listing, Set.of(FileRole.ARCHIVE), owner -> owner == FileRole.ARCHIVE, _ -> {});
    }

    private static CompletableFuture<Void> plan(
            Session session,
            ListingSnapshot listing,
            Set<Integer> toScan,
            IntPredicate wasListed,
            IntConsumer lostChunk) {
        String job = session.job.name();
        List<Chunk> listed =
                listing.chunks().values().stream().map(Task.Files::chunk).toList();
        List<Chunk> known = session.ledger.chunks(job);
        Set<Chunk> isListed = new HashSet<>(listed);
        Set<Chunk> isKnown = new HashSet<>(known);
        Set<Chunk> vacated = ofVacatedHomes(session, listing);
        List<Chunk> removed = known.stream()
                .filter(chunk -> wasListed.test(chunk.owner()) && !isListed.contains(chunk))
                .filter(chunk -> !vacated.contains(chunk))
                .toList();
        List<Chunk> added = listed.stream()
                .filter(chunk -> toScan.contains(chunk.owner()) && !isKnown.contains(chunk))
                .toList();
        removed.forEach(chunk -> lostChunk.accept(chunk.owner()));
        List<String> removedIds =
                removed.stream().map(chunk -> chunk.span().id()).toList();
        return session.commit(removedIds, part -> new TaskCommand.Plan(job, part, List.of()))
                .thenCompose(done -> session.commit(added, part -> new TaskCommand.Plan(job, List.of(), part)));
    }

    /**
     * The known chunks in the local homes of owed rows where the listing has no file. After a wipe of the work store, only
     * they show that a folder elsewhere is that archive, and no source.
     */
    private static Set<Chunk> ofVacatedHomes(Session session, ListingSnapshot listing) {
        List<String> homes = session.state().custody().open().stream()
                .map(owed -> owed.home().folder())
                .distinct()
                .filter(home -> !Stores.isRemote(home)
                        && listing.chunks().get(FileRole.ARCHIVE).stream()
                                .noneMatch(files -> files.chunk().span().mayHoldFilesOf(home)))
                .toList();
        return homes.isEmpty()
                ? Set.of()
                : session.ledger.chunks(session.job.name()).stream()
                        .filter(chunk -> chunk.owner() == FileRole.ARCHIVE
                                && homes.stream().anyMatch(chunk.span().first()::startsWith))
                        .collect(Collectors.toSet());
    }

    public CompletableFuture<Void> clear() {
        if (reworked.isEmpty()) {
            return Futures.done();
        }
        return session.settle()
                .thenCompose(settled -> forgetUnused())
                .thenCompose(forgotten -> sweep())
                .thenCompose(swept -> evidence.run());
    }

    private CompletableFuture<Void> forgetUnused() {
        Set<String> used = session.tasks.used();
        Set<Chunk> chunks = Sets.difference(Set.copyOf(session.ledger.chunks(job)), vacated);
        Map<String, KeptResult> results = session.ledger.results(job);
        Set<String> merges = Maps.filterValues(
                        results,
                        kept -> kept.owner() == FileRole.ARCHIVE && kept.result() instanceof CompareResult.Merged)
                .keySet();
        // A listing of a live archive merges nothing, and most of the last round's merges will serve the next.
        Set<String> spared = session.job.live() && Collections.disjoint(used, merges) ? merges : Set.of();
        Set<String> witnesses = withEarlierChecksums(chunks);
        List<String> unused = results.entrySet().stream()
                .filter(entry -> !spared.contains(entry.getKey()) && !witnesses.contains(entry.getKey()))
                .filter(entry -> !(entry.getValue().result() instanceof DatabaseResult.Surveyed))
                .filter(entry -> !(entry.getValue().result() instanceof DatabaseResult.TableReached))
                .filter(entry -> !(entry.getValue().result() instanceof ListingResult.Planned))
                .filter(entry -> entry.getValue().result() instanceof ScanResult.ScanOutcome kept
                        ? !chunks.contains(kept.scan().chunk()) || !session.scans.isCurrent(entry.getKey(), kept.scan())
                        : reworked.contains(entry.getValue().owner()) && !used.contains(entry.getKey()))
                .map(Map.Entry::getKey)
                .toList();
        return session.commit(unused, part -> new TaskCommand.Forget(job, part, List.of()));
    }

    /** An archive's outdated scan stays until all its files are read again, so that other content is noticed at once. */
    private Set<String> withEarlierChecksums(Set<Chunk> chunks) {
        List<Span> unread = chunks.stream()
                .filter(chunk -> chunk.owner() == FileRole.ARCHIVE && session.scans.scanned(chunk) == null)
                .map(Chunk::span)
                .toList();
        return unread.isEmpty()
                ? Set.of()
                : Catalog.of(session.ledger, session.state()).filter(Catalog.Entry::whole).near(unread).stream()
                        .map(Catalog.Entry::id)
                        .collect(Collectors.toSet());
    }

    private CompletableFuture<Void> sweep() {
        List<String> live = Stream.concat(
                        session.ledger.results(job).values().stream()
                                .map(KeptResult::result)
                                .flatMap(Result::objects),
                        Stream.concat(ProofRule.keptKeys(session.state().custody()), TableSurveys.neededKeys(session))
                                .flatMap(keys -> keys.runs().stream())
                                .map(Ref::sha256))
                .toList();
        int digits = live.size() <= OBJECTS_PER_SWEEP ? 0 : 1;
        ListMultimap<String, String> byPrefix = Multimaps.index(live, name -> name.substring(0, digits));
        List<String> prefixes = digits == 0
                ? List.of("")
                : IntStream.range(0, HEX_DIGITS).mapToObj(Integer::toHexString).toList();
        return Futures.each(prefixes, prefix -> sweep(session, prefix, byPrefix.get(prefix)))
                .thenRun(() -> {});
    }

    /** Removes the scratch objects with this prefix that are neither {@code kept} nor leased. */
    public static CompletableFuture<List<Result.Done>> sweep(Session session, String prefix, List<String> kept) {
        // A leader that has been deposed without its knowledge would take its successor's objects for dead.
        return session.run(new ScratchTask.Sweep(prefix, kept))
                .thenCompose(dead -> session.confirmLeading().thenApply(leading -> dead))
                .thenCompose(dead -> Futures.each(
                        Lists.partition(
                                dead.names().stream()
                                        .filter(name -> !session.leases.covers(name))
                                        .toList(),
                                OBJECTS_PER_DELETE),
                        names -> session.run(new ScratchTask.Delete(names))));
    }
}
