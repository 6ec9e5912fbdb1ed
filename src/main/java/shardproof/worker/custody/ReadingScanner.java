package shardproof.worker.custody;

import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.input.RowSource;
import shardproof.job.FileRole;
import shardproof.job.FolderText;
import shardproof.job.Job;
import shardproof.job.ShardRule;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;
import shardproof.rules.Placing;
import shardproof.scan.RowBatch;
import shardproof.scan.RowScanner;
import shardproof.task.ProofTask;
import shardproof.worker.runtime.TaskContext;

/** Hashes the rows of any job's files under one {@link ProofTask.Reading}. */
final class ReadingScanner implements AutoCloseable {
    private static final Set<Code> OTHER_TABLE = Set.of(Code.COLUMNS_DIFFER, Code.VALUE_INVALID, Code.NULL_KEY);

    private final Job layout;
    private final ProofTask.Reading reading;
    private final boolean sameRule;
    private final RowScanner scanner;

    /** The layout's names for the columns that a migration has renamed. */
    private final Map<String, String> renamed = new HashMap<>();

    /** {@code layout} is the job that gives the files their roles. */
    ReadingScanner(TaskContext context, Job layout, ProofTask.Reading reading) throws IOException {
        this.layout = layout;
        this.reading = reading;
        Job table = reading.table();
        sameRule = placesAlike(table, layout);
        List<String> known = Column.names(layout.columns());
        table.archiveSettings()
                .names()
                .forEach((own, stored) -> known.stream()
                        .filter(other -> !known.contains(own)
                                && stored.equals(layout.archiveSettings().namesInFiles(other)))
                        .forEach(other -> renamed.put(own, other)));
        String map = table.mapSha256();
        ShardRule rule = placesAlike(table, context.job)
                ? context.rule()
                : ShardRule.of(table, map == null ? null : context.evidence.get(map));
        scanner = new RowScanner(
                table, rule, Base64.getDecoder().decode(reading.hashKey()), reading.slots(), reading.meanings());
    }

    /** A file that does not fit the reading's columns holds none of the rows that are looked for. */
    static boolean isOtherTable(FileFault fault) {
        return OTHER_TABLE.contains(fault.code());
    }

    /** {@code role} is the layout's. The source was opened with the {@link #roleFor} its own columns. */
    void scan(RowSource source, FileRole.Data role, RowScanner.RowFilter filter, Consumer<RowBatch> sink)
            throws FileFault {
        scanner.readWith(options(role.owner()));
        scanner.scan(source, roleFor(reading.table().columns(), role), RowReader.RowGroups.ALL, filter, sink);
    }

    ReadOptions options(int owner) {
        return (reading.ownSettings()
                        ? ReadOptions.of(reading.table(), FileRole.ARCHIVE)
                        : ReadOptions.of(layout, owner))
                .ignoringOthers();
    }

    /** A path speaks of the layout's columns and shards, which the reading may lack. */
    FileRole.Data roleFor(List<Column> columns, FileRole.Data role) {
        Map<String, byte[]> values = new HashMap<>();
        columns.forEach(column -> {
            String name = renamed.getOrDefault(column.name(), column.name());
            byte[] value = role.pathValues().get(name);
            if (value != null && layout.typeOf(name) == column.type()) {
                values.put(column.name(), reading.nullFolderIsText() ? asText(column.type(), value) : value);
            }
        });
        return new FileRole.Data(role.owner(), sameRule ? role.pathShard() : -1, values);
    }

    @Override
    public void close() {
        scanner.close();
    }

    private static byte[] asText(ColumnType type, byte[] value) {
        try {
            return Arrays.equals(value, FolderText.asEnginesRead(type, FolderText.NULL_FOLDER))
                    ? Values.parse(type, FolderText.NULL_FOLDER)
                    : value;
        } catch (InvalidValueException noTextType) {
            return value;
        }
    }

    private static boolean placesAlike(Job one, Job other) {
        return Placing.of(one).equals(Placing.of(other));
    }
}
