package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.job.JobFile;
import shardproof.row.ColumnType;

/** A source's folder {@code name=value} is a column, which goes with the files when they are deleted. */
class SourceFolderColumnsTest {
    private static final String SOURCE = "path: 'src/shard={shard}/'";

    private SqlSite site;

    @BeforeEach
    void makeSite(@TempDir Path temporary) throws IOException {
        site = new SqlSite(temporary.toRealPath());
    }

    @Test
    void anArchiveWithoutTheColumnPassesOnlyIfTheJobLeavesItOut() throws IOException, SQLException {
        writeRegions();
        site.write("arc/a.parquet", "SELECT * FROM (VALUES (1, 'a'), (2, 'b')) t(id, body)");
        site.describe("body: string");
        assertThat(site.outcome()).isEqualTo("columns-differ");
        assertThat(site.verify().path("reason").asString()).contains("'region'", "uncompared");

        site.describe("body: string, region: string", SOURCE, "path: arc/", "optional: [region]");
        assertThat(site.outcome()).isEqualTo("MISMATCH");

        site.describe("body: string", SOURCE + ", uncompared: [region]", "path: arc/", "");
        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }

    @ParameterizedTest
    @CsvSource({"us, VERIFIED", "eu, MISMATCH"})
    void theFoldersValuesAreCompared(String second, String verdict) throws IOException, SQLException {
        writeRegions();
        site.write(
                "arc/a.parquet",
                "SELECT * FROM (VALUES (1, 'a', 'eu'), (2, 'b', '%s')) t(id, body, region)".formatted(second));
        assertThat(site.init().expect(0).out()).contains("folders hold the columns [region]");
        assertThat(JobFile.load(site.job()).job().typeOf("region")).isEqualTo(ColumnType.STRING);
        assertThat(site.outcome()).isEqualTo(verdict);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            0.1::FLOAT | float | 0.1 | VERIFIED
            0.1::DOUBLE | float | 0.1 | VERIFIED
            1e-7::FLOAT | float | 1e-07 | VERIFIED
            0.1::FLOAT | float | 0.10000000001 | columns-differ
            0.2::FLOAT | float | 0.1 | columns-differ
            'ab'::BLOB | bytes | 6162 | VERIFIED
            'ab'::BLOB | bytes | ab | VERIFIED
            unhex('61ff') | bytes | a%5CxFF | VERIFIED
            'ab'::BLOB | bytes | ac | columns-differ
            NULL::TEXT | string | NULL | VERIFIED
            NULL::INT | int | NULL | VERIFIED
            'NULL' | string | NULL | VERIFIED
            NULL::TEXT | string | %4EULL | columns-differ
            """)
    void aFolderAgreesWithItsFileInAnyWritersSpelling(String value, String type, String folder, String outcome)
            throws IOException, SQLException {
        site.write("src/shard=0/v=" + folder + "/a.parquet", "SELECT 1 AS id, " + value + " AS v");
        site.write("arc/a.parquet", "SELECT 1 AS id, " + value + " AS v");
        site.describe("v: " + type);
        assertThat(site.outcome()).isEqualTo(outcome);
    }

    @ParameterizedTest
    @CsvSource({"NULL, VERIFIED", "2, MISMATCH"})
    void aFolderThatThePatternSpellsOutFillsNoOptionalColumn(String archived, String verdict)
            throws IOException, SQLException {
        site.write("src/version=2/shard=0/a.parquet", "SELECT 1 AS id");
        site.write("arc/a.parquet", "SELECT 1 AS id, " + archived + "::INT AS version");
        site.describe("version: int", "path: 'src/version=2/shard={shard}/'", "path: arc/", "optional: [version]");
        assertThat(site.outcome()).isEqualTo(verdict);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            NULL | 'NULL' | value-invalid
            null | 'null' | value-invalid
            NULL | NULL::TEXT | value-invalid
            %4EULL | 'NULL' | VERIFIED
            __HIVE_DEFAULT_PARTITION__ | NULL::TEXT | VERIFIED
            __HIVE_DEFAULT_PARTITION__ | 'NULL' | MISMATCH
            """)
    void aFolderThatEnginesReadInTwoWaysGivesNoValue(String folder, String archived, String outcome)
            throws IOException, SQLException {
        site.write("src/shard=0/v=" + folder + "/a.parquet", "SELECT 1 AS id");
        site.write("arc/a.parquet", "SELECT 1 AS id, " + archived + " AS v");
        site.describe("v: string");
        assertThat(site.outcome()).isEqualTo(outcome);
    }

    @Test
    void initSaysThatTheArchiveLacksAFoldersColumn() throws IOException, SQLException {
        writeRegions();
        site.write("arc/a.parquet", "SELECT * FROM (VALUES (1, 'a'), (2, 'b')) t(id, body)");
        assertThat(site.init().expect(0).out()).contains("The archive lacks the source's columns [region]");
        assertThat(site.outcome()).isEqualTo("columns-differ");
    }

    @ParameterizedTest
    @CsvSource({
        "src/day=2027-01-03/shard={shard}/, VERIFIED",
        "src/day={*}/shard={shard}/, columns-differ",
        "src/{*}/shard={shard}/, columns-differ"
    })
    void aFolderThatThePatternSpellsOutIsNoColumn(String pattern, String outcome) throws IOException, SQLException {
        site.write("src/day=2027-01-03/shard=0/a.parquet", "SELECT 1 AS id, 'a' AS body");
        site.write("arc/a.parquet", "SELECT 1 AS id, 'a' AS body");
        site.describe("body: string", "path: '" + pattern + "'", "path: arc/", "");
        assertThat(site.outcome()).isEqualTo(outcome);
    }

    @ParameterizedTest
    @CsvSource({"eu, , VERIFIED", "us, , columns-differ", "us, region=, VERIFIED"})
    void aFileThatHoldsTheColumnMustAgreeWithItsFolder(String folder, String uncompared, String outcome)
            throws IOException, SQLException {
        site.write("src/shard=0/region=" + folder + "/a.parquet", "SELECT 1 AS id, 'eu' AS region");
        site.write("arc/a.parquet", "SELECT 1 AS id, 'eu' AS region");
        site.describe(
                "region: string",
                SOURCE + (uncompared == null ? "" : ", uncompared: [" + uncompared + "]"),
                "path: arc/",
                "");
        assertThat(site.outcome()).isEqualTo(outcome);
    }

    @ParameterizedTest
    @CsvSource({
        "501, int, 501, VERIFIED",
        "00501, int, 501, value-invalid",
        "00501, string, '''00501''', VERIFIED",
        "__HIVE_DEFAULT_PARTITION__, int, NULL::INT, VERIFIED",
        "9007199254740993, float, 9007199254740992::DOUBLE, value-invalid"
    })
    void aFoldersNameIsHeldToTheRulesForText(String name, String type, String archived, String outcome)
            throws IOException, SQLException {
        site.write("src/shard=0/v=" + name + "/a.parquet", "SELECT 1 AS id");
        site.write("arc/a.parquet", "SELECT 1 AS id, " + archived + " AS v");
        site.describe("v: " + type);
        assertThat(site.outcome()).isEqualTo(outcome);
    }

    private void writeRegions() throws IOException, SQLException {
        site.write("src/shard=0/region=eu/a.parquet", "SELECT 1 AS id, 'a' AS body");
        site.write("src/shard=0/region=us/a.parquet", "SELECT 2 AS id, 'b' AS body");
    }
}
