package shardproof.control.runtime;

import java.util.concurrent.CompletableFuture;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.log.Log;

/** Tells the requests whose reply lets an operator delete rows, and which an outdated ledger must therefore never answer. */
public final class Stakes {
    private Stakes() {}

    public static Log.Stake of(Request<?> request) {
        return switch (request) {
            case Request.Named<?> named -> of(named.request());
            case Request.Check _, Request.Erase _, Request.Ending _ -> Log.Stake.DELETION;
            default -> Log.Stake.ANSWER;
        };
    }

    /** Fails with an {@link UnavailableException} unless the log is shown to be the latest. See {@link Log#ruleOutRecovery}. */
    public static CompletableFuture<Void> requireNoRecovery(Log log, Log.Stake stake) {
        return log.ruleOutRecovery(stake).thenAccept(doubt -> {
            if (doubt.isPresent()) {
                throw new UnavailableException(doubt.get());
            }
        });
    }
}
