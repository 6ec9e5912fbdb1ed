package shardproof.control.verify;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.common.Refusal;
import shardproof.control.listing.Housekeeping;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.ScanStage;

/** The points at which a run calls custody, which serves audits and releases. A run's verdicts can be followed without it. */
public interface RunHooks {
    /** Called once, before the run's first step. */
    void begin(String caller);

    /** Whether an audit waits for the archive, which a round must then read even if no shard needs it. */
    boolean needsArchive();

    /** The shards whose sources must be listed for an audit, beside the run's own. */
    List<Integer> auditedSources();

    /** Whether an audit needs another round. */
    boolean isAuditOpen();

    boolean isAuditRefused();

    /** Fails unless the listed archive is fit to be compared. */
    CompletableFuture<Void> requireArchive(ListingSnapshot listing);

    RoundHooks round(ScanStage sides, CompareStage stage);

    /** Voids lists of keys whose advice is no longer safe, and says whether one of these shards needs another round. */
    boolean reviewLists(List<Integer> shards, boolean afresh);

    Reply.Checked release(List<Request.Claim> claims, String callers);

    /** Brings the records of erasures and releases up to the run's last listing. */
    void afterVerdicts(List<Integer> shards, ListingSnapshot listing, Housekeeping housekeeping, String caller);

    /** Tells the audits that the stores cannot be listed. */
    void giveUp(Refusal reason);

    /** Records the audits of the run. {@code note} says why it has ended early, if it has. */
    void recordAudits(@Nullable String note);
}
