package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.SideSettings;
import shardproof.oracle.DuckDb;
import shardproof.row.Column;
import shardproof.row.ColumnType;

@Tag("slow")
class InitAndPlanTest {
    /** 40 tenants with 30 rows each. */
    private static final String ROWS = "(SELECT 1000 + i % 40 AS tenant, i // 40 AS id, i FROM range(1200) t(i))";

    private Path top;
    private Path draft;

    @BeforeEach
    void makeFolder(@TempDir Path temporary) throws IOException {
        top = temporary.toRealPath();
        draft = top.resolve("draft.yaml");
    }

    @ParameterizedTest
    @ValueSource(strings = {"workspace", "document"})
    void initFindsTheGeneratorsJobDespiteItsDamage(String shardBy) throws IOException {
        Result.run(
                        "generate",
                        "--out",
                        top,
                        "--rows",
                        6000,
                        "--workspaces",
                        60,
                        "--shards",
                        6,
                        "--seed",
                        3,
                        "--shard-by",
                        shardBy)
                .expect(0);
        Job written = JobFile.load(top.resolve("job.yaml")).job();
        runInit().expect(0);
        Job guessed = JobFile.load(acceptProposals(draft)).job();
        assertThat(guessed.columns()).containsExactlyInAnyOrderElementsOf(written.columns());
        assertThat(guessed.key()).containsExactlyInAnyOrderElementsOf(written.key());
        assertThat(guessed.shardColumn()).isEqualTo(written.shardColumn());
        assertThat(guessed.mapSha256()).isNull();
        assertThat(guessed.archivePath()).isEqualTo(written.archivePath());
        assertThat(paths(guessed)).isEqualTo(paths(written));
        assertThat(Result.run("plan", draft).expect(0).out()).contains("The sample fits the job");

        Files.delete(draft);
        runInit().expect(0);
        assertThat(JobFile.load(acceptProposals(draft)).job().name()).isEqualTo(guessed.name());
        draft = top.resolve("another-month.yaml");
        runInit().expect(0);
        assertThat(JobFile.load(acceptProposals(draft)).job().name()).isNotEqualTo(guessed.name());
    }

    @Test
    void initReconcilesTheTypesOfBothSides() throws SQLException, IOException {
        String time = "TIMESTAMP '2020-01-01' + to_seconds(i)";
        String same = "md5(i::TEXT) AS hash, lpad(i::TEXT, 6, '0') AS zip, (" + time
                + ")::DATE::TEXT AS day, i / 8 AS \"a: #b'\"";
        write(
                "source",
                "tenant::DECIMAL(20,0) AS tenant, id, md5(id::TEXT)::UUID::TEXT AS owner, (%s)::TEXT AS seen, '1.50' AS price, %s, tenant %% 4 AS shard"
                        .formatted(time, same),
                "shard");
        write(
                "archive",
                "tenant, id, md5(id::TEXT)::UUID AS owner, %s AS seen, 1.5 AS price, %s".formatted(time, same),
                "tenant");
        assertThat(runInit().expect(0).out()).contains("The source holds [owner, seen, price, day] as text");
        Job job = JobFile.load(acceptProposals(draft)).job();
        assertThat(job.columns())
                .containsExactly(
                        new Column("tenant", ColumnType.INT),
                        new Column("id", ColumnType.INT),
                        new Column("owner", ColumnType.UUID),
                        new Column("seen", ColumnType.TIMESTAMP),
                        new Column("price", ColumnType.DECIMAL),
                        new Column("hash", ColumnType.STRING),
                        new Column("zip", ColumnType.STRING),
                        new Column("day", ColumnType.DATE),
                        new Column("a: #b'", ColumnType.FLOAT));
        assertThat(job.key()).containsExactly("tenant", "id");
        assertThat(job.archivePath()).isEqualTo(top + "/archive/tenant={tenant}/");
        assertThat(Result.run("plan", draft).expect(0).out()).containsPattern("Rows +1,200 +1,200\n");
    }

    /** The source's texts are each case's expression; the archive holds them cast to its type. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            i::TEXT | BIGINT | int
            lpad(i::TEXT, 5, '0') | BIGINT | string
            '+' ~ i | BIGINT | string
            ['t', 'f'][1 + i % 2] | BOOLEAN | bool
            ['T', '1'][1 + i % 2] | BOOLEAN | string
            ['1.1', '1.10'][1 + i % 2] | DECIMAL(5,2) | string
            '2024-01-01 10:00:00+00' | TIMESTAMPTZ | timestamp
            '2024-01-01 10:00:00+05:30' | TIMESTAMPTZ | string
            '2024-01-01 10:00:00+05:30' | TEXT | string
            ['2024-01-01 10:00:00', '2024-01-02T10:00:00Z'][1 + i % 2] | TEXT | string
            (i % 2)::INT | BOOLEAN | bool
            (i % 3)::INT | BOOLEAN | int
            TIMESTAMP '2024-01-01 10:00:00' | DATE | timestamp
            """)
    void initKeepsTheSourcesTypeUnlessNothingIsLost(String value, String archived, String type)
            throws SQLException, IOException {
        String expression = "(" + value.replace("~", "||") + ")";
        write("source", "tenant, id, " + expression + " AS v, tenant % 4 AS shard", "shard");
        write("archive", "tenant, id, " + expression + "::" + archived + " AS v", "tenant");
        boolean onlyProposed =
                (value.startsWith("'") && type.equals("timestamp")) || (value.startsWith("['") && type.equals("bool"));
        assertThat(init().typeOf("v").text()).isEqualTo(onlyProposed ? "string" : type);
        assertThat(JobFile.load(acceptProposals(draft)).job().typeOf("v").text())
                .isEqualTo(type);
    }

    @Test
    void initProposesSettingsButLeavesNoSourceColumnOut() throws SQLException, IOException {
        write(
                "source",
                "tenant, id, i AS author_id, 'x' || i AS secret, NULL::TEXT AS unused, tenant % 4 AS shard",
                "shard");
        write("archive", "tenant, id, i AS writer, now() AS _loaded, 2020 + id % 3 AS year", "(year, tenant)");
        Files.writeString(top.resolve("archive/year=2020/tenant=1000/_committed_123"), "{}");
        assertThat(runInit().expect(0).out()).contains("The archive lacks the source's columns [secret]");
        Job job = JobFile.load(draft).job();
        assertThat(Column.names(job.columns())).containsExactly("tenant", "id", "author_id", "secret", "unused");
        assertThat(job.archivePath()).isEqualTo(top + "/archive/year={*}/tenant={tenant}/");
        assertThat(job.archiveSettings()).isEqualTo(SideSettings.NONE);

        Job accepted = JobFile.load(acceptProposals(draft)).job();
        assertThat(accepted.optional()).containsExactly("unused");
        assertThat(accepted.archiveSettings())
                .isEqualTo(new SideSettings(
                        null, Map.of("author_id", "writer"), List.of("_loaded"), List.of("_committed_*")));
        assertThat(accepted.settingsOf(0)).isEqualTo(SideSettings.NONE);
    }

    static Path acceptProposals(Path file) throws IOException {
        String text = Files.readString(file).replaceAll("(?m)^.*\\n(?=.*# proposed in place of the line above)", "");
        return Files.writeString(file, text.replaceAll("(?m)^( *)# (.*# proposed)", "$1$2"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            shard-%1$03d-2027-01-0%2$d/app/public.t/1 | shard-{shard}-{*}/app/public.t/
            2027-01-0%2$d-db%1$d/app_%1$d/app_%1$d.t | {*}-db{shard}/app_{shard}/app_{shard}.t/
            db%1$d-20270103/app/public.t/7 | db{shard}-20270103/app/public.t/
            day=%2$d/shard=%1$d/1 | day={*}/shard={shard}/
            """)
    void initTellsTheShardsNumberFromADate(String folder, String pattern) throws SQLException, IOException {
        write("made", "tenant, id, tenant % 4 AS shard", "shard");
        write("archive", "tenant, id", "tenant");
        for (int shard = 0; shard < 4; shard++) {
            Path to = Files.createDirectories(
                    top.resolve("source").resolve(String.format(Locale.ROOT, folder, shard, 3 + shard % 2)));
            Files.move(top.resolve("made/shard=" + shard + "/data_0.parquet"), to.resolve("part-0.parquet"));
        }
        assertThat(paths(init())).hasSize(4).containsOnly(top + "/source/" + pattern);
        if (folder.startsWith("day=")) {
            leaveOut("day");
        }
        assertThat(Result.run("plan", draft, "--shards", "1,3").expect(0).out()).containsPattern("Rows +600 +1,200\n");
    }

    @Test
    void initProposesNoPatternThatEnginesWouldMisread() throws SQLException, IOException {
        write("source", "tenant, id, TIMESTAMP '2024-03-01 10:00:00' AS seen, tenant % 4 AS shard", "shard");
        write("archive", "tenant, id, TIMESTAMP '2024-03-01 10:00:00' AS seen, '2024-03-01' AS x", "x");
        Files.move(top.resolve("archive/x=2024-03-01"), top.resolve("archive/seen=2024-03-01"));
        assertThat(runInit().expect(2).err()).contains("seen=2024-03-01");
        assertThat(draft).doesNotExist();
    }

    @Test
    void initRefusesAnIcebergTableFromInsideToo() throws SQLException, IOException {
        writeCleanData();
        Files.createDirectories(top.resolve("table/metadata"));
        Files.writeString(top.resolve("table/metadata/v1.metadata.json"), "{}");
        Files.move(top.resolve("archive"), top.resolve("table/data"));
        for (String archive : List.of("table", "table/data")) {
            assertThat(Result.run("init", top.resolve("source"), top.resolve(archive), "--out", draft)
                            .expect(2)
                            .err())
                    .contains("Iceberg");
        }
    }

    @Test
    void planCountsRowsOutsideTheRangeAndNeedsNoFileOfAnEmptyShard() throws SQLException, IOException {
        writeCleanData();
        init();
        MoreFiles.deleteRecursively(top.resolve("source/shard=0"));
        Files.writeString(top.resolve("counts.csv"), "shard,rows\n0,0\n1,100\n2,100\n3,100\n");
        Files.writeString(
                draft, Files.readString(draft).replace("# rows:", "rows:") + "range: {column: id, before: 10}\n");
        assertThat(Result.run("plan", draft).expect(0).out())
                .containsPattern("Rows in the range +300 +400\n")
                .containsPattern("outside the range +600 +800\n");
    }

    @Test
    void planSeesAnUnfinishedExportAndSkippedRows() throws SQLException, IOException {
        writeCleanData();
        init();
        Files.createDirectory(top.resolve("source/shard=1/_temporary"));
        Files.copy(top.resolve("source/shard=2/data_0.parquet"), top.resolve("source/shard=2/old"));
        Files.writeString(draft, Files.readString(draft).replace("# snapshot: NAME", "skip: [old, _temporary]"));
        assertThat(Result.run("plan", draft).expect(3).out()).contains("shard=1/_temporary/", "shard=2/old");
    }

    @Test
    void initTellsAFirstWaveFromAllShards() throws SQLException {
        try (DuckDb duck = new DuckDb(2)) {
            duck.execute(
                    "COPY (SELECT i AS tenant, i %% 150 AS shard FROM range(6000) t(i) WHERE shard < 10) TO %s (FORMAT parquet, PARTITION_BY shard)"
                            .formatted(DuckDb.quote(top.resolve("source"))));
        }
        write("archive", "tenant, 'all' AS kind", "kind");
        Job job = init();
        assertThat(job.shardCount()).isEqualTo(150);
        assertThat(paths(job)).filteredOn(path -> path != null).hasSize(10);
        assertThat(job.archivePath()).isEqualTo(top + "/archive/");
        assertThat(Result.run("plan", draft).expect(0).out()).contains("shards 10-149");
    }

    @Test
    void initAsksForAMapWhereModuloDoesNotFit() throws SQLException, IOException {
        write("source", "id, tenant, (tenant - 1000) // 10 AS shard", "shard");
        write("archive", "id, tenant, printf('%06d', tenant) AS t", "t");
        assertThat(runInit().expect(0).out()).contains("`shardproof map`");
        assertThat(Result.run("plan", draft).expect(2).err()).contains("shards.csv: no such file");

        StringBuilder map = new StringBuilder("value,shard\n");
        for (int tenant = 0; tenant < 39; tenant++) {
            map.append(1000 + tenant).append(',').append(tenant / 10).append('\n');
        }
        Files.writeString(top.resolve("shards.csv"), map);
        assertThat(Result.run("plan", draft).expect(3).out()).contains("1039");
        Files.writeString(top.resolve("shards.csv"), map + "1039,3\n");
        Result.run("plan", draft).expect(0);
        assertThat(JobFile.load(draft).job().archivePath()).isEqualTo(top + "/archive/t={tenant:06}/");
    }

    @Test
    void initDoesNotTakeBatchesForShards() throws SQLException, IOException {
        write("source", "tenant, id, 1 + i // 400 AS batch", "batch");
        write("archive", "tenant, id", "tenant");
        assertThat(paths(init())).containsExactly(top + "/source/");
        leaveOut("batch");
        Result.run("plan", draft).expect(0);
    }

    @Test
    void initWorksInAFolderWithAnOddName() throws SQLException, IOException {
        top = Files.createDirectory(top.resolve("{a} \"100%\" #1"));
        writeCleanData();
        assertThat(init().shardCount()).isEqualTo(4);
        Result.run("plan", draft).expect(0);
    }

    @Test
    void initWritesNothingWhereItShouldNot() throws SQLException, IOException {
        assertThat(runInit().expect(2).err()).contains("source/ is absent or holds no data file");
        writeCleanData();
        assertThat(Result.run("init", top.resolve("source"), top.resolve("source/shard=1"), "--out", draft)
                        .expect(2)
                        .err())
                .contains("overlap");
        assertThat(draft).doesNotExist();
        Files.writeString(draft, "mine");
        runInit().expect(2);
        assertThat(draft).hasContent("mine");
        draft = top.resolve("archive/job.yaml");
        assertThat(runInit().expect(2).err()).contains("would lie in the input");
        assertThat(draft).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '  i: int' | '' | 3 | that the job does not list
            '  i: int' | '  i: uuid' | 3 | column 'i'
            count: 4 | count: 3 | 3 | rows are misplaced
            count: 4 | count: 6 | 3 | No data file for shards 4-5
            tenant={tenant} | t={tenant} | 3 | does not match the archive's pattern
            archive/ | archiv/ | 3 | The archive has no data file
            '# rows:' | 'rows:' | 3 | holds 1200 rows, but source.rows gives 1201
            count: 4 | cuont: 4 | 2 | unknown key 'cuont'
            """)
    void planNamesWhatIsWrongWithAJob(String from, String to, int exitCode, String cause)
            throws SQLException, IOException {
        writeCleanData();
        init();
        Files.writeString(top.resolve("counts.csv"), "shard,rows\n0,300\n1,300\n2,300\n3,301\n");
        Files.writeString(draft, Files.readString(draft).replace(from, to));
        Result result = Result.run("plan", draft).expect(exitCode);
        assertThat(result.out() + result.err()).contains(cause);
    }

    @Test
    void planLooksOnlyAtTheShardsAskedFor() throws SQLException, IOException {
        writeCleanData();
        init();
        MoreFiles.deleteRecursively(top.resolve("source/shard=0"));
        Files.move(top.resolve("source/shard=1"), top.resolve("source/shard=001"));
        Files.writeString(top.resolve("source/shard=3/cut\u001b[2J"), "PAR1");
        Files.writeString(top.resolve("source/notes.txt"), "hello");
        assertThat(Result.run("plan", draft).expect(3).out())
                .contains("No data file for shards 0;", "shard=3/cut", "notes.txt")
                .doesNotContain("\u001b");
        assertThat(Result.run("plan", draft, "--shards", "1-2").expect(0).out()).containsPattern("Rows +600 +1,200\n");
    }

    @Test
    void planMarksWhatItEstimates() throws SQLException {
        write("source", "id AS tenant, i, id % 2 AS shard", "shard");
        write("archive", "id AS tenant, i, i % 100 AS lot", "lot");
        init();
        assertThat(Result.run("plan", draft).expect(0).out())
                .containsPattern("Files +2 +100\n")
                .containsPattern("Rows +1,200 +~1,200\n");
    }

    /** Does what init advises for a source's folder that holds no column of the table. */
    private void leaveOut(String folder) throws IOException {
        assertThat(Result.run("plan", draft).expect(3).out()).contains("'" + folder + "'");
        Files.writeString(
                draft,
                Files.readString(draft)
                        .replaceFirst("(?m)^  " + folder + ": int.*\n", "")
                        .replace("\nsource:\n", "\nsource:\n  uncompared: [" + folder + "]\n"));
    }

    private void writeCleanData() throws SQLException {
        write("source", "tenant, id, i, tenant % 4 AS shard", "shard");
        write("archive", "tenant, id, i", "tenant");
    }

    /** The partition's column is left to the path. */
    private void write(String side, String columns, String partition) throws SQLException {
        try (DuckDb duck = new DuckDb(1)) {
            duck.execute("COPY (SELECT %s FROM %s) TO %s (FORMAT parquet, PARTITION_BY %s)"
                    .formatted(columns, ROWS, DuckDb.quote(top.resolve(side)), partition));
        }
    }

    private Result runInit() {
        return Result.run("init", top.resolve("source"), top.resolve("archive"), "--out", draft);
    }

    private Job init() {
        runInit().expect(0);
        return JobFile.load(draft).job();
    }

    private static List<String> paths(Job job) {
        return job.sources().stream().map(Job.Source::path).toList();
    }
}
