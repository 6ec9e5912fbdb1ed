package shardproof.input.database;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.input.database.Dialect.ComputedField;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** Expressions that reach into a value, through any arrays and composites. */
final class PostgresValues {
    private static final String XML = "xml";
    private static final String AS_TEXT = "::pg_catalog.text";

    private PostgresValues() {}

    /** See {@link Dialect#convert}. */
    static @Nullable ComputedField convert(DatabaseType stored, Column wanted, String value) {
        boolean array = stored.format() == WireFormat.ARRAY;
        Column leaf = wanted;
        while (array && leaf.type() == ColumnType.LIST) {
            leaf = leaf.children().getFirst();
        }
        boolean sameShape = array == (wanted.type() == ColumnType.LIST);
        return switch (leaf.type()) {
            case STRUCT ->
                !sameShape ? null : array ? eachElement(stored, wanted, value) : eachField(stored, wanted, value);
            case DECIMAL ->
                stored.innermost().format() == WireFormat.MONEY && sameShape
                        ? printed(value + (array ? "::pg_catalog.numeric[]" : "::pg_catalog.numeric"))
                        : null;
            case STRING -> asText(stored, wanted, value);
            default -> null;
        };
    }

    /** The server both sends and prints xml without its declaration. Only a cast gives the stored text. */
    static boolean hidesText(DatabaseType type) {
        return type.contains(XML);
    }

    /**
     * For each of {@link DatabaseTable#columnsWithHiddenText}, a text that changes with any xml within it.
     * Where keys repeat, the transaction that wrote the row follows. Only that tells a late row from a deleted one that it equals.
     */
    static String hiddenTexts(DatabaseTable table) {
        return Stream.concat(
                        table.columnsWithHiddenText().stream()
                                .map(column -> gather(
                                        column.type(), XML, "t." + PostgresSql.identifier(column.name()), AS_TEXT)),
                        table.keysRepeat() ? Stream.of("t.xmin") : Stream.empty())
                .map(value -> value + AS_TEXT)
                .collect(Collectors.joining(", "));
    }

    /** An array of every oid within a value. */
    static String oids(DatabaseType type, String value) {
        return gather(type, "oid", value, "::pg_catalog.oid");
    }

    private static String gather(DatabaseType type, String sought, String value, String cast) {
        if (type.format() == WireFormat.ARRAY) {
            return overElements(
                    value, "pg_catalog.unnest(" + gather(type.parts().getFirst().type(), sought, "e.v", cast) + ")");
        }
        return type.parts().stream()
                .filter(part -> part.type().contains(sought))
                .map(part -> gather(part.type(), sought, field(value, part), cast))
                .reduce((first, next) -> "pg_catalog.array_cat(" + first + ", " + next + ")")
                .orElseGet(() -> "ARRAY[" + value + cast + "]");
    }

    private static @Nullable ComputedField asText(DatabaseType stored, Column wanted, String value) {
        boolean array = stored.format() == WireFormat.ARRAY;
        if (hidesText(stored)) {
            boolean plain = (array ? stored.parts().getFirst().type() : stored).is(XML);
            return plain ? printed(value + AS_TEXT + (array ? "[]" : "")) : null;
        }
        // An array of boxes is printed with semicolons between them.
        boolean boxes = wanted.type() == ColumnType.LIST && stored.innermost().is("box");
        return printed(boxes ? value + AS_TEXT + "[]" : value);
    }

    private static @Nullable ComputedField eachField(DatabaseType stored, Column wanted, String value) {
        List<String> names = Column.names(wanted.children());
        if (stored.format() != WireFormat.COMPOSITE || stored.parts().size() != names.size()) {
            return null;
        }
        List<String> fields = new ArrayList<>();
        List<DatabaseColumn> parts = new ArrayList<>();
        for (DatabaseColumn part : stored.parts()) {
            int place = names.indexOf(part.name());
            ComputedField read =
                    place < 0 ? null : readable(part.type(), wanted.children().get(place), field(value, part));
            if (read == null) {
                return null;
            }
            fields.add(read.sql());
            parts.add(new DatabaseColumn(part.name(), "", read.type()));
        }
        return new ComputedField(
                unlessNull(value, "ROW(" + String.join(", ", fields) + ")"),
                DatabaseType.of(WireFormat.COMPOSITE, parts));
    }

    /** Taking an array apart loses its shape. So one that is no plain list gives an array that no list takes either. */
    private static @Nullable ComputedField eachElement(DatabaseType stored, Column wanted, String value) {
        ComputedField element =
                readable(stored.parts().getFirst().type(), wanted.children().getFirst(), "e.v");
        if (element == null || element.type().format() != WireFormat.COMPOSITE) {
            return null;
        }
        String list =
                "CASE WHEN pg_catalog.array_ndims(%1$s) > 1 OR pg_catalog.array_lower(%1$s, 1) <> 1".formatted(value)
                        + " THEN pg_catalog.array_fill(NULL::pg_catalog.record, ARRAY[1], ARRAY[0]) ELSE "
                        + overElements(value, element.sql()) + " END";
        return new ComputedField(
                unlessNull(value, list),
                DatabaseType.of(WireFormat.ARRAY, List.of(new DatabaseColumn("element", "", element.type()))));
    }

    private static @Nullable ComputedField readable(DatabaseType stored, Column wanted, String value) {
        return FieldDecoder.of(stored, wanted) != null
                ? new ComputedField(value, stored)
                : convert(stored, wanted, value);
    }

    /** An array of {@code selected} for each element, which it calls {@code e.v}. */
    private static String overElements(String array, String selected) {
        return "ARRAY(SELECT " + selected + " FROM (SELECT pg_catalog.unnest(" + array + ") AS v) AS e)";
    }

    static String field(String composite, DatabaseColumn part) {
        return "(" + composite + ")." + PostgresSql.identifier(part.name());
    }

    private static ComputedField printed(String value) {
        return new ComputedField(
                unlessNull(value, "pg_catalog.concat(" + value + ")"), DatabaseType.of(WireFormat.TEXT));
    }

    /** IS NULL would also hold for a composite of NULLs. */
    private static String unlessNull(String value, String result) {
        return "CASE WHEN pg_catalog.num_nulls(" + value + ") = 0 THEN " + result + " END";
    }
}
