package shardproof.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.scan.RowBatch.BUCKETS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.reconcile.KeyIndex.Place;
import shardproof.reconcile.Rows.One;
import shardproof.workstore.MemoryStore;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

class KeyIndexTest {
    private static final long AMPLE = 64 << 20;
    private static final int SHARDS = 6;

    private final Scratch scratch = new Scratch(new MemoryStore(), "/store/", "job");
    private final Random random = new Random(11);
    private final Map<Place, List<One>> rowGroups = new LinkedHashMap<>();

    @ParameterizedTest
    @CsvSource({"false, 67108864", "false, 20000", "true, 67108864", "true, 20000"})
    void noKeyIsMissedWhateverItsRowGroupHolds(boolean archive, long budgetBytes) throws IOException {
        int file = 0;
        for (int rows : List.of(1, 2, 3, 7, 8, 9, 255, 256, 1023, 5000, 12_000, 140_000)) {
            addRowGroup(new Place(file, 0), rows, 1);
            addRowGroup(new Place(file++, 1), Math.min(rows, 5000), archive ? SHARDS : 1);
        }
        rowGroups.put(new Place(file, 0), List.of(One.keyed(0, 0), One.keyed(0, -1), One.keyed(0, -1)));
        List<Ref> runs = write(archive, budgetBytes);

        for (Map.Entry<Place, List<One>> group : rowGroups.entrySet()) {
            List<One> rows = group.getValue();
            for (One row : List.of(rows.getFirst(), rows.getLast(), rows.get(random.nextInt(rows.size())))) {
                assertThat(find(archive, runs, List.of(row)))
                        .contains(group.getKey())
                        .hasSizeLessThan(3);
            }
        }
        List<One> fromEach = rowGroups.values().stream().map(List::getLast).toList();
        assertThat(find(archive, runs, fromEach)).isEqualTo(rowGroups.keySet());

        Multiset<Place> forAll = count(
                archive, runs, rowGroups.values().stream().flatMap(List::stream).toList());
        rowGroups.forEach((place, rows) -> assertThat(forAll.count(place)).isEqualTo(rows.size()));
        Multiset<Place> forSome = count(
                archive,
                runs,
                rowGroups.values().stream()
                        .flatMap(rows -> Lists.partition(rows, 97).stream().map(List::getFirst))
                        .toList());
        rowGroups.forEach((place, rows) ->
                assertThat(forSome.count(place)).isGreaterThanOrEqualTo(Math.ceilDiv(rows.size(), 97)));
    }

    @Test
    void anArchiveRowTakesUnder18BitsAndFewAbsentKeysAreMistaken() throws IOException {
        for (int file = 0; file < 200; file++) {
            addRowGroup(new Place(file, 0), 3000, 1);
        }
        List<Ref> runs = write(true, AMPLE);
        List<One> absent =
                random.longs(1000).mapToObj(value -> One.keyed(0, value)).toList();

        assertThat(scratch.writtenBytes()).isLessThan(200 * 3000 * 18 / 8);
        assertThat(find(true, runs, absent)).hasSizeLessThan(12);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInheritedIndexLosesOnlyTheRemovedFiles(boolean archive) throws IOException {
        for (int file = 0; file < 5; file++) {
            addRowGroup(new Place(file, 0), 500, 1);
        }
        KeyIndex next = index(archive, AMPLE);

        next.inherit(write(archive, 5000), Set.of(0, 2, 4), Set.of(1, 3));

        List<One> fromEach = rowGroups.values().stream().map(List::getFirst).toList();
        assertThat(find(archive, next.finish(), fromEach)).map(Place::serial).containsExactlyInAnyOrder(0, 2, 4);
    }

    @ParameterizedTest
    @CsvSource({"true, 0, true", "true, 1, false", "false, 0, false"})
    void onlyAnArchivesLargeRunOutlastsAFileWhoseNumberIsNotUsedAgain(boolean archive, int gone, boolean stays)
            throws IOException {
        addRowGroup(new Place(0, 0), 250_000, 1);
        addRowGroup(new Place(1, 0), 250_000, 1);
        List<Ref> earlier = write(archive, AMPLE);
        KeyIndex next = index(archive, AMPLE);

        next.inherit(earlier, Set.of(1 - gone), Set.of(gone));

        assertThat(next.finish().equals(earlier)).isEqualTo(stays);
    }

    private void addRowGroup(Place place, int rows, int shards) {
        rowGroups.put(
                place,
                random.longs(rows)
                        .mapToObj(value -> One.keyed(random.nextInt(shards * BUCKETS), value))
                        .toList());
    }

    private KeyIndex index(boolean archive, long budgetBytes) {
        return archive ? new ArchiveIndex(scratch, budgetBytes) : new SourceIndex(scratch, budgetBytes);
    }

    private List<Ref> write(boolean archive, long budgetBytes) {
        KeyIndex index = index(archive, budgetBytes);
        rowGroups.forEach((place, rows) -> Lists.partition(rows, 1024)
                .forEach(batch -> index.add(place.rowGroup(), place.serial(), new Rows(batch, place.rowGroup()))));
        return index.finish();
    }

    private Set<Place> find(boolean archive, List<Ref> runs, List<One> rows) throws IOException {
        return count(archive, runs, rows).elementSet();
    }

    private Multiset<Place> count(boolean archive, List<Ref> runs, List<One> rows) throws IOException {
        List<Leads> leads = new ArrayList<>();
        for (int shard = 0; shard < SHARDS; shard++) {
            int own = shard;
            List<Long> keys = rows.stream()
                    .filter(row -> row.cell() / BUCKETS == own)
                    .map(row -> DifferenceTable.shortFingerprint(row.fingerprint()))
                    .toList();
            leads.add(new Leads(shard, keys, List.of(), List.of()));
        }
        Wanted wanted = new Wanted(leads, archive ? Side.ARCHIVE : Side.SOURCE);
        Multiset<Place> found = HashMultiset.create();
        for (Ref run : runs) {
            if (archive) {
                ArchiveIndex.find(scratch, run, wanted, 50_000, found::add);
            } else {
                SourceIndex.find(scratch, run, RunGroups.of(wanted).in(0), wanted, 50_000, found::add);
            }
        }
        return found;
    }
}
