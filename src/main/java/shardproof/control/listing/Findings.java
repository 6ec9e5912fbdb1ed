package shardproof.control.listing;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Appender;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Catalog;
import shardproof.control.tasks.ScanCache;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Locations;
import shardproof.ledger.Command;
import shardproof.ledger.Entry;
import shardproof.ledger.JobState;
import shardproof.ledger.ListingCommand;
import shardproof.ledger.TaskCommand;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.Overlap;
import shardproof.task.Chunk;
import shardproof.task.ManifestResult;
import shardproof.task.ScanResult;

/**
 * Commits a doubt as soon as a worker meets an archive file that it cannot read, or that has other bytes than before.
 * The run that met the file may take hours more, or be cancelled, and no deletion may pass meanwhile, in any job whose
 * archive has that file. A job first forgets its earlier scans of the file, so that only a new read can end its doubt.
 *
 * <p>A finding belongs to the file, so it is committed even if its session has ended. It reaches other jobs by its
 * path here, and under any other path through {@link OtherJobs}.
 */
public final class Findings {
    /** No path in a folder comes after the folder's name with this added. */
    private static final String LAST = Character.toString(Character.MAX_CODE_POINT);

    private final Session session;
    private final Appender appender;
    private final boolean temporary;
    private final Map<Span, Finding> waiting = new LinkedHashMap<>();
    private CompletableFuture<Void> waitingCommitted = new CompletableFuture<>();
    private boolean committing;

    /**
     * @param own the finding that puts this job's archive in doubt
     * @param shared the one that concerns every job
     * @param anyScan whether even a scan that the job would use as it is now may have the bad file's earlier bytes
     */
    private record Finding(@Nullable Refusal own, @Nullable Refusal shared, boolean anyScan) {
        Finding then(Finding later) {
            return new Finding(
                    later.own != null ? later.own : own,
                    later.shared != null ? later.shared : shared,
                    anyScan || later.anyScan);
        }
    }

    public Findings(Session session) {
        this.session = session;
        appender = new Appender(session.environment, session.log);
        JobState state = session.ledger.find(session.job.name());
        temporary = state != null && state.temporary();
    }

    /** Ends the doubt that {@code before} had, once the whole archive has been read since and the voids are recorded. */
    public static CompletableFuture<Void> resolve(Session session, JobState before) {
        return before.doubt() == null
                ? Futures.done()
                : session.commit(new ListingCommand.Resolve(session.job.name(), before.doubts()));
    }

    /** For an archive file that has failed outside a scan. It completes once the doubts are committed. */
    public static CompletableFuture<Void> reportPath(Session session, String path, Refusal finding) {
        return new Findings(session)
                .commit(Map.of(Chunk.ofFile(FileRole.ARCHIVE, path).span(), new Finding(finding, finding, true)));
    }

    /** A scan whose page is lost cannot be compared, and so is forgotten too. */
    static CompletableFuture<Void> reportContradiction(
            Session session, String reader, JobState other, ManifestResult.Contradicted found) {
        Findings findings = new Findings(session);
        List<Span> spans = Stream.concat(found.pages().stream(), found.lost().stream())
                .map(Page::span)
                .toList();
        CompletableFuture<Void> forgotten = findings.forgetAll(other, spans);
        if (found.path() == null) {
            return forgotten;
        }
        String cause = "%s: the job %s has read other content under the same version, or could not read its folder"
                .formatted(found.path(), reader);
        return CompletableFuture.allOf(forgotten, findings.doubt(other, new Refusal(Code.FILE_UNSTABLE, cause)));
    }

    public void report(Chunk chunk, Refusal finding) {
        var _ = report(chunk, finding, false);
    }

    /** Completes once the doubts are committed. A scan that was kept before the finding came cannot answer it. */
    public CompletableFuture<Void> report(Request.Finding told) {
        boolean anyScan = !told.chunk().cameFromListing()
                || !told.revision().equals(session.revision)
                || session.scans.scanned(told.chunk()) != null;
        session.scans.noteFault(told.chunk());
        return report(told.chunk(), told.finding(), anyScan);
    }

    private CompletableFuture<Void> report(Chunk chunk, Refusal finding, boolean anyScan) {
        // Files of a live archive come and go, and every check reads those that it lists.
        boolean own = chunk.owner() == FileRole.ARCHIVE && !(session.job.live() && finding.code() == Code.FILE_CHANGED);
        boolean shared = ScanCache.concernsEveryJob(finding);
        if (!own && !shared) {
            return Futures.done();
        }
        waiting.merge(chunk.span(), new Finding(own ? finding : null, shared ? finding : null, anyScan), Finding::then);
        CompletableFuture<Void> committed = waitingCommitted;
        commitWaiting();
        return committed;
    }

    /** Findings that come during a commit share the next, since an outage fails thousands of scans. */
    private void commitWaiting() {
        if (committing || waiting.isEmpty()) {
            return;
        }
        Map<Span, Finding> findings = new LinkedHashMap<>(waiting);
        waiting.clear();
        committing = true;
        CompletableFuture<Void> committed = waitingCommitted;
        waitingCommitted = new CompletableFuture<>();
        var _ = commit(findings).whenComplete((done, failure) -> {
            committing = false;
            if (failure == null) {
                committed.complete(null);
            } else {
                committed.completeExceptionally(failure);
            }
            commitWaiting();
        });
    }

    private CompletableFuture<Void> commit(Map<Span, Finding> findings) {
        return Futures.each(
                        session.ledger.states(),
                        job -> job.job().name().equals(session.job.name())
                                ? commitOwn(job, findings)
                                : passOn(job, findings))
                .thenRun(() -> {});
    }

    /** A scan under another reading would become current again if an edit of the job were undone. */
    private CompletableFuture<Void> commitOwn(JobState job, Map<Span, Finding> findings) {
        Map<Span, Finding> own = Maps.filterValues(findings, finding -> finding.own() != null);
        if (own.isEmpty()) {
            return Futures.done();
        }
        List<Span> spans = List.copyOf(own.keySet());
        boolean anyScan = own.values().stream().anyMatch(Finding::anyScan);
        // A scan from before the chunks were cut anew has the file's former bytes.
        boolean otherBytes = own.values().stream()
                .anyMatch(finding -> Objects.requireNonNull(finding.own()).code() == Code.FILE_UNSTABLE);
        BiPredicate<String, ScanResult.Scanned> outdated = (id, scan) -> !session.scans.isCurrent(id, scan)
                || (otherBytes && !own.containsKey(scan.chunk().span()));
        return CompletableFuture.allOf(
                anyScan ? forgetAll(job, spans) : forget(job, keptScans(job, spans, outdated)),
                doubt(
                        job,
                        Objects.requireNonNull(
                                List.copyOf(own.values()).getLast().own())));
    }

    private CompletableFuture<Void> passOn(JobState other, Map<Span, Finding> findings) {
        // Two jobs may know one store by two names, but the audit of a copy is meant to read other files under the same
        // paths.
        var read =
                new StoreRule.Side(Locations.topFolder(session.job.archivePath()), session.places.of(FileRole.ARCHIVE));
        if (temporary && !Overlap.of(read, other.archive().side()).mayShareFiles()) {
            return Futures.done();
        }
        String top = Locations.topFolder(other.job().archivePath());
        Map<Span, Finding> shared =
                Maps.filterEntries(findings, each -> each.getValue().shared() != null && mayReach(each.getKey(), top));
        return shared.isEmpty()
                ? Futures.done()
                : CompletableFuture.allOf(
                        forgetAll(other, List.copyOf(shared.keySet())),
                        doubt(
                                other,
                                Objects.requireNonNull(
                                        shared.values().iterator().next().shared())));
    }

    /** Whether a span could hold a file of the folder, in either order of listing. */
    private static boolean mayReach(Span span, String folder) {
        String common = Strings.commonPrefix(span.first(), span.last());
        return (common.startsWith(folder) || folder.startsWith(common))
                && span.mayOverlap(new Span("", 0, folder, folder + LAST));
    }

    /** Also the scans that the ledger lacks so far, and those that begin before it has forgotten what they inherit from. */
    private CompletableFuture<Void> forgetAll(JobState job, List<Span> spans) {
        Supplier<List<String>> overtake = () -> session.ofJob
                .apply(job.job().name())
                .map(other -> other.scans.overtake(spans))
                .orElse(List.of());
        return forget(
                        job,
                        Stream.concat(overtake.get().stream(), keptScans(job, spans, (_, _) -> true).stream())
                                .toList())
                .thenCompose(forgotten -> forget(job, overtake.get()));
    }

    private List<String> keptScans(
            JobState job, Collection<Span> spans, BiPredicate<String, ScanResult.Scanned> which) {
        return Catalog.of(session.ledger, job).overlapping(spans).entries().stream()
                .filter(each -> which.test(each.id(), each.scan()))
                .map(Catalog.Entry::id)
                .toList();
    }

    private CompletableFuture<Void> forget(JobState job, List<String> scans) {
        return scans.isEmpty()
                ? Futures.done()
                : append(job, new TaskCommand.Forget(job.job().name(), scans, List.of()));
    }

    private CompletableFuture<Void> doubt(JobState job, Refusal finding) {
        return append(
                job,
                new ListingCommand.Doubt(
                        job.job().name(), TaskFailures.shortened(finding).reason()));
    }

    private CompletableFuture<Void> append(JobState job, Command.OfJob command) {
        return appender.append(Entry.of(command).about(job.context().id())).thenRun(() -> {});
    }
}
