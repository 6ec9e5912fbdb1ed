package shardproof.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.function.IntPredicate;
import shardproof.format.parquet.ParquetReader;
import shardproof.format.parquet.SharedFile;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Values;

/** Whole files as lists that tests can compare. */
public final class Tables {
    public static final ReadOptions ARCHIVE = new ReadOptions(Map.of(), Set.of(), Set.of(), true);

    private Tables() {}

    public static MemorySegment load(Path file) throws IOException {
        return TestFile.segment(Files.readAllBytes(file));
    }

    /** The columns with the types that the file suggests. */
    public static List<Column> columns(MemorySegment file) throws FileFault {
        return ParquetReader.describe(file).columns().stream()
                .map(column -> column.column() == null ? new Column(column.name(), ColumnType.BYTES) : column.column())
                .toList();
    }

    /** Each value's canonical encoding, in hex. */
    public static List<List<String>> read(MemorySegment file, List<Column> columns) throws FileFault {
        List<List<String>> rows = new ArrayList<>();
        try (RowReader reader = new ParquetReader(columns)) {
            long count = reader.readRows(file, ReadOptions.PLAIN, Map.of(), values -> rows.add(hex(values)));
            if (count != rows.size()) {
                throw new AssertionError(count + " rows were counted and " + rows.size() + " handed over");
            }
        }
        assertThat(readInParts(file, columns, ReadOptions.PLAIN, PathValues.NONE)
                        .rows
                        .equals(rows))
                .as("the same rows in parts")
                .isTrue();
        return rows;
    }

    public static List<List<String>> read(MemorySegment file) throws FileFault {
        return read(file, columns(file));
    }

    /** A fault that lets the read go on, or null. */
    public record Read(List<List<String>> rows, FileFault deferred, Set<Flaw> warnings) {}

    /** Also requires that threads which share the file's rows would get the same rows, and miss no fault and add none. */
    public static Read read(MemorySegment file, List<Column> columns, ReadOptions options, PathValues path)
            throws FileFault {
        Read whole;
        try {
            whole = read(file, columns, options, path, RowReader.RowGroups.ALL, 0);
        } catch (FileFault fault) {
            assertThatThrownBy(() -> readInParts(file, columns, options, path), "in parts, %s", fault.getMessage())
                    .isInstanceOf(FileFault.class);
            throw fault;
        }
        Read parts;
        try {
            parts = readInParts(file, columns, options, path);
        } catch (FileFault fault) {
            // A read's first fault ends its checks, so a later part may meet a graver one, as a later row group may.
            if (whole.deferred == null) {
                throw new AssertionError("only a read in parts fails", fault);
            }
            return whole;
        }
        assertThat(parts.rows.equals(whole.rows)).as("the same rows in parts").isTrue();
        assertThat(parts.deferred == null)
                .as("whole: %s; in parts: %s", whole.deferred, parts.deferred)
                .isEqualTo(whole.deferred == null);
        if (whole.deferred == null) {
            assertThat(parts.warnings).as("the warnings in parts").isEqualTo(whole.warnings);
        }
        return whole;
    }

    private static Read readInParts(MemorySegment file, List<Column> columns, ReadOptions options, PathValues path)
            throws FileFault {
        int parts = 2 + (int) (file.byteSize() % 3);
        SharedFile shared = new SharedFile(parts, 0, parts);
        List<List<String>> rows = new ArrayList<>();
        FileFault deferred = null;
        Set<Flaw> warnings = new HashSet<>();
        for (int part = 0; part < parts; part++) {
            Read read = read(file, columns, options, path, shared.part(part), rows.size());
            rows.addAll(read.rows);
            warnings.addAll(read.warnings);
            deferred = deferred != null ? deferred : read.deferred;
        }
        return new Read(rows, deferred, warnings);
    }

    private static Read read(
            MemorySegment file,
            List<Column> columns,
            ReadOptions options,
            PathValues path,
            RowReader.RowGroups groups,
            int firstRow)
            throws FileFault {
        List<List<String>> rows = new ArrayList<>();
        Encoder encoder = new Encoder();
        try (RowReader reader = new ParquetReader(columns)) {
            RowReader.Result result = reader.read(FileContent.of(file), options, path, groups, batch -> {
                assertThat(batch.firstRow())
                        .as("the number of a batch's first row")
                        .isEqualTo(firstRow + rows.size());
                for (int row = 0; row < batch.size(); row++) {
                    List<byte[]> values = new ArrayList<>();
                    for (int column = 0; column < columns.size(); column++) {
                        encoder.clear();
                        batch.column(column).encode(row, encoder);
                        values.add(encoder.toByteArray());
                    }
                    rows.add(hex(values));
                }
            });
            return new Read(rows, result.deferredFault(), result.warnings());
        }
    }

    public static Read readAsArchive(MemorySegment file) throws FileFault {
        return read(file, columns(file), ARCHIVE, PathValues.NONE);
    }

    /** The chosen rows, from a second read whose choice needs the column {@code key}. */
    static List<List<String>> readAgain(FileContent file, List<Column> columns, int key, IntPredicate chosen)
            throws FileFault {
        RowReader.RowChoice choice = new RowReader.RowChoice() {
            private int next;

            @Override
            public boolean needs(int column) {
                return column == key;
            }

            @Override
            public int choose(RowReader.Batch batch, int[] wanted) throws FileFault {
                int count = 0;
                for (int row = 0; row < batch.column(key).size(); row++) {
                    if (chosen.test(next++)) {
                        wanted[count++] = row;
                    }
                }
                return count;
            }
        };
        List<List<String>> rows = new ArrayList<>();
        try (RowReader reader = new ParquetReader(columns)) {
            reader.readAgain(file, ARCHIVE, PathValues.NONE, RowReader.RowGroups.ALL, choice, batch -> {
                for (int row = 0; row < batch.size(); row++) {
                    List<byte[]> values = new ArrayList<>();
                    for (int column = 0; column < columns.size(); column++) {
                        Encoder encoder = new Encoder();
                        batch.column(column).encode(row, encoder);
                        values.add(encoder.toByteArray());
                    }
                    rows.add(hex(values));
                }
            });
        }
        return rows;
    }

    /** Hands every batch of a file to a sink. */
    public static void batches(RowReader reader, MemorySegment file, RowReader.BatchSink sink) throws FileFault {
        reader.read(FileContent.of(file), ReadOptions.PLAIN, PathValues.NONE, RowReader.RowGroups.ALL, sink);
    }

    public static List<String> hex(List<byte[]> values) {
        return values.stream().map(HexFormat.of()::formatHex).toList();
    }

    public static String text(ColumnType type, String hex) {
        return Values.text(type, HexFormat.of().parseHex(hex));
    }

    public static Connection duckDb() throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("autoinstall_known_extensions", "false");
        properties.setProperty("autoload_known_extensions", "false");
        properties.setProperty("threads", "2");
        return DriverManager.getConnection("jdbc:duckdb:", properties);
    }
}
