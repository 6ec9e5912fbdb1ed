package shardproof.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirFactory;

/**
 * Makes the folder of a {@link Site} below {@code -Dsites=DIR}, for which the fast tier names a file system in memory. A
 * release accepts that, because {@link WatchedStore} calls every folder durable.
 */
final class SiteFolders implements TempDirFactory {
    private static final Path PARENT = Path.of(System.getProperty("sites", System.getProperty("java.io.tmpdir")));

    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test) throws IOException {
        return Files.createTempDirectory(PARENT, "junit-");
    }
}
