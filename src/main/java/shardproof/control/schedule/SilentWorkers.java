package shardproof.control.schedule;

import static shardproof.control.runtime.Environment.TICKS_PER_SECOND;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** Remembers the names of lost workers for a while, so that an operator sees a paused or cut-off machine. Times are ticks. */
final class SilentWorkers {
    private static final int SHOWN_TICKS = 600 * TICKS_PER_SECOND;

    /** The oldest loss comes first. */
    private final SequencedMap<String, Long> lostAt = new LinkedHashMap<>();

    void lost(String name, long now) {
        lostAt.putLast(name, now);
    }

    /** A worker that restarts has a new id, and may be back under its name even before the old one is lost. */
    List<String> names(Stream<String> present, long now) {
        lostAt.values().removeIf(at -> now - at > SHOWN_TICKS);
        if (!lostAt.isEmpty()) {
            present.forEach(lostAt::remove);
        }
        return List.copyOf(lostAt.keySet());
    }
}
