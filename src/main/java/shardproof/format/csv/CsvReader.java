package shardproof.format.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.ColumnMatch;
import shardproof.format.FileContent;
import shardproof.format.FileDescription;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.MemoryBudget;
import shardproof.format.PathValues;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.codec.GzipStream;
import shardproof.job.CsvDialect;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;

/**
 * Reads CSV files as rows of a job's columns. One thread uses it, for many files. Only all that precedes a byte says
 * whether it is quoted, so a file is the one row group 0, and is always read from its start.
 */
public final class CsvReader implements RowReader {
    /** How {@link #describe} says that a column is stored. */
    public static final String STORED_AS = "CSV";

    private final List<Column> columns;
    private final Allowance allowance;
    private final RecordBuffer records;
    private final CsvBatch batch;
    private final Supplier<GzipStream> inflater = Suppliers.memoize(GzipStream::new);

    private interface Step<T> {
        T run() throws FileFault;
    }

    public CsvReader(List<Column> columns) {
        this(columns, MemoryBudget.PROCESS);
    }

    CsvReader(List<Column> columns, MemoryBudget budget) {
        this.columns = List.copyOf(columns);
        allowance = new Allowance(budget);
        records = new RecordBuffer(allowance);
        batch = new CsvBatch(this.columns, records, allowance);
    }

    /** The file's columns, each as text. */
    public static FileDescription describe(FileFormat.Csv format, FileContent file) throws FileFault {
        try (CsvReader reader = new CsvReader(List.of())) {
            List<String> names = reader.whileOpen(file, format, () -> reader.names(format.dialect()));
            return new FileDescription(
                    names.stream()
                            .map(name -> new FileDescription.FileColumn(
                                    name, new Column(name, ColumnType.STRING), STORED_AS))
                            .toList(),
                    -1);
        }
    }

    /** Whether a field, as {@link Values#text} shows it, is a value of the column's type without a unit. */
    public static boolean reads(Column column, String shown) {
        byte[] text = Values.fromDisplay(ColumnType.STRING, shown);
        try {
            new CsvColumn(column, 0, "", SideSettings.NONE, CsvDialect.DEFAULT)
                    .putField(text, Encoding.HEADER_BYTES, text.length, new Encoder());
            return true;
        } catch (InvalidValueException e) {
            return false;
        }
    }

    @Override
    public List<Column> columns() {
        return columns;
    }

    @Override
    public void close() {
        // Each read has let go of all that it took.
    }

    @Override
    public Result read(
            FileContent file,
            ReadOptions options,
            PathValues path,
            RowGroups groups,
            @Nullable RowChoice choice,
            BatchSink sink)
            throws FileFault {
        if (!groups.includes(0, 1)) {
            return new Result(0, null);
        }
        FileFault ofPath = path.fault() == null
                ? null
                : new FileFault(path.fault().code(), path.fault().reason());
        if (ofPath != null && !options.archive()) {
            throw ofPath;
        }
        FileFormat.Csv format = (FileFormat.Csv) options.format();
        return whileOpen(file, format, () -> {
            List<String> names = names(format.dialect());
            if (names.isEmpty()) {
                return new Result(0, ofPath);
            }
            batch.open(match(names, options, path, format.dialect()), path, options.archive());
            long rows = 0;
            var signs = new TextFormatSigns(format.dialect());
            while (records.next()) {
                // An archive's escapes differ from the values of its source, and so pass for nothing.
                if (choice == null && !options.archive()) {
                    signs.see(records);
                }
                batch.handOver(rows, choice, sink);
                rows += records.size();
                if (choice != null && choice.isDoneWith(0)) {
                    break;
                }
            }
            signs.requireCsv();
            return new Result(rows, ofPath != null ? ofPath : batch.readBackFault());
        });
    }

    private <T> T whileOpen(FileContent file, FileFormat.Csv format, Step<T> step) throws FileFault {
        try (FileText text = new FileText(file, format, inflater)) {
            try {
                records.open(text::read, format.dialect(), format.sample());
                return step.run();
            } catch (FileFault fault) {
                FileFault cause = text.explain(fault);
                throw CsvFaults.otherKind(file, format).orElse(cause);
            }
        } finally {
            batch.close();
            records.close();
            allowance.release();
        }
    }

    /** Takes the header, if files have one. An empty file then has no names. */
    private List<String> names(CsvDialect dialect) throws FileFault {
        if (!dialect.header() || !records.next()) {
            return dialect.fields();
        }
        List<String> names = new ArrayList<>();
        byte[] text = records.data();
        for (int field = 0; field < records.width(); field++) {
            int start = records.start(0, field);
            int end = records.end(0, field);
            names.add(
                    text[start] == '"'
                            ? new String(text, start + 1, Punctuation.unquote(text, start, end), UTF_8)
                            : new String(text, start, end - start, UTF_8));
        }
        return names;
    }

    private @Nullable CsvColumn[] match(List<String> names, ReadOptions options, PathValues path, CsvDialect dialect)
            throws FileFault {
        int[] positions;
        try {
            positions = ColumnMatch.positions(
                    columns, names, options, path.bound().keySet(), dialect.header() ? "the file" : "`csv.fields`");
        } catch (FileFault fault) {
            throw dialect.header()
                    ? ofHeader(fault, names, options, path, dialect).onLine(records.line(0))
                    : fault;
        }
        Map<String, Integer> seen = new HashMap<>();
        for (String name : names) {
            Integer earlier = seen.putIfAbsent(name, seen.size() + 1);
            if (earlier != null) {
                throw FileFault.of(
                                Code.FILE_DAMAGED,
                                "the header's fields %d and %d have the same name",
                                earlier,
                                seen.size() + 1)
                        .onLine(records.line(0));
            }
        }
        @Nullable CsvColumn[] fields = new CsvColumn[columns.size()];
        for (int index = 0; index < fields.length; index++) {
            int field = positions[index];
            if (field != ColumnMatch.ABSENT) {
                fields[index] = new CsvColumn(columns.get(index), field, names.get(field), options.side(), dialect);
            }
        }
        return fields;
    }

    /** A first record that lacks half of the job's names may be a row, whose values no reason may quote. */
    private FileFault ofHeader(
            FileFault fault, List<String> names, ReadOptions options, PathValues path, CsvDialect dialect) {
        List<Column> stored = columns.stream()
                .filter(column -> !path.bound().containsKey(column.name()))
                .toList();
        List<Column> required = stored.stream()
                .filter(column ->
                        column.defaultValue() == null && !options.optional().contains(column.name()))
                .toList();
        List<String> expected = Column.names(required.isEmpty() ? stored : required);
        List<String> lacking = expected.stream()
                .filter(name -> Collections.disjoint(options.side().namesInFiles(name), names))
                .toList();
        if (!lacking.isEmpty() && 2 * lacking.size() >= expected.size()) {
            return CsvFaults.noHeader(names, lacking, dialect);
        }
        return names.contains("") ? CsvFaults.unnamedField(names.indexOf("")) : fault;
    }
}
