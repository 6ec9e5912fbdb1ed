package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.listing.ChangeDetector;
import shardproof.control.listing.LaterReads;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.job.FileRole;
import shardproof.job.Locations;
import shardproof.ledger.JobState;
import shardproof.ledger.ListingCommand;
import shardproof.rules.ReleaseRule;
import shardproof.rules.StoreRule;
import shardproof.rules.custody.NamesakeRule;
import shardproof.rules.custody.Obligation;

/** Lists the archive and the claimed shards' sources afresh, and holds what they show against the candidates' verdicts. */
record ListingStep(Candidates candidates, ChangeDetector detector) {
    CompletableFuture<ListingSnapshot> list() {
        var scope = new ChangeDetector.Scope(
                true,
                !candidates.before.standing().isEmpty(),
                candidates.request.claims().stream()
                        .map(Request.Claim::shard)
                        .filter(candidates::isShard)
                        .collect(Collectors.toSet()));
        return new LaterReads(candidates.session)
                .reviewVerdicts()
                .thenCompose(reviewed -> detector.listForGate(scope, candidates.caller, this::inspect));
    }

    /** Returns whether a deletion could still follow. */
    private boolean inspect(ListingSnapshot listing) {
        candidates.shards().forEach(shard -> candidates.object(shard, change(shard, listing)));
        candidates.shards().forEach(shard -> candidates.object(shard, tableOver(shard, listing)));
        candidates.objectToAll(listing.refusals().get(FileRole.ARCHIVE));
        objectToNamesakes();
        return !candidates.request.certificateOnly()
                && candidates.shards().stream()
                        .anyMatch(shard -> candidates.objections(shard).isEmpty());
    }

    /** The listing has settled the sources' places. */
    private void objectToNamesakes() {
        Session session = candidates.session;
        List<Obligation> open = NamesakeRule.oneForEachHome(session.ledger.custodies());
        for (int shard : List.copyOf(candidates.shards())) {
            String path = session.job.sources().get(shard).path();
            if (path != null) {
                var source = new StoreRule.Side(Locations.topFolder(path), session.places.of(shard));
                candidates.object(shard, NamesakeRule.refusal(source, open));
            }
        }
    }

    /** A release stands whatever the listing objects to, but its files must not go once a table has taken them over. */
    private @Nullable Refusal tableOver(int shard, ListingSnapshot listing) {
        Refusal listed = listing.refusals().get(shard);
        boolean mayDelete = !candidates.request.certificateOnly()
                && !listing.chunks().get(shard).isEmpty();
        return mayDelete && listed != null && listed.code() == Code.TABLE_FORMAT ? listed : null;
    }

    /** The ledger voids a verdict by the same listing, but no deletion is to rest on its having done so. */
    private @Nullable Refusal change(int shard, ListingSnapshot listing) {
        ListingCommand.Observe listed = requireNonNull(listing.observed());
        ListingCommand.LiveArchive live = listed.live();
        JobState before = candidates.before;
        return live != null && live.unread() != null
                ? live.unread()
                : ReleaseRule.listingRefusal(
                        before.shard(shard),
                        shard,
                        requireNonNull(listed.sourceOf(shard)),
                        !listed.archive().equals(before.archiveFiles()),
                        live == null ? null : live.files());
    }
}
