package shardproof.format.keys;

import static org.apache.parquet.column.Encoding.PLAIN;
import static org.apache.parquet.column.Encoding.RLE;
import static org.apache.parquet.column.Encoding.RLE_DICTIONARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;
import static org.apache.parquet.schema.Types.required;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import shardproof.common.ParquetBytes;
import shardproof.row.Column;
import shardproof.row.Encoding;

/** The files of one list of offending keys: the key's columns, and then those that say what was found of each. */
public final class KeyFile {
    private static final List<Type> PLAIN_COLUMNS = List.of(
            required(INT32).named("_shard"),
            required(BINARY).as(LogicalTypeAnnotation.stringType()).named("_kind"),
            required(BOOLEAN).named("_keep"),
            required(BOOLEAN).named("_all_files"));
    private static final List<Type> COUNTS =
            List.of(required(INT64).named("_source_rows"), required(INT64).named("_archive_rows"));
    private static final List<Type> LISTS = Stream.of("_source_files", "_archive_files", "_columns")
            .map(TextLists::type)
            .toList();

    /** It leaves out the entropy coding, which random keys would not repay. */
    private static final int LEVEL = -1;

    private final List<KeyField.Put> puts = new ArrayList<>();
    private final MessageType schema;
    private final boolean counted;
    private final PlainPage[] pages;
    private final List<TextLists> lists =
            Stream.generate(TextLists::new).limit(LISTS.size()).toList();
    private byte[] compressed = {};
    private int rows;

    /** What a file says of a key. {@code kind} is in UTF-8, and only a counted file has the numbers of rows. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Finding(
            int shard,
            byte[] kind,
            boolean keep,
            List<String> sourceFiles,
            List<String> archiveFiles,
            boolean allFiles,
            List<String> columns,
            long sourceRows,
            long archiveRows) {}

    /** Takes, for each column of the key, the shape of all the list's values. The rows of each key are {@code counted} where keys may repeat. */
    public KeyFile(List<Column> key, List<ValueShape> shapes, boolean counted) {
        this.counted = counted;
        List<Type> fields = new ArrayList<>();
        for (int index = 0; index < key.size(); index++) {
            KeyField field = KeyField.of(key.get(index).type(), shapes.get(index));
            puts.add(field.put());
            fields.add(field.type().named(key.get(index).name()));
        }
        fields.addAll(added(counted));
        schema = new MessageType("offenders", fields);
        pages = Stream.generate(PlainPage::new)
                .limit(fields.size() - LISTS.size())
                .toArray(PlainPage[]::new);
    }

    /** The names of the columns that follow the key. */
    public static List<String> addedColumns(boolean counted) {
        return Lists.transform(added(counted), Type::getName);
    }

    /** Adds a row to the next file. The key is in its canonical encoding. */
    public void add(byte[] key, Finding found) {
        int column = 0;
        for (int at = 0; column < puts.size(); at += Encoding.length(key, at), column++) {
            puts.get(column).write(pages[column], key, at);
        }
        pages[column].add(found.shard());
        pages[column + 1].addSized(found.kind(), 0, found.kind().length);
        pages[column + 2].add(found.keep());
        pages[column + 3].add(found.allFiles());
        if (counted) {
            pages[column + 4].add(found.sourceRows());
            pages[column + 5].add(found.archiveRows());
        }
        lists.get(0).add(found.sourceFiles());
        lists.get(1).add(found.archiveFiles());
        lists.get(2).add(found.columns());
        rows++;
    }

    /** Gives the file, and begins another. Its keys are distinct and in no order, so neither a dictionary nor bounds would help them. */
    public byte[] finish() throws IOException {
        int count = rows;
        rows = 0;
        return ParquetBytes.write(schema, ParquetProperties.builder().build(), count, file -> {
            List<ColumnDescriptor> columns = schema.getColumns();
            for (int index = 0; index < pages.length; index++) {
                file.startColumn(columns.get(index), count, CompressionCodecName.ZSTD);
                endColumn(file, columns.get(index), pages[index].take(), count, count, PLAIN);
            }
            for (int index = 0; index < lists.size(); index++) {
                ColumnDescriptor column = columns.get(pages.length + index);
                TextLists.Pages texts = lists.get(index).take();
                file.startColumn(column, texts.entries(), CompressionCodecName.ZSTD);
                file.writeDictionaryPage(new DictionaryPage(
                        compress(texts.dictionary()), texts.dictionary().limit(), texts.texts(), PLAIN));
                endColumn(file, column, texts.data(), texts.entries(), count, RLE_DICTIONARY);
            }
        });
    }

    private static List<Type> added(boolean counted) {
        return Stream.of(PLAIN_COLUMNS, counted ? COUNTS : List.<Type>of(), LISTS)
                .flatMap(List::stream)
                .toList();
    }

    private void endColumn(
            ParquetFileWriter file,
            ColumnDescriptor column,
            ByteBuffer page,
            int values,
            int count,
            org.apache.parquet.column.Encoding encoding)
            throws IOException {
        file.writeDataPage(
                values,
                page.limit(),
                compress(page),
                Statistics.noopStats(column.getPrimitiveType()),
                count,
                RLE,
                RLE,
                encoding);
        file.endColumn();
    }

    private BytesInput compress(ByteBuffer plain) {
        int most = Math.toIntExact(Zstd.compressBound(plain.limit()));
        compressed = compressed.length < most ? new byte[most] : compressed;
        return BytesInput.from(compressed, 0, (int)
                Zstd.compressByteArray(compressed, 0, most, plain.array(), plain.arrayOffset(), plain.limit(), LEVEL));
    }
}
