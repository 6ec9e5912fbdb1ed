package shardproof.log.local;

import java.io.IOException;
import java.nio.file.Path;

/** A state folder no longer holds all that it acknowledged. */
final class DamagedStateException extends IOException {
    DamagedStateException(Path file, String fault) {
        super(file + " " + fault
                + ", so the recorded verdicts cannot be trusted, and an older copy of the folder must not be put back."
                + " Move the state folder aside, run 'restore' with each job's latest bundle, and only then run verify again;"
                + " without its bundle, a job lists released rows as extra, so keep every such row.");
    }
}
