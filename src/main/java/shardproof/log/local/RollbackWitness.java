package shardproof.log.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.common.Json;
import shardproof.common.PrivateFiles;
import shardproof.log.raft.Checksummed;

/**
 * Remembers outside a state folder how far its log has come. A snapshot of the folder's file system keeps the {@link
 * FolderMark} valid, so only a file elsewhere can show that it was rolled back. A witness that is missing or behind shows
 * nothing, and one that cannot be written stops no command.
 */
public final class RollbackWitness {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackWitness.class);
    private static final Comparator<Seen> ORDER =
            Comparator.comparingLong(Seen::generation).thenComparingLong(Seen::bytes);

    /** The owner tells a log from an earlier one at the same path. */
    record Seen(String owner, long generation, long bytes) {}

    private final Path folder;
    private final Path witnesses;
    private final @Nullable String rolledBack;

    /** Takes its look now. A caller that does not hold the folder's lock loads the log afterwards. */
    public RollbackWitness(Path folder) {
        this(folder, stateHome().resolve("shardproof/witness"));
    }

    RollbackWitness(Path folder, Path witnesses) {
        this.folder = folder;
        this.witnesses = witnesses;
        this.rolledBack = findRolledBack();
    }

    /** Whether the log of that owner had been longer than it was when this witness took its look. */
    public boolean showsRollback(@Nullable String owner) {
        return owner != null && owner.equals(rolledBack);
    }

    /** The caller holds the folder's lock, and has recorded any rollback in the log. */
    public void renew(@Nullable String owner) {
        try {
            // An account without a home folder has a relative path for it.
            if (owner != null && witnesses.isAbsolute()) {
                Files.createDirectories(witnesses);
                PrivateFiles.replace(file(), Checksummed.encode(now(owner)));
            }
        } catch (IOException e) {
            LOG.debug("The witness of {} was not written", folder, e);
        }
    }

    private @Nullable String findRolledBack() {
        try {
            Path file = file();
            Optional<Seen> seen = Checksummed.decode(file.toString(), Files.readAllBytes(file), Seen.class);
            return seen.isPresent() && ORDER.compare(seen.get(), now(seen.get().owner())) > 0
                    ? seen.get().owner()
                    : null;
        } catch (IOException e) {
            LOG.debug("{} has no witness", folder, e);
            return null;
        }
    }

    private Seen now(String owner) throws IOException {
        Head head = LedgerFile.readHead(folder);
        return new Seen(owner, head.generation(), head.acknowledgedBytes());
    }

    private Path file() throws IOException {
        return witnesses.resolve(Json.sha256(folder.toRealPath().toString()));
    }

    private static Path stateHome() {
        String given = System.getenv().getOrDefault("XDG_STATE_HOME", "");
        return given.isEmpty() ? Path.of(System.getProperty("user.home"), ".local/state") : Path.of(given);
    }
}
