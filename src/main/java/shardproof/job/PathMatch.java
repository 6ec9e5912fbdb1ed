package shardproof.job;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a path, or a part of one, says under a pattern.
 *
 * @param shard -1 if it names none
 * @param values each named column's value, in the canonical encoding
 * @param inexact a column whose value was rounded. It still matches, so that earlier releases can be audited.
 */
record PathMatch(
        int shard, Map<String, byte[]> values, @Nullable String inexact) {
    static final PathMatch NOTHING = new PathMatch(-1, Map.of(), null);

    /** What both say together, or null if they contradict each other. */
    @Nullable
    PathMatch and(PathMatch other) {
        if (shard < 0 && values.isEmpty()) {
            return other;
        }
        if (shard >= 0 && other.shard >= 0 && shard != other.shard) {
            return null;
        }
        Map<String, byte[]> both = values.isEmpty() ? other.values : values;
        if (!values.isEmpty() && !other.values.isEmpty()) {
            both = new HashMap<>(values);
            for (Map.Entry<String, byte[]> value : other.values.entrySet()) {
                byte[] own = both.put(value.getKey(), value.getValue());
                if (own != null && !Arrays.equals(own, value.getValue())) {
                    return null;
                }
            }
        }
        return new PathMatch(Math.max(shard, other.shard), both, inexact != null ? inexact : other.inexact);
    }

    /** Adds this to the matches of one pattern, unless one of them says the same. */
    void addTo(List<PathMatch> matches) {
        for (PathMatch match : matches) {
            if (and(match) != null) {
                return;
            }
        }
        matches.add(this);
    }
}
