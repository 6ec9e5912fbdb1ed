package shardproof.log.raft.replica;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import shardproof.log.Machine;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.HostedMachine;
import shardproof.log.raft.Membership;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.Roster;
import shardproof.log.raft.admission.Admission;
import shardproof.log.raft.admission.HighWaterMarkStore;
import shardproof.log.raft.admission.Peers;
import shardproof.log.raft.admission.Settled;

/**
 * One control node's share of a log that Apache Ratis replicates. It recovers by itself from pauses, full disks and
 * damaged files, and takes no part in the cluster until it knows that its disk has forgotten nothing.
 */
public final class ReplicatedLog implements AutoCloseable {
    private static final long MIN_SNAPSHOT_GAP_BYTES = 16 << 20;

    /** gRPC prints a stack trace for each peer that hangs up. Held here, since the JDK forgets unused loggers. */
    private static final Logger GRPC_LOG = Logger.getLogger("org.apache.ratis.thirdparty");

    static {
        GRPC_LOG.setLevel(Level.SEVERE);
        // Ratis would end the process when it cannot listen. Disabling that replaces the default handler,
        // so ours is put back.
        Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
        ExitUtils.disableSystemExit();
        Thread.setDefaultUncaughtExceptionHandler(handler);
    }

    private final Membership membership;
    private final ReplicaFolder folder;
    private final Peers peers;
    private final HighWaterMarkStore marks;
    private final ReplicaSupervisor supervisor;
    private final Leadership leadership;
    private final AtomicBoolean closed = new AtomicBoolean();
    private final AtomicLong ledEpoch = new AtomicLong(-1);
    private final CountDownLatch closing = new CountDownLatch(1);
    private final Thread thread =
            Thread.ofPlatform().name("log-supervisor").daemon().unstarted(this::supervise);
    private final Watchdog watchdog = new Watchdog(thread, Duration.ofSeconds(1));

    private ReplicatedLog(ReplicaConfig config, Machine machine, LeadershipListener listener, long minSnapshotGapBytes)
            throws IOException {
        var hosted = new HostedMachine(machine);
        this.membership = new Membership(config);
        this.peers = new Peers(config, membership);
        this.folder = ReplicaFolder.open(config, membership);
        this.marks = new HighWaterMarkStore(config, membership);
        this.supervisor = new ReplicaSupervisor(
                config, membership, folder, hosted, peers, marks, watchdog, this::awaitListener, minSnapshotGapBytes);
        this.leadership = new Leadership(
                config.name(),
                supervisor::replica,
                hosted,
                marks,
                peers,
                new LeadershipCheck(config.name(), peers),
                listener);
    }

    /**
     * Returns at once, and loads the disk into the machine, which must be empty, in the background.
     *
     * @throws IOException if the address is taken, or the folder is in use or belongs to another cluster
     */
    public static ReplicatedLog start(ReplicaConfig config, Machine machine, LeadershipListener listener)
            throws IOException {
        return start(config, machine, listener, MIN_SNAPSHOT_GAP_BYTES);
    }

    static ReplicatedLog start(
            ReplicaConfig config, Machine machine, LeadershipListener listener, long minSnapshotGapBytes)
            throws IOException {
        try (var socket = new ServerSocket()) {
            socket.bind(config.bind());
        } catch (IOException e) {
            throw new IOException("cannot listen on " + config.bind() + ": " + e.getMessage(), e);
        }
        var log = new ReplicatedLog(config, machine, listener, minSnapshotGapBytes);
        log.thread.start();
        Thread.ofPlatform().name("log-watchdog").daemon().start(log.watchdog);
        log.leadership.start();
        return log;
    }

    /** The name of the node that this one takes to lead. Only a hint. */
    public Optional<String> leader() {
        return Optional.ofNullable(supervisor.replica())
                .flatMap(replica -> replica.ratis().leader());
    }

    /** The highest epoch in which this node has known of a leader since it started. A recovery that no majority joins has none. */
    public OptionalLong epoch() {
        Replica replica = supervisor.replica();
        long known = replica != null && replica.ratis().leader().isPresent()
                ? ledEpoch.accumulateAndGet(replica.epoch().number(), Math::max)
                : ledEpoch.get();
        return known < 0 ? OptionalLong.empty() : OptionalLong.of(known);
    }

    /** Whether this node's log comes after a recovery, and so may lack entries that were once reported. */
    public boolean followsARecovery() {
        return folder.member().epoch().number() > 0;
    }

    /** Whether this node follows a leader whose committed entries it has yet to fetch. */
    public boolean isRejoining() {
        Replica replica = supervisor.replica();
        return replica != null && replica.ratis().isRejoining();
    }

    /** Whether the machine has been given every entry that was reported before this node started. */
    public boolean hasAppliedItsPast() {
        Replica replica = supervisor.replica();
        return replica != null
                && replica.floor()
                        .filter(floor -> replica.ratis().applied().reaches(floor.last()))
                        .isPresent();
    }

    /** Where each member's log is reached now, as {@code host:port} by name. */
    public Map<String, String> addresses() {
        return membership.addresses();
    }

    /** The newest that this node has heard of. */
    public Roster roster() {
        return membership.roster();
    }

    /** Throws {@link NotLeaderException} unless this node leads. */
    public MemberChanges members() {
        return leadership.changes().orElseThrow(() -> new NotLeaderException("this node does not lead"));
    }

    /** Never blocks. */
    public ReplicaHealth health() {
        Replica replica = supervisor.replica();
        Admission.Wait obstacle = supervisor.obstacle();
        if (replica == null) {
            return new ReplicaHealth(false, "stopped", 0, -1, obstacle.reason(), false);
        }
        DivisionInfo info = replica.ratis().info();
        return new ReplicaHealth(
                replica.isOpen() && membership.includesThisNode(),
                info.getCurrentRole().name().toLowerCase(Locale.ROOT),
                info.getCurrentTerm(),
                info.getLastAppliedIndex(),
                obstacle.reason(),
                obstacle.needsRecovery());
    }

    @Override
    public void close() throws IOException {
        if (closed.compareAndSet(false, true)) {
            try (folder;
                    marks) {
                closing.countDown();
                peers.close();
                leadership.close();
                Uninterruptibles.joinUninterruptibly(thread);
            }
        }
    }

    @VisibleForTesting
    @Nullable
    Replica replica() {
        return supervisor.replica();
    }

    @VisibleForTesting
    Optional<Settled> settled() {
        return peers.settled();
    }

    private void awaitListener() {
        leadership.awaitStopped();
    }

    private void supervise() {
        try {
            Duration rest = Duration.ZERO;
            while (!closing.await(rest.toMillis(), TimeUnit.MILLISECONDS)) {
                rest = supervisor.step();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            supervisor.stop();
        }
    }
}
