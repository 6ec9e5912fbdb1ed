package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.PathValues;
import shardproof.format.Tables;
import shardproof.job.JobFile;
import shardproof.row.Column;

/** Nothing of a value is lost on its way to the hash, in an array's text or a folder's name either. */
class ExactValuesTest {
    private SqlSite site;

    @BeforeEach
    void makeSite(@TempDir Path temporary) throws IOException {
        site = new SqlSite(temporary.toRealPath());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            '{0.1,9007199254740992,NaN}' | [0.1, 9007199254740992, 'NaN'::DOUBLE]::DOUBLE[] | list<float> | VERIFIED
            '{9007199254740993}' | [9007199254740992]::DOUBLE[] | list<float> | value-invalid
            '{12345678901234567890.12}' | [12345678901234567890.12]::DOUBLE[] | list<float> | value-invalid
            {'a': '{9007199254740993}'} | {'a': [9007199254740992]::DOUBLE[]} | struct<a: list<float>> | value-invalid
            12::DECIMAL(5,0) | '12' | decimal | VERIFIED
            12::DECIMAL(5,0) | '12'::BLOB | decimal | value-invalid
            """)
    void aValueIsReadExactlyOrRefused(String source, String archive, String type, String outcome)
            throws IOException, SQLException {
        writeSides(source, archive);
        site.describe("v: '" + type + "'");
        assertThat(site.outcome()).isEqualTo(outcome);
    }

    /** So that a shard which an earlier version released on such a file can still be audited. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            '{9007199254740993}' | [9007199254740992]::DOUBLE[] | list<float>
            ['{1,9007199254740993}', '{2}'] | [[1, 9007199254740992], [2]]::DOUBLE[][] | list<list<float>>
            '12'::BLOB | 12 | decimal
            ['12'::BLOB, NULL] | [12, NULL] | list<decimal>
            """)
    void anArchivesInexactValueKeepsItsFormerEncoding(String inexact, String former, String type)
            throws IOException, SQLException, FileFault {
        List<Column> columns = List.of(Column.parse("v", type));
        Tables.Read read = Tables.read(
                Tables.load(site.write("a.parquet", "SELECT " + inexact + " AS v")),
                columns,
                Tables.ARCHIVE,
                PathValues.NONE);
        assertThat(read.deferred().code()).isEqualTo(Code.VALUE_INVALID);
        assertThat(read.rows())
                .isEqualTo(Tables.read(Tables.load(site.write("b.parquet", "SELECT " + former + " AS v")), columns));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            0.1::DOUBLE | float | 0.1 | VERIFIED
            9007199254740992::DOUBLE | float | 9007199254740992 | VERIFIED
            9007199254740992::DOUBLE | float | 9007199254740993 | value-invalid
            'Nell' | string | Nell | VERIFIED
            'Null' | string | Null | read-back
            'Null' | string | %4Eull | VERIFIED
            """)
    void anArchivesFolderMustGiveItsValueBack(String value, String type, String folder, String outcome)
            throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, " + value + " AS v");
        site.write("arc/v=" + folder + "/a.parquet", "SELECT 1 AS id");
        site.describe("v: " + type, "path: 'src/shard={shard}/'", "path: 'arc/v={v}/'", "");
        assertThat(site.outcome()).isEqualTo(outcome);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            '{501,NULL}' | [501, NULL]::DECIMAL(9,0)[] | list<decimal>
            '{00501}' | [501]::DECIMAL(9,0)[] | string
            '{{00501}}' | [[501]]::DECIMAL(9,0)[][] | string
            '{1.50,2.25}' | [1.5, 2.25]::DECIMAL(5,2)[] | list<decimal>
            '{0.5,1e+300}' | [0.5, 1e300]::DOUBLE[] | list<float>
            '{1.10}' | [1.1]::DOUBLE[] | string
            '{9007199254740993}' | [9007199254740992]::DOUBLE[] | string
            '{a,b}' | ['a', 'b'] | list<string>
            '{2024-01-01T10:00:00+05:30}' | [TIMESTAMPTZ '2024-01-01 10:00:00+05:30'] | string
            '1.50' | 1.5::DECIMAL(5,2) | decimal
            '1.1' | 1.1::DECIMAL(5,2) | string
            '1.5' | 1.5::DOUBLE | string
            """)
    void initKeepsTextUnlessTheArchivesTypeGivesItBack(String source, String archive, String type)
            throws IOException, SQLException {
        writeSides(source, archive);
        assertThat(draftedType()).isEqualTo(type.equals("list<string>") ? type : "string");
        assertThat(JobFile.load(InitAndPlanTest.acceptProposals(site.job()))
                        .job()
                        .columns()
                        .getLast()
                        .typeText())
                .isEqualTo(type);
        if (!type.equals("string")) {
            assertThat(site.outcome()).isEqualTo("VERIFIED");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            '2024-01-01 10:00:00+00' | '2024-06-01 10:00:00+05:30' | TIMESTAMPTZ
            '2024-01-01 10:00:00+00' | '2024-06-01 10:00:00+05:30' | TIMESTAMPTZ::TEXT
            '12' | '012.0' | DECIMAL(9,0)
            '10:00:00' | '10:00:00.500' | TIME
            'true' | 'T' | BOOLEAN
            '2024-01-01' | '2024-01-01 00:00:00' | DATE::TEXT
            'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11' | 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A12' | UUID::TEXT
            """)
    void noDraftPassesWhatAnUnsampledRowLoses(String early, String late, String archived)
            throws IOException, SQLException {
        String rows = "SELECT i AS id, (CASE WHEN i = 59999 THEN %s ELSE %s END)::%s AS v FROM range(60000) t(i)";
        site.write("src/shard=0/a.parquet", rows.formatted(late, early, "TEXT"));
        site.write("arc/a.parquet", rows.formatted(late, early, archived));
        assertThat(draftedType()).isEqualTo("string");
        assertThat(site.outcome()).isNotEqualTo("VERIFIED");
    }

    @Test
    void initKeepsTheTextOfOneFileThoughAnotherHasAType() throws IOException, SQLException {
        String typed = "SELECT i AS id, TIMESTAMPTZ '2024-06-01 10:00:00+05:30' AS v FROM range(%d) t(i)";
        site.write("src/shard=0/a.parquet", typed.formatted(1));
        site.write("src/shard=0/b.parquet", "SELECT 1 AS id, '2024-06-01 10:00:00+05:30' AS v");
        site.write("arc/a.parquet", typed.formatted(2));
        assertThat(draftedType()).isEqualTo("string");
    }

    @ParameterizedTest
    @CsvSource({"net, net, VERIFIED", ".net, .net, path-hidden", "_a, _a, path-hidden", "_a, %5Fa, VERIFIED"})
    void aValueMayNotHideItsFolder(String value, String folder, String outcome) throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, '" + value + "' AS v");
        site.write("arc/" + folder + "/a.parquet", "SELECT 1 AS id");
        site.describe("v: string", "path: 'src/shard={shard}/'", "path: 'arc/{v}/'", "");
        assertThat(site.outcome()).isEqualTo(outcome);
    }

    @ParameterizedTest
    @CsvSource({
        "a, 007, value-invalid",
        "00000-0-00000000-0000-0000-0000-000000000000, 7, table-format",
        "a, 7, MISMATCH"
    })
    void aHiddenFolderConcealsNoFaultThatLeavesItsRowsInDoubt(String file, String number, String outcome)
            throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, '_a' AS v, 8 AS n");
        site.write("arc/_a/" + file + ".parquet", "SELECT 1 AS id, '" + number + "' AS n");
        site.describe("v: string, n: int", "path: 'src/shard={shard}/'", "path: 'arc/{v}/'", "");
        assertThat(site.outcome()).isEqualTo(outcome);
    }

    @Test
    void initKeepsTextOfWhichItHasSampledOnlyNulls() throws IOException, SQLException {
        String rows = "SELECT i AS id, CASE WHEN i = 9999 THEN %s END AS v FROM range(10000) t(i) ORDER BY i %s";
        site.write("src/shard=0/a.parquet", rows.formatted("'01.50'", "ASC"));
        site.write("arc/a.parquet", rows.formatted("1.5::DECIMAL(9,2)", "DESC"));
        assertThat(draftedType()).isEqualTo("string");
    }

    private String draftedType() {
        site.init().expect(0);
        return JobFile.load(site.job()).job().columns().getLast().typeText();
    }

    private void writeSides(String source, String archive) throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, " + source + " AS v");
        site.write("arc/a.parquet", "SELECT 1 AS id, " + archive + " AS v");
    }
}
