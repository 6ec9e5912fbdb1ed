package shardproof.format.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.Types.required;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import shardproof.common.ParquetBytes;
import shardproof.row.Column;
import shardproof.row.Encoding;

/** The files of one list of offending keys: the key's columns, and then {@link #ADDED_COLUMNS}. */
public final class KeyFile {
    public static final List<String> ADDED_COLUMNS = List.of("_shard", "_kind", "_keep");

    private final List<KeyField.Put> puts = new ArrayList<>();
    private final MessageType schema;
    private final ParquetProperties properties;

    /** Takes a file's rows. */
    public interface RowSink {
        /** The key's canonical encoding starts at {@code offset}, and must not change until the file is finished. */
        void add(byte[] key, int offset, int shard, String kind, boolean keep);
    }

    /** Takes, for each column of the key, the shape of all the list's values. */
    public KeyFile(List<Column> key, List<ValueShape> shapes) {
        List<Type> fields = new ArrayList<>();
        var builder = ParquetProperties.builder().withSizeStatisticsEnabled(false);
        for (int index = 0; index < key.size(); index++) {
            KeyField field = KeyField.of(key.get(index).type(), shapes.get(index));
            puts.add(field.put());
            fields.add(field.type().named(key.get(index).name()));
        }
        fields.add(required(INT32).named(ADDED_COLUMNS.get(0)));
        fields.add(required(BINARY).as(LogicalTypeAnnotation.stringType()).named(ADDED_COLUMNS.get(1)));
        fields.add(required(BOOLEAN).named(ADDED_COLUMNS.get(2)));
        schema = new MessageType("offenders", fields);
        // Keys are distinct and in no order, so neither a dictionary nor their bounds would help.
        properties = builder.withDictionaryEncoding(false)
                .withStatisticsEnabled(false)
                .build();
    }

    public byte[] encode(Consumer<RowSink> rows) throws IOException {
        Map<String, Binary> kinds = new HashMap<>();
        return ParquetBytes.encode(
                        schema,
                        properties,
                        new FastZstd(),
                        (columns, endRow) -> rows.accept((key, offset, shard, kind, keep) -> {
                            int column = 0;
                            for (int at = offset; column < puts.size(); at += Encoding.length(key, at), column++) {
                                puts.get(column).write(columns[column], key, at);
                            }
                            columns[column].write(shard, 0, 0);
                            columns[column + 1].write(
                                    kinds.computeIfAbsent(
                                            kind, text -> Binary.fromConstantByteArray(text.getBytes(UTF_8))),
                                    0,
                                    0);
                            columns[column + 2].write(keep, 0, 0);
                            endRow.run();
                        }))
                .content();
    }

    /** Parquet's own codecs need Hadoop's runtime. */
    private static final class FastZstd implements BytesInputCompressor {
        @Override
        public BytesInput compress(BytesInput page) throws IOException {
            var plain = new ByteArrayOutputStream(Math.toIntExact(page.size()));
            page.writeAllTo(plain);
            return BytesInput.from(Zstd.compress(plain.toByteArray(), 1));
        }

        @Override
        public CompressionCodecName getCodecName() {
            return CompressionCodecName.ZSTD;
        }

        @Override
        public void release() {}
    }
}
