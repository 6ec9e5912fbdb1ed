package shardproof.input.database;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.row.InvalidValueException;

/**
 * Fetches the values that MySQL sends only as a text, which may not be all that it stores. Such a text arrives marked, so it
 * changes its slice's checksum, and is refused if the job compares it.
 */
final class MysqlValues {
    /** The driver gives no bytes for these. */
    private static final Set<String> CAST = Set.of("json", "vector");

    /** No UTF-8 has this byte. */
    private static final byte MARK = (byte) 0xff;

    /** How JSON prints a date, a time with or without a date, and any other value that is not JSON's own. */
    private static final List<String> PRINTED_AS_STRINGS = List.of("____-__-__", "%:__:__.______", "base64:type%");

    private static final Pattern LABEL = Pattern.compile("'(?:[^']|'')*+'");
    private static final String EMPTY_LABEL = "''";

    private MysqlValues() {}

    /** Null for a column that needs no mark. */
    static @Nullable String fetched(DatabaseColumn column, String value) {
        String bytes = "CAST(" + value + " AS BINARY)";
        String ambiguous = isAmbiguous(column, value);
        String marked = ambiguous == null ? bytes : "IF(%s, CONCAT(X'%x', %s), %3$s)".formatted(ambiguous, MARK, bytes);
        if (CAST.contains(column.type().name())) {
            // No value of these types is empty, so that marks one which is too large to cast.
            return "IF(%s IS NULL, NULL, IFNULL(%s, X''))".formatted(value, marked);
        }
        return ambiguous == null ? null : marked;
    }

    /** See {@link Dialect#requireWhole}. */
    static FieldDecoder requireWhole(DatabaseColumn column, FieldDecoder decoder) {
        if (fetched(column, column.name()) == null) {
            return decoder;
        }
        boolean cast = CAST.contains(column.type().name());
        return (bytes, at, length, out) -> {
            if (cast && length == 0) {
                throw new InvalidValueException(
                        "the value is longer than the server sends. Raise its max_allowed_packet");
            }
            if (length > 0 && bytes[at] == MARK) {
                throw new InvalidValueException((cast
                                ? "the JSON holds a date, a time or bytes, which its text shows as a string"
                                : "another value of this type has the same text")
                        + ". If the text is all that you need, change the column's type to LONGTEXT");
            }
            decoder.decode(bytes, at, length, out);
        };
    }

    /** The condition under which a value's text stands for another value. Null if none of the column's can. */
    private static @Nullable String isAmbiguous(DatabaseColumn column, String value) {
        return switch (column.type().name()) {
            case "json" -> hasTypedString(value);
            case "enum", "set" -> hasAmbiguousLabel(column, value);
            default -> null;
        };
    }

    /**
     * Most documents equal their parsed text. One with a long number does not, although its text is exact, so then the
     * types of its parts decide. The server copies each part for that, so a quick search comes first.
     */
    private static String hasTypedString(String value) {
        String parsed = "CAST(CAST(" + value + " AS CHAR) AS JSON)";
        String looksTyped = PRINTED_AS_STRINGS.stream()
                .map(pattern -> "JSON_SEARCH(%s, 'one', '%s') IS NOT NULL".formatted(parsed, pattern))
                .collect(Collectors.joining(" OR "));
        // A text that is too long to send cannot be parsed.
        return """
                LENGTH(CAST(%1$s AS BINARY)) > 0 AND %1$s <> %2$s AND (%3$s) AND (JSON_DEPTH(%1$s) = 1 OR (
                  SELECT COUNT(*) FROM JSON_TABLE(JSON_EXTRACT(%1$s, '$**.*', '$**[*]'), '$[*]' COLUMNS (part JSON PATH '$')) AS p
                  WHERE JSON_TYPE(p.part) NOT IN
                    ('OBJECT', 'ARRAY', 'STRING', 'BOOLEAN', 'NULL', 'INTEGER', 'UNSIGNED INTEGER', 'DOUBLE', 'DECIMAL')) > 0)
                """.formatted(value, parsed, looksTyped);
    }

    /** An invalid ENUM and an empty SET have the number 0, and are printed like an empty label. A label may also be declared twice. */
    private static @Nullable String hasAmbiguousLabel(DatabaseColumn column, String value) {
        List<String> labels = LABEL.matcher(column.declared())
                .results()
                .map(MatchResult::group)
                .toList();
        boolean set = column.type().name().equals("set");
        Set<String> seen = new HashSet<>(set ? Set.of(EMPTY_LABEL) : Set.of());
        List<String> tests = new ArrayList<>();
        if (!set && labels.contains(EMPTY_LABEL)) {
            tests.add(value + " + 0 = 0");
        }
        for (int index = 0; index < labels.size(); index++) {
            // The catalog shows every character of four bytes as a question mark.
            if (!seen.add(labels.get(index)) && !labels.get(index).contains("?")) {
                tests.add(value + (set ? " & 1 << " + index : " + 0 = " + (index + 1)));
            }
        }
        return tests.isEmpty() ? null : String.join(" OR ", tests);
    }
}
