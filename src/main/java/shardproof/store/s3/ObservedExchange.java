package shardproof.store.s3;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import shardproof.store.s3.HttpTransport.Exchange;
import shardproof.store.s3.HttpTransport.Response;

/** Tells once, on the caller's thread, how an exchange has ended, so that what it holds can be given back. */
final class ObservedExchange implements Exchange {
    private final Exchange exchange;
    private final Consumer<Ending> observer;
    private boolean told;

    sealed interface Ending {}

    record Answered(Response response) implements Ending {}

    record Failed(IOException cause) implements Ending {}

    /** Nobody has asked for its answer. */
    record Dropped() implements Ending {}

    ObservedExchange(Exchange exchange, Consumer<Ending> observer) {
        this.exchange = exchange;
        this.observer = observer;
    }

    @Override
    public CompletableFuture<Void> ended() {
        return exchange.ended();
    }

    @Override
    public Duration silence() {
        return exchange.silence();
    }

    @Override
    public Duration longestSilence() {
        return exchange.longestSilence();
    }

    @Override
    public Duration answerWait() {
        return exchange.answerWait();
    }

    @Override
    public Response finish() throws IOException {
        try {
            Response response = exchange.finish();
            tell(new Answered(response));
            return response;
        } catch (IOException e) {
            tell(new Failed(e));
            throw e;
        }
    }

    @Override
    public void close() {
        exchange.close();
        tell(new Dropped());
    }

    private void tell(Ending ending) {
        if (!told) {
            told = true;
            observer.accept(ending);
        }
    }
}
