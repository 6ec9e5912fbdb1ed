package shardproof.cluster.access;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.common.PrivateFiles;
import shardproof.log.raft.Checksummed;

/**
 * A control node's copy of the names that its ledger has revoked. The ledger is complete only after an election, in which a
 * revoked node must already have no vote, even if the credential's own list has come back from a backup.
 */
public final class RecordedRevocations {
    private static final Logger LOG = LoggerFactory.getLogger(RecordedRevocations.class);

    record Stored(List<String> names) {}

    private final Path file;
    private volatile Set<String> names;

    /** A copy that is missing or damaged holds no names, until the ledger has given them again. */
    public RecordedRevocations(Path nodeFolder) throws IOException {
        file = nodeFolder.resolve("node.revoked");
        try {
            names = Checksummed.decode(file.toString(), Files.readAllBytes(file), Stored.class)
                    .map(stored -> Set.copyOf(stored.names()))
                    .orElse(Set.of());
        } catch (NoSuchFileException e) {
            names = Set.of();
        }
    }

    public Set<String> names() {
        return names;
    }

    /** A write that fails is made up for by the next call. */
    public synchronized void add(Set<String> recorded) {
        if (names.containsAll(recorded)) {
            return;
        }
        var all = ImmutableSortedSet.copyOf(Sets.union(names, recorded));
        try {
            PrivateFiles.replace(file, Checksummed.encode(new Stored(all.asList())));
            names = all;
        } catch (IOException e) {
            LOG.debug("{} was not written", file, e);
        }
    }
}
