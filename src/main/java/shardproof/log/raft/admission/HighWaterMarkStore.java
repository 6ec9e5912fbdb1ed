package shardproof.log.raft.admission;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Membership;
import shardproof.log.raft.Position;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.Roster;

/**
 * Writes this node's {@link Mark} to the work store, and reads those of all nodes. Every vote and every reported entry
 * is known either to all nodes or to the marks, so that a majority and the marks together can stand in for all nodes.
 * While all nodes keep up, nothing waits for the store, and the mark follows the log a moment later.
 *
 * <p>A mark never goes down: see {@link MarkFiles}. It counts only in a store that is {@linkplain #isShared shared}.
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
    private static final Duration TICK = Duration.ofMillis(500);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration QUICK_WRITE = Duration.ofSeconds(1);

    private final String name;
    private final Membership membership;
    private final MarkFiles files;
    private final ScheduledExecutorService writer = thread("log-mark-writer");
    private final ScheduledExecutorService reader = thread("log-mark-reader");
    private final ScheduledExecutorService pruner = thread("log-mark-pruner");
    private final SharedStoreCheck sharing;
    private final EpochLease lease = new EpochLease(Ticker.systemTicker());
    private final Stopwatch sinceReading = Stopwatch.createStarted();
    private final AtomicBoolean hurried = new AtomicBoolean();
    private volatile MarkFiles.@Nullable Found lastRead;
    private volatile @Nullable String failure;
    private volatile @Nullable Stopwatch writing;
    private volatile @Nullable Stopwatch sinceQuickWrite;
    private volatile boolean probing;

    /** What the store should hold. Null until this node has something to say. */
    private @Nullable Mark wanted;

    /** What the store is known to hold. Null until it has been read. */
    private @Nullable Mark stored;

    /** The highest term seen in the wanted mark's epoch. An incomplete mark has no place for it. */
    private long seenTerm;

    /** The highest term of that epoch that a write has covered. */
    private long writtenTerm;

    /** The highest term of that epoch that every node has been seen in. */
    private long commonTerm;

    @VisibleForTesting
    public HighWaterMarkStore(ReplicaConfig config) {
        this(config, new Membership(config));
    }

    public HighWaterMarkStore(ReplicaConfig config, Membership membership) {
        this.membership = membership;
        name = config.name();
        files = new MarkFiles(config);
        sharing = new SharedStoreCheck(config, membership, files);
        var _ = writer.scheduleWithFixedDelay(this::write, 0, WRITE_GAP.toMillis(), TimeUnit.MILLISECONDS);
        var _ = reader.scheduleWithFixedDelay(this::refresh, 0, TICK.toMillis(), TimeUnit.MILLISECONDS);
        var _ = pruner.scheduleWithFixedDelay(this::prune, 0, TICK.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Reads the marks once, for a node that may not run its log yet, and returns the nodes without a complete one. */
    public static List<String> findUnmarked(ReplicaConfig config) throws IOException {
        Marks found = new MarkFiles(config).read().marks();
        Roster roster = Objects.requireNonNullElseGet(found.roster(), () -> Roster.assumed(config.peers()));
        return found.lacking(roster.quorum().names());
    }

    public void publish(Roster roster) throws IOException {
        files.write(roster);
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

    /** Whether a majority is known to read the store that this node writes. */
    public boolean isShared() {
        return sharing.isShared();
    }

    /** Every reading of the marks renews it. */
    public EpochLease lease() {
        return lease;
    }

    public Presence presence() {
        return sharing.own();
    }

    /** Notes what to look for in the store, to see that it is shared. */
    public void meet(List<PeerState> peers) {
        sharing.meet(peers);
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
            commonTerm = Math.max(commonTerm, term);
        }
    }

    /** Whether a node that forgets a vote in this term would be given a floor that covers it. */
    public synchronized boolean coversVote(Epoch epoch, long term) {
        long covered = Math.max(commonTerm, isShared() ? writtenTerm : 0);
        return wanted != null && wanted.epoch() == epoch.number() && term <= covered + TERM_MARGIN;
    }

    /** Why the last write failed, unless one has succeeded since. A store may retry for minutes before it fails one. */
    public Optional<String> failure() {
        Optional<String> overdue = Optional.ofNullable(writing)
                .filter(time -> time.elapsed().compareTo(READ_TIMEOUT) > 0)
                .map(_ -> "it has taken no write for some seconds");
        return Optional.ofNullable(failure).or(() -> overdue);
    }

    public StoreAccess access() {
        if (failure().isPresent() || !isShared() || !lease.isRenewedByStore()) {
            return StoreAccess.FAILS;
        }
        Stopwatch since = sinceQuickWrite;
        return since != null && since.elapsed().compareTo(READ_TIMEOUT) < 0 ? StoreAccess.WORKS : StoreAccess.UNKNOWN;
    }

    /** Tries a write, so that {@link #access} is known. A follower may have no mark to write for days. */
    public void probe() {
        Stopwatch since = sinceQuickWrite;
        if (since == null || since.elapsed().compareTo(QUICK_WRITE) > 0) {
            probing = true;
        }
    }

    /** The marks as the last reading that succeeded found them, which may be long ago. */
    public Marks recent() {
        MarkFiles.Found found = lastRead;
        return found == null ? Marks.NOT_YET : found.marks();
    }

    /** Begins a reading, which takes as long as the store does. */
    public CompletableFuture<Marks> beginReading() {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        long beganNanos = lease.nowNanos();
                        Marks found = files.read().marks();
                        take(beganNanos, found);
                        return found;
                    } catch (IOException | RuntimeException e) {
                        return Marks.unread(cause(e));
                    }
                },
                Thread::startVirtualThread);
    }

    /** Waits a few seconds for a reading. Empty if it is still under way. */
    public static Optional<Marks> await(Future<Marks> reading) throws InterruptedException {
        try {
            return Optional.of(reading.get(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        } catch (TimeoutException e) {
            return Optional.empty();
        }
    }

    /** The marks as they are now, unless the store is slow. */
    @VisibleForTesting
    public Marks read() throws InterruptedException {
        return await(beginReading()).orElse(Marks.NOT_YET);
    }

    @Override
    public void close() {
        reader.shutdownNow();
        pruner.shutdownNow();
        writer.execute(this::write);
        writer.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(writer, READ_TIMEOUT);
        writer.shutdownNow();
    }

    /** Returns false if the mark has moved on to a later epoch. */
    private boolean want(Mark mark) {
        if (wanted != null && wanted.epoch() < mark.epoch()) {
            seenTerm = 0;
            writtenTerm = 0;
            commonTerm = 0;
        }
        wanted = wanted == null ? mark : wanted.merge(mark);
        return wanted.epoch() == mark.epoch();
    }

    private void write() {
        hurried.set(false);
        writing = Stopwatch.createStarted();
        try {
            sharing.announce();
            if (probing) {
                writeProbe();
            }
            if (mustReadOwn()) {
                load(files.read().marks().of(name));
            }
            Mark mark;
            long term;
            synchronized (this) {
                if (wanted == null || stored == null) {
                    failure = null;
                    return;
                }
                term = seenTerm;
                mark = wanted.term() == null ? wanted : wanted.merge(new Mark(wanted.epoch(), Position.EMPTY, term));
                wanted = mark;
                if (mark.equals(stored) && term <= writtenTerm) {
                    failure = null;
                    return;
                }
            }
            files.write(mark);
            written(mark, term);
        } catch (IOException | RuntimeException e) {
            String cause = cause(e);
            if (failure == null) {
                LOG.warn("The work store takes no high-water mark, so the log needs every control node: {}", cause);
            }
            failure = cause;
        } finally {
            writing = null;
        }
    }

    private void writeProbe() {
        var took = Stopwatch.createStarted();
        try {
            files.writeProbe();
            sinceQuickWrite = took.elapsed().compareTo(QUICK_WRITE) < 0 ? Stopwatch.createStarted() : null;
        } catch (IOException | RuntimeException e) {
            LOG.debug("The work store takes no write from this node either: {}", cause(e));
            sinceQuickWrite = null;
        }
        probing = false;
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
            writtenTerm = Math.max(writtenTerm, term);
        }
    }

    private void refresh() {
        if (isShared() && lease.isRenewedByStore() && sinceReading.elapsed().compareTo(READ_GAP) < 0) {
            return;
        }
        sinceReading.reset().start();
        Mark expected = storedMark();
        boolean announced = sharing.isAnnounced();
        Optional<String> anchor = files.anchor();
        long beganNanos = lease.nowNanos();
        try {
            MarkFiles.Found found = files.read();
            if ((expected != null && !found.marks().of(name).covers(expected))
                    || !anchor.map(found.anchors()::contains).orElse(true)
                    || (announced && !found.presences().contains(sharing.own()))) {
                rewrite();
            }
            sharing.see(found.presences(), announced);
            lastRead = found;
            take(beganNanos, found.marks());
            Roster known = membership.roster();
            if (known.wasPublished() && (found.roster() == null || known.supersedes(found.roster()))) {
                publish(known);
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("The marks cannot be read: {}", cause(e));
        }
    }

    private void take(long beganNanos, Marks found) {
        Optional.ofNullable(found.roster()).ifPresent(membership::read);
        lease.seeMarks(beganNanos, found, isShared() && found.presences().contains(sharing.own()));
    }

    /** A mark outlives its successor's write by some seconds, so that a slow reader still finds what it has listed. */
    private void prune() {
        MarkFiles.Found earlier = lastRead;
        if (earlier == null) {
            return;
        }
        try {
            sharing.tidy(earlier.presences());
            if (files.hasSurplus(earlier)) {
                Thread.sleep(READ_GAP);
                files.prune(earlier, files.read());
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("Outdated marks stay for now: {}", cause(e));
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private static String cause(Exception failure) {
        return Objects.toString(failure.getMessage(), failure.toString());
    }

    private synchronized @Nullable Mark storedMark() {
        return stored;
    }

    /**
     * The work store was wiped, or has gone back in time. An old write of an earlier version, which needs no anchor, may
     * still land, and pass for another node's latest mark. So this one is incomplete until it is raised to all that this node now holds.
     */
    private synchronized void rewrite() {
        files.forgetAnchor();
        stored = Mark.NONE;
        if (wanted != null) {
            seenTerm = Math.max(seenTerm, Objects.requireNonNullElse(wanted.term(), 0L));
            wanted = new Mark(wanted.epoch(), wanted.position(), null);
        }
    }

    private static ScheduledExecutorService thread(String name) {
        return Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }
}
