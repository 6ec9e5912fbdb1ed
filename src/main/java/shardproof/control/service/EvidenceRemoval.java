package shardproof.control.service;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;
import shardproof.common.Json;
import shardproof.common.Parallel;
import shardproof.common.Sha256;
import shardproof.control.runtime.Appender;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.ledger.Command;
import shardproof.ledger.Entry;
import shardproof.ledger.EvidenceCommand;
import shardproof.ledger.EvidenceLists;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.manifest.Node;
import shardproof.store.Stores;
import shardproof.workstore.EvidenceStore;

/**
 * Deletes the parts of manifests that one job named when this was made, and that nothing in the ledger leads to any more.
 * Evidence that the ledger has never named stays, since it may be that of a release which the ledger has lost. In any
 * doubt nothing is deleted, which costs only room.
 *
 * <p>A job can also name a lost release's pages, if it has the same files. So after a restore or a recovery, all the
 * evidence that is there is listed once, and stays for good. See {@link EvidenceLists}.
 *
 * <p>Equal files give equal pages, so a run may write a page again while it is being deleted, even under a later leader.
 * Each batch is therefore first set aside, where reads still find it. Its copies go only once the ledger is shown to be
 * unchanged <i>after</i> the deletion, so that any later run writes the page anew. Otherwise they stay for good.
 */
public final class EvidenceRemoval {
    /** The ledger is confirmed once for so many objects. */
    private static final int BATCH = 512;

    private static final int AT_ONCE = 32;
    private static final int NODES_PER_THREAD = 64;
    private static final int LARGE_BYTES = 1 << 20;

    /** More than a run adds, so that the lists that wait become fewer, and few enough for the heap. */
    private static final int MOST_LISTS = 8;

    private final Environment environment;
    private final Ledger ledger;
    private final Log log;
    private final EvidenceStore evidence;
    private final JobState own;
    private final EvidenceNames before;

    /** What must stay as it is during a removal. */
    private record Moment(List<JobState> jobs, long doubts) {}

    public EvidenceRemoval(Environment environment, Ledger ledger, Log log, JobState own) {
        this.environment = environment;
        this.ledger = ledger;
        this.log = log;
        this.own = own;
        evidence = environment.evidence();
        before = EvidenceNames.of(ledger, own);
    }

    /** Records what the job has ceased to name, and removes all that waits, if it can. */
    public CompletableFuture<Void> run() {
        return note().thenCompose(noted -> removeNoted());
    }

    /** Records what the job has ceased to name. Like the other steps, it completes on the loop and never fails. */
    public CompletableFuture<Void> note() {
        EvidenceNames dropped = before.isEmpty()
                ? before
                : before.without(EvidenceNames.of(ledger, ledger.find(own.job().name())));
        CompletableFuture<Void> inherited = lacksInherited(ledger.evidenceLists()) ? noteInherited() : Futures.done();
        String id = dropped.isEmpty() ? null : environment.randomId();
        return orLeave(
                id == null
                        ? inherited
                        : inherited
                                .thenCompose(_ ->
                                        environment.onLoop(offLoop(() -> evidence.putList(Json.bytes(dropped), id))))
                                .thenCompose(list -> append(new EvidenceCommand.NoteUnused(list))));
    }

    /** The job's own runs must have no task left. What cannot go now waits for the end of a later run. */
    public CompletableFuture<Void> removeNoted() {
        EvidenceLists lists = ledger.evidenceLists();
        List<JobState> jobs = lists.unused().isEmpty() ? List.of() : ledger.states();
        if (lists.unused().isEmpty() || lacksInherited(lists) || jobs.stream().anyMatch(this::mayWrite)) {
            return Futures.done();
        }
        var moment = new Moment(jobs, lists.doubts());

        List<String> chosen = lists.unused().stream().limit(MOST_LISTS).toList();
        String removal = environment.randomId();
        return orLeave(environment
                .onLoop(offLoop(() -> inherited(lists)))
                .thenCompose(inherited -> inherited.isEmpty()
                        ? noteInherited()
                        : offLoop(() -> unreachable(read(chosen), jobs, inherited.get()))
                                .thenCompose(batches -> requireUnchanged(moment).thenApply(_ -> batches))
                                .thenCompose(
                                        batches -> Futures.inTurn(batches, batch -> delete(batch, removal, moment)))
                                .thenComposeAsync(
                                        _ -> append(new EvidenceCommand.UnusedRemoved(chosen)), environment.loop())
                                .thenCompose(_ -> offLoop(() -> inParallel(chosen, evidence::deleteList)))
                                .thenRun(() -> {})));
    }

    private CompletableFuture<Void> orLeave(CompletableFuture<Void> step) {
        if (step.state() == Future.State.SUCCESS) {
            return step;
        }
        return environment.onLoop(step.exceptionally(failure -> {
            LoggerFactory.getLogger(EvidenceRemoval.class)
                    .info(
                            "Some unused evidence stays: {}",
                            Futures.cause(failure).getMessage());
            return null;
        }));
    }

    private boolean lacksInherited(EvidenceLists lists) {
        return lists.inherited() == null
                && (lists.doubts() > 0
                        || own.restored()
                        || ledger.states().stream().anyMatch(JobState::restored));
    }

    /** Nothing that was there at the last restore is ever removed, so a list that is made at any later time has it all. */
    private CompletableFuture<Void> noteInherited() {
        long doubts = ledger.evidenceLists().doubts();
        String id = environment.randomId();
        return environment
                .onLoop(offLoop(() -> {
                    StringBuilder names = new StringBuilder();
                    evidence.forEachName(name -> names.append(name).append('\n'));
                    return evidence.putList(names.toString().getBytes(US_ASCII), id);
                }))
                .thenCompose(list -> append(new EvidenceCommand.NoteInherited(list, doubts)));
    }

    /** A name on each line. Empty if the list is lost. */
    private Optional<String> inherited(EvidenceLists lists) throws IOException {
        return lists.inherited() == null
                ? Optional.of("")
                : evidence.findList(lists.inherited()).map(content -> new String(content, US_ASCII));
    }

    private EvidenceNames read(List<String> lists) throws IOException {
        EvidenceNames all = EvidenceNames.empty();
        for (String list : lists) {
            evidence.findList(list).ifPresent(content -> all.addAll(Json.parse(content, EvidenceNames.class)));
        }
        return all;
    }

    private CompletableFuture<Void> append(Command command) {
        return new Appender(environment, log).append(Entry.of(command)).thenRun(() -> {});
    }

    /** A run names its pages only some time after it has written them. */
    private boolean mayWrite(JobState job) {
        boolean same =
                job.context().id().equals(own.context().id()) && job.revision().equals(own.revision());
        return !(same ? own.runs().keySet() : Set.<Long>of())
                .containsAll(job.runs().keySet());
    }

    /** In batches. A node of many megabytes is a batch of its own. */
    private List<List<String>> unreachable(EvidenceNames dropped, List<JobState> jobs, String inherited)
            throws IOException {
        if (evidence.servesSeveralClusters()) {
            return List.of();
        }
        Set<String> unused = new LinkedHashSet<>();
        Set<String> large = new ConcurrentSkipListSet<>();
        Parallel.Step<String, Optional<byte[]>> reader = name -> {
            Optional<byte[]> content = evidence.find(name);
            content.filter(bytes -> bytes.length > LARGE_BYTES).ifPresent(_ -> large.add(name));
            return content;
        };
        walk(dropped, reader, unused::add, () -> false);
        inherited.lines().forEach(unused::remove);
        // All jobs' names would not fit the heap together. The job's own come first, since they seldom leave a
        // candidate.
        for (JobState job : Ordering.from(Comparator.comparing(
                        (JobState each) -> !each.job().name().equals(own.job().name())))
                .sortedCopy(jobs)) {
            if (!unused.isEmpty()) {
                spare(EvidenceNames.of(ledger, job), unused, dropped.tallies());
            }
        }
        spare(EvidenceNames.of(ledger.custodies().getLast()), unused, dropped.tallies());
        List<List<String>> batches = new ArrayList<>();
        for (String node : large) {
            if (unused.remove(node)) {
                batches.add(List.of(node));
            }
        }
        batches.addAll(Lists.partition(List.copyOf(unused), BATCH));
        return batches;
    }

    /** A named node that is lost ends the removal, since it may have the same pages. None is read for a tally's sake. */
    private void spare(EvidenceNames named, Set<String> unused, Set<String> tallies) throws IOException {
        walk(named, name -> Optional.of(evidence.get(name)), unused::remove, () -> tallies.containsAll(unused));
    }

    /** Visits the names and all that they lead to, until {@code done}.  */
    private void walk(
            EvidenceNames names,
            Parallel.Step<String, Optional<byte[]>> reader,
            Consumer<String> visitor,
            BooleanSupplier done)
            throws IOException {
        Iterables.concat(names.roots(), names.archiveNodes(), names.pages(), names.tallies())
                .forEach(visitor);
        Set<String> archiveNodes = new LinkedHashSet<>(names.archiveNodes());
        Consumer<byte[]> visitNode = content -> {
            Node node = Node.parse(content);
            node.pages().forEach(page -> visitor.accept(page.sha256()));
            Optional.ofNullable(node.facts().get(Node.MAP))
                    .filter(Sha256::isHex)
                    .ifPresent(visitor);
            Optional.ofNullable(node.facts().get(Node.ARCHIVE))
                    .filter(archiveNodes::add)
                    .ifPresent(visitor);
        };
        // A sealed root counts as both.
        Set<String> read = new HashSet<>(names.roots());
        for (List<String> roots : sampleAndRest(List.copyOf(names.roots()))) {
            readEach(roots, AT_ONCE, reader, visitNode, done);
            // An archive's nodes are large unless it is live, and only then are they many.
            List<String> nodes = archiveNodes.stream().filter(read::add).toList();
            readEach(nodes, Math.clamp(nodes.size() / NODES_PER_THREAD, 1, AT_ONCE / 4), reader, visitNode, done);
        }
    }

    /** All roots of one run lead to one node of a frozen archive, so a few that are evenly spread often end a search. */
    private static List<List<String>> sampleAndRest(List<String> roots) {
        int stride = Math.max(1, roots.size() / AT_ONCE);
        List<String> sample = new ArrayList<>();
        List<String> rest = new ArrayList<>();
        for (int number = 0; number < roots.size(); number++) {
            (number % stride == 0 ? sample : rest).add(roots.get(number));
        }
        return List.of(sample, rest);
    }

    private void readEach(
            Iterable<String> nodes,
            int atOnce,
            Parallel.Step<String, Optional<byte[]>> reader,
            Consumer<byte[]> visitor,
            BooleanSupplier done)
            throws IOException {
        for (List<String> some : Iterables.partition(nodes, atOnce)) {
            if (!done.getAsBoolean()) {
                inParallel(some, reader).forEach(content -> content.ifPresent(visitor));
            }
        }
    }

    private CompletableFuture<Void> delete(List<String> batch, String removal, Moment moment) {
        return offLoop(() -> inParallel(batch, name -> evidence.setAside(name, removal)))
                .thenCompose(_ -> requireUnchanged(moment))
                .thenCompose(_ -> offLoop(() -> inParallel(batch, name -> evidence.dropCopy(name, removal))))
                .thenRun(() -> {});
    }

    private CompletableFuture<Void> requireUnchanged(Moment moment) {
        return log.confirm()
                .thenRunAsync(
                        () -> {
                            if (!new Moment(
                                            ledger.states(),
                                            ledger.evidenceLists().doubts())
                                    .equals(moment)) {
                                throw new CancellationException("a job has changed meanwhile");
                            }
                        },
                        environment.readers());
    }

    /** On a local disk, many writes at once share their syncs. */
    private <T, R> List<R> inParallel(List<T> items, Parallel.Step<T, R> step) throws IOException {
        return Parallel.map(
                items,
                Stores.isRemote(environment.workFolder()) || items.size() > AT_ONCE ? environment.storeThreads() : 1,
                step);
    }

    private <T> CompletableFuture<T> offLoop(Session.Access<T> access) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return access.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e.getMessage(), e);
                    }
                },
                environment.readers());
    }
}
