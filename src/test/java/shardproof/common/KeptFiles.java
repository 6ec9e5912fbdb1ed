package shardproof.common;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The ZIP files among the resources, which hold what earlier releases have written. */
public final class KeptFiles {
    private KeptFiles() {}

    public static void unpack(String resource, Path root) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources", resource));
                Stream<Path> files = Files.walk(zip.getPath(""))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                MoreFiles.createParentDirectories(root.resolve(file.toString()));
                Files.copy(file, root.resolve(file.toString()));
            }
        }
    }
}
