package shardproof.api;

import shardproof.job.TopFolders;
import shardproof.store.Store;

/** Has a request say where its sender finds the job's input, since that is where a deletion would go. */
public final class ClientPlaces {
    private ClientPlaces() {}

    /** Asks the service for the folders if the request has no job file. */
    @SuppressWarnings("unchecked") // Each branch returns a request of its own type.
    public static <R> Request<R> addTo(Request<R> request, Api service, Store store) {
        return (Request<R>)
                switch (request) {
                    case Request.Verify verify ->
                        verify.withPlaces(TopFolders.of(verify.job()).vote(store));
                    case Request.Erase erase ->
                        erase.withPlaces(TopFolders.of(erase.job()).vote(store));
                    case Request.Audit audit ->
                        audit.withPlaces(TopFolders.of(audit.job()).vote(store));
                    case Request.Check check
                    when !check.certificateOnly() ->
                        check.withPlaces(
                                (check.job() != null ? TopFolders.of(check.job()) : service.call(new Request.Folders()))
                                        .ofDeletions(store));
                    default -> request;
                };
    }
}
