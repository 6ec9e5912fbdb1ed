package shardproof.control.verify;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.ReleasedShard;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.format.Flaw;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;
import shardproof.reconcile.SourceKeys;
import shardproof.rules.Bindings;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.RemainingSource;
import shardproof.rules.ShardState;
import shardproof.rules.StolenKeyRule;
import shardproof.rules.TopUp;
import shardproof.rules.custody.AuditRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.VanishedSourceRule;
import shardproof.scan.RowScanner;
import shardproof.task.ScanResult;

/** Gathers each shard's facts for the {@link Judge}, up to the drill-down. */
public final class CompareStage {
    private final Session session;
    private final ListingSnapshot listing;
    private final TaskFailures failures;
    private final ScanStage sides;
    private final Layout layout;
    private final boolean audit;
    private final Function<ListingSnapshot, CompletableFuture<Void>> requireArchive;

    private boolean judgesAgain;
    private @Nullable CompletableFuture<ScanStage.Archive> archive;

    /** @param requireArchive fails unless the listed archive is fit to be compared */
    CompareStage(ScanStage sides, boolean audit, Function<ListingSnapshot, CompletableFuture<Void>> requireArchive) {
        this.requireArchive = requireArchive;
        this.audit = audit;
        this.sides = sides;
        session = sides.session();
        listing = sides.listing();
        failures = sides.failures();
        layout = new Layout(session.job);
    }

    /** Gathers all the facts even for a shard whose verdict stands. */
    public static CompareStage judgingAgain(
            ScanStage sides, Function<ListingSnapshot, CompletableFuture<Void>> requireArchive) {
        var stage = new CompareStage(sides, false, requireArchive);
        stage.judgesAgain = true;
        return stage;
    }

    /** The archive, which is not read until a shard has a source to compare it with. */
    public CompletableFuture<ScanStage.Archive> archive() {
        if (archive == null) {
            archive = failures.watch(requireArchive.apply(listing)).thenCompose(there -> sides.archive());
        }
        return archive;
    }

    /** Null if no shard has needed the archive. */
    @Nullable
    CompletableFuture<ScanStage.Archive> archiveIfRead() {
        return archive;
    }

    public CompletableFuture<ShardComparison> open(int shard) {
        ReleasedShard released = ReleasedShard.of(session, listing, shard);
        return Futures.done()
                .thenCompose(now -> released == null
                        ? CompletableFuture.completedFuture(Optional.<ReleasedShard.StandIn>empty())
                        : released.standIn(layout, audit))
                .thenCompose(
                        standIn -> standIn.map(source -> open(shard, source)).orElseGet(() -> openSource(shard)));
    }

    private CompletableFuture<ShardComparison> open(int shard, ReleasedShard.StandIn standIn) {
        CompletableFuture<ReleasedFiles.Reading> left =
                new ReleasedFiles(sides, shard, standIn.source()).read(archive());
        return archive().thenCompose(read -> left).thenCompose(found -> {
            Refusal contradiction = found.contradiction();
            if (contradiction == null) {
                return compare(shard, ScanStage.Source.NONE, standIn.objecting(found.doubt()), found.whole());
            }
            if (audit) {
                return compare(shard, ScanStage.Source.NONE, standIn.objecting(contradiction), found.whole());
            }
            if (listing.digest(shard).equals(standIn.source().files())) {
                return openSource(shard);
            }
            throw TaskFailedException.finding(contradiction);
        });
    }

    /** Reads the source as it is. */
    private CompletableFuture<ShardComparison> openSource(int shard) {
        List<Obligation> owed = listing.state().custody().of(shard);
        Refusal listed = session.job.sources().get(shard).path() == null
                ? new Refusal(Code.SOURCE_ABSENT, "the job file gives shard " + shard + " no source path")
                : listing.refusalOf(shard);
        if (listed == null
                && (listing.chunks().get(shard).isEmpty()
                        || (!owed.isEmpty()
                                && Long.valueOf(0)
                                        .equals(listing.state().shard(shard).dataFiles())))) {
            listed = sourceFault(shard, ScanStage.Scans.NONE);
        }
        if (listed != null
                && listed.code() == Code.SOURCE_ABSENT
                && AuditRule.isRetired(owed)
                && !VanishedSourceRule.mustBeSeen(owed, listing.state().shard(shard), 0)) {
            listed = AuditRule.RETIRED;
        }
        if (listed != null) {
            TaskFailedException refused = TaskFailedException.finding(listed);
            return (listed.code() == Code.EXPORT_UNFINISHED ? scanAhead(shard) : Futures.done())
                    .thenCompose(scanned -> CompletableFuture.failedFuture(refused));
        }
        CompletableFuture<ScanStage.Source> source = sides.source(shard);
        return failures.all(List.of(source.thenRun(() -> {}), archive().thenRun(() -> {})))
                .thenCompose(read -> compare(shard, source.join(), null, true));
    }

    /**
     * Scans what an unfinished export has so far, and the archive, so that its verdict will wait only for the last files. A fault
     * of the source goes unreported, since its file may be half written.
     */
    private CompletableFuture<?> scanAhead(int shard) {
        if (audit || judgesAgain || listing.state().shard(shard).standing() != null) {
            return Futures.done();
        }
        var quiet = new ScanStage(session, listing, new TaskFailures(), sides.evidence(), sides.meter());
        return Futures.each(
                List.of(quiet.scan(shard), archive()), step -> TaskFailures.succeeds(step.thenRun(() -> {})));
    }

    /** The same comparison, as one of another source that the archive equals. Its files need not exist any more. */
    public CompletableFuture<ShardComparison> withSource(ShardComparison found, Decision.Source source) {
        Decision.Basis basis = found.basis();
        return sides.seal(root(found.shard(), basis.archiveNode(), source.pages()), false)
                .thenApply(root -> new ShardComparison(
                        found.shard(),
                        found.source(),
                        found.facts(),
                        basis.withSource(root, source),
                        listing.tableSnapshot(),
                        found.warnings()));
    }

    /** The same comparison, as that of a top-up. The job's count of rows is then about the later ones. */
    public ShardComparison asTopUp(ShardComparison found, TopUp topUp, SourceKeys later) {
        Decision.Basis basis = found.basis();
        Refusal fault =
                sourceFault(found.shard(), found.source().scans(), topUp.later().count());
        return new ShardComparison(
                found.shard(),
                found.source(),
                found.facts().asTopUp(topUp, Stream.ofNullable(fault).toList()),
                basis.withSource(basis.manifest(), basis.source().with(topUp)).withKeys(later),
                listing.tableSnapshot(),
                found.warnings());
    }

    private CompletableFuture<ShardComparison> compare(
            int shard, ScanStage.Source source, ReleasedShard.@Nullable StandIn standIn, boolean whole) {
        Decision.Source released = standIn == null ? null : standIn.source();
        ScanStage.Archive archived = archive().join();
        List<Page> pages = released != null ? released.pages() : source.scans().pages();
        CompletableFuture<ScanStage.ArchiveNode> node = sides.nodeOf(shard, archived);
        CompletableFuture<String> manifest =
                node.thenCompose(own -> sides.seal(root(shard, own.sha256(), pages), whole));
        CompletableFuture<Judge.Facts> facts = sides.compare(shard, source, archived)
                .thenCompose(comparison -> remaining(shard, source, released)
                        .thenApply(remaining -> new Judge.Facts(
                                Stream.ofNullable(released == null ? sourceFault(shard, source.scans()) : null)
                                        .toList(),
                                objections(shard, archived, standIn),
                                sides.coverage(
                                        archived, released == null ? listing.digest(shard) : Digest.EMPTY, source),
                                comparison,
                                released == null ? null : released.shardRows(),
                                remaining.orElse(null),
                                null,
                                null)));
        return facts.thenCombine(manifest, (found, root) -> {
            Decision.Source kept = released != null
                    ? released
                    : new Decision.Source(
                                    session.job.sources().get(shard),
                                    pages,
                                    listing.digest(shard),
                                    found.comparison().source(),
                                    Bindings.ofEncoding(session.job),
                                    source.scans().outsideRows())
                            .withNullRows(source.scans().sum(ScanResult.Scanned::nullRows));
            long archiveRows = found.comparison().archive().count();
            ScanStage.ArchiveNode own = node.join();
            return new ShardComparison(
                    shard,
                    source,
                    found,
                    new Decision.Basis(
                                    root,
                                    own.sha256(),
                                    own.pages(),
                                    archiveRows,
                                    kept,
                                    session.job.live() ? archived.filesOf(shard) : null)
                            .withKeys(new SourceKeys(source.scans().index(), source.fingerprints())),
                    listing.tableSnapshot(),
                    Flaw.warnings(archived.warningsByShard().get(shard), session.job.archiveSettings()));
        });
    }

    /** A released shard is compared whatever else is wrong, so what would have refused it is only named. */
    private List<Refusal> objections(int shard, ScanStage.Archive archived, ReleasedShard.@Nullable StandIn standIn) {
        return Streams.concat(
                        // The first gives its code to the verdict, and only this one would have had verify refuse.
                        Stream.ofNullable(
                                standIn == null
                                        ? StolenKeyRule.ofVerdict(
                                                listing.state().context().keyStolen(),
                                                listing.state().shard(shard))
                                        : standIn.objection()),
                        Stream.ofNullable(listing.refusals().get(FileRole.ARCHIVE)),
                        archived.readBack(shard).stream())
                .toList();
    }

    private CompletableFuture<Optional<RemainingSource>> remaining(
            int shard, ScanStage.Source source, Decision.@Nullable Source standIn) {
        ShardState state = listing.state().shard(shard);
        ReleasedShard released = ReleasedShard.of(session, listing, shard);
        // A verdict of today's reader that stands is only held against its manifest.
        return released == null
                        || standIn != null
                        || (state.standing() != null && !state.isProvisional() && !judgesAgain)
                ? CompletableFuture.completedFuture(Optional.empty())
                : failures.watch(released.remainingSource(source.scans()));
    }

    private @Nullable Refusal sourceFault(int shard, ScanStage.Scans scans) {
        return sourceFault(shard, scans, scans.sum(ScanResult.Scanned::rows));
    }

    private @Nullable Refusal sourceFault(int shard, ScanStage.Scans scans, long rows) {
        return Judge.sourceFault(
                String.valueOf(layout.sourceFolder(shard)),
                session.job.sources().get(shard).rows(),
                scans.sum(ScanResult.Scanned::dataFiles),
                rows);
    }

    private Node root(int shard, String archiveNode, List<Page> pages) {
        Job job = session.job;
        Map<String, String> facts = new TreeMap<>(RowScanner.ALGORITHMS);
        facts.put("job", job.name());
        facts.put("jobSha256", Bindings.ofShard(job, shard));
        facts.put("shard", Integer.toString(shard));
        facts.put(
                "map",
                Objects.requireNonNullElse(job.mapSha256(), job.shardScheme().ruleName(null)));
        facts.put(Node.ARCHIVE, archiveNode);
        return new Node(facts, pages);
    }
}
