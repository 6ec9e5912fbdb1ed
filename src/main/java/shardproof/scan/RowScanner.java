package shardproof.scan;

import static java.util.Objects.requireNonNull;
import static shardproof.format.RowReader.BATCH_ROWS;

import com.google.common.primitives.Ints;
import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.FileLayout;
import shardproof.format.PathValues;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.parquet.ParquetReader;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.RangeBounds;
import shardproof.job.ShardRule;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** Turns a file's bytes into hashed, placed rows. One thread uses it, for many files. */
public final class RowScanner implements AutoCloseable {
    /** All that decides a row's hash and bucket besides the job and its key. Results under other names never mix. */
    public static final Map<String, String> ALGORITHMS =
            Map.of("encoding", "tagged/" + Encoding.VERSION, "rowHash", RowHash.NAME, "buckets", Buckets.NAME);

    /** The length of a job's secret. */
    public static final int HASH_KEY_BYTES = 32;

    /** More values than this that the shard map lacks are not told apart in one file. */
    private static final int MAX_UNMAPPED_VALUES = 10_000;

    private final List<Column> columns;
    private final List<String> names;
    private final int[] keyColumns;
    private final int shardColumn;
    private final ShardRule rule;
    private final boolean formerMeanings;
    private final @Nullable RangeBounds range;
    private final Job job;
    private final RowReader reader;
    private final RowHash hash;
    private final IntFunction<NhKernel> kernels;
    private final KeyMix fingerprinter;
    private final Buckets buckets = new Buckets();
    private final Encoder encoder = new Encoder();
    private final int[] keptRows = new int[BATCH_ROWS];

    /** The rows of the batch that are not handed over: those outside the range, and those that the rule cannot place. */
    private final boolean[] leftOut = new boolean[BATCH_ROWS];

    private final Map<String, Long> unmapped = new TreeMap<>();
    private final Rows rows;
    private boolean anyLeftOut;
    private long outsideRows;

    /** Chooses the rows of a second read. */
    public interface RowFilter {
        boolean wants(int cell, long keyFingerprint);

        /** Asked of a wanted row. Without it, see {@link RowBatch#hasContent}. */
        default boolean wantsContent(int cell, long keyFingerprint) {
            return true;
        }

        /** Asked after each batch: whether the rest of its row group is left unread. */
        default boolean isDoneWith(int rowGroup) {
            return false;
        }
    }

    /**
     * What a scan found besides the rows that it handed over.
     *
     * @param rows all rows of the chosen row groups
     * @param outsideRows those that lie outside the job's range
     * @param unmapped the number of rows of each value, as text, that the shard map lacks
     * @param deferredFault see {@link RowReader.Result}
     */
    public record Result(
            long rows,
            long outsideRows,
            Map<String, Long> unmapped,
            FileLayout layout,
            @Nullable FileFault deferredFault) {}

    /** For a job in which every column has the slot of its position. */
    public RowScanner(Job job, ShardRule rule, byte[] hashKey) {
        this(job, rule, hashKey, Column.names(job.columns()), false);
    }

    /** For {@code formerMeanings}, see {@link ReadOptions}. */
    public RowScanner(Job job, ShardRule rule, byte[] hashKey, List<String> slots, boolean formerMeanings) {
        this(job, rule, hashKey, slots, formerMeanings, NhKernels::next);
    }

    /** Asks {@code kernels} for each batch's kernel, with its number of rows. */
    RowScanner(
            Job job,
            ShardRule rule,
            byte[] hashKey,
            List<String> slots,
            boolean formerMeanings,
            IntFunction<NhKernel> kernels) {
        this.formerMeanings = formerMeanings;
        this.job = job;
        this.rule = rule;
        this.kernels = kernels;
        range = job.rangeBounds();
        columns = job.columns();
        names = Column.names(columns);
        keyColumns = job.key().stream().mapToInt(names::indexOf).toArray();
        shardColumn = names.indexOf(job.shardColumn());
        reader = new ParquetReader(columns);
        Secrets secrets = new Secrets(hashKey);
        hash = new RowHash(secrets, names, slots);
        LongBuffer factors = secrets.words("fingerprint", 2);
        fingerprinter = new KeyMix(factors.get() | 1, factors.get());
        rows = new Rows(keyColumns.length);
    }

    /**
     * Hands over the compared rows of some row groups. After a fault, the rows already handed over count for nothing.
     *
     * @param filter if given, batches leave out the other rows, and faults in those rows may go unseen
     */
    public Result scan(
            FileContent file,
            FileRole.Data role,
            RowReader.RowGroups groups,
            @Nullable RowFilter filter,
            Consumer<RowBatch> sink)
            throws FileFault {
        unmapped.clear();
        outsideRows = 0;
        SideSettings side = job.settingsOf(role.owner());
        boolean firstReadOfArchive = role.owner() == FileRole.ARCHIVE && filter == null;
        ReadOptions options = new ReadOptions(
                side.names(),
                Set.copyOf(side.uncompared()),
                Set.copyOf(job.optional()),
                role.owner() == FileRole.ARCHIVE,
                formerMeanings);
        PathValues path = new PathValues(role.pathValues(), firstReadOfArchive ? role.folderValues() : Map.of());
        RowReader.BatchSink batches = batch -> scan(batch, role, sink);
        RowReader.Result read = filter == null
                ? reader.read(file, options, path, groups, batches)
                : reader.readAgain(file, options, path, groups, new Choice(role, filter, sink), batches);
        return new Result(read.rows(), outsideRows, Map.copyOf(unmapped), read.layout(), read.deferredFault());
    }

    /**
     * Scans one of {@code parts} parts of a whole file, which together hold every row once, and returns how many rows the
     * part has. A row that the rule cannot place is a fault here.
     */
    public long scan(
            MemorySegment file,
            FileRole.Data role,
            int part,
            int parts,
            @Nullable IntPredicate wantedCells,
            Consumer<RowBatch> sink)
            throws FileFault {
        RowFilter filter = wantedCells == null ? null : (cell, _) -> wantedCells.test(cell);
        Result result = scan(FileContent.of(file), role, RowReader.RowGroups.part(part, parts), filter, sink);
        if (!unmapped.isEmpty()) {
            throw new FileFault(
                    Code.UNMAPPED_VALUE,
                    noEntryFor(job, unmapped.keySet().iterator().next()));
        }
        return result.rows();
    }

    /** Says that the shard map lacks a value. */
    public static String noEntryFor(Job job, String value) {
        return "the shard map has no entry for " + job.shardColumn() + " " + FileFault.quote(value);
    }

    @Override
    public void close() {
        reader.close();
    }

    private void scan(RowReader.Batch batch, FileRole.Data role, Consumer<RowBatch> sink) throws FileFault {
        place(batch, role);
        if (anyLeftOut) {
            dropLeftOut();
        }
        if (rows.size > 0) {
            comparePath(batch, role);
            hash(batch);
            sink.accept(rows);
        } else {
            // Whether a file is sound must not depend on which of its rows share a batch with compared ones.
            for (int column = 0; column < columns.size(); column++) {
                batch.column(column);
            }
        }
    }

    private void place(RowReader.Batch batch, FileRole.Data role) throws FileFault {
        rows.size = batch.size();
        for (int i = 0; i < keyColumns.length; i++) {
            rows.key[i] = batch.column(keyColumns[i]);
            if (rows.key[i].hasNull()) {
                throw new FileFault(
                        Code.NULL_KEY, "the key column " + FileFault.quote(names.get(keyColumns[i])) + " holds a NULL");
            }
        }
        rows.rowGroup = batch.rowGroup();
        if (anyLeftOut) {
            Arrays.fill(leftOut, false);
            anyLeftOut = false;
        }
        if (range != null) {
            markOutside(batch.column(range.column()), range);
        }
        rows.hasContent = false;
        rows.shardValues = batch.column(shardColumn);
        assignShards(rows.shardValues, role);
        buckets.add(rows.key, rows.cells);
        fingerprinter.mix(rows.key, rows.key.length, rows.fingerprints);
    }

    private void markOutside(ColumnVector values, RangeBounds bounds) {
        for (int row = 0; row < rows.size; row++) {
            encoder.clear();
            values.encode(row, encoder);
            if (!bounds.contains(encoder.array(), 0)) {
                leftOut[row] = true;
                anyLeftOut = true;
                outsideRows++;
            }
        }
    }

    private void assignShards(ColumnVector values, FileRole.Data role) {
        int owner = role.owner();
        int expected = owner >= 0 ? owner : role.pathShard();
        // A file of one directory, or a sorted one, mostly has one value here.
        boolean allAlike = values.oneValue() && !anyLeftOut && ruleShard(values, 0) != ShardRule.UNPLACED;
        int placed = allAlike ? 1 : values.size();
        int shard = 0;
        for (int row = 0, asked = -1; row < placed; row++) {
            // The rule need not know the value of a row outside the range.
            if (!leftOut[row] && (asked < 0 || !values.same(row, values, asked))) {
                shard = ruleShard(values, row);
                asked = row;
            }
            if (shard == ShardRule.UNPLACED && !leftOut[row]) {
                leaveOutUnmapped(values, row);
            }
            rows.cells[row] = (owner >= 0 ? owner : shard) * RowBatch.BUCKETS;
            rows.misplaced[row] = expected >= 0 && shard != expected;
        }
        Arrays.fill(rows.cells, placed, values.size(), rows.cells[0]);
        Arrays.fill(rows.misplaced, placed, values.size(), rows.misplaced[0]);
    }

    private int ruleShard(ColumnVector values, int row) {
        encoder.clear();
        values.encode(row, encoder);
        return rule.shardOf(encoder.array(), 0, encoder.size());
    }

    private void leaveOutUnmapped(ColumnVector values, int row) {
        leftOut[row] = true;
        anyLeftOut = true;
        encoder.clear();
        values.encode(row, encoder);
        String value = Values.text(values.type(), encoder.toByteArray());
        if (unmapped.size() < MAX_UNMAPPED_VALUES || unmapped.containsKey(value)) {
            unmapped.merge(value, 1L, Long::sum);
        }
    }

    private void dropLeftOut() {
        int kept = 0;
        for (int row = 0; row < rows.size; row++) {
            if (!leftOut[row]) {
                keptRows[kept++] = row;
            }
        }
        keep(kept);
    }

    /** Cuts the placed rows down to the first of {@link #keptRows}. */
    private void keep(int count) {
        for (int kept = 0; kept < count; kept++) {
            rows.cells[kept] = rows.cells[keptRows[kept]];
            rows.fingerprints[kept] = rows.fingerprints[keptRows[kept]];
            rows.misplaced[kept] = rows.misplaced[keptRows[kept]];
        }
        rows.size = count;
    }

    /** A column of the batch, cut down to the selected rows. */
    private ColumnVector selected(RowReader.Batch batch, int column) throws FileFault {
        ColumnVector values = batch.column(column);
        if (values.size() > rows.size) {
            values.gather(values, keptRows, rows.size);
        }
        return values;
    }

    private void comparePath(RowReader.Batch batch, FileRole.Data role) throws FileFault {
        for (Map.Entry<String, byte[]> named : role.pathValues().entrySet()) {
            int column = names.indexOf(named.getKey());
            if (batch.isStored(column)) {
                ColumnVector expected = new ColumnVector(columns.get(column).type(), 1);
                expected.repeat(named.getValue(), 1);
                markDifferent(selected(batch, column), expected);
            }
        }
    }

    private void markDifferent(ColumnVector values, ColumnVector expected) {
        for (int row = 0; row < values.size(); row++) {
            rows.misplaced[row] |= !values.same(row, expected, 0);
        }
    }

    private void hash(RowReader.Batch batch) throws FileFault {
        hash.begin(rows.size, kernels.apply(rows.size));
        for (int column = 0; column < columns.size(); column++) {
            rows.values[column] = selected(batch, column);
            hash.add(column, rows.values[column]);
        }
        hash.finish(rows.hashes);
        rows.hasContent = true;
    }

    /** Places each row of a second read, and asks the filter. */
    private final class Choice implements RowReader.RowChoice {
        private final FileRole.Data role;
        private final RowFilter filter;
        private final Consumer<RowBatch> sink;

        Choice(FileRole.Data role, RowFilter filter, Consumer<RowBatch> sink) {
            this.sink = sink;
            this.role = role;
            this.filter = filter;
        }

        @Override
        public boolean needs(int column) {
            return Ints.contains(keyColumns, column)
                    || column == shardColumn
                    || role.pathValues().containsKey(names.get(column))
                    || (range != null && column == range.column());
        }

        @Override
        public int choose(RowReader.Batch batch, int[] wanted) throws FileFault {
            place(batch, role);
            int count = 0;
            int keysOnly = 0;
            for (int row = 0; row < rows.size; row++) {
                if (!leftOut[row] && filter.wants(rows.cells[row], rows.fingerprints[row])) {
                    if (filter.wantsContent(rows.cells[row], rows.fingerprints[row])) {
                        wanted[count++] = row;
                    } else {
                        keptRows[keysOnly++] = row;
                    }
                }
            }
            if (keysOnly > 0) {
                comparePath(batch, role);
                keep(keysOnly);
                sink.accept(rows);
            }
            return count;
        }

        @Override
        public boolean isDoneWith(int rowGroup) {
            return filter.isDoneWith(rowGroup);
        }
    }

    private final class Rows implements RowBatch {
        private static final boolean[] NONE = new boolean[BATCH_ROWS];

        final int[] cells = new int[BATCH_ROWS];
        final long[] hashes = new long[2 * BATCH_ROWS];
        final long[] fingerprints = new long[BATCH_ROWS];
        final boolean[] misplaced = new boolean[BATCH_ROWS];
        final ColumnVector[] key;
        final ColumnVector[] values = new ColumnVector[columns.size()];

        @Nullable
        ColumnVector shardValues;

        boolean hasContent;
        int size;
        int rowGroup;

        Rows(int keyColumns) {
            key = new ColumnVector[keyColumns];
        }

        @Override
        public int size() {
            return size;
        }

        @Override
        public int[] cells() {
            return cells;
        }

        @Override
        public long[] hashes() {
            return hashes;
        }

        @Override
        public long[] keyFingerprints() {
            return fingerprints;
        }

        @Override
        public int rowGroup() {
            return rowGroup;
        }

        @Override
        public int ruleShard(int row) {
            return RowScanner.this.ruleShard(requireNonNull(shardValues), inVectors(row));
        }

        @Override
        public boolean hasContent() {
            return hasContent;
        }

        /** Only hashing cuts the vectors down to the kept rows. */
        private int inVectors(int row) {
            return hasContent ? row : keptRows[row];
        }

        @Override
        public int[][] columnFingerprints() {
            int[][] all = new int[size][values.length];
            long[] mixed = new long[size];
            for (int column = 0; column < values.length; column++) {
                fingerprinter.mix(new ColumnVector[] {values[column]}, 1, mixed);
                for (int row = 0; row < size; row++) {
                    all[row][column] = (int) mixed[row];
                }
            }
            return all;
        }

        @Override
        public boolean anyMisplaced() {
            return !Arrays.equals(misplaced, 0, size, NONE, 0, size);
        }

        @Override
        public boolean misplaced(int row) {
            return misplaced[row];
        }

        @Override
        public byte[] key(int row) {
            encoder.clear();
            for (ColumnVector column : key) {
                column.encode(inVectors(row), encoder);
            }
            return encoder.toByteArray();
        }
    }
}
