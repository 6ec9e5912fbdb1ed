package shardproof.benchmark;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.MessageType;
import shardproof.generate.FileLayout;
import shardproof.generate.PageCompressor;

/**
 * Has parquet-java write uncompressed files again, with its default settings. Each line of standard input names the
 * file to read, the file to write, the codec and the page version, separated by tabs.
 */
final class Rewrite {
    private Rewrite() {}

    static void main() throws IOException {
        for (String line = IO.readln(); line != null; line = IO.readln()) {
            List<String> words = Splitter.on('\t').splitToList(line);
            rewrite(
                    Path.of(words.get(0)),
                    Path.of(words.get(1)),
                    new Codecs(new PageCompressor(FileLayout.Codec.valueOf(words.get(2)))),
                    WriterVersion.fromString(words.get(3)));
            IO.println("written");
        }
    }

    private static void rewrite(Path from, Path to, Codecs codecs, WriterVersion version) throws IOException {
        var configuration = new PlainParquetConfiguration();
        var options = ParquetReadOptions.builder(configuration).withCodecFactory(codecs);
        try (ParquetFileReader reader = ParquetFileReader.open(new LocalInputFile(from), options.build())) {
            MessageType schema = reader.getFileMetaData().getSchema();
            try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new LocalOutputFile(to))
                    .withConf(configuration)
                    .withType(schema)
                    .withWriterVersion(version)
                    .withCodecFactory(codecs)
                    .withCompressionCodec(codecs.compressor.getCodecName())
                    .build()) {
                for (PageReadStore pages; (pages = reader.readNextRowGroup()) != null; ) {
                    RecordReader<Group> rows = new ColumnIOFactory()
                            .getColumnIO(schema)
                            .getRecordReader(pages, new GroupRecordConverter(schema));
                    for (long row = 0; row < pages.getRowCount(); row++) {
                        writer.write(rows.read());
                    }
                }
            }
        }
        codecs.compressor.release();
    }

    /** The library's own codecs need Hadoop's runtime. */
    private record Codecs(PageCompressor compressor) implements CompressionCodecFactory {
        @Override
        public BytesInputCompressor getCompressor(CompressionCodecName codec) {
            return compressor;
        }

        @Override
        public BytesInputDecompressor getDecompressor(CompressionCodecName uncompressed) {
            return new BytesInputDecompressor() {
                @Override
                public BytesInput decompress(BytesInput page, int size) {
                    return page;
                }

                @Override
                public void decompress(ByteBuffer page, int storedSize, ByteBuffer output, int size) {
                    output.put(page);
                }

                @Override
                public void release() {}
            };
        }

        @Override
        public void release() {}
    }
}
