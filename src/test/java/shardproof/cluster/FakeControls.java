package shardproof.cluster;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.Caller;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.Service;
import shardproof.cluster.access.Authenticator;
import shardproof.cluster.access.Authority;
import shardproof.cluster.access.Credential;
import shardproof.cluster.access.Token;
import shardproof.cluster.http.ApiServer;
import shardproof.cluster.http.Backend;
import shardproof.cluster.http.ControlTransport;
import shardproof.cluster.http.NodeHealth;

/** Three real HTTPS servers with real credentials, whose leader and answers the test chooses. */
final class FakeControls implements Closeable {
    static final Reply.Deployment DEPLOYMENT = new Reply.Deployment("d", "key", List.of(), List.of());

    /** What reached the service. */
    final List<Call> calls = new CopyOnWriteArrayList<>();

    volatile Caller lastCaller;

    final CredentialSet credentials;
    final List<Cable> cables = new ArrayList<>();

    /** -1 for none. */
    volatile int leader;

    /** Returns a reply or a future of one, or throws. */
    volatile Function<Request<?>, Object> answer = _ -> DEPLOYMENT;

    volatile boolean followersTransfer;

    /** What each node says of where the others are; null for the truth. */
    volatile List<String> advertised;

    /** Runs once a node has looked up its state. */
    volatile Runnable afterHealth = () -> {};

    volatile List<Long> epochs = List.of(0L, 0L, 0L);

    private final Closer parts = Closer.create();
    private final HttpClient http;

    record Call(
            int node,
            String caller,
            Request<?> request,
            @Nullable String name) {
        Call(int node, String caller, Request<?> request) {
            this(node, caller, request, null);
        }
    }

    FakeControls(Path folder) throws IOException {
        credentials = new CredentialSet(folder);
        List<Member> members = Member.parseAll("a=127.0.0.1:10,b=127.0.0.1:20,c=127.0.0.1:30");
        credentials.complete(members);
        for (Member member : members) {
            Credential credential = credentials.of(member);
            ApiServer server = parts.register(ApiServer.start(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    credential,
                    new Authenticator(credential),
                    new Node(cables.size(), credential),
                    folder));
            cables.add(parts.register(new Cable(server.port())));
        }
        http = HttpClient.newBuilder()
                .sslContext(credentials.of(Role.READER).clientTls())
                .proxy(HttpClient.Builder.NO_PROXY)
                .build();
        parts.register(http::shutdownNow);
    }

    void failWith(RuntimeException failure) {
        answer = _ -> {
            throw failure;
        };
    }

    String url(int node) {
        return cables.get(node).url();
    }

    List<String> urls() {
        return cables.stream().map(Cable::url).toList();
    }

    Authority authority() {
        return Authority.open(credentials.folder());
    }

    ClusterClient client(Role role) {
        return ClusterClient.connect(String.join(",", urls()), credential(role));
    }

    Credential credential(Role role) {
        return role == Role.CONTROL ? new Credential(credentials.folder().resolve("a")) : credentials.of(role);
    }

    String token(Role role) {
        return credential(role).token().secret();
    }

    /** Asks as curl would: a GET if {@code body} is null, and anonymously if {@code token} is. */
    HttpResponse<String> send(int node, String path, String token, String body, String... headers)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url(node) + path));
        if (headers.length > 0) {
            request.headers(headers);
        }
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofString(body));
        }
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    @Override
    public void close() throws IOException {
        parts.close();
    }

    private final class Node implements Backend, Service {
        private final int index;
        private final Credential credential;

        Node(int index, Credential credential) {
            this.index = index;
            this.credential = credential;
        }

        @Override
        public NodeHealth health() {
            NodeHealth.State state = leader == index
                    ? NodeHealth.State.LEADER
                    : leader < 0 ? NodeHealth.State.WAITING : NodeHealth.State.FOLLOWER;
            afterHealth.run();
            return new NodeHealth(
                    credential.token().name(),
                    state,
                    "is as the test says",
                    advertised == null ? urls() : advertised,
                    null);
        }

        @Override
        public OptionalLong epoch() {
            return epochs.get(index) < 0 ? OptionalLong.empty() : OptionalLong.of(epochs.get(index));
        }

        @Override
        public Service service() {
            return leader == index ? this : null;
        }

        @Override
        public <R> Optional<R> transfer(Request.Transfer<R> request, Token caller) {
            return followersTransfer
                    ? Optional.of(handle(Caller.staying("follower"), request).join())
                    : Optional.empty();
        }

        @Override
        public Api leader(Token caller, LongConsumer answeredIn) {
            return ClusterClient.toLeader(
                            String.join(",", urls()),
                            new ControlTransport(credential, caller),
                            EpochFence.atLeast(() -> epoch().orElse(0)))
                    .reporting(answeredIn);
        }

        @Override
        @SuppressWarnings("unchecked") // The test answers for the type.
        public <R> CompletableFuture<R> handle(Caller caller, Request<R> request) {
            lastCaller = caller;
            Call call = request instanceof Request.Named<R> named
                    ? new Call(index, caller.name(), named.request(), named.name())
                    : new Call(index, caller.name(), request);
            calls.add(call);
            return CompletableFuture.completedFuture(call.request())
                    .thenApply(answer)
                    .thenCompose(reply -> reply instanceof CompletableFuture<?> later
                            ? (CompletableFuture<R>) later
                            : CompletableFuture.completedFuture((R) reply));
        }
    }
}
