package shardproof.cluster;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.cluster.access.Credential;
import shardproof.cluster.http.ControlTransport;
import shardproof.cluster.http.Exchange;
import shardproof.cluster.http.Problem;
import shardproof.cluster.http.Routes;
import shardproof.cluster.http.SilenceDetector;
import shardproof.common.BadInputException;
import shardproof.common.Urls;

/**
 * Sends each request to whichever control node leads, or through a follower if the leader is out of reach. A request has no time limit, since a listing may take minutes.
 * Instead, while it waits, the client asks on the side who leads: it repeats the request as soon as another node does,
 * and gives up once none has for some seconds. It also repeats a request whose connection has gone silent.
 * A {@link Request.Transfer} goes to a follower first.
 */
public final class ClusterClient implements Api {
    /** Longer than a worker's poll, so that idle workers send no probes. */
    private static final Duration FIRST_PROBE_AFTER = Duration.ofMillis(1200);

    private static final Duration PROBE_EVERY = Duration.ofMillis(400);
    private static final Duration TIMEOUT = Duration.ofSeconds(6);
    private static final Duration RETRY_GAP = Duration.ofMillis(50);

    /** A transfer goes to the leader instead if a follower takes this long, and a second more for each MiB that it is sent. */
    private static final Duration FOLLOWER_WAIT = Duration.ofSeconds(15);

    /** A firewall may have forgotten several kept connections at once. */
    private static final int MAX_SILENCES = 6;

    private final ControlTransport transport;
    private final EpochFence fence;
    private final LeaderFinder finder;

    private ClusterClient(ControlTransport transport, EpochFence fence, List<URI> servers, boolean mayRelay) {
        this.fence = fence;
        this.transport = transport;
        finder = new LeaderFinder(transport, fence, servers, mayRelay);
    }

    /**
     * Opens no connection yet, and needs no closing.
     *
     * @param servers the URLs of one or more control nodes, with commas between
     * @param environment holds {@value Credential#VARIABLE}
     */
    public static ClusterClient connect(String servers, Map<String, String> environment) {
        return connect(servers, Credential.from(environment));
    }

    public static ClusterClient connect(String servers, Credential credential) {
        return connect(servers, new ControlTransport(credential), EpochFence.remembered(credential), true);
    }

    /** A client that goes through no follower, so that a request is passed on at most once. */
    static ClusterClient toLeader(String servers, ControlTransport transport, EpochFence fence) {
        return connect(servers, transport, fence, false);
    }

    private static ClusterClient connect(
            String servers, ControlTransport transport, EpochFence fence, boolean mayRelay) {
        List<URI> urls = Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(servers)
                .map(ClusterClient::parseServer)
                .toList();
        if (urls.isEmpty()) {
            throw new BadInputException("--server names no control node");
        }
        return new ClusterClient(transport, fence, urls, mayRelay);
    }

    @Override
    public <R> R call(Request<R> request) {
        return call(request, _ -> {});
    }

    /** This client, telling {@code answeredIn} the epoch of each answer or refusal before it is returned. */
    Api reporting(LongConsumer answeredIn) {
        return new Api() {
            @Override
            public <R> R call(Request<R> request) {
                return ClusterClient.this.call(request, answeredIn);
            }
        };
    }

    private <R> R call(Request<R> request, LongConsumer answeredIn) {
        try {
            Request<R> sent = Request.Named.ifNeeded(() -> UUID.randomUUID().toString(), request);
            return (sent instanceof Request.Named<R> named
                            ? new Call<>(named.request(), named.name(), answeredIn)
                            : new Call<>(sent, null, answeredIn))
                    .run();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("interrupted while waiting for the cluster");
        }
    }

    private static URI parseServer(String text) {
        try {
            URI url = URI.create(text);
            if ("https".equalsIgnoreCase(url.getScheme())
                    && url.getHost() != null
                    && url.getPort() <= 0xffff
                    && url.getUserInfo() == null
                    && List.of("", "/").contains(url.getPath())) {
                return URI.create("https://" + url.getRawAuthority());
            }
        } catch (IllegalArgumentException e) {
            // Reported below, like any other wrong form.
        }
        throw new BadInputException("--server: '" + Urls.shown(text) + "' is not of the form https://HOST:PORT");
    }

    /** One request, through all its attempts. */
    private final class Call<R> {
        private final Request<R> request;
        private final @Nullable String name;
        private final LongConsumer answeredIn;
        private long giveUpAtNanos;
        private int silences;

        Call(Request<R> request, @Nullable String name, LongConsumer answeredIn) {
            this.answeredIn = answeredIn;
            this.name = name;
            this.request = request;
        }

        R run() throws InterruptedException {
            byte[] body = transport.body(request);
            finder.keepWarm();
            URI follower = request instanceof Request.Transfer ? finder.anyFollower() : null;
            if (follower != null) {
                try {
                    return interpret(sendToFollower(follower, body));
                } catch (IOException | UnavailableException e) {
                    finder.passOver(follower);
                }
            }
            resetDeadline();
            URI server = finder.presumed();
            while (true) {
                if (server == null) {
                    server = finder.find(timeLeft());
                }
                if (server == null) {
                    throw finder.failure();
                }
                try {
                    return interpret(send(server, body));
                } catch (IOException e) {
                    finder.distrust(server);
                    if (!timeLeft().isPositive()) {
                        throw new UnavailableException(
                                "the cluster has no majority, or no steady leader: " + server + ": " + e.getMessage());
                    }
                    Thread.sleep(RETRY_GAP);
                    server = finder.presumed();
                }
            }
        }

        private ControlTransport.Response send(URI server, byte[] body) throws IOException, InterruptedException {
            boolean leaderOnly = !finder.relays(server);
            Exchange attempt = new Exchange();
            SilenceDetector silence = new SilenceDetector(transport, server, attempt);
            var exchange = new FutureTask<>(
                    () -> transport.post(server, Routes.path(request.getClass()), body, leaderOnly, name, attempt));
            ControlTransport.THREADS.execute(exchange);
            try {
                for (Duration wait = FIRST_PROBE_AFTER; ; ) {
                    try {
                        return exchange.get(wait.toNanos(), TimeUnit.NANOSECONDS);
                    } catch (TimeoutException e) {
                        wait = watch(server);
                        if (!exchange.isDone() && silence.isSilent()) {
                            throw silent(server);
                        }
                    }
                }
            } catch (ExecutionException e) {
                Throwable cause = Throwables.getCauseAs(e, Throwable.class);
                throw new IOException(String.valueOf(cause), cause);
            } finally {
                exchange.cancel(true);
            }
        }

        private ControlTransport.Response sendToFollower(URI follower, byte[] body)
                throws IOException, InterruptedException {
            var exchange = new FutureTask<>(
                    () -> transport.post(follower, Routes.path(request.getClass()), body, false, null, new Exchange()));
            ControlTransport.THREADS.execute(exchange);
            try {
                return exchange.get(FOLLOWER_WAIT.toSeconds() + (body.length >> 20), TimeUnit.SECONDS);
            } catch (ExecutionException | TimeoutException e) {
                throw new IOException(e);
            } finally {
                exchange.cancel(true);
            }
        }

        private IOException silent(URI server) {
            if (++silences == MAX_SILENCES) {
                throw new UnavailableException(server
                        + ": connections keep going silent although the node is up; check the network on the way");
            }
            return new IOException("the connection has gone silent");
        }

        /** Throws unless the server is still worth waiting for, and returns how long to wait before the next look. */
        private Duration watch(URI server) throws IOException, InterruptedException {
            URI leader = finder.find(PROBE_EVERY);
            if (server.equals(leader)) {
                resetDeadline();
                return PROBE_EVERY;
            }
            if (leader != null) {
                resetDeadline();
                throw new IOException("no answer, and " + leader + " leads now");
            }
            if (!timeLeft().isPositive()) {
                finder.distrust(server);
                throw finder.failure();
            }
            return Duration.ZERO;
        }

        private R interpret(ControlTransport.Response response) throws IOException {
            if (response.status() == Problem.NOT_LEADER) {
                throw new IOException(response.parse(Problem.class).error());
            }
            if (response.status() == HttpURLConnection.HTTP_NOT_FOUND) {
                throw new BadInputException("a control node runs another version of shardproof than this one."
                        + " Install one version on every node and client, and restart the nodes");
            }
            fence.admit(response.epoch());
            answeredIn.accept(response.epoch());
            if (response.status() == HttpURLConnection.HTTP_OK) {
                R reply = response.parse(request.replyType());
                if (reply instanceof Reply.Assigned assigned) {
                    finder.beOneOf(assigned.workers());
                }
                return reply;
            }
            Problem problem = response.parse(Problem.class);
            String error = problem.error();
            if (response.status() < HttpURLConnection.HTTP_INTERNAL_ERROR) {
                var refused = new BadInputException(problem.code(), error);
                if (response.status() == HttpURLConnection.HTTP_FORBIDDEN) {
                    // A follower passes this status on.
                    refused.initCause(new SecurityException(error));
                }
                throw refused;
            }
            throw new UnavailableException(error);
        }

        private void resetDeadline() {
            giveUpAtNanos = System.nanoTime() + TIMEOUT.toNanos();
        }

        private Duration timeLeft() {
            return Duration.ofNanos(giveUpAtNanos - System.nanoTime());
        }
    }
}
