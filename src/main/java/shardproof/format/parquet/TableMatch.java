package shardproof.format.parquet;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.ColumnMatch;
import shardproof.format.FileFault;
import shardproof.format.TableBinding;
import shardproof.format.TableBinding.Match;
import shardproof.format.TableField;
import shardproof.row.Column;

/** Finds a table's fields in one of its data files, at every depth. It refuses whatever engines would match differently. */
final class TableMatch {

    private final TableBinding binding;
    private final Schema schema;
    private final boolean byId;

    TableMatch(TableBinding binding, Schema schema) {
        this.binding = binding;
        this.schema = schema;
        byId = binding.match() == Match.IDS || (binding.match() == Match.IDS_OR_NAMES && anyHasId(schema.columns()));
    }

    TableField fieldOf(Column column) {
        return TableField.named(binding.fields(), column.name());
    }

    /** As {@link ColumnMatch#positions}. */
    int[] positions(List<Column> columns) throws FileFault {
        int[] positions = new int[columns.size()];
        for (int index = 0; index < positions.length; index++) {
            positions[index] = position(fieldOf(columns.get(index)), schema.columns());
        }
        return positions;
    }

    /** The field's place among those of a file or of a struct, or {@link ColumnMatch#ABSENT}. */
    int position(TableField field, List<Field> stored) throws FileFault {
        int found = ColumnMatch.ABSENT;
        for (int index = 0; index < stored.size(); index++) {
            if (matches(field, stored.get(index))) {
                if (found != ColumnMatch.ABSENT) {
                    throw unsupported("the file has two fields for it").inColumn(field.name());
                }
                found = index;
            }
        }
        if (found == ColumnMatch.ABSENT && byId && field.id() != TableField.NO_ID && mayBeUnnumbered(field, stored)) {
            throw unsupported("the table finds it by its id, and the file lacks ids; have an engine rewrite the file")
                    .inColumn(field.name());
        }
        return found;
    }

    /** The path of the first value that a file without ids holds, and that the table's name mapping lacks. */
    Optional<List<String>> unmapped() {
        if (byId || binding.match() != Match.IDS_OR_NAMES) {
            return Optional.empty();
        }
        Set<List<String>> mapped = Set.copyOf(binding.mappedNames());
        return schema.columns().stream()
                .flatMap(field -> unmapped(List.of(field.name()), Shape.ifKnown(field), mapped))
                .findFirst();
    }

    private static Stream<List<String>> unmapped(List<String> path, @Nullable Shape shape, Set<List<String>> mapped) {
        if (mapped.contains(path)) {
            return Stream.empty();
        }
        if (shape == null || shape.kind() == Shape.Kind.VALUE) {
            return Stream.of(path);
        }
        return IntStream.range(0, shape.members().size()).boxed().flatMap(index -> {
            Shape member = shape.members().get(index);
            String name = switch (shape.kind()) {
                case LIST -> "element";
                case MAP -> index == 0 ? "key" : "value";
                default -> member.field().name();
            };
            return unmapped(Stream.concat(path.stream(), Stream.of(name)).toList(), member, mapped);
        });
    }

    /** Whether a stored field matches only because case is ignored. */
    boolean differsInCase(TableField field, Field stored) {
        return !byId && !field.storedNames().contains(stored.name());
    }

    /** Some engines read a struct as NULL if the file has none of its fields, and others as a struct of NULLs. */
    void requireAnyField(TableField struct, List<Field> stored) throws FileFault {
        for (TableField field : struct.children()) {
            if (position(field, stored) != ColumnMatch.ABSENT) {
                return;
            }
        }
        throw unsupported("the file has none of the struct's present fields; have an engine rewrite the file")
                .inColumn(struct.name());
    }

    private boolean matches(TableField field, Field stored) {
        if (byId && field.id() != TableField.VARIANT_METADATA.id()) {
            return stored.element().isSetField_id() && stored.element().field_id == field.id() && field.id() >= 0;
        }
        return binding.match() == Match.NAMES
                ? field.storedNames().stream().anyMatch(stored.name()::equalsIgnoreCase)
                : field.storedNames().contains(stored.name());
    }

    /** Engines take a field without an id for NULL, or match it by its name or its place. */
    private static boolean mayBeUnnumbered(TableField field, List<Field> stored) {
        List<String> unnumbered = stored.stream()
                .filter(other -> !other.element().isSetField_id())
                .map(Field::name)
                .toList();
        return unnumbered.size() == stored.size() || unnumbered.stream().anyMatch(field.storedNames()::contains);
    }

    private static boolean anyHasId(List<Field> fields) {
        return fields.stream().anyMatch(field -> field.element().isSetField_id() || anyHasId(field.children()));
    }

    private static FileFault unsupported(String cause) {
        return new FileFault(Code.TABLE_UNSUPPORTED, cause);
    }
}
