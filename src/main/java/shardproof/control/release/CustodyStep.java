package shardproof.control.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Request;
import shardproof.control.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.Precedence;
import shardproof.control.runtime.Stakes;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.ledger.Command;
import shardproof.ledger.CustodyCommand;
import shardproof.ledger.Fence;
import shardproof.ledger.JobState;
import shardproof.ledger.Outcome;
import shardproof.log.Log;
import shardproof.rules.ShardState;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.ActRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Proofs;

/**
 * Holds the candidates against every obligation in the ledger, and records an obligation for each that passes. The ledger
 * takes that record only if no obligation has arrived meanwhile, so any that does is tested too, and the record sent again.
 */
final class CustodyStep {
    private final Candidates candidates;
    private final Session session;
    private final Request.Check request;
    private final TableNames tables;
    private final HomeMoves moves;
    private final LastCopyStep lastCopies;
    private final LossStep losses;
    private final StaleLists lists;
    private final DatabaseStep databases;

    private final TestedObligations tested;
    private final Precedence.Ticket ticket;
    private final Set<String> searched = new HashSet<>();
    private final Map<Integer, Set<String>> tablesByShard = new HashMap<>();

    CustodyStep(Candidates candidates, DatabaseStep databases) {
        this.databases = databases;
        this.candidates = candidates;
        session = candidates.session;
        request = candidates.request;
        tested = new TestedObligations(session.ledger);
        ticket = session.precedence.ticket();
        tables = new TableNames(session);
        moves = new HomeMoves(candidates);
        lastCopies = new LastCopyStep(candidates, moves);
        losses = new LossStep(candidates, databases);
        lists = new StaleLists(candidates, tables);
    }

    /** Finds the table names that the new obligations are to record. */
    CompletableFuture<?> nameTables() {
        return Futures.each(candidates.shards(), shard -> {
            Set<String> known = candidates.before.custody().open(shard).stream()
                    .filter(owed -> candidates.certificate(shard).equals(owed.certificate()))
                    .flatMap(owed -> Stream.ofNullable(owed.tables()))
                    .findFirst()
                    .orElse(null);
            return candidates.objectIfFailed(
                    List.of(shard),
                    (known != null
                                    ? completedFuture(known)
                                    : tables.ofBothSides(candidates.basis(shard), session.job.archivePath()))
                            .thenAccept(names -> tablesByShard.put(shard, names)));
        });
    }

    /** Tests the obligations that are new since the last call, or whose test is outdated. */
    CompletableFuture<Void> inspect() {
        if (candidates.shards().isEmpty()) {
            return Futures.done();
        }
        Set<String> untested = tested.takeUntested();
        Owing owing = new Owing(session.ledger);
        List<Obligation> covering =
                owing.all().stream().filter(owed -> searched.add(owed.id())).toList();
        Map<Obligation, List<Home>> open = new LinkedHashMap<>(owing.open());
        owing.all().stream().filter(Obligation::isBlank).forEach(blank -> open.put(blank, List.of(blank.home())));
        open.keySet().removeIf(owed -> !untested.contains(owed.id()));
        return candidates.objectIfFailed(
                candidates.shards(),
                new ClearedFileStep(candidates).inspect(covering).thenCompose(done -> lastCopies.inspect(owing, open)));
    }

    /** Finds the obligations that a release of these shards moves. It may read the whole archive, so it comes before the listing. */
    CompletableFuture<?> prepareMoves() {
        return candidates.objectIfFailed(candidates.shards(), moves(candidates.shards()));
    }

    /**
     * Records the obligations, one gate of this job at a time, since each would make the others' records stale.
     *
     * @param passing the claims that pass now; it throws if their caller gets no answer
     */
    CompletableFuture<Void> record(ListingSnapshot listing, Supplier<List<Request.Claim>> passing) {
        return session.grants.take(() -> attempt(listing, passing)).whenComplete((_, _) -> ticket.end());
    }

    /** No permission is given that the ledger does not have, since every other job must respect it. */
    boolean isRecorded(Request.Claim claim, JobState now) {
        ShardState state = now.shard(claim.shard());
        String certificate = requireNonNull(state.statement());
        return now.custody().recorded(claim.shard(), kind(), certificate) != null
                && !needsWaiver(claim.shard(), now.custody())
                && (!request.release()
                        || (state.receipt() != null
                                && !Statements.isOutdated(
                                        state.receipt(), claim.liveRows(), databases.table(claim.shard()))));
    }

    private CompletableFuture<Void> attempt(ListingSnapshot listing, Supplier<List<Request.Claim>> passing) {
        Fence fence = session.ledger.fence();
        return inspect().thenCompose(inspected -> {
            if (isOutdated()) {
                return repeat(listing, passing);
            }
            JobState now = session.state();
            losses.inspect(now.custody(), listing);
            List<Request.Claim> claims = passing.get();
            Command.Stamp stamp = session.environment.stamp(candidates.caller);
            List<CustodyCommand.Grant> grants = claims.stream()
                    .filter(claim -> !isRecorded(claim, now))
                    .map(claim -> grant(claim, now, stamp))
                    .toList();
            if (grants.isEmpty()) {
                return claims.isEmpty() ? Futures.done() : requireNoRecovery();
            }
            List<Obligation> added = Lists.transform(grants, CustodyCommand.Grant::obligation);
            List<Integer> shards = Lists.transform(added, Obligation::shard);
            CompletableFuture<Map<String, Home>> moved = TaskFailures.ignore(moves(shards), Map.of());
            CompletableFuture<List<String>> cautions = lists.inCopies(added);
            CompletableFuture<List<Heir>> remainders =
                    moved.thenCompose(homes -> ScannedArchive.remaindersOf(session, listing, added, homes));
            return CompletableFuture.allOf(moved, cautions, remainders)
                    .thenCompose(known -> lists.find(added))
                    .thenCompose(voids -> requireNoRecovery().thenApply(current -> voids))
                    .thenCompose(voids -> passing.get().equals(claims) && !isOutdated()
                            ? session.attempt(new CustodyCommand.Owe(
                                            session.job.name(),
                                            grants,
                                            fence,
                                            stamp,
                                            waiver(shards, stamp),
                                            Proofs.ofHomes(moved.join())
                                                    .and(Proofs.ofHeirs(sharedHeirs(added)))
                                                    .and(Proofs.ofHeirs(remainders.join())),
                                            voids,
                                            cautions.join(),
                                            lists.possibleCopies()))
                                    .thenApply(outcome -> outcome.effect() != Outcome.Effect.UNMET
                                            || fence.equals(session.ledger.fence()))
                            : completedFuture(false))
                    .thenCompose(settled -> settled ? Futures.done() : repeat(listing, passing));
        });
    }

    /** A gate ends only with its caller, so it goes on even when its precedence has run out. */
    private CompletableFuture<Void> repeat(ListingSnapshot listing, Supplier<List<Request.Claim>> passing) {
        ticket.overtaken();
        return attempt(listing, passing);
    }

    private boolean isOutdated() {
        return !candidates.shards().isEmpty() && tested.anyOutdated();
    }

    /** Comes after every other fact, since a run or a gate can outlast a recovery, whose ledger would lack this record. */
    private CompletableFuture<Void> requireNoRecovery() {
        return session.environment.onLoop(Stakes.requireNoRecovery(session.log, Log.Stake.DELETION));
    }

    private List<Heir> sharedHeirs(List<Obligation> added) {
        Custody custody = session.state().custody();
        return added.stream()
                .flatMap(owed -> ProofRule.releasesRepeatedBy(owed, custody).stream()
                        .flatMap(earlier -> custody.heirsOf(earlier).stream())
                        .map(heir -> heir.alsoOf(Set.of(owed.id()))))
                .toList();
    }

    private CompletableFuture<Map<String, Home>> moves(Collection<Integer> shards) {
        return request.release() ? moves.ofRelease(new Owing(session.ledger), shards) : completedFuture(Map.of());
    }

    private CustodyCommand.Grant grant(Request.Claim claim, JobState now, Command.Stamp stamp) {
        int shard = claim.shard();
        ShardState state = now.shard(shard);
        Obligation owed =
                now.obligation(session.environment.randomId(), kind(), shard, requireNonNull(tablesByShard.get(shard)));
        if (!request.release()) {
            return new CustodyCommand.Grant(owed, state.generation(), null, null);
        }
        return Statements.release(owed, state, claim.liveRows(), databases.table(shard), stamp);
    }

    /** Whether the caller gives a waiver, and those that are recorded for the shard do not name all that it puts at risk. */
    private boolean needsWaiver(int shard, Custody custody) {
        String certificate = candidates.certificate(shard);
        return request.waive() != null
                && !(custody.waivers().anyFor(certificate)
                        && Stream.concat(
                                        lastCopies.toName(shard),
                                        losses.atRisk(List.of(shard)).stream().map(Obligation::id))
                                .allMatch(custody.waivers().namedFor(certificate)));
    }

    private @Nullable Act waiver(List<Integer> shards, Command.Stamp stamp) {
        Custody own = session.state().custody();
        List<Integer> waived =
                shards.stream().filter(shard -> needsWaiver(shard, own)).toList();
        if (waived.isEmpty()) {
            return null;
        }
        SetMultimap<Obligation, String> atRisk = lastCopies.atRisk(waived);
        return ActRule.act(
                new ActRule.Decree(
                        session.environment.randomId(),
                        Act.Type.WAIVE,
                        session.job.name(),
                        stamp.by(),
                        stamp.at(),
                        requireNonNull(request.waive())),
                Sets.union(atRisk.keySet(), losses.atRisk(waived)),
                Stream.concat(
                                atRisk.values().stream(),
                                waived.stream()
                                        .flatMap(shard -> candidates.export(shard).settings().uncompared().stream()))
                        .toList(),
                Lists.transform(waived, candidates::certificate));
    }

    private Obligation.Kind kind() {
        if (request.release()) {
            return Obligation.Kind.RELEASE;
        }
        return request.certificateOnly() ? Obligation.Kind.CERTIFICATE : Obligation.Kind.CHECK;
    }
}
