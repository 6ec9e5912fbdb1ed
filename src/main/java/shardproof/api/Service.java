package shardproof.api;

import java.util.concurrent.CompletableFuture;

/** What answers requests on the leader. The transport has already checked {@link Request#role}. */
public interface Service {
    /**
     * Never blocks. The future fails with {@code BadInputException}, {@link UnavailableException} or {@code
     * NotLeaderException}, perhaps inside a {@code CompletionException}.
     */
    <R> CompletableFuture<R> handle(Caller caller, Request<R> request);

    /** The same for a caller that stays. */
    default <R> CompletableFuture<R> handle(String caller, Request<R> request) {
        return handle(Caller.staying(caller), request);
    }
}
