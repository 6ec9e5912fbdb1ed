package shardproof.rules;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Chooses what an audit reads again if it is to read only a share of the known bytes: those that were read longest ago. */
public final class RereadRule {
    private RereadRule() {}

    /** The last read of some files. */
    public record Read(String id, long bytes, long atMillis) {}

    /**
     * The ids of the fewest reads that make up the share, oldest first. What was read since the audit's start counts towards
     * it, so that a new leader does not take a second share. A wrong clock has dated any read after now, so those are all due.
     */
    public static List<String> due(List<Read> reads, double share, long startMillis, long nowMillis) {
        double left = share * (double) reads.stream().mapToLong(Read::bytes).sum()
                - (double) reads.stream()
                        .filter(read -> read.atMillis >= startMillis)
                        .mapToLong(Read::bytes)
                        .sum();
        List<String> due = new ArrayList<>();
        for (Read read : reads.stream()
                .sorted(Comparator.comparingLong(Read::atMillis).thenComparing(Read::id))
                .toList()) {
            if (read.atMillis > nowMillis || (left > 0 && read.atMillis < startMillis)) {
                due.add(read.id);
                left -= (double) read.bytes;
            }
        }
        return due;
    }
}
