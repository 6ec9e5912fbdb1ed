package shardproof.format.parquet;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileContent;
import shardproof.format.FileDescription;
import shardproof.format.FileFault;
import shardproof.format.MemoryBudget;
import shardproof.format.PathValues;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.task.Result;

/** Reads Parquet files as rows of a job's columns. One thread uses it, for many files. */
public final class ParquetReader implements RowReader {
    private static final int REMEMBERED_PLANS = 8;

    private final List<Column> columns;
    private final ReadContext context;
    private final RowGroupReader rowGroup;
    private final Schemas schemas = new Schemas();
    private final Deque<Planned> recent = new ArrayDeque<>();

    private record Planned(
            ColumnPlanner planner,
            List<ColumnPlan> plans,
            List<RepeatedIndex> repeatedIndexes,
            List<UncomparedLeaf> uncompared,
            @Nullable FileFault unsupportedFault,
            @Nullable FileFault readBackFault,
            @Nullable EngineChecks engines) {}

    public ParquetReader(List<Column> columns) {
        this(columns, -1);
    }

    /** Takes the index of the column by which the rows will be placed, whose dictionaries are shared more readily. */
    public ParquetReader(List<Column> columns, int shardColumn) {
        this(columns, shardColumn, MemoryBudget.PROCESS);
    }

    ParquetReader(List<Column> columns, MemoryBudget budget) {
        this(columns, -1, budget);
    }

    private ParquetReader(List<Column> columns, int shardColumn, MemoryBudget budget) {
        this.columns = List.copyOf(columns);
        context = new ReadContext(budget);
        rowGroup = new RowGroupReader(this.columns, shardColumn, context);
    }

    /** What a file's footer says of it. No page is read. */
    public static FileDescription describe(MemorySegment file) throws FileFault {
        return describe(FileContent.of(file));
    }

    /** The same for a file of which only the footer is fetched. */
    public static FileDescription describe(FileContent file) throws FileFault {
        FileWindow window = new FileWindow();
        window.open(file);
        Footer footer = Footer.read(window, new Schemas());
        FileFault tableFormat = footer.writer().tableFormatFault();
        if (tableFormat != null) {
            throw tableFormat;
        }
        List<FileDescription.FileColumn> described = new ArrayList<>();
        for (Field field : footer.schema().columns()) {
            String uncomparable = footer.writer().uncomparable().get(field.name());
            described.add(
                    uncomparable != null
                            ? new FileDescription.FileColumn(field.name(), null, uncomparable)
                            : describe(field, footer.writer().leaves()));
        }
        for (PandasNote.RangeIndex index : footer.writer().pandas().indexes()) {
            if (index.numbering() || (index.namesake() >= 0 && index.rows() == footer.rows())) {
                continue;
            }
            Column column = index.rows() == footer.rows() ? new Column(index.name(), ColumnType.INT) : null;
            described.add(new FileDescription.FileColumn(
                    index.name(), column, index.asLeaf().storedAs()));
        }
        return new FileDescription(described, footer.rows());
    }

    @Override
    public List<Column> columns() {
        return columns;
    }

    @Override
    public Result read(
            FileContent file,
            ReadOptions options,
            PathValues path,
            RowGroups chosen,
            @Nullable RowChoice choice,
            BatchSink sink)
            throws FileFault {
        boolean checksWhole = file.isWhole() && choice == null;
        context.file.open(file);
        context.startFile(options.archive(), checksWhole);
        Footer footer = Footer.read(context.file, schemas);
        FileFault tableFormat = options.table() == null ? footer.writer().tableFormatFault() : null;
        refuseOrDefer(tableFormat, options);
        refuseOrDefer(checksWhole ? UnlistedPages.between(context.file, footer) : null, options);
        refuseOrDefer(
                path.fault() == null
                        ? null
                        : new FileFault(path.fault().code(), path.fault().reason()),
                options);
        Planned planned;
        try {
            planned = plan(new ColumnPlanner(
                    footer.schema(), footer.writer(), options, path.bound().keySet()));
        } catch (FileFault e) {
            // A table format adds and renames columns, and no setting would help.
            throw tableFormat != null ? tableFormat : e;
        }
        context.engines = planned.engines;
        refuseOrDefer(planned.unsupportedFault, options);
        if (context.checksReadBack()) {
            refuseOrDefer(FooterCheck.fault(footer), options);
            refuseOrDefer(planned.readBackFault, options);
            context.warnings.addAll(requireNonNull(planned.engines).schemaWarnings);
        }
        long rows = 0;
        long firstRow = 0;
        int count = footer.rowGroups().size();
        try {
            for (int index = 0; index < count; index++) {
                Footer.RowGroup group = footer.rowGroups().get(index);
                SharedFile.Rows own = SharedFile.rows(chosen, footer, index, firstRow, context);
                if (own != null) {
                    if (choice == null && own.from() == 0) {
                        for (RepeatedIndex repeated : planned.repeatedIndexes) {
                            repeated.check(footer, index, firstRow, context);
                        }
                    }
                    rowGroup.read(new RowGroupReader.Place(footer, own, firstRow, planned.plans, path), choice, sink);
                    if (own.to() == group.rows()) {
                        for (UncomparedLeaf leaf : planned.uncompared) {
                            leaf.check(footer, group, context);
                        }
                    }
                    rows += own.to() - own.from();
                }
                firstRow += group.rows();
            }
        } catch (FileFault e) {
            if (e.code() == Code.VALUE_INVALID && planned.unsupportedFault != null) {
                throw planned.unsupportedFault;
            }
            throw e.code() == Code.FILE_DAMAGED && file.isWhole() ? UnlistedPages.explain(context.file, e) : e;
        }
        return new Result(rows, context.deferred(), Set.copyOf(context.warnings));
    }

    @Override
    public void close() {
        context.close();
    }

    /** Earlier releases read such a file. In the archive it is still read, so that their releases can be audited. */
    private void refuseOrDefer(@Nullable FileFault fault, ReadOptions options) throws FileFault {
        if (fault != null) {
            if (!options.archive()) {
                throw fault;
            }
            context.defer(fault);
        }
    }

    private Planned plan(ColumnPlanner planner) throws FileFault {
        for (Planned known : recent) {
            if (known.planner.equals(planner)) {
                return known;
            }
        }
        if (recent.size() == REMEMBERED_PLANS) {
            recent.removeLast();
        }
        FileFault unsupported = planner.unsupportedFault(columns);
        List<ColumnPlan> plans;
        try {
            plans = planner.plan(columns);
        } catch (FileFault e) {
            throw unsupported != null ? unsupported : e;
        }
        EngineChecks engines = planner.options().archive() ? planner.engineChecks(columns) : null;
        recent.addFirst(new Planned(
                planner,
                plans,
                planner.repeatedIndexes(columns),
                planner.uncomparedLeaves(columns),
                unsupported,
                engines == null ? null : planner.readBackFault(columns, engines),
                engines));
        return recent.getFirst();
    }

    private static FileDescription.FileColumn describe(Field field, List<StoredColumn> leaves) {
        try {
            Shape shape = Shape.of(field);
            Column column = shape.depth() <= Column.MAX_DEPTH ? shape.column(leaves) : null;
            return new FileDescription.FileColumn(field.name(), column, shape.storedAs(leaves));
        } catch (FileFault e) {
            // The file can still be read, if this column is left uncompared.
            return new FileDescription.FileColumn(field.name(), null, "a group of no known layout");
        }
    }
}
