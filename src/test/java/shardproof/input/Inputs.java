package shardproof.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.Misreading;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.Tables;
import shardproof.format.any.AnyReader;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.QueryEngine;
import shardproof.job.SideSettings;
import shardproof.job.TableSettings;
import shardproof.row.Column;
import shardproof.row.Encoder;
import shardproof.row.Values;
import shardproof.store.Store;
import shardproof.store.Stores;
import tools.jackson.databind.node.ObjectNode;

/** Reads an input as a worker would, with each row as one line of text. */
public record Inputs(Job job, Store store) {
    public static final Store LOCAL = Stores.open(Map.of());

    private static Connection duckDb;

    /** A job with one shard, whose key is the column {@code id}. */
    public static Job job(String archive, List<Column> columns) {
        List<Job.Source> sources = List.of(new Job.Source("/no/such/source/", null, null));
        return new Job("job", columns, List.of("id"), "id", null, sources, archive + "/", Job.DEFAULT_OFFENDER_CAP);
    }

    /** Takes each column as {@code name type}. */
    public static Job job(Path archive, String... columns) {
        List<Column> parsed = new ArrayList<>();
        for (String column : columns) {
            String[] words = column.split(" ", 2);
            parsed.add(Column.parse(words[0], words[1]));
        }
        return job(archive.toString(), parsed);
    }

    /** The same job, whose archive is a table that some engines do not read. */
    public static Job inTable(Job job, TableSettings.Format format, List<QueryEngine> notReadBy) {
        return withArchive(
                job, job.archiveSettings().withTable(TableSettings.of(format)).withNotReadBy(notReadBy));
    }

    public static Job withArchive(Job job, SideSettings settings) {
        ObjectNode edited = Json.MAPPER.<ObjectNode>valueToTree(job).putPOJO("archiveSettings", settings);
        return Json.MAPPER.readValue(Json.bytes(edited), Job.class);
    }

    /** Has DuckDB write a query's rows, and returns the file's size. Its row groups have 2,048 rows, unless the options say otherwise. */
    public static synchronized long writeParquet(Path file, String query, String options) throws IOException {
        Files.createDirectories(file.getParent());
        try {
            duckDb = duckDb != null ? duckDb : Tables.duckDb();
            try (Statement statement = duckDb.createStatement()) {
                statement.execute("COPY (%s) TO '%s' (FORMAT parquet%s%s)"
                        .formatted(
                                query,
                                file,
                                options.contains("ROW_GROUP_SIZE") ? "" : ", ROW_GROUP_SIZE 2048",
                                options.isEmpty() ? "" : ", " + options));
            }
        } catch (SQLException e) {
            throw new IOException(e);
        }
        return Files.size(file);
    }

    public static <P> List<Split> splits(Input<P> input) throws IOException {
        return Splits.of(input, input.snapshot());
    }

    /** The rows of all splits. A deferred fault is thrown too. */
    public List<String> rows(Input<?> input) throws IOException, FileFault {
        List<String> rows = new ArrayList<>();
        for (Split split : splits(input)) {
            rows.addAll(rows(input, split, 1));
        }
        return rows;
    }

    /** Reads a split in so many shares of its row groups, as threads would. */
    public List<String> rows(Input<?> input, Split split, int shares) throws FileFault {
        List<String> rows = new ArrayList<>();
        if (input.roleOf(split) instanceof FileRole.Data role) {
            RowSource source = input.open(split, role, content(split));
            for (int share = 0; share < shares; share++) {
                int before = rows.size();
                RowReader.Result result = read(source, role, RowReader.RowGroups.part(share, shares), null, rows);
                if (result.deferredFault() != null) {
                    throw result.deferredFault();
                }
                assertThat(result.rows()).isEqualTo(rows.size() - before);
            }
        }
        return rows;
    }

    /** What misleads an engine in splits that are not refused. */
    public Set<Misreading> warnings(Input<?> input) throws IOException, FileFault {
        Set<Misreading> found = EnumSet.noneOf(Misreading.class);
        for (Split split : splits(input)) {
            if (input.roleOf(split) instanceof FileRole.Data role) {
                RowReader.Result result = read(
                        input.open(split, role, content(split)),
                        role,
                        RowReader.RowGroups.ALL,
                        null,
                        new ArrayList<>());
                assertThat(result.deferredFault()).isNull();
                result.warnings().forEach(flaw -> found.add(flaw.misreading()));
            }
        }
        return found;
    }

    /** The rows that a second read chooses. */
    public List<String> chosen(Input<?> input, Split split, RowReader.RowChoice choice) throws FileFault {
        List<String> rows = new ArrayList<>();
        if (input.roleOf(split) instanceof FileRole.Data role) {
            read(input.open(split, role, content(split)), role, RowReader.RowGroups.ALL, choice, rows);
        }
        return rows;
    }

    /** The code with which planning or reading refuses the input. */
    public Code refusal(Input<?> input) {
        Throwable thrown = catchThrowable(() -> rows(input));
        assertThat(thrown).isInstanceOfAny(InputException.class, FileFault.class);
        return thrown instanceof InputException refused ? refused.refusal().code() : ((FileFault) thrown).code();
    }

    public Supplier<FileContent> content(Split split) {
        return () -> {
            MemorySegment bytes =
                    MemorySegment.ofArray(new byte[(int) split.file().size()]);
            try {
                store.read(split.file(), bytes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return FileContent.of(bytes);
        };
    }

    private RowReader.Result read(
            RowSource source,
            FileRole.Data role,
            RowReader.RowGroups groups,
            RowReader.RowChoice choice,
            List<String> rows)
            throws FileFault {
        try (RowReader reader = new AnyReader(job.columns())) {
            return source.read(reader, ReadOptions.of(job, role.owner()), groups, choice, batch -> {
                for (int row = 0; row < batch.size(); row++) {
                    StringJoiner line = new StringJoiner("|");
                    for (int column = 0; column < job.columns().size(); column++) {
                        Encoder encoder = new Encoder();
                        batch.column(column).encode(row, encoder);
                        line.add(Values.text(job.columns().get(column), encoder.toByteArray()));
                    }
                    rows.add(line.toString());
                }
            });
        }
    }
}
