package shardproof.log.raft.replica;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;
import shardproof.log.NotLeaderException;
import shardproof.log.raft.admission.HighWaterMarkStore;
import shardproof.log.raft.admission.Marks;

/**
 * Holds back a new cluster's first answer until the cluster can lose a node. A majority may elect a leader before the rest
 * have joined, and a node without a mark cannot be told from one that has lost both its disk and its mark.
 */
final class FirstTerm {
    /** A node that has not joined by then counts as down. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private static final Duration POLL = Duration.ofMillis(50);

    private FirstTerm() {}

    static void awaitMarksOf(List<String> names, HighWaterMarkStore marks, BooleanSupplier leads) {
        var waited = Stopwatch.createStarted();
        Future<Marks> reading = marks.beginReading();
        for (List<String> unmarked = names; !unmarked.isEmpty(); ) {
            if (!leads.getAsBoolean()) {
                throw new NotLeaderException("this node no longer leads");
            }
            if (waited.elapsed().compareTo(PATIENCE) > 0) {
                LoggerFactory.getLogger(FirstTerm.class)
                        .warn("The new cluster opens without a high-water mark of {}.", String.join(", ", unmarked));
                return;
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
            if (reading.isDone()) {
                unmarked = reading.resultNow().lacking(names);
                reading = unmarked.isEmpty() ? reading : marks.beginReading();
            }
        }
    }
}
