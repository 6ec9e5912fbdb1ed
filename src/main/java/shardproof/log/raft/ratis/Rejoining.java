package shardproof.log.raft.ratis;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;

/**
 * Whether a follower has heard a new leader, or its leader after a silence, and still lacks committed entries. Until it
 * has them the cluster has no failure to spare, so it must not look healthy.
 */
final class Rejoining {
    private static final Duration SILENCE = Duration.ofSeconds(1);

    private final Stopwatch sinceHeard = Stopwatch.createStarted();
    private long term;
    private volatile boolean behind;

    boolean isBehind() {
        return behind;
    }

    synchronized void hear(AppendEntriesRequestProto append) {
        if (append.getLeaderTerm() >= term) {
            behind |= append.getLeaderTerm() > term || sinceHeard.elapsed().compareTo(SILENCE) > 0;
            term = append.getLeaderTerm();
            sinceHeard.reset().start();
        }
    }

    synchronized void answer(AppendEntriesRequestProto append, AppendEntriesReplyProto reply) {
        if (append.getLeaderTerm() == term
                && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                && reply.getNextIndex() > append.getLeaderCommit()) {
            behind = false;
        }
    }
}
