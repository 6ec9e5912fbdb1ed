package shardproof.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** Copies of folders, for tests that roll something back. */
public final class Backups {
    private Backups() {}

    /** Leaves nothing of what was at {@code to}. */
    public static void copy(Path from, Path to) throws IOException {
        FileTrees.deleteIfExists(to);
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }
}
