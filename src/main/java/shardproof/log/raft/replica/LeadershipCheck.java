package shardproof.log.raft.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Quorum;
import shardproof.log.raft.admission.Floor;
import shardproof.log.raft.admission.PeerState;
import shardproof.log.raft.admission.Peers;

/**
 * Shows without a write that nobody has led since this node's term. A later leader needs the vote of one node of every
 * majority, and that node then reports a later term or, if its disk has forgotten the vote, a later {@link Floor}.
 */
final class LeadershipCheck {
    private static final Duration TIMEOUT = Duration.ofMillis(100);

    /** A dead peer would otherwise be dialled for every read. */
    private static final Executor AFTER_A_REST = CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);

    private final String name;
    private final Peers peers;

    /** Peers that have yet to answer an earlier request, or rest after one that they failed. */
    private final Set<String> busy = ConcurrentHashMap.newKeySet();

    /** A check beside another would find every peer busy, ask nobody, and wait for its whole timeout. */
    private final Lock turn = new ReentrantLock(true);

    LeadershipCheck(String name, Peers peers) {
        this.name = name;
        this.peers = peers;
    }

    /** A result of false may mean only that peers were slow. A result of true rests on no clock. */
    boolean stillLeads(Replica replica, long term) {
        turn.lock();
        try {
            return isFollowed(replica, term);
        } finally {
            turn.unlock();
        }
    }

    private boolean isFollowed(Replica replica, long term) {
        Quorum voters = replica.ratis().voters();
        Set<String> following = ConcurrentHashMap.newKeySet();
        following.add(name);
        var missing = new CountDownLatch(voters.isMetBy(following) ? 0 : 1);
        for (String peer : voters.besides(name)) {
            if (busy.add(peer)) {
                var _ = peers.ask(peer, null).thenAccept(answer -> {
                    if (answer.filter(report -> wouldFollow(report, replica.epoch(), term))
                            .isPresent()) {
                        busy.remove(peer);
                        following.add(peer);
                        if (voters.isMetBy(following)) {
                            missing.countDown();
                        }
                    } else {
                        AFTER_A_REST.execute(() -> busy.remove(peer));
                    }
                });
            }
        }
        return Uninterruptibles.awaitUninterruptibly(missing, TIMEOUT)
                && replica.isOpen()
                && replica.ratis().leads(term);
    }

    /** Whether the peer's fence and its Ratis would both have taken an entry from this leader when it answered. */
    static boolean wouldFollow(PeerState peer, Epoch epoch, long term) {
        Floor floor = peer.floor();
        return peer.epoch().equals(epoch) && peer.term() == term && floor != null && floor.allowsFollowing(term);
    }
}
