package shardproof.cluster;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import shardproof.api.UnavailableException;
import shardproof.cluster.http.ControlTransport;
import shardproof.cluster.http.NodeHealth;
import shardproof.cluster.http.Problem;
import shardproof.cluster.http.Routes;
import shardproof.common.BadInputException;

/**
 * Asks control nodes who leads, all at once, so that a silent one delays nothing. A client's threads share the probes:
 * each node has at most one under way. Nodes name each other, so any one address is enough to begin with. If the
 * leader cannot be reached from here, a follower stands in for it, and passes requests on.
 */
final class LeaderFinder {
    private static final long PROBE_GAP_NANOS = Duration.ofMillis(200).toNanos();

    /** How long the presumed leader has to confirm itself before the others are asked too. */
    private static final long HEAD_START_NANOS = Duration.ofMillis(150).toNanos();

    /** How long the leader has to answer after a follower has, before that follower stands in for it. */
    private static final long RELAY_AFTER_NANOS = Duration.ofMillis(500).toNanos();

    /** Half the time for which an idle connection is kept. */
    private static final long KEEP_WARM_NANOS = Duration.ofSeconds(10).toNanos();

    /** What a new leader is given for each worker's handshake. All of it must fit well within a lease. */
    private static final long TURN_NANOS = Duration.ofMillis(5).toNanos() / 2;

    private static final int MAX_TURNS = 1000;
    private static final int MAX_SERVERS = 64;

    private final ControlTransport transport;
    private final EpochFence fence;
    private final boolean mayRelay;
    private final Map<URI, Node> nodes = new LinkedHashMap<>();
    private @Nullable URI leader;
    private int crowd;
    private long quietUntilNanos = System.nanoTime();

    private static final class Node {
        boolean probing;
        long askedAtNanos = System.nanoTime() - PROBE_GAP_NANOS;
        long answeredAtNanos = askedAtNanos;
        Answer answer = new Answer(Kind.SILENT, "no answer", List.of());
    }

    private enum Kind {
        LEADS,
        FOLLOWS,
        KNOWS_NO_LEADER,
        SILENT,
        /** It distrusts this credential, or the credential distrusts it. Waiting will not help. */
        FOREIGN
    }

    private record Answer(Kind kind, String detail, List<String> servers) {}

    LeaderFinder(ControlTransport transport, EpochFence fence, List<URI> servers, boolean mayRelay) {
        this.fence = fence;
        this.mayRelay = mayRelay;
        this.transport = transport;
        servers.forEach(server -> nodes.put(server, new Node()));
    }

    /** Whether requests to this node must be passed on. */
    synchronized boolean relays(URI server) {
        Node node = nodes.get(server);
        return mayRelay && node != null && node.answer.kind() == Kind.FOLLOWS;
    }

    /** The last node that said it leads, or that stands in for the leader, unless it has failed since. */
    synchronized @Nullable URI presumed() {
        return leader;
    }

    /** Any node that has last said that it follows, and has not failed since; or null. */
    synchronized @Nullable URI anyFollower() {
        List<URI> followers = nodes.keySet().stream().filter(this::relays).toList();
        return followers.isEmpty()
                ? null
                : followers.get(ThreadLocalRandom.current().nextInt(followers.size()));
    }

    /** Passes a follower over until it answers a probe again. */
    synchronized void passOver(URI follower) {
        Objects.requireNonNull(nodes.get(follower)).answer = new Answer(Kind.SILENT, "no answer", List.of());
    }

    /** Keeps a connection open to each follower, so that a new leader need not do every client's handshake at once. The answers name any new members. */
    synchronized void keepWarm() {
        long now = System.nanoTime();
        nodes.forEach((server, node) -> {
            if (!node.probing && now - node.askedAtNanos >= KEEP_WARM_NANOS) {
                ask(server, node, now);
            }
        });
    }

    /** Says how many workers there are. After a fail-over each waits a random time, so that operators get through first. */
    synchronized void beOneOf(int clients) {
        crowd = Math.min(clients, MAX_TURNS);
    }

    synchronized void distrust(URI server) {
        if (server.equals(leader)) {
            leader = null;
            quietUntilNanos =
                    System.nanoTime() + TURN_NANOS * ThreadLocalRandom.current().nextInt(crowd / 3, crowd + 1);
        }
    }

    /** Returns a node that says, during this call, that it leads, or else a follower to stand in; or null if none does in time. */
    synchronized @Nullable URI find(Duration wait) throws InterruptedException {
        long start = System.nanoTime();
        long relayAtNanos = start;
        for (long now = start; now - start < wait.toNanos(); now = System.nanoTime()) {
            boolean askAll = leader == null || now - start >= HEAD_START_NANOS;
            for (Map.Entry<URI, Node> entry : nodes.entrySet()) {
                URI server = entry.getKey();
                Node node = entry.getValue();
                if (node.answer.kind() == Kind.LEADS && node.answeredAtNanos - start >= 0) {
                    leader = server;
                    return server;
                }
                if ((askAll || server.equals(leader))
                        && now - quietUntilNanos >= 0
                        && !node.probing
                        && now - node.askedAtNanos >= PROBE_GAP_NANOS) {
                    ask(server, node, now);
                }
            }
            URI follower = mayRelay ? freshFollower(start) : null;
            if (follower == null) {
                relayAtNanos = now + RELAY_AFTER_NANOS;
            } else if (follower.equals(leader) || now - relayAtNanos >= 0) {
                leader = follower;
                return follower;
            }
            if (nodes.values().stream()
                    .allMatch(node -> node.answer.kind() == Kind.FOREIGN && node.answeredAtNanos - start >= 0)) {
                throw new BadInputException(describe());
            }
            TimeUnit.NANOSECONDS.timedWait(this, PROBE_GAP_NANOS / 4);
        }
        return null;
    }

    /** Says why no leader was found. */
    synchronized RuntimeException failure() {
        return new UnavailableException(
                "the cluster has no majority, or its leader cannot be reached from here: " + describe());
    }

    /** A node that has said since then that it follows, and the present stand-in if that is one. */
    private @Nullable URI freshFollower(long sinceNanos) {
        List<URI> followers = nodes.entrySet().stream()
                .filter(node -> node.getValue().answer.kind() == Kind.FOLLOWS
                        && node.getValue().answeredAtNanos - sinceNanos >= 0)
                .map(Map.Entry::getKey)
                .toList();
        return followers.stream()
                .filter(server -> server.equals(leader))
                .findAny()
                .orElse(followers.isEmpty() ? null : followers.getFirst());
    }

    private void ask(URI server, Node node, long now) {
        node.probing = true;
        node.askedAtNanos = now;
        ControlTransport.THREADS.execute(() -> record(server, node, probe(server)));
    }

    private String describe() {
        List<String> lines = new ArrayList<>();
        nodes.forEach((server, node) ->
                lines.add(server + ": " + (node.answer.kind() == Kind.LEADS ? "no answer" : node.answer.detail())));
        return String.join("; ", lines);
    }

    private synchronized void record(URI asked, Node node, Answer answer) {
        node.probing = false;
        node.answeredAtNanos = System.nanoTime();
        node.answer = answer;
        if (answer.kind() == Kind.LEADS && leader != null && relays(leader)) {
            leader = asked;
        }
        for (String server : answer.servers()) {
            if (nodes.size() < MAX_SERVERS) {
                nodes.putIfAbsent(URI.create(server), new Node());
            }
        }
        notifyAll();
    }

    private Answer probe(URI server) {
        try {
            ControlTransport.Response response = transport.get(server, Routes.NODE);
            if (response.status() != HttpURLConnection.HTTP_OK) {
                Kind kind = response.status() == HttpURLConnection.HTTP_UNAUTHORIZED ? Kind.FOREIGN : Kind.SILENT;
                return new Answer(kind, response.parse(Problem.class).error(), List.of());
            }
            NodeHealth health = response.parse(NodeHealth.class);
            List<String> servers = Objects.requireNonNullElse(health.servers(), List.of());
            Kind kind = switch (health.state()) {
                case LEADER -> Kind.LEADS;
                case FOLLOWER -> Kind.FOLLOWS;
                case WAITING -> Kind.KNOWS_NO_LEADER;
            };
            if (kind != Kind.KNOWS_NO_LEADER) {
                fence.admit(response.epoch());
            }
            return new Answer(kind, String.valueOf(health.detail()), servers);
        } catch (IOException | RuntimeException e) {
            String cause = String.valueOf(Throwables.getRootCause(e).getMessage());
            List<Throwable> causes = Throwables.getCausalChain(e);
            if (causes.stream()
                    .anyMatch(each -> each instanceof CertificateExpiredException
                            || each instanceof CertificateNotYetValidException)) {
                return new Answer(
                        Kind.FOREIGN,
                        "its certificate is not valid at this machine's time, "
                                + Instant.now().truncatedTo(ChronoUnit.SECONDS) + " (" + cause + ")",
                        List.of());
            }
            return causes.stream().anyMatch(CertificateException.class::isInstance)
                    ? new Answer(
                            Kind.FOREIGN,
                            "its certificate is not from this credential's cluster, or not for this host (" + cause
                                    + ")",
                            List.of())
                    : new Answer(Kind.SILENT, cause, List.of());
        }
    }
}
