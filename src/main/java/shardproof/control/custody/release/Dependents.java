package shardproof.control.custody.release;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.control.custody.proof.KnownDamage;
import shardproof.control.listing.LaterReads;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.ledger.CustodyCommand;
import shardproof.ledger.JobState;
import shardproof.ledger.Outcome;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Overlap;
import shardproof.rules.custody.Proofs;

/**
 * Other jobs' rows may depend on what only the session's job knows: that their archive has moved, or is damaged. Before the job is
 * forgotten, the rows follow its move and are proved against its findings. If either fails, the job has to stay.
 */
record Dependents(Session session) {
    /** It fails with a {@link BadInputException} if the job must stay. */
    CompletableFuture<?> settle() {
        List<JobState> others = session.ledger.others(session.job.name());
        return Futures.inTurn(others, this::followMove)
                .thenCompose(done -> Futures.inTurn(session.ledger.others(session.job.name()), this::requireUndamaged));
    }

    private CompletableFuture<Void> followMove(JobState owner) {
        var copies = new LeftCopies(session.ledger);
        List<Obligation> behind = owner.custody().open().stream()
                .filter(owed -> copies.movesFrom(owed).stream().anyMatch(this::isOwn))
                .toList();
        if (behind.isEmpty()) {
            return Futures.done();
        }
        // Rows that several jobs have taken in may have gone with any of them.
        ListMultimap<Home, Obligation> byArchive = LinkedListMultimap.create();
        behind.forEach(owed -> copies.movesFrom(owed).stream()
                .filter(move -> isOwn(move) || copies.hasMigrated(owed))
                .forEach(move -> byArchive.put(move.archive(), owed)));
        Owing owing = new Owing(session.ledger);
        Map<String, Home> homes = new HashMap<>();
        return Futures.inTurn(
                        List.copyOf(byArchive.keySet()),
                        archive -> owing.provedAt(session, archive, byArchive.get(archive))
                                .thenAccept(found -> {
                                    found.others()
                                            .unknownAmong(byArchive.get(archive))
                                            .ifPresent(unknown -> {
                                                throw new UnavailableException(unknown.reason());
                                            });
                                    found.homes().forEach(homes::putIfAbsent);
                                }))
                .thenCompose(searched -> {
                    behind.stream()
                            .filter(owed -> copies.hasMigrated(owed) != homes.containsKey(owed.id()))
                            .findFirst()
                            .ifPresent(
                                    owed -> refuse(
                                            owed,
                                            "a copy that this job has left. Verify that job on the archive that is to keep its rows, with --moved"));
                    return homes.isEmpty() ? Futures.done() : record(owner, homes);
                });
    }

    private CompletableFuture<Void> record(JobState owner, Map<String, Home> homes) {
        String job = owner.job().name();
        return session.attempt(new CustodyCommand.Prove(job, owner.revision(), Proofs.ofHomes(homes)))
                .thenAccept(outcome -> {
                    if (outcome.effect() == Outcome.Effect.STALE) {
                        throw new BadInputException("the job " + job + " has changed meanwhile; try again");
                    }
                });
    }

    private CompletableFuture<Void> requireUndamaged(JobState owner) {
        JobState own = session.state();
        var damage = new KnownDamage(session.ledger.states());
        var afterwards = new KnownDamage(session.ledger.others(own.job().name()));
        List<Obligation> believed = owner.custody().open().stream()
                .filter(owed -> !owed.isBlank() && !afterwards.mayHaveRotted(owed))
                .toList();
        return Futures.inTurn(
                List.copyOf(Multimaps.index(believed, owed -> owed.home().withNode(null))
                        .asMap()
                        .values()),
                ofHome -> {
                    List<Obligation> owed = List.copyOf(ofHome);
                    return (owed.stream().anyMatch(damage::mayHaveRotted)
                                    ? completedFuture(true)
                                    : hasReadOtherBytes(owed))
                            .thenCompose(doubted -> doubted ? requireProved(owed) : Futures.done());
                });
    }

    private CompletableFuture<Boolean> hasReadOtherBytes(List<Obligation> ofOneHome) {
        Home home = ofOneHome.getFirst().home();
        List<String> nodes = ofOneHome.stream()
                .flatMap(owed -> Stream.ofNullable(owed.home().node()))
                .distinct()
                .toList();
        return Overlap.of(home, session.state().archive()).mayShareFiles()
                ? TaskFailures.ignore(new LaterReads(session).contradict(session.state(), home.folder(), nodes), true)
                : completedFuture(false);
    }

    private CompletableFuture<Void> requireProved(List<Obligation> owed) {
        return new Owing(session.ledger)
                .provedApart(session, owed, List.of(), _ -> false)
                .thenAccept(proved -> owed.stream()
                        .filter(each -> !proved.contains(each.id()))
                        .findFirst()
                        .ifPresent(each -> refuse(each, "where this job has found damage. Audit that job first")));
    }

    private boolean isOwn(LeftCopies.Move move) {
        return move.job().equals(session.job.name());
    }

    private void refuse(Obligation owed, String why) {
        throw new BadInputException("the job %s is still needed, since the job %s owes rows in %s, %s"
                .formatted(session.job.name(), owed.job(), owed.home().folder(), why));
    }
}
