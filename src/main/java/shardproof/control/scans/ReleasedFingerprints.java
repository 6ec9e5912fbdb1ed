package shardproof.control.scans;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.tasks.Session;
import shardproof.ledger.FingerprintPart;
import shardproof.ledger.JobState;
import shardproof.ledger.TaskCommand;
import shardproof.manifest.FileEntry;
import shardproof.manifest.FileFingerprints;
import shardproof.manifest.FileSeals;
import shardproof.manifest.Page;
import shardproof.rules.Decision;
import shardproof.rules.ReleaseRule;
import shardproof.task.Chunk;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.workstore.EvidenceStore;

/** Puts the {@link FileFingerprints} of a shard's source into the ledger, and has workers hold listed files against it. */
public record ReleasedFingerprints(Session session, int shard, Decision.Source source) {
    /** A part is one task and one entry, of 550 KB at most. */
    private static final int PAGES_PER_PART = 16;

    /** The parts under way for all shards that are released together, though each may have one. */
    private static final int PARTS_AT_ONCE = 64;

    public boolean complete() {
        return parts().stream().allMatch(pages -> kept(pages) != null);
    }

    /** Commits the parts that the ledger lacks, which takes their pages of the manifest. So many {@code shards} do this at once. */
    CompletableFuture<Void> fingerprintFiles(int shards) {
        List<List<Page>> missing =
                parts().stream().filter(pages -> kept(pages) == null).toList();
        int atOnce = Math.max(1, PARTS_AT_ONCE / shards);
        return Futures.inTurn(
                Lists.partition(missing, atOnce),
                some -> Futures.each(some, this::fingerprintFiles).thenRun(() -> {}));
    }

    /** The fingerprints must be {@link #complete}. Workers read them from the work store, which gets them on demand. */
    CompletableFuture<CustodyResult.Matched> match(List<Task.Files> files) {
        List<FingerprintPart> kept = new ArrayList<>();
        List<CustodyTask.FingerprintsRef> roster = new ArrayList<>();
        for (List<Page> pages : parts()) {
            kept.add(Objects.requireNonNull(kept(pages)));
            roster.add(new CustodyTask.FingerprintsRef(
                    kept.getLast().sha256(), pages.stream().map(Page::span).toList()));
        }
        var task = new CustodyTask.Match(roster, files);
        return session.run(task).exceptionallyCompose(failure -> {
            List<String> lost =
                    TaskFailedException.of(failure) instanceof Result.Lost names ? names.names() : List.of();
            return kept.stream().map(FingerprintPart::sha256).anyMatch(Set.copyOf(lost)::contains)
                    ? session.offLoop(() -> store(session, kept)).thenCompose(stored -> session.run(task))
                    : CompletableFuture.failedFuture(failure);
        });
    }

    /**
     * The pages of the last scans of what is left of the source, if each file on them was released with the very same line of
     * the manifest. They stand in for released pages that are lost, and that a half-done deletion keeps from being made again.
     */
    public CompletableFuture<Optional<List<Page>>> remainingPages() {
        List<Chunk> chunks = session.ledger.chunks(session.job.name()).stream()
                .filter(chunk -> chunk.owner() == shard)
                .toList();
        List<Page> pages = chunks.stream()
                .flatMap(chunk -> Stream.ofNullable(session.scans.scanned(chunk)))
                .map(scan -> new Page(scan.page(), scan.chunk().span()))
                .sorted(Comparator.comparing(page -> page.span().first()))
                .toList();
        if (pages.isEmpty() || pages.size() < chunks.size() || !complete()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return session.offLoop(() -> {
            Set<Page> released = Set.copyOf(source.pages());
            for (Page page : pages) {
                if (!released.contains(page) && !isSealed(page)) {
                    return Optional.empty();
                }
            }
            return Optional.of(pages);
        });
    }

    private boolean isSealed(Page page) throws IOException {
        Optional<byte[]> content = session.environment.evidence().find(page.sha256());
        if (content.isEmpty()) {
            return false;
        }
        Set<HashCode> released = new HashSet<>();
        for (List<Page> pages : parts()) {
            FingerprintPart part =
                    pages.stream().anyMatch(each -> each.span().mayOverlap(page.span())) ? kept(pages) : null;
            if (part != null) {
                released.addAll(FileSeals.in(
                        part.content().bytes(),
                        pages.stream().mapToInt(each -> each.span().files()).sum()));
            }
        }
        FileSeals seals = new FileSeals(session.state().context().hashKeyBytes());
        return ReleaseRule.areReleased(FileEntry.parsePage(content.get()), entry -> released.contains(seals.of(entry)));
    }

    private CompletableFuture<Void> fingerprintFiles(List<Page> pages) {
        return session.run(new CustodyTask.FingerprintFiles(pages))
                .thenCompose(made -> session.commit(new TaskCommand.StoreFingerprints(
                        session.job.name(), id(pages), shard, source.files(), made.part())));
    }

    private static int store(Session session, List<FingerprintPart> parts) throws IOException {
        EvidenceStore evidence = session.environment.evidence();
        for (FingerprintPart part : parts) {
            evidence.put(part.content().bytes());
        }
        return parts.size();
    }

    private List<List<Page>> parts() {
        return Lists.partition(source.pages(), PAGES_PER_PART);
    }

    private @Nullable FingerprintPart kept(List<Page> pages) {
        JobState own = session.state();
        // A copy that audits another folder has none of its own.
        JobState kept = own.temporary() ? own.keptAmong(session.ledger.states()) : own;
        return session.ledger.fingerprintPart(kept.job().name(), id(pages));
    }

    private String id(List<Page> pages) {
        return Json.sha256(
                shard, source.files(), pages.stream().map(Page::sha256).toList());
    }
}
