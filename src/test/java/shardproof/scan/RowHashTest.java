package shardproof.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import shardproof.format.ColumnValues;
import shardproof.format.RowReader;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** Each kernel against the reference. */
@ParameterizedClass
@MethodSource("kernels")
class RowHashTest {
    private static final byte[] NULL = new byte[Encoding.HEADER_BYTES];
    private static final byte[] SECRET = new byte[32];

    private final Random random = new Random(6);
    private final NhKernel kernel;

    RowHashTest(NhKernel kernel) {
        this.kernel = kernel;
    }

    static List<NhKernel> kernels() {
        return List.of(new ScalarNh(), NhKernels.vector());
    }

    @Test
    void everyLengthAgreesWithTheReference() throws Exception {
        List<List<byte[]>> rows = IntStream.concat(
                        IntStream.range(0, 200),
                        IntStream.concat(IntStream.range(2020, 2080), IntStream.range(4080, 4120)))
                .mapToObj(length -> List.of(bytes(length)))
                .toList();
        assertAgree(List.of(ColumnType.BYTES), rows);
        // The loops that a batch goes through depend on its longest value.
        for (List<byte[]> row : rows) {
            assertAgree(List.of(ColumnType.BYTES), List.of(row));
        }
    }

    @Test
    void valuesOfManyMegabytesAgreeWithTheReference() throws Exception {
        assertAgree(
                List.of(ColumnType.BYTES, ColumnType.BYTES),
                List.of(List.of(bytes((6 << 20) + 3), bytes(1)), List.of(NULL, bytes(1 << 20))));
    }

    @Test
    void randomTablesAgreeWithTheReference() throws Exception {
        for (int table = 0; table < 40; table++) {
            int[] longest = random.ints(random.nextInt(1, table == 0 ? 120 : 8), 0, 13)
                    .map(bits -> 1 << bits)
                    .toArray();
            int nulls = table % 3 == 2 ? 6 : 1;
            List<List<byte[]>> rows = IntStream.range(0, table == 1 ? 1024 : random.nextInt(1, 40))
                    .mapToObj(_ -> Arrays.stream(longest)
                            .mapToObj(length -> random.nextInt(8) < nulls ? NULL : bytes(random.nextInt(length + 1)))
                            .toList())
                    .toList();
            assertAgree(Arrays.stream(longest).mapToObj(_ -> ColumnType.BYTES).toList(), rows);
        }
    }

    @Test
    void thePublishedVectorsHold() throws Exception {
        String page = Files.readString(Path.of("docs/encoding.md"));
        List<ColumnType> types = List.of(ColumnType.INT, ColumnType.STRING);
        for (byte[] second : List.of(
                NULL,
                Values.parse(ColumnType.STRING, ""),
                Values.parse(ColumnType.STRING, "a".repeat(100)),
                Values.parse(ColumnType.STRING, "a".repeat(5000)))) {
            List<List<byte[]>> rows = List.of(List.of(Values.parse(ColumnType.INT, "7"), second));
            assertAgree(types, rows);
            assertThat(page).contains("`%032x`".formatted(hashes(types, rows).getFirst()));
        }
    }

    @Test
    void columnsAddedAnywhereLeaveTheHashesOfRowsThatLackThem() throws Exception {
        ReferenceHash reference = new ReferenceHash(SECRET, 2);
        List<String> names = List.of("größe", "b", "grüße", "a");
        List<ColumnType> types = Collections.nCopies(names.size(), ColumnType.BYTES);
        for (int length : new int[] {0, 9, 17, 3000}) {
            byte[] a = bytes(length);
            byte[] b = bytes(20);
            byte[] added = bytes(length);
            List<List<byte[]>> rows =
                    List.of(List.of(NULL, b, NULL, a), List.of(added, b, NULL, a), List.of(NULL, b, added, a));
            assertThat(hashes(names, List.of("a", "b"), types, rows))
                    .doesNotHaveDuplicates()
                    .containsExactly(
                            reference.hash(List.of(a, b)),
                            reference.hash(List.of(a, b), Map.of("größe", added)),
                            reference.hash(List.of(a, b), Map.of("grüße", added)));
        }
    }

    @Test
    void keysAreSharedOnlyUnderOneSecretAndOneListOfSlots() {
        List<String> names = List.of("a", "b");
        ColumnKeys keys = ColumnKeys.of(new Secrets(SECRET), names, names);
        byte[] other = SECRET.clone();
        other[31] = 1;
        assertThat(ColumnKeys.of(new Secrets(SECRET), names, names)).isSameAs(keys);
        assertThat(List.of(
                        ColumnKeys.of(new Secrets(other), names, names),
                        ColumnKeys.of(new Secrets(SECRET), names, names.reversed()),
                        ColumnKeys.of(new Secrets(SECRET), names.reversed(), names)))
                .doesNotContain(keys);
    }

    /** The lemma that the bound rests on, tried for every case with words of 4 bits in place of 64. */
    @Test
    void oneKeyWordAtMostGivesAnyDifferenceOfProducts() {
        for (int x = 0; x < 16; x++) {
            for (int otherX = 0; otherX < x; otherX++) {
                for (int step = 0; step < 16; step++) {
                    List<Integer> differences = new ArrayList<>();
                    for (int y = 0; y < 16; y++) {
                        differences.add(Math.floorMod(x * y - otherX * ((y + step) % 16), 256));
                    }
                    assertThat(differences).doesNotHaveDuplicates();
                }
            }
        }
    }

    @Test
    void sumsCarryWhenEveryProductIsLargest() {
        long[] ones = new long[NhKernel.MOST_LANES];
        Arrays.fill(ones, -1);
        NhSums sums = new NhSums();
        BigInteger expected = BigInteger.ZERO;
        for (int term = 0; term < 130_000; term++) {
            kernel.addPairs(ones, 0, ones, 2, ones, 1, sums.parts, 0);
            kernel.addPairs(ones, 0, ones, 0, ones, 1, sums.parts, 1);
            expected = expected.add(unsigned(-1));
        }
        sums.merge(1);
        assertThat(number(NhSums.low(sums.terms, 0), NhSums.high(sums.terms, 0)))
                .isEqualTo(expected);
        assertThat(number(NhSums.low(sums.terms, 1), NhSums.high(sums.terms, 1)))
                .isEqualTo(expected.multiply(unsigned(-1)).mod(BigInteger.ONE.shiftLeft(128)));
    }

    private void assertAgree(List<ColumnType> types, List<List<byte[]>> rows) throws Exception {
        ReferenceHash reference = new ReferenceHash(SECRET, types.size());
        List<BigInteger> expected = new ArrayList<>();
        for (List<byte[]> row : rows) {
            expected.add(reference.hash(row));
        }
        assertThat(hashes(types, rows)).isEqualTo(expected);
    }

    private List<BigInteger> hashes(List<ColumnType> types, List<List<byte[]>> rows) {
        List<String> names =
                IntStream.range(0, types.size()).mapToObj(Integer::toString).toList();
        return hashes(names, names, types, rows);
    }

    /** The hashes, which are the same in whichever shape each column comes. */
    private List<BigInteger> hashes(
            List<String> names, List<String> slots, List<ColumnType> types, List<List<byte[]>> rows) {
        RowHash hash = new RowHash(new Secrets(SECRET), names, slots);
        List<List<BigInteger>> results = new ArrayList<>();
        for (int turn = 0; turn < 3; turn++) {
            hash.begin(rows.size(), kernel);
            for (int column = 0; column < types.size(); column++) {
                int index = column;
                List<byte[]> values = rows.stream().map(row -> row.get(index)).toList();
                hash.add(column, shaped(types.get(column), values, Shape.values()[(turn + column) % 3]));
            }
            long[] halves = new long[2 * rows.size()];
            hash.finish(halves);
            results.add(IntStream.range(0, rows.size())
                    .mapToObj(row -> number(halves[2 * row], halves[2 * row + 1]))
                    .toList());
        }
        assertThat(results).containsOnly(results.getFirst());
        return results.getFirst();
    }

    private enum Shape {
        ONE_ENTRY_A_ROW,
        WITHOUT_NULLS,
        DICTIONARY
    }

    private ColumnValues shaped(ColumnType type, List<byte[]> values, Shape shape) {
        // Entries that no row uses put the others on both sides of a batch's length.
        int unused = shape == Shape.DICTIONARY && random.nextInt(4) == 0 ? RowReader.BATCH_ROWS - 2 : 0;
        ColumnVector entries = new ColumnVector(type, unused + RowReader.BATCH_ROWS);
        for (int entry = 0; entry < unused; entry++) {
            entries.putBytes(type, NULL, 0, entry % NULL.length);
        }
        int[] rows = IntStream.range(0, values.size())
                .filter(row -> !Encoding.isNull(values.get(row), 0))
                .toArray();
        for (int row : rows) {
            entries.putBytes(type, values.get(row), Encoding.HEADER_BYTES, Encoding.payloadLength(values.get(row), 0));
        }
        int[] indexes = IntStream.range(unused, unused + rows.length).toArray();
        Object dictionary = shape == Shape.DICTIONARY ? new Object() : null;
        ColumnValues shaped = new ColumnValues(entries, dictionary, indexes, rows, rows.length, values.size());
        return shape == Shape.ONE_ENTRY_A_ROW
                ? ColumnValues.of(shaped.expand(new ColumnVector(type, RowReader.BATCH_ROWS)))
                : shaped;
    }

    static BigInteger number(long low, long high) {
        return unsigned(high).shiftLeft(Long.SIZE).add(unsigned(low));
    }

    private static BigInteger unsigned(long word) {
        return new BigInteger(Long.toUnsignedString(word));
    }

    private byte[] bytes(int length) {
        byte[] payload = new byte[length];
        random.nextBytes(payload);
        return ByteBuffer.allocate(Encoding.HEADER_BYTES + length)
                .put((byte) Encoding.tag(ColumnType.BYTES))
                .putInt(length)
                .put(payload)
                .array();
    }
}
