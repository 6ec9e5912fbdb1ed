package shardproof.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import shardproof.common.PrivateFiles;

/** Keeps every other process, and every other thread, from writing to a folder. */
public final class FolderLock implements Closeable {
    public static final String FILE = "lock";

    /** A POSIX lock belongs to the whole process, and falls when any thread closes the file, so threads queue here. */
    private static final Map<Path, Semaphore> TURNS = new ConcurrentHashMap<>();

    private final Semaphore turn;
    private final FileChannel file;

    private FolderLock(Semaphore turn, FileChannel file) {
        this.turn = turn;
        this.file = file;
    }

    /** Waits for as long as it takes, and says so. */
    public static FolderLock acquire(Path folder) throws IOException {
        return acquire(folder, true);
    }

    public static FolderLock acquireOrFail(Path folder) throws IOException {
        return acquire(folder, false);
    }

    private static FolderLock acquire(Path folder, boolean wait) throws IOException {
        Semaphore turn = TURNS.computeIfAbsent(folder.toRealPath(), _ -> new Semaphore(1));
        if (!turn.tryAcquire()) {
            onBusy(folder, wait);
            turn.acquireUninterruptibly();
        }
        FileChannel file = null;
        try {
            file = PrivateFiles.open(folder.resolve(FILE));
            if (file.tryLock() == null) {
                onBusy(folder, wait);
                file.lock();
            }
            return new FolderLock(turn, file);
        } catch (IOException e) {
            try (FileChannel _ = file) {
                throw e;
            } finally {
                turn.release();
            }
        }
    }

    private static void onBusy(Path folder, boolean wait) throws IOException {
        if (!wait) {
            throw new IOException(folder + " is in use by another shardproof process.");
        }
        System.err.println("Waiting for another shardproof command to finish with " + folder);
    }

    @Override
    public void close() throws IOException {
        try {
            file.close();
        } finally {
            turn.release();
        }
    }
}
