package shardproof.control.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import shardproof.ledger.Entry;
import shardproof.ledger.Outcome;
import shardproof.log.Log;

/** Appends entries of any size to the log, in the order of the calls. Used only on the leader's loop. */
public final class Appender {
    private final Environment environment;
    private final Log log;

    /** The last entry that has yet to hand all its bytes to the log, and that later ones must not overtake. */
    private CompletableFuture<?> queued = Futures.done();

    public Appender(Environment environment, Log log) {
        this.environment = environment;
        this.log = log;
    }

    /** Completes on the loop, and fails if the ledger refuses the entry. */
    public CompletableFuture<Outcome> append(Entry entry) {
        byte[] bytes = entry.encode();
        boolean fits = bytes.length <= Log.MAX_ENTRY_BYTES;
        if (fits && queued.isDone()) {
            return send(bytes);
        }
        CompletableFuture<Outcome> outcome = queued.thenCompose(before -> fits ? send(bytes) : sendInParts(bytes));
        queued = outcome.exceptionally(failure -> null);
        return outcome;
    }

    /** One part at a time, so that the entries of other jobs pass in between. */
    private CompletableFuture<Outcome> sendInParts(byte[] whole) {
        List<byte[]> parts = Entry.parts(whole, environment.randomId());
        CompletableFuture<Outcome> last = send(parts.getFirst());
        for (int index = 1; index < parts.size(); index++) {
            int next = index;
            last = last.thenCompose(before -> send(parts.get(next)));
        }
        return last;
    }

    private CompletableFuture<Outcome> send(byte[] bytes) {
        return environment.onLoop(log.append(bytes)).thenApply(Outcome::decode);
    }
}
