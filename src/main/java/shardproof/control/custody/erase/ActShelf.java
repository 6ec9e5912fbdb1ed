package shardproof.control.custody.erase;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.certificate.ActRecord;
import shardproof.certificate.ActVolume;
import shardproof.certificate.SigningKey;
import shardproof.common.Json;
import shardproof.control.custody.release.Statements;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.tasks.Session;
import shardproof.ledger.ErasureCommand;
import shardproof.ledger.JobState;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Amendments;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.DoubtfulAct;
import shardproof.rules.custody.FormerWithdrawals;
import shardproof.rules.custody.Obligation;
import shardproof.workstore.EvidenceStore;

/** Moves the acts of closed erasures to the evidence, so that daily erasures do not fill the ledger. */
record ActShelf(Session session) {
    /** So many stay, so that a repeated request still finds its act. A volume has as many again. */
    static final int KEPT_ACTS = 16;

    /** Whatever goes wrong is left to the next erasure. */
    CompletableFuture<?> tidy() {
        return TaskFailures.succeeds(Futures.inTurn(
                session.ledger.states().stream().filter(job -> !job.temporary()).toList(), this::tidy));
    }

    private CompletableFuture<Void> tidy(JobState job) {
        Custody custody = job.custody();
        // The gate needs the first act that states each obligation's loss.
        Set<String> losing = new HashSet<>();
        // It needs the doubtful acts as well, and the first that has ended each obligation's doubts.
        Set<String> doubtful =
                DoubtfulAct.among(Statements.erasures(custody), custody, session.ledger.custodies()).stream()
                        .flatMap(each -> Stream.ofNullable(each.doubt().act()))
                        .collect(Collectors.toSet());
        Set<String> unsettled = custody.open().stream()
                .filter(owed -> !Amendments.of(owed).doubts().isEmpty())
                .map(Obligation::id)
                .collect(Collectors.toCollection(HashSet::new));
        String firstJudged = FormerWithdrawals.firstJudged(custody);
        List<Act> closed = custody.acts().stream()
                .filter(act -> !doubtful.contains(act.id()) && !act.id().equals(firstJudged))
                .filter(act -> act.type() == Act.Type.ERASE
                        && session.ledger.custodies().stream().allMatch(any -> any.erasure(act.id()) == null))
                .filter(act -> {
                    ActRecord record = Statements.record(act);
                    boolean settles = unsettled.removeAll(Set.copyOf(DoubtfulAct.settledBy(record)));
                    return !losing.addAll(record.unproved()) && !settles;
                })
                .toList();
        if (closed.size() < 2 * KEPT_ACTS) {
            return Futures.done();
        }
        List<Act> oldest = closed.subList(0, closed.size() - KEPT_ACTS);
        SigningKey key = Statements.signingKey(session.ledger);
        var evidence = new EvidenceStore(session.environment.store(), session.environment.workFolder());
        return session.offLoop(() -> evidence.put(Json.bytes(new ActVolume(
                        custody.actVolumes(), Lists.transform(oldest, act -> key.sign(act.statement()))))))
                .thenCompose(volume -> new ErasureLog(session)
                        .append(new ErasureCommand.ShelveActs(
                                job.job().name(),
                                ImmutableSortedSet.copyOf(Lists.transform(oldest, Act::id)),
                                ImmutableSortedSet.copyOf(custody.actVolumes()),
                                volume)))
                .thenRun(() -> {});
    }
}
