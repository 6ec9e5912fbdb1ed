package shardproof.control.service;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;
import shardproof.common.Parallel;
import shardproof.control.session.Environment;
import shardproof.control.session.Futures;
import shardproof.control.session.Session;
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
 * <p>Equal files give equal pages, so a run may write a page again while it is being deleted, even under a later leader.
 * Each batch is therefore first set aside, where reads still find it. Its copies go only once the ledger is shown to be
 * unchanged <i>after</i> the deletion, so that any later run writes the page anew. Otherwise they stay for good.
 */
public final class EvidenceRemoval {
    private static final int BATCH = 32;

    private final Environment environment;
    private final Ledger ledger;
    private final Log log;
    private final EvidenceStore evidence;
    private final JobState own;
    private final EvidenceNames before;

    public EvidenceRemoval(Environment environment, Ledger ledger, Log log, JobState own) {
        this.environment = environment;
        this.ledger = ledger;
        this.log = log;
        this.own = own;
        evidence = new EvidenceStore(environment.store(), environment.workFolder());
        before = EvidenceNames.of(ledger, List.of(own));
    }

    /** The job's own runs must have no task left. Completes on the loop, and never fails. */
    public CompletableFuture<Void> run() {
        List<JobState> jobs = ledger.states();
        if (before.isEmpty() || own.restored() || jobs.stream().anyMatch(job -> job.restored() || mayWrite(job))) {
            return Futures.done();
        }
        EvidenceNames named = EvidenceNames.of(ledger, jobs);
        EvidenceNames dropped = before.without(named);
        if (dropped.isEmpty()) {
            return Futures.done();
        }
        String removal = environment.randomId();
        return environment.onLoop(offLoop(() -> unreachable(dropped, named))
                .thenCompose(batches -> requireUnchanged(jobs).thenApply(_ -> batches))
                .thenCompose(batches -> Futures.inTurn(batches, batch -> delete(batch, removal, jobs)))
                .exceptionally(failure -> {
                    LoggerFactory.getLogger(EvidenceRemoval.class)
                            .info(
                                    "Some unused evidence stays: {}",
                                    Futures.cause(failure).getMessage());
                    return null;
                }));
    }

    /** A run names its pages only some time after it has written them. */
    private boolean mayWrite(JobState job) {
        boolean same =
                job.context().id().equals(own.context().id()) && job.revision().equals(own.revision());
        return !(same ? own.runs().keySet() : Set.<Long>of())
                .containsAll(job.runs().keySet());
    }

    /** In batches. An archive's node can have many megabytes, and so is a batch of its own. */
    private List<List<String>> unreachable(EvidenceNames dropped, EvidenceNames named) throws IOException {
        if (evidence.servesSeveralClusters()) {
            return List.of();
        }
        Set<String> unused = new LinkedHashSet<>();
        Set<String> archiveNodes = walk(dropped, evidence::find, unused::add, () -> false);
        // A named node that is lost ends the removal, since it may have the same pages.
        walk(named, name -> Optional.of(evidence.get(name)), unused::remove, unused::isEmpty);
        List<List<String>> batches = new ArrayList<>();
        for (String node : archiveNodes) {
            if (unused.remove(node)) {
                batches.add(List.of(node));
            }
        }
        batches.addAll(Lists.partition(List.copyOf(unused), BATCH));
        return batches;
    }

    /** Visits the names and all that they lead to, until {@code done}. Returns the archives' nodes that it has met. */
    private Set<String> walk(
            EvidenceNames names,
            Parallel.Step<String, Optional<byte[]>> reader,
            Consumer<String> visitor,
            BooleanSupplier done)
            throws IOException {
        Iterables.concat(names.roots(), names.archiveNodes(), names.pages()).forEach(visitor);
        Set<String> archiveNodes = new LinkedHashSet<>(names.archiveNodes());
        Consumer<byte[]> visitNode = content -> {
            Node node = Node.parse(content);
            node.pages().forEach(page -> visitor.accept(page.sha256()));
            Optional.ofNullable(node.facts().get(Node.ARCHIVE))
                    .filter(archiveNodes::add)
                    .ifPresent(visitor);
        };
        for (List<String> roots : Iterables.partition(names.roots(), BATCH)) {
            if (!done.getAsBoolean()) {
                inParallel(roots, reader).forEach(content -> content.ifPresent(visitNode));
            }
        }
        for (String node : List.copyOf(archiveNodes)) {
            if (!done.getAsBoolean()) {
                reader.apply(node).ifPresent(visitNode);
            }
        }
        return archiveNodes;
    }

    private CompletableFuture<Void> delete(List<String> batch, String removal, List<JobState> jobs) {
        return offLoop(() -> inParallel(batch, name -> evidence.setAside(name, removal)))
                .thenCompose(_ -> requireUnchanged(jobs))
                .thenCompose(_ -> offLoop(() -> inParallel(batch, name -> evidence.dropCopy(name, removal))))
                .thenRun(() -> {});
    }

    private CompletableFuture<Void> requireUnchanged(List<JobState> jobs) {
        return log.confirm()
                .thenRunAsync(
                        () -> {
                            if (!ledger.states().equals(jobs)) {
                                throw new CancellationException("a job has changed meanwhile");
                            }
                        },
                        environment.readers());
    }

    private <T, R> List<R> inParallel(List<T> items, Parallel.Step<T, R> step) throws IOException {
        return Parallel.map(items, Stores.isRemote(environment.workFolder()) ? BATCH : 1, step);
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
