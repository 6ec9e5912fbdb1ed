package shardproof.log.raft.admission;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.common.Json;
import shardproof.log.raft.Membership;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.Roster;
import shardproof.log.raft.ratis.RatisSettings;

/**
 * Asks the other control nodes for their states, on Ratis's port and under its TLS. It also finds a node that has been
 * replaced at a new address, since the only node that can win an election may have been started with the old one.
 */
public final class Peers implements AutoCloseable {
    public static final String SERVICE = "shardproof.Gate";

    private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(8);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

    /** How long a minority is waited for: this, or some round trips if that is longer. */
    private static final Duration GRACE = Duration.ofSeconds(2);

    private static final int GRACE_ROUND_TRIPS = 4;
    private static final MethodDescriptor<PeerStateRequest, PeerState> ASK = MethodDescriptor.newBuilder(
                    json(PeerStateRequest.class), json(PeerState.class))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(SERVICE + "/Ask")
            .build();

    private final ReplicaConfig config;
    private final SslContext tls;
    private final Map<String, PeerChannel> channels = new ConcurrentHashMap<>();

    /** The addresses that peers gave when they last asked to catch up, and that have not been tried since. */
    private final Map<String, String> announced = new ConcurrentHashMap<>();

    /** Why peers that run have refused this node's last request. */
    private final Map<String, String> refusals = new ConcurrentSkipListMap<>();

    private final AtomicReference<@Nullable Settled> settled = new AtomicReference<>();
    private final Membership membership;
    private boolean closed;

    public Peers(ReplicaConfig config, Membership membership) {
        this.config = config;
        this.membership = membership;
        this.tls = GrpcUtil.buildSslContextForClient(RatisSettings.tls(config));
    }

    public ServerServiceDefinition service(Function<PeerStateRequest, PeerState> answer) {
        ServerCalls.UnaryMethod<PeerStateRequest, PeerState> method = (request, reply) -> {
            Optional<String> difference = difference(request);
            if (difference.isPresent()) {
                reply.onError(Status.FAILED_PRECONDITION
                        .withDescription(difference.get())
                        .asException());
                return;
            }
            if (request.catchUp() != null) {
                announced.put(request.from(), request.catchUp().address());
            }
            Optional.ofNullable(request.settled()).ifPresent(this::passOn);
            Optional.ofNullable(request.roster()).ifPresent(this::hear);
            try {
                reply.onNext(answer.apply(request));
                reply.onCompleted();
            } catch (IllegalStateException logClosed) {
                reply.onError(Status.UNAVAILABLE.asException());
            }
        };
        return ServerServiceDefinition.builder(SERVICE)
                .addMethod(ASK, ServerCalls.asyncUnaryCall(method))
                .build();
    }

    /** A node that is not heard gets neither a floor nor a vote. */
    private Optional<String> difference(PeerStateRequest request) {
        if (request.version() != PeerStateRequest.VERSION || !config.release().equals(request.release())) {
            return Optional.of("it runs the release " + config.release() + ", and all control nodes must run the same");
        }
        Roster own = membership.roster();
        Roster theirs = request.roster();
        if (!config.group().toString().equals(request.cluster()) || theirs == null || own.conflictsWith(theirs)) {
            return Optional.of(
                    "its cluster begins with the control nodes " + own.founders()
                            + ". All nodes of a new cluster must have the same --controls, and one that joins later an empty folder");
        }
        if (!config.markFolder().equals(request.markFolder())) {
            return Optional.of("it keeps its marks in " + config.markFolder() + ", and all must have the same --work");
        }
        return Optional.empty();
    }

    /** A sentence for each peer that is revoked, or that runs and will not hear this node, each followed by a space. */
    public String refusals() {
        return Stream.concat(
                        membership.others().stream()
                                .filter(config.revoked()::refuses)
                                .map(name -> name + " is revoked, so it cannot come back. "),
                        refusals.entrySet().stream()
                                .filter(refusal -> membership.roster().includes(refusal.getKey()))
                                .map(refusal -> refusal.getKey() + " refuses this node: " + refusal.getValue() + ". "))
                .collect(joining());
    }

    /** Why that peer, which runs, will not hear this node. */
    public Optional<String> refusalBy(String name) {
        return Optional.ofNullable(refusals.get(name));
    }

    /** Has the next request to that node dial its address anew. */
    public void hangUp(String name) {
        Optional.ofNullable(channels.get(name)).ifPresent(PeerChannel::drop);
    }

    /** How long the quickest peers that make a majority with this node have lately taken to answer. */
    public Duration roundTrip() {
        return membership.others().stream()
                .map(channels::get)
                .filter(Objects::nonNull)
                .map(PeerChannel::roundTrip)
                .filter(Duration::isPositive)
                .sorted()
                .limit(membership.quorum().majority() - 1L)
                .reduce(Duration.ZERO, (_, slower) -> slower);
    }

    /** Keeps that word unless a later one is known, and tells it with every request from now on. */
    public void passOn(Settled word) {
        settled.updateAndGet(known -> known == null ? word : known.latest(word));
    }

    public Optional<Settled> settled() {
        return Optional.ofNullable(settled.get());
    }

    /** How many connections to that peer have been given up. */
    public long drops(String name) {
        PeerChannel peer = channels.get(name);
        return peer == null ? 0 : peer.drops();
    }

    /** The states of those that answer in time, but for any that another shows to be revoked. None while peers are distrusted. */
    public List<PeerState> askAll(PeerStateRequest.@Nullable CatchUp catchUp) {
        return ask(membership.others(), catchUp);
    }

    /** The same, but with the nodes that only the settings name, from which this one may learn of a recovery. */
    public List<PeerState> askContacts(PeerStateRequest.@Nullable CatchUp catchUp) {
        return ask(
                membership.contacts().keySet().stream()
                        .filter(name -> !name.equals(config.name()))
                        .toList(),
                catchUp);
    }

    /** A second round, which does not wait for the peers that were silent in the first. */
    public List<PeerState> askAgain(List<PeerState> first) {
        return ask(first.stream().map(PeerState::name).toList(), null);
    }

    private List<PeerState> ask(List<String> names, PeerStateRequest.@Nullable CatchUp catchUp) {
        var answers = names.stream().map(name -> ask(name, catchUp)).toList();
        AnswerRound.await(
                answers,
                membership.quorum().majority() - 1,
                Comparators.max(GRACE, roundTrip().multipliedBy(GRACE_ROUND_TRIPS)));
        for (int i = 0; i < names.size(); i++) {
            if (!answers.get(i).isDone()) {
                requireNonNull(channels.get(names.get(i))).overdue();
            }
        }
        List<PeerState> heard = answers.stream()
                .flatMap(answer -> answer.getNow(Optional.empty()).stream())
                .toList();
        heard.forEach(peer -> config.revoked().hear(peer.name(), peer.revoked()));
        if (config.revoked().distrust().isPresent()) {
            return List.of();
        }
        List<PeerState> trusted = heard.stream()
                .filter(peer -> !config.revoked().refuses(peer.name()))
                .toList();
        trusted.forEach(peer -> hear(peer.roster()));
        return trusted;
    }

    /** A revoked node could otherwise make itself the only peer that this one has to hear. */
    private void hear(Roster roster) {
        if (config.revoked().distrust().isEmpty()) {
            membership.hear(roster);
        }
    }

    public synchronized CompletableFuture<Optional<PeerState>> ask(
            String name, PeerStateRequest.@Nullable CatchUp catchUp) {
        String address = membership.contacts().get(name);
        if (closed
                || address == null
                || name.equals(config.name())
                || config.revoked().refuses(name)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        PeerChannel peer = channels.computeIfAbsent(name, _ -> new PeerChannel());
        ManagedChannel channel = peer.get(() -> connect(address));
        var took = Stopwatch.createStarted();
        return call(name, channel, catchUp, status -> {
                    note(name, status);
                    switch (status.getCode()) {
                        case OK, FAILED_PRECONDITION -> peer.answered(took.elapsed());
                        case DEADLINE_EXCEEDED -> peer.timedOut(channel);
                        default -> peer.failed(channel);
                    }
                })
                .thenApply(answer -> {
                    if (answer.isEmpty()) {
                        tryAnnounced(name, peer);
                    }
                    return answer;
                });
    }

    private void note(String name, Status status) {
        if (status.getCode() == Status.Code.FAILED_PRECONDITION) {
            // Releases up to 0.5.0 give no reason.
            refusals.put(name, Objects.requireNonNullElse(status.getDescription(), "it runs an earlier release"));
        } else {
            refusals.remove(name);
        }
    }

    /**
     * Takes a silent peer's announced address if it answers there, under a certificate for that host, with an empty disk.
     * A node that has been a member may be the machine that was replaced, and two nodes under one name could form two
     * majorities.
     */
    private void tryAnnounced(String name, PeerChannel old) {
        String address = announced.remove(name);
        String known = membership.addresses().get(name);
        if (address == null || known == null || address.equals(known)) {
            return;
        }
        ManagedChannel channel = connect(address);
        var _ = call(name, channel, null, _ -> {}).thenAccept(answer -> {
            channel.shutdownNow();
            if (answer.filter(peer -> !peer.joined()).isPresent() && membership.move(name, address)) {
                old.drop();
                LOG.warn("{} has been replaced at {}. Change --controls before this node's next start.", name, address);
            }
        });
    }

    private CompletableFuture<Optional<PeerState>> call(
            String name, ManagedChannel channel, PeerStateRequest.@Nullable CatchUp catchUp, Consumer<Status> outcome) {
        var answer = new CompletableFuture<Optional<PeerState>>();
        var options = CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        var request = new PeerStateRequest(
                PeerStateRequest.VERSION,
                config.group().toString(),
                config.release(),
                config.markFolder(),
                config.name(),
                catchUp,
                settled.get(),
                membership.roster());
        var observer = new StreamObserver<PeerState>() {
            @Override
            public void onNext(PeerState report) {
                boolean right = name.equals(report.name());
                outcome.accept(right ? Status.OK : Status.NOT_FOUND);
                answer.complete(Optional.of(report).filter(_ -> right));
            }

            @Override
            public void onError(Throwable error) {
                outcome.accept(Status.fromThrowable(error));
                answer.complete(Optional.empty());
            }

            @Override
            public void onCompleted() {
                answer.complete(Optional.empty());
            }
        };
        // A request asked while serving a call must not be cancelled with that call.
        Context.ROOT.run(() -> ClientCalls.asyncUnaryCall(channel.newCall(ASK, options), request, observer));
        return answer;
    }

    @Override
    public synchronized void close() {
        closed = true;
        channels.values().forEach(PeerChannel::drop);
    }

    private ManagedChannel connect(String address) {
        return NettyChannelBuilder.forTarget("dns:///" + address)
                .proxyDetector(_ -> null)
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
                .sslContext(tls)
                .disableRetry()
                .build();
    }

    private static <T> MethodDescriptor.Marshaller<T> json(Class<T> type) {
        return new MethodDescriptor.Marshaller<>() {
            @Override
            public InputStream stream(T value) {
                return new ByteArrayInputStream(Json.bytes(value));
            }

            @Override
            public T parse(InputStream in) {
                return Json.MAPPER.readValue(in, type);
            }
        };
    }
}
