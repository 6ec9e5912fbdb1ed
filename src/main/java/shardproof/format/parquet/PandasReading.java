package shardproof.format.parquet;

import com.google.common.collect.ImmutableListMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.parquet.StoredColumn.Annotation;
import shardproof.format.parquet.StoredColumn.Meaning;
import tools.jackson.databind.JsonNode;

/**
 * What pandas does to the stored columns because of its note, which other programs keep when they rewrite a file.
 *
 * @param damaged whether the note lacks a part, so that pandas cannot open the file
 * @param unknownType whether it names a type that pandas cannot parse, although pandas itself writes some such names
 * @param misread the columns that it renames, or cannot keep whatever their values are
 * @param casts by leaf
 */
record PandasReading(
        boolean damaged, boolean unknownType, Set<String> misread, ImmutableListMultimap<Integer, PandasCast> casts) {
    private static final Pattern TEXT_LABELS = Pattern.compile("unicode|string|bytes|object|empty|mixed.*");
    private static final Annotation NANOSECONDS = new Annotation(Meaning.TIMESTAMP, 1_000_000_000);

    /** The {@code leaves} have the units that Arrow's schema gives. */
    static PandasReading of(List<JsonNode> notes, Schema schema, List<StoredColumn> leaves, List<String> arrow) {
        Builder reading = new Builder(leaves, arrow);
        notes.forEach(note -> reading.add(note, schema));
        return new PandasReading(
                reading.damaged, reading.unknownType, Set.copyOf(reading.misread), reading.casts.build());
    }

    private static final class Builder {
        private final List<StoredColumn> leaves;
        private final List<String> arrow;
        private final Set<String> misread = new HashSet<>();
        private final ImmutableListMultimap.Builder<Integer, PandasCast> casts = ImmutableListMultimap.builder();
        private boolean damaged;
        private boolean unknownType;
        private @Nullable List<ArrowField> arrowFields;

        Builder(List<StoredColumn> leaves, List<String> arrow) {
            this.leaves = leaves;
            this.arrow = arrow;
        }

        void add(JsonNode note, Schema schema) {
            require(note.path("columns").isArray() && note.path("index_columns").isArray());
            Map<String, JsonNode> entries = new HashMap<>();
            for (JsonNode entry : note.path("columns")) {
                String type = entry.path("numpy_type").stringValue("");
                require(entry.has("name") && entry.has("pandas_type") && !type.isEmpty());
                unknownType |= !PandasTypes.isIgnored(type) && PandasTypes.target(type) == null;
                entries.put(
                        entry.path("field_name").stringValue(entry.path("name").stringValue("")), entry);
            }
            Set<String> indexes = new HashSet<>();
            for (JsonNode index : note.path("index_columns")) {
                if (index.isString()) {
                    indexes.add(index.stringValue());
                } else {
                    require(index.path("kind").stringValue("").equals("range"));
                }
            }
            require(entries.keySet().containsAll(indexes));
            for (Field column : schema.columns()) {
                JsonNode entry = entries.get(column.name());
                if (entry != null) {
                    addZone(entry, column);
                    if (!indexes.contains(column.name())) {
                        addColumn(entry, column);
                    }
                } else if (!hasTextLabels(note.path("column_indexes"))) {
                    misread.add(column.name());
                }
            }
        }

        /** If not, pandas parses each column's name as a number, a time or a tuple, and fails on one that was added. */
        private static boolean hasTextLabels(JsonNode levels) {
            return levels.size() <= 1
                    && TEXT_LABELS
                            .matcher(levels.path(0).path("pandas_type").stringValue("unicode"))
                            .matches();
        }

        private void addColumn(JsonNode entry, Field column) {
            if (!entry.path("name").stringValue(column.name()).equals(column.name())) {
                misread.add(column.name());
            }
            Annotation target = PandasTypes.target(entry.path("numpy_type").stringValue(""));
            if (target != null) {
                addCast(column, target);
            }
        }

        /** pandas gives a column another zone than Arrow's by way of nanoseconds, which end in 2262. */
        private void addZone(JsonNode entry, Field column) {
            String zone = entry.path("metadata").path("timezone").stringValue("");
            if (zone.isEmpty()
                    || !column.isLeaf()
                    || !entry.path("pandas_type").stringValue("").equals("datetimetz")) {
                return;
            }
            StoredColumn leaf = leaves.get(column.firstLeaf());
            if (leaf.meaning() == Meaning.TIMESTAMP && !zone.equals(arrowZone(leaf))) {
                addCast(column, ZoneNames.mayExist(zone) ? NANOSECONDS : new Annotation(Meaning.OTHER));
            }
        }

        private String arrowZone(StoredColumn leaf) {
            if (arrowFields == null) {
                try {
                    arrowFields = arrow.isEmpty() ? List.of() : ArrowField.parse(arrow.getFirst());
                } catch (FileFault e) {
                    // SchemaCheck reports it.
                    arrowFields = List.of();
                }
            }
            return leaf.annotation().zoneless()
                    ? ""
                    : arrowFields.stream()
                            .filter(field -> field.name().equals(leaf.name())
                                    && !field.zone().isEmpty())
                            .map(ArrowField::zone)
                            .findFirst()
                            .orElse("UTC");
        }

        private void addCast(Field column, Annotation target) {
            if (!column.isLeaf() || column.isRepeated()) {
                misread.add(column.name());
                return;
            }
            PandasCast cast = new PandasCast(leaves.get(column.firstLeaf()), target);
            if (cast.keepsKind()) {
                casts.put(column.firstLeaf(), cast);
            } else if (cast.from().meaning() != Meaning.OTHER) {
                misread.add(column.name());
            }
        }

        private void require(boolean holds) {
            damaged |= !holds;
        }
    }
}
