package shardproof.cluster.access;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.store.PathRange;
import shardproof.store.Store;

/**
 * An empty file in the work store for each name that the ledger has revoked. A node whose folder and list are both old
 * learns of a revocation here, before a revoked node can pose as its leader. Others can write to the store too, so a
 * notice counts only until the node's own ledger is current, and is never recorded.
 *
 * <p>A wiped or unmounted store shows no notice either. So a node that has posted all its names adds one more file, and a
 * listing without that file is no news.
 */
public final class RevocationNotices implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationNotices.class);
    private static final Duration GAP = Duration.ofSeconds(5);

    /** No credential can have this name. */
    private static final String COMPLETE = "~complete";

    private final Store store;
    private final String folder;
    private final RevocationList list;
    private final ScheduledExecutorService thread = new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name("revocation-notices").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private final CountDownLatch tried = new CountDownLatch(1);
    private final long startedAtNanos = System.nanoTime();
    private volatile Set<String> recorded = Set.of();
    private volatile boolean current;
    private volatile boolean read;

    /** Begins to read the notices in the folder, which ends in a slash. */
    public RevocationNotices(Store store, String folder, RevocationList list) {
        this.store = store;
        this.folder = folder;
        this.list = list;
        var _ = thread.scheduleWithFixedDelay(this::exchange, 0, GAP.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Waits until some seconds after the start at most, since a node must be able to join while the store is down. */
    public void awaitFirstReading() {
        var _ = Uninterruptibles.awaitUninterruptibly(tried, GAP.minusNanos(System.nanoTime() - startedAtNanos));
    }

    public boolean haveBeenRead() {
        return read;
    }

    /** Takes the names of a ledger that has caught up, which the list must already have. */
    public void post(Set<String> ledgerNames) {
        recorded = ledgerNames;
        if (!current) {
            current = true;
            thread.execute(this::exchange);
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void exchange() {
        boolean knowsAll = current;
        try {
            Set<String> posted = new HashSet<>();
            store.listing().visit(folder, PathRange.ALL, file -> {
                posted.add(file.path().substring(folder.length()));
                return true;
            });
            boolean complete = posted.remove(COMPLETE);
            list.suspect(posted, folder);
            if (complete) {
                read = true;
            }
            for (String name : Sets.difference(recorded, posted)) {
                write(name);
            }
            if (knowsAll && !complete) {
                write(COMPLETE);
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("The notices in {} are tried again later", folder, e);
        } finally {
            tried.countDown();
        }
    }

    private void write(String name) throws IOException {
        store.write(folder + name, MemorySegment.ofArray(new byte[0]), Store.Durability.SYNCED);
    }
}
