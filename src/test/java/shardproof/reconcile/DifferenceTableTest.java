package shardproof.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DifferenceTableTest {
    private static final int BITS = DifferenceTable.bitsFor(1001);

    private final SplittableRandom dice = new SplittableRandom(5);
    private final Set<Long> bad = new HashSet<>();

    @ParameterizedTest
    @CsvSource({"0, 0, 9", "100, 7, 9", "50000, 1, 9", "50000, 1000, 9", "50000, 2000, 9", "50000, 20, 5"})
    void everyKindOfDifferenceIsNamedOnceAndEqualRowsAreNot(int sound, int badKeys, int storedBits) {
        DifferenceTable.Difference difference = difference(sound, badKeys, storedBits);

        assertThat(difference.complete()).isTrue();
        assertThat(difference.weights().keySet()).isEqualTo(bad);
    }

    @ParameterizedTest
    @CsvSource({"3000", "20000", "400000"})
    void tooManyKeysStillYieldMoreThanTheCapAndAnEstimate(int badKeys) {
        DifferenceTable.Difference difference = difference(10_000, badKeys, BITS);

        assertThat(difference.complete()).isFalse();
        assertThat(difference.weights().keySet()).hasSizeGreaterThan(1000).allMatch(bad::contains);
        assertThat(difference.estimate()).isBetween(badKeys * 8L / 10, badKeys * 12L / 10);
    }

    @Test
    void aSampleHasAFewAlteredKeysAndElseThoseThatNeedNoContent() {
        DifferenceTable.Difference difference = difference(0, 20_000, BITS);

        List<Long> sample = difference.enoughFor(500);

        assertThat(sample).hasSize(DifferenceTable.pastCap(500));
        assertThat(sample).filteredOn(key -> !difference.isOdd(key)).hasSize(4);
    }

    @Test
    void anAlteredKeyIsNamedThoughItsHashesAgreeInTheirLowBits() {
        DifferenceTable table = new DifferenceTable(BITS);
        DifferenceTable other = new DifferenceTable(BITS);
        for (int row = 0; row < 20_000; row++) {
            long fingerprint = dice.nextLong();
            table.add(fingerprint, row < 4 ? 1L << (19 + row) : 0);
            other.add(fingerprint, 0);
            if (row < 4) {
                bad.add(DifferenceTable.shortFingerprint(fingerprint));
            }
        }
        Packer stored = new Packer();
        other.write(BITS, stored);
        table.add(stored.content(), -1);

        assertThat(table.decode().weights().keySet()).isEqualTo(bad);
    }

    @Test
    void aSmallTableTakesNoMoreThanItsRows() {
        DifferenceTable table = new DifferenceTable(BITS);
        dice.longs(100).forEach(value -> table.add(value, value));

        assertThat(table.bytes(BITS)).isEqualTo(1600);
    }

    /** The archive lies in three tables, of which one is small and one is stored with {@code storedBits}. */
    private DifferenceTable.Difference difference(int sound, int badKeys, int storedBits) {
        DifferenceTable source = new DifferenceTable(BITS);
        DifferenceTable[] archive = {new DifferenceTable(BITS), new DifferenceTable(BITS), new DifferenceTable(BITS)};
        for (int row = 0; row < sound + badKeys; row++) {
            long fingerprint = dice.nextLong();
            long hash = dice.nextLong();
            DifferenceTable part = archive[row % 100 == 0 ? 2 : row % 2];
            // In turn: missing, extra, altered, and twice in the archive.
            int kind = row < sound ? -1 : row % 4;
            if (kind != 1) {
                source.add(fingerprint, hash);
            }
            if (kind != 0) {
                part.add(fingerprint, kind == 2 ? dice.nextLong() : hash);
            }
            if (kind == 3) {
                archive[0].add(fingerprint, hash);
            }
            if (kind >= 0) {
                bad.add(DifferenceTable.shortFingerprint(fingerprint));
            }
        }
        for (DifferenceTable part : archive) {
            Packer stored = new Packer();
            part.write(part == archive[1] ? storedBits : BITS, stored);
            source.add(stored.content(), -1);
        }
        return source.decode();
    }
}
