package shardproof.worker.custody;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.input.InputException;
import shardproof.store.FileChangedException;
import shardproof.store.NoSuchBucketException;
import shardproof.store.WorkerFaultException;

/** Tells a look that has failed from one that has found an archive gone or damaged. */
final class FailedLooks {
    private FailedLooks() {}

    /** Null if the failure of a listing shows that no rows can be had there. */
    static @Nullable Refusal of(IOException failure) {
        String cause = String.valueOf(failure.getMessage());
        return switch (failure) {
            case NoSuchBucketException _, NoSuchFileException _ -> null;
            case InputException fault -> of(fault.refusal());
            case FileChangedException _ -> new Refusal(Code.FILE_CHANGED, cause);
            case WorkerFaultException fault -> new Refusal(fault.code(), cause);
            default -> new Refusal(Code.STORE_UNAVAILABLE, cause);
        };
    }

    /** Null if the refusal is of bytes that were read. */
    static @Nullable Refusal of(Refusal fault) {
        return switch (fault.code()) {
            case FILE_CHANGED, FILE_UNREADABLE, FILE_UNSTABLE, PLACE_DIFFERS -> fault;
            default -> fault.code().isOutage() ? fault : null;
        };
    }

    /** A volume that is not mounted looks empty. */
    static InputException elsewhere(String folder) {
        return new InputException(new Refusal(Code.PLACE_DIFFERS, "the workers find " + folder + " in another store"));
    }
}
