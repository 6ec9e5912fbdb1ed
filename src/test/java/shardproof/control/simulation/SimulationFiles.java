package shardproof.control.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.store.StoredFile;

/** The input: writes and changes its files, and remembers the rows and the lifetime of every version of each. */
final class SimulationFiles {
    static final String JOB = "simulated";
    static final String INPUT = "/input/";
    static final int ARCHIVE = -1;

    /** Under a range, most late rows lie outside. */
    private static final long CUT_OFF = 103;

    final int shards;
    final boolean live;
    private final boolean ranged;
    private final Set<Version> misread = new HashSet<>();

    private final SimulationEvents events;
    private final SimulationStore store;
    private final List<Version> versions = new ArrayList<>();
    private final Map<String, Version> present = new TreeMap<>();
    private final List<Version> sound;
    private final Map<String, Long> lastBadReads = new HashMap<>();
    private int added;

    record Row(long workspace, long id, String text) {}

    /** {@code side} is a shard for a source file. {@code folder} is that shard, or an archive file's workspace. */
    record Place(int side, long folder, String name) {
        String path() {
            return INPUT + (side == ARCHIVE ? "archive/workspace=" : "source/shard=") + folder + "/" + name;
        }
    }

    /** One content of one file. Its rows are the compared ones, or null if it is no Parquet. */
    static final class Version {
        final Place place;
        final @Nullable List<Row> rows;
        final boolean hasRowsOutside;
        final String version;
        final String sha256;
        final long born;
        long died = Long.MAX_VALUE;
        boolean deletedAfterRelease;

        private Version(
                Place place,
                @Nullable List<Row> rows,
                boolean hasRowsOutside,
                String version,
                String sha256,
                long born) {
            this.place = place;
            this.rows = rows;
            this.hasRowsOutside = hasRowsOutside;
            this.version = version;
            this.sha256 = sha256;
            this.born = born;
        }

        @Override
        public String toString() {
            return place.path() + "@" + version;
        }
    }

    /** Writes a source and an archive that match. */
    SimulationFiles(SimulationEvents events, SimulationStore store, int shards) {
        this.events = events;
        this.store = store;
        this.shards = shards;
        live = events.oneIn(3);
        ranged = events.oneIn(4);
        store.onBadRead = file -> lastBadReads.put(file.path(), events.moment());
        for (int workspace = 0; workspace < 2 * shards; workspace++) {
            List<Row> rows = new ArrayList<>();
            for (int id = events.below(4); id >= 0; id--) {
                rows.add(new Row(workspace, id, "text " + id));
            }
            write(new Place(workspace % shards, workspace % shards, "part-" + workspace), rows);
            for (List<Row> part : Lists.partition(rows, 3)) {
                write(new Place(ARCHIVE, workspace, "part-" + part.getFirst().id()), part);
            }
        }
        sound = List.copyOf(versions);
    }

    Job job() {
        return job(Collections.nCopies(shards, source(null, null)), Job.DEFAULT_OFFENDER_CAP);
    }

    static Job.Source source(@Nullable String snapshot, @Nullable Long rows) {
        return new Job.Source(INPUT + "source/shard={shard}/", snapshot, rows);
    }

    Job job(List<Job.Source> sources, int offenderCap) {
        List<Column> columns = List.of(
                new Column("workspace", ColumnType.INT),
                new Column("id", ColumnType.INT),
                new Column("text", ColumnType.STRING));
        String archive = INPUT + "archive/workspace={workspace}/";
        return new Job(JOB, columns, List.of("workspace", "id"), "workspace", null, sources, archive, offenderCap)
                .withArchive(archive, live, null, SideSettings.NONE)
                .withRange(ranged ? new Job.Range("id", null, Long.toString(CUT_OFF)) : null);
    }

    /** Every version that there has been. */
    List<Version> versions(Predicate<Version> which) {
        return versions.stream().filter(which).toList();
    }

    List<Version> present(int side) {
        return present.values().stream()
                .filter(file -> file.place.side() == side)
                .toList();
    }

    long soundRows(int shard) {
        return sound.stream()
                .filter(file -> file.place.side() == shard)
                .mapToLong(file -> rowsOf(file).size())
                .sum();
    }

    /** Changes, adds or removes a file, and returns what undoes that. */
    Runnable change() {
        Version file = events.any(sound);
        Place place = file.place;
        Place late = new Place(place.side(), place.folder(), events.any(List.of("late-", "rest-")) + added++);
        List<Row> rows = rowsOf(file);
        Row row = rows.getFirst();
        Stream<Row> others = rows.stream().skip(1);
        switch (events.below(12)) {
            case 0, 1 -> write(place, rows);
            case 2, 3 -> write(late, List.of());
            case 4 -> write(place, others.toList());
            case 5 ->
                write(
                        place,
                        rows.stream()
                                .map(old -> new Row(old.workspace(), old.id(), "altered"))
                                .toList());
            case 6 -> write(late, List.of(row));
            case 7 -> write(late, List.of(new Row(row.workspace(), 100 + added, "late")));
            case 8 -> write(late, List.of(new Row(row.workspace() + 1, row.id(), row.text())));
            case 9 -> write(events.oneIn(2) ? place : late, null);
            case 10 -> remove(place);
            default -> {
                return duplicateOnBothSides(row, late.name());
            }
        }
        return () -> {
            remove(late);
            restore(file);
        };
    }

    /**
     * Replaces a shard's source with one file that equals the archive, after the archive has perhaps gained a row, lost
     * one for it, or been compacted. Nothing undoes this.
     */
    void exportAgain(int shard) {
        List<Row> late = List.of(new Row(shard, 100 + ++added, "late"));
        if (!events.oneIn(4)) {
            write(new Place(ARCHIVE, shard, "late-" + added), late);
        }
        Version old = present.get(new Place(ARCHIVE, shard, "part-0").path());
        if (old != null && old.rows != null && events.oneIn(2)) {
            write(old.place, old.rows.stream().skip(events.below(2)).toList().reversed());
        }
        present(shard).forEach(file -> remove(file.place));
        write(
                new Place(shard, shard, "again-" + added++),
                present(ARCHIVE).stream()
                        .flatMap(file -> rowsOf(file).stream())
                        .filter(row -> row.workspace() % shards == shard)
                        .toList());
    }

    /** An archive file's bytes with one row's workspace changed, as by a flipped bit. No version is misread twice. */
    byte @Nullable [] misread(StoredFile listed) {
        Version file = present.get(listed.path());
        if (file == null || file.place.side() != ARCHIVE || rowsOf(file).isEmpty() || file.hasRowsOutside) {
            return null;
        }
        List<Row> rows = new ArrayList<>(rowsOf(file));
        Row row = rows.getFirst();
        rows.set(0, new Row(file.place.folder() + 2L * shards + 1, row.id(), row.text()));
        byte[] bytes = parquet(rows);
        if (bytes.length != listed.size() || !misread.add(file)) {
            return null;
        }
        events.note("misread", file);
        return bytes;
    }

    /** Whether a read of some such path has failed, or given wrong bytes, after a moment. */
    boolean badReadSince(long moment, Predicate<String> path) {
        return lastBadReads.entrySet().stream().anyMatch(read -> read.getValue() > moment && path.test(read.getKey()));
    }

    /** Removes a released file, unless it has been replaced. */
    void delete(Version file) {
        if (file.died == Long.MAX_VALUE) {
            file.deletedAfterRelease = true;
            remove(file.place);
        }
    }

    private Runnable duplicateOnBothSides(Row row, String name) {
        int shard = (int) row.workspace() % shards;
        List<Place> places = List.of(new Place(shard, shard, name), new Place(ARCHIVE, row.workspace(), name));
        places.forEach(place -> write(place, List.of(row)));
        return () -> places.forEach(this::remove);
    }

    private void restore(Version file) {
        Version now = present.get(file.place.path());
        if (now == null || !now.sha256.equals(file.sha256)) {
            write(file.place, file.rows);
        }
    }

    void write(Place place, @Nullable List<Row> rows) {
        remove(place);
        byte[] bytes = rows == null ? "this is no Parquet".getBytes(UTF_8) : parquet(rows);
        List<Row> compared = rows == null
                ? null
                : rows.stream().filter(row -> !ranged || row.id() < CUT_OFF).toList();
        Version file = new Version(
                place,
                compared,
                !Objects.equals(rows, compared),
                store.put(place.path(), bytes),
                Sha256.hex(bytes),
                events.moment());
        versions.add(file);
        present.put(place.path(), file);
        events.note("file written", file + " " + rows);
    }

    private void remove(Place place) {
        Version file = present.remove(place.path());
        if (file != null) {
            file.died = events.moment();
            store.remove(place.path());
            events.note("file removed", file);
        }
    }

    static List<Row> rowsOf(Version file) {
        return file.rows == null ? List.of() : file.rows;
    }

    private static byte[] parquet(List<Row> rows) {
        TestFile file = new TestFile(
                TestColumn.longs("workspace", rows.stream().map(Row::workspace).toArray()),
                TestColumn.longs("id", rows.stream().map(Row::id).toArray()),
                TestColumn.text("text", rows.stream().map(Row::text).toArray()));
        return (rows.isEmpty() ? file.rowGroups() : file).bytes();
    }
}
