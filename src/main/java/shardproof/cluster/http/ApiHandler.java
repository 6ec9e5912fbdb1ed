package shardproof.cluster.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.AtomicLongMap;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.eclipse.jetty.http.HttpFields;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.api.Api;
import shardproof.api.Caller;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.Service;
import shardproof.api.UnavailableException;
import shardproof.cluster.access.Authenticator;
import shardproof.cluster.access.Credential;
import shardproof.cluster.access.Token;
import shardproof.common.BadInputException;
import shardproof.common.Failures;
import shardproof.common.Json;
import shardproof.job.TopFolders;
import shardproof.log.NotLeaderException;
import shardproof.manifest.Manifest;

/** Answers one exchange: who asks, whether they may, and what the leader's service says. */
final class ApiHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ApiHandler.class);
    private static final String BEARER = "Bearer ";
    private static final String CONTENT_POLICY = "default-src 'none'; script-src 'self'; style-src 'self';"
            + " connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'";

    /** Those that wait for the work store on the leader itself. A mount, unlike S3, may never give up. */
    private static final Set<Class<?>> STORE_REQUESTS = Set.of(
            Request.ManifestNode.class,
            Request.Export.class,
            Request.ExportNodes.class,
            Request.ImportNode.class,
            Request.ImportNodes.class,
            Request.ExportKeys.class,
            Request.ImportKeys.class,
            Request.History.class,
            Request.OffenderBlock.class);

    private static final Duration STORE_WAIT = Duration.ofMinutes(3);
    private static final Duration HANG_UP_POLL = Duration.ofMillis(20);

    /** Short, since a caller tries the nodes in turn, and this one may only be cut off (journal/two-cores.md). */
    private static final Duration ELECTION_WAIT = Duration.ofMillis(500);

    private static final Duration ELECTION_POLL = Duration.ofMillis(100);

    private final Backend backend;
    private final Authenticator authenticator;
    private final Instant certificateExpiry;
    private final ReadLimiter reads = new ReadLimiter();

    /** Apart, so that a work store that hangs holds up no status. */
    private final ReadLimiter storeReads = new ReadLimiter();

    private final SharedAnswers statuses = new SharedAnswers(Duration.ofSeconds(1));
    private final ExportTurns exports = new ExportTurns();
    private final HeldExchanges heldExchanges;
    private final Bulkhead bulkhead = new Bulkhead();
    private final RequestReader reader;
    private final Map<String, Class<?>> requestTypes = Maps.uniqueIndex(Routes.requestTypes(), Routes::path);
    private final Map<String, Content> staticFiles = StaticFiles.load();
    private final AtomicLongMap<Integer> repliesByStatus = AtomicLongMap.create();

    ApiHandler(Backend backend, Authenticator authenticator, Credential own, Path spoolFolder) {
        reader = new RequestReader(bulkhead, spoolFolder);
        certificateExpiry = own.expiry();
        heldExchanges = new HeldExchanges(Suppliers.memoize(() -> new ControlTransport(own)));
        this.backend = backend;
        this.authenticator = authenticator;
    }

    void handle(ServerExchange exchange) throws IOException {
        stateEpoch(exchange, backend.epoch());
        try {
            route(exchange, Routes.plain(exchange.path()));
        } catch (RuntimeException e) {
            HttpFailure failure = failure(e);
            send(exchange, failure.status(), Content.json(failure.problem()));
        }
    }

    /** A node's own epoch is taken before its answer is, so that no old answer goes out under a newer one. */
    private static void stateEpoch(ServerExchange exchange, OptionalLong epoch) {
        epoch.ifPresent(number -> exchange.replyHeaders().put(Routes.EPOCH_HEADER, number));
    }

    private void route(ServerExchange exchange, String path) throws IOException {
        Class<?> requestType = requestTypes.get(path);
        Content file = staticFiles.get(path);
        if (!exchange.method().equals("GET")) {
            // Until its body has been read, the connection can carry no further request.
            exchange.replyHeaders().put("Connection", "close");
        }
        if (requestType != null) {
            requireMethod(exchange, "POST");
            Token caller = authenticate(exchange);
            if (path.equals(exchange.path())) {
                refuseEarlierClient(exchange);
            }
            hold(exchange, requestType, caller);
        } else if (path.equals(Routes.EXCHANGE)) {
            requireMethod(exchange, "GET");
            authenticate(exchange);
            List<String> others = exchange.header(Routes.LEADER_ONLY_HEADER) != null
                    ? List.of()
                    : Objects.requireNonNullElse(backend.health().servers(), List.of());
            boolean held = heldExchanges.isHeld(exchangeId(exchange), others);
            send(exchange, HTTP_OK, Content.json(new Exchange.State(held)));
        } else if (path.equals(Routes.VOTE)) {
            requireMethod(exchange, "POST");
            require(authenticate(exchange), Role.CONTROL);
            byte[] question = exchange.body().readAllBytes();
            send(exchange, HTTP_OK, Content.json(backend.vote(Json.parse(question, TopFolders.class))));
        } else if (path.equals(Routes.NODE)) {
            requireMethod(exchange, "GET");
            authenticate(exchange);
            stateEpoch(exchange, backend.epoch());
            send(exchange, HTTP_OK, Content.json(backend.health()));
        } else if (path.equals(Routes.HEALTH)) {
            requireMethod(exchange, "GET");
            NodeHealth health = backend.health();
            send(
                    exchange,
                    health.state() == NodeHealth.State.WAITING ? HTTP_UNAVAILABLE : HTTP_OK,
                    Content.json(new NodeHealth(health.node(), health.state(), null, null, null)));
        } else if (path.equals(Routes.METRICS)) {
            requireMethod(exchange, "GET");
            Token caller = authenticate(exchange);
            reads.run(caller, () -> send(exchange, HTTP_OK, metrics(caller)));
        } else if (file != null) {
            requireMethod(exchange, "GET");
            send(exchange, HTTP_OK, file);
        } else {
            throw new HttpFailure(HTTP_NOT_FOUND, "no such path; do client and cluster run the same version?");
        }
    }

    /** Up to 0.7.0, shardproof posted to the paths that scripts use. Such a client would pass over alarms. */
    private static void refuseEarlierClient(ServerExchange exchange) {
        if (exchange.header(Routes.EXCHANGE_HEADER) != null
                && Objects.toString(exchange.header("User-Agent"), "").startsWith("Java/")) {
            throw new HttpFailure(
                    HTTP_BAD_REQUEST,
                    "this is an earlier version of shardproof than the cluster runs, so upgrade it."
                            + " A program of your own must name itself in 'User-Agent'");
        }
    }

    private void hold(ServerExchange exchange, Class<?> requestType, Token caller) throws IOException {
        String id = exchangeId(exchange);
        heldExchanges.add(id);
        try {
            if (exchange.header(Routes.LEADER_ONLY_HEADER) != null && !leadsSoon()) {
                RequestReader.skip(exchange, requestType, caller.role());
                exchange.replyHeaders().remove("Connection");
                throw notLeader();
            }
            if (requestType == Request.Status.class && answersHere(exchange)) {
                answerStatus(exchange, caller);
            } else if (caller.role() == Role.READER || Request.Read.class.isAssignableFrom(requestType)) {
                (STORE_REQUESTS.contains(requestType) ? storeReads : reads)
                        .run(caller, () -> answer(exchange, requestType, caller));
            } else {
                answer(exchange, requestType, caller);
            }
        } finally {
            heldExchanges.remove(id);
        }
    }

    /** Callers that are turned away come back at once, and would take the cores that an election needs. */
    private boolean leadsSoon() {
        Stopwatch waited = Stopwatch.createStarted();
        while (backend.service() == null
                && backend.health().state() == NodeHealth.State.WAITING
                && waited.elapsed().compareTo(ELECTION_WAIT) < 0) {
            Uninterruptibles.sleepUninterruptibly(ELECTION_POLL);
        }
        return backend.service() != null;
    }

    private static NotLeaderException notLeader() {
        return new NotLeaderException("this node is not the leader");
    }

    private static String exchangeId(ServerExchange exchange) {
        return Objects.requireNonNullElse(exchange.header(Routes.EXCHANGE_HEADER), "");
    }

    private boolean answersHere(ServerExchange exchange) {
        return exchange.header(Routes.LEADER_ONLY_HEADER) != null || backend.service() != null;
    }

    /** Pages and waiting commands all poll this. A request with a job of its own is large, and so always keeps its permit. */
    private void answerStatus(ServerExchange exchange, Token caller) throws IOException {
        try (ReadLimiter.Permit permit = reads.acquire(caller);
                RequestReader.Received received = reader.read(exchange, Request.Status.class, caller.role())) {
            var request = (Request.Status) received.request();
            if (request.job() != null) {
                answer(exchange, request, caller);
                return;
            }
            exchange.replyHeaders().remove("Connection");
            require(caller, request.role());
            stateEpoch(exchange, backend.epoch());
            Bulkhead.Work<Content> own = () -> reply(exchange, request, caller, true);
            send(exchange, HTTP_OK, statuses.get(List.of(caller.name(), request), permit, own));
        }
    }

    private void answer(ServerExchange exchange, Class<?> requestType, Token caller) throws IOException {
        try (RequestReader.Received received = reader.read(exchange, requestType, caller.role())) {
            answer(exchange, received.request(), caller);
        }
    }

    private void answer(ServerExchange exchange, Request<?> body, Token caller) throws IOException {
        String name = exchange.header(Routes.NAME_HEADER);
        Request<?> request = name == null ? body : Request.Named.ifNeeded(() -> name, body);
        exchange.replyHeaders().remove("Connection");
        require(caller, request.role());
        boolean here = answersHere(exchange);
        Optional<?> transferred = !here && body instanceof Request.Transfer<?> transfer
                ? backend.transfer(transfer, caller)
                : Optional.empty();
        if (transferred.isPresent()) {
            send(exchange, HTTP_OK, Content.json(transferred.get()));
        } else if (here && body instanceof Request.Export) {
            exports.answer(() -> reply(exchange, request, caller, true), reply -> send(exchange, HTTP_OK, reply));
        } else {
            send(exchange, HTTP_OK, reply(exchange, request, caller, here));
        }
    }

    private Content reply(ServerExchange exchange, Request<?> request, Token caller, boolean here) throws IOException {
        // The request may have waited through an election, and the answer of another node comes in that node's epoch.
        var epoch = new AtomicReference<>(backend.epoch());
        LongConsumer relayed = number -> epoch.set(OptionalLong.of(number));
        Object reply;
        try {
            if (request.role() == Role.OPERATOR) {
                exchange.probeCaller();
                var waiting = new Caller(caller.name(), exchange::hasEnded);
                reply = here ? ask(waiting, request) : passOn(waiting, backend.leader(caller, relayed), request);
            } else {
                reply = here
                        ? ask(caller, request)
                        : backend.leader(caller, relayed).call(request);
            }
        } finally {
            stateEpoch(exchange, Objects.requireNonNull(epoch.get()));
        }
        if (request instanceof Request.ManifestNode && !Manifest.isPart(((Reply.Content) reply).bytes())) {
            // A reader is told the names of shard maps, scripts and slices, but these hold tenants and keys.
            require(caller, Role.OPERATOR);
        }
        return bulkhead.compute(caller.role(), () -> Content.json(reply));
    }

    /** Hangs up on the leader as soon as the caller hangs up here. */
    private static <R> R passOn(Caller caller, Api leader, Request<R> request) throws IOException {
        var reply = new FutureTask<>(() -> leader.call(request));
        Thread.startVirtualThread(reply);
        try {
            while (true) {
                try {
                    return reply.get(HANG_UP_POLL.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException e) {
                    caller.requireWaiting();
                }
            }
        } catch (ExecutionException e) {
            throw Failures.unwrap(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("this node is stopping", e);
        } finally {
            reply.cancel(true);
        }
    }

    private Content metrics(Token caller) {
        require(caller, Role.READER);
        var metrics = new Metrics();
        metrics.addNode(backend.health(), repliesByStatus.asMap(), certificateExpiry);
        try {
            Reply.Deployment deployment = ask(caller, new Request.Overview());
            metrics.addWorkers(deployment);
            for (String job : deployment.jobs()) {
                try {
                    metrics.addJob(ask(caller, new Request.Status(job, null, null, false)));
                } catch (CompletionException e) {
                    // The only fault that this request can have is a job that was forgotten since the overview.
                    if (!(e.getCause() instanceof BadInputException)) {
                        throw e;
                    }
                }
            }
        } catch (RuntimeException e) {
            HttpFailure failure = failure(e);
            if (failure.status() != Problem.NOT_LEADER && failure.status() != HTTP_UNAVAILABLE) {
                throw failure;
            }
        }
        return metrics.content();
    }

    private <R> R ask(Token caller, Request<R> request) {
        return ask(new Caller(caller.name(), () -> false, caller.role().includes(Role.OPERATOR)), request);
    }

    private <R> R ask(Caller caller, Request<R> request) {
        Service service = backend.service();
        if (service == null) {
            throw notLeader();
        }
        CompletableFuture<R> reply = service.handle(caller, request);
        return (STORE_REQUESTS.contains(request.getClass())
                        ? reply.copy().orTimeout(STORE_WAIT.toSeconds(), TimeUnit.SECONDS)
                        : reply)
                .join();
    }

    private Token authenticate(ServerExchange exchange) {
        String header = Objects.requireNonNullElse(exchange.header("Authorization"), "");
        if (!header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw new HttpFailure(HTTP_UNAUTHORIZED, "send a credential's token as 'Authorization: Bearer TOKEN'");
        }
        // Asked first, since the voucher that ends the distrust may name this very caller.
        boolean trustsPeers = backend.trustsPeers();
        Token token = authenticator
                .admit(header.substring(BEARER.length()).strip())
                .orElseThrow(
                        () -> new HttpFailure(HTTP_UNAUTHORIZED, "the token is not of this cluster, or is revoked"));
        if (token.role() == Role.CONTROL && !trustsPeers) {
            throw new UnavailableException("this node does not know yet which control nodes are revoked");
        }
        return token;
    }

    private static void require(Token caller, Role needed) {
        if (!caller.role().includes(needed)) {
            throw new HttpFailure(
                    HTTP_FORBIDDEN,
                    "the credential " + caller + " does not allow this: it takes the role " + Token.label(needed));
        }
    }

    private static void requireMethod(ServerExchange exchange, String method) {
        if (!exchange.method().equals(method)) {
            exchange.replyHeaders().put("Allow", method);
            throw new HttpFailure(HTTP_BAD_METHOD, "this path takes " + method);
        }
    }

    private static HttpFailure failure(Throwable thrown) {
        String message = String.valueOf(thrown.getMessage());
        return switch (thrown) {
            case HttpFailure failure -> failure;
            case CompletionException _ -> failure(Objects.requireNonNull(thrown.getCause()));
            case BadInputException bad
            when bad.getCause() instanceof SecurityException -> new HttpFailure(HTTP_FORBIDDEN, message);
            case BadInputException bad -> new HttpFailure(HTTP_BAD_REQUEST, bad.code(), message);
            case NotLeaderException _ -> new HttpFailure(Problem.NOT_LEADER, message);
            case UnavailableException _ -> new HttpFailure(HTTP_UNAVAILABLE, message);
            case TimeoutException _ -> new HttpFailure(HTTP_UNAVAILABLE, "the work store does not answer the leader");
            default -> {
                // Its message could quote the ledger's state, so it stays on this node.
                LOG.error("A request failed", thrown);
                yield new HttpFailure(HTTP_INTERNAL_ERROR, "the leader failed to answer; its log has the cause");
            }
        };
    }

    private void send(ServerExchange exchange, int status, Content content) throws IOException {
        repliesByStatus.incrementAndGet(status);
        HttpFields.Mutable headers = exchange.replyHeaders();
        headers.put("Content-Type", content.mediaType());
        headers.put("Cache-Control", "no-store");
        headers.put("X-Content-Type-Options", "nosniff");
        headers.put("Content-Security-Policy", CONTENT_POLICY);
        if (status == HTTP_UNAUTHORIZED) {
            headers.put("WWW-Authenticate", "Bearer");
        }
        exchange.send(status, content.bytes());
    }
}
