package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.certificate.ActVolume;
import shardproof.control.runtime.Appender;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.ledger.Entry;
import shardproof.ledger.ErasureCommand;
import shardproof.rules.custody.Amendments;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Doubt;
import shardproof.rules.custody.DoubtfulAct;
import shardproof.rules.custody.FormerCustody;
import shardproof.rules.custody.Obligation;

/** Finds the doubtful acts of 0.7.0, also among those that have left the ledger. */
public final class FormerActs {
    private FormerActs() {}

    /** Those of a job's acts, shelved or not, by which an earlier version may have freed too much. */
    public static CompletableFuture<List<DoubtfulAct>> doubtful(Session session, Custody recorded) {
        Custody custody = withUnseenRestores(session, recorded);
        CompletableFuture<ActVolume.Chain> shelved = custody.actVolumes().isEmpty()
                ? completedFuture(new ActVolume.Chain(List.of(), true))
                : session.offLoop(() -> ActVolume.read(custody.actVolumes(), session.environment.evidence()::find));
        return shelved.thenCompose(chain -> {
            List<DoubtfulAct> found = DoubtfulAct.among(
                    Stream.concat(chain.acts().stream(), Statements.erasures(custody).stream())
                            .toList(),
                    custody,
                    session.ledger.custodies());
            return (chain.whole() && !session.state().temporary()
                            ? keep(session, custody, awaiting(custody, recorded), found)
                            : Futures.done())
                    .thenApply(kept -> found.stream()
                            .filter(each -> !chain.whole() || each.doubt().sign() != Doubt.Sign.UNREAD)
                            .toList());
        });
    }

    /** Has the ledger keep the doubts of all acts that 0.7.0 has shelved, so that the gate sees them, and no wipe loses them. */
    static CompletableFuture<?> recallDoubts(Session session) {
        return Futures.each(
                session.ledger.custodies().stream()
                        .filter(custody -> !awaiting(withUnseenRestores(session, custody), custody)
                                .isEmpty())
                        .toList(),
                custody -> doubtful(session, custody));
    }

    /** Of daily erasures that are all in the same doubt, it keeps the first. */
    private static CompletableFuture<?> keep(
            Session session, Custody custody, List<String> awaiting, List<DoubtfulAct> found) {
        if (awaiting.isEmpty()) {
            return Futures.done();
        }
        Table<String, Doubt.Sign, Doubt> first = TreeBasedTable.create();
        for (DoubtfulAct each : found) {
            Doubt doubt = each.doubt();
            if (doubt.act() != null && custody.erasure(doubt.act()) == null) {
                each.obligations().forEach(owed -> first.row(owed.id()).putIfAbsent(doubt.sign(), doubt));
            }
        }
        awaiting.forEach(id -> Amendments.of(requireNonNull(custody.find(id))).doubts().stream()
                .filter(doubt -> doubt.sign() == Doubt.Sign.POSSIBLY_REUSED)
                .forEach(doubt -> first.put(id, doubt.sign(), doubt)));
        return new Appender(session.environment, session.log)
                .append(Entry.of(new ErasureCommand.KeepDoubts(
                        Maps.toMap(awaiting, id -> List.copyOf(first.row(id).values())))));
    }

    private static Custody withUnseenRestores(Session session, Custody custody) {
        return session.state().restored() ? FormerCustody.doubtingVerdicts(custody) : custody;
    }

    /** The ids of the obligations that may have doubts which the ledger has not {@code recorded}. */
    private static List<String> awaiting(Custody custody, Custody recorded) {
        return custody.open().stream()
                .filter(owed -> Amendments.of(owed).awaitsVolumes() || !Objects.equals(owed, recorded.find(owed.id())))
                .map(Obligation::id)
                .toList();
    }
}
