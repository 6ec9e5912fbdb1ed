package shardproof.input.delta;

import static shardproof.input.table.MetadataRows.field;
import static shardproof.row.ColumnType.INT;
import static shardproof.row.ColumnType.LIST;
import static shardproof.row.ColumnType.MAP;
import static shardproof.row.ColumnType.STRING;
import static shardproof.row.ColumnType.STRUCT;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.util.List;
import shardproof.common.Json;
import shardproof.format.RowReader;
import shardproof.format.TableBinding;
import shardproof.format.TableField;
import shardproof.input.InputException;
import shardproof.input.table.MetadataRows;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFolder;
import shardproof.job.TableSettings;
import shardproof.store.StoredFile;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/** Reads the actions in a log's files. Each comes as a JSON object, whether it was stored as JSON or as Parquet. */
final class LogFiles {
    /** The actions of a checkpoint that concern the whole table. */
    static final List<TableField> OF_TABLE = List.of(
            field("protocol", STRUCT, field("minReaderVersion", INT), list("readerFeatures"), list("writerFeatures")),
            field(
                    "metaData",
                    STRUCT,
                    field("id", STRING),
                    field("format", STRUCT, field("provider", STRING)),
                    field("schemaString", STRING),
                    list("partitionColumns"),
                    map("configuration")),
            field("checkpointMetadata", STRUCT, field("version", INT), map("tags")),
            field("sidecar", STRUCT, field("path", STRING), field("sizeInBytes", INT)));

    private static final TableField VECTOR = field(
            "deletionVector",
            STRUCT,
            field("storageType", STRING),
            field("pathOrInlineDv", STRING),
            field("offset", INT),
            field("sizeInBytes", INT),
            field("cardinality", INT));

    /** A checkpoint's column of files, with only what names each and its deletion vector. */
    static final List<TableField> VECTORS = List.of(field("add", STRUCT, field("path", STRING), VECTOR));

    /** A checkpoint's column of removed files. */
    static final List<TableField> TOMBSTONES = List.of(field("remove", STRUCT, field("path", STRING), VECTOR));

    private static final ObjectReader LINES =
            Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private LogFiles() {}

    /** A checkpoint's column of files, with their statistics as text, and with any further fields. */
    static List<TableField> adds(TableField... further) {
        TableField[] own = {
            field("path", STRING), field("size", INT), map("partitionValues"), field("stats", STRING), VECTOR
        };
        return List.of(field("add", STRUCT, ObjectArrays.concat(own, further, TableField.class)));
    }

    static boolean isParquet(StoredFile file) {
        return file.path().endsWith(".parquet");
    }

    /** Visits the given columns in some row groups of a Parquet file, or all of a JSON file. */
    static void read(
            TableFolder table,
            StoredFile file,
            List<TableField> columns,
            RowReader.RowGroups groups,
            MetadataRows.Visitor visitor)
            throws IOException {
        try {
            if (isParquet(file)) {

                MetadataRows.read(
                        file.path(),
                        table.content(file),
                        new TableBinding(TableSettings.Format.DELTA, TableBinding.Match.NAMES, columns),
                        groups,
                        visitor);
            } else {
                readJson(table, file, visitor);
            }
        } catch (JacksonException e) {
            throw malformed(file);
        }
    }

    static void readJson(TableFolder table, StoredFile file, MetadataRows.Visitor visitor) throws IOException {
        try (JsonParser parser = LINES.createParser(table.read(file))) {
            if (parser.nextToken() == null) {
                throw TableFaults.damaged(file.path(), "it is empty");
            }
            do {
                JsonNode action = LINES.readTree(parser);
                if (!action.isObject()) {
                    throw malformed(file);
                }
                visitor.accept(action);
            } while (parser.nextToken() != null);
        } catch (JacksonException e) {
            throw malformed(file);
        }
    }

    /** The parser's own message would quote the table's values. */
    private static InputException malformed(StoredFile file) {
        return TableFaults.damaged(file.path(), "it is cut short, or holds something else than whole actions");
    }

    private static TableField list(String name) {
        return field(name, LIST, field("element", STRING));
    }

    private static TableField map(String name) {
        return field(name, MAP, field("key", STRING), field("value", STRING));
    }
}
