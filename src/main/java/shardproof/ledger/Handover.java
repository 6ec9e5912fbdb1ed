package shardproof.ledger;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import java.util.Map;
import java.util.Set;
import shardproof.rules.custody.Home;

/**
 * A move that one job's gate has made of another job's rows. The first job's chain keeps it, so that the bundle which is saved
 * after that gate has all of its effects.
 *
 * @param job the one whose rows have moved
 * @param after the heads of that job's chain before the move
 * @param link the move's link in that chain
 * @param homes the new ones, by the ids of that job's records
 */
public record Handover(String job, Set<String> after, String link, Map<String, Home> homes) {
    public Handover {
        after = ImmutableSortedSet.copyOf(after);
        homes = ImmutableSortedMap.copyOf(homes);
    }
}
