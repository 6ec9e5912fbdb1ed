package shardproof.common;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;

/** A command could not save its own output, as on a full disk. Waiting for the service would not help. */
public final class LostOutputException extends IOException {
    private static final long serialVersionUID = 1;

    private LostOutputException(String message, IOException cause) {
        super(message, cause);
    }

    /** Like {@link #of}, after it has deleted the files and folders that the command has {@code made}, which would be in the way of a repeat. */
    public static IOException takingBack(Path path, IOException failure, List<Path> made) {
        for (Path each : made) {
            try {
                FileTrees.deleteIfExists(each);
            } catch (IOException cleaning) {
                failure.addSuppressed(cleaning);
            }
        }
        return of(path, failure);
    }

    /** What to throw for a failed write to {@code path}. A path that the caller got wrong keeps its own exception. */
    public static IOException of(Path path, IOException failure) {
        return switch (failure) {
            case LostOutputException _,
                    NoSuchFileException _,
                    AccessDeniedException _,
                    NotDirectoryException _,
                    FileAlreadyExistsException _ -> failure;
            case FileSystemException _ -> new LostOutputException(String.valueOf(failure.getMessage()), failure);
            default -> new LostOutputException(path + ": " + failure.getMessage(), failure);
        };
    }
}
