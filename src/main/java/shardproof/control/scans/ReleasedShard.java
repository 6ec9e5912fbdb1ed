package shardproof.control.scans;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.SourceDatabase;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.EditRule;
import shardproof.rules.Release;
import shardproof.rules.RemainingSource;
import shardproof.rules.ShardState;
import shardproof.rules.SnapshotLabel;
import shardproof.rules.custody.AdviceRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.store.StoredFile;
import shardproof.task.CustodyResult;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.task.Result;
import shardproof.task.ScanResult;
import shardproof.task.Task;

/**
 * The rules for a shard whose source may go.
 *
 * <ol>
 *   <li>Released files may disappear, and none may come or change: {@link #arrivals}.
 *   <li>While that holds, the released digest stands in for the source, unless the files that are left contradict it: {@link #standIn}.
 *   <li>Otherwise the source is read as it is: {@link #remainingSource}.
 * </ol>
 */
public final class ReleasedShard {
    private static final String TABLE_DIFFERS =
            "the table's rows are not those of whole released slices, or the work store has lost their bounds";

    private final Session session;
    private final ListingSnapshot listing;
    private final int shard;
    private final ShardState state;
    private final Decision.Basis basis;
    private final Decision.Source released;
    private final ReleasedFingerprints fingerprints;

    /** A released source, and how the job asks about another export than this one, if it does. */
    public record StandIn(Decision.Source source, @Nullable Refusal objection) {
        /**
         * With what a reading of the released files has found. Those may go at any time, so one that has just gone does not
         * displace the objection that the verdict is about another export than the job's.
         */
        public StandIn objecting(@Nullable Refusal found) {
            return found == null || (objection != null && found.code() == Code.FILE_CHANGED)
                    ? this
                    : new StandIn(source, found);
        }
    }

    /** What became of the released files, if some are gone or overwritten. */
    private record Losses(boolean filesGone, boolean overwritten, String words) {}

    private ReleasedShard(Session session, ListingSnapshot listing, int shard, Decision.Basis basis) {
        this.session = session;
        this.listing = listing;
        this.shard = shard;
        this.basis = basis;
        state = listing.state().shard(shard);
        released = basis.source();
        fingerprints = new ReleasedFingerprints(session, shard, released);
    }

    /** Null unless the shard has been released. */
    public static @Nullable ReleasedShard of(Session session, ListingSnapshot listing, int shard) {
        Release release = listing.state().shard(shard).release();
        return release == null ? null : new ReleasedShard(session, listing, shard, release.basis());
    }

    /** Commits what must be in the ledger before {@code source} is released, as one of so many {@code shards}. */
    public static CompletableFuture<Void> prepare(Session session, int shard, Decision.Source source, int shards) {
        // A source that is released already needs nothing more: its fingerprints may have gone with its files.
        return session.state().shard(shard).hasReleased(source)
                ? Futures.done()
                : new ReleasedFingerprints(session, shard, source).fingerprintFiles(shards);
    }

    /** Gives fingerprints to a release that was imported, or stored without them, if its manifest still allows that. */
    public CompletableFuture<Void> catchUp() {
        return !listing.sourcesListed() || Long.valueOf(0).equals(state.dataFiles())
                ? Futures.done()
                : TaskFailures.succeeds(fingerprints.fingerprintFiles(session.job.shardCount()))
                        .thenRun(() -> {});
    }

    /**
     * The first few listed data files that are new or changed since the release. The manifest gives an exact answer, and
     * the fingerprints give one where that is lost.
     */
    public CompletableFuture<List<String>> arrivals() {
        List<Task.Files> others = uncovered(listing.chunks().get(shard));
        if (others.isEmpty() || listing.digest(shard).equals(released.files())) {
            return CompletableFuture.completedFuture(List.of());
        }
        return session.run(diff(others, ManifestTask.Diff.Scope.ARRIVALS))
                .thenApply(ManifestResult.Differences::arrivals)
                .exceptionallyCompose(failure -> {
                    if (TaskFailedException.of(failure) instanceof Result.Lost && fingerprints.complete()) {
                        return fingerprints.match(others).thenApply(CustodyResult.Matched::arrivals);
                    }
                    return lostPageOf(released, failure)
                            ? CompletableFuture.completedFuture(
                                    List.of("the files left cannot be compared with the released ones"))
                            : CompletableFuture.failedFuture(failure);
                });
    }

    /**
     * The released source, if it stands in for the listed one. It completes with nothing if that has to be read as it is.
     * It is refused if the job asks about another export, and there is none. An audit asks only about the release, and
     * goes on unless the columns differ.
     */
    public CompletableFuture<Optional<StandIn>> standIn(Layout layout, boolean audit) {
        if (!state.sourceIsReleased()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        // The released files may have been verified again, under an edited job, before they were deleted.
        Decision.Source verified =
                Objects.requireNonNullElse(state.standing(), basis).source();
        // An earlier version's verdict may be about an earlier source, whose files would then be read in place of
        // these.
        Decision.Source source =
                state.hasUnreadRelease() && !verified.files().equals(released.files()) ? released : verified;
        String difference = digestApplies() ? otherExport(source, layout) : "other columns or another key";
        if (difference == null) {
            return CompletableFuture.completedFuture(Optional.of(new StandIn(source, null)));
        }
        return hasEveryDataFile(source).thenApply(whole -> {
            if (whole && !(audit && source.pages().isEmpty())) {
                return Optional.empty();
            }
            Refusal refusal = new Refusal(
                    Code.RELEASED_TERMS_DIFFER,
                    "shard " + shard + " was released under " + difference
                            + ", and some or all of its files are gone from where the job looks; restore the job file, or export the shard again");
            if (audit && digestApplies()) {
                return Optional.of(new StandIn(source, refusal));
            }
            throw new TaskFailedException(Result.Refused.finding(refusal));
        });
    }

    /** A marker such as {@code _SUCCESS} may have come or gone, which changes the listing's digest but no row. */
    private CompletableFuture<Boolean> hasEveryDataFile(Decision.Source source) {
        List<Task.Files> listed = List.copyOf(listing.chunks().get(shard));
        if (listed.isEmpty() || listing.digest(shard).equals(source.files())) {
            return CompletableFuture.completedFuture(listing.digest(shard).equals(source.files()));
        }
        var diff = new ManifestTask.Diff(null, source.pages(), listed, null, ManifestTask.Diff.Scope.FIRST_LOSS);
        return TaskFailures.ignore(session.run(diff).thenApply(found -> !found.anyLoss()), false);
    }

    /** Only an earlier version could let a job stray from a release's columns. */
    private boolean digestApplies() {
        return EditRule.difference(Objects.requireNonNull(state.release()), session.job) == null;
    }

    /** Completes with nothing if every released row is still in its source file. */
    public CompletableFuture<Optional<RemainingSource>> remainingSource(ScanStage.Scans source) {
        Job.Source asked = session.job.sources().get(shard);
        return losses(source)
                .thenApply(losses -> Optional.ofNullable(losses)
                        .or(() -> Optional.ofNullable(released.topUp())
                                .map(_ -> new Losses(true, false, "its last release was a top-up")))
                        .map(lost -> new RemainingSource(
                                shard,
                                released.shardRows().count(),
                                owedRows(),
                                source.sum(ScanResult.Scanned::rows),
                                lost.filesGone(),
                                lost.overwritten() || asked.readsDatabase(),
                                asked.readsDatabase() ? TABLE_DIFFERS : lost.words(),
                                AdviceRule.restoreTheSource(asked))));
    }

    private long owedRows() {
        Custody custody = listing.state().custody();
        return Stream.ofNullable(custody.recorded(
                        shard,
                        Obligation.Kind.RELEASE,
                        Objects.requireNonNull(state.release()).certificate()))
                .flatMap(owed -> custody.lineage(owed).stream())
                .flatMap(record -> Stream.ofNullable(record.digest()))
                .mapToLong(Digest::count)
                .reduce(released.shardRows().count(), Math::min);
    }

    private CompletableFuture<@Nullable Losses> losses(ScanStage.Scans source) {
        List<Task.Files> others = uncovered(source.written());
        ManifestTask.Diff diff = diff(others, ManifestTask.Diff.Scope.EACH_KIND);
        if (diff.pages().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return session.run(diff)
                .<@Nullable Losses>thenApply(ReleasedShard::losses)
                .exceptionallyCompose(failure -> {
                    if (!lostPageOf(released, failure)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    return fingerprints.complete()
                            ? fingerprints.match(others).thenApply(this::losses)
                            : CompletableFuture.completedFuture(
                                    new Losses(
                                            true,
                                            true,
                                            "the released manifest is lost, so its files may be gone and new ones cannot be named"));
                });
    }

    private static @Nullable Losses losses(ManifestResult.Differences found) {
        boolean gone = !found.removals().isEmpty();
        return found.anyLoss()
                ? losses(gone, !found.overwrites().isEmpty(), gone ? "are gone" : "were overwritten", found.arrivals())
                : null;
    }

    /** No fingerprint is trusted here: the listings' digests show whether the released files are all that is left over. */
    private @Nullable Losses losses(CustodyResult.Matched found) {
        return released.files().plus(found.strangers()).equals(listing.digest(shard))
                ? null
                : losses(true, true, "are gone or were overwritten", found.arrivals());
    }

    private static Losses losses(boolean filesGone, boolean overwritten, String fate, List<String> arrivals) {
        return new Losses(
                filesGone, overwritten, "released files " + fate + ", and since then: " + String.join("; ", arrivals));
    }

    /** How the job asks about something else than what was released. What it leaves unsaid is no difference. */
    private @Nullable String otherExport(Decision.Source source, Layout layout) {
        Job.Source asked = session.job.sources().get(shard);
        // After a release the count is that of the late rows, and an export of none needs no files, wherever it would
        // lie.
        boolean noLateRows = Long.valueOf(0).equals(asked.rows());
        if (noLateRows && !asked.readsDatabase() && Long.valueOf(0).equals(state.dataFiles())) {
            return null;
        }
        if (asked.path() != null && !liesAt(source, asked, layout) && !hasFailedOver(source, asked)) {
            return "another source path";
        }
        if (SnapshotLabel.namesAnother(asked.snapshot(), source.export().snapshot())) {
            return "another snapshot";
        }
        return asked.rows() != null
                        && !noLateRows
                        && asked.rows() != source.exportedRows().count()
                ? "another count of rows"
                : null;
    }

    /**
     * Whether the released table has only another address. The listing has found no other rows there than released ones.
     * A wrong address would show no table either, so one that is absent counts only where a release has read it.
     */
    private boolean hasFailedOver(Decision.Source source, Job.Source asked) {
        if (!asked.readsDatabase() || !source.export().readsDatabase()) {
            return false;
        }
        SourceDatabase now = Objects.requireNonNull(asked.database());
        return now.table()
                        .equals(Objects.requireNonNull(source.export().database())
                                .table())
                && (!listing.refusals().containsKey(shard)
                        || Objects.requireNonNull(state.release()).tables().stream()
                                .anyMatch(read ->
                                        read.place().equals(now.address().place())));
    }

    /** A pattern may be spelt anew, so the files decide. An export without files is known by its path or its count. */
    private boolean liesAt(Decision.Source source, Job.Source asked, Layout layout) {
        return source.pages().isEmpty()
                ? Objects.equals(asked.path(), source.export().path()) || asked.rows() != null
                : layout.ownerOf(new StoredFile(source.pages().getFirst().span().first(), 0, "", true)) == shard;
    }

    /** Holds chunks against the released pages that no listed chunk equals. The manifest's root is not needed. */
    private ManifestTask.Diff diff(List<Task.Files> others, ManifestTask.Diff.Scope scope) {
        Set<String> listed = listing.chunks().get(shard).stream()
                .map(files -> files.chunk().span().id())
                .collect(Collectors.toSet());
        List<Page> pages = released.pages().stream()
                .filter(page -> !listed.contains(page.span().id()))
                .toList();
        return new ManifestTask.Diff(null, pages, others, shard, scope);
    }

    private List<Task.Files> uncovered(List<Task.Files> chunks) {
        Set<String> covered = spanIds(released);
        return chunks.stream()
                .filter(files -> !covered.contains(files.chunk().span().id()))
                .toList();
    }

    /** Whether a task failed for want of a released page. Any other trouble says nothing of them. */
    public static boolean lostPageOf(Decision.Source source, Throwable failure) {
        return TaskFailedException.of(failure) instanceof Result.Lost lost
                && source.pages().stream().map(Page::sha256).anyMatch(Set.copyOf(lost.names())::contains);
    }

    private static Set<String> spanIds(Decision.Source source) {
        return source.pages().stream().map(page -> page.span().id()).collect(Collectors.toSet());
    }
}
