package shardproof.format.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.FileFormat.Compression;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.job.CsvDialect;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoding;
import shardproof.row.Values;

/** Whole CSV files as lists that tests can compare. NULL is null. */
public final class CsvFiles {
    private CsvFiles() {}

    static ReadOptions options(CsvDialect dialect, Compression compression) {
        return ReadOptions.PLAIN.in(new FileFormat.Csv(dialect, compression, false));
    }

    static List<List<String>> read(RowReader reader, byte[] file, ReadOptions options) throws FileFault {
        List<List<String>> rows = new ArrayList<>();
        reader.readRows(
                MemorySegment.ofArray(file), options, Map.of(), values -> rows.add(texts(reader.columns(), values)));
        return rows;
    }

    static List<String> texts(List<Column> columns, List<byte[]> values) {
        return IntStream.range(0, values.size())
                .mapToObj(at -> text(columns.get(at), values.get(at)))
                .toList();
    }

    public static byte[] gzip(byte[] text) {
        var out = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(out)) {
            gzip.write(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    public static byte[] zstd(byte[] text) {
        try (var zstd = new ZstdCompressCtx()) {
            return zstd.setChecksum(true).compress(text);
        }
    }

    static byte[] compress(Compression compression, byte[] text) {
        return switch (compression) {
            case NONE -> text;
            case GZIP -> gzip(text);
            case ZSTD -> zstd(text);
        };
    }

    private static String text(Column column, byte[] value) {
        if (Encoding.isNull(value, 0)) {
            return null;
        }
        return column.type() == ColumnType.STRING
                ? new String(value, Encoding.HEADER_BYTES, Encoding.payloadLength(value, 0), UTF_8)
                : Values.text(column, value);
    }
}
