package shardproof.log.raft.ratis;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;

/**
 * Whether a follower has heard a new leader, or its leader after a silence, and still lacks committed entries. Until it
 * has them the cluster has no failure to spare, so it must not look healthy.
 */
final class Rejoining {
    private static final Duration SILENCE = Duration.ofSeconds(1);

    /** What a partition held back arrives within this time of its end, and tells of an older commit. */
    private static final Duration BACKLOG = Duration.ofMillis(500);

    private static final long UNKNOWN = Long.MAX_VALUE;

    private final Stopwatch sinceHeard;
    private final Stopwatch sinceReturn;
    private long term;
    private long needed = UNKNOWN;
    private volatile boolean behind;

    Rejoining() {
        this(Ticker.systemTicker());
    }

    Rejoining(Ticker ticker) {
        sinceHeard = Stopwatch.createStarted(ticker);
        sinceReturn = Stopwatch.createStarted(ticker);
    }

    boolean isBehind() {
        return behind;
    }

    synchronized void hear(AppendEntriesRequestProto append) {
        if (append.getLeaderTerm() >= term) {
            if (append.getLeaderTerm() > term || sinceHeard.elapsed().compareTo(SILENCE) > 0) {
                behind = true;
                needed = UNKNOWN;
                sinceReturn.reset().start();
            } else if (needed == UNKNOWN && sinceReturn.elapsed().compareTo(BACKLOG) >= 0) {
                needed = append.getLeaderCommit();
            }
            term = append.getLeaderTerm();
            sinceHeard.reset().start();
        }
    }

    synchronized void answer(AppendEntriesRequestProto append, AppendEntriesReplyProto reply) {
        if (append.getLeaderTerm() == term
                && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                && reply.getNextIndex() > needed) {
            behind = false;
        }
    }
}
