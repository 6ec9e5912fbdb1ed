package shardproof.format.parquet;

import com.google.common.base.Ascii;
import java.util.ArrayList;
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
 * A footer states its columns many times: by logical types, in deprecated fields, and in the schemas of Arrow, Spark,
 * Avro and pandas. Each engine believes another, so in an archive file all must agree on the compared columns.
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
            return FileFault.readBack(String.valueOf(e.getMessage()));
        }
    }

    private void check(List<Field> compared) throws FileFault {
        if (writer.hasTwoCalendars()) {
            throw FileFault.damaged("the footer repeats a key that names its calendar, with another value");
        }
        List<Field> uncompared = schema.columns().stream()
                .filter(column -> compared.stream().noneMatch(column::isAt))
                .toList();
        for (Field column : schema.columns()) {
            checkOpens(column);
        }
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
        checkArrow(compared);
        FooterNotes notes = writer.notes();
        for (String text : notes.all(SparkSchema.KEY)) {
            DeclaredType.Struct spark = SparkSchema.parse(text);
            if (spark != null) {
                checkDeclared(spark, "Spark's schema (" + SparkSchema.KEY + ")", compared);
            }
        }
        String avroKey = notes.all(AvroSchema.KEY).isEmpty() ? AvroSchema.OLD_KEY : AvroSchema.KEY;
        for (String text : notes.all(avroKey)) {
            DeclaredType.Struct avro = AvroSchema.parse(text);
            if (avro == null) {
                throw FileFault.damaged("the footer's %s is damaged", avroKey);
            }
            checkDeclared(avro, "Avro's schema (" + avroKey + ")", compared);
        }
        PandasReading pandas = writer.pandas().reading();
        if (pandas.damaged()) {
            throw FileFault.damaged("the footer's pandas key is damaged, so pandas cannot open the file");
        }
        for (Field column : compared) {
            if (pandas.misread().contains(column.name())) {
                throw contradicts("pandas' schema", column);
            }
        }
    }

    /** Engines take in the whole schema when they open a file, so this holds for uncompared columns too. */
    private void checkOpens(Field column) throws FileFault {
        String cannotOpen = ", so query engines cannot open the file";
        if (hasOptionalKey(column)) {
            throw FileFault.damaged("its map's key is optional, which the format forbids%s", cannotOpen)
                    .inColumn(column.name());
        }
        if (Shape.ifKnown(column) == null
                || schema.leaves().subList(column.firstLeaf(), column.endLeaf()).stream()
                        .anyMatch(leaf -> leaf.meaning() == Meaning.INVALID)) {
            throw FileFault.damaged("its type breaks the format's rules%s", cannotOpen)
                    .inColumn(column.name());
        }
    }

    private static boolean hasOptionalKey(Field field) {
        Field entry = field.isRepeated() || field.children().isEmpty()
                ? field
                : field.children().getFirst();
        return (field.isMap()
                        && !entry.children().isEmpty()
                        && entry.children().getFirst().element().repetition_type == FieldRepetitionType.OPTIONAL)
                || field.children().stream().anyMatch(SchemaCheck::hasOptionalKey);
    }

    /** Members that the file lacks do no harm: they hide nothing, and a column that was left to the path is one. */
    private void checkDeclared(DeclaredType.Struct declared, String what, List<Field> compared) throws FileFault {
        for (Field column : compared) {
            DeclaredType type = declared.typeOf(column.name());
            List<Field> changed = new ArrayList<>();
            boolean paired = type != null
                    && type.pair(Shape.of(column), (part, field) -> {
                        if (part instanceof DeclaredType.Value value && !keeps(value, field.firstLeaf())) {
                            changed.add(field);
                        }
                    });
            if (!paired || !changed.isEmpty()) {
                throw contradicts(what, column);
            }
        }
    }

    private boolean keeps(DeclaredType.Value type, int leaf) {
        StoredColumn stored = schema.leaves().get(leaf);
        return stored.meaning() == Meaning.OTHER
                || (type.keeps().test(stored)
                        && (type.unit() == null
                                || isSame(type.unit(), writer.leaves().get(leaf).annotation())));
    }

    private void checkArrow(List<Field> compared) throws FileFault {
        // pyarrow takes the first of Arrow's schemas, and only as hints. Polars takes the last, in place of the file's.
        List<String> arrow = writer.notes().all(ArrowUnits.KEY);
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
                    throw contradicts(ArrowUnits.KEY, column);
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
                            || old == ConvertedType.MAP_KEY_VALUE);
        }
        return !element.isSetConverted_type() || (element.converted_type == ConvertedType.LIST && group.isList());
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
        if (!element.isSetLogicalType() || meaning == Meaning.OTHER || meaning == Meaning.INTERVAL) {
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
                throw contradicts(ArrowUnits.KEY, column);
            }
        }
    }

    private boolean hasSameUnits(ArrowField field, Field column) {
        List<ArrowField> leaves = field.leaves().toList();
        for (int i = 0; i < Math.min(leaves.size(), column.endLeaf() - column.firstLeaf()); i++) {
            Annotation read = writer.arrowLeaves().get(column.firstLeaf() + i).annotation();
            boolean duration = leaves.get(i).kind() == Type.Duration;
            if (schema.leaves().get(column.firstLeaf() + i).meaning() == Meaning.SIGNED
                    && (duration || read.meaning() == Meaning.TIME || read.meaning() == Meaning.DURATION)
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
        StoredColumn stored = writer.arrowLeaves().get(leaf);
        Annotation read = stored.annotation();
        Annotation said = arrow.values();
        return switch (read.meaning()) {
            case OTHER, INVALID, MONTHS, INTERVAL -> true;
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
            case TIME, DURATION ->
                isSame(said, read) || (isSame(said, new Annotation(Meaning.TIME, 1)) && read.parameter() == 1_000);
        };
    }

    private static boolean isSame(Annotation left, Annotation right) {
        return counting(left.meaning()) == counting(right.meaning()) && left.parameter() == right.parameter();
    }

    /** A time of day and a duration of one unit are the same number. */
    private static Meaning counting(Meaning meaning) {
        return meaning == Meaning.DURATION ? Meaning.TIME : meaning;
    }

    private static FileFault contradicts(String secondSchema, Field column) {
        return FileFault.damaged("in the footer, %s lacks it or gives it another type or unit%s", secondSchema, MISREAD)
                .inColumn(column.name());
    }
}
