package shardproof.control;

import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.Service;
import shardproof.api.UnavailableException;
import shardproof.log.NotLeaderException;

/** A line to a service in this process, on which a test may change requests. */
public record DirectApi(Service service, UnaryOperator<Request<?>> edit) implements Api {
    @Override
    public <R> R call(Request<R> request) {
        try {
            return request.replyType()
                    .cast(service.handle("test", edit.apply(request)).join());
        } catch (CompletionException e) {
            if (e.getCause() instanceof NotLeaderException) {
                throw new UnavailableException(e.toString());
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
