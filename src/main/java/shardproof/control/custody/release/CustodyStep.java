package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Request;
import shardproof.common.Refusal;
import shardproof.control.custody.proof.KnownDamage;
import shardproof.control.custody.proof.ScannedArchive;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.Precedence;
import shardproof.control.runtime.Stakes;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.tasks.Session;
import shardproof.job.Locations;
import shardproof.ledger.Command;
import shardproof.ledger.CustodyCommand;
import shardproof.ledger.Fence;
import shardproof.ledger.JobState;
import shardproof.ledger.Outcome;
import shardproof.log.Log;
import shardproof.rules.ShardState;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.ActRule;
import shardproof.rules.custody.Clearance;
import shardproof.rules.custody.Clearance.Test;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.Risk;

/**
 * Holds the candidates against every obligation in the ledger, and records an obligation for each that passes. Before that,
 * it repeats each test whose {@link Premises} have changed. A repeat that asks a store calls for a new listing. The ledger takes the record only if no obligation has arrived since.
 */
final class CustodyStep {
    /** Compaction voids verdicts too, and may never pause. After so many repeats, nobody begins to look for more changes. */
    private static final int REPEATS_BEFORE_LULL = 3;

    private final Candidates candidates;
    private final Session session;
    private final Request.Check request;
    private final Dossier dossier;
    private final TableNames tables;
    private final SourceFolderIds folders;
    private final HomeMoves moves;
    private final LastCopyStep lastCopies;
    private final SharedCopyStep sharedCopies;
    private final LossStep losses;
    private final StaleLists lists;
    private final DatabaseStep databases;

    private final Supplier<CompletableFuture<?>> archiveTests;
    private final Precedence.Ticket ticket;

    private final Map<Integer, Set<String>> tablesByShard = new HashMap<>();

    /** The shards that the last check has passed, under the ledger for which the answer was recorded. */
    private Set<Integer> cleared = Set.of();

    private Premises tested = Premises.NONE;
    private int outdated;

    /** {@code archiveTests} hold the job's own archive against its store and its sources. */
    CustodyStep(
            Candidates candidates,
            Patience patience,
            DatabaseStep databases,
            Supplier<CompletableFuture<?>> archiveTests) {
        this.archiveTests = archiveTests;
        this.databases = databases;
        this.candidates = candidates;
        session = candidates.session;
        request = candidates.request;
        dossier = candidates.dossier;

        ticket = session.precedence.ticket(patience::callerHasLeft);
        tables = new TableNames(session);
        folders = new SourceFolderIds(candidates);
        moves = new HomeMoves(candidates);
        lastCopies = new LastCopyStep(candidates, moves);
        sharedCopies = new SharedCopyStep(candidates);
        losses = new LossStep(candidates, databases);
        lists = new StaleLists(candidates, tables);
    }

    /** Finds the table names that the new obligations are to record. */
    private CompletableFuture<?> nameTables() {
        return Futures.each(
                Sets.difference(candidates.shards(), tablesByShard.keySet()).immutableCopy(), shard -> {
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

    /** Runs the tests that are due. */
    private CompletableFuture<Void> inspect() {
        if (candidates.shards().isEmpty()) {
            return Futures.done();
        }
        Premises now = new Premises(session.ledger);
        Premises.Due due = due(now);
        tested = now;
        Owing owing = new Owing(session.ledger);
        List<Obligation> covering = owing.all().stream()
                .filter(owed -> due.covers().contains(owed.id()))
                .toList();
        Map<Obligation, List<Home>> open = new LinkedHashMap<>(owing.open());
        owing.all().stream().filter(Obligation::isBlank).forEach(blank -> open.put(blank, List.of(blank.home())));
        Set<String> untested = Sets.union(due.records(), due.homes());
        open.keySet().removeIf(owed -> !untested.contains(owed.id()));
        moves.forget(due);
        new OutdatedStep(candidates).inspect();
        return CompletableFuture.allOf(
                due.archive() ? dossier.askingStores(archiveTests.get()) : Futures.done(),
                candidates.objectIfFailed(
                        candidates.shards(),
                        dossier.test(
                                Test.REPLICAS, () -> new ReplicaStep(candidates).inspect(covering, open.values()))),
                folders.find(),
                nameTables()
                        .thenCompose(named -> candidates.objectIfFailed(
                                candidates.shards(),
                                dossier.test(
                                                Test.CLEARED_FILES,
                                                () -> new ClearedFileStep(candidates).inspect(covering))
                                        .thenCompose(done ->
                                                dossier.test(Test.LAST_COPIES, () -> lastCopies.inspect(owing, open)))
                                        .thenCompose(done -> dossier.test(
                                                Test.SHARED_COPIES, () -> sharedCopies.inspect(owing, untested))))));
    }

    /** Runs the tests that are due, and finds the obligations that a release moves. Either may read whole archives. */
    CompletableFuture<?> prepare() {
        return inspect()
                .thenCompose(done -> candidates.objectIfFailed(
                        candidates.shards(), dossier.test(Test.MOVES, () -> moves(candidates.shards()))));
    }

    /** Repeats what has come due while the other tests ran, so that the listing need not be repeated for it. */
    CompletableFuture<?> catchUp() {
        return isOutdated() ? prepare() : Futures.done();
    }

    /**
     * Records the obligations, one gate of this job at a time, since each would make the others' records stale.
     *
     * @param passing the claims that pass now; it throws if their caller gets no answer
     * @return false if nothing is recorded, because a repeated test has outdated the listing
     */
    CompletableFuture<Boolean> record(ListingSnapshot listing, Supplier<List<Request.Claim>> passing) {
        return session.grants.take(() -> attempt(listing, passing));
    }

    /** Gives up any precedence over other commands. */
    void end() {
        ticket.end();
    }

    /** No permission is given that the ledger does not have, since every other job must respect it. */
    boolean isRecorded(Request.Claim claim, JobState now) {
        ShardState state = now.shard(claim.shard());
        String certificate = requireNonNull(state.statement());
        return cleared.contains(claim.shard())
                && now.custody().recorded(claim.shard(), kind(), certificate) != null
                && !needsWaiver(claim.shard(), now.custody())
                && (!request.release()
                        || (state.receipt() != null
                                && !Statements.isOutdated(
                                        state.receipt(), claim.liveRows(), databases.table(claim.shard()))));
    }

    private CompletableFuture<Boolean> attempt(ListingSnapshot listing, Supplier<List<Request.Claim>> passing) {
        Fence fence = session.ledger.fence();
        cleared = Set.of();
        return (isOutdated() ? prepare() : inspect()).thenCompose(inspected -> {
            if (isOutdated()) {
                return repeat(listing, passing);
            }
            JobState now = session.state();
            losses.inspect(now.custody(), listing);
            dossier.ended(Test.LOSSES);
            if (!dossier.listingIsCurrent() && !passing.get().isEmpty()) {
                ticket.overtaken();
                return completedFuture(false);
            }
            clear(Lists.transform(passing.get(), Request.Claim::shard));
            List<Request.Claim> claims = passing.get();
            Command.Stamp stamp = session.environment.stamp(candidates.caller);
            List<CustodyCommand.Grant> grants = claims.stream()
                    .filter(claim -> !isRecorded(claim, now))
                    .map(claim -> grant(claim, now, stamp))
                    .toList();
            if (grants.isEmpty()) {
                return (claims.isEmpty() ? Futures.done() : requireNoRecovery()).thenApply(done -> true);
            }
            List<Obligation> added = Lists.transform(grants, CustodyCommand.Grant::obligation);
            List<Integer> shards = Lists.transform(added, Obligation::shard);
            CompletableFuture<Map<String, Home>> moving = moves(shards);
            CompletableFuture<Map<String, Home>> moved = candidates
                    .objectIfFailed(shards, moving)
                    .thenCompose(done -> TaskFailures.ignore(moving, Map.of()));
            CompletableFuture<List<String>> cautions = lists.inCopies(added);
            CompletableFuture<List<Heir>> remainders =
                    moved.thenCompose(homes -> ScannedArchive.remaindersOf(session, listing, added, homes));
            return CompletableFuture.allOf(moved, cautions, remainders)
                    .thenCompose(known -> lists.find(added))
                    .thenCompose(voids -> requireNoRecovery().thenApply(current -> voids))
                    .thenCompose(voids -> passing.get().equals(claims) && !isOutdated() && dossier.listingIsCurrent()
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
                    .thenCompose(settled -> settled ? completedFuture(true) : repeat(listing, passing));
        });
    }

    /** Has the {@link Clearance} judge the shards to which no step objects. */
    private void clear(List<Integer> shards) {
        Map<Integer, String> certificates = Maps.toMap(shards, candidates::certificate);
        Map<Integer, Refusal> refusals = dossier.clearance()
                .refusals(
                        certificates,
                        session.ledger.custodies(),
                        Maps.toMap(shards, this::waivedFor),
                        new KnownDamage(List.copyOf(session.ledger.states()))::mayHaveRotted);
        refusals.forEach(candidates::object);
        cleared = Sets.difference(certificates.keySet(), refusals.keySet());
    }

    /** Accepts the obligations whose last copy a waiver gives up, be it recorded or the caller's. */
    private Predicate<Obligation> waivedFor(int shard) {
        Supplier<Set<String>> now = Suppliers.memoize(() -> candidates.waiver.answered(shard).stream()
                .filter(risk -> risk.kind() == Risk.Kind.LAST_COPY)
                .flatMap(risk -> risk.obligations().stream())
                .map(Obligation::id)
                .collect(Collectors.toSet()));
        return session.state()
                .custody()
                .waivers()
                .namedFor(candidates.certificate(shard), Risk.Kind.LAST_COPY, Obligation::job)
                .or(owed -> now.get().contains(owed.id()));
    }

    /** A gate ends only with its caller, so it goes on even when its precedence has run out. */
    private CompletableFuture<Boolean> repeat(ListingSnapshot listing, Supplier<List<Request.Claim>> passing) {
        ticket.overtaken();
        if (isOutdated() && ++outdated >= REPEATS_BEFORE_LULL) {
            ticket.askForLull();
        }
        return attempt(listing, passing);
    }

    private boolean isOutdated() {
        return !candidates.shards().isEmpty()
                && due(new Premises(session.ledger)).any();
    }

    private Premises.Due due(Premises now) {
        return now.dueSince(
                tested,
                Locations.topFolder(session.job.archivePath()),
                id -> lastCopies.reliesOnHomeOf(id) || moves.reliesOnHomeOf(id) || sharedCopies.reliesOnHomeOf(id));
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
        Obligation owed = now.obligation(
                        session.environment.randomId(), kind(), shard, requireNonNull(tablesByShard.get(shard)))
                .withSourceFolderId(folders.of(shard));
        if (!request.release()) {
            return new CustodyCommand.Grant(owed, state.generation(), null, null);
        }
        return Statements.release(owed, state, claim.liveRows(), databases.table(shard), stamp);
    }

    /** Whether the caller's waiver answers a risk of the shard for which none is recorded. */
    private boolean needsWaiver(int shard, Custody custody) {
        String certificate = candidates.certificate(shard);
        return !request.risks().isEmpty()
                && !(custody.waivers().anyFor(certificate)
                        && candidates.waiver.answered(shard).stream()
                                .allMatch(risk -> custody.waivers().cover(certificate, risk)));
    }

    private @Nullable Act waiver(List<Integer> shards, Command.Stamp stamp) {
        Custody own = session.state().custody();
        List<Integer> waived =
                shards.stream().filter(shard -> needsWaiver(shard, own)).toList();
        if (waived.isEmpty()) {
            return null;
        }
        List<Risk> risks = waived.stream()
                .flatMap(shard -> candidates.waiver.answered(shard).stream())
                .toList();
        Map<String, Obligation> atRisk = new LinkedHashMap<>();
        risks.forEach(risk -> risk.obligations().forEach(owed -> atRisk.put(owed.id(), owed)));
        Act act = ActRule.act(
                new ActRule.Decree(
                        session.environment.randomId(),
                        Act.Type.WAIVE,
                        session.job.name(),
                        stamp.by(),
                        stamp.at(),
                        requireNonNull(request.waive())),
                atRisk.values(),
                Stream.concat(
                                risks.stream().flatMap(risk -> risk.columns().stream()),
                                waived.stream()
                                        .flatMap(shard -> candidates.export(shard).settings().uncompared().stream()))
                        .toList(),
                Lists.transform(waived, candidates::certificate));
        Map<String, List<String>> byRisk = new LinkedHashMap<>();
        Multimaps.asMap(Multimaps.index(risks, Risk::name))
                .forEach((name, alike) -> byRisk.put(
                        name,
                        alike.stream()
                                .flatMap(risk -> risk.obligations().stream())
                                .map(Obligation::id)
                                .distinct()
                                .toList()));
        return act.stating(Statements.record(act).waiving(byRisk));
    }

    private Obligation.Kind kind() {
        if (request.release()) {
            return Obligation.Kind.RELEASE;
        }
        return request.certificateOnly() ? Obligation.Kind.CERTIFICATE : Obligation.Kind.CHECK;
    }
}
