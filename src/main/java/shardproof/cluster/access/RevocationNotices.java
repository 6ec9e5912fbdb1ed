package shardproof.cluster.access;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.store.PathRange;
import shardproof.store.Store;

/**
 * An empty file in the work store for each name that the ledger has revoked. A node whose folder and list are both old
 * learns of a revocation here, before a revoked node can pose as its leader. Others can write to the store too, so a
 * notice counts only until the node's own ledger is current, and is never recorded. A recovery may have dropped the revocation
 * from the ledger, so after one a notice counts for as long as it is there.
 *
 * <p>A wiped or unmounted store shows no notice either. So the lack of one is believed only in a store that has just shown
 * every node's high-water mark, without which no node is admitted in its peers' absence anyway.
 */
public final class RevocationNotices implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationNotices.class);
    private static final Duration GAP = Duration.ofSeconds(5);

    private final Store store;
    private final String folder;
    private final RevocationList list;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("revocation-notices").daemon().factory());
    private final CountDownLatch tried = new CountDownLatch(1);
    private final long startedAtNanos = System.nanoTime();
    private volatile Set<String> recorded = Set.of();
    private volatile Set<String> lastPosted = Set.of();
    private volatile boolean current;
    private volatile boolean heeded;
    private volatile @Nullable List<String> unmarked;

    /** Finds the control nodes that have no high-water mark in the store. */
    public interface MarkSearch {
        List<String> findUnmarked() throws IOException;
    }

    /** The folder ends in a slash. */
    public RevocationNotices(Store store, String folder, RevocationList list) {
        this.store = store;
        this.folder = folder;
        this.list = list;
    }

    public void beginReading(MarkSearch marks) {
        var _ = thread.scheduleWithFixedDelay(() -> exchange(marks), 0, GAP.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Waits until some seconds after the start at most, since a node must be able to join while the store is down. */
    public void awaitFirstReading() {
        var _ = Uninterruptibles.awaitUninterruptibly(tried, GAP.minusNanos(System.nanoTime() - startedAtNanos));
    }

    /** The nodes whose marks the store lacked when the notices were last read, if they have been. */
    public Optional<List<String>> unmarked() {
        return Optional.ofNullable(unmarked);
    }

    /** Takes the names of a ledger that has caught up, which the list must already have. */
    public void post(Set<String> ledgerNames) {
        recorded = ledgerNames;
        current = true;
    }

    /** Has the list refuse the names of the latest reading, even once the ledger is current. */
    public void heedBeyondTheLedger() {
        heeded = true;
        list.bar(lastPosted, folder);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void exchange(MarkSearch marks) {
        if (current && !heeded && recorded.isEmpty()) {
            return;
        }
        try {
            List<String> lacking = current ? unmarked : marks.findUnmarked();
            Set<String> posted = new HashSet<>();
            store.listing().visit(folder, PathRange.ALL, file -> {
                posted.add(file.path().substring(folder.length()));
                return true;
            });
            lastPosted = posted;
            list.suspect(posted, folder);
            unmarked = lacking;
            for (String name : Sets.difference(recorded, posted)) {
                store.write(folder + name, MemorySegment.ofArray(new byte[0]), Store.Durability.SYNCED);
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("The notices in {} are tried again later", folder, e);
        } finally {
            tried.countDown();
        }
    }
}
