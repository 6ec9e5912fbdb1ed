package shardproof.store.local;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import shardproof.store.StoredFile;

/** Names that tell a local file or folder from a copy of it, whichever path leads there. */
public final class LocalIds {
    private final Mounts mounts;

    /** Goes by the mounts as they are now. */
    public LocalIds() throws IOException {
        mounts = Mounts.read();
    }

    /** The inode and the time of the last change, as {@code stat -c '%i %.9Z'} prints them. */
    public static Optional<String> ofFile(StoredFile file) {
        return LocalVersion.of(file).map(version -> {
            Instant changed = Instant.EPOCH.plusNanos(version.changedNanos());
            return String.format(
                    Locale.ROOT,
                    "%s %d.%09d",
                    Long.toUnsignedString(version.inode()),
                    changed.getEpochSecond(),
                    changed.getNano());
        });
    }

    /** The device, the inode and the path within the file system, so that it holds only on this machine and until a move. */
    public String ofFolderInPlace(String folder) throws IOException {
        String real = LocalPaths.resolve(folder);
        Map<String, Object> numbers = Files.readAttributes(LocalPaths.of(real), "unix:dev,ino");
        return unsigned(numbers.get("dev")) + " " + unsigned(numbers.get("ino")) + " "
                + mounts.holder(real).map(mount -> mount.inside(real)).orElse(real);
    }

    /**
     * The inode and the time of birth, which outlast a renaming and are the same on every machine. A file system without
     * such times gives that of the last write. Empty if the folder is absent.
     */
    public static Optional<String> ofFolderAnywhere(String folder) throws IOException {
        try {
            Map<String, Object> found = Files.readAttributes(LocalPaths.of(folder), "unix:ino,creationTime");
            return Optional.of(unsigned(found.get("ino")) + " " + found.get("creationTime"));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw LocalPaths.explain(folder, e);
        }
    }

    private static String unsigned(@Nullable Object number) {
        return Long.toUnsignedString((Long) requireNonNull(number));
    }
}
