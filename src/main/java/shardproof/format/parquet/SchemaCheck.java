package shardproof.format.parquet;

import com.google.common.base.Ascii;
import java.util.List;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.parquet.StoredColumn.Annotation;
import shardproof.format.parquet.StoredColumn.Meaning;

/**
 * A footer states a column's type up to three times: as a logical type, in deprecated fields and in Arrow's schema.
 * Each engine believes another, so in an archive file all must agree.
 */
final class SchemaCheck {
    private static final String MISREAD = ", so query engines fail on it or read other values";

    private final Schema schema;
    private final Writer writer;

    private SchemaCheck(Schema schema, Writer writer) {
        this.schema = schema;
        this.writer = writer;
    }

    /** The first read-back fault of the schema, if it has one. */
    static @Nullable FileFault fault(Schema schema, Writer writer, List<Field> compared) {
        try {
            new SchemaCheck(schema, writer).check(compared);
            return null;
        } catch (FileFault e) {
            return ReadContext.readBack(String.valueOf(e.getMessage()));
        }
    }

    private void check(List<Field> compared) throws FileFault {
        if (writer.hasTwoCalendars()) {
            throw FileFault.damaged("the footer repeats a key that names its calendar, with another value");
        }
        List<Field> uncompared = schema.columns().stream()
                .filter(column -> compared.stream().noneMatch(column::isAt))
                .toList();
        for (Field column : compared) {
            checkAnnotations(column);
            for (Field other : uncompared) {
                if (other.firstLeaf() < column.firstLeaf() && Ascii.equalsIgnoreCase(other.name(), column.name())) {
                    throw FileFault.damaged(
                                    "DuckDB ignores case, and reads the uncompared column %s in its place",
                                    FileFault.quote(other.name()))
                            .inColumn(column.name());
                }
            }
        }
        // pyarrow takes the first of Arrow's schemas, and only as hints. Polars takes the last, in place of the file's.
        List<String> arrow = writer.arrowSchemas();
        if (arrow.size() > 1) {
            checkHints(ArrowField.parse(arrow.getFirst()), compared);
        }
        if (!arrow.isEmpty()) {
            List<ArrowField> fields = ArrowField.parse(arrow.getLast());
            checkHints(fields, compared);
            for (Field column : compared) {
                List<ArrowField> named = fields.stream()
                        .filter(field -> field.name().equals(column.name()))
                        .toList();
                if (named.size() != 1 || !agrees(named.getFirst(), column, true)) {
                    throw contradicts(column);
                }
            }
        }
    }

    private void checkAnnotations(Field field) throws FileFault {
        SchemaElement element = field.element();
        if (field.isLeaf() ? !isSound(element, schema.leaves().get(field.firstLeaf())) : !isSoundGroup(field)) {
            throw FileFault.damaged("its annotations contradict each other or its stored type%s", MISREAD)
                    .inColumn(field.name());
        }
        for (Field child : field.children()) {
            checkAnnotations(child);
        }
    }

    private static boolean isSoundGroup(Field group) {
        SchemaElement element = group.element();
        if (element.isSetLogicalType()
                && StoredColumn.logical(element.logicalType).meaning() != Meaning.OTHER) {
            return false;
        }
        if (group.isMap()) {
            ConvertedType old = element.converted_type;
            return !group.isList()
                    && (!element.isSetConverted_type()
                            || old == ConvertedType.MAP
                            || old == ConvertedType.MAP_KEY_VALUE)
                    && hasKey(group);
        }
        return !element.isSetConverted_type() || (element.converted_type == ConvertedType.LIST && group.isList());
    }

    /** A map needs no values, but then its one field is a key, which is never NULL. */
    private static boolean hasKey(Field map) {
        List<Field> entry = map.isRepeated() || map.children().isEmpty()
                ? map.children()
                : map.children().getFirst().children();
        return entry.size() != 1 || entry.getFirst().element().repetition_type != FieldRepetitionType.OPTIONAL;
    }

    private static boolean isSound(SchemaElement element, StoredColumn leaf) {
        Annotation read = leaf.annotation();
        Meaning meaning = read.meaning();
        if (meaning == Meaning.DECIMAL
                && (read.precision() < Math.max(1, read.parameter())
                        || (leaf.width() > 0 && read.precision() > StoredColumn.digitsIn(leaf.width())))) {
            return false;
        }
        if (element.isSetScale() && !element.isSetPrecision()) {
            return false;
        }
        if (!element.isSetLogicalType() || meaning == Meaning.OTHER) {
            return true;
        }
        if (!element.isSetConverted_type()) {
            // DuckDB knows these only by the deprecated annotation, which the format tells writers to add.
            return meaning != Meaning.DECIMAL && meaning != Meaning.UNSIGNED && meaning != Meaning.DATE;
        }
        Annotation old = StoredColumn.converted(element);
        return (old.meaning() == meaning || (old.meaning() == Meaning.TEXT && meaning == Meaning.JSON))
                && old.parameter() == read.parameter()
                && old.precision() == read.precision();
    }

    /** pyarrow pairs the fields by their places, if there are as many, and gives a bare integer its field's unit. */
    private void checkHints(List<ArrowField> fields, List<Field> compared) throws FileFault {
        for (int i = 0; fields.size() == schema.columns().size() && i < fields.size(); i++) {
            Field column = schema.columns().get(i);
            if (compared.stream().anyMatch(column::isAt) && !hasSameUnits(fields.get(i), column)) {
                throw contradicts(column);
            }
        }
    }

    private boolean hasSameUnits(ArrowField field, Field column) {
        List<ArrowField> leaves = field.leaves().toList();
        for (int i = 0; i < Math.min(leaves.size(), column.endLeaf() - column.firstLeaf()); i++) {
            Annotation read = writer.leaves().get(column.firstLeaf() + i).annotation();
            boolean duration = leaves.get(i).kind() == Type.Duration;
            if (schema.leaves().get(column.firstLeaf() + i).meaning() == Meaning.SIGNED
                    && (duration || read.meaning() == Meaning.TIME)
                    && !isSame(leaves.get(i).values(), read)) {
                return false;
            }
        }
        return true;
    }

    private boolean agrees(ArrowField arrow, Field field, boolean top) throws FileFault {
        return arrow.kind() == Type.RunEndEncoded
                ? agrees(arrow.children().getLast(), field, top)
                : agrees(arrow, Shape.of(field), top);
    }

    private boolean agrees(ArrowField arrow, Shape shape, boolean top) {
        List<ArrowField> children = arrow.children();
        List<Shape> parts = shape.parts();
        // Polars counts the levels of a nested column by Arrow's flags.
        boolean optional = shape.field().element().repetition_type == FieldRepetitionType.OPTIONAL;
        if (arrow.nullable() != optional && !(top && shape.kind() == Shape.Kind.VALUE)) {
            return false;
        }
        if (shape.kind() == Shape.Kind.VALUE) {
            return children.isEmpty() && fits(arrow, shape.field().firstLeaf());
        }
        if (shape.kind() != Shape.Kind.STRUCT) {
            return ArrowField.isRepeated(arrow.kind())
                    && (arrow.kind() == Type.Map) == (shape.kind() == Shape.Kind.MAP)
                    && (arrow.kind() == Type.Map
                            ? agreesInParts(children.getFirst(), parts.getFirst(), true)
                                    && !children.getFirst().nullable()
                            : agrees(children.getFirst(), parts.getFirst(), false));
        }
        return agreesInParts(arrow, shape, false);
    }

    private boolean agreesInParts(ArrowField struct, Shape shape, boolean ofMap) {
        boolean same = struct.kind() == Type.Struct_
                && struct.children().size() == shape.parts().size();
        same &= struct.children().stream().map(ArrowField::name).distinct().count()
                == struct.children().size();
        for (int i = 0; same && i < shape.parts().size(); i++) {
            ArrowField child = struct.children().get(i);
            Shape part = shape.parts().get(i);
            // Writers rename the key and the value of a map.
            same = (ofMap || child.name().equals(part.field().name())) && agrees(child, part, false);
        }
        return same;
    }

    /** Whether Arrow's type keeps the leaf's values. Writers change units, and widen what Parquet once lacked. */
    private boolean fits(ArrowField arrow, int leaf) {
        StoredColumn stored = writer.leaves().get(leaf);
        Annotation read = stored.annotation();
        Annotation said = arrow.values();
        return switch (read.meaning()) {
            case OTHER, INVALID -> true;
            // Polars stores an integer of 128 bits as an array.
            case TEXT, JSON, BINARY, UUID ->
                stored.length() > 0
                        ? arrow.length() == stored.length() || said.parameter() == 128
                        : arrow.kind() != Type.FixedSizeBinary
                                && (said.meaning() == Meaning.TEXT || said.meaning() == Meaning.BINARY);
            case SIGNED ->
                isSame(said, read)
                        || (said.meaning() == Meaning.UNSIGNED && said.parameter() == 32 && read.parameter() == 64);
            case BOOL, UNSIGNED, FLOAT -> isSame(said, read);
            case DECIMAL -> isSame(said, read) && said.precision() >= read.precision();
            case DATE, TIMESTAMP -> said.meaning() == read.meaning();
            case TIME ->
                isSame(said, read) || (isSame(said, new Annotation(Meaning.TIME, 1)) && read.parameter() == 1_000);
        };
    }

    private static boolean isSame(Annotation left, Annotation right) {
        return left.meaning() == right.meaning() && left.parameter() == right.parameter();
    }

    private static FileFault contradicts(Field column) {
        return FileFault.damaged("the footer's %s gives it another name, type or unit%s", ArrowUnits.KEY, MISREAD)
                .inColumn(column.name());
    }
}
