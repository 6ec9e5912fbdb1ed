package shardproof.log.raft.ratis;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.jspecify.annotations.Nullable;
import shardproof.log.raft.Position;

/**
 * Whether a follower has heard a new leader, or its leader after a silence, and still lacks entries that the leader had
 * then. Until it has them the cluster has no failure to spare, so it must not look healthy.
 *
 * <p>It asks the leader where its log ends, since no append shows that. One may have waited in a partition, and Ratis
 * lowers the commit index in each to the end of what it has sent to that follower.
 */
final class Rejoining {
    private static final Duration SILENCE = Duration.ofSeconds(1);

    private final Stopwatch sinceHeard;
    private final Function<String, CompletableFuture<Optional<Position>>> endOfLog;
    private long term;
    private @Nullable CompletableFuture<Optional<Position>> needed;
    private volatile boolean behind;

    /** @param endOfLog asks the node of that name, and gives nothing if it does not answer */
    Rejoining(Ticker ticker, Function<String, CompletableFuture<Optional<Position>>> endOfLog) {
        this.endOfLog = endOfLog;
        sinceHeard = Stopwatch.createStarted(ticker);
    }

    boolean isBehind() {
        return behind;
    }

    synchronized boolean isLeaderSilent() {
        return sinceHeard.elapsed().compareTo(SILENCE) > 0;
    }

    synchronized void hear(AppendEntriesRequestProto append) {
        if (append.getLeaderTerm() < term) {
            return;
        }
        if (append.getLeaderTerm() > term || isLeaderSilent()) {
            behind = true;
            needed = null;
        }
        term = append.getLeaderTerm();
        sinceHeard.reset().start();
        if (behind && (needed == null || (needed.isDone() && needed.join().isEmpty()))) {
            needed = endOfLog.apply(append.getServerRequest().getRequestorId().toStringUtf8());
        }
    }

    synchronized void answer(AppendEntriesRequestProto append, AppendEntriesReplyProto reply) {
        if (needed != null
                && append.getLeaderTerm() == term
                && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                && needed.getNow(Optional.empty())
                        .filter(end -> reply.getNextIndex() > end.index())
                        .isPresent()) {
            behind = false;
        }
    }
}
