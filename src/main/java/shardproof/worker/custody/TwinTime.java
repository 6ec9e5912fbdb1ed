package shardproof.worker.custody;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.store.local.LocalVersion;
import shardproof.store.s3.S3Version;

/** When a file was written, as its listing says. A gateway reports a local file's own time, and a copy has another. */
record TwinTime(boolean local, Instant written) {
    /** Null if the store gives no time. */
    static @Nullable TwinTime of(StoredFile file) {
        try {
            return Stores.isRemote(file.path())
                    ? new TwinTime(false, S3Version.timeOf(file.physical()))
                    : LocalVersion.of(file)
                            .map(version -> new TwinTime(true, Instant.EPOCH.plusNanos(version.modifiedNanos())))
                            .orElse(null);
        } catch (IOException noTime) {
            return null;
        }
    }

    /** A gateway may show only whole seconds. A download is often given its object's time, which only a fraction of a second can excuse. */
    static boolean showGateway(@Nullable TwinTime first, @Nullable TwinTime second) {
        if (first == null || second == null || first.local == second.local) {
            return false;
        }
        Instant file = (first.local ? first : second).written;
        Instant object = (first.local ? second : first).written;
        if (object.getNano() == 0) {
            return object.getEpochSecond() == file.getEpochSecond();
        }
        Instant millisecond = file.truncatedTo(ChronoUnit.MILLIS);
        return !file.equals(millisecond) && millisecond.equals(object.truncatedTo(ChronoUnit.MILLIS));
    }
}
