package shardproof.rules;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.store.local.LocalVersion;

/**
 * Tells a copy from a file that an S3 gateway serves, by their times. <i>Twins</i> are a local file and an object with one
 * name and one content, of which one lies on each side of a job. A gateway reports the file's own time, and a copy has a
 * time of its own.
 */
public final class TwinRule {
    private static final Duration SECOND = Duration.ofSeconds(1);

    /** A local file's time can lag the clock by a tick of the kernel, and an upload takes about as long. */
    private static final Duration MOMENT = Duration.ofMillis(20);

    private static final long NANOS_PER_MILLI = 1_000_000;

    /** The types of mount whose files another machine can reach. {@code nfsd} is mounted where this one exports its own. */
    private static final Set<String> SHARED = Set.of(
            "nfs", "nfs4", "nfsd", "cifs", "smb3", "ceph", "lustre", "gpfs", "beegfs", "wekafs", "panfs", "gfs2",
            "ocfs2", "afs", "fuse");

    private TwinRule() {}

    /** How the times of two twins compare. */
    public enum Times {
        SAME_MILLISECOND,
        /** They are too coarse to show which came first, or the store gives none. */
        TOO_COARSE,
        /** One writer has written both at once. */
        CLOSE,
        APART
    }

    /**
     * Compares a local file's time with that of its twin.
     *
     * @param object null if the store gave no time
     * @param objectStore whether the store is known to keep its objects itself
     */
    public static Times compare(LocalVersion file, @Nullable Instant object, boolean objectStore) {
        if (object == null || !object.isAfter(Instant.EPOCH)) {
            return Times.TOO_COARSE;
        }
        Instant written = file.modified();
        Duration gap = Duration.between(written, object).abs();
        // A download is often given its object's time afterwards. A file that is unpacked into a served folder looks
        // the same.
        if (objectStore && file.changedNanos() != file.modifiedNanos() && file.modifiedNanos() % NANOS_PER_MILLI == 0) {
            return Times.APART;
        }
        if (written.truncatedTo(ChronoUnit.MILLIS).equals(object.truncatedTo(ChronoUnit.MILLIS))) {
            return Times.SAME_MILLISECOND;
        }
        if ((isWholeSecond(object) || isWholeSecond(written)) && gap.compareTo(SECOND) < 0) {
            return Times.TOO_COARSE;
        }
        return gap.compareTo(MOMENT) < 0 ? Times.CLOSE : Times.APART;
    }

    /**
     * Which of a shard's twins are taken for one file under two names. Where no other machine can reach the files, a gateway
     * is seen to open them, so times count only if chance does not explain them.
     *
     * @param seen the times of all its twins
     * @param mounts what is mounted where the local files lie, each beginning with its type
     */
    public static Optional<Times> served(Set<Times> seen, Collection<String> mounts) {
        if (mounts.stream().map(mount -> mount.split("[ .]", 2)[0]).anyMatch(SHARED::contains)) {
            return Stream.of(Times.SAME_MILLISECOND, Times.TOO_COARSE)
                    .filter(seen::contains)
                    .findFirst();
        }
        // Of many files that are written to both sides at once, some meet in one millisecond.
        boolean byChance = seen.contains(Times.CLOSE) || seen.contains(Times.TOO_COARSE);
        return Optional.of(Times.SAME_MILLISECOND).filter(same -> seen.contains(same) && !byChance);
    }

    private static boolean isWholeSecond(Instant time) {
        return time.truncatedTo(ChronoUnit.SECONDS).equals(time);
    }
}
