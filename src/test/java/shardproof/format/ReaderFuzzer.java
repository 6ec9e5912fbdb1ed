package shardproof.format;

import com.google.common.base.Enums;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;
import shardproof.format.parquet.LibraryReader;
import shardproof.format.parquet.ParquetReader;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;
import shardproof.row.Encoding;

/** Jazzer's target, run by scripts/fuzz-reader: any bytes give a {@link FileFault}, or the rows that parquet-java gives. */
public final class ReaderFuzzer {
    /** A few bytes can stand for billions of rows. */
    private static final int MOST_ROWS = 5000;

    enum Outcome {
        REFUSED,
        SAME_ROWS,
        /** parquet-java is stricter on parts of a file that the reader does not use, such as statistics. */
        NOT_COMPARED
    }

    private ReaderFuzzer() {}

    /** Writes the first inputs to the folder that is named. */
    static void main(String[] arguments) throws IOException {
        List<byte[]> seeds = seeds();
        for (int i = 0; i < seeds.size(); i++) {
            Files.write(Path.of(arguments[0], "seed-" + i), seeds.get(i));
        }
    }

    /** Small files, mostly uncompressed and without CRCs, so that a changed byte reaches the decoders. */
    static List<byte[]> seeds() {
        List<CompressionCodec> codecs = List.of(
                CompressionCodec.SNAPPY,
                CompressionCodec.GZIP,
                CompressionCodec.ZSTD,
                CompressionCodec.LZ4,
                CompressionCodec.LZ4_RAW);
        Stream<TestFile> random = IntStream.range(0, 300)
                .mapToObj(seed -> new RandomFiles(seed)
                        .next(24, 2, seed % 4 == 0 ? codecs : List.of(CompressionCodec.UNCOMPRESSED)));
        Stream<TestFile> text = Stream.of(
                        TestColumn.text("TIMESTAMP", "2027-01-05 14:00:00.25+00", "0044-03-15T12:00:00-04:56:02 BC"),
                        TestColumn.text("DATE", "2027-01-05", "-infinity"),
                        TestColumn.text("UUID", "0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197"),
                        TestColumn.text("DECIMAL", "-12.50", "123456789012345678901234.5e-100", "NaN"),
                        TestColumn.text("TIME", "23:59:59.5", "24:00:00"),
                        TestColumn.text("INTERVAL", "P1Y-2M3W4DT5H6M7.5S", "1 year 2 mons -3 days -838:59:59.5"),
                        TestColumn.text("JSONB", "{\"b\": [1.50, null], \"a\": \"\\u00e9\"}"),
                        TestColumn.text("LIST", "{{1,NULL},{\"3\",4}}", "{}"),
                        TestColumn.text("INT", "7", "18446744073709551615"))
                .map(TestFile::new);
        Stream<TestFile> noted = Stream.of(
                        List.of(
                                "org.apache.spark.sql.parquet.row.metadata",
                                "{'type':'struct','fields':[{'name':'v','type':'decimal(9,2)'},{'name':'w','type':{'type':'array','elementType':'interval day'}}]}"),
                        List.of(
                                "parquet.avro.schema",
                                "{'type':'record','name':'r','fields':[{'name':'v','aliases':['w'],'type':['null',{'type':'long','logicalType':'time-micros','scale':1}]}]}"),
                        List.of(
                                "pandas",
                                "{'index_columns':[{'kind':'range','name':null,'start':0,'stop':1,'step':1}],'columns':[{'name':'v','field_name':'v'}]}"),
                        List.of("geo", "{'columns':{'w':{}}}"))
                .map(note -> new TestFile(TestColumn.longs("v", 1))
                        .metadata(note.getFirst(), note.getLast().replace('\'', '"')));
        Stream<byte[]> nested = IntStream.range(0, 100)
                .mapToObj(seed ->
                        new RandomNestedFiles(seed, true).next(6, 1 + seed % 2).file());
        return Stream.concat(
                        Streams.concat(random, text, noted)
                                .map(file ->
                                        file.editHeaders(PageHeader::unsetCrc).bytes()),
                        nested)
                .toList();
    }

    /** A column named after a type is read as that type, which lets the fuzzer reach the conversions of text. */
    private static Column typedByName(Column column) {
        ColumnType type = Enums.getIfPresent(ColumnType.class, column.name()).orNull();
        if (type == ColumnType.LIST) {
            return Column.parse(column.name(), "list<list<int>>");
        }
        return type == null || type.isNested() ? column : new Column(column.name(), type);
    }

    /** The hash takes a value's two words whole, so it would see stray bytes there which the encoding leaves out. */
    private static void checkWords(ColumnVector vector) {
        var encoder = new Encoder();
        for (int row = 0; row < vector.size(); row++) {
            encoder.clear();
            vector.encode(row, encoder);
            byte[] head = Arrays.copyOfRange(
                    encoder.toByteArray(), Encoding.HEADER_BYTES, Encoding.HEADER_BYTES + ColumnVector.HEAD_BYTES);
            if (vector.firstWords()[row] != Encoding.longAt(head, 0)
                    || vector.secondWords()[row] != Encoding.longAt(head, Long.BYTES)) {
                throw new AssertionError("the words of row " + row + " are not its payload, padded with zeros");
            }
        }
    }

    /** {@link Tables#read} compares a read in parts with a whole one. */
    private static void checkParts(MemorySegment file, List<Column> columns) {
        try {
            var _ = Tables.read(file, columns, Tables.ARCHIVE, PathValues.NONE);
        } catch (FileFault e) {
            throw new AssertionError("a file that was read is refused", e);
        }
    }

    /** A file that was read whole must give the same rows again, whichever are chosen. */
    private static void checkSecondRead(MemorySegment file, List<Column> columns, List<List<String>> rows) {
        IntPredicate chosen = row -> row % 7 == 3 && row / 100 % 2 == 0;
        List<List<String>> expected = IntStream.range(0, rows.size())
                .filter(chosen)
                .mapToObj(rows::get)
                .toList();
        try {
            if (!columns.isEmpty()
                    && !Tables.readAgain(FileContent.of(file), columns, 0, chosen)
                            .equals(expected)) {
                throw new AssertionError("a second read gives other rows");
            }
        } catch (FileFault e) {
            throw new AssertionError("a second read fails", e);
        }
    }

    /** Leaving its columns uncompared never spoils a sound archive file. */
    private static void checkUncompared(MemorySegment file, List<Column> columns) {
        var options = new ReadOptions(Map.of(), Set.copyOf(Column.names(columns)), Set.of(), true);
        try {
            FileFault fault =
                    Tables.read(file, List.of(), options, PathValues.NONE).deferred();
            if (fault != null
                    && Tables.read(file, columns, Tables.ARCHIVE, PathValues.NONE)
                                    .deferred()
                            == null) {
                throw fault;
            }
        } catch (FileFault e) {
            throw new AssertionError("a file is refused only if its columns are uncompared", e);
        }
    }

    public static void fuzzerTestOneInput(byte[] bytes) {
        check(bytes);
    }

    static Outcome check(byte[] bytes) {
        MemorySegment file = MemorySegment.ofArray(bytes);
        List<Column> columns;
        List<List<String>> rows = new ArrayList<>();
        try {
            columns =
                    Tables.columns(file).stream().map(ReaderFuzzer::typedByName).toList();
            try (RowReader reader = new ParquetReader(columns)) {
                reader.readRows(file, ReadOptions.PLAIN, Map.of(), values -> {
                    rows.add(Tables.hex(values));
                    if (rows.size() > MOST_ROWS) {
                        throw FileFault.damaged("enough");
                    }
                });
                // As an archive, so that the read-back checks run too.
                reader.read(FileContent.of(file), Tables.ARCHIVE, PathValues.NONE, RowReader.RowGroups.ALL, batch -> {
                    for (int column = 0; column < columns.size(); column++) {
                        checkWords(batch.column(column));
                    }
                });
            }
        } catch (FileFault e) {
            return Outcome.REFUSED;
        }
        checkSecondRead(file, columns, rows);
        checkParts(file, columns);
        checkUncompared(file, columns);
        List<List<String>> expected;
        try {
            expected = LibraryReader.read(bytes, columns);
        } catch (IOException | FileFault | RuntimeException | OutOfMemoryError | AssertionError e) {
            return Outcome.NOT_COMPARED;
        }
        if (!rows.equals(expected)) {
            throw new AssertionError("read " + rows + ", and parquet-java " + expected);
        }
        return Outcome.SAME_ROWS;
    }
}
