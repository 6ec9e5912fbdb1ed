package shardproof.log.raft.admission;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Membership;
import shardproof.log.raft.Position;
import shardproof.log.raft.ReplicaConfig;

/**
 * Has a leader write the lost mark of a revoked node, which cannot do so itself. The anchor comes
 * first, and then a barrier, whose position is the mark. Whatever the node marked before the anchor precedes the barrier,
 * and whatever it marked later is in the store for as long as the anchor is. DEPUTY in model/admission.pml checks this.
 *
 * <p>The mark does not cover the node's later votes, so it is written only once a majority has shut that node out.
 */
public final class MarkDeputy {
    private static final Logger LOG = LoggerFactory.getLogger(MarkDeputy.class);

    /** Longer than it takes until the marks have been read again. */
    private static final Duration GAP = Duration.ofSeconds(6);

    private final ReplicaConfig config;
    private final Membership membership;
    private final Stopwatch sinceAttempt = Stopwatch.createUnstarted();
    private @Nullable Thread attempt;

    public MarkDeputy(ReplicaConfig config, Membership membership) {
        this.membership = membership;
        this.config = config;
    }

    /**
     * Returns at once. Only one thread may call.
     *
     * @param barrier commits a new entry, or throws if this node no longer leads
     */
    public void fillIn(PeerState own, List<PeerState> others, Marks found, Supplier<Position> barrier) {
        List<String> unmarked = found.lacking(membership.others()).stream()
                .filter(node -> own.revoked().contains(node))
                .filter(node -> membership.isMajorityWith(others.stream()
                        .filter(peer -> peer.revoked().contains(node))
                        .map(PeerState::name)
                        .toList()))
                .toList();
        boolean busy =
                attempt != null && (attempt.isAlive() || sinceAttempt.elapsed().compareTo(GAP) < 0);
        if (found.unread() == null && !unmarked.isEmpty() && !busy) {
            sinceAttempt.reset().start();
            attempt = Thread.startVirtualThread(() -> unmarked.forEach(node -> write(node, own.epoch(), barrier)));
        }
    }

    private void write(String node, Epoch epoch, Supplier<Position> barrier) {
        try {
            var files = new MarkFiles(config, node);
            files.writeAnchor(epoch.number());
            Position committed = barrier.get();
            files.write(new Mark(epoch.number(), committed, committed.term()));
            LOG.info("{}: This node has written the high-water mark of {}, which is revoked.", config.name(), node);
        } catch (IOException | RuntimeException e) {
            LOG.debug("The mark of {} is tried again later", node, e);
        }
    }
}
