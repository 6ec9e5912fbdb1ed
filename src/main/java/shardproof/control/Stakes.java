package shardproof.control;

import shardproof.api.Request;
import shardproof.log.Log;

/** Tells the requests after which an operator may delete rows, and which an outdated ledger must therefore never grant. */
public final class Stakes {
    private Stakes() {}

    public static Log.Stake of(Request<?> request) {
        return switch (request) {
            case Request.Named<?> named -> of(named.request());
            case Request.Check _, Request.Erase _, Request.Ending _ -> Log.Stake.DELETION;
            case Request.Verify verify when verify.release() -> Log.Stake.DELETION;
            default -> Log.Stake.ANSWER;
        };
    }
}
