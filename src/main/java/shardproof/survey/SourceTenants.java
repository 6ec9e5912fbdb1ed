package shardproof.survey;

import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Parallel;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.any.AnyReader;
import shardproof.input.InputException;
import shardproof.input.RangedContent;
import shardproof.input.RowSource;
import shardproof.input.database.Database;
import shardproof.input.database.KeySlice;
import shardproof.input.database.ReadLimits;
import shardproof.input.database.RowSelection;
import shardproof.input.database.SliceRows;
import shardproof.input.folder.FileRows;
import shardproof.input.folder.FolderInput;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.MapDraft;
import shardproof.job.RangeBounds;
import shardproof.job.ShardRule;
import shardproof.job.SourceDatabase;
import shardproof.row.Column;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;

/**
 * Adds to a map each value that a job's sources hold in the shard column. It reads only that column of a file, and need
 * not be believed: {@code verify} holds every row to the map.
 */
public final class SourceTenants {
    private static final int THREADS = 32;
    private static final int FILES_AT_ONCE = 4096;
    private static final int SLICE_ROWS = 100_000;

    private final MapDraft map;
    private final Job job;
    private final Layout layout;
    private final Store store;
    private final int column;
    private final @Nullable RangeBounds range;

    /** The shards of the values in rows outside the range. Such a row needs no entry, so its tenant may have moved since. */
    private final Map<String, Integer> outside = new ConcurrentHashMap<>();

    public SourceTenants(MapDraft map, Store store) {
        this.map = map;
        job = map.job();
        layout = new Layout(job);
        range = job.rangeBounds();
        this.store = store.withProfiles(job.profiles());
        column = Column.names(job.columns()).indexOf(job.shardColumn());
    }

    /** Throws an {@link InputException} if a source cannot be read, or a value would have two shards. */
    public void addAll() throws IOException {
        List<StoredFile> files = new ArrayList<>();
        for (String root : layout.sourceRoots()) {
            if (!store.lacks(root)) {
                store.listing().visit(root, PathRange.ALL, file -> {
                    if (files.size() == FILES_AT_ONCE) {
                        drain(files);
                    }
                    return files.add(file);
                });
            }
        }
        drain(files);
        for (int shard : job.shards()) {
            if (job.sources().get(shard).readsDatabase()) {
                readTable(shard, Objects.requireNonNull(job.sources().get(shard).database()));
            }
        }
        outside.forEach((value, shard) -> {
            if (shard != ShardRule.UNPLACED) {
                map.add(HexFormat.of().parseHex(value), shard);
            }
        });
    }

    private void drain(List<StoredFile> files) {
        try {
            Parallel.map(files, THREADS, this::readFile);
            files.clear();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private StoredFile readFile(StoredFile file) throws IOException {
        FileRole role = layout.classify(file);
        if (role instanceof FileRole.Faulty faulty && faulty.owner() != FileRole.NO_SHARD) {
            throw new InputException(faulty.code(), faulty.refusal(file.path()).reason());
        }
        if (role instanceof FileRole.Data data) {
            read(
                    file.path(),
                    data.owner(),
                    new FileRows(data, FolderInput.formatOf(layout, file), () -> new RangedContent(store, file)));
        }
        return file;
    }

    /** Uses one connection, and keeps to the job's rate. */
    private void readTable(int shard, SourceDatabase source) throws IOException {
        try (var database = new Database(source.address(), System.getenv(), ReadLimits.DEFAULT)) {
            RowSelection rows = database.select(source.table(), job, shard);
            RateLimiter rate = RateLimiter.create(
                    source.rowsPerSecond() == null
                            ? Double.MAX_VALUE
                            : source.rowsPerSecond().doubleValue());
            for (KeySlice slice : database.slices(rows, SLICE_ROWS)) {
                rate.acquire(SLICE_ROWS);
                read(source.path(), shard, new SliceRows(database, rows, slice));
            }
        }
    }

    private void read(String path, int shard, RowSource rows) throws InputException {
        try (RowReader reader = new AnyReader(job.columns())) {
            rows.read(reader, ReadOptions.of(job, shard), RowReader.RowGroups.ALL, new Collector(shard), _ -> {});
        } catch (FileFault fault) {
            throw new InputException(fault.code(), path + ": " + fault.getMessage());
        }
    }

    /** Sees the shard column of every row, and asks for no other. */
    private final class Collector implements RowReader.RowChoice {
        private final int shard;
        private final Encoder value = new Encoder();

        Collector(int shard) {
            this.shard = shard;
        }

        @Override
        public boolean needs(int other) {
            return other == column || (range != null && other == range.column());
        }

        @Override
        public int choose(RowReader.Batch batch, int[] wanted) throws FileFault {
            ColumnVector values = batch.column(column);
            boolean wasInside = false;
            for (int row = 0; row < values.size(); row++) {
                boolean inside = range == null
                        || range.contains(
                                encode(batch.column(range.column()), row).array(), 0);
                if (values.lengths()[row] != ColumnVector.NULL_LENGTH
                        && (row == 0 || inside != wasInside || !values.same(row, values, row - 1))) {
                    add(encode(values, row).toByteArray(), inside);
                }
                wasInside = inside;
            }
            return 0;
        }

        private Encoder encode(ColumnVector values, int row) {
            value.clear();
            values.encode(row, value);
            return value;
        }

        private void add(byte[] encoded, boolean inside) throws FileFault {
            if (!inside) {
                outside.merge(
                        HexFormat.of().formatHex(encoded),
                        shard,
                        (first, second) -> first.equals(second) ? shard : ShardRule.UNPLACED);
                return;
            }
            int known = map.add(encoded, shard);
            if (known != shard) {
                throw FileFault.of(
                        Code.UNMAPPED_VALUE,
                        "shard %d holds %s %s, which the map or another source gives to shard %d. Keep its rows in one shard, and export again",
                        shard,
                        job.shardColumn(),
                        FileFault.quote(map.text(encoded)),
                        known);
            }
        }
    }
}
