package shardproof.store.local;

import java.io.IOException;
import org.slf4j.LoggerFactory;
import shardproof.store.Store;

/**
 * Tells an object that a gateway on this machine serves from a local file. Its answers may equal those of a copy, but the
 * kernel sees it open the file for each of them.
 */
public final class ServedFile {
    /** Another reader would have to open the file during each of so many requests. A copy is known after the first. */
    private static final int REQUESTS = 32;

    private ServedFile() {}

    /** False also if that cannot be told, as on another platform, or for an object in cold storage. */
    public static boolean isBehind(String file, String object, Store store) {
        if (!(FileCalls.forThisMachine() instanceof LinuxCalls)) {
            return false;
        }
        Linux linux = Linux.ofThread();
        try {
            int watch = linux.watchOpens(LocalPaths.bytes(file));
            try {
                for (int request = 0; request < REQUESTS; request++) {
                    var _ = store.read(object, 0, 1);
                    if (!linux.takeOpens(watch)) {
                        return false;
                    }
                }
                return true;
            } finally {
                linux.close(watch);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(ServedFile.class)
                    .debug("Cannot tell whether {} is served from {}", object, file, e);
            return false;
        }
    }
}
