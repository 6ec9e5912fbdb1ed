package shardproof.control.operator;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.simulation.SimulationStore;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;

/**
 * The archive of one month or table at one moment.
 *
 * @param part tells its files from those of another month in the same folder
 * @param files by name; a file holds rows of one shard
 */
record RandomOperatorArchive(int part, Form form, Map<String, List<Item>> files) {
    static final int TENANTS = 4;
    static final List<Integer> SHARDS = List.of(0, 1);

    RandomOperatorArchive {
        files = ImmutableSortedMap.copyOf(Maps.filterValues(files, rows -> !rows.isEmpty()));
    }

    /** A row. One with an even id was created in 2017, and any other in 2023. */
    record Item(int tenant, int id, boolean redacted) {
        static final String REDACTED = "redacted";

        int shard() {
            return tenant % SHARDS.size();
        }

        Item original() {
            return new Item(tenant, id, false);
        }

        boolean isOld() {
            return id % 2 == 0;
        }

        @Override
        public String toString() {
            return tenant + "/" + id + (redacted ? "r" : "");
        }
    }

    /**
     * Where and how rows are stored.
     *
     * @param millis whether {@code created} counts milliseconds, or else microseconds
     * @param renamed whether the files call {@code tenant} and {@code created} otherwise
     * @param priority every row's value in a further column, if the files have it
     */
    record Form(
            String folder,
            boolean millis,
            boolean renamed,
            @Nullable Long priority) {
        String path(int part, String name, List<Item> rows) {
            return folder + "p" + rows.getFirst().shard() + "/" + part + "-" + name;
        }

        byte[] parquet(int part, List<Item> rows) {
            Function<Function<Item, Object>, Object[]> values =
                    column -> rows.stream().map(column).toArray();
            long perSecond = millis ? 1000 : 1_000_000;
            List<TestColumn> columns = new ArrayList<>(List.of(
                    TestColumn.longs(renamed ? "customer" : "tenant", values.apply(row -> (long) row.tenant())),
                    TestColumn.longs("id", values.apply(row -> (long) row.id())),
                    TestColumn.longs("month", values.apply(_ -> (long) part)),
                    TestColumn.longs(
                            renamed ? "made" : "created",
                            values.apply(row -> (row.isOld() ? 1_500_000_000 : 1_700_000_000) * perSecond)),
                    TestColumn.text("text", values.apply(row -> row.redacted() ? Item.REDACTED : "text " + row))));
            if (priority != null) {
                columns.add(TestColumn.longs("priority", values.apply(_ -> priority)));
            }
            return new TestFile(columns.toArray(TestColumn[]::new)).bytes();
        }
    }

    Set<Item> rows() {
        return rows(_ -> true);
    }

    Set<Item> rows(Predicate<Item> which) {
        return files.values().stream().flatMap(List::stream).filter(which).collect(ImmutableSet.toImmutableSet());
    }

    Set<Item> shard(int shard) {
        return rows(row -> row.shard() == shard);
    }

    RandomOperatorArchive in(Form other) {
        return new RandomOperatorArchive(part, other, files);
    }

    RandomOperatorArchive with(String name, List<Item> rows) {
        Map<String, List<Item>> more = new TreeMap<>(files);
        more.put(name, rows);
        return new RandomOperatorArchive(part, form, more);
    }

    RandomOperatorArchive without(Predicate<Item> which) {
        return rewritten(row -> Stream.of(row).filter(which.negate()));
    }

    RandomOperatorArchive rewritten(Function<Item, Stream<Item>> change) {
        return new RandomOperatorArchive(
                part,
                form,
                Maps.transformValues(
                        files, rows -> rows.stream().flatMap(change).toList()));
    }

    RandomOperatorArchive compacted() {
        return new RandomOperatorArchive(part, form, rows().stream().collect(groupingBy(row -> "all" + row.shard())));
    }

    /** Takes the place of an earlier archive. A file that is the same in both keeps its version. */
    void replace(RandomOperatorArchive earlier, SimulationStore store) {
        earlier.filesNotIn(this).forEach((name, rows) -> store.remove(earlier.form.path(part, name, rows)));
        filesNotIn(earlier).forEach((name, rows) -> store.put(form.path(part, name, rows), form.parquet(part, rows)));
    }

    void write(SimulationStore store) {
        replace(without(_ -> true), store);
    }

    private Map<String, List<Item>> filesNotIn(RandomOperatorArchive other) {
        return Maps.filterEntries(
                files, file -> !form.equals(other.form) || !file.getValue().equals(other.files.get(file.getKey())));
    }
}
