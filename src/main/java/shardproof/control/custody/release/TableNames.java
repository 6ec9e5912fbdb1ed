package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.ManifestInspector;
import shardproof.control.tasks.Session;
import shardproof.job.ExportedTables;
import shardproof.job.Locations;
import shardproof.ledger.CustodyCommand;
import shardproof.manifest.Page;
import shardproof.rules.Decision;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.TableIdentity;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;

/** Finds the database tables of which a job's files are exports. One instance asks about each archive node once. */
public final class TableNames {
    private final Session session;
    private final Map<String, CompletableFuture<Set<String>>> ofArchives = new HashMap<>();
    private final Map<List<Page>, CompletableFuture<CustodyResult.Tables>> ofSources = new HashMap<>();

    public TableNames(Session session) {
        this.session = session;
    }

    /** Records the names for the job's obligations from earlier versions, as far as their manifests are still there. */
    public CompletableFuture<Void> catchUp() {
        Map<String, Set<String>> found = new TreeMap<>();
        List<Obligation> unnamed = session.state().custody().open().stream()
                .filter(owed -> owed.tables() == null && owed.basis() != null)
                .toList();
        return Futures.each(
                        unnamed,
                        owed -> TaskFailures.succeeds(ofBothSides(
                                        requireNonNull(owed.basis()),
                                        owed.terms().archivePath())
                                .thenAccept(names -> found.put(owed.id(), names))))
                .thenCompose(done -> found.isEmpty()
                        ? Futures.done()
                        : session.commit(new CustodyCommand.Prove(
                                session.job.name(), session.revision, Proofs.ofTables(found))));
    }

    /** The tables of which the source is one; none unless it is read directly, or readable status files name the folder of all its files. */
    public CompletableFuture<Set<String>> ifKnown(Decision.Source source) {
        return TaskFailures.ignore(
                ofSource(source).thenApply(found -> found.all() ? found.names() : Set.of()), Set.of());
    }

    /** An archive can be a copy of an export, so an obligation records the names of both sides. */
    CompletableFuture<Set<String>> ofBothSides(Decision.Basis basis, String archivePath) {
        return ofSource(basis.source())
                .thenCombine(
                        ofArchives.computeIfAbsent(basis.archiveNode(), _ -> ofArchive(basis, archivePath)),
                        (source, archive) -> ImmutableSortedSet.copyOf(Iterables.concat(
                                source.names(),
                                archive,
                                TableIdentity.namedBy(basis.source().export()))));
    }

    private CompletableFuture<CustodyResult.Tables> ofSource(Decision.Source source) {
        if (source.export().readsDatabase()) {
            return completedFuture(new CustodyResult.Tables(TableIdentity.namedBy(source.export()), true));
        }
        String path = source.export().path();
        boolean mayBeExported = source.pages().stream()
                .flatMap(page -> Stream.of(page.span().first(), page.span().last()))
                .anyMatch(ExportedTables::mayBeExported);
        return path == null || !mayBeExported
                ? completedFuture(new CustodyResult.Tables(Set.of(), false))
                : ofSources.computeIfAbsent(
                        source.pages(),
                        pages -> session.run(new CustodyTask.FindTables(Locations.topFolder(path), pages, null, 0, 1)));
    }

    /** A gate inspects the archive's manifest at the same time, so most need no read of their own. */
    private CompletableFuture<Set<String>> ofArchive(Decision.Basis basis, String path) {
        return session.inspections
                .ofArchive(basis)
                .thenCompose(found -> found.mayHoldExport() ? search(basis, path) : completedFuture(Set.of()));
    }

    private CompletableFuture<Set<String>> search(Decision.Basis basis, String path) {
        int parts = ManifestInspector.parts(basis.archivePages());
        return Futures.each(
                        IntStream.range(0, parts).boxed().toList(),
                        part -> session.run(new CustodyTask.FindTables(
                                Locations.topFolder(path), List.of(), basis.archiveNode(), part, parts)))
                .thenApply(found ->
                        found.stream().flatMap(each -> each.names().stream()).collect(Collectors.toSet()));
    }
}
