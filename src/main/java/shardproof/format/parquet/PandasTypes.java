package shardproof.format.parquet;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.format.parquet.StoredColumn.Annotation;
import shardproof.format.parquet.StoredColumn.Meaning;

/** The names that pandas understands as a column's {@code numpy_type}. It cannot open a file whose note has any other. */
final class PandasTypes {
    private static final String ARROW = "[pyarrow]";
    private static final List<String> UNITS = List.of("s", "ms", "us", "ns");

    private static final Pattern IGNORED =
            Pattern.compile("u?int(8|16|32|64)?|float(16|32|64|128)?|complex(64|128|256)?"
                    + "|(bool|object|bytes)_?|str_|unicode|double|O|[<>|=]?([iu][1248]|f[248]|b1|[SU][0-9]*)"
                    + "|(datetime64|timedelta64|[<>=]?[Mm]8)(\\[([YMWDhm]|[munpfa]?s)])?|category|Sparse\\[.+]");
    private static final Pattern MASKED_INTEGER = Pattern.compile("(U?)Int(8|16|32|64)");
    private static final Pattern ARROW_INTEGER = Pattern.compile("(u?)int(8|16|32|64)");
    private static final Pattern ZONED = Pattern.compile("(datetime64)\\[([mun]?s), (.+)]");
    private static final Pattern ARROW_TIME =
            Pattern.compile("(timestamp|duration|time32|time64)\\[([mun]?s)(?:, *(?:tz=)?(.+))?]");

    private PandasTypes() {}

    /** Whether pandas takes the stored type in place of this one, as it does for all of NumPy's. */
    static boolean isIgnored(String name) {
        return IGNORED.matcher(name).matches();
    }

    /** The type to which pandas casts the column, or null if it knows none of this name. */
    static @Nullable Annotation target(String name) {
        if (name.endsWith(ARROW)) {
            return arrowTarget(name.substring(0, name.length() - ARROW.length()));
        }
        if (name.startsWith("period[") || name.startsWith("interval")) {
            return new Annotation(Meaning.OTHER);
        }
        return switch (name) {
            case "boolean" -> new Annotation(Meaning.BOOL);
            case "Float32" -> new Annotation(Meaning.FLOAT, Float.SIZE);
            case "Float64" -> new Annotation(Meaning.FLOAT, Double.SIZE);
            case "str", "string", "string[python]" -> new Annotation(Meaning.TEXT);
            default -> integerOrTime(MASKED_INTEGER.matcher(name), ZONED.matcher(name));
        };
    }

    private static @Nullable Annotation arrowTarget(String name) {
        return switch (name) {
            case "null" -> new Annotation(Meaning.OTHER);
            case "bool", "boolean" -> new Annotation(Meaning.BOOL);
            case "halffloat", "float16" -> new Annotation(Meaning.FLOAT, Short.SIZE);
            case "float", "float32" -> new Annotation(Meaning.FLOAT, Float.SIZE);
            case "double", "float64" -> new Annotation(Meaning.FLOAT, Double.SIZE);
            case "string", "utf8", "large_string", "string_view" -> new Annotation(Meaning.TEXT);
            case "binary", "large_binary", "binary_view" -> new Annotation(Meaning.BINARY);
            case "date32", "date32[day]", "date64", "date64[ms]" -> new Annotation(Meaning.DATE);
            default -> integerOrTime(ARROW_INTEGER.matcher(name), ARROW_TIME.matcher(name));
        };
    }

    private static @Nullable Annotation integerOrTime(Matcher integer, Matcher time) {
        if (integer.matches()) {
            return new Annotation(
                    integer.group(1).isEmpty() ? Meaning.SIGNED : Meaning.UNSIGNED, Integer.parseInt(integer.group(2)));
        }
        if (!time.matches() || (time.group(3) != null && !ZoneNames.mayExist(time.group(3)))) {
            return null;
        }
        Meaning meaning = switch (time.group(1)) {
            case "duration" -> Meaning.DURATION;
            case "time32", "time64" -> Meaning.TIME;
            default -> Meaning.TIMESTAMP;
        };
        return new Annotation(meaning, ArrowUnits.perSecond(UNITS.indexOf(time.group(2))));
    }
}
