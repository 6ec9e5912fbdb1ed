package shardproof.log.local;

import java.io.IOException;
import java.nio.file.Path;

/** A state folder no longer holds all that it acknowledged. */
final class DamagedStateException extends IOException {
    DamagedStateException(Path file, String fault) {
        super(file + " " + fault + ", so the recorded verdicts cannot be trusted: a void may be lost."
                + " Move the state folder aside, run 'restore' with each job's latest bundle, and only then run verify again."
                + " A state without those bundles knows no release, and lists released rows as extra: keep every such row."
                + " Do not put an older copy of the folder back.");
    }
}
