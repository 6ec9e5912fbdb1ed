package shardproof.control.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * Keeps the sweep from scratch that no kept result stands on, while somebody works on it or fetches it. A lease is named
 * by the prefix of its objects. Once it has ended, as with its leader, the next sweep removes them.
 */
public final class ScratchLeases {
    private static final long IDLE_TICKS = 600L * Environment.TICKS_PER_SECOND;
    private static final long IN_USE_TICKS = 30L * Environment.TICKS_PER_SECOND;

    private final Alarms alarms;
    private final Map<String, Long> lastTicks = new HashMap<>();

    public ScratchLeases(Alarms alarms) {
        this.alarms = alarms;
    }

    /** Lasts until it is renewed or ended. */
    public void hold(String prefix) {
        lastTicks.values().removeIf(last -> last < alarms.ticks());
        lastTicks.put(prefix, Long.MAX_VALUE);
    }

    /** Lasts for ten minutes from now. */
    public void renew(String prefix) {
        lastTicks.put(prefix, alarms.ticks() + IDLE_TICKS);
    }

    /** Takes over the leases on what clients are fetching. Work under way has ended with its session. */
    public void inherit(ScratchLeases old) {
        old.lastTicks.forEach((prefix, last) -> {
            if (last != Long.MAX_VALUE && last >= old.alarms.ticks()) {
                lastTicks.put(prefix, alarms.ticks() + last - old.alarms.ticks());
            }
        });
    }

    public void end(String prefix) {
        lastTicks.remove(prefix);
    }

    /** Whether it is held, or was renewed in the last half minute. */
    public boolean isInUse(String prefix) {
        return lastTicks.getOrDefault(prefix, 0L) - alarms.ticks() > IDLE_TICKS - IN_USE_TICKS;
    }

    public boolean covers(String object) {
        return lastTicks.entrySet().stream()
                .anyMatch(lease -> lease.getValue() >= alarms.ticks() && object.startsWith(lease.getKey()));
    }
}
