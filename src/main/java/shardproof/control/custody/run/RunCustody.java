package shardproof.control.custody.run;

import static java.util.Objects.requireNonNull;
import static shardproof.control.runtime.Procedures.await;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Refusal;
import shardproof.control.custody.audit.AuditStage;
import shardproof.control.custody.erase.ErasureUpkeep;
import shardproof.control.custody.release.ArchiveFolder;
import shardproof.control.custody.release.ListReview;
import shardproof.control.custody.release.ReleaseCheck;
import shardproof.control.custody.release.TableNames;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.Housekeeping;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.ReleasedShard;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.control.verify.CompareStage;
import shardproof.control.verify.RoundHooks;
import shardproof.control.verify.RunHooks;
import shardproof.ledger.Run;

/** What custody does during one run: its audits, its releases, and the upkeep after its verdicts. */
public final class RunCustody implements RunHooks {
    private final Session session;
    private final ChangeDetector detector;
    private final AuditStage audits;
    private @Nullable ListReview lists;

    public RunCustody(Session session, ChangeDetector detector, Collection<Run> runs) {
        this.session = session;
        this.detector = detector;
        audits = new AuditStage(session, runs);
    }

    @Override
    public void begin(String caller) {
        lists = new ListReview(session, session.state(), caller);
    }

    @Override
    public boolean needsArchive() {
        return audits.isWanted();
    }

    @Override
    public List<Integer> auditedSources() {
        return audits.sources();
    }

    @Override
    public boolean isAuditOpen() {
        return audits.isOpen();
    }

    @Override
    public boolean isAuditRefused() {
        return audits.isRefused();
    }

    @Override
    public CompletableFuture<Void> requireArchive(ListingSnapshot listing) {
        return ArchiveFolder.require(session, listing);
    }

    @Override
    public RoundHooks round(ScanStage sides, CompareStage stage) {
        return new RoundCustody(sides, stage, audits);
    }

    /** A step that fails leaves the lists as they are, and the next run tries again. */
    @Override
    public boolean reviewLists(List<Integer> shards, boolean afresh) {
        ListReview review = requireNonNull(lists);
        await(TaskFailures.succeeds(review.voidOthers().thenRun(() -> {})));
        return !afresh && await(review.voidOwn(shards));
    }

    @Override
    public Reply.Checked release(List<Request.Claim> claims, String callers) {
        return await(ReleaseCheck.run(session, detector, new Request.Check(null, claims, true), callers));
    }

    @Override
    public void afterVerdicts(List<Integer> shards, ListingSnapshot listing, Housekeeping housekeeping, String caller) {
        ErasureUpkeep.after(session, detector, listing, housekeeping, caller);
        await(Futures.each(shards, shard -> {
            ReleasedShard released = ReleasedShard.of(session, listing, shard);
            return released == null ? Futures.done() : released.catchUp();
        }));
        await(new TableNames(session).catchUp());
    }

    @Override
    public void giveUp(Refusal reason) {
        audits.giveUp(reason);
    }

    @Override
    public void recordAudits(@Nullable String note) {
        audits.record(note);
    }
}
