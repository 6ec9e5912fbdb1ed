package shardproof.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import shardproof.common.BadInputException;
import shardproof.common.PrivateFiles;

/** A node's hold on its folder, which no second node gets while the first one lives. */
final class NodeFolder implements Closeable {
    private static final String PID_FILE = "node.pid";
    private static final String RELEASE_FILE = "node.release";

    private final Path folder;
    private final FileChannel pidFile;

    private NodeFolder(Path folder, FileChannel pidFile) {
        this.folder = folder;
        this.pidFile = pidFile;
    }

    static NodeFolder claim(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            PrivateFiles.createFolder(folder);
        }
        FileChannel pidFile = PrivateFiles.open(folder.resolve(PID_FILE));
        if (pidFile.tryLock() == null) {
            pidFile.close();
            throw new BadInputException(folder + ": another node runs in this folder");
        }
        // One byte is no pid, and keeps the file's block, so that a node can restart on a full disk and wait for room.
        return new NodeFolder(folder, pidFile.truncate(1));
    }

    /** Only for other processes than the node: closing the file would drop the node's own lock. */
    static boolean hasStarted(Path folder, long pid) throws IOException {
        return holds(folder.resolve(PID_FILE), pid + "\n");
    }

    /** Releases up to 0.5.0 leave no such file, or that of another process. */
    static boolean runsAnotherRelease(Path folder, long pid) throws IOException {
        return hasStarted(folder, pid) && !holds(folder.resolve(RELEASE_FILE), release(pid));
    }

    void markStarted() throws IOException {
        long pid = ProcessHandle.current().pid();
        try (FileChannel release = PrivateFiles.open(folder.resolve(RELEASE_FILE))) {
            release.truncate(1).write(StandardCharsets.UTF_8.encode(release(pid)), 0);
            pidFile.write(StandardCharsets.UTF_8.encode(pid + "\n"), 0);
        } catch (IOException e) {
            throw new IOException("cannot write to " + folder + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() throws IOException {
        pidFile.close();
    }

    private static String release(long pid) {
        return pid + " " + ControlNode.RELEASE + "\n";
    }

    private static boolean holds(Path file, String text) throws IOException {
        try {
            return Files.readString(file).equals(text);
        } catch (NoSuchFileException e) {
            return false;
        }
    }
}
