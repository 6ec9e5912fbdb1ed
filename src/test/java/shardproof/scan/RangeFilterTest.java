package shardproof.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.job.RangeBounds;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.Values;

class RangeFilterTest {
    /** Each list rises. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INT | -99999999999999999999, -9223372036854775808, -1, 0, 7, 9223372036854775807, 9223372036854775808
            DATE | -infinity, 1969-12-31, 1970-01-01, 2024-01-01, 2024-01-02, infinity
            TIMESTAMP | -infinity, 1969-12-31 23:59:59.5, 2024-01-01 00:00:00, 2024-01-01 00:00:00.1, \
                2024-01-01 00:00:00.2, 2024-01-01 00:00:01, infinity
            """)
    void everyValueIsHeldToEveryPairOfBounds(ColumnType type, String rising) {
        List<byte[]> values = new ArrayList<>();
        for (String text : rising.split(", +", -1)) {
            values.add(Values.parse(type, text));
        }
        int count = values.size();
        ColumnVector vector = new ColumnVector(type, count + 1);
        values.forEach(value -> vector.putBytes(type, value, Encoding.HEADER_BYTES, Encoding.payloadLength(value, 0)));
        vector.putNull();
        for (int from = -1; from < count; from++) {
            for (int before = from + 1; before <= count; before++) {
                RangeBounds bounds = new RangeBounds(
                        0, from < 0 ? null : values.get(from), before == count ? null : values.get(before));
                boolean[] outside = new boolean[count + 1];
                assertThat(new RangeFilter(bounds, bounds, type).markOutside(vector, outside))
                        .isEqualTo(count + 1 - before + Math.max(from, 0));
                for (int row = 0; row <= count; row++) {
                    assertThat(outside[row]).isEqualTo(row < from || row >= before);
                }
                everySubsetHasItsExtent(type, values, bounds, from, before);
            }
        }
    }

    @Test
    void anExtentThatOneOfItsFindersHasLostIsNotGiven() throws ReflectiveOperationException {
        ColumnVector seven = new ColumnVector(ColumnType.INT, 1);
        seven.repeat(Values.parse(ColumnType.INT, "7"), 1);
        var bounds = new RangeBounds(0, Values.parse(ColumnType.INT, "1"), null);
        var filter = new RangeFilter(bounds, bounds, ColumnType.INT);
        filter.markOutside(seven, new boolean[1]);
        Extent sound = filter.extent();

        ((Encoder) part(part(part(filter, "first"), "seen"), "greatest")).array()[Encoding.HEADER_BYTES] ^= 4;

        assertThatIllegalStateException().isThrownBy(filter::extent);
        assertThatIllegalStateException()
                .isThrownBy(() -> sound.plus(new Extent(1, 1, sound.least(), sound.greatest(), sound.checksum())));
    }

    private static Object part(Object whole, String name) throws ReflectiveOperationException {
        Field field = whole.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(whole);
    }

    @Test
    void aBoundThatDiffersFromItsCopyLeavesNoRowOut() {
        ColumnVector seven = new ColumnVector(ColumnType.INT, 1);
        seven.repeat(Values.parse(ColumnType.INT, "7"), 1);
        var sound = new RangeBounds(0, Values.parse(ColumnType.INT, "1"), null);
        var flipped = new RangeBounds(0, Values.parse(ColumnType.INT, "9"), null);

        assertThatIllegalStateException()
                .isThrownBy(() -> new RangeFilter(flipped, sound, ColumnType.INT).markOutside(seven, new boolean[1]));
    }

    private static void everySubsetHasItsExtent(
            ColumnType type, List<byte[]> values, RangeBounds bounds, int from, int before) {
        var random = new Random(47);
        for (Set<Integer> subset : Sets.powerSet(ContiguousSet.closedOpen(0, values.size()))) {
            List<Integer> shuffled = new ArrayList<>(subset);
            Collections.shuffle(shuffled, random);
            List<RangeFilter> threads =
                    List.of(new RangeFilter(bounds, bounds, type), new RangeFilter(bounds, bounds, type));
            List<List<Integer>> batches = Lists.partition(shuffled, 1 + random.nextInt(values.size()));
            for (List<Integer> batch : batches) {
                ColumnVector vector = new ColumnVector(type, batch.size() + 1);
                vector.putNull();
                batch.stream()
                        .map(values::get)
                        .forEach(value ->
                                vector.putBytes(type, value, Encoding.HEADER_BYTES, Encoding.payloadLength(value, 0)));
                threads.get(random.nextInt(2)).markOutside(vector, new boolean[vector.size()]);
            }
            Extent extent = threads.getFirst().extent().plus(threads.getLast().extent());

            assertThat(extent.nulls()).isEqualTo(batches.size());
            assertThat(extent.rows()).isEqualTo(subset.size() + batches.size());
            assertThat(extent.misses(bounds))
                    .isEqualTo(subset.stream().allMatch(value -> value < from)
                            || subset.stream().allMatch(value -> value >= before));
        }
    }
}
