package shardproof.control.custody.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Refusal;
import shardproof.control.listing.LaterReads;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.SecondLook;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.ledger.JobState;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.rules.PlaceRule;
import shardproof.rules.Placing;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Lifetime;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Whereabouts;
import shardproof.store.Place;
import shardproof.task.ManifestTask;
import shardproof.task.ProofTask;

/**
 * Proves any job's obligations against an archive as it is now. Each archive is listed afresh, and is read only if the
 * files of the last proof have changed or a read has cast doubt on them.
 */
public final class HomeProofs {
    /** No path in a folder comes after the folder's name with this added. */
    private static final String LAST = Character.toString(Character.MAX_CODE_POINT);

    private final Session session;
    private final ProofTask.Without without;
    private final Map<String, JobState> jobs = new HashMap<>();
    private final List<Custody> custodies;
    private final KnownDamage damage;

    /** By id, what the looks so far have shown. */
    private final Map<String, Whereabouts> seen = new TreeMap<>();

    private final Map<String, List<Provable>> shortened;
    private final Map<String, Home> nextHomes;

    /**
     * Files that {@code without} names prove nothing.
     *
     * @param shortened see {@link UndoubtedHeirs#lineages}
     * @param nextHomes by an obligation's id, the archive for which its job has left its home
     */
    public HomeProofs(
            Session session,
            ProofTask.Without without,
            Map<String, List<Provable>> shortened,
            Map<String, Home> nextHomes) {
        this.nextHomes = nextHomes;
        this.shortened = shortened;
        this.session = session;
        this.without = without;
        session.ledger.states().forEach(state -> jobs.put(state.job().name(), state));
        custodies = session.ledger.custodies();
        damage = new KnownDamage(List.copyOf(session.ledger.states()));
    }

    /** What the looks have shown, by id. */
    public record AtHomes(Map<String, Whereabouts> byId) {
        public static final AtHomes NONE = new AtHomes(Map.of());

        public Whereabouts of(Obligation owed) {
            return byId.getOrDefault(owed.id(), Whereabouts.ABSENT);
        }

        /** The ids of those that a home keeps for as long as they are owed. */
        public Set<String> lasting() {
            return Maps.filterValues(byId, Whereabouts.Found.class::isInstance).keySet();
        }

        /** The refusal for the first of these obligations whose look has failed. */
        public Optional<Refusal> unknownAmong(Collection<Obligation> obligations) {
            return obligations.stream()
                    .flatMap(owed -> of(owed) instanceof Whereabouts.Unknown unknown
                            ? Stream.of(unknown.refusal(owed))
                            : Stream.empty())
                    .findFirst();
        }
    }

    /** The new homes, by id, and what was seen of the obligations that have none. */
    public record NewHomes(Map<String, Home> homes, AtHomes others) {}

    /**
     * Finds which obligations are proved at their homes, by themselves or by an heir at its own. One whose job has left that home
     * has to be proved in the job's present archive too, since the old copy may go, and no run has found the new one fit.
     *
     * @param relied those of which a deletion may destroy values. Each of their files is asked whether it will last.
     */
    public CompletableFuture<AtHomes> proved(Collection<Obligation> owed, Predicate<Obligation> relied) {

        return Futures.each(
                        Multimaps.index(owed, Obligation::job).asMap().values(),
                        ofJob -> prove(ofJob, relied).thenCompose(done -> proveAtNextHome(ofJob, relied)))
                .thenApply(done -> new AtHomes(seen));
    }

    /** Takes one job's homes in turn, since a proof at one spares the look at the next. */
    private CompletableFuture<Void> prove(Collection<Obligation> owed, Predicate<Obligation> relied) {
        Map<Home, Map<Obligation, List<Provable>>> byHome = new LinkedHashMap<>();
        for (Obligation obligation : owed) {
            for (Provable record : atPresentHomes(obligation)) {
                byHome.computeIfAbsent(pinned(record.home(), obligation), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(obligation, _ -> new ArrayList<>())
                        .add(record);
            }
        }
        return Futures.inTurn(List.copyOf(byHome.keySet()), home -> {
            Map<Obligation, List<Provable>> open = new LinkedHashMap<>(Objects.requireNonNull(byHome.get(home)));
            open.keySet().removeIf(this::isProved);
            return search(home, open, true).thenCompose(found -> sort(home, found, relied));
        });
    }

    /** Takes back each proof at a home that the job has left, unless its present archive gives one too. */
    private CompletableFuture<Void> proveAtNextHome(Collection<Obligation> owed, Predicate<Obligation> relied) {
        List<Obligation> behind = owed.stream()
                .filter(each -> nextHomes.containsKey(each.id()) && isProved(each))
                .toList();
        behind.forEach(each -> seen.remove(each.id()));
        return Futures.each(
                        Multimaps.index(behind, each -> pinnedNextHome(each.id()))
                                .asMap()
                                .entrySet(),
                        next -> search(next.getKey(), Maps.toMap(next.getValue(), this::lineage), false)
                                .thenCompose(found -> sort(next.getKey(), found, relied)))
                .thenRun(() -> {});
    }

    /** A job that was only restored has pinned no folder. The workers still have to find it at the gate's own pin. */
    private Home pinnedNextHome(String id) {
        Home named = Objects.requireNonNull(nextHomes.get(id));
        return named.place() != null
                ? named
                : new Home(
                        named.path(), named.settings(), session.state().pins().get(named.folder()), null);
    }

    private boolean isProved(Obligation owed) {
        return seen.get(owed.id()) instanceof Whereabouts.Found;
    }

    /** Notes whether what was found will last. */
    private CompletableFuture<Void> sort(
            Home home, Map<Obligation, HomeExpiry.Held> found, Predicate<Obligation> relied) {
        return doubts(home, found, relied)
                .thenAccept(doubts -> found.forEach((owed, held) -> seen.put(
                        owed.id(),
                        doubts.getOrDefault(
                                owed.id(), new Whereabouts.Found(held.proof().way() == Prover.Way.UNCHANGED_FILES)))));
    }

    /** A home without its node. One from before pins takes the place that its job has pinned for the same archive since. */
    private Home pinned(Home home, Obligation owed) {
        JobState owner = jobs.get(owed.job());
        boolean same = owner != null && home.isArchiveOf(Home.of(owner.job(), null, null));
        return same ? Objects.requireNonNull(owner).home(null) : home.withNode(null);
    }

    /** By id, why the files that gave these proofs may go while their rows are owed. */
    private CompletableFuture<Map<String, Whereabouts>> doubts(
            Home home, Map<Obligation, HomeExpiry.Held> found, Predicate<Obligation> relied) {
        return new HomeExpiry(session, home, relied).doubts(found, obligation -> {
            JobState owner = jobs.get(obligation.job());
            return Lifetime.owed(obligation, owner == null ? null : owner.job(), custodies);
        });
    }

    /**
     * Looks for obligations in another archive than their home.
     *
     * @return the new home of each obligation that is proved there, and of each heir that stood in for one
     */
    public CompletableFuture<NewHomes> provedAt(Home archive, Collection<Obligation> owed) {
        Map<Obligation, List<Provable>> lineages = new LinkedHashMap<>();
        owed.forEach(obligation -> lineages.put(obligation, lineage(obligation)));
        Map<String, Home> homes = new TreeMap<>();
        return search(archive, lineages, false)
                .thenCompose(found -> Futures.each(
                        found.entrySet(),
                        each -> session.run(new ManifestTask.Seal(new Node(
                                        Map.of(), each.getValue().proof().pages())))
                                .thenAccept(node -> Stream.of(
                                                each.getKey(),
                                                each.getValue().proof().by())
                                        .forEach(record -> homes.put(
                                                record.id(),
                                                archive.withNode(node.sha256())
                                                        .succeeding(
                                                                each.getKey().home()))))))
                .thenApply(stored ->
                        new NewHomes(homes, new AtHomes(Maps.filterKeys(seen, id -> !homes.containsKey(id)))));
    }

    /** Records that share a layout are searched together. */
    private CompletableFuture<Map<Obligation, HomeExpiry.Held>> search(
            Home home, Map<Obligation, List<Provable>> lineages, boolean isTheirHome) {
        if (without.folders().stream().anyMatch(home.folder()::startsWith)) {
            return completedFuture(Map.of());
        }
        Map<List<?>, List<Obligation>> alike = new LinkedHashMap<>();
        lineages.forEach((obligation, lineage) -> alike.computeIfAbsent(
                        List.of(obligation.job(), lineage.getLast().terms()), _ -> new ArrayList<>())
                .add(obligation));
        ProofTask.Without here = excludedIn(home.folder());
        Map<Obligation, HomeExpiry.Held> found = new LinkedHashMap<>();
        return Futures.each(alike.values(), group -> {
                    List<List<Provable>> records = group.stream()
                            .map(obligation -> Objects.requireNonNull(lineages.get(obligation)))
                            .toList();
                    Job layout =
                            layoutOf(home, group.getFirst(), records.getFirst().getLast());
                    if (layout == null) {
                        return Futures.done();
                    }
                    boolean byVersions = isTheirHome
                            && here.folders().isEmpty()
                            && here.pages().isEmpty();
                    Map<String, String> pin = home.place() == null ? Map.of() : Map.of(home.folder(), home.place());
                    List<Place> places = new PlaceRule(layout, pin).of(FileRole.ARCHIVE);
                    var look =
                            SecondLook.at(session, new StoreRule.Side(home.folder(), places), layout.archiveSettings());
                    var files = new ListedFiles(
                            session,
                            layout,
                            places,
                            here,
                            look,
                            group.stream().allMatch(owed -> owed.state() == Obligation.State.PROVED),
                            cause -> group.forEach(owed ->
                                    seen.putIfAbsent(owed.id(), new Whereabouts.Unknown(home.folder(), cause))));
                    var prover = new Prover(records, OpenErasures.of(custodyOf(group.getFirst()))).allowingUnbegun();
                    return (byVersions ? believed(home, group) : completedFuture(Set.<String>of()))
                            .thenCompose(ids -> prover.byUnchangedFiles(files, record -> ids.contains(record.id())))
                            .thenCompose(done ->
                                    prover.byReading(files, Prover.Picks.BOTH, new Readings(layout)::own, Map.of()))
                            .thenRun(() -> group.forEach(obligation -> {
                                String id = Objects.requireNonNull(lineages.get(obligation))
                                        .getFirst()
                                        .id();
                                Prover.Proof proof = prover.proofOf(id);
                                if (proof != null) {
                                    found.put(obligation, new HomeExpiry.Held(files, proof));
                                } else if (prover.hasMoreRows(id)) {
                                    seen.putIfAbsent(obligation.id(), new Whereabouts.Mixed());
                                }
                            }));
                })
                .thenApply(done -> found);
    }

    /** The ids of the records whose files need no read while their versions are the same. */
    private CompletableFuture<Set<String>> believed(Home home, List<Obligation> group) {
        Map<Boolean, List<Obligation>> doubted = group.stream()
                .collect(Collectors.partitioningBy(
                        owed -> damage.mayHaveRotted(owed) || shortened.containsKey(owed.id())));
        List<Obligation> sound = Objects.requireNonNull(doubted.get(false));
        Set<String> barred = Objects.requireNonNull(doubted.get(true)).stream()
                .flatMap(owed -> lineage(owed).stream())
                .map(Provable::id)
                .collect(Collectors.toSet());
        // A reader that has ended its round has told each job whose verdict stands.
        var reads = new LaterReads(session);
        List<JobState> readers = Stream.concat(
                        reads.unchecked(home.folder()).stream(),
                        sound.stream().allMatch(damage::isVerifiedSinceProof)
                                ? Stream.empty()
                                : damage.readersOf(home).stream())
                .distinct()
                .toList();
        List<Provable> records = sound.stream()
                .flatMap(owed -> lineage(owed).stream())
                .filter(record -> !barred.contains(record.id()))
                .toList();
        List<String> nodes = records.stream()
                .flatMap(record -> Stream.ofNullable(record.home().node()))
                .distinct()
                .toList();
        return Futures.each(
                        nodes.isEmpty() ? List.<JobState>of() : readers,
                        reader -> TaskFailures.ignore(reads.contradict(reader, home.folder(), nodes), true))
                .thenApply(found -> found.contains(true)
                        ? Set.of()
                        : records.stream().map(Provable::id).collect(Collectors.toSet()));
    }

    private ProofTask.Without excludedIn(String folder) {
        Span all = new Span("", 0, folder, folder + LAST);
        List<Page> pages = without.pages().stream()
                .filter(page -> page.span().mayOverlap(all))
                .toList();
        return new ProofTask.Without(
                without.folders().stream()
                        .filter(each -> each.startsWith(folder))
                        .toList(),
                pages,
                without.twins());
    }

    /** A job that has this archive knows all columns of its paths. Null if the record's own terms cannot read them. */
    private @Nullable Job layoutOf(Home home, Obligation obligation, Provable record) {
        return Stream.of(jobs.get(obligation.job()), session.state())
                .filter(Objects::nonNull)
                .map(JobState::job)
                .filter(job -> job.archivePath().equals(home.path())
                        && job.archiveSettings().equals(home.settings()))
                .findFirst()
                .orElseGet(() -> {
                    try {
                        Placing placing = record.terms().placing();
                        return placing == null
                                ? null
                                : Readings.jobOf(record.terms(), placing, home.path(), home.settings());
                    } catch (BadInputException e) {
                        return null;
                    }
                });
    }

    /**
     * A remainder or an earlier verdict names the archive in which it was made. That may be a copy that the job has left, or the
     * same folder before its files were rewritten with other names or units.
     */
    private List<Provable> atPresentHomes(Obligation obligation) {
        Home present = obligation.home();
        List<Provable> records = new ArrayList<>();
        for (Provable record : lineage(obligation)) {
            if (record.home().folder().equals(present.folder())) {
                records.add(record);
            }
            if (record instanceof Heir heir
                    && !(heir.home().folder().equals(present.folder())
                            && heir.home().settings().equals(present.settings()))) {
                records.add(heir.with(present.withNode(null)));
            }
        }
        return records;
    }

    private List<Provable> lineage(Obligation obligation) {
        return Objects.requireNonNullElseGet(
                shortened.get(obligation.id()), () -> custodyOf(obligation).lineage(obligation));
    }

    private Custody custodyOf(Obligation obligation) {
        return custodies.stream()
                .filter(custody -> custody.find(obligation.id()) != null)
                .findFirst()
                .orElse(Custody.NONE);
    }
}
