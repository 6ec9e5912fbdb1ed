package shardproof.log.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.common.Json;
import shardproof.common.PrivateFiles;
import shardproof.log.raft.Checksummed;

/**
 * Where the rollback markers of one state lie. Each account has its own folder, and so has one account under {@code sudo} or
 * {@code cron}. The state lists those that were used, so that each command can keep up all that it may write to.
 */
final class WitnessFolders {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessFolders.class);
    private static final String LIST = "witnesses";

    /** Each one costs every commit a write. */
    private static final int MAX_FOLDERS = 8;

    /** A file with a random name, which tells a folder from another at the same path, such as a new container's. */
    record Seal(String folder, String id) {}

    /** Releases up to 0.7.0 wrote no seals. */
    record Listed(List<String> folders, @Nullable List<Seal> seals) {}

    private final Path listFile;
    private final Path own;
    private final List<String> listed;
    private List<Seal> seals;

    WitnessFolders(Path state, Path own) {
        this.own = own;
        listFile = state.resolve(LIST);
        Optional<Listed> list = read(listFile, Listed.class);
        listed = list.map(Listed::folders).orElse(List.of());
        seals = list.map(Listed::seals).orElse(List.of());
    }

    /** Adds this account's folder to the state's list. The caller holds the state's lock. */
    void enlist() throws IOException {
        if (seals.stream().anyMatch(seal -> holds(own, seal))) {
            return;
        }
        var seal = new Seal(own.toString(), UUID.randomUUID().toString());
        if (takes(own, seal)) {
            seals = newestFirst(seal, seals);
            PrivateFiles.replace(listFile, Checksummed.encode(new Listed(newestFirst(seal.folder(), listed), seals)));
        }
    }

    /** Why a later command's rollback marker would not learn of what this one commits, and the cure. Comes after {@link #enlist}. */
    Optional<String> gap() {
        if (seals.stream().noneMatch(seal -> reaches(own, seal))) {
            return Optional.of(
                    "its rollback marker cannot be written to " + own + ". Set XDG_STATE_HOME to a folder that lasts");
        }
        return seals.stream()
                .filter(seal -> !holds(own, seal) && !reaches(Path.of(seal.folder()), seal))
                .findFirst()
                .map(seal -> "the rollback marker that an earlier command kept in " + seal.folder()
                        + " is out of reach. Give"
                        + " all commands the same XDG_STATE_HOME, on a volume that lasts. If no command will use that"
                        + " marker again, delete " + listFile
                        + ", and restore the latest bundles if the state may be old");
    }

    private boolean reaches(Path folder, Seal seal) {
        return holds(folder, seal) && takes(folder, seal);
    }

    private static boolean holds(Path folder, Seal seal) {
        return Files.exists(file(folder, seal.id()));
    }

    private boolean takes(Path folder, Seal seal) {
        return folder.isAbsolute() && write(folder, seal.id(), Checksummed.encode(seal));
    }

    private static <T> List<T> newestFirst(T newest, List<T> earlier) {
        return Stream.concat(Stream.of(newest), earlier.stream())
                .distinct()
                .limit(MAX_FOLDERS)
                .toList();
    }

    <T> Optional<T> readOwn(String subject, Class<T> type) {
        return read(file(own, subject), type);
    }

    <T> List<T> readAll(String subject, Class<T> type) {
        return Stream.concat(Stream.of(own), others())
                .flatMap(folder -> read(file(folder, subject), type).stream())
                .toList();
    }

    /** Writes to each folder that takes it, and returns whether this account's did. */
    boolean write(String subject, Object value) {
        byte[] content = Checksummed.encode(value);
        others().filter(Files::isDirectory).forEach(folder -> write(folder, subject, content));
        // An account without a home folder has a relative path for it.
        return own.isAbsolute() && write(own, subject, content);
    }

    private boolean write(Path folder, String subject, byte[] content) {
        try {
            Path file = file(Files.createDirectories(folder), subject);
            PrivateFiles.replace(file, content);
            UserPrincipal account = Files.getOwner(folder);
            if (!folder.equals(own) && !account.equals(Files.getOwner(file))) {
                Files.setOwner(file, account);
            }
            return true;
        } catch (IOException e) {
            LOG.debug("{} has taken no witness", folder, e);
            return false;
        }
    }

    private Stream<Path> others() {
        return listed.stream().map(Path::of).filter(folder -> !folder.equals(own));
    }

    private static <T> Optional<T> read(Path file, Class<T> type) {
        try {
            return Checksummed.decode(file.toString(), Files.readAllBytes(file), type);
        } catch (IOException e) {
            LOG.debug("{} shows nothing", file, e);
            return Optional.empty();
        }
    }

    private static Path file(Path folder, String subject) {
        return folder.resolve(Json.sha256(subject));
    }
}
