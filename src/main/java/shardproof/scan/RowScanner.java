package shardproof.scan;

import static com.google.common.base.Preconditions.checkState;
import static shardproof.format.RowReader.BATCH_ROWS;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.ColumnValues;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.Flaw;
import shardproof.format.Meanings;
import shardproof.format.Misreading;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.any.AnyReader;
import shardproof.input.RowSource;
import shardproof.input.folder.FileRows;
import shardproof.job.Assumption;
import shardproof.job.FileRole;
import shardproof.job.GuessedValue;
import shardproof.job.Job;
import shardproof.job.RangeBounds;
import shardproof.job.ShardRule;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** Turns a split's rows into hashed, placed rows. One thread uses it, for many files. */
public final class RowScanner implements AutoCloseable {
    /** All that decides a row's hash and bucket besides the job and its key. Results under other names never mix. */
    public static final Map<String, String> ALGORITHMS =
            Map.of("encoding", "tagged/" + Encoding.VERSION, "rowHash", RowHash.NAME, "buckets", KeyMix.BUCKETS_NAME);

    /** The length of a job's secret. */
    public static final int HASH_KEY_BYTES = 32;

    /** More values than this that the shard map lacks are not told apart in one file. */
    private static final int MAX_UNMAPPED_VALUES = 10_000;

    private final List<Column> columns;
    private final List<String> names;
    private final int[] keyColumns;
    private final int shardColumn;
    private final Placement placement;
    private final Meanings meanings;
    private final @Nullable RangeFilter range;
    private final Job job;
    private final RowReader reader;
    private final RowHash hash;
    private final IntFunction<NhKernel> kernels;
    private final KeyMix keyMix;
    private final long soundFactors;
    private final Encoder encoder = new Encoder();
    private final int[] keptRows = new int[BATCH_ROWS];

    /** The rows of the batch that are not handed over: those outside the range, and those that the rule cannot place. */
    private final boolean[] leftOut = new boolean[BATCH_ROWS];

    private final Map<String, Long> unmapped = new TreeMap<>();

    private final Set<Flaw> folderWarnings = new HashSet<>();

    private final PlacedRows rows;
    private @Nullable ReadOptions given;
    private boolean ignoresOthers;
    private boolean anyLeftOut;
    private boolean failedCheck;
    private long outsideRows;
    private long unmappedRows;

    /** Chooses the rows of a second read. */
    public interface RowFilter {
        boolean wants(int cell, long keyFingerprint);

        /** Asked of a wanted row. If false, only its key is read: see {@link RowBatch#hasContent}. */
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
     * @param unmappedRows all rows with such values, even if there were too many values to tell apart
     * @param extent of all rows; null if the job has no range
     * @param deferredFault see {@link RowReader.Result}, as for {@code warnings}
     */
    public record Result(
            long rows,
            long outsideRows,
            Map<String, Long> unmapped,
            long unmappedRows,
            @Nullable Extent extent,
            @Nullable FileFault deferredFault,
            Set<Flaw> warnings) {
        public Result(
                long rows,
                long outsideRows,
                Map<String, Long> unmapped,
                long unmappedRows,
                @Nullable Extent extent,
                @Nullable FileFault deferredFault) {
            this(rows, outsideRows, unmapped, unmappedRows, extent, deferredFault, Set.of());
        }
    }

    /** For a job in which every column has the slot of its position. */
    public RowScanner(Job job, ShardRule rule, byte[] hashKey) {
        this(job, rule, hashKey, Column.names(job.columns()), Meanings.TODAY);
    }

    public RowScanner(Job job, ShardRule rule, byte[] hashKey, List<String> slots, Meanings meanings) {
        this(job, rule, hashKey, slots, meanings, NhKernels::next);
    }

    /** Asks {@code kernels} for each batch's kernel, with its number of rows. */
    RowScanner(
            Job job,
            ShardRule rule,
            byte[] hashKey,
            List<String> slots,
            Meanings meanings,
            IntFunction<NhKernel> kernels) {
        this.meanings = meanings;
        this.job = job;
        placement = new Placement(rule);
        this.kernels = kernels;
        RangeBounds bounds = job.rangeBounds();
        range = bounds == null
                ? null
                : new RangeFilter(
                        bounds,
                        Objects.requireNonNull(job.rangeBounds()),
                        job.columns().get(bounds.column()).type());
        columns = job.columns();
        names = Column.names(columns);
        keyColumns = job.key().stream().mapToInt(names::indexOf).toArray();
        shardColumn = names.indexOf(job.shardColumn());
        reader = new AnyReader(columns, shardColumn);
        Secrets secrets = new Secrets(hashKey);
        hash = new RowHash(secrets, names, slots);
        for (int index = 0; index < columns.size(); index++) {
            if (!slots.contains(names.get(index))) {
                hash.countDefaultAsAbsent(index, columns.get(index));
            }
        }
        keyMix = KeyMix.of(secrets);
        soundFactors = factorsChecksum(hashKey);
        rows = new PlacedRows(job.keyColumns(), columns.size(), keyMix);
    }

    /** The {@link RowBatch#factorsChecksum} of a sound scanner. */
    public static long factorsChecksum(byte[] hashKey) {
        return KeyMix.of(new Secrets(hashKey)).factorsChecksum();
    }

    /** False once its memory has shown an error, which it would repeat in every file. */
    public boolean isSound() {
        return !failedCheck && keyMix.factorsChecksum() == soundFactors;
    }

    /** From now on, files may hold any columns besides the job's. */
    public void ignoreOtherColumns() {
        ignoresOthers = true;
    }

    /** From now on, files are read with these options in place of those that the job gives their side. */
    public void readWith(ReadOptions options) {
        given = options;
    }

    /** Scans a Parquet file in a folder. */
    public Result scan(
            FileContent file,
            FileRole.Data role,
            RowReader.RowGroups groups,
            @Nullable RowFilter filter,
            Consumer<RowBatch> sink)
            throws FileFault {
        return scan(new FileRows(role, FileFormat.PARQUET, () -> file), role, groups, filter, sink);
    }

    /**
     * Hands over the compared rows of some row groups. After a fault, the rows already handed over count for nothing.
     *
     * @param filter if given, batches leave out the other rows, and faults in those rows may go unseen
     */
    public Result scan(
            RowSource source,
            FileRole.Data role,
            RowReader.RowGroups groups,
            @Nullable RowFilter filter,
            Consumer<RowBatch> sink)
            throws FileFault {
        unmapped.clear();
        folderWarnings.clear();
        unmappedRows = 0;
        outsideRows = 0;
        if (range != null) {
            range.beginFile();
        }
        ReadOptions own = (given != null ? given : ReadOptions.of(job, role.owner())).with(meanings);
        ReadOptions options = ignoresOthers ? own.ignoringOthers() : own;
        Result result = scanOrExcuse(source, role, options, groups, filter, sink);
        Extent extent = result.extent;
        FileFault shift = range == null ? null : source.zoneFault(names.get(range.column()), options);
        if (shift == null
                || extent == null
                || result.outsideRows == 0
                || extent.inAnyZone().misses(Objects.requireNonNull(job.rangeBounds()))) {
            return result;
        }
        // A read-back fault stops only the shards with compared rows in the file, and any shard could gain these rows.
        FileFault ofAll =
                new FileFault(Code.TABLE_UNSUPPORTED, "its rows lie just outside the range, and " + shift.getMessage());
        return new Result(
                result.rows, result.outsideRows, result.unmapped, result.unmappedRows, extent, ofAll, result.warnings);
    }

    private Result scanOrExcuse(
            RowSource source,
            FileRole.Data role,
            ReadOptions options,
            RowReader.RowGroups groups,
            @Nullable RowFilter filter,
            Consumer<RowBatch> sink)
            throws FileFault {
        try {
            Result result = scan(source, role, options, groups, filter, sink);
            Result excused =
                    result.outsideRows == result.rows ? excuse(result.deferredFault, source, options, groups) : null;
            return excused != null ? excused : result;
        } catch (FileFault e) {
            Result excused = excuse(e, source, options, groups);
            if (excused == null) {
                throw e;
            }
            return excused;
        }
    }

    /** The result for an archive file that does not fit the job, if none of its rows is compared. */
    private @Nullable Result excuse(
            @Nullable FileFault fault, RowSource source, ReadOptions options, RowReader.RowGroups groups)
            throws FileFault {
        if (range == null || !options.archive() || !RangeProbe.mayExcuse(fault)) {
            return null;
        }
        range.beginFile();
        RowReader.Result read = new RangeProbe(job, range).whollyOutside(source, options, groups);
        return read == null
                ? null
                : new Result(read.rows(), read.rows(), Map.of(), 0, range.extent(), read.deferredFault());
    }

    private Result scan(
            RowSource source,
            FileRole.Data role,
            ReadOptions options,
            RowReader.RowGroups groups,
            @Nullable RowFilter filter,
            Consumer<RowBatch> sink)
            throws FileFault {
        RowReader.BatchSink batches = batch -> scan(batch, role, sink);
        try {
            RowReader.Result read = source.read(
                    reader, options, groups, filter == null ? null : new Choice(role, filter, sink), batches);
            // A first read's fingerprints are held against the other side's, but nothing vouches for a second read's.
            checkState(filter == null || isSound(), "the factors of the keys' fingerprints have changed in memory");
            Extent extent = range == null ? null : range.extent();
            return new Result(
                    read.rows(),
                    outsideRows,
                    Map.copyOf(unmapped),
                    unmappedRows,
                    extent,
                    read.deferredFault(),
                    Sets.union(read.warnings(), folderWarnings).immutableCopy());
        } catch (IllegalStateException e) {
            failedCheck = true;
            throw e;
        } finally {
            hash.release();
            rows.release();
        }
    }

    /** Says that the shard rule cannot place a value, which it spells as a map would. */
    public static String noEntryFor(Job job, String value) {
        String lack = job.mapSha256() != null ? "the shard map has no entry for " : "the shard rule has no place for ";
        ColumnType type = job.typeOf(job.shardColumn());
        String literal = Values.isText(type)
                ? Values.literal(type, Values.fromDisplay(type, value)).orElse(value)
                : value;
        return lack + job.shardColumn() + " " + FileFault.quote(literal);
    }

    @Override
    public void close() {
        reader.close();
    }

    private void scan(RowReader.Batch batch, FileRole.Data role, Consumer<RowBatch> sink) throws FileFault {
        place(batch, role);
        int kept = anyLeftOut ? listKeptRows() : rows.size;
        if (kept == 0) {
            // Whether a file is sound must not depend on which of its rows share a batch with compared ones.
            for (int column = 0; column < columns.size(); column++) {
                batch.takeValues(column);
            }
            return;
        }
        comparePath(batch, role);
        hash.begin(rows.size, kernels.apply(rows.size));
        for (int column = 0; column < columns.size(); column++) {
            // The hash keeps a dictionary's terms, so it would not vouch for the copy that has given the fingerprints.
            int place = role.owner() == FileRole.ARCHIVE ? Ints.indexOf(keyColumns, column) : -1;
            hash.add(column, place > 0 ? ColumnValues.of(rows.laterKeys[place - 1]) : batch.takeValues(column));
        }
        hash.finish(rows.hashes);
        rows.hasContent = true;
        if (anyLeftOut) {
            rows.keep(keptRows, kept);
        }
        sink.accept(rows);
    }

    private void place(RowReader.Batch batch, FileRole.Data role) throws FileFault {
        rows.begin(batch);
        for (int i = 0; i < keyColumns.length; i++) {
            rows.key[i] = batch.values(keyColumns[i]);
            if (rows.key[i].hasNull()) {
                throw batch.locate(
                        new FileFault(
                                Code.NULL_KEY,
                                "the key column " + FileFault.quote(names.get(keyColumns[i])) + " holds a NULL"),
                        Ints.indexOf(batch.column(keyColumns[i]).lengths(), ColumnVector.NULL_LENGTH));
            }
        }
        if (anyLeftOut) {
            Arrays.fill(leftOut, false);
            anyLeftOut = false;
        }
        if (range != null) {
            int outside = range.markOutside(batch.column(range.column()), leftOut);
            anyLeftOut = outside > 0;
            outsideRows += outside;
            if (anyLeftOut && role.owner() == FileRole.ARCHIVE) {
                batch.leaveOut(leftOut);
            }
        }
        assignShards(batch, role);
        for (int i = 0; i < rows.laterKeys.length; i++) {
            rows.laterKeys[i] = batch.column(keyColumns[i + 1]);
        }
        keyMix.mix(rows.key[0], rows.laterKeys, rows.cells, rows.fingerprints);
    }

    private void assignShards(RowReader.Batch batch, FileRole.Data role) throws FileFault {
        ColumnValues values = batch.values(shardColumn);
        int[] shards = rows.ruleShards;
        placement.place(values, shards);
        int owner = role.owner();
        int expected = owner >= 0 ? owner : role.pathShard();
        // A sound file of one shard has nothing else.
        if (shards[0] >= 0
                && (expected < 0 || shards[0] == expected)
                && Arrays.equals(shards, 0, rows.size - 1, shards, 1, rows.size)) {
            Arrays.fill(rows.cells, 0, rows.size, shards[0] * RowBatch.BUCKETS);
            return;
        }
        boolean ignoresUnmapped = owner == FileRole.ARCHIVE && job.ignoresUnmapped();
        if (ignoresUnmapped) {
            comparePath(batch, role);
        }
        for (int row = 0; row < rows.size; row++) {
            int shard = shards[row];
            // The rule need not know the value of a row outside the range.
            if (shard == ShardRule.UNPLACED && !leftOut[row]) {
                leaveOutUnmapped(values.entries(), values.indexes()[row], row);
            }
            rows.cells[row] = (owner >= 0 ? owner : shard) * RowBatch.BUCKETS;
            rows.misplaced[row] = expected >= 0 && shard != expected;
        }
        if (ignoresUnmapped && anyLeftOut) {
            batch.leaveOut(leftOut);
        }
    }

    private void leaveOutUnmapped(ColumnVector entries, int entry, int row) throws FileFault {
        unmappedRows++;
        leftOut[row] = true;
        anyLeftOut = true;
        encoder.clear();
        entries.encode(entry, encoder);
        String value = Values.text(entries.type(), encoder.toByteArray());
        if (rows.misplaced[row]) {
            throw new FileFault(Code.UNMAPPED_VALUE, "a row contradicts its folder, and " + noEntryFor(job, value));
        }
        if (unmapped.size() < MAX_UNMAPPED_VALUES || unmapped.containsKey(value)) {
            unmapped.merge(value, 1L, Long::sum);
        }
    }

    private int listKeptRows() {
        int kept = 0;
        for (int row = 0; row < rows.size; row++) {
            if (!leftOut[row]) {
                keptRows[kept++] = row;
            }
        }
        return kept;
    }

    /** In a source, a row that contradicts its folder is no misplaced copy but a fault, which the reader finds. */
    private void comparePath(RowReader.Batch batch, FileRole.Data role) throws FileFault {
        if (role.owner() != FileRole.ARCHIVE) {
            return;
        }
        for (Map.Entry<String, byte[]> named : role.pathValues().entrySet()) {
            int column = names.indexOf(named.getKey());
            if (batch.isStored(column)) {
                ColumnVector expected = new ColumnVector(columns.get(column).type(), 1);
                expected.repeat(named.getValue(), 1);
                ColumnValues values = batch.values(column);
                if (!values.isConstant() || !values.entries().same(values.indexes()[0], expected, 0)) {
                    markDifferent(batch.column(column), expected);
                }
            } else if (columns.get(column).type() == ColumnType.STRING) {
                checkGuess(named.getKey(), Values.text(ColumnType.STRING, named.getValue()));
            }
        }
    }

    private void checkGuess(String column, String text) {
        if (!job.archiveSettings().assume().contains(Assumption.TYPED_FOLDERS) && GuessedValue.mayChange(text)) {
            new Flaw(column, Misreading.GUESSED_FOLDER)
                    .weigh(job.archiveSettings().readers(), false, folderWarnings);
        }
    }

    private void markDifferent(ColumnVector values, ColumnVector expected) {
        for (int row = 0; row < values.size(); row++) {
            rows.misplaced[row] |= !values.same(row, expected, 0);
        }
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
                rows.keep(keptRows, keysOnly);
                sink.accept(rows);
            }
            return count;
        }

        @Override
        public boolean isDoneWith(int rowGroup) {
            return filter.isDoneWith(rowGroup);
        }
    }
}
