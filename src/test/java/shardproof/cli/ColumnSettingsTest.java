package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Base64;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Json;
import tools.jackson.databind.JsonNode;

/** Intervals, defaults, units, texts for NULL and renamed columns, in files of DuckDB. */
class ColumnSettingsTest {
    private static final String SOURCE = "path: 'src/shard={shard}/'";
    private static final String ARCHIVE = "path: arc/";

    private SqlSite site;

    @BeforeEach
    void makeSite(@TempDir Path temporary) throws IOException {
        site = new SqlSite(temporary.toRealPath());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            interval | '1 mon' | | INTERVAL 1 MONTH | INTERVAL 30 DAY
            interval | 'P1DT1H' | | INTERVAL '1 day 1 hour' | '25:00:00'
            interval | '-838:59:59' | micros | -3020399000000 | 3020399000000
            interval | '10:00:00' | since-1970 | TIMESTAMP '1970-01-01 10:00:00' | TIMESTAMP '1970-01-02 10:00:00'
            time | '10:00:00' | millis | 36000000 | 36000001
            timestamp | TIMESTAMP '1969-12-31 23:59:59.5' | millis | -500 | 500
            timestamp | TIMESTAMP '2024-01-01' | seconds | TIMESTAMP '2024-01-01' | 1704067200000
            date | DATE '2024-01-01' | days | 19723 | 19724
            int | 2024 | year | DATE '2024-01-01' | DATE '2025-01-01'
            int | 258 | big-endian | unhex('0102') | unhex('0201')
            int | 18446744073709551614::UBIGINT | little-endian | unhex('feffffffffffffff') | unhex('fffffffffffffffe')
            bool | true | big-endian | unhex('01') | unhex('00')
            """)
    void anEqualValueVerifiesAndANearMissDoesNot(String type, String value, String unit, String equal, String nearMiss)
            throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, %s AS v".formatted(value));
        site.write("arc/a.parquet", "SELECT 1 AS id, %s AS v".formatted(equal));
        site.describe("v: " + type, SOURCE, ARCHIVE + (unit == null ? "" : ", units: {v: " + unit + "}"), "");
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        site.write("arc/a.parquet", "SELECT 1 AS id, %s AS v".formatted(nearMiss));
        assertThat(site.outcome()).isEqualTo("MISMATCH");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            int | year | DATE '2024-01-02'
            int | year | DATE 'infinity'
            int | big-endian | unhex('010203040506070809')
            bool | big-endian | unhex('02')
            time | seconds | 86401
            time | seconds | 18446744074
            date | days | 4294967296
            timestamp | nanos | 18446744073709551615::UBIGINT
            timestamp | millis | 1.5::DOUBLE
            """)
    void aValueThatAUnitCannotHoldExactlyIsRefused(String type, String unit, String value)
            throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, NULL AS v");
        site.write("arc/a.parquet", "SELECT 1 AS id, %s AS v".formatted(value));
        site.describe("v: " + type, SOURCE, ARCHIVE + ", units: {v: " + unit + "}", "");
        assertThat(site.outcome()).isEqualTo("value-invalid");
    }

    @Test
    void anEditOfAnySettingHasUnchangedFilesReadAgain() throws IOException, SQLException {
        site.write(
                "src/shard=0/a.parquet",
                "SELECT 1 AS id, 'none' AS note, TIMESTAMP '1970-01-01 00:00:05' AS t, 0 AS n");
        site.write("arc/a.parquet", "SELECT 1 AS id, NULL::TEXT AS remark, 5 AS t");
        site.describe(
                "note: string, t: timestamp, n: int",
                SOURCE + ", nulls: {note: none}",
                ARCHIVE + ", units: {t: seconds}, names: {note: [remark, note]}",
                "defaults: {n: 0}");
        String sound = Files.readString(site.job());
        for (String[] edit : new String[][] {
            {"note: none", "note: None", "MISMATCH"},
            {"t: seconds", "t: millis", "MISMATCH"},
            {"n: 0", "n: 1", "MISMATCH"},
            {"[remark, note]", "[comment, note]", "columns-differ"}
        }) {
            Files.writeString(site.job(), sound);
            assertThat(site.outcome()).isEqualTo("VERIFIED");
            Files.writeString(site.job(), sound.replace(edit[0], edit[1]));
            assertThat(site.outcome()).as(edit[1]).isEqualTo(edit[2]);
        }
    }

    @Test
    void theCertificateStatesEachSetting() throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, '0000-00-00' AS day");
        site.write("arc/a.parquet", "SELECT 1 AS id, NULL::INT AS d");
        site.describe(
                "day: date, note: string",
                SOURCE + ", nulls: {day: 0000-00-00}",
                ARCHIVE + ", units: {day: days}, names: {day: [day, d], note: remark}",
                "defaults: {note: ''}");
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        String payload = site.run("certificate", site.job(), "--shard", 0)
                .expect(0)
                .json()
                .path("payload")
                .asString();
        JsonNode stated =
                Json.MAPPER.readTree(Base64.getDecoder().decode(payload)).path("predicate");
        assertThat(stated.path("defaults")).hasToString("{\"note\":\"\"}");
        assertThat(stated.path("source").path("nulls")).hasToString("{\"day\":\"0000-00-00\"}");
        assertThat(stated.path("archive").path("units")).hasToString("{\"day\":\"days\"}");
        assertThat(stated.path("archive").path("names")).hasToString("{\"day\":[\"d\",\"day\"],\"note\":\"remark\"}");
    }

    @Test
    void aStoredNullStaysNullAndASourcesFolderWinsOverTheDefault() throws IOException, SQLException {
        site.describe("n: int", SOURCE, ARCHIVE, "defaults: {n: 7}");
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id");
        site.write("src/shard=0/n=8/a.parquet", "SELECT 2 AS id");
        for (String[] archived :
                new String[][] {{"7", "8", "VERIFIED"}, {"NULL", "8", "MISMATCH"}, {"7", "7", "MISMATCH"}}) {
            site.write(
                    "arc/a.parquet",
                    "SELECT * FROM (VALUES (1, %s), (2, %s)) t(id, n)".formatted(archived[0], archived[1]));
            assertThat(site.outcome()).isEqualTo(archived[2]);
        }
    }

    @Test
    void onlyExactlyTheTextIsNullInAFileOrASourcesFolder() throws IOException, SQLException {
        site.describe("day: date", SOURCE + ", nulls: {day: 0000-00-00}", ARCHIVE, "");
        site.write("src/shard=0/a.parquet", "SELECT range AS id, '0000-00-00' AS day FROM range(1, 3000)");
        site.write("src/shard=0/day=0000-00-00/a.parquet", "SELECT 0 AS id");
        site.write("arc/a.parquet", "SELECT range AS id, NULL::DATE AS day FROM range(3000)");
        assertThat(site.outcome()).isEqualTo("VERIFIED");

        site.write("src/shard=0/a.parquet", "SELECT range AS id, '2024-00-00' AS day FROM range(1, 3000)");
        assertThat(site.outcome()).isEqualTo("value-invalid");
    }

    @Test
    void aFileHasOneOfAColumnsNames() throws IOException, SQLException {
        site.describe("author: int", SOURCE, ARCHIVE + ", names: {author: [owner, author]}", "");
        site.write("src/shard=0/a.parquet", "SELECT range AS id, range AS author FROM range(2)");
        site.write("arc/old.parquet", "SELECT 0 AS id, 0 AS owner");
        for (String[] later : new String[][] {
            {", 1 AS author", "VERIFIED"},
            {", 2 AS author", "MISMATCH"},
            {", 1 AS author, 1 AS owner", "columns-differ"},
            {"", "columns-differ"}
        }) {
            site.write("arc/new.parquet", "SELECT 1 AS id" + later[0]);
            assertThat(site.outcome()).isEqualTo(later[1]);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            int | 7 | 7 | 8
            string | '' | '' | NULL::TEXT
            string | a default that is longer than two words | 'a default that is longer than two words' | 'another'
            """)
    void aColumnWithADefaultMayBeAddedAfterARelease(String type, String given, String held, String other)
            throws IOException, SQLException {
        Path released = site.write("src/shard=0/a.parquet", "SELECT 1 AS id, 'a' AS body");
        site.write("arc/a.parquet", "SELECT 1::BIGINT AS id, 'a' AS body");
        site.describe("body: string");
        site.run("verify", site.job(), "--release", "--shards", 0).expect(0);
        Files.delete(released);

        site.describe("body: string, added: " + type, SOURCE, ARCHIVE, "defaults: {added: " + given + "}");
        assertThat(site.outcome()).isEqualTo("VERIFIED");
        site.write("arc/a.parquet", "SELECT 1 AS id, 'a' AS body, %s AS added".formatted(held));
        assertThat(site.outcome()).isEqualTo("VERIFIED");
        site.run("audit", site.job()).expect(0);
        site.write("arc/a.parquet", "SELECT 1 AS id, 'a' AS body, %s AS added".formatted(other));
        site.run("audit", site.job()).expect(1);

        site.describe("body: string, added: " + type, SOURCE, ARCHIVE, "defaults: {added: 8}");
        site.run("verify", site.job()).expect(2);
        site.describe("body: string", SOURCE, ARCHIVE, "defaults: {body: a}");
        site.run("verify", site.job()).expect(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            | | defaults: {id: 0}
            | | defaults: {n: x}
            | | defaults: {n: 007}
            | | defaults: {note: null}
            | | defaults: {other: 0}
            | | "defaults: {n: 0}\\noptional: [n]"
            | | "defaults: {n: 0}\\nrange: {column: n, from: 1}"
            | path: 'arc/{n}/' | defaults: {n: 0}
            | path: 'arc/{note}/', nulls: {note: x} |
            nulls: {id: x} | |
            units: {n: days} | |
            units: {span: weeks} | |
            names: {n: []} | |
            names: {n: [n, note]} | |
            names: {n: [a, b]}, uncompared: [b] | |
            """)
    void aSettingThatCannotHoldIsAnErrorWithItsLine(String source, String archive, String more) throws IOException {
        site.describe(
                "n: int, note: string, span: interval",
                SOURCE + (source == null ? "" : ", " + source),
                archive == null ? ARCHIVE : archive,
                more == null ? "" : more.translateEscapes());
        assertThat(site.run("verify", site.job()).expect(2).err()).containsPattern("job.yaml.{1,8}[5-7]");
    }

    @Test
    void noDefaultStandsForFoldersThatAReleaseLeftOut() throws IOException, SQLException {
        Path released = site.write("src/shard=0/p=5/a.parquet", "SELECT 1 AS id, 1 AS n");
        site.write("arc/a.parquet", "SELECT 1::BIGINT AS id, 1 AS n");
        site.describe("n: int", SOURCE + ", uncompared: [p=]", ARCHIVE, "");
        site.run("verify", site.job(), "--release", "--shards", 0).expect(0);
        Files.delete(released);

        site.describe("n: int, p: int", SOURCE, ARCHIVE, "defaults: {p: 0}");
        site.run("verify", site.job()).expect(2);
    }

    @ParameterizedTest
    @CsvSource({"Q, VERIFIED", "P, read-back"})
    void noUncomparedColumnMayStandInForAnAbsentOne(String other, String outcome) throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, 0 AS p");
        site.write("arc/a.parquet", "SELECT 1 AS id, 5 AS " + other);
        site.describe("p: int", SOURCE, ARCHIVE + ", uncompared: [" + other + "]", "defaults: {p: 0}");
        assertThat(site.outcome()).isEqualTo(outcome);
    }

    @Test
    void anIntervalIsNoKey() throws IOException {
        site.describe("span: interval");
        Files.writeString(site.job(), Files.readString(site.job()).replace("[id]", "[id, span]"));
        site.run("verify", site.job()).expect(2);
    }

    @ParameterizedTest
    @CsvSource({"arc/00:00.parquet, colon-in-name", "arc/00:00/a.parquet, ''"})
    void onlyAColonInALocalArchiveFilesOwnNameKeepsSparkOut(String file, String warning)
            throws IOException, SQLException {
        site.write("src/shard=0/00:00.parquet", "SELECT 1 AS id, 1 AS n");
        site.write(file, "SELECT 1 AS id, 1::BIGINT AS n");
        site.describe("n: int");

        assertThat(site.outcome()).isEqualTo("VERIFIED");
        assertThat(site.verify().at("/warnings/0/kind").asString("")).isEqualTo(warning);
    }

    @ParameterizedTest
    @CsvSource({"arc/b.parquet._COPYING_", "arc/batch._COPYING_/b.parquet"})
    void anUnfinishedCopyInTheArchiveIsRefusedUnlessItIsSkipped(String copy) throws IOException, SQLException {
        site.write("src/shard=0/a.parquet", "SELECT 1 AS id, 1 AS n");
        site.write(copy, "SELECT 1 AS id, 1::BIGINT AS n");
        site.describe("n: int");
        assertThat(site.outcome()).isEqualTo("path-hidden");

        site.describe("n: int", SOURCE, ARCHIVE + ", skip: ['*._COPYING_']", "");
        assertThat(site.outcome()).isEqualTo("MISMATCH");
        site.write("arc/a.parquet", "SELECT 1 AS id, 1::BIGINT AS n");
        assertThat(site.outcome()).isEqualTo("VERIFIED");
    }
}
