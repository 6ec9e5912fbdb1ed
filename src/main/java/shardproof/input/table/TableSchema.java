package shardproof.input.table;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.TableField;
import shardproof.input.InputException;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/**
 * Pairs a job's columns with a table's current ones.
 *
 * @param <F> the format's own description of a field
 */
public abstract class TableSchema<F> {
    private final String path;

    /** Takes the file that holds the schema. */
    protected TableSchema(String path) {
        this.path = path;
    }

    protected abstract String name(F field);

    /** A struct's fields, a list's element, or a map's key and value. */
    protected abstract List<F> children(F field);

    /** The field under the job's name and without its children, or null if its type cannot be read. */
    protected abstract @Nullable TableField describe(F field, String jobName);

    /** For a field that cannot be read, one that is NULL in the same rows. It is needed only if engines skip files by that. */
    protected @Nullable TableField standIn(F field) {
        return null;
    }

    /** The table's field for each of the job's columns, in their order. */
    public final List<TableField> bind(TableProjection projection, List<F> fields) throws InputException {
        SideSettings side = projection.side();
        List<String> unlisted = new ArrayList<>(fields.stream().map(this::name).toList());
        List<TableField> bound = new ArrayList<>();
        for (Column column : projection.columns().isEmpty() ? readable(fields) : projection.columns()) {
            List<String> names = side.namesInFiles(column.name());
            unlisted.removeAll(names);
            F field = find(fields, names);
            if (field == null) {
                requireNoOtherCase(fields, names);
            }
            if (field == null
                    && column.defaultValue() == null
                    && !projection.optional().contains(column.name())) {
                throw differs("the table lacks the column " + quote(names)
                        + " (if it was renamed, give its name in the archive's `names`)");
            }
            bound.add(field == null ? lacking(column) : bind(projection, column, field, name(field)));
        }
        unlisted.removeAll(side.uncompared());
        requireListed(projection, unlisted, "the table");
        return bound;
    }

    /** All that {@link #bind} leaves out and that can be read, under the table's own names and without its declarations. */
    public final List<TableField> uncompared(TableProjection projection, List<F> fields) {
        return projection.columns().isEmpty() ? List.of() : beside(projection.columns(), projection.side(), fields);
    }

    private List<TableField> beside(List<Column> compared, SideSettings side, List<F> fields) {
        List<TableField> others = new ArrayList<>();
        for (F field : fields) {
            Optional<Column> listed = compared.stream()
                    .filter(column -> side.namesInFiles(column.name()).contains(name(field)))
                    .findFirst();
            TableField own = describe(field, name(field));
            if (own == null) {
                Optional.ofNullable(standIn(field)).ifPresent(others::add);
                continue;
            }
            if (listed.isPresent() && own.type() != ColumnType.STRUCT) {
                continue;
            }
            List<F> parts = own.type().isNested() ? children(field) : List.of();
            List<TableField> children =
                    beside(listed.map(Column::children).orElse(List.of()), SideSettings.NONE, parts);
            if (listed.isPresent() && children.stream().anyMatch(TableField::holdsDefault)) {
                // Only the fields that a file has can show where their struct is NULL.
                children = beside(List.of(), SideSettings.NONE, parts);
            }
            if ((own.type() == ColumnType.STRUCT || children.size() == parts.size())
                    && !(own.type().isNested() && children.isEmpty())) {
                others.add(own.with(own.absent(), children).declaring(TableField.Declared.NOTHING));
            }
        }
        return others;
    }

    /** Those of some fields whose types can be read at every depth. */
    private List<Column> readable(List<F> fields) {
        List<Column> columns = new ArrayList<>();
        for (F field : fields) {
            TableField own = describe(field, name(field));
            List<F> parts = own != null && own.type().isNested() ? children(field) : List.of();
            List<Column> children = readable(parts);
            if (own != null && children.size() == parts.size()) {
                columns.add(new Column(own.name(), own.type(), children));
            }
        }
        return columns;
    }

    private TableField bind(TableProjection projection, Column column, F field, String dotted) throws InputException {
        TableField bound = describe(field, column.name());
        if (bound == null) {
            throw TableFaults.unsupported(
                    path, "the type of " + FileFault.quote(name(field)) + " cannot be compared; leave it `uncompared`");
        }
        if (!bound.type().isNested()) {
            return bound;
        }
        if (bound.type() != column.type()) {
            throw differs(FileFault.quote(name(field)) + " is a " + bound.type().text() + " in the table, and a "
                    + column.type().text() + " in the job");
        }
        List<F> parts = children(field);
        List<TableField> children = new ArrayList<>();
        for (Column child : column.children()) {
            F part =
                    bound.type() == ColumnType.STRUCT ? find(parts, List.of(child.name())) : parts.get(children.size());
            if (part == null) {
                throw differs("the struct " + FileFault.quote(name(field)) + " lacks " + FileFault.quote(child.name())
                        + " (a renamed field must get that name back)");
            }
            TableField own = bind(projection, child, part, dotted + "." + name(part));
            // The reader itself refuses a NULL key.
            boolean isKey = bound.type() == ColumnType.MAP && children.isEmpty();
            children.add(
                    isKey && TableField.Declared.REQUIRED.equals(own.declared())
                            ? own.declaring(TableField.Declared.NOTHING)
                            : own);
        }
        if (bound.type() == ColumnType.STRUCT) {
            List<String> unlisted =
                    new ArrayList<>(parts.stream().map(this::name).toList());
            unlisted.removeAll(Column.names(column.children()));
            unlisted.replaceAll(name -> dotted + "." + name);
            unlisted.removeAll(projection.side().uncompared());
            requireListed(projection, unlisted, "the struct " + FileFault.quote(name(field)));
        }
        return bound.with(bound.absent(), children);
    }

    private @Nullable F find(List<F> fields, List<String> names) throws InputException {
        List<F> found =
                fields.stream().filter(field -> names.contains(name(field))).toList();
        if (found.size() > 1) {
            throw differs("the table has more than one of the columns " + quote(names));
        }
        return found.isEmpty() ? null : found.getFirst();
    }

    /** Engines ignore case, so they would read such a column where the job takes a default or NULL. */
    private void requireNoOtherCase(List<F> fields, List<String> absent) throws InputException {
        for (F field : fields) {
            if (absent.stream().anyMatch(name(field)::equalsIgnoreCase)) {
                throw differs("the table spells the column " + quote(absent) + " as " + FileFault.quote(name(field))
                        + " (give that name in the archive's `names`)");
            }
        }
    }

    private void requireListed(TableProjection projection, List<String> unlisted, String owner) throws InputException {
        if (!unlisted.isEmpty() && projection.listsAll()) {
            throw differs(owner + " has " + quote(unlisted)
                    + ", which the job does not list (add to `columns`, or to the archive's `uncompared`)");
        }
    }

    private static TableField lacking(Column column) {
        byte[] value = column.encodedDefault();
        return new TableField(
                column.name(),
                TableField.NO_ID,
                List.of(),
                column.type(),
                0,
                0,
                value == null ? null : HexFormat.of().formatHex(value),
                column.children().stream().map(TableSchema::lacking).toList());
    }

    private static String quote(List<String> names) {
        return names.stream().map(FileFault::quote).collect(joining(", "));
    }

    private InputException differs(String cause) {
        return InputException.at(Code.COLUMNS_DIFFER, path, cause);
    }
}
