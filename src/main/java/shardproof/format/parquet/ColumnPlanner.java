package shardproof.format.parquet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.parquet.StoredColumn.Meaning;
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
    FileFault readBackFault(List<Column> columns) throws FileFault {
        List<Field> compared = Arrays.stream(positions(columns))
                .filter(position -> position != ColumnMatch.ABSENT)
                .mapToObj(schema.columns()::get)
                .toList();
        return SchemaCheck.fault(schema, writer, compared);
    }

    List<ColumnPlan> plan(List<Column> columns) throws FileFault {
        int[] positions = positions(columns);
        List<ColumnPlan> plans = new ArrayList<>();
        List<String> differences = new ArrayList<>();
        for (int index = 0; index < positions.length; index++) {
            plans.add(
                    positions[index] == ColumnMatch.ABSENT
                            ? new ColumnPlan.Absent()
                            : plan(schema.columns().get(positions[index]), columns.get(index), differences));
        }
        if (!differences.isEmpty()) {
            throw new FileFault(
                    Code.COLUMNS_DIFFER,
                    String.join("; ", differences) + " (a struct's type in `columns` lists exactly its fields)");
        }
        return plans;
    }

    private int[] positions(List<Column> columns) throws FileFault {
        return ColumnMatch.positions(
                columns, schema.columns().stream().map(Field::name).toList(), options, inPath);
    }

    private ColumnPlan plan(Field field, Column column, List<String> differences) throws FileFault {
        for (StoredColumn leaf : schema.leaves().subList(field.firstLeaf(), field.endLeaf())) {
            if (leaf.meaning() == Meaning.INVALID) {
                throw FileFault.damaged(
                        "column %s has an invalid type, %s", FileFault.quote(leaf.name()), leaf.storedAs());
            }
        }
        if (field.isLeaf() && !field.isRepeated()) {
            return flat(field.firstLeaf(), column);
        }
        Shape shape;
        try {
            shape = Shape.of(field);
        } catch (FileFault e) {
            throw e.inColumn(field.name());
        }
        Pairing pairing = new Pairing(field, differences);
        NestedNode root = pairing.node(shape, column);
        return new ColumnPlan.Nested(field.name(), List.of(pairing.leaves), root, options.holdsLaterRows());
    }

    private ColumnPlan.Flat flat(int leaf, Column column) {
        return new ColumnPlan.Flat(
                leaf, conversion(leaf, column, false), options.archive() ? conversion(leaf, column, true) : null);
    }

    private Conversion conversion(int leaf, Column column, boolean lenient) {
        // Earlier releases did not know the units in Arrow's schema.
        StoredColumn stored = (lenient ? schema.leaves() : writer.leaves()).get(leaf);
        return new Conversion(stored, column, Times.of(stored, writer, options.formerMeanings(), lenient), lenient);
    }

    /** Walks one nested column's shape and its type together. */
    private final class Pairing {
        private final Field top;
        private final List<String> differences;
        private final ColumnPlan.Flat[] leaves;

        Pairing(Field top, List<String> differences) {
            this.top = top;
            this.differences = differences;
            leaves = new ColumnPlan.Flat[top.endLeaf() - top.firstLeaf()];
            // A leaf that keeps this is below a mismatch, and none of its values is read.
            Arrays.setAll(leaves, i -> flat(top.firstLeaf() + i, new Column("", ColumnType.BYTES)));
        }

        NestedNode node(Shape shape, Column column) {
            int firstLeaf = shape.field().firstLeaf() - top.firstLeaf();
            NestedNode[] children = children(shape, column);
            NestedNode.Kind kind = children.length == 0 ? NestedNode.Kind.MISMATCH : NestedNode.Kind.REPEATED;
            if (shape.kind() == Shape.Kind.VALUE) {
                kind = NestedNode.Kind.VALUE;
                leaves[firstLeaf] = flat(shape.field().firstLeaf(), column);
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
                    unlisted(kind == NestedNode.Kind.STRUCT ? shape.parts() : List.of(), column));
        }

        /** No type fits such a field, so it is paired with one that only lets its NULLs be read. */
        private NestedNode[] unlisted(List<Shape> fields, Column struct) {
            List<String> listed = Column.names(struct.children());
            return fields.stream()
                    .filter(part -> !listed.contains(part.field().name()))
                    .map(part -> node(part, new Column(part.field().name(), ColumnType.BYTES)))
                    .toArray(NestedNode[]::new);
        }

        /** None if the type does not fit. */
        private NestedNode[] children(Shape shape, Column column) {
            if (shape.kind() == Shape.Kind.STRUCT) {
                return column.type() == ColumnType.STRUCT ? fields(shape, column) : NO_CHILDREN;
            }
            if (shape.kind() == Shape.Kind.VALUE) {
                return NO_CHILDREN;
            }
            Shape element = shape.parts().getFirst();
            if (column.type() == ColumnType.LIST) {
                return new NestedNode[] {node(element, column.children().getFirst())};
            }
            if (column.type() != ColumnType.MAP) {
                return NO_CHILDREN;
            }
            if (shape.kind() == Shape.Kind.MAP) {
                return new NestedNode[] {
                    node(element.parts().getFirst(), column.children().getFirst()),
                    node(element.parts().getLast(), column.children().getLast())
                };
            }
            // Polars, which has no maps, writes one as a list of structs with a key and a value.
            return Set.copyOf(names(element)).equals(Set.copyOf(Column.names(column.children())))
                            && element.kind() == Shape.Kind.STRUCT
                    ? fields(element, column)
                    : NO_CHILDREN;
        }

        private NestedNode[] fields(Shape struct, Column column) {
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
            return column.children().stream()
                    .map(child -> node(struct.parts().get(stored.indexOf(child.name())), child))
                    .toArray(NestedNode[]::new);
        }

        private static List<String> names(Shape struct) {
            return struct.parts().stream().map(part -> part.field().name()).toList();
        }
    }
}
