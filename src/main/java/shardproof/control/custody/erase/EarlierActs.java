package shardproof.control.custody.erase;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import shardproof.api.Reply;
import shardproof.api.UnavailableException;
import shardproof.certificate.ActRecord;
import shardproof.certificate.ActVolume;
import shardproof.certificate.SigningKey;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.custody.release.FormerActs;
import shardproof.control.custody.release.Statements;
import shardproof.control.runtime.Environment;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.DoubtfulAct;

/** Answers a request whose act has been recorded before, however long ago. An act's id follows from its request's name. */
public record EarlierActs(Environment environment, Ledger ledger) {
    /** For a request that has had its answer, but whose act cannot be shown. */
    public static final Reply.Acted ANSWERED = Reply.Acted.refused(
            new Refusal(
                    Code.ALREADY_ANSWERED,
                    "a request with this key has been carried out before, and its record is no longer kept. To act again, send a new key"));

    /** The first answer, or a refusal if its act went with a forgotten job or a lost work store. Empty for a new request. */
    public CompletableFuture<Optional<Reply.Acted>> answer(String id, String job) {
        SigningKey key = Statements.signingKey(ledger);
        Act kept = ledger.findAct(id);
        if (kept != null) {
            return completedFuture(Optional.of(Statements.sign(key, kept)));
        }
        JobState state = ledger.find(job);
        return shelved(state == null ? Custody.NONE : state.custody())
                .thenApply(acts -> acts.stream()
                        .filter(act -> act.id().equals(id))
                        .findFirst()
                        .map(act -> new Reply.Acted(null, null, act, key.sign(act.statement())))
                        .or(() -> Optional.of(ANSWERED).filter(_ -> ledger.knowsAct(id))));
    }

    /** An acceptance that finds nothing to accept may repeat one whose answer was lost. */
    List<String> warningsOf(ActRecord acceptance) {
        return Streams.findLast(ledger.state(acceptance.job()).custody().acts().stream()
                        .filter(each -> acceptance.obligations().isEmpty()
                                && each.type() == Act.Type.ERASE
                                && each.reason().equals(acceptance.reason()))
                        .map(Statements::record)
                        .filter(each -> !each.unproved().isEmpty()))
                .map(earlier -> "The act " + earlier.id() + " of " + earlier.at()
                        + " has accepted a loss for the same reason, and the source may still hold the lost rows."
                        + " Delete nothing more from an earlier list or script.")
                .stream()
                .toList();
    }

    static CompletableFuture<List<DoubtfulAct>> doubtful(Session session, Custody custody) {
        return FormerActs.doubtful(session, custody);
    }

    private CompletableFuture<List<ActRecord>> shelved(Custody custody) {
        return custody.actVolumes().isEmpty()
                ? completedFuture(List.of())
                : environment.onLoop(CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return ActVolume.read(custody.actVolumes(), environment.evidence()::find)
                                        .acts();
                            } catch (IOException e) {
                                throw new UnavailableException(String.valueOf(e.getMessage()));
                            }
                        },
                        environment.readers()));
    }
}
