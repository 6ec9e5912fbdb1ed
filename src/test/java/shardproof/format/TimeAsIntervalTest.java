package shardproof.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.row.ColumnType.INTERVAL;

import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.row.Column;

/** Polars reads a TIME outside a day as NULL, and pyarrow wraps it. */
class TimeAsIntervalTest {
    @ParameterizedTest
    @CsvSource({"0, true", "86400, true", "86401, false", "-1, false"})
    void onlyASourcesTimeMayLeaveTheDay(long seconds, boolean fitForArchive) throws FileFault {
        var file = new TestFile(TestColumn.longs("v", seconds * 1_000_000).as(ConvertedType.TIME_MICROS)).segment();
        List<Column> columns = List.of(new Column("v", INTERVAL));
        List<List<String>> rows = Tables.read(file, columns);
        assertThat(Tables.text(INTERVAL, rows.getFirst().getFirst())).isEqualTo("P0M0DT" + seconds + "S");
        if (fitForArchive) {
            Tables.Read read = Tables.read(file, columns, Tables.ARCHIVE, PathValues.NONE);
            assertThat(read.rows()).isEqualTo(rows);
            assertThat(read.deferred()).isNull();
            assertThat(read.warnings().contains(new Flaw("v", Misreading.END_OF_DAY)))
                    .isEqualTo(seconds == 86_400);
        } else {
            assertThatThrownBy(() -> Tables.read(file, columns, Tables.ARCHIVE, PathValues.NONE))
                    .isInstanceOfSatisfying(
                            FileFault.class, fault -> assertThat(fault.code()).isEqualTo(Code.VALUE_INVALID));
        }
    }
}
