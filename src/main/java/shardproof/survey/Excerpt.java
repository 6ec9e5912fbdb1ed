package shardproof.survey;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.format.FileContent;
import shardproof.format.FileDescription;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.TableField;
import shardproof.format.any.AnyReader;
import shardproof.format.csv.CsvReader;
import shardproof.input.RowSource;
import shardproof.input.folder.FileRows;
import shardproof.job.FileRole;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** The first rows of a file, read under its own schema. A column that no type fits has no values. */
record Excerpt(String path, Map<String, ColumnSample> columns, int rows) {
    private static final int MAX_ROWS = 4000;
    private static final int MAX_VALUES = 40_000;
    private static final int MAX_VALUE_BYTES = 128;

    /** Stands in for a value that is too long to be a key, an identifier or a time. */
    static final String LONG_VALUE = "\0long";

    /** Stands in for NULL. */
    static final String NULL = "\0null";

    /** One column, with each row's value as text, so that files that store it differently compare alike. */
    record ColumnSample(Column declared, String storedAs, List<String> texts) {
        Stream<String> values() {
            return texts.stream().filter(text -> !text.equals(NULL));
        }

        /** Whether it is text only because its file has no types. */
        boolean isCsv() {
            return storedAs.equals(CsvReader.STORED_AS);
        }
    }

    private static final class Enough extends RuntimeException {}

    static Excerpt of(Sample.Item item) throws FileFault {
        Map<String, ColumnSample> samples = new LinkedHashMap<>();
        List<ColumnSample> inOrder = new ArrayList<>();
        Set<String> untyped = new HashSet<>();
        for (FileDescription.FileColumn column : AnyReader.describe(item.format(), FileContent.of(item.content()))
                .columns()) {
            Column declared = Objects.requireNonNullElse(column.column(), new Column(column.name(), ColumnType.BYTES));
            var sample = new ColumnSample(declared, column.storedAs(), new ArrayList<>());
            samples.put(column.name(), sample);
            if (column.column() == null) {
                untyped.add(column.name());
            } else {
                inOrder.add(sample);
            }
        }
        var rows = new FileRows(
                new FileRole.Data(FileRole.NO_SHARD, -1, Map.of()),
                item.format(),
                () -> FileContent.of(item.content()));
        return new Excerpt(
                item.file().path(), samples, fill(inOrder, rows, new ReadOptions(Map.of(), untyped, Set.of(), false)));
    }

    /** The same for a file as its table shows it. */
    static Excerpt of(Sample.Item item, TableSample table) throws FileFault {
        Map<String, ColumnSample> samples = new LinkedHashMap<>();
        for (TableField field : table.fieldsOf(item)) {
            String storedAs = field.type() == ColumnType.DECIMAL
                    ? "DECIMAL(38," + field.width() + ")"
                    : field.type().text();
            samples.put(field.name(), new ColumnSample(field.column(), storedAs, new ArrayList<>()));
        }
        var options = new ReadOptions(SideSettings.NONE, Set.of(), true);
        return new Excerpt(
                item.file().path(), samples, fill(List.copyOf(samples.values()), table.rowsOf(item), options));
    }

    /** Adds the first rows to the samples, and returns how many they are. */
    private static int fill(List<ColumnSample> samples, RowSource rows, ReadOptions options) throws FileFault {
        if (samples.isEmpty()) {
            throw new FileFault(Code.FILE_UNSUPPORTED, "the file has no column of a type that a job can have");
        }
        int limit = Math.min(MAX_ROWS, MAX_VALUES / samples.size());
        try (RowReader reader =
                new AnyReader(samples.stream().map(ColumnSample::declared).toList())) {
            rows.read(reader, options, RowReader.RowGroups.ALL, null, reader.rowByRow(values -> {
                if (samples.getFirst().texts().size() == limit) {
                    throw new Enough();
                }
                for (int index = 0; index < values.size(); index++) {
                    samples.get(index).texts().add(text(samples.get(index).declared(), values.get(index)));
                }
            }));
        } catch (Enough _) {
            // The reader has no other way to stop early.
        }
        return samples.getFirst().texts().size();
    }

    /** The columns that any of the files holds, in the order of the first. */
    static List<String> names(List<Excerpt> files) {
        return files.stream()
                .flatMap(file -> file.columns.keySet().stream())
                .distinct()
                .toList();
    }

    /** One column in each of the files that holds it. */
    static List<ColumnSample> samples(List<Excerpt> files, String name) {
        return files.stream()
                .map(file -> file.columns.get(name))
                .filter(Objects::nonNull)
                .toList();
    }

    /** A column's values, or none if the file lacks it. */
    List<String> texts(String column) {
        ColumnSample sample = columns.get(column);
        return sample == null ? List.of() : sample.texts();
    }

    Excerpt renamed(Map<String, String> newNames) {
        Map<String, ColumnSample> renamed = new LinkedHashMap<>();
        columns.forEach((name, sample) -> renamed.put(newNames.getOrDefault(name, name), sample));
        return new Excerpt(path, renamed, rows);
    }

    static String text(Column column, byte[] value) {
        if (Encoding.isNull(value, 0)) {
            return NULL;
        }
        return value.length > MAX_VALUE_BYTES ? LONG_VALUE : Values.text(column, value);
    }
}
