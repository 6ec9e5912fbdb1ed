package shardproof.worker.runtime;

import java.io.IOException;
import java.nio.file.Path;

/** The worker's own disk cannot take a copy of an input file. That is no fault of the file. */
public final class WorkerDiskException extends IOException {
    WorkerDiskException(Path folder, long bytes, String cause) {
        super(folder + ": cannot hold a copy of a file of " + bytes + " bytes: " + cause);
    }
}
