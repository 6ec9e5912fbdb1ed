package shardproof.format.parquet;

import static shardproof.format.parquet.Thrift.STOP;

import com.google.common.collect.ImmutableListMultimap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.format.FileFault;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;

/**
 * A footer's keys and values, as far as some engine's reading of the rows depends on them. A key may be repeated.
 *
 * @param tableFormat the one to which the file belongs, if a key shows that
 */
record FooterNotes(
        ImmutableListMultimap<String, String> values,
        @Nullable String tableFormat) {
    static final int MAX_NAME_BYTES = 64;

    /** The keys whose values are JSON. */
    private static final Set<String> DOCUMENTS =
            Set.of(SparkSchema.KEY, AvroSchema.KEY, AvroSchema.OLD_KEY, PandasNote.KEY, UncomparableTypes.GEO_KEY);

    static FooterNotes read(@Nullable Thrift keyValues) throws FileFault {
        ImmutableListMultimap.Builder<String, String> values = ImmutableListMultimap.builder();
        String tableFormat = null;
        int count = keyValues == null ? 0 : keyValues.list(Thrift.STRUCT);
        for (int i = 0; keyValues != null && i < count; i++) {
            String key = "";
            Cursor value = new Cursor(new byte[0], 0, 0, "");
            for (int id = keyValues.first(); id != STOP; id = keyValues.next(id)) {
                switch (id) {
                    case 1 -> key = keyValues.string(MAX_NAME_BYTES);
                    case 2 -> value = keyValues.binary();
                    default -> keyValues.skip();
                }
            }
            tableFormat = tableFormat != null ? tableFormat : tableFormat(key, value);
            if (DOCUMENTS.contains(key) || key.equals(ArrowUnits.KEY)) {
                values.put(key, value.text(Integer.MAX_VALUE));
            } else if (Calendars.KEYS.contains(key)) {
                values.put(key, value.text(MAX_NAME_BYTES));
            }
        }
        return new FooterNotes(values.build(), tableFormat);
    }

    /** A missing node if the text is no JSON, or is too long to be parsed within a reader's memory. Python writes NaN. */
    static JsonNode json(String text) {
        try {
            return text.length() > Limits.SCHEMA_BYTES
                    ? Json.MAPPER.missingNode()
                    : Json.MAPPER
                            .reader()
                            .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                            .readTree(text);
        } catch (JacksonException e) {
            return Json.MAPPER.missingNode();
        }
    }

    List<String> all(String key) {
        return values.get(key);
    }

    /** The same, and then what Arrow's schemas hold under this key. pyarrow prefers those, and some writers have no other. */
    List<String> allWithArrows(String key) {
        return Stream.concat(
                        all(key).stream(), all(ArrowUnits.KEY).stream().flatMap(arrow -> ArrowUnits.notes(arrow, key)))
                .distinct()
                .toList();
    }

    /** The first or else the last value of each of some keys. */
    Map<String, String> oneOfEach(Set<String> keys, boolean first) {
        return keys.stream()
                .filter(values::containsKey)
                .collect(Collectors.toMap(key -> key, key -> first ? all(key).getFirst() : all(key).getLast()));
    }

    /** What {@link #json} passes over could hide a column. */
    @Nullable
    FileFault limitFault() {
        if (values.values().stream().allMatch(text -> text.length() <= Limits.SCHEMA_BYTES)) {
            return null;
        }
        return DOCUMENTS.stream()
                .sorted()
                .filter(key -> allWithArrows(key).stream().anyMatch(text -> text.length() > Limits.SCHEMA_BYTES))
                .findFirst()
                .map(key -> FileFault.of(
                        Code.FILE_OVER_LIMIT,
                        "the schema under the footer's key %s is longer than the limit of %d MiB",
                        key,
                        Limits.SCHEMA_BYTES >> 20))
                .orElse(null);
    }

    private static @Nullable String tableFormat(String key, Cursor value) {
        if (key.equals("iceberg.schema")) {
            return "Iceberg";
        }
        if (key.startsWith("hoodie_") || key.startsWith("org.apache.hudi.") || key.startsWith("com.uber.hoodie.")) {
            return "Hudi";
        }
        return key.equals(SparkSchema.KEY) && value.text(Integer.MAX_VALUE).contains("\"delta.columnMapping.")
                ? "Delta"
                : null;
    }
}
