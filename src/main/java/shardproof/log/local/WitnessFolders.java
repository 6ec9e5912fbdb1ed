package shardproof.log.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.common.Json;
import shardproof.common.PrivateFiles;
import shardproof.log.raft.Checksummed;

/**
 * Where the witnesses of one state lie. Each account has its own folder, and so has one account under {@code sudo} or
 * {@code cron}. The state lists those that were used, so that each command can keep up all that it may write to.
 */
final class WitnessFolders {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessFolders.class);
    private static final String LIST = "witnesses";

    /** Each one costs every commit a write. */
    private static final int MAX_FOLDERS = 8;

    record Listed(List<String> folders) {}

    private final Path listFile;
    private final Path own;
    private final List<String> listed;

    WitnessFolders(Path state, Path own) {
        this.own = own;
        listFile = state.resolve(LIST);
        listed = read(listFile, Listed.class).map(Listed::folders).orElse(List.of());
    }

    /** Adds this account's folder to the state's list. The caller holds the state's lock. */
    void enlist() throws IOException {
        if (own.isAbsolute() && !listed.contains(own.toString())) {
            List<String> newestFirst = Stream.concat(Stream.of(own.toString()), listed.stream())
                    .limit(MAX_FOLDERS)
                    .toList();
            PrivateFiles.replace(listFile, Checksummed.encode(new Listed(newestFirst)));
        }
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
