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
    @ValueSource(longs = {-1, 0x0100_4000_0000_ff01L, 0, 0xffff_f000_0000_0000L})
    void itTellsExactlyWhatASetWouldRefuse(long varyingBits) {
        Random random = new Random(varyingBits);
        Multiset<Long> told = HashMultiset.create();
        for (int round = 0; round < 40; round++) {
            RepeatSearch search = new RepeatSearch(told::add);
            Set<Long> seen = new HashSet<>();
            Multiset<Long> due = HashMultiset.create();
            told.clear();
            long[] pool = random.longs(1 + random.nextInt(20_000)).toArray();
            long[] bin = new long[18_000];
            int size = 0;
            long sum = 0;
            for (int left = random.nextInt(30); left > 0; left--) {
                for (int index :
                        random.ints(random.nextInt(600), 0, pool.length).toArray()) {
                    long value = pool[index] & varyingBits;
                    bin[size++] = value;
                    sum += value;
                    due.add(value, seen.add(value) ? 0 : 1);
                }
                size = random.nextInt(8) == 0 ? search.removeRepeats(bin, size) : size;
            }
            search.finish(bin, size);

            assertThat(told).isEqualTo(due);
            assertThat(search.distinct()).isEqualTo(seen.size());
            assertThat(search.sum()).isEqualTo(sum);
        }
    }
}
