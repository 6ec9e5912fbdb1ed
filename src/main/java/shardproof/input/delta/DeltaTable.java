package shardproof.input.delta;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import shardproof.common.Json;
import shardproof.format.FileFault;
import shardproof.format.Flaw;
import shardproof.format.Misreading;
import shardproof.format.TableBinding;
import shardproof.format.TableField;
import shardproof.input.InputException;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableProjection;
import shardproof.job.QueryEngine;
import shardproof.job.TableSettings;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** A table's protocol and metadata, found to need nothing of a reader that this one lacks. */
final class DeltaTable {
    private static final String COLUMN_MAPPING = "columnMapping";
    static final String DELETION_VECTORS = "deletionVectors";

    /** Spark adds columns of these names to a scan that leaves rows out. */
    private static final Set<String> RESERVED_BESIDE_VECTORS =
            Set.of("__delta_internal_is_row_deleted", "_metadata", "_tmp_metadata_row_index");

    private static final Set<String> READER_FEATURES = Set.of(
            COLUMN_MAPPING, DELETION_VECTORS, "timestampNtz", "typeWidening", "v2Checkpoint", "vacuumProtocolCheck");

    /** These leave every commit in the log's folder. Others, such as coordinated commits, may keep the latest ones elsewhere. */
    private static final Set<String> WRITER_FEATURES = Set.of(
            "allowColumnDefaults",
            "appendOnly",
            "changeDataFeed",
            "checkConstraints",
            "checkpointProtection",
            "clustering",
            "collations",
            "collations-preview",
            "domainMetadata",
            "generatedColumns",
            "icebergCompatV1",
            "icebergCompatV2",
            "icebergCompatV3",
            "icebergWriterCompatV1",
            "identityColumns",
            "inCommitTimestamp",
            "inCommitTimestamp-preview",
            "invariants",
            "materializePartitionColumns",
            "rowTracking");

    private static final String STATS_COLUMNS = "delta.dataSkippingStatsColumns";
    private static final int INDEXED_COLUMNS = 32;
    private static final int VERSION_WITH_MAPPING = 2;
    private static final int VERSION_WITH_FEATURES = 3;

    private final String path;
    private final String id;
    private final Set<String> features;
    private final String mappingMode;
    private final JsonNode schema;
    private final JsonNode configuration;
    private final List<String> partitionColumns;

    DeltaTable(String path, JsonNode protocol, JsonNode metadata) throws InputException {
        this.path = path;
        try {
            int version = protocol.required("minReaderVersion").asInt();
            if (version > VERSION_WITH_FEATURES) {
                throw TableFaults.unsupported(path, "the table needs version " + version + " of Delta's readers");
            }
            features = version == VERSION_WITH_MAPPING
                    ? Set.of(COLUMN_MAPPING)
                    : protocol.path("readerFeatures")
                            .valueStream()
                            .map(JsonNode::asString)
                            .collect(toSet());
            configuration = metadata.path("configuration");
            // The property means nothing unless the protocol enables it.
            mappingMode = features.contains(COLUMN_MAPPING)
                    ? configuration
                            .path("delta.columnMapping.mode")
                            .asString("none")
                            .toLowerCase(Locale.ROOT)
                    : "none";

            id = metadata.required("id").asString();
            schema = Json.MAPPER.readTree(metadata.required("schemaString").asString());
            partitionColumns = metadata.path("partitionColumns")
                    .valueStream()
                    .map(JsonNode::asString)
                    .toList();
            requireSupported(
                    "the format", metadata.path("format").path("provider").asString("parquet"), Set.of("parquet"));
        } catch (JacksonException e) {
            throw TableFaults.damaged(path, "the table's protocol or its metadata is malformed");
        }
        requireSupported("the column mapping", mappingMode, Set.of("none", "name", "id"));
        for (String feature : features.stream().sorted().toList()) {
            requireSupported("the reader feature", feature, READER_FEATURES);
        }
        for (JsonNode feature : protocol.path("writerFeatures")) {
            requireSupported("the writer feature", feature.asString(""), Sets.union(READER_FEATURES, WRITER_FEATURES));
        }
    }

    String id() {
        return id;
    }

    boolean hasDeletionVectors() {
        return features.contains(DELETION_VECTORS);
    }

    boolean readsAs(DeltaTable other) {
        return id.equals(other.id)
                && features.equals(other.features)
                && mappingMode.equals(other.mappingMode)
                && schema.equals(other.schema)
                && partitionColumns.equals(other.partitionColumns);
    }

    DeltaSchema.Bound bind(TableProjection projection) throws InputException {
        try {
            DeltaSchema fields = new DeltaSchema(path, !mappingMode.equals("none"));
            List<JsonNode> columns = schema.required("fields").valueStream().toList();
            List<TableField> bound = fields.bind(projection, columns);
            List<JsonNode> partitions = columns.stream()
                    .filter(column -> partitionColumns.stream().anyMatch(fields.name(column)::equalsIgnoreCase))
                    .toList();
            TableSettings settings = projection.side().table();
            String zone = settings == null ? null : settings.timeZone();
            boolean inUtc = zone != null && ZoneId.of(zone).normalized().equals(ZoneOffset.UTC);
            List<GeneratedPartition> generated = new ArrayList<>();
            List<Flaw> flaws = new ArrayList<>();
            if (!projection.side().notReadBy().contains(QueryEngine.SPARK)) {
                partitions.forEach(
                        column -> Optional.ofNullable(GeneratedPartition.of(fields, columns, column, zone, flaws))
                                .ifPresent(generated::add));
            }
            Set<String> physicalNames =
                    columns.stream().map(fields::physicalName).collect(toSet());
            for (JsonNode column : columns) {
                String name = fields.name(column);
                if (physicalNames.contains(name) && !name.equals(fields.physicalName(column))) {
                    flaws.add(new Flaw(name, Misreading.REUSED_NAME));
                }
                if (hasDeletionVectors() && RESERVED_BESIDE_VECTORS.contains(name)) {
                    flaws.add(new Flaw(name, Misreading.RESERVED_NAME));
                }
            }
            Map<String, TableField> described = new LinkedHashMap<>();
            for (JsonNode column : partitions) {
                Optional.ofNullable(fields.describe(column, fields.name(column)))
                        .ifPresent(field -> described.put(fields.physicalName(column), field));
            }
            return new DeltaSchema.Bound(
                    new TableBinding(
                            TableSettings.Format.DELTA,
                            mappingMode.equals("id") ? TableBinding.Match.IDS : TableBinding.Match.NAMES,
                            bound),
                    described,
                    partitions.stream()
                            .filter(column -> !inUtc && DeltaSchema.holdsInstants(column))
                            .map(fields::physicalName)
                            .collect(toSet()),
                    projection.side().notReadBy().contains(QueryEngine.DELTA_RS)
                            ? Set.of()
                            : indexed(columns, partitions),
                    fields.uncompared(projection, columns),
                    generated,
                    flaws);
        } catch (JacksonException e) {
            throw TableFaults.damaged(path, "the table's schema is malformed");
        }
    }

    /** Only delta-rs's reader for pyarrow expects bounds, and that opens no table with other features. */
    private Set<String> indexed(List<JsonNode> columns, List<JsonNode> partitions) {
        if (!Set.of("timestampNtz").containsAll(features)) {
            return Set.of();
        }
        if (configuration.hasNonNull(STATS_COLUMNS)) {
            return Set.copyOf(Splitter.on(',')
                    .trimResults(CharMatcher.anyOf(" `"))
                    .splitToList(configuration.path(STATS_COLUMNS).asString()));
        }
        int most = configuration.path("delta.dataSkippingNumIndexedCols").asInt(INDEXED_COLUMNS);
        Set<String> names = new HashSet<>();
        int leaves = 0;
        for (JsonNode column : columns) {
            if (most < 0 || Math.max(names.size(), leaves) < most) {
                names.add(column.path("name").asString());
            }
            leaves += partitions.contains(column) ? 0 : leavesOf(column);
        }
        return names;
    }

    private static int leavesOf(JsonNode column) {
        return Math.max(
                1,
                column.path("type")
                        .path("fields")
                        .valueStream()
                        .mapToInt(DeltaTable::leavesOf)
                        .sum());
    }

    private void requireSupported(String what, String name, Set<String> supported) throws InputException {
        if (!supported.contains(name)) {
            throw TableFaults.unsupported(
                    path, "the table has " + what + " " + FileFault.quote(name) + ", which is not read");
        }
    }
}
