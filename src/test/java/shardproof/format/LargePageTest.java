package shardproof.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.format.parquet.ParquetReader;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;

/** A page of many megabytes is read through a window, unless it has a CRC. Both ways must give the same rows or fault. */
@Tag("slow")
@ParameterizedClass
@EnumSource(
        value = CompressionCodec.class,
        names = {"UNCOMPRESSED", "SNAPPY", "ZSTD"})
class LargePageTest {
    private static final List<Column> COLUMNS =
            List.of(new Column("id", ColumnType.INT), new Column("body", ColumnType.STRING));
    private static final int ROWS = 9000;

    private final Random random = new Random(1);
    private final CompressionCodec codec;
    private final Object[] values = new Object[ROWS];
    private long longestSlice;

    /** Neighbours repeat each other, their lengths too, which the check of UTF-8 overwrites. */
    LargePageTest(CompressionCodec codec) {
        this.codec = codec;
        for (int row = 1; row < ROWS; row++) {
            values[row] = random.nextBoolean()
                    ? values[Math.max(0, row - 1 - random.nextInt(20))]
                    : random.nextInt(20) == 0 ? null : text(random.nextInt(row % 500 == 0 ? 200_000 : 4500));
        }
    }

    @Test
    void aSoundPageIsNeverFetchedWhole() throws FileFault {
        values[100] = text(5 << 20);

        assertThat(outcome(file().editHeaders(PageHeader::unsetCrc))).isEqualTo(expected());
        assertThat(longestSlice).isLessThan(1 << 20);
    }

    @Test
    void aValueThatFitsNoWindowIsReadAllTheSame() throws FileFault {
        values[ROWS / 2] = text(5 << 20);

        assertThat(outcome(file().editHeaders(PageHeader::unsetCrc))).isEqualTo(expected());
    }

    @Test
    void aSecondReadSkipsWithinThePage() throws FileFault {
        assertThat(Tables.readAgain(
                        content(file().editHeaders(PageHeader::unsetCrc)), COLUMNS, 0, row -> row % 2999 == 2))
                .hasSize(4)
                .isEqualTo(Tables.readAgain(FileContent.of(file().segment()), COLUMNS, 0, row -> row % 2999 == 2));
        assertThat(longestSlice).isLessThan(1 << 20);
    }

    @Test
    void damageGivesTheSameRowsOrFault() throws FileFault {
        for (int seed = 0; seed < Integer.getInteger("reader.cases", 100) / 12; seed++) {
            UnaryOperator<byte[]> damage = damage(seed / 2);
            TestFile file = seed % 2 == 0 ? file().editCompressed(damage) : file().editValues(damage);
            String due = outcome(file);

            assertThat(outcome(file.editHeaders(PageHeader::unsetCrc)))
                    .as("seed %d", seed)
                    .isEqualTo(due);
        }
    }

    /** Cuts a page short, adds zeros or a further value, or flips a bit. */
    private static UnaryOperator<byte[]> damage(int kind) {
        return page -> {
            byte[] damaged = Arrays.copyOf(page, page.length + (kind == 0 ? -1 : kind < 3 ? 5 : 0));
            if (kind > 1) {
                damaged[kind == 2 ? page.length : new Random(kind).nextInt(page.length)] ^=
                        (byte) (1 << (kind - 2) % 8);
            }
            return damaged;
        };
    }

    private String text(int length) {
        byte[] letters = new byte[length];
        random.nextBytes(letters);
        for (int i = 0; i < length; i++) {
            letters[i] &= 0x7f;
        }
        return new String(letters, UTF_8) + "é";
    }

    private TestFile file() {
        return new TestFile(
                TestColumn.longs("id", LongStream.range(0, ROWS).boxed().toArray()),
                TestColumn.text("body", values).compressed(codec));
    }

    private String expected() {
        var all = new Encoder();
        for (Object value : values) {
            if (value == null) {
                all.putNull();
            } else {
                byte[] bytes = value.toString().getBytes(UTF_8);
                all.putBytes(ColumnType.STRING, bytes, 0, bytes.length);
            }
        }
        return Hashing.sha256().hashBytes(all.toByteArray()).toString();
    }

    private String outcome(TestFile file) {
        Hasher rows = Hashing.sha256().newHasher();
        var encoder = new Encoder();
        try (RowReader reader = new ParquetReader(COLUMNS)) {
            FileFault deferred = reader.read(content(file), Tables.ARCHIVE, PathValues.NONE, (_, _) -> true, batch -> {
                        encoder.clear();
                        batch.column(0);
                        for (int row = 0; row < batch.size(); row++) {
                            batch.column(1).encode(row, encoder);
                        }
                        rows.putBytes(encoder.array(), 0, encoder.size());
                    })
                    .deferredFault();
            return rows.hash() + (deferred == null ? "" : deferred.getMessage());
        } catch (FileFault e) {
            return e.getMessage();
        }
    }

    private FileContent content(TestFile file) {
        MemorySegment bytes = file.segment();
        return new FileContent() {
            @Override
            public long size() {
                return bytes.byteSize();
            }

            @Override
            public boolean isWhole() {
                return true;
            }

            @Override
            public MemorySegment slice(long offset, long length) {
                longestSlice = Math.max(longestSlice, length);
                return bytes.asSlice(offset, length);
            }
        };
    }
}
