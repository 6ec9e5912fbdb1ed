package shardproof.control.custody.release;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Locations;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.rules.ClearedFileRule;
import shardproof.rules.Decision;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.store.Stores;
import shardproof.task.Chunk;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.Task;

/**
 * Searches a local archive for covered files, which stay the same when a folder above them is renamed. Moving one into its
 * obligation's own archive is a repair, so only other archives are searched.
 *
 * <p>Without their manifest, any file that has not changed since their verdict may be one of them. So no such file counts
 * below the folder that their obligation has recorded, and owed rows count in a new folder only if each such file is shown to come from their home.
 */
record RenamedSources(Session session, ListingSnapshot listing) {
    CompletableFuture<List<Refusal>> objections(List<Obligation> covering) {
        List<ClearedFileRule> rules = ClearedFileRule.of(session.job, covering).stream()
                .filter(rule -> !rule.pages().isEmpty())
                .toList();
        return rules.isEmpty() || Stores.isRemote(archive())
                ? completedFuture(List.of())
                : TaskFailures.ifLost(search(rules), () -> searchEach(rules));
    }

    private CompletableFuture<List<Refusal>> search(List<ClearedFileRule> rules) {
        var task =
                new CustodyTask.Recognize(pagesOf(rules), List.of(), files(), CustodyTask.Recognize.By.LOCAL_VERSION);
        return session.run(task.ofCovered()).thenApply(found -> ArchiveFolder.releasedRefusals(found.paths()));
    }

    private CompletableFuture<List<Refusal>> searchEach(List<ClearedFileRule> rules) {
        List<ClearedFileRule> lost = new ArrayList<>();
        return Futures.each(
                        rules,
                        rule -> TaskFailures.ifLost(search(List.of(rule)), () -> {
                            lost.add(rule);
                            return completedFuture(List.<Refusal>of());
                        }))
                .thenApply(found -> found.stream().flatMap(List::stream).toList())
                .thenCompose(found -> found.isEmpty() && !lost.isEmpty()
                        ? withoutManifests(rules.stream().filter(lost::contains).toList())
                        : completedFuture(found));
    }

    private CompletableFuture<List<Refusal>> withoutManifests(List<ClearedFileRule> lost) {
        List<Span> spans = pagesOf(lost).stream().map(Page::span).distinct().toList();
        return inSourceFolders(lost)
                .thenCompose(found -> found.paths().isEmpty()
                        ? session.run(new CustodyTask.Renamed(spans, verifiedAt(lost), files()))
                        : completedFuture(found))
                .thenCompose(found -> found.paths().isEmpty()
                        ? unexplained(lost)
                        : completedFuture(ArchiveFolder.releasedRefusals(found.paths())));
    }

    private CompletableFuture<CustodyResult.Recognized> inSourceFolders(List<ClearedFileRule> lost) {
        List<String> ids = lost.stream()
                .flatMap(rule -> rule.covering().stream())
                .flatMap(owed -> Stream.ofNullable(owed.sourceFolderId()))
                .distinct()
                .toList();
        return ids.isEmpty()
                ? completedFuture(new CustodyResult.Recognized(List.of(), false))
                : session.run(new CustodyTask.InFolders(ids, verifiedAt(lost), files()));
    }

    private CompletableFuture<List<Refusal>> unexplained(List<ClearedFileRule> lost) {
        Set<Span> inPlace = listing.chunks().entries().stream()
                .filter(entry -> entry.getKey() != FileRole.ARCHIVE)
                .map(entry -> entry.getValue().chunk().span())
                .collect(Collectors.toSet());
        Set<Obligation> own = Set.copyOf(session.state().custody().obligations());
        List<ClearedFileRule> doubted = lost.stream()
                .filter(rule -> rule.couldBeRead() || !Collections.disjoint(rule.covering(), own))
                .filter(rule -> !rule.pages().stream().map(Page::span).allMatch(inPlace::contains))
                .toList();
        List<Obligation> owed = session.state().custody().open().stream()
                .filter(each -> !each.isBlank())
                .toList();
        List<String> homes =
                owed.stream().map(each -> each.home().folder()).distinct().toList();
        if (doubted.isEmpty() || homes.isEmpty() || homes.stream().anyMatch(archive()::startsWith)) {
            return completedFuture(List.of());
        }
        List<String> nodes =
                owed.stream().flatMap(RenamedSources::nodesAtHome).distinct().toList();
        return session.run(new CustodyTask.Unexplained(verifiedAt(doubted), nodes, lastListedAt(homes), files()))
                .thenApply(found -> found.paths().stream()
                        .limit(1)
                        .map(path -> doubt(path, homes.getFirst()))
                        .toList());
    }

    private static Stream<String> nodesAtHome(Obligation owed) {
        Decision.Basis basis = owed.basis();
        boolean comparedThere = Home.of(owed.terms(), null).hasFolderOf(owed.home());
        return Stream.concat(
                Stream.ofNullable(owed.home().node()),
                Stream.ofNullable(basis != null && comparedThere ? basis.archiveNode() : null));
    }

    /** The ledger's chunks outlast a wipe of the work store. */
    private List<Span> lastListedAt(List<String> homes) {
        String kept = session.state().keptAmong(session.ledger.states()).job().name();
        return session.ledger.chunks(kept).stream()
                .filter(chunk -> chunk.owner() == FileRole.ARCHIVE)
                .map(Chunk::span)
                .filter(span -> homes.stream().anyMatch(span.first()::startsWith))
                .toList();
    }

    private static Refusal doubt(String path, String home) {
        return Refusal.at(
                Code.RELEASED_FILE_IN_ARCHIVE,
                path,
                "may be among the source files that can be deleted, since their manifest is lost and nothing shows that it"
                        + " comes from " + home + ". Copy manifest/ from a bundle that has it into the work store's"
                        + " evidence/, move the archive back, or use a new copy of it");
    }

    private Instant verifiedAt(List<ClearedFileRule> rules) {
        Instant now = session.environment.clock().instant();
        return rules.stream()
                .map(rule -> rule.madeBefore(now))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static List<Page> pagesOf(List<ClearedFileRule> rules) {
        return rules.stream().flatMap(rule -> rule.pages().stream()).toList();
    }

    private List<Task.Files> files() {
        return List.copyOf(listing.chunks().get(FileRole.ARCHIVE));
    }

    private String archive() {
        return Locations.topFolder(session.job.archivePath());
    }
}
