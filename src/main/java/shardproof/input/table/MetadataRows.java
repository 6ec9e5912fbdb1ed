package shardproof.input.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static shardproof.row.Encoding.HEADER_BYTES;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import shardproof.common.Code;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.PathValues;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.TableBinding;
import shardproof.format.TableField;
import shardproof.format.any.AnyReader;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.Values;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Reads metadata that is stored as Parquet, such as a checkpoint or a list of deleted rows, as JSON objects. */
public final class MetadataRows {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    /** Takes one row, without its NULL columns. */
    public interface Visitor {
        void accept(JsonNode row) throws IOException;
    }

    private MetadataRows() {}

    /** A field that is found by its name. */
    public static TableField field(String name, ColumnType type, TableField... children) {
        List<TableField> sorted = Arrays.stream(children)
                .sorted(Comparator.comparing(TableField::name))
                .toList();
        return new TableField(name, TableField.NO_ID, List.of(name), type, Long.SIZE, 0, null, sorted);
    }

    /** Visits the rows that have a value in any of the bound columns, and returns how many rows there are in all. */
    public static long read(
            String path, FileContent content, TableBinding binding, RowReader.RowGroups groups, Visitor visitor)
            throws IOException {
        List<Column> columns = binding.fields().stream().map(TableField::column).toList();
        Encoder encoder = new Encoder();
        RowReader.BatchSink rows = batch -> {
            ColumnVector[] vectors = new ColumnVector[columns.size()];
            for (int index = 0; index < vectors.length; index++) {
                vectors[index] = batch.column(index);
            }
            for (int row = 0; row < batch.size(); row++) {
                ObjectNode object = NODES.objectNode();
                for (int index = 0; index < vectors.length; index++) {
                    encoder.clear();
                    vectors[index].encode(row, encoder);
                    put(object, columns.get(index), encoder.array(), 0);
                }
                try {
                    if (!object.isEmpty()) {
                        visitor.accept(object);
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
        try (RowReader reader = new AnyReader(columns)) {
            return reader.read(content, ReadOptions.PLAIN.inTable(binding), PathValues.NONE, groups, rows)
                    .rows();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } catch (FileFault fault) {
            String cause = String.valueOf(fault.getMessage());
            if (!fault.liesInFile()) {
                throw new IOException(path + ": " + cause, fault);
            }
            throw fault.code() == Code.FILE_DAMAGED || fault.code() == Code.VALUE_INVALID
                    ? TableFaults.damaged(path, cause)
                    : TableFaults.unsupported(path, cause);
        }
    }

    private static void put(ObjectNode object, Column column, byte[] encoded, int offset) {
        if (!Encoding.isNull(encoded, offset)) {
            object.set(column.name(), node(column, encoded, offset));
        }
    }

    private static JsonNode node(Column column, byte[] encoded, int offset) {
        if (Encoding.isNull(encoded, offset)) {
            return NODES.nullNode();
        }
        int start = offset + HEADER_BYTES;
        int end = offset + Encoding.length(encoded, offset);
        List<Column> children = column.children();
        return switch (column.type()) {
            case STRING -> NODES.stringNode(new String(encoded, start, end - start, UTF_8));
            case LIST -> {
                ArrayNode array = NODES.arrayNode();
                for (int at = start; at < end; at += Encoding.length(encoded, at)) {
                    array.add(node(children.getFirst(), encoded, at));
                }
                yield array;
            }
            case MAP -> {
                ObjectNode map = NODES.objectNode();
                for (int at = start; at < end; at += Encoding.length(encoded, at)) {
                    String key = node(children.getFirst(), encoded, at).asString();
                    at += Encoding.length(encoded, at);
                    map.set(key, node(children.getLast(), encoded, at));
                }
                yield map;
            }
            case STRUCT -> {
                ObjectNode struct = NODES.objectNode();
                for (int at = start, index = 0; at < end; at += Encoding.length(encoded, at)) {
                    put(struct, children.get(index++), encoded, at);
                }
                yield struct;
            }
            default ->
                column.type() == ColumnType.INT && end - start == Long.BYTES
                        ? NODES.numberNode(Encoding.longAt(encoded, start))
                        : NODES.stringNode(Values.text(column.type(), Arrays.copyOfRange(encoded, offset, end)));
        };
    }
}
