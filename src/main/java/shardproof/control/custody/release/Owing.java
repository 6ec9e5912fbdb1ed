package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.api.UnavailableException;
import shardproof.control.custody.proof.HomeProofs;
import shardproof.control.custody.proof.UndoubtedHeirs;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.DoubtfulAct;
import shardproof.rules.custody.GoneRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Lifetime;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Whereabouts;
import shardproof.task.ProbeTask;
import shardproof.task.ProofTask;
import shardproof.task.Result;
import shardproof.workstore.EvidenceStore;

/** What the archives of all jobs owed at one moment. */
public final class Owing {
    private final List<Custody> custodies;
    private final Map<String, Job> jobs = new HashMap<>();

    /** By the id of each open obligation that {@link MoveRule#staysBehind}, the archive that its job names now. */
    private final Map<String, Home> nextHomes = new HashMap<>();

    private final LeftCopies leftCopies;
    private final IdentityHashMap<Custody, List<DoubtfulAct>> doubts = new IdentityHashMap<>();

    public Owing(Ledger ledger) {
        custodies = ledger.custodies();
        // An audit's copy of a job has the same obligations, and may name a backup.
        List<JobState> states =
                ledger.states().stream().filter(state -> !state.temporary()).toList();
        for (JobState state : states) {
            jobs.put(state.job().name(), state.job());
            Home archive = state.home(null);
            state.custody().open().stream()
                    .filter(MoveRule.staysBehind(state.job(), archive, custodies))
                    .forEach(owed -> nextHomes.put(owed.id(), archive));
        }
        leftCopies = new LeftCopies(ledger);
    }

    /** Whatever their states. */
    public List<Obligation> all() {
        return custodies.stream()
                .flatMap(custody -> custody.obligations().stream())
                .toList();
    }

    /** The open obligations, without blanks, each with its own home, those of its heirs, and any to which its job has moved since. */
    public Map<Obligation, List<Home>> open() {
        Map<Obligation, List<Home>> homes = new LinkedHashMap<>();
        for (Custody custody : custodies) {
            custody.open()
                    .forEach(owed -> homes.put(
                            owed,
                            Stream.concat(custody.lineage(owed).stream().map(Provable::home), ownHomes(owed).stream())
                                    .distinct()
                                    .toList()));
        }
        return homes;
    }

    /** Its home, and the archives to which its rows should have moved since. */
    List<Home> ownHomes(Obligation owed) {
        return Streams.concat(
                        Stream.of(owed.home()),
                        Stream.ofNullable(nextHomes.get(owed.id())),
                        leftCopies.nextHomes(owed).stream())
                .toList();
    }

    /** Begins a refusal with the moves that keep the obligation's home from counting for a deletion in these folders. */
    String describeMoves(Obligation owed, List<String> folders) {
        return Stream.concat(
                        Stream.ofNullable(nextHomes.get(owed.id())).map(next -> new LeftCopies.Move(owed.job(), next)),
                        leftCopies.movesFrom(owed, folders).stream())
                .map(move -> "the archive of the job " + move.job() + " has moved to "
                        + move.archive().folder() + ", and ")
                .collect(Collectors.joining());
    }

    Lifetime lifetime(Obligation owed) {
        return Lifetime.owed(owed, jobs.get(owed.job()), custodies);
    }

    /** The ids of an obligation and its heirs. */
    List<String> lineage(Obligation owed) {
        return custodies.stream()
                .flatMap(custody -> custody.lineage(owed).stream())
                .map(Provable::id)
                .distinct()
                .toList();
    }

    /**
     * The ids of those obligations that are proved at their homes now, and will last there, without covered files or any in
     * these folders. None is if a home lacks a second worker's look.
     *
     * @param relied see {@link HomeProofs#proved}
     */
    public CompletableFuture<Set<String>> provedApart(
            Session session, Collection<Obligation> owed, List<String> folders, Predicate<Obligation> relied) {
        return provedApartIfSeen(session, owed, folders, relied)
                .thenApply(proved -> proved.orElse(HomeProofs.AtHomes.NONE).lasting());
    }

    /** The same, but absent if a home lacks that look. */
    public CompletableFuture<Optional<HomeProofs.AtHomes>> provedApartIfSeen(
            Session session, Collection<Obligation> owed, List<String> folders, Predicate<Obligation> relied) {
        return provedApart(session, owed, folders, List.of(), relied)
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof UnavailableException
                        ? completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    /** The same, where a file that is read does not count either if it has the bytes of one that {@code twins} list. */
    CompletableFuture<HomeProofs.AtHomes> provedApart(
            Session session,
            Collection<Obligation> owed,
            List<String> folders,
            List<Page> twins,
            Predicate<Obligation> relied) {
        if (owed.isEmpty()) {
            return completedFuture(HomeProofs.AtHomes.NONE);
        }
        Map<Obligation, List<Home>> open = open();
        List<String> homes = owed.stream()
                .flatMap(each -> Stream.concat(
                        open.getOrDefault(each, List.of(each.home())).stream(),
                        leftCopies.movesFrom(each, folders).stream().map(LeftCopies.Move::archive)))
                .map(Home::folder)
                .distinct()
                .toList();
        return TaskFailures.ifLost(
                coveredPages(session, homes).thenCompose(covered -> {
                    var without = new ProofTask.Without(folders, covered, twins);
                    LeftCopies.Search lasting = (next, some) -> proofs(
                                    session,
                                    without,
                                    some,
                                    Maps.toMap(Lists.transform(some, Obligation::id), _ -> next))
                            .thenCompose(proofs -> proofs.proved(some, relied));
                    return proofs(session, without, owed, nextHomes)
                            .thenCompose(proofs -> proofs.proved(owed, relied))
                            .thenCompose(found -> leftCopies.review(
                                    found, owed, folders, lasting, (next, some) -> presentAt(session, next, some)));
                }),
                () -> completedFuture(HomeProofs.AtHomes.NONE));
    }

    /** The new homes of those obligations that are proved in another archive now, without covered files. */
    CompletableFuture<HomeProofs.NewHomes> provedAt(Session session, Home archive, Collection<Obligation> owed) {
        return TaskFailures.ifLost(
                coveredPages(session, List.of(archive.folder()))
                        .thenCompose(
                                covered -> proofs(session, new ProofTask.Without(List.of(), covered), owed, nextHomes))
                        .thenCompose(proofs -> proofs.provedAt(archive, owed)),
                () -> completedFuture(new HomeProofs.NewHomes(Map.of(), HomeProofs.AtHomes.NONE)));
    }

    private CompletableFuture<HomeProofs.AtHomes> presentAt(Session session, Home archive, List<Obligation> owed) {
        return provedAt(session, archive, owed).thenApply(found -> {
            Map<String, Whereabouts> byId = new HashMap<>(found.others().byId());
            found.homes().keySet().forEach(id -> byId.put(id, new Whereabouts.Found(false)));
            return new HomeProofs.AtHomes(byId);
        });
    }

    /** Those of the homes' top folders that overlap {@code folder}, by their names or by where they really lie. */
    public static CompletableFuture<Set<String>> overlapping(
            Session session, String folder, Collection<List<Home>> homes) {
        Map<Boolean, List<String>> byName = homes.stream()
                .flatMap(List::stream)
                .map(Home::folder)
                .distinct()
                .collect(Collectors.partitioningBy(home -> Locations.overlap(folder, home)));
        Set<String> named = Set.copyOf(requireNonNull(byName.get(true)));
        List<String> others = requireNonNull(byName.get(false));
        return others.isEmpty()
                ? completedFuture(named)
                : session.run(new ProbeTask.Identify(others, false, folder))
                        .thenApply(found -> Sets.union(named, Set.copyOf(found.overlapping())));
    }

    /** A source's folder, and those of the homes that have it under another name, and so cannot be told from it file by file. */
    static List<String> foldersOf(String source, Set<String> overlapping) {
        return Stream.concat(
                        Stream.of(source),
                        overlapping.stream()
                                .filter(home -> !Locations.overlap(home, source))
                                .sorted())
                .toList();
    }

    /** The open obligations, of any job, from which {@code erase --gone} has accepted a loss. */
    Set<Obligation> withLosses() {
        return custodies.stream()
                .flatMap(custody -> GoneRule.withLosses(
                        custody,
                        Statements.erasures(custody).stream()
                                .flatMap(act -> act.unproved().stream())
                                .collect(Collectors.toSet()),
                        custody.open()))
                .collect(Collectors.toSet());
    }

    /** Why 0.7.0 may have left the obligation with heirs that lack some of its rows. */
    Optional<DoubtfulAct> doubtOf(Obligation owed) {
        return custodies.stream()
                .filter(custody -> custody.find(owed.id()) != null)
                .flatMap(custody -> doubtsOf(custody).stream())
                .filter(act -> act.obligations().contains(owed))
                .findFirst();
    }

    private List<DoubtfulAct> doubtsOf(Custody custody) {
        return doubts.computeIfAbsent(custody, own -> DoubtfulAct.among(Statements.erasures(own), own, custodies));
    }

    /** No heir that is in doubt counts in them. */
    private CompletableFuture<HomeProofs> proofs(
            Session session, ProofTask.Without without, Collection<Obligation> owed, Map<String, Home> next) {
        Set<String> ids = owed.stream().map(Obligation::id).collect(Collectors.toSet());
        Map<String, List<Provable>> shortened = new HashMap<>();
        return Futures.each(
                        custodies,
                        custody -> new UndoubtedHeirs(session, custody)
                                .lineages(doubtsOf(custody).stream()
                                        .map(act -> act.of(each -> ids.contains(each.id())))
                                        .toList())
                                .thenAccept(shortened::putAll))
                .thenApply(done -> new HomeProofs(session, without, shortened, next));
    }

    /** The pages that may list a covered file in one of the folders. */
    private CompletableFuture<List<Page>> coveredPages(Session session, List<String> folders) {
        List<Obligation.Cover> covers = all().stream()
                .filter(Obligation::covers)
                .map(owed -> requireNonNull(owed.cover()))
                .filter(cover -> cover.export().path() == null
                        || folders.stream()
                                .anyMatch(folder -> Locations.overlap(
                                        folder,
                                        Locations.topFolder(cover.export().path()))))
                .distinct()
                .toList();
        return Futures.each(covers, cover -> pagesOf(session, cover))
                .thenApply(pages -> pages.stream()
                        .flatMap(List::stream)
                        .filter(page -> folders.stream().anyMatch(page.span()::mayHoldFilesOf))
                        .distinct()
                        .toList());
    }

    /** The ledger lacks the pages of a check by 0.5.0 or earlier. */
    private static CompletableFuture<List<Page>> pagesOf(Session session, Obligation.Cover cover) {
        EvidenceStore evidence = session.environment.evidence();
        return cover.pages() != null
                ? completedFuture(cover.pages())
                : session.offLoop(() -> Node.parse(evidence.find(cover.manifest())
                                .orElseThrow(() -> new TaskFailedException(new Result.Lost(List.of(cover.manifest())))))
                        .pages());
    }
}
