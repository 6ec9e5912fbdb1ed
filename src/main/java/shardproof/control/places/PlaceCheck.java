package shardproof.control.places;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;

/** Keeps from the gate the claims of a client at another place, since its deletion would go there. */
public final class PlaceCheck {
    private PlaceCheck() {}

    /** Has {@code gate} judge the other claims, and answers for all in their order. */
    public static CompletableFuture<Reply.Checked> around(
            JobPlaces places, Request.Check request, Function<Request.Check, CompletableFuture<Reply.Checked>> gate) {
        List<Integer> shards =
                request.claims().stream().map(Request.Claim::shard).toList();
        Map<Integer, Refusal> refused = new HashMap<>(places.refusals(request.places(), shards));
        List<Request.Claim> rest = request.claims().stream()
                .filter(claim -> !refused.containsKey(claim.shard()))
                .toList();
        CompletableFuture<Reply.Checked> judged = rest.isEmpty() && !refused.isEmpty()
                ? CompletableFuture.completedFuture(new Reply.Checked(List.of()))
                : gate.apply(request.withClaims(rest));
        return judged.exceptionallyCompose(failure -> {
                    // That no worker is at the job's place is no outage: it lasts until somebody acts.
                    Refusal ofWorkers = places.refusalOfAllWorkers();
                    if (!(Futures.cause(failure) instanceof UnavailableException)
                            || ofWorkers == null
                            || ofWorkers.code() != Code.PLACE_DIFFERS) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    shards.forEach(shard -> refused.putIfAbsent(shard, ofWorkers));
                    return CompletableFuture.completedFuture(new Reply.Checked(List.of()));
                })
                .thenApply(checked -> new Reply.Checked(
                        merge(shards, refused, checked.outcomes().iterator()), checked.waivers()));
    }

    private static List<Reply.Outcome> merge(
            List<Integer> shards, Map<Integer, Refusal> refused, Iterator<Reply.Outcome> others) {
        return shards.stream()
                .map(shard -> {
                    Refusal refusal = refused.get(shard);
                    return refusal == null ? others.next() : Reply.Outcome.refused(shard, refusal);
                })
                .toList();
    }
}
