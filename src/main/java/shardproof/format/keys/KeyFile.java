package shardproof.format.keys;

import static org.apache.parquet.column.Encoding.PLAIN;
import static org.apache.parquet.column.Encoding.RLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.Types.required;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import shardproof.common.ParquetBytes;
import shardproof.row.Column;
import shardproof.row.Encoding;

/** The files of one list of offending keys: the key's columns, and then {@link #ADDED_COLUMNS}. */
public final class KeyFile {
    public static final List<String> ADDED_COLUMNS = List.of("_shard", "_kind", "_keep");

    /** It leaves out the entropy coding, which random keys would not repay. */
    private static final int LEVEL = -1;

    private final List<KeyField.Put> puts = new ArrayList<>();
    private final MessageType schema;
    private final PlainPage[] pages;
    private byte[] compressed = {};
    private int rows;

    /** Takes, for each column of the key, the shape of all the list's values. */
    public KeyFile(List<Column> key, List<ValueShape> shapes) {
        List<Type> fields = new ArrayList<>();

        for (int index = 0; index < key.size(); index++) {
            KeyField field = KeyField.of(key.get(index).type(), shapes.get(index));
            puts.add(field.put());
            fields.add(field.type().named(key.get(index).name()));
        }
        fields.add(required(INT32).named(ADDED_COLUMNS.get(0)));
        fields.add(required(BINARY).as(LogicalTypeAnnotation.stringType()).named(ADDED_COLUMNS.get(1)));
        fields.add(required(BOOLEAN).named(ADDED_COLUMNS.get(2)));
        schema = new MessageType("offenders", fields);
        pages = Stream.generate(PlainPage::new).limit(fields.size()).toArray(PlainPage[]::new);
    }

    /** Adds a row to the next file. The key is in its canonical encoding, and {@code kind} is in UTF-8. */
    public void add(byte[] key, int shard, byte[] kind, boolean keep) {
        int column = 0;
        for (int at = 0; column < puts.size(); at += Encoding.length(key, at), column++) {
            puts.get(column).write(pages[column], key, at);
        }
        pages[column].add(shard);
        pages[column + 1].addSized(kind, 0, kind.length);
        pages[column + 2].add(keep);
        rows++;
    }

    /** Gives the file, and begins another. Its keys are distinct and in no order, so neither a dictionary nor bounds would help. */
    public byte[] finish() throws IOException {
        int count = rows;
        rows = 0;
        return ParquetBytes.write(schema, ParquetProperties.builder().build(), count, file -> {
            for (int index = 0; index < pages.length; index++) {
                ColumnDescriptor column = schema.getColumns().get(index);
                ByteBuffer plain = pages[index].take();
                file.startColumn(column, count, CompressionCodecName.ZSTD);
                file.writeDataPage(
                        count,
                        plain.limit(),
                        compress(plain),
                        Statistics.noopStats(column.getPrimitiveType()),
                        count,
                        RLE,
                        RLE,
                        PLAIN);
                file.endColumn();
            }
        });
    }

    private BytesInput compress(ByteBuffer plain) {
        int most = Math.toIntExact(Zstd.compressBound(plain.limit()));
        compressed = compressed.length < most ? new byte[most] : compressed;
        return BytesInput.from(compressed, 0, (int)
                Zstd.compressByteArray(compressed, 0, most, plain.array(), plain.arrayOffset(), plain.limit(), LEVEL));
    }
}
