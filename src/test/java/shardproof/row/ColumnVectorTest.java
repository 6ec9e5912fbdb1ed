package shardproof.row;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Holds a vector that is used over and over equal to a list of encoded values. */
class ColumnVectorTest {
    private static final int CAPACITY = 8;
    private static final byte[] NULL = new byte[Encoding.HEADER_BYTES];

    private final Random random = new Random(5);

    @Test
    void anySequenceOfUsesLeavesNothingOfTheOneBefore() {
        ColumnVector vector = new ColumnVector(ColumnType.INT, CAPACITY);
        for (int round = 0; round < 2000; round++) {
            List<byte[]> expected = new ArrayList<>();
            switch (random.nextInt(3)) {
                case 0 -> fill(vector, expected);
                case 1 -> {
                    expected.addAll(Collections.nCopies(3, random.nextInt(4) == 0 ? NULL : encode(number())));
                    vector.repeat(expected.getFirst(), 3);
                }
                default -> {
                    ColumnVector dictionary = new ColumnVector(ColumnType.INT, CAPACITY);
                    List<byte[]> entries = new ArrayList<>();
                    fill(dictionary, entries);
                    int[] rows = random.ints(3, 0, entries.size()).toArray();
                    vector.gather(dictionary, rows, rows.length);
                    Arrays.stream(rows).mapToObj(entries::get).forEach(expected::add);
                }
            }
            if (random.nextBoolean()) {
                int gap = random.nextInt(expected.size() + 1);
                int[] indexes = IntStream.range(0, expected.size()).toArray();
                int[] rows =
                        Arrays.stream(indexes).map(i -> i < gap ? i : i + 1).toArray();
                expected.add(gap, NULL);
                ColumnVector source = new ColumnVector(ColumnType.INT, CAPACITY);
                source.copy(vector, 0, rows.length);
                vector.scatter(source, indexes, rows, rows.length, expected.size());
            }
            assertHolds(vector, expected);
        }
    }

    @Test
    void batchesOfNumbersGiveWhatEachGivesAlone() {
        for (int round = 0; round < 3000; round++) {
            long[] numbers = LongStream.generate(this::awkwardNumber).limit(40).toArray();
            int scale = random.nextInt(-3, 20);
            assertSame(
                    ColumnType.DECIMAL,
                    numbers,
                    vector -> vector.putDecimals(numbers, numbers.length, scale),
                    (out, number) -> out.putDecimal(BigDecimal.valueOf(number, scale)));
            assertSame(
                    ColumnType.FLOAT,
                    numbers,
                    vector -> vector.putDoubles(numbers, numbers.length),
                    (out, bits) -> out.putFloat(Double.longBitsToDouble(bits)));
            long[] units = Arrays.stream(numbers)
                    .map(number -> number & Long.MAX_VALUE)
                    .toArray();
            int perSecond = IntMath.pow(1000, 1 + round % 3);
            assertSame(
                    ColumnType.TIMESTAMP,
                    units,
                    vector -> vector.putTimestamps(units, units.length, perSecond),
                    (out, count) ->
                            out.putTimestamp(count / perSecond, count % perSecond * (1_000_000_000 / perSecond)));
        }
    }

    @Test
    void aVectorThatWasGatheredFromCanChangeAndBeGatheredFromAgain() {
        ColumnVector vector = new ColumnVector(ColumnType.INT, CAPACITY);
        ColumnVector copy = new ColumnVector(ColumnType.INT, CAPACITY);
        int[] both = {0, 1};
        vector.putInts(new long[] {7, 8}, 2);
        copy.gather(vector, both, 2);

        vector.scatter(copy, both, new int[] {1, 2}, 2, 3);
        vector.gather(vector, both, 2);
        assertHolds(vector, List.of(NULL, encode(BigInteger.valueOf(7))));

        BigInteger wide = BigInteger.TEN.pow(60);
        ColumnVector dictionary = new ColumnVector(ColumnType.INT, CAPACITY);
        dictionary.putInt(BigInteger.ONE);
        dictionary.putInt(wide);
        vector.gather(dictionary, both, 2);
        copy.gather(vector, both, 2);
        assertHolds(copy, List.of(encode(BigInteger.ONE), encode(wide)));
    }

    @Test
    void clearingGivesBackTheCopies() {
        ColumnVector vector = new ColumnVector(ColumnType.BYTES, CAPACITY);
        vector.putBytes(ColumnType.BYTES, new byte[100], 0, 100);
        assertThat(vector.copiedBytes()).isGreaterThanOrEqualTo(100);

        vector.clear();

        assertThat(vector.copiedBytes()).isZero();
        assertThat(vector.capacity()).isEqualTo(CAPACITY);
    }

    @Test
    void aValueOfTwoWordsIsTheSameHoweverItCame() {
        ColumnVector words = new ColumnVector(ColumnType.UUID, 1);
        words.putUuid(1, 2);
        ColumnVector copied = new ColumnVector(ColumnType.UUID, 1);
        copied.repeat(Values.parse(ColumnType.UUID, "00000000-0000-0001-0000-000000000002"), 1);

        assertThat(words.same(0, copied, 0)).isTrue();
    }

    @Test
    void anEmptyValueIsNoNull() {
        ColumnVector vector = new ColumnVector(ColumnType.STRING, CAPACITY);
        vector.putBytes(ColumnType.STRING, new byte[0], 0, 0);

        assertThat(vector.shortest()).isZero();
    }

    /** At or beside a multiple of a power of 2, 5 or 10, or an end of the range, or infinity's bits. */
    private long awkwardNumber() {
        long power = LongMath.pow(List.of(2, 5, 10, 10).get(random.nextInt(4)), random.nextInt(19));
        long near = switch (random.nextInt(8)) {
            case 0 -> 0;
            case 1 -> Long.MAX_VALUE;
            case 2 -> Long.MAX_VALUE / power * power;
            case 3 -> Double.doubleToLongBits(Double.POSITIVE_INFINITY) | (random.nextLong() & Long.MIN_VALUE);
            default -> (random.nextLong() >> random.nextInt(Long.SIZE)) / power * power;
        };
        return (random.nextBoolean() ? near : -near) + (random.nextBoolean() ? 0 : random.nextInt(-1, 2));
    }

    private static void assertSame(
            ColumnType type, long[] numbers, Consumer<ColumnVector> batch, ObjLongConsumer<ValueWriter> single) {
        ColumnVector together = new ColumnVector(type, 1 + numbers.length);
        together.putNull();
        batch.accept(together);
        for (int i = 0; i < numbers.length; i++) {
            ColumnVector alone = new ColumnVector(type, 1);
            single.accept(alone, numbers[i]);
            assertThat(together.same(1 + i, alone, 0))
                    .as("%s %d", type, numbers[i])
                    .isTrue();
        }
    }

    private void fill(ColumnVector vector, List<byte[]> expected) {
        vector.clear();
        for (int step = 0; step < 3; step++) {
            if (random.nextBoolean()) {
                long[] values = random.longs(2).toArray();
                vector.putInts(values, values.length);
                Arrays.stream(values).mapToObj(BigInteger::valueOf).forEach(value -> expected.add(encode(value)));
            } else {
                BigInteger value = number();
                vector.putInt(value);
                expected.add(encode(value));
            }
        }
    }

    /** Payloads of 8, 13, 16, 17 and 26 bytes, which differ at most in their last. */
    private BigInteger number() {
        return BigInteger.ONE
                .shiftLeft(List.of(9, 100, 126, 128, 200).get(random.nextInt(5)))
                .add(BigInteger.valueOf(random.nextInt(2)));
    }

    private static byte[] encode(BigInteger value) {
        return Values.parse(ColumnType.INT, value.toString());
    }

    private static void assertHolds(ColumnVector vector, List<byte[]> expected) {
        assertThat(vector.size()).isEqualTo(expected.size());
        List<Integer> lengths = expected.stream()
                .map(value -> Encoding.isNull(value, 0) ? ColumnVector.NULL_LENGTH : Encoding.payloadLength(value, 0))
                .toList();
        assertThat(vector.shortest()).isEqualTo(Collections.min(lengths));
        assertThat(vector.longest()).isEqualTo(Collections.max(lengths));
        for (int row = 0; row < expected.size(); row++) {
            Encoder out = new Encoder();
            vector.encode(row, out);
            assertThat(out.toByteArray()).isEqualTo(expected.get(row));
            for (byte[] value : expected) {
                ColumnVector alone = new ColumnVector(ColumnType.INT, 1);
                alone.repeat(value, 1);
                assertThat(vector.same(row, alone, 0)).isEqualTo(Arrays.equals(value, expected.get(row)));
            }
        }
    }
}
