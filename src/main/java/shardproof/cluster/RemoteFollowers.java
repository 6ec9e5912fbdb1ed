package shardproof.cluster;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import shardproof.cluster.http.Backend;
import shardproof.cluster.http.ControlTransport;
import shardproof.cluster.http.Exchange;
import shardproof.cluster.http.Routes;
import shardproof.common.Json;
import shardproof.control.runtime.Followers;
import shardproof.job.TopFolders;
import shardproof.store.Place;

/** Asks the other control nodes over HTTPS where they find a job's folders. */
final class RemoteFollowers implements Followers {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final Supplier<Map<String, URI>> others;
    private final Supplier<ControlTransport> transport;

    /** {@code others} are by name. */
    RemoteFollowers(Supplier<Map<String, URI>> others, Supplier<ControlTransport> transport) {
        this.others = others;
        this.transport = transport;
    }

    @Override
    public Map<String, CompletableFuture<Map<String, Place>>> ask(TopFolders folders) {
        return Map.copyOf(Maps.transformValues(others.get(), node -> ask(node, folders)));
    }

    private CompletableFuture<Map<String, Place>> ask(URI node, TopFolders folders) {
        CompletableFuture<Map<String, Place>> answer = new CompletableFuture<>();
        FutureTask<Boolean> exchange = new FutureTask<>(() -> {
            try {
                return answer.complete(post(node, folders));
            } catch (IOException e) {
                return answer.completeExceptionally(e);
            }
        });
        ControlTransport.THREADS.execute(exchange);
        return answer.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).whenComplete((_, failure) -> {
            if (failure instanceof TimeoutException) {
                exchange.cancel(true);
            }
        });
    }

    private Map<String, Place> post(URI node, TopFolders folders) throws IOException {
        ControlTransport.Response response =
                transport.get().post(node, Routes.VOTE, Json.bytes(folders), true, null, new Exchange());
        if (response.status() != HttpURLConnection.HTTP_OK) {
            throw new IOException(node + " answers with the status " + response.status());
        }
        return response.parse(Backend.Vote.class).places();
    }
}
