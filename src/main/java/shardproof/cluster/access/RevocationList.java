package shardproof.cluster.access;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.common.BadInputException;

/**
 * The names that a control node refuses. The list only grows while the node runs, so a file that goes missing, or is
 * replaced by an older one, lets nobody back in. A node does not start without the file.
 */
public final class RevocationList {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationList.class);
    private static final long READ_GAP_NANOS = Duration.ofSeconds(1).toNanos();

    private final Credential control;
    private final Path file;
    private Set<String> names = Set.of();
    private final Map<String, Set<String>> suspectsBySource = new HashMap<>();
    private Set<String> suspects = Set.of();
    private Set<String> barred = Set.of();
    private boolean current;
    private long readAtNanos = System.nanoTime();
    private @Nullable String problem;
    private boolean unreadable;

    public RevocationList(Credential control) {
        this.control = control;
        file = control.folder().resolve(Credential.REVOKED_FILE);
        if (Files.notExists(file)) {
            throw new BadInputException(file + " is missing. Copy it from another control node's credential;"
                    + " create it empty only if nobody was ever revoked");
        }
        add(control.revoked());
    }

    /** As the file was at most a second ago, with all earlier names. */
    public synchronized Set<String> names() {
        if (System.nanoTime() - readAtNanos >= READ_GAP_NANOS) {
            readAtNanos = System.nanoTime();
            read();
        }
        return names;
    }

    /** The {@link #names}, and those that are only suspected or barred. */
    synchronized Set<String> refused() {
        return Sets.union(names(), Sets.union(suspects, barred));
    }

    public boolean contains(String name) {
        return refused().contains(name);
    }

    /** Refuses these names too, in place of those that the source gave earlier, until this node's own ledger is current. */
    synchronized void suspect(Set<String> latest, String source) {
        if (current) {
            return;
        }
        Sets.difference(latest, Sets.union(names, suspects))
                .forEach(name -> LOG.info("The credential {} is revoked, according to {}", name, source));
        suspectsBySource.put(source, Set.copyOf(latest));
        suspects = ImmutableSet.copyOf(Iterables.concat(suspectsBySource.values()));
    }

    /** Refuses these names too, in place of those that were barred before. */
    synchronized void bar(Set<String> latest, String source) {
        Sets.difference(latest, Sets.union(names, barred))
                .forEach(name -> LOG.warn(
                        "{} says that the credential {} is revoked, which a recovery may have dropped. Revoke it again.",
                        source,
                        name));
        barred = latest;
    }

    /** The ledger has caught up, and this list has its names, so no other word counts any more. */
    synchronized void endSuspicion() {
        current = true;
        suspects = Set.of();
    }

    /** Adds names that are known from elsewhere, such as the ledger. */
    public synchronized void add(Set<String> more) {
        Sets.difference(more, names).forEach(name -> LOG.info("The credential {} is revoked.", name));
        names = ImmutableSet.copyOf(Sets.union(names, more));
    }

    /** Whether the file is there and cannot be read, and so may hold names that this list lacks. */
    synchronized boolean isUnreadable() {
        return unreadable;
    }

    private void read() {
        try {
            add(control.revoked());
            if (problem != null) {
                LOG.info("{} can be read again.", file);
            }
            problem = null;
            unreadable = false;
        } catch (BadInputException e) {
            unreadable = !Files.notExists(file);
            String next =
                    e.getMessage() + (unreadable ? ". Nobody is let in." : ". Whoever was revoked stays revoked.");
            if (!next.equals(problem)) {
                LOG.error("{}", next);
            }
            problem = next;
        }
    }
}
