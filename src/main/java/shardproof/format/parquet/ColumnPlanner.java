package shardproof.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.ColumnMatch;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.TableBinding;
import shardproof.format.TableField;
import shardproof.format.parquet.StoredColumn.Meaning;
import shardproof.job.QueryEngine;
import shardproof.job.Unit;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/**
 * Pairs the job's columns with a file's. Its components are all that the plans depend on.
 *
 * @param inPath the columns that the file may leave to its path
 */
record ColumnPlanner(Schema schema, Writer writer, ReadOptions options, Set<String> inPath) {
    private static final NestedNode[] NO_CHILDREN = {};

    /** What in an archive file's schema would mislead a query engine. */
    @Nullable
    FileFault readBackFault(List<Column> columns, EngineChecks engines) throws FileFault {
        FileFault fault = engines instanceof TableReadBack table ? table.schemaFault() : absenceFault(columns);
        return fault != null ? fault : SchemaCheck.fault(schema, writer, compared(columns));
    }

    /** For an archive's files. */
    EngineChecks engineChecks(List<Column> columns) throws FileFault {
        TableBinding binding = options.table();
        if (binding != null) {
            return new TableReadBack(
                    binding, options.side().readersAmong(binding.format().engines()), schema, writer, columns);
        }
        return EngineChecks.ofFolder(
                options.side().readersAmong(QueryEngine.OF_FOLDERS), schema, writer, compared(columns));
    }

    /** In a table's file, that includes a column which the table lacks, since gaining it would change no file. */
    List<UncomparedLeaf> uncomparedLeaves(List<Column> columns) throws FileFault {
        if (!options.archive() || options.ignoresOthers()) {
            return List.of();
        }
        List<Field> compared = compared(columns);
        return schema.columns().stream()
                .filter(field -> compared.stream().noneMatch(field::isAt))
                .flatMap(field -> IntStream.range(field.firstLeaf(), field.endLeaf())
                        .mapToObj(leaf -> new UncomparedLeaf(leaf, field.isLeaf() && !field.isRepeated())))
                .toList();
    }

    /** Why the job may not compare one of these columns, though earlier releases read it. */
    @Nullable
    FileFault unsupportedFault(List<Column> columns) throws FileFault {
        for (Field field : compared(columns)) {
            String type = writer.uncomparable().get(field.name());
            if (type != null && options.look() != ReadOptions.Look.UNCOMPARED) {
                return UncomparableTypes.fault(field.name(), type);
            }
        }
        return writer.notes().limitFault();
    }

    List<ColumnPlan> plan(List<Column> columns) throws FileFault {
        int[] positions = positions(columns);
        List<ColumnPlan> plans = new ArrayList<>();
        List<String> differences = new ArrayList<>();
        for (int index = 0; index < positions.length; index++) {
            int position = positions[index];
            int stored = schema.columns().size();
            if (position == ColumnMatch.ABSENT) {
                plans.add(new ColumnPlan.Absent());
            } else if (position < stored) {
                plans.add(plan(schema.columns().get(position), columns.get(index), differences));
            } else {
                plans.add(counted(indexes(columns, false).get(position - stored), columns.get(index)));
            }
        }
        if (!differences.isEmpty()) {
            throw new FileFault(
                    Code.COLUMNS_DIFFER,
                    String.join("; ", differences) + " (a struct's type in `columns` lists exactly its fields)");
        }
        return plans;
    }

    private @Nullable TableMatch table() {
        return options.table() == null ? null : new TableMatch(options.table(), schema);
    }

    private int[] positions(List<Column> columns) throws FileFault {
        TableMatch table = table();
        if (table != null) {
            return table.positions(columns);
        }
        List<String> names = Stream.concat(
                        schema.columns().stream().map(Field::name),
                        indexes(columns, false).stream().map(PandasNote.RangeIndex::name))
                .toList();
        return ColumnMatch.positions(columns, names, options, inPath, "the file");
    }

    /** The indexes that are no columns of their own, unless the rows show otherwise. */
    List<RepeatedIndex> repeatedIndexes(List<Column> columns) {
        return indexes(columns, true).stream()
                .map(index -> new RepeatedIndex(index, flat(index.namesake(), new Column("", ColumnType.INT), false)))
                .toList();
    }

    /** What only pandas can read is lost with a source, and is not kept by an archive. */
    private List<PandasNote.RangeIndex> indexes(List<Column> columns, boolean repeated) {
        return writer.pandas().indexes().stream()
                .filter(index -> !index.numbering() || isListed(index, columns))
                .filter(index -> !options.archive() && mustRepeat(index, columns) == repeated)
                .toList();
    }

    private boolean mustRepeat(PandasNote.RangeIndex index, List<Column> columns) {
        return index.namesake() >= 0
                && !options.ignoresOthers()
                && !options.side().uncompared().contains(index.name())
                && !isListed(index, columns);
    }

    private boolean isListed(PandasNote.RangeIndex index, List<Column> columns) {
        return columns.stream()
                .anyMatch(column -> options.side().namesInFiles(column.name()).contains(index.name()));
    }

    private List<Field> compared(List<Column> columns) throws FileFault {
        return Arrays.stream(positions(columns))
                .filter(position -> position != ColumnMatch.ABSENT
                        && position < schema.columns().size())
                .mapToObj(schema.columns()::get)
                .toList();
    }

    /** Whether an engine would find values for a column that the file is taken to lack. */
    private @Nullable FileFault absenceFault(List<Column> columns) throws FileFault {
        int[] positions = positions(columns);
        for (int index = 0; index < positions.length; index++) {
            String name = columns.get(index).name();
            if (positions[index] != ColumnMatch.ABSENT || inPath.contains(name)) {
                continue;
            }
            for (String other : options.side().uncompared()) {
                if (options.side().namesInFiles(name).stream().anyMatch(other::equalsIgnoreCase)
                        && schema.columns().stream()
                                .anyMatch(field -> field.name().equals(other))) {
                    return FileFault.readBack(
                                    "the file lacks it, but query engines ignore case, and read the uncompared column "
                                            + FileFault.quote(other) + " in its place")
                            .inColumn(name);
                }
            }
        }
        for (PandasNote.RangeIndex index : writer.pandas().indexes()) {
            if (isListed(index, columns)) {
                return FileFault.readBack("only the footer's pandas key holds it, which no other engine reads")
                        .inColumn(index.name());
            }
        }
        return null;
    }

    private ColumnPlan counted(PandasNote.RangeIndex index, Column column) {
        return new ColumnPlan.Counted(index, conversion(index.asLeaf(), column, true, false));
    }

    private ColumnPlan plan(Field field, Column column, List<String> differences) throws FileFault {
        for (StoredColumn leaf : schema.leaves().subList(field.firstLeaf(), field.endLeaf())) {
            if (leaf.meaning() == Meaning.INVALID) {
                throw FileFault.damaged(
                        "column %s has an invalid type, %s", FileFault.quote(leaf.name()), leaf.storedAs());
            }
        }
        if (field.isLeaf() && !field.isRepeated()) {
            return flat(field.firstLeaf(), column, true);
        }
        Shape shape;
        try {
            shape = Shape.of(field);
        } catch (FileFault e) {
            throw e.inColumn(field.name());
        }
        Pairing pairing = new Pairing(field, differences);
        NestedNode root = pairing.node(shape, column, pairing.table == null ? null : pairing.table.fieldOf(column));
        return new ColumnPlan.Nested(field.name(), List.of(pairing.leaves), root, options.holdsLaterRows());
    }

    /** The side's settings apply only to a {@code whole} column, and not to a part of a nested one. */
    private ColumnPlan.Flat flat(int leaf, Column column, boolean whole) {
        // Earlier releases did not know the units in a second schema.
        return new ColumnPlan.Flat(
                leaf,
                conversion(writer.leaves().get(leaf), column, whole, false),
                options.archive() ? conversion(schema.leaves().get(leaf), column, whole, true) : null);
    }

    private Conversion conversion(StoredColumn leaf, Column column, boolean whole, boolean lenient) {
        // An export of MySQL's TIME may leave the day. Only an archive must be fit for query engines.
        StoredColumn stored =
                !options.archive() && leaf.meaning() == Meaning.TIME && column.type() == ColumnType.INTERVAL
                        ? leaf.meaning(
                                new StoredColumn.Annotation(Meaning.DURATION, leaf.parameter()), "(as a duration)")
                        : leaf;
        Times own = Times.of(stored, writer, options.meanings(), lenient);
        Times times =
                options.table() == null ? own : own.inTable(options.table().format());
        Unit unit = whole && !lenient ? options.side().units().get(column.name()) : null;
        String nullText = whole ? options.side().nulls().get(column.name()) : null;
        return new Conversion(
                stored,
                column,
                times,
                UnitConversion.of(unit, stored, column.type(), times),
                nullText == null ? null : nullText.getBytes(UTF_8),
                lenient);
    }

    /** Walks one nested column's shape and its type together. */
    private final class Pairing {
        private final Field top;
        private final List<String> differences;
        private final ColumnPlan.Flat[] leaves;
        private final @Nullable TableMatch table = table();

        Pairing(Field top, List<String> differences) {
            this.top = top;
            this.differences = differences;
            leaves = new ColumnPlan.Flat[top.endLeaf() - top.firstLeaf()];
            // A leaf that keeps this is below a mismatch, and none of its values is read.
            Arrays.setAll(leaves, i -> flat(top.firstLeaf() + i, new Column("", ColumnType.BYTES), false));
        }

        /** In a table, {@code bound} is the table's field for the column. */
        NestedNode node(Shape shape, Column column, @Nullable TableField bound) throws FileFault {
            List<TableField> parts = bound != null && bound.type() == column.type() ? bound.children() : List.of();
            int firstLeaf = shape.field().firstLeaf() - top.firstLeaf();
            List<Shape> unlisted = new ArrayList<>(shape.parts());
            NestedNode[] children = children(shape, column, parts, unlisted);
            NestedNode.Kind kind = children.length == 0 ? NestedNode.Kind.MISMATCH : NestedNode.Kind.REPEATED;
            if (shape.kind() == Shape.Kind.VALUE) {
                kind = NestedNode.Kind.VALUE;
                leaves[firstLeaf] = flat(shape.field().firstLeaf(), column, false);
            } else if (shape.kind() == Shape.Kind.STRUCT && children.length > 0) {
                kind = NestedNode.Kind.STRUCT;
            }
            return new NestedNode(
                    kind,
                    column,
                    kind == NestedNode.Kind.MISMATCH ? "a " + shape.kind() : "",
                    shape.defined(),
                    shape.repeated().definition(),
                    shape.repeated().repetition(),
                    firstLeaf,
                    shape.field().endLeaf() - top.firstLeaf(),
                    children,
                    unlisted(kind == NestedNode.Kind.STRUCT ? unlisted : List.of(), !parts.isEmpty()),
                    new byte[0]);
        }

        /** No type fits such a field, so it is paired with one that only lets its NULLs be read. */
        private NestedNode[] unlisted(List<Shape> fields, boolean dropped) throws FileFault {
            NestedNode[] nodes = new NestedNode[fields.size()];
            for (int index = 0; index < nodes.length; index++) {
                Shape part = fields.get(index);
                NestedNode node = node(part, new Column(part.field().name(), ColumnType.BYTES), null);
                nodes[index] = dropped ? node.dropped() : node;
            }
            return nodes;
        }

        /** None if the type does not fit. It takes the fields that it pairs out of {@code unlisted}. */
        private NestedNode[] children(Shape shape, Column column, List<TableField> bound, List<Shape> unlisted)
                throws FileFault {
            if (shape.kind() == Shape.Kind.STRUCT) {
                if (column.type() != ColumnType.STRUCT) {
                    return NO_CHILDREN;
                }
                if (table != null && !bound.isEmpty()) {
                    return tableFields(shape, column, table, bound, unlisted);
                }
                unlisted.removeIf(part ->
                        Column.names(column.children()).contains(part.field().name()));
                return fields(shape, column);
            }
            if (shape.kind() == Shape.Kind.VALUE) {
                return NO_CHILDREN;
            }
            Shape element = shape.parts().getFirst();
            if (column.type() == ColumnType.LIST) {
                return new NestedNode[] {part(element, column.children().getFirst(), bound)};
            }
            if (column.type() != ColumnType.MAP) {
                return NO_CHILDREN;
            }
            if (shape.kind() == Shape.Kind.MAP) {
                return new NestedNode[] {
                    part(element.parts().getFirst(), column.children().getFirst(), bound),
                    part(element.parts().getLast(), column.children().getLast(), bound)
                };
            }
            // Polars, which has no maps, writes one as a list of structs with a key and a value.
            return Set.copyOf(names(element)).equals(Set.copyOf(Column.names(column.children())))
                            && element.kind() == Shape.Kind.STRUCT
                    ? fields(element, column)
                    : NO_CHILDREN;
        }

        private NestedNode part(Shape shape, Column column, List<TableField> bound) throws FileFault {
            return node(shape, column, bound.isEmpty() ? null : TableField.named(bound, column.name()));
        }

        private NestedNode[] tableFields(
                Shape struct, Column column, TableMatch match, List<TableField> bound, List<Shape> unlisted)
                throws FileFault {
            List<NestedNode> nodes = new ArrayList<>();
            for (Column child : column.children()) {
                TableField field = TableField.named(bound, child.name());
                int position = match.position(field, struct.field().children());
                if (position == ColumnMatch.ABSENT) {
                    nodes.add(NestedNode.absent(child, field.absentValue()));
                } else {
                    Shape part = struct.parts().get(position);
                    unlisted.removeIf(other -> other.field().isAt(part.field()));
                    nodes.add(node(part, child, field));
                }
            }
            return nodes.toArray(NestedNode[]::new);
        }

        private NestedNode[] fields(Shape struct, Column column) throws FileFault {
            List<String> stored = names(struct);
            List<String> listed = Column.names(column.children());
            String place = "the struct " + FileFault.quote(struct.field().name())
                    + (struct.field().equals(top) ? "" : " in the column " + FileFault.quote(top.name()));
            // Later rows may have more fields, but none that an engine would take for a listed one.
            List<String> unlisted = stored.stream()
                    .filter(name -> !listed.contains(name))
                    .filter(name -> !options.holdsLaterRows() || listed.stream().anyMatch(name::equalsIgnoreCase))
                    .toList();
            List<String> lacking =
                    listed.stream().filter(name -> !stored.contains(name)).toList();
            if (!unlisted.isEmpty()) {
                differences.add(place + " has " + ColumnMatch.quote(unlisted) + ", which its type does not list");
            }
            if (!lacking.isEmpty()) {
                differences.add(place + " lacks " + ColumnMatch.quote(lacking));
                return NO_CHILDREN;
            }
            List<NestedNode> nodes = new ArrayList<>();
            for (Column child : column.children()) {
                nodes.add(node(struct.parts().get(stored.indexOf(child.name())), child, null));
            }
            return nodes.toArray(NestedNode[]::new);
        }

        private static List<String> names(Shape struct) {
            return struct.parts().stream().map(part -> part.field().name()).toList();
        }
    }
}
