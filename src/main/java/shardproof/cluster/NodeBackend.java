package shardproof.cluster;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.Service;
import shardproof.cluster.access.PeerRevocations;
import shardproof.cluster.access.RecordedRevocations;
import shardproof.cluster.access.RevocationList;
import shardproof.cluster.access.RevocationNotices;
import shardproof.cluster.access.Token;
import shardproof.cluster.http.Backend;
import shardproof.cluster.http.ControlTransport;
import shardproof.cluster.http.NodeHealth;
import shardproof.control.ControlService;
import shardproof.control.custody.export.Transfers;
import shardproof.control.runtime.Followers;
import shardproof.job.TopFolders;
import shardproof.ledger.Command;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.replica.LeadershipListener;
import shardproof.log.raft.replica.ReplicaHealth;
import shardproof.log.raft.replica.ReplicatedLog;
import shardproof.store.Store;
import shardproof.workstore.EvidenceStore;

/**
 * What a control node answers with: its own service while it leads, and otherwise a client of the leader. A leader that
 * learns of a revocation closes its service, records the revocation, and starts another, as after a fail-over. No request
 * or result of the revoked credential outlives that.
 */
final class NodeBackend implements LeadershipListener, Backend, Closeable {
    private static final Duration REVOCATION_POLL = Duration.ofMillis(100);
    private static final int MAX_LEADER_CLIENTS = 100;

    final Ledger ledger = new Ledger();
    private final String name;
    private final ControlNode.Config config;
    private final Store store;
    private final LoadingCache<Token, ClusterClient> leaderClients;
    private final Followers followers;
    volatile @Nullable ReplicatedLog replica;
    private final RevocationList revoked;
    final RevocationNotices notices;
    final PeerRevocations peerRevocations;
    private final Thread revocations =
            Thread.ofPlatform().name("revocations").daemon().unstarted(this::watchRevocations);
    private volatile @Nullable LeaderService service;

    /** Null unless this node leads. */
    private @Nullable Log log;

    private CompletableFuture<?> recording = CompletableFuture.completedFuture(null);

    NodeBackend(String name, ControlNode.Config config, Store store, RevocationList revoked) throws IOException {
        this.revoked = revoked;
        this.name = name;
        this.config = config;
        notices = new RevocationNotices(
                store,
                new EvidenceStore(store, config.work()).markFolder() + "revoked-"
                        + config.credential().clusterId() + "/",
                revoked);
        peerRevocations = new PeerRevocations(
                config.credential(), this::peers, revoked, new RecordedRevocations(config.folder()), notices::unmarked);
        this.store = store;
        followers =
                new RemoteFollowers(this::others, Suppliers.memoize(() -> new ControlTransport(config.credential())));
        leaderClients = CacheBuilder.newBuilder()
                .maximumSize(MAX_LEADER_CLIENTS)
                .build(CacheLoader.from(caller -> ClusterClient.toLeader(
                        String.join(",", servers()),
                        new ControlTransport(config.credential(), caller),
                        EpochFence.atLeast(() -> epoch().orElse(0)))));
        revocations.start();
    }

    @Override
    public synchronized void leading(Log given) {
        log = given;
        recording = CompletableFuture.completedFuture(null);
        serveOrRecordRevocations();
    }

    @Override
    public synchronized void stopped() {
        log = null;
        closeService();
    }

    @Override
    public void close() {
        revocations.interrupt();
        notices.close();
    }

    @Override
    public @Nullable Service service() {
        LeaderService leading = service;
        ReplicatedLog running = replica;
        return leading == null || running == null
                ? leading
                : new MembersService(name, running::members, running::roster, revoked::contains, leading);
    }

    @Override
    public Api leader(Token caller, LongConsumer answeredIn) {
        if (!trustsPeers()) {
            throw new NotLeaderException("this node trusts no other yet, and so passes no request on");
        }
        return leaderClients.getUnchecked(caller).reporting(answeredIn);
    }

    /**
     * A node that is cut off or catching up may not know of a revocation. One that lags may not know a job, or its present scratch.
     * It may also see another work store than the leader, so only the leader can say that an object is lost.
     */
    @Override
    public <R> Optional<R> transfer(Request.Transfer<R> request, Token caller) {
        boolean answers = health().state() == NodeHealth.State.FOLLOWER
                && trustsPeers()
                && switch (request) {
                    case Request.ExportNodes _ -> true;
                    case Request.ExportKeys keys -> ledger.find(keys.name()) != null;
                    case Request.ImportNode _, Request.ImportNodes _, Request.ImportKeys _ -> leaderSeesWrites(caller);
                };
        return answers
                ? Optional.of(new Transfers(store, config.work(), ledger).answer(request))
                        .filter(reply -> !Transfers.reportsLoss(reply))
                : Optional.empty();
    }

    /** Otherwise a node on a copy, or without its mount, would keep a restore's evidence where no other finds it. */
    private boolean leaderSeesWrites(Token caller) {
        Api leader = leader(caller, _ -> {});
        try {
            return new EvidenceStore(store, config.work())
                    .probe(name -> !Transfers.reportsLoss(leader.call(new Request.ExportNodes(List.of(name)))));
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public boolean trustsPeers() {
        return peerRevocations.distrust().isEmpty();
    }

    @Override
    public OptionalLong epoch() {
        ReplicatedLog running = replica;
        return running == null ? OptionalLong.empty() : running.epoch();
    }

    @Override
    public Vote vote(TopFolders folders) {
        return new Vote(folders.vote(store));
    }

    @Override
    public NodeHealth health() {
        ReplicatedLog running = replica;
        if (running == null) {
            return waiting("is starting", false);
        }
        if (service != null) {
            return new NodeHealth(name, NodeHealth.State.LEADER, "leads", servers(), null);
        }
        ReplicaHealth health = running.health();
        if (!health.open()) {
            return waiting(health.detail(), health.needsRecovery());
        }
        Optional<String> known = running.leader();
        if (known.isPresent() && running.isRejoining()) {
            return waiting("This node is catching up.", false);
        }
        return known.filter(leader -> !leader.equals(name))
                .map(leader -> new NodeHealth(name, NodeHealth.State.FOLLOWER, "follows " + leader, servers(), null))
                .orElseGet(() -> waiting(health.detail().isEmpty() ? "knows no leader" : health.detail(), false));
    }

    /** As the log knows them, so that clients and this node's own relay find a newcomer or a replacement. */
    private Stream<Member> members() {
        ReplicatedLog running = replica;
        return (running == null ? config.controls() : Member.ofLogs(running.addresses())).stream();
    }

    private Set<String> peers() {
        return members().map(Member::name).filter(peer -> !peer.equals(name)).collect(Collectors.toSet());
    }

    private List<String> servers() {
        return members().map(Member::url).toList();
    }

    private Map<String, URI> others() {
        return members()
                .filter(member -> !member.name().equals(name) && !revoked.contains(member.name()))
                .collect(Collectors.toMap(Member::name, member -> URI.create(member.url())));
    }

    private NodeHealth waiting(String detail, boolean needsRecovery) {
        return new NodeHealth(name, NodeHealth.State.WAITING, detail, servers(), needsRecovery ? true : null);
    }

    private void watchRevocations() {
        try {
            while (true) {
                Thread.sleep(REVOCATION_POLL);
                ReplicatedLog running = replica;
                boolean caughtUp = running != null && running.hasAppliedItsPast();
                Set<String> names = ledger.revoked();
                if (running != null && running.followsARecovery()) {
                    notices.heedBeyondTheLedger();
                }
                peerRevocations.follow(names, caughtUp);
                if (caughtUp) {
                    notices.post(names);
                }
                serveOrRecordRevocations();
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void serveOrRecordRevocations() {
        Log held = log;
        // After a failed append the log has ended, and this node is about to hear so.
        if (held == null || recording.state() != Future.State.SUCCESS) {
            return;
        }
        Set<String> unrecorded = new TreeSet<>(revoked.names());
        unrecorded.removeAll(ledger.revoked());
        if (!unrecorded.isEmpty()) {
            closeService();
            var stamp = new Command.Stamp(
                    name, Instant.now().truncatedTo(ChronoUnit.MILLIS).toString());
            unrecorded.forEach(each -> recording = held.append(Ledger.encode(new Command.Revoke(each, stamp))));
        } else if (service == null) {
            revoked.add(ledger.revoked());
            service = new LeaderService(
                    ledger,
                    held,
                    revoked,
                    own -> ControlService.start(ledger, own, store, config.work(), config.relistEvery(), followers));
        }
    }

    private void closeService() {
        LeaderService ended = service;
        service = null;
        if (ended != null) {
            ended.close();
        }
    }
}
