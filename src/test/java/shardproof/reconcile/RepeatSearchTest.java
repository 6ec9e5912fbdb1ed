package shardproof.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatSearchTest {
    /** The masks leave fingerprints that are seldom repeated, mostly repeated, all equal, or alike to the filter. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 0x0100_4000_0000_ff01L, 0, 0xff00_0000_0000_00ffL})
    void itTellsExactlyWhatASetWouldRefuse(long varyingBits) {
        Random random = new Random(varyingBits);
        Multiset<Long> told = HashMultiset.create();
        RepeatSearch search = new RepeatSearch(told::add, 0);
        for (int round = 0; round < 40; round++) {
            Set<Long> seen = new HashSet<>();
            Multiset<Long> due = HashMultiset.create();
            int bins = 1 + random.nextInt(3);
            told.clear();
            search.begin(bins, random.nextInt(2000));
            long[] pool = random.longs(1 + random.nextInt(20_000)).toArray();
            for (int left = random.nextInt(30); left > 0; left--) {
                int bin = random.nextInt(bins);
                long[] values = random.ints(random.nextInt(600), 0, pool.length)
                        .mapToLong(index -> pool[index] & varyingBits)
                        .filter(value -> Math.floorMod(value, bins) == bin)
                        .toArray();
                search.add(bin, values, values.length);
                for (long value : values) {
                    due.add(value, seen.add(value) ? 0 : 1);
                }
            }
            search.finish();

            assertThat(told).isEqualTo(due);
        }
    }
}
