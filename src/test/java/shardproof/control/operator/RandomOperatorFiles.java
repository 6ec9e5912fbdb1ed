package shardproof.control.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.control.simulation.SimulationStore;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.store.StoredFile;

/** The input files of a {@link RandomOperator}, each with the rows that were written to it. */
final class RandomOperatorFiles {
    static final String DATA = "/data/";

    final SimulationStore store = new SimulationStore();

    private final Consumer<String> log;
    private final NavigableMap<String, File> files = new TreeMap<>();
    private final Set<File> misread = new HashSet<>();
    private final Set<File> rotten = new HashSet<>();
    private final Multiset<String> reads = HashMultiset.create();
    private long changes;
    private int readsBeforeWrongOne = -1;
    private UnaryOperator<Row> wrongRead = row -> row;

    /** A file has the column {@code note} only if one of its rows has a note. */
    record Row(
            long workspace,
            long id,
            long day,
            String text,
            @Nullable String note) {
        boolean sameKey(Row other) {
            return workspace == other.workspace && id == other.id;
        }

        Row withText(String other) {
            return new Row(workspace, id, day, other, note);
        }

        Row withDay(long other) {
            return new Row(workspace, id, other, text, note);
        }

        Row withWorkspace(long other) {
            return new Row(other, id, day, text, note);
        }

        @Override
        public String toString() {
            return "%d/%d(day %d, %s%s)".formatted(workspace, id, day, text, note == null ? "" : ", " + note);
        }
    }

    /**
     * One version of a file.
     *
     * @param textColumn what the file calls the column {@code text}; null if it is no Parquet
     */
    record File(
            String path,
            long version,
            List<Row> rows,
            @Nullable String textColumn) {
        boolean hasNotes() {
            return rows.stream().anyMatch(row -> row.note() != null);
        }

        @Override
        public String toString() {
            return path.substring(DATA.length()) + "@" + version;
        }
    }

    RandomOperatorFiles(Consumer<String> log) {
        this.log = log;
        store.misread = this::misread;
    }

    /** How often a file has been written or removed. */
    long changes() {
        return changes;
    }

    List<File> below(@Nullable String folder) {
        return folder == null
                ? List.of()
                : List.copyOf(files.subMap(folder, folder + Character.MAX_VALUE).values());
    }

    @Nullable
    File at(String path) {
        return files.get(path);
    }

    static List<Row> rowsOf(Collection<File> some) {
        return some.stream().flatMap(file -> file.rows().stream()).toList();
    }

    void write(String path, List<Row> rows, @Nullable String textColumn) {
        File file = new File(path, ++changes, List.copyOf(rows), textColumn);
        files.put(path, file);
        var _ = store.put(path, textColumn == null ? "no Parquet".getBytes(UTF_8) : parquet(file));
        log.accept("write " + file + " " + (textColumn == null ? "garbage" : textColumn + " " + rows));
    }

    /** Writes a file that only the store knows, with one row whose text is left to the folder's name. */
    void writeWithoutText(String path, Row row) {
        changes++;
        var _ = store.put(
                path,
                new TestFile(
                                TestColumn.longs("workspace", row.workspace()),
                                TestColumn.longs("id", row.id()),
                                TestColumn.longs("day", row.day()))
                        .bytes());
        log.accept("write " + path + " " + row + " without its text");
    }

    /** Writes a file under a name that no other has had. */
    void add(String folder, List<Row> rows, String textColumn) {
        write(folder + "new-" + changes, rows, textColumn);
    }

    /** Removes a file, unless it has been replaced. */
    void remove(File file) {
        if (files.remove(file.path(), file)) {
            changes++;
            store.remove(file.path());
            log.accept("remove " + file);
        }
    }

    /** Rewrites a file without some rows, or removes it if none is left. Returns those rows. */
    List<Row> drop(String path, Predicate<Row> which) {
        File file = files.get(path);
        List<Row> dropped =
                file == null ? List.of() : file.rows().stream().filter(which).toList();
        if (file != null && !dropped.isEmpty()) {
            if (dropped.size() == file.rows().size()) {
                remove(file);
            } else {
                write(path, file.rows().stream().filter(which.negate()).toList(), file.textColumn());
            }
        }
        return dropped;
    }

    /** Has one later read give a file with its first row changed, as by a flipped bit. No version is misread twice. */
    void misreadAfter(int trueReads, UnaryOperator<Row> change) {
        readsBeforeWrongOne = trueReads;
        wrongRead = change;
    }

    /** Changes a file's first row, or leaves it no Parquet, while the store goes on showing the same version. */
    void rot(File file, boolean unreadable) {
        List<Row> rows = new ArrayList<>(file.rows());
        rows.set(0, rows.getFirst().withText("!" + rows.getFirst().text().substring(1)));
        File now = unreadable
                ? new File(file.path(), file.version(), List.of(), null)
                : new File(file.path(), file.version(), rows, file.textColumn());
        if (unreadable || parquet(now).length == parquet(file).length) {
            changes++;
            files.put(file.path(), now);
            rotten.add(now);
            log.accept("rot " + file + " " + now.rows());
        }
    }

    static String sha256(File file) {
        return file.textColumn() == null ? "" : Sha256.hex(parquet(file));
    }

    int reads(String path) {
        return reads.count(path);
    }

    int misreads() {
        return misread.size();
    }

    private byte @Nullable [] misread(StoredFile listed) {
        File file = files.get(listed.path());
        reads.add(listed.path());
        if (file != null && rotten.contains(file)) {
            return file.textColumn() == null ? new byte[(int) listed.size()] : parquet(file);
        }
        if (file == null || file.rows().isEmpty() || readsBeforeWrongOne < 0 || readsBeforeWrongOne-- > 0) {
            return null;
        }
        List<Row> rows = new ArrayList<>(file.rows());
        rows.set(0, wrongRead.apply(rows.getFirst()));
        File wrong = new File(file.path(), file.version(), rows, file.textColumn());
        byte[] bytes = parquet(wrong);
        if (bytes.length != listed.size() || !misread.add(file)) {
            return null;
        }
        log.accept("one read of " + file + " gives " + rows);
        return bytes;
    }

    private static byte[] parquet(File file) {
        Function<Function<Row, @Nullable Object>, Object[]> values =
                column -> file.rows().stream().map(column).toArray();
        List<TestColumn> columns = new ArrayList<>(List.of(
                TestColumn.longs("workspace", values.apply(Row::workspace)),
                TestColumn.longs("id", values.apply(Row::id)),
                TestColumn.longs("day", values.apply(Row::day)),
                TestColumn.text(Objects.requireNonNull(file.textColumn()), values.apply(Row::text))));
        if (file.hasNotes()) {
            columns.add(TestColumn.text("note", values.apply(Row::note)));
        }
        TestFile parquet = new TestFile(columns.toArray(TestColumn[]::new)).editHeaders(header -> header.unsetCrc());
        return (file.rows().isEmpty() ? parquet.rowGroups() : parquet).bytes();
    }
}
