package shardproof.log.raft.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.Batch;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.HostedMachine;
import shardproof.log.raft.Membership;
import shardproof.log.raft.Position;
import shardproof.log.raft.Quorum;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.Roster;

/** One run of a Ratis server, in this project's terms. */
public final class RatisServer implements AutoCloseable {

    /** A committed entry may have to wait for a snapshot to be written. */
    private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(15);

    /** Longer than a snapshot's chunk may take, so that a transfer that is only slow does not count. */
    private static final Duration SILENCE = Duration.ofSeconds(10);

    /** A small ledger gets a snapshot after so many bytes of entries, since a node that starts applies those slowly. */
    private static final long QUICK_REPLAY_BYTES = 2 << 20;

    private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(50);

    /** A batch that a majority holds, and this node has applied or {@linkplain HostedMachine#deferNext deferred}. */
    public record Committed(Position position, List<byte[]> replies) {}

    private final String name;
    private final Voters voters;

    /** Ratis dials the first address that it is given for a name, for as long as it runs. */
    private final Map<String, String> dialled = new ConcurrentHashMap<>();

    private final Epoch epoch;
    private final RatisMachine machine;
    private final TermFile termFile;
    private final long minSnapshotGapBytes;
    private final RaftGroupId group;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ElectionTimeouts timeouts;
    private final Rejoining rejoining;
    private final ShutdownConnectionFilter shutdownFilter = new ShutdownConnectionFilter();
    private final InboundBytes inbound = new InboundBytes();
    private final LeaderStallDetector stallDetector = new LeaderStallDetector(Ticker.systemTicker());
    private final ClientId client = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();

    /** Null until the server has started. */
    private volatile @Nullable Evictor evictor;

    private CompletableFuture<?> snapshotting = CompletableFuture.completedFuture(null);

    public RatisServer(
            ReplicaConfig config,
            Membership membership,
            Path root,
            Epoch epoch,
            HostedMachine hosted,
            long minSnapshotGapBytes,
            Function<String, CompletableFuture<Optional<Position>>> endOfPeersLog,
            UnaryOperator<NettyServerBuilder> front)
            throws IOException {
        this.rejoining = new Rejoining(Ticker.systemTicker(), endOfPeersLog);
        this.name = config.name();
        this.voters = new Voters(this::division, membership::roster);
        this.epoch = epoch;
        this.machine = new RatisMachine(hosted, voters::replaceAll);
        this.minSnapshotGapBytes = minSnapshotGapBytes;
        this.group = RaftGroupId.valueOf(epoch.id());
        this.termFile = new TermFile(root.resolve(epoch.id().toString()));
        termFile.refill();
        // Ratis's copy of the member list has no checksum, and may be ahead of an old log. The log and its snapshot say
        // the same.
        Files.deleteIfExists(root.resolve(epoch.id().toString()).resolve("current/raft-meta.conf"));
        var parameters = new Parameters();
        GrpcConfigKeys.TLS.setConf(parameters, RatisSettings.tls(config));
        // The interceptor that is added last sees a call first.
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters,
                (builder, _) -> front.apply(builder.addTransportFilter(shutdownFilter)
                        .addStreamTracerFactory(inbound)
                        .intercept(new AppendSerializer(this::division, machine, rejoining, voters))));
        // These are the voters of an empty log, and their addresses win over older ones in the log.
        dialled.putAll(membership.addresses());
        dialled.putIfAbsent(name, config.address());
        List<RaftPeer> peers = Voters.peers(dialled);
        this.server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(config.name()))
                .setGroup(RaftGroup.valueOf(group, peers))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.properties(config, root, minSnapshotGapBytes))
                .setParameters(parameters)
                .setStateMachine(machine)
                .build();
        this.division = server.getDivision(group);
        this.timeouts = ElectionTimeouts.install(division);
    }

    /** Loads the disk and listens. */
    public void start() throws IOException {
        server.start();
        evictor = Evictor.install(division.getRaftLog());
        // Ratis lets a node that is joining or leaving vote only once it has heard a leader, whose election may need
        // that vote.
        if (info().getLifeCycleState() == LifeCycle.State.STARTING) {
            RatisInternals.call(division, "startAsPeer", RaftPeerRole.class, RaftPeerRole.FOLLOWER);
        }
    }

    /** Gives Ratis the addresses of nodes that are new to it. Returns false if it dials any node at another address. */
    public synchronized boolean introduce(Map<String, String> addresses) {
        Map<String, String> fresh = Map.copyOf(Maps.filterKeys(addresses, node -> !dialled.containsKey(node)));
        server.getServerRpc().addRaftPeers(Voters.peers(fresh));
        dialled.putAll(fresh);
        return dialled.entrySet().containsAll(addresses.entrySet());
    }

    /** Those of the last configuration in this node's log, by which Raft counts. */
    public Quorum voters() {
        return voters.current();
    }

    /** Where that configuration says they are. */
    public Map<String, String> votersAddresses() {
        return division.getRaftConf().getAllPeers().stream()
                .collect(Collectors.toMap(peer -> peer.getId().toString(), RaftPeer::getAddress));
    }

    /** For use once the log reaches the epoch's base, and before this node may stand. */
    public void takeVotersOfEpoch() {
        Roster first = epoch.roster();
        if (first != null && !epoch.base().equals(Position.EMPTY)) {
            voters.beginEpoch(first.members(), epoch.base());
        }
    }

    /**
     * Has Ratis change the voters, and returns once it has done so or given up on a silent newcomer. Only a change of leader
     * ends its wait for a newcomer that answers and never catches up, so this node steps down after the timeout.
     */
    public void reconfigure(long term, Map<String, String> members, Duration timeout) {
        var _ = introduce(members);
        var arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(Voters.peers(votersAddresses()))
                .setServersInNewConf(Voters.peers(members))
                .build();
        try {
            CompletableFuture<RaftClientReply> reply = server.setConfigurationAsync(
                    new SetConfigurationRequest(client, server.getId(), group, calls.incrementAndGet(), arguments));
            for (var waited = Stopwatch.createStarted(); !reply.isDone() && leads(term); ) {
                if (waited.elapsed().compareTo(timeout) > 0) {
                    handOver(null);
                }
                Uninterruptibles.sleepUninterruptibly(POLL);
            }
        } catch (IOException e) {
            throw new NotLeaderException("this node cannot change the members now");
        }
        if (!leads(term)) {
            throw new NotLeaderException("this node no longer leads");
        }
    }

    public InboundBytes inbound() {
        return inbound;
    }

    public DivisionInfo info() {
        return division.getInfo();
    }

    /** The node that this one takes to lead, which may be out of date. */
    public Optional<String> leader() {
        return Optional.ofNullable(info().getLeaderId()).map(Object::toString);
    }

    /** See {@link Rejoining}. */
    public boolean isRejoining() {
        return rejoining.isBehind() && info().isFollower();
    }

    public Optional<String> failure() {
        return machine.failure().or(() -> info().isAlive() ? Optional.empty() : Optional.of("Ratis closed itself"));
    }

    /** Whether the snapshot holds an entry in whose place a leader has committed another. No reload undoes that. */
    public boolean isOverruled() {
        return machine.isOverruled();
    }

    /** Whether a failed write has emptied the {@link TermFile}. The next run refills it, once the disk has room. */
    public boolean hasLostItsTerm() throws IOException {
        return termFile.isEmptied();
    }

    /** Holds this node's elections back while the condition is false. */
    public void standOnlyIf(BooleanSupplier condition) {
        timeouts.standOnlyIf(() -> condition.getAsBoolean() && isVoter());
    }

    /** Ratis closes a node that stands outside its own configuration. */
    private boolean isVoter() {
        return voters().after().contains(name);
    }

    /** Lets a node that joins or leaves stand, once its leader has fallen silent. See {@link Voters#takePart}. */
    public void becomeVoterIf(BooleanSupplier mayStand) {
        if (!isVoter() && rejoining.isLeaderSilent() && mayStand.getAsBoolean()) {
            voters.turn.lock();
            try {
                voters.takePart(name, last());
            } finally {
                voters.turn.unlock();
            }
        }
    }

    /** Does what the end of a follower's election timer does. Ratis's public way skips the pre-vote, and could depose a leader. */
    public void stand() {
        synchronized (division) {
            if (info().isAlive() && info().isFollower() && isVoter()) {
                RatisInternals.call(division, "changeToCandidate", boolean.class, false);
            }
        }
    }

    /** Gives elections, commits and a leader's followers that much more time than the settings do. */
    public void extendTimeouts(Duration extra) {
        timeouts.extendBy(extra);
    }

    /** Marks this run as failed, so that the supervisor stops it and starts another. */
    public void fail(String reason) {
        machine.fail(reason);
    }

    /** Whether this node has won that term, and keeps the others from an election. */
    public boolean holds(long term) {
        return info().isLeader() && info().getCurrentTerm() == term && failure().isEmpty();
    }

    /** Whether this node leads in that term, and has applied all that earlier terms committed. */
    public boolean leads(long term) {
        return info().isLeaderReady() && holds(term);
    }

    /** Whether this node has won the term and fails to commit its first entry. Only one thread may ask. */
    public boolean cannotBegin(long term) {
        long[] held = info().getFollowerMatchIndices();
        long[] next = info().getFollowerNextIndices();
        if (held == null || next == null || isAllCommitted()) {
            return false;
        }
        // Ratis reports no progress while it sends a snapshot. The receiver's FollowerLagDetector limits that wait.
        boolean sendsSnapshot = Arrays.stream(next)
                .anyMatch(index -> index <= machine.snapshot().index());
        return !sendsSnapshot
                && stallDetector.hasFailed(
                        new LeaderStallDetector.Progress(term, Longs.asList(held)),
                        division.getRaftLog().getLastCommittedIndex(),
                        timeouts.extra());
    }

    public Position last() {
        return machine.last(division.getRaftLog());
    }

    /** The last entry that the machine has applied, which is therefore committed. */
    public Position applied() {
        return Position.of(machine.getLastAppliedTermIndex());
    }

    /** An applied entry after which only barriers and Ratis's own entries have been applied. */
    public Position lastChange() {
        return machine.lastChange();
    }

    /** Whether every follower has acknowledged the entry to this node as the leader of that term. */
    public boolean isOnEveryNode(long term, long index) {
        return holders(index).containsAll(voters().besides(name)) && leads(term);
    }

    /** Whether the followers that have acknowledged the entry would be a majority without this node. */
    public boolean isOnMajorityOfFollowers(long index) {
        return voters().isMetBy(holders(index));
    }

    private List<String> holders(long index) {
        return List.copyOf(
                Maps.filterValues(matchIndices(), last -> last >= index).keySet());
    }

    /** What each follower has acknowledged, if this node leads. Ratis's public view leaves out the names. */
    private Map<String, Long> matchIndices() {
        var leader = (Optional<?>) RatisInternals.call(RatisInternals.get(division, "role"), "getLeaderState");
        return leader.stream()
                .flatMap(state -> (Stream<?>) RatisInternals.call(state, "getLogAppenders"))
                .map(sender -> ((LogAppender) sender).getFollower())
                .collect(Collectors.toMap(
                        follower -> follower.getId().toString(), FollowerInfo::getMatchIndex, Math::min));
    }

    /** Appends a batch and waits for it. Throws {@link NotLeaderException} if the outcome is unknown. */
    public Committed commit(long term, List<byte[]> entries) {
        if (!leads(term)) {
            throw new NotLeaderException("this node no longer leads");
        }
        var request = RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(group)
                .setCallId(calls.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(new Batch(epoch.number(), term, entries).encode()))
                .build();
        try {
            RaftClientReply reply = await(
                    server.submitClientRequestAsync(request),
                    term,
                    RatisSettings.commitTimeout(request.getMessage().size()));
            if (!reply.isSuccess() || reply.getMessage().getContent().isEmpty()) {
                throw new NotLeaderException("this node no longer leads");
            }
            return new Committed(
                    new Position(term, reply.getLogIndex()),
                    Batch.decode(reply.getMessage().getContent()).items());
        } catch (IOException | ExecutionException e) {
            throw new NotLeaderException("this node cannot write to its log");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new NotLeaderException("this node is stopping");
        }
    }

    /**
     * A Ratis leader never lowers its record of what a follower holds, and so never resends what an old disk lost.
     * Another leader starts afresh. Returns whether this one hands over.
     */
    public boolean handOverIfMisled(String follower, long followerIndex) {
        Map<String, Long> matched = matchIndices();
        boolean misled = matched.getOrDefault(follower, followerIndex) > followerIndex;
        if (misled) {
            // Ratis hands over to no named successor while the members change.
            boolean changing = !voters().isStable() || !voters().after().containsAll(matched.keySet());
            handOver(matched.entrySet().stream()
                    .filter(peer -> !changing && !peer.getKey().equals(follower))
                    .filter(peer -> peer.getValue() >= division.getRaftLog().getLastCommittedIndex())
                    .max(Map.Entry.comparingByValue())
                    .map(peer -> RaftPeerId.valueOf(peer.getKey()))
                    .orElse(null));
        }
        return misled;
    }

    /** Steps down. With no successor, there is an ordinary election. Callers try again while they still see the need. */
    public void handOver(@Nullable RaftPeerId successor) {
        try {
            var _ = server.transferLeadershipAsync(new TransferLeadershipRequest(
                    client, server.getId(), group, calls.incrementAndGet(), successor, ADMIN_TIMEOUT.toMillis()));
        } catch (IOException e) {
            throw new NotLeaderException("this node is stopping");
        }
    }

    public void snapshotIfDue() {
        if (snapshotting.isDone() && machine.isSnapshotDue(Math.min(minSnapshotGapBytes, QUICK_REPLAY_BYTES))) {
            snapshotting = server.snapshotManagementAsync(SnapshotManagementRequest.newCreate(
                    client, server.getId(), group, calls.incrementAndGet(), APPLY_TIMEOUT.toMillis()));
        }
    }

    /** Whether this node leads, and that peer has long answered nothing that it sent. */
    public boolean hasSilentFollower(String peer) {
        return info().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                .anyMatch(follower -> follower.getId().getId().toStringUtf8().equals(peer)
                        && follower.getLastRpcElapsedTimeMs() > SILENCE.toMillis());
    }

    /** Replaces Ratis's channels to a peer, and so drops what is queued on them and their back-off. */
    public void reconnect(String peer) {
        Thread.startVirtualThread(() -> server.getServerRpc()
                .handleException(RaftPeerId.valueOf(peer), new IOException("the peer was away"), true));
    }

    public void reconnectAll() {
        voters().besides(name).forEach(this::reconnect);
    }

    /** Whether the node is in a term that its disk has not taken. Ratis reports no such failure. */
    public boolean isTermUnstored() throws IOException {
        return division.getRaftStorage().getMetadataFile().getMetadata().getTerm() < info().getCurrentTerm();
    }

    /** The last index on disk, beyond which this node acknowledged nothing. It can be read after {@link #close}. */
    public long flushedIndex() {
        return division.getRaftLog().getFlushIndex();
    }

    @Override
    public void close() throws IOException {
        shutdownFilter.refuse();
        Evictor running = evictor;
        if (running != null) {
            RatisCloser.close(server, division, running);
        } else {
            server.close();
        }
    }

    private RaftServer.Division division() {
        return division;
    }

    private RaftClientReply await(CompletableFuture<RaftClientReply> reply, long term, Duration timeout)
            throws ExecutionException, InterruptedException {
        var waited = Stopwatch.createStarted();
        while (true) {
            try {
                return reply.get(POLL.toMillis(), MILLISECONDS);
            } catch (TimeoutException e) {
                Duration limit = isAllCommitted() ? Comparators.max(APPLY_TIMEOUT, timeout) : timeout;
                if (!leads(term) || waited.elapsed().compareTo(limit.plus(timeouts.extra())) > 0) {
                    throw new NotLeaderException("this node cannot reach a majority of the control nodes");
                }
            }
        }
    }

    private boolean isAllCommitted() {
        RaftLog log = division.getRaftLog();
        try {
            return log.getLastCommittedIndex() + 1 >= log.getNextIndex();
        } catch (IllegalArgumentException | IllegalStateException closed) {
            return false;
        }
    }
}
