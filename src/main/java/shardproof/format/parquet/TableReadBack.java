package shardproof.format.parquet;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.BitSet;
import java.util.List;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.ColumnMatch;
import shardproof.format.FileFault;
import shardproof.format.Misreading;
import shardproof.format.TableBinding;
import shardproof.format.TableField;
import shardproof.job.QueryEngine;
import shardproof.job.TableSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** Holds the data files of one schema to what the table's engines read. One thread uses it. */
final class TableReadBack extends EngineChecks {
    private final TableSettings.Format format;

    private final Writer writer;
    private final TableMatch match;
    private final BitSet paired = new BitSet();

    private final ListMultimap<Integer, NullTrap> nullTrapsByLeaf = ArrayListMultimap.create();
    private @Nullable FileFault schemaFault;

    /** The definition levels that stand for a NULL which some engine misreads. */
    private record NullTrap(String column, int from, int before, Misreading misreading) {}

    TableReadBack(TableBinding binding, List<QueryEngine> readers, Schema schema, Writer writer, List<Column> columns)
            throws FileFault {
        super(readers, schema);
        format = binding.format();
        this.writer = writer;
        match = new TableMatch(binding, schema);
        for (Column column : columns) {
            find(column.name(), match.fieldOf(column), schema.columns(), false);
        }
        match.unmapped()
                .ifPresent(path ->
                        note(Misreading.UNMAPPED_FIELD.fault(readers, "", FileFault.quote(String.join(".", path)))));
        for (int leaf = paired.nextClearBit(0); leaf < schema.leaves().size(); leaf = paired.nextClearBit(leaf + 1)) {
            watch(leaf, ValueTrap.ofFilters(format, schema.leaves().get(leaf), writer));
        }
    }

    /** The first field that an engine would not read as the table's. */
    @Nullable
    FileFault schemaFault() {
        return schemaFault;
    }

    @Override
    @Nullable
    FileFault pageFault(String column, CompressionCodec codec, Encoding encoding) {
        FileFault fault = formFault(StoredForms.readersOf(format, codec), column, codec.name());
        return fault != null ? fault : formFault(StoredForms.readersOf(format, encoding), column, encoding.name());
    }

    @Override
    @Nullable
    FileFault levelFault(int leaf, Levels definitions, int entries) {
        for (NullTrap trap : nullTrapsByLeaf.get(leaf)) {
            if (definitions.countReaching(0, entries, trap.from) > definitions.countReaching(0, entries, trap.before)) {
                return trap.misreading.fault(readers, trap.column, "");
            }
        }
        return null;
    }

    /** With {@code byName}, pyiceberg has the field cast as it is stored, and so does not look for its id. */
    private void find(String column, TableField field, List<Field> stored, boolean byName) throws FileFault {
        int position = match.position(field, stored);
        TableField.Declared declared = requireNonNullElse(field.declared(), TableField.Declared.NOTHING);
        if (declared.unknown() != null) {
            note(Misreading.UNKNOWN_METADATA.fault(readers, column, FileFault.quote(declared.unknown())));
        }
        if (byName
                && (position != Lists.transform(stored, Field::name).indexOf(field.name())
                        || (position == ColumnMatch.ABSENT && field.absent() != null))) {
            note(Misreading.CHANGED_STRUCT_IN_LISTS.fault(readers, column, ""));
        }
        if (position != ColumnMatch.ABSENT) {
            Field found = stored.get(position);
            if (match.differsInCase(field, found)) {
                note(Misreading.OTHER_CASE.fault(readers, column, FileFault.quote(found.name())));
            }
            pair(column, field, Shape.of(found), byName);
        } else if (declared.existsDefault()) {
            Misreading other = format == TableSettings.Format.DELTA
                    ? Misreading.EXISTS_DEFAULT
                    : field.type() == ColumnType.STRUCT ? Misreading.DEFAULT_IN_NULL_STRUCT : Misreading.ABSENT_VALUE;
            note(other.fault(readers, column, FileFault.quote(field.name())));
        }
    }

    private void pair(String column, TableField field, Shape shape, boolean byName) throws FileFault {
        List<QueryEngine> shown = List.of();
        String layout = "";
        if ((shape.kind() == Shape.Kind.LIST || shape.kind() == Shape.Kind.MAP)
                && shape.members().getLast().kind() == Shape.Kind.STRUCT
                && shape.field().element().repetition_type == FieldRepetitionType.OPTIONAL) {
            nullTrapsByLeaf.put(
                    shape.field().firstLeaf(),
                    new NullTrap(column, shape.defined() - 1, shape.defined(), Misreading.NULL_LIST_OF_STRUCTS));
        }
        if (shape.kind() == Shape.Kind.STRUCT && field.type() == ColumnType.STRUCT) {
            match.requireAnyField(field, shape.field().children());
            List<Field> stored = shape.field().children();
            boolean same = stored.size() == field.children().size();
            for (TableField child : field.children()) {
                find(column, child, stored, byName);
                boolean absent = match.position(child, stored) == ColumnMatch.ABSENT;
                same &= !absent;
                if (absent && child.absent() != null && shape.field().repetition() == 0) {
                    nullTrapsByLeaf.put(
                            shape.field().firstLeaf(),
                            new NullTrap(column, 0, shape.defined(), Misreading.DEFAULT_IN_NULL_STRUCT));
                }
            }
            if (!same && shape.field().repetition() > 0) {
                note(Misreading.CHANGED_STRUCT_IN_LIST.fault(readers, column, ""));
            }
            return;
        } else if (shape.kind() == Shape.Kind.MAP && field.type() == ColumnType.MAP) {
            pair(column, field.children().getFirst(), shape.members().getFirst(), byName || isCast(shape));
            pair(column, field.children().getLast(), shape.members().getLast(), byName || isCast(shape));
            return;
        } else if (shape.kind() == Shape.Kind.LIST && field.type() == ColumnType.LIST) {
            pair(column, field.children().getFirst(), shape.members().getFirst(), byName || isCast(shape));
            shown = StoredForms.readersOf(format, shape);
            layout = " in a legacy layout";
        } else if (shape.kind() == Shape.Kind.VALUE) {
            shown = pairLeaf(field, shape.field());
        }
        note(formFault(shown, column, shape.storedAs(schema.leaves()) + layout));
    }

    /** pyiceberg builds a list or map anew only if its values are structs. */
    private static boolean isCast(Shape repeated) {
        return repeated.members().getLast().kind() != Shape.Kind.STRUCT;
    }

    private List<QueryEngine> pairLeaf(TableField field, Field stored) throws FileFault {
        StoredColumn leaf = schema.leaves().get(stored.firstLeaf());
        if (leaf.meaning() == StoredColumn.Meaning.DATE && field.type() == ColumnType.TIMESTAMP) {
            throw new FileFault(
                            Code.TABLE_UNSUPPORTED,
                            "a date was promoted to a timestamp; have an engine rewrite the file")
                    .inColumn(field.name());
        }
        paired.set(stored.firstLeaf());
        watch(stored.firstLeaf(), ValueTrap.inTable(format, field.type(), leaf, writer));
        boolean onlyNulls = leaf.meaning() == StoredColumn.Meaning.OTHER
                && stored.element().isSetLogicalType()
                && stored.element().logicalType.isSetUNKNOWN();
        return StoredForms.readersOf(format, leaf, onlyNulls, field);
    }

    private @Nullable FileFault formFault(List<QueryEngine> shown, String column, String form) {
        return shown.containsAll(readers)
                ? null
                : Misreading.STORED_FORM.fault(
                        readers.stream()
                                .filter(engine -> !shown.contains(engine))
                                .toList(),
                        column,
                        form);
    }

    private void note(@Nullable FileFault fault) {
        schemaFault = schemaFault != null ? schemaFault : fault;
    }
}
