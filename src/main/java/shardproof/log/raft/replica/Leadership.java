package shardproof.log.raft.replica;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.HostedMachine;
import shardproof.log.raft.admission.HighWaterMarkStore;
import shardproof.log.raft.admission.Peers;
import shardproof.log.raft.ratis.RatisServer;

/**
 * Hands out one {@link TermLog} for each term that this node leads, and logs why each term began and ended.
 */
final class Leadership implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration IDLE_POLL = Duration.ofMillis(50);
    private static final Duration RESIGN_TIMEOUT = Duration.ofSeconds(5);

    private final String name;
    private final Supplier<@Nullable Replica> current;
    private final HostedMachine machine;
    private final HighWaterMarkStore marks;
    private final Peers peers;
    private final LeadershipCheck leadershipCheck;
    private final LeadershipListener listener;
    private final Stopwatch sinceLeader = Stopwatch.createUnstarted();
    private String lastLeader = "";
    private volatile @Nullable MemberChanges changes;
    private final CountDownLatch closing = new CountDownLatch(1);
    private final Thread thread =
            Thread.ofPlatform().name("log-leadership").daemon().unstarted(this::run);

    /** Fair, and held for as long as the listener may use a log. */
    private final Semaphore serving = new Semaphore(1, true);

    Leadership(
            String name,
            Supplier<@Nullable Replica> current,
            HostedMachine machine,
            HighWaterMarkStore marks,
            Peers peers,
            LeadershipCheck leadershipCheck,
            LeadershipListener listener) {
        this.name = name;
        this.current = current;
        this.machine = machine;
        this.marks = marks;
        this.peers = peers;
        this.leadershipCheck = leadershipCheck;
        this.listener = listener;
    }

    void start() {
        thread.start();
    }

    /** Empty unless this node leads. */
    Optional<MemberChanges> changes() {
        return Optional.ofNullable(changes);
    }

    /** Returns once the listener has let go of a replica that is no longer open. */
    void awaitStopped() {
        serving.acquireUninterruptibly();
        serving.release();
    }

    @Override
    public void close() {
        closing.countDown();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void run() {
        while (pause(isElected() ? POLL : IDLE_POLL)) {
            serving.acquireUninterruptibly();
            try {
                Replica replica = current.get();
                if (replica != null && replica.isOpen()) {
                    replica.ratis()
                            .leader()
                            .filter(leader -> !leader.equals(name))
                            .ifPresent(this::seeLeader);
                    leadIfElected(replica, replica.ratis().info().getCurrentTerm());
                }
            } catch (NotLeaderException e) {
                LOG.info("{} could not begin to lead: {}", name, e.getMessage());
            } catch (RuntimeException e) {
                LOG.error("{} gave up leading", name, e);
            } finally {
                serving.release();
            }
        }
    }

    private boolean isElected() {
        Replica replica = current.get();
        return replica != null && replica.ratis().info().isLeader();
    }

    private void leadIfElected(Replica replica, long term) {
        RatisServer ratis = replica.ratis();
        if (!ratis.leads(term)) {
            if (ratis.holds(term) && ratis.cannotBegin(term)) {
                LOG.warn("{} has won term {}, but cannot commit in it", name, term);
                resign(replica, term);
            }
            return;
        }
        try (var log = new TermLog(replica, term, machine, marks, peers, leadershipCheck)) {
            log.open(() -> closing.getCount() > 0);
            serve(replica, term, log);
        } finally {
            // A batch that timed out may still commit, so no second log may follow it in the same term.
            resign(replica, term);
        }
    }

    private void resign(Replica replica, long term) {
        RatisServer ratis = replica.ratis();
        int polls = 0;
        while (replica.isOpen() && ratis.holds(term) && closing.getCount() > 0) {
            // The thread of Ratis that commits also steps down, and may have died while the heartbeats go on.
            if (polls++ > RESIGN_TIMEOUT.dividedBy(POLL)) {
                ratis.fail("it cannot step down");
            }
            ratis.handOver(null);
            pause(POLL);
        }
        if (polls > 0) {
            // Only this node's log may be able to win, and votes would be asked for on the connections that stalled.
            ratis.reconnectAll();
        }
    }

    private void serve(Replica replica, long term, TermLog log) {
        LOG.info("{} leads in term {}. The cause of the election: {}.", name, term, causeOfElection());
        var members = new MemberChanges(name, replica, term, log, peers, marks);
        try {
            changes = members;
            listener.leading(log);
            while (replica.isOpen()
                    && replica.ratis().leads(term)
                    && log.failure().isEmpty()) {
                log.tellFollowers();
                members.tidy();
                if (!pause(POLL)) {
                    break;
                }
            }
        } finally {
            LOG.info("{} no longer leads in term {}: {}.", name, term, causeOfEnd(replica, term, log));
            changes = null;
            seeLeader(name);
            log.close();
            listener.stopped();
        }
    }

    private void seeLeader(String leader) {
        lastLeader = leader;
        sinceLeader.reset().start();
    }

    private String causeOfElection() {
        if (lastLeader.isEmpty()) {
            return "this node has known no leader since it started";
        }
        return (lastLeader.equals(name) ? "this node stepped down" : lastLeader + " fell silent or stepped down")
                + ", and no leader was known for " + sinceLeader.elapsed().toMillis() + " ms";
    }

    private String causeOfEnd(Replica replica, long term, TermLog log) {
        RatisServer ratis = replica.ratis();
        Optional<String> handOver = replica.takeHandOverCause();
        if (closing.getCount() == 0 || !replica.isOpen()) {
            return "this node is stopping its log";
        }
        return ratis.failure()
                .or(() -> handOver)
                .or(() -> ratis.info().getCurrentTerm() > term
                        ? Optional.of("another node is in a later term")
                        : log.failure().filter(_ -> ratis.holds(term)))
                .orElse("a majority did not answer in time, or this process was paused");
    }

    /** False once closed. */
    private boolean pause(Duration time) {
        return !Uninterruptibles.awaitUninterruptibly(closing, time);
    }
}
