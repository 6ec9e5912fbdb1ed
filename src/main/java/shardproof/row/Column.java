package shardproof.row;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;

/**
 * A column of the table that is compared, or a part of a nested one.
 *
 * @param children a list's element; a map's key and value; or a struct's fields, sorted by name as they are encoded
 * @param defaultValue the job file's text for the value that a file without this column holds there
 */
public record Column(
        String name,
        ColumnType type,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Column> children,
        @Nullable String defaultValue) {
    /** How many lists, maps and structs may lie within each other. */
    public static final int MAX_DEPTH = 32;

    /** Checks everything, since a column also arrives as JSON from a client. */
    public Column {
        children = type == ColumnType.STRUCT
                ? children.stream().sorted(Comparator.comparing(Column::name)).toList()
                : List.copyOf(children);
        List<String> names = names(children);
        boolean complete = switch (type) {
            case LIST -> names.equals(List.of("element"));
            case MAP -> names.equals(List.of("key", "value"));
            case STRUCT -> !names.isEmpty();
            default -> names.isEmpty();
        };
        if (!complete) {
            throw new BadInputException("the type " + type.text() + " has the wrong parts");
        }
        if (names.stream().distinct().count() < names.size()) {
            throw new BadInputException("a struct names a field twice");
        }
        if (depth(children) > MAX_DEPTH) {
            throw tooDeep();
        }
        if (defaultValue != null) {
            var _ = encodeDefault(new Column(name, type, children), defaultValue);
        }
    }

    public Column(String name, ColumnType type, List<Column> children) {
        this(name, type, children, null);
    }

    public Column(String name, ColumnType type) {
        this(name, type, List.of());
    }

    /** Reads a type as a job file gives it, such as {@code map<string, list<int>>}, or throws {@link BadInputException}. */
    public static Column parse(String name, String type) {
        return TypeText.parse(name, type);
    }

    public static Column listOf(String name, Column element) {
        return new Column(name, ColumnType.LIST, List.of(element.named("element")));
    }

    public static Column mapOf(String name, Column key, Column value) {
        return new Column(name, ColumnType.MAP, List.of(key.named("key"), value.named("value")));
    }

    public static List<String> names(List<Column> columns) {
        return columns.stream().map(Column::name).toList();
    }

    public Column named(String other) {
        return new Column(other, type, children, defaultValue);
    }

    public Column withDefault(@Nullable String text) {
        return new Column(name, type, children, text);
    }

    /** The canonical encoding of the default, if there is one. */
    public byte @Nullable [] encodedDefault() {
        return defaultValue == null ? null : encodeDefault(this, defaultValue);
    }

    /** The type as {@link #parse} reads it. */
    public String typeText() {
        return children.isEmpty()
                ? type.text()
                : children.stream()
                        .map(child -> (type == ColumnType.STRUCT ? TypeText.fieldName(child.name) + ": " : "")
                                + child.typeText())
                        .collect(joining(", ", type.text() + "<", ">"));
    }

    @JsonCreator
    static Column fromJson(
            @JsonProperty("name") @Nullable String name,
            @JsonProperty("type") @Nullable ColumnType type,
            @JsonProperty("children") @Nullable List<Column> children,
            @JsonProperty("defaultValue") @Nullable String defaultValue) {
        if (name == null || type == null) {
            throw new BadInputException("a column needs a name and a type");
        }
        return new Column(name, type, Objects.requireNonNullElse(children, List.of()), defaultValue);
    }

    private static byte[] encodeDefault(Column column, String text) {
        try {
            return Values.parseExactly(column, text);
        } catch (InvalidValueException e) {
            throw new BadInputException(
                    "the default of '" + column.name + "' does not fit its type: " + e.getMessage());
        }
    }

    static BadInputException tooDeep() {
        return new BadInputException("a type nests more than " + MAX_DEPTH + " deep");
    }

    private static int depth(List<Column> children) {
        return children.stream()
                .mapToInt(child -> 1 + depth(child.children))
                .max()
                .orElse(0);
    }

    /** The elements of a list, at whatever depth its lists end. Any other column gives itself. */
    public Column innermost() {
        return type == ColumnType.LIST ? children.getFirst().innermost() : this;
    }
}
