package shardproof.control.tasks;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import shardproof.control.runtime.Appender;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.ledger.Entry;
import shardproof.ledger.Outcome;
import shardproof.log.Log;

/** Appends one {@link Session}'s commands to the log, until that session has ended. */
final class LedgerWriter {
    private final Environment environment;
    private final Log log;
    private final Appender appender;
    private CompletableFuture<Void> inherited = Futures.done();
    private CompletableFuture<?> lastAppend = Futures.done();
    private boolean ended;

    LedgerWriter(Environment environment, Log log) {
        this.environment = environment;
        this.log = log;
        appender = new Appender(environment, log);
    }

    /** Completes on the loop. */
    CompletableFuture<Outcome> append(Entry entry) {
        if (ended) {
            return CompletableFuture.failedFuture(new CancellationException());
        }
        CompletableFuture<Outcome> outcome = appender.append(entry);
        lastAppend = outcome;
        return outcome;
    }

    /** Fails unless this node still leads. */
    CompletableFuture<Void> confirmLeading() {
        return environment.onLoop(log.barrier());
    }

    void end() {
        ended = true;
    }

    /** Follows the writer of the job's session before this one, which has ended. */
    void succeed(LedgerWriter old) {
        inherited = CompletableFuture.allOf(old.inherited, old.lastAppend).exceptionally(failure -> null);
    }

    /** Completes once nothing of the job's earlier sessions is on its way to the ledger any more. */
    CompletableFuture<Void> inherited() {
        return inherited;
    }

    boolean ended() {
        return ended;
    }
}
