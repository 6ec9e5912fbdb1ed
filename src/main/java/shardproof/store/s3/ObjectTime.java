package shardproof.store.s3;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import shardproof.store.StoredFile;

/** Reads an object's time back from its {@link S3Version}. */
public final class ObjectTime {
    private ObjectTime() {}

    /** The version without its time, which a copy of the same bytes usually shares. */
    public static String without(StoredFile object) {
        int time = object.version().indexOf('@');
        return time < 0 ? object.version() : object.version().substring(0, time);
    }

    /** Empty if the store gave no time in ISO 8601. */
    public static Optional<Instant> of(StoredFile object) {
        try {
            return Optional.of(
                    Instant.parse(object.version().substring(object.version().indexOf('@') + 1)));
        } catch (DateTimeParseException e) {
            return Optional.empty();
        }
    }
}
