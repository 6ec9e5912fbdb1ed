package shardproof.log.raft.admission;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Position;
import shardproof.log.raft.ReplicaConfig;

/**
 * Writes this node's {@link Mark} to the work store, and reads those of all nodes. Every vote and every reported entry
 * is known either to all nodes or to the marks, so that a majority and the marks together can stand in for all nodes.
 * While all nodes keep up, nothing waits for the store, and the mark follows the log a moment later.
 *
 * <p>A mark never goes down: each write is merged with what this node's file held before.
 */
public final class HighWaterMarkStore implements AutoCloseable {
    /**
     * A node may vote this many terms beyond the last one that is marked or known to all. An ordinary election then needs
     * no write. The price is as many rounds of voting, of about half a second each, after an admission by the marks.
     */
    static final int TERM_MARGIN = 4;

    private static final Logger LOG = LoggerFactory.getLogger(HighWaterMarkStore.class);
    private static final Duration WRITE_GAP = Duration.ofMillis(100);
    private static final Duration READ_GAP = Duration.ofSeconds(5);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    private final String name;
    private final MarkFiles files;
    private final ScheduledExecutorService writer = thread("log-mark-writer");
    private final ScheduledExecutorService reader = thread("log-mark-reader");
    private final AtomicBoolean hurried = new AtomicBoolean();
    private volatile Marks lastRead = Marks.NONE;
    private volatile @Nullable String failure;

    /** What the file should hold. Null until this node has something to say. */
    private @Nullable Mark wanted;

    /** What the file is known to hold. Null until it has been read. */
    private @Nullable Mark stored;

    /** The highest term seen in the wanted mark's epoch. An incomplete mark has no place for it. */
    private long seenTerm;

    /** The highest term of that epoch that a write has covered, or that every node has been seen in. */
    private long coveredTerm;

    public HighWaterMarkStore(ReplicaConfig config) {
        name = config.name();
        files = new MarkFiles(config);
        var _ = writer.scheduleWithFixedDelay(this::write, 0, WRITE_GAP.toMillis(), TimeUnit.MILLISECONDS);
        var _ = reader.scheduleWithFixedDelay(this::refresh, 0, READ_GAP.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Raises the mark to a committed entry that follows all that this node promised before it last started. */
    public synchronized void raise(Epoch epoch, long term, Position committed) {
        seeTerm(epoch, term);
        want(new Mark(epoch.number(), committed, term));
    }

    /** Does not wait for the gap between two writes. */
    public void hurry() {
        if (hurried.compareAndSet(false, true)) {
            writer.execute(this::write);
        }
    }

    /** Whether the work store has taken a mark that covers the entry. */
    public synchronized boolean holds(Epoch epoch, Position position) {
        return stored != null
                && stored.epoch() == epoch.number()
                && stored.position().reaches(position);
    }

    public synchronized boolean isComplete(Epoch epoch) {
        return wanted != null && wanted.epoch() == epoch.number() && wanted.term() != null;
    }

    /** Has the mark follow the elections, so that the next one finds its margin unused. */
    public synchronized void seeTerm(Epoch epoch, long term) {
        if (want(new Mark(epoch.number(), Position.EMPTY, null))) {
            seenTerm = Math.max(seenTerm, term);
        }
    }

    /** Notes that every node has reported at least this term. */
    public synchronized void seeTermEverywhere(Epoch epoch, long term) {
        if (want(new Mark(epoch.number(), Position.EMPTY, null))) {
            coveredTerm = Math.max(coveredTerm, term);
        }
    }

    /** Whether a node that forgets a vote in this term would be given a floor that covers it. */
    synchronized boolean coversVote(Epoch epoch, long term) {
        return wanted != null && wanted.epoch() == epoch.number() && term <= coveredTerm + TERM_MARGIN;
    }

    /** Why the last write failed, unless one has succeeded since. */
    public Optional<String> failure() {
        return Optional.ofNullable(failure);
    }

    /** The marks as they were some seconds ago. */
    public Marks recent() {
        return lastRead;
    }

    /** The marks as they are now. If the store is too slow, these are older ones, of which none counts as complete. */
    public Marks read() throws InterruptedException {
        var reading = reader.submit(this::refresh);
        try {
            return reading.get(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            reading.cancel(false);
            Map<String, Mark> older = new HashMap<>(lastRead.byNode());
            older.replaceAll((_, mark) -> new Mark(mark.epoch(), mark.position(), null));
            return new Marks(older);
        }
    }

    /** Whether this node can read marks now. If so, a failure to write one is most likely the store's fault, and would hit any leader. */
    public boolean reachesStore() {
        try {
            return read().byNode().values().stream().anyMatch(mark -> mark.term() != null);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    @Override
    public void close() {
        reader.shutdownNow();
        writer.execute(this::write);
        writer.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(writer, READ_TIMEOUT);
        writer.shutdownNow();
    }

    /** Returns false if the mark has moved on to a later epoch. */
    private boolean want(Mark mark) {
        if (wanted != null && wanted.epoch() < mark.epoch()) {
            seenTerm = 0;
            coveredTerm = 0;
        }
        wanted = wanted == null ? mark : wanted.merge(mark);
        return wanted.epoch() == mark.epoch();
    }

    private void write() {
        hurried.set(false);
        try {
            if (mustReadOwn()) {
                load(files.readOwn());
            }
            Mark mark;
            long term;
            synchronized (this) {
                if (wanted == null || stored == null) {
                    return;
                }
                term = seenTerm;
                mark = wanted.term() == null ? wanted : wanted.merge(new Mark(wanted.epoch(), Position.EMPTY, term));
                wanted = mark;
                if (mark.equals(stored) && term <= coveredTerm) {
                    return;
                }
            }
            files.writeOwn(mark);
            written(mark, term);
        } catch (IOException | RuntimeException e) {
            String cause = Objects.toString(e.getMessage(), e.toString());
            if (failure == null) {
                LOG.warn("The work store takes no high-water mark, so the log needs every control node: {}", cause);
            }
            failure = cause;
        }
    }

    private synchronized boolean mustReadOwn() {
        return wanted != null && stored == null;
    }

    private synchronized void load(Mark own) {
        stored = own;
        want(own);
    }

    /** An incomplete mark covers a vote too, since it keeps every node from being admitted by the marks. */
    private synchronized void written(Mark mark, long term) {
        stored = mark;
        failure = null;
        if (wanted != null && wanted.epoch() == mark.epoch()) {
            coveredTerm = Math.max(coveredTerm, term);
        }
    }

    private Marks refresh() {
        Mark expected = storedMark();
        Marks found = files.readAll();
        Mark own = found.byNode().getOrDefault(name, Mark.NONE);
        if (expected != null && !own.merge(expected).equals(own)) {
            rewrite();
        }
        lastRead = found;
        return found;
    }

    private synchronized @Nullable Mark storedMark() {
        return stored;
    }

    /** The work store was wiped, or has gone back in time. */
    private synchronized void rewrite() {
        stored = Mark.NONE;
    }

    private static ScheduledExecutorService thread(String name) {
        return Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }
}
