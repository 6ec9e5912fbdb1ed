package shardproof.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;

class ListingCheckTest {
    private static final String SOURCE = "source/shard={shard}/";

    private JobFolder folder;

    @BeforeEach
    void makeFolder(@TempDir Path temporary) throws IOException {
        folder = new JobFolder(temporary.toRealPath());
    }

    /** Each case is the source's path, the files, and the refused owners with their codes. A slash ends an empty folder. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            s/{shard} | s/0/1/a s/0/1/_SUCCESS s/0/2/a s/0/2/_SUCCESS s/1/1/a s/1/2/a s/2/a s/2/_SUCCESS s/3/a | ''
            s/{shard} | s/0/1/a s/0/1/_SUCCESS s/0/2/a s/0/2/b s/1/1/a | 0 export-unfinished
            s/{shard} | s/1/1/a s/1/2/_SUCCESS s/1/2/a s/1/_SUCCESS | 1 export-unfinished
            s/{shard} | s/1/t/1/_SUCCESS s/1/t/1-/x/y/a s/1/t/10/_SUCCESS | 1 export-unfinished
            s/{shard} | s/1/1/_SUCCESS s/1/1/x/a s/1/1/y/a s/1/2/x/_SUCCESS s/1/2/x/a | ''
            s/{shard} | s/1/1/_SUCCESS s/1/1/a s/1/logs/run.txt | ''
            s/{shard} | s/1/1/_SUCCESS s/1/1/a s/1/2/_started | 1 export-unfinished
            s/{shard}/t/{*} | s/0/t/1/a s/0/t/1/_SUCCESS s/0/t/2/a s/1/t/1/a s/2/t/1/a s/2/t/1/_SUCCESS | 0 export-unfinished
            s/{shard}-{*} | s/0-x/a s/0-x/_SUCCESS s/1-x/a | ''
            s/{shard}-{*} | s/0-x/a s/0-x/_SUCCESS s/0-y/a s/1-x/a | 0 export-unfinished
            s/{*}/{shard} | s/a/0/a s/a/1/a s/a/_SUCCESS s/b/0/a | 0-3 export-unfinished
            s/{*}/{shard} | s/a/0/a s/b/0/a s/b/1/a s/b/_SUCCESS | 0-3 export-unfinished
            s/{*}/{shard} | s/a/0/a s/a/1/a s/a/_SUCCESS s/b/0/a s/b/_SUCCESS s/c/notes | ''
            s/{*}/{shard} | s/a/0/a s/a/1/a s/b/0/a s/_SUCCESS s/_logs/_SUCCESS | ''
            s/{*}/{shard} | s/a/0/a s/a/0/_SUCCESS s/b/0/a s/b/1/a | 0 export-unfinished
            s/{*}/{shard} | s/a/0/a s/a/0/_SUCCESS s/b/1/a s/b/1/_SUCCESS s/c/0/a s/c/2/a s/c/_SUCCESS | ''
            s/{*}/{shard} | s/a/2/a s/a/_SUCCESS s/b/0/a s/b/1/a s/b/1/_SUCCESS | 0 export-unfinished
            s/{*}/t/{shard} | s/a/t/0/a s/a/t/_SUCCESS s/b/t/0/a s/b/u/_SUCCESS | 0-3 export-unfinished
            s/{*}/t/{shard} | s/a/t/0/a s/a/u/_SUCCESS s/b/t/0/a | ''
            s/{*}/{*}/{shard} | s/a/x/0/a s/a/x/_SUCCESS s/b/y/1/a | 0-3 export-unfinished
            s/{shard}/{*}/t | s/0/a/t/a s/0/a/t/_SUCCESS s/0/b/t/a s/1/a/t/a | 0 export-unfinished
            s/{shard}/{*}/t | s/0/a/t/a s/0/a/_SUCCESS s/0/b/t/a s/1/a/t/a | 0 export-unfinished
            s/{shard} | s/0/a/t/a s/0/a/t/_SUCCESS s/0/b/t/a s/1/a/t/a | 0 export-unfinished
            s/{shard} | s/0/a s/2/x/_temporary/0/a | 2 export-unfinished
            s/{shard} | s/0/a s/2/a s/2/_temporary/0/ | 2 export-unfinished
            s/{shard} | s/0/a s/2/_temporary_$folder$ | 2 export-unfinished
            s/{shard} | s/0/a s/_temporary/0/3/a | 0-3 export-unfinished
            s/{shard} | s/0/a s/_temporary/ | 0-3 export-unfinished
            s/{shard} | s/0/a s/.spark-staging-1/_temporary/0/task/0/a | 0-3 export-unfinished
            s/{shard} | s/0/a s/1/.hive-staging_2027/a s/2/__magic_job-1/a s/3/.notes/a | 1-2 export-unfinished
            s/day=1/{shard} | s/day=1/0/a s/.spark-staging-1/day=1/1/a | 0-3 export-unfinished
            s/{shard} | s/0/a .spark-staging-1/0/a | ''
            s/day=1/{shard} | s/day=1/0/a s/.spark-staging-1/ | 0-3 export-unfinished
            s/{shard} | s/0/1/_SUCCESS s/0/1/a s/0/1_$folder$ s/0/2_$folder$ s/1/1/a s/1/2_$folder$ | 0 export-unfinished
            s/{shard} | s/0/1/_SUCCESS s/0/1/a s/0/10/_SUCCESS s/0/1_$folder$ s/0/logs_$folder$ s/0/_logs/history_$folder$ | ''
            s/{*}/{shard} | s/a/0/a s/a/_SUCCESS s/b_$folder$ | 0-3 export-unfinished
            s/{shard}/t | s/0/t/a s/0/u/_temporary/a s/1/_temporary/a | 1 export-unfinished
            s/day=1/{shard} | s/day=1/0/a s/_temporary/0/a | 0-3 export-unfinished
            s/{shard} | s/0/a _temporary/0/a archive/_temporary/a | ''
            s/shard-0 | s/shard-0/a s/_temporary/0/task/shard-1/a | 0 export-unfinished
            s/shard-0/t | s/shard-0/t/a s/_temporary/0/task/shard-0/t/a | 0 export-unfinished
            s/shard-0/t | s/shard-0/t/a s/_temporary/0/task/other/t/a _temporary/0/a | ''
            s/{shard} | s/0/a _temporary/0/task/s/0/a | 0-3 export-unfinished
            s/{*}-{shard}-{*} | s/db-1-2027/a s/db-2-03-x/a | 2-3 path-unmatched
            s/{shard} | s/0/a s/1/_delta_log/0.json | 1 table-format
            s/{shard} | s/0/a s/0/_temporary/a s/.hoodie/hoodie.properties | 0-3 table-format
            s/data/{shard} | s/data/0/a s/metadata/00001-0a.metadata.json | 0-3 table-format
            s/a/b/{shard} | s/a/b/0/a s/_delta_log/0.json | 0-3 table-format
            s/{shard}/t | s/0/t/a s/0/u/_delta_log/0.json metadata/notes.json s/0/t/metadata/a.parquet | ''
            s/{shard} | s/0/a archive/metadata/version-hint.text | -1 table-format
            s/{shard} | s/0/a archive/workspace=1/.hoodie_partition_metadata | -1 table-format
            s3 | _delta_log/0.json | -1 table-format, 0 table-format
            """)
    void refusesWhatThePathsShow(String source, String files, String refused) throws IOException {
        for (String file : files.split(" ", -1)) {
            Files.createDirectories(folder.path().resolve(Layout.folderOf(file)));
            if (!file.endsWith("/")) {
                folder.write(file, "");
            }
        }
        String skip = "\n  skip: [logs, _started, _temporary, _delta_log, '.hoodie*', metadata]";
        String count = source.contains("{shard}") ? "count: 4" : "count: 1";
        Job job = folder.load("count: 4", count, SOURCE, source + skip, "{workspace_id}/", "{workspace_id}/" + skip)
                .job();
        assertThat(refused(job)).isEqualTo(refused);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            export_info_x.json | {"status": "COMPLETE"} | false
            export_info_x.json | {"status": "IN_PROGRESS"} | true
            export_info_x.json | {"status": 1} | true
            export_info_x.json | {"status": "COMPL | true
            export_info_x.json | '' | true
            export_tables_info_x.json | {"perTableStatus": [{"target": "app.public.my t", "status": "COMPLETE"}]} | false
            export_tables_info_x.json | {"perTableStatus": [{"target": "app.public.my t", "status": "FAILED"}]} | true
            export_tables_info_x.json | {"perTableStatus": [{"target": "app.public.my t"}]} | true
            export_tables_info_x.json | {"perTableStatus": [{"target": "app", "status": "FAILED"}]} | true
            export_tables_info_x.json | {"perTableStatus": [{"target": "app.public.my", "status": "FAILED"}, {"target": "app.public.my t", "status": "COMPLETE"}]} | false
            export_tables_info_x.json | {"perTableStatus": [{"target": "app.public.other", "status": "COMPLETE"}]} | true
            export_tables_info_x.json | [ | true
            """)
    void believesWhatRdsReports(String name, String json, boolean unfinished) throws IOException {
        Files.createDirectories(folder.path().resolve("s/db1-jan/app/public.my_t"));
        folder.write("s/db1-jan/" + name, json);
        Job listed = folder.load(SOURCE, "s/db{shard}-{*}/app/public.my_t").job();
        assertThat(refused(listed)).isEqualTo(unfinished ? "1 export-unfinished" : "");
        Job startsBelowIt = folder.load("count: 4", "count: 1", SOURCE, "s/db1-jan/app/public.my_t")
                .job();
        assertThat(refused(startsBelowIt)).isEqualTo(unfinished ? "0 export-unfinished" : "");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            export_info_x.json | {"status": "COMPLETE"}
            export_tables_info_y.json | {"perTableStatus": [{"target": "app.public.t", "status": "COMPLETE"}]}
            """)
    void aReportOnOtherTablesDoesNoHarmBesideOneThatCounts(String name, String json) throws IOException {
        Files.createDirectories(folder.path().resolve("s/db1/app/public.t"));
        folder.write("s/db1/" + name, json);
        folder.write("s/db1/export_tables_info_x.json", "{\"perTableStatus\": [{\"target\": \"app.public.u\"}]}");
        assertThat(refused(folder.load(SOURCE, "s/db{shard}/app/public.t").job()))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "target": "app", "warningMessage": {} | app.public.t | false
            "target": "app", "warningMessage": {} | app.public.other | true
            "target": "app", "status": "FAILED" | app.public.t | true
            "target": "app.public.t", "warningMessage": {} | app.public.t | true
            """)
    void aWarningAboutADatabaseGivesWayToATablesOwnStatus(String note, String complete, boolean unfinished)
            throws IOException {
        Files.createDirectories(folder.path().resolve("s/db1/app/public.t"));
        folder.write("s/db1/export_info_x.json", "{\"status\": \"COMPLETE\"}");
        folder.write("s/db1/export_tables_info_x_1.json", "{\"perTableStatus\": [{" + note + "}]}");
        folder.write(
                "s/db1/export_tables_info_x_2.json",
                "{\"perTableStatus\": [{\"target\": \"" + complete + "\", \"status\": \"COMPLETE\"}]}");
        assertThat(refused(folder.load(SOURCE, "s/db{shard}/app/public.t").job()))
                .isEqualTo(unfinished ? "1 export-unfinished" : "");
    }

    @Test
    void aSourceFileWhoseNameHoldsANulRefusesItsShard() throws IOException {
        try (Store store = Stores.open()) {
            Layout layout = new Layout(folder.load().job());
            var check = new ListingCheck(layout, store);
            for (String name : List.of("shard=0/part\1b", "shard=1/part\0b")) {
                check.visit(new StoredFile(folder.path() + "/source/" + name, 1, "v", true));
            }
            var refusals = new ListingRefusals();
            refusals.add(check.finish(folder.path() + "/source/", false));

            assertThat(refusals.byOwner()).containsOnlyKeys(1);
        }
    }

    @Test
    void findingsDoNotGrowWithTheRange() throws IOException {
        try (Store store = Stores.open()) {
            var check = new ListingCheck(new Layout(folder.load().job()), store);
            for (int batch = 10_000; batch < 20_000; batch++) {
                String path = folder.path() + "/source/shard=1/" + batch + (batch % 2 == 0 ? "/_SUCCESS" : "/a");
                check.visit(new StoredFile(path, 1, "v", true));
            }
            assertThat(check.finish(folder.path() + "/source/", false).openFolders())
                    .hasSize(3);
        }
    }

    /** The same answer must come from ranges of every length, added in any order. */
    private static String refused(Job job) throws IOException {
        Map<Integer, Refusal> whole = refusals(job, 100);
        for (int length = 1; length < 6; length++) {
            assertThat(refusals(job, length)).isEqualTo(whole);
        }
        return whole.keySet().stream()
                .collect(Collectors.groupingBy(owner -> (owner < 0 ? "-1 " : "%s ")
                        + Objects.requireNonNull(whole.get(owner)).code()))
                .entrySet()
                .stream()
                .map(each -> each.getValue().getFirst() < 0
                        ? each.getKey()
                        : each.getKey().formatted(ShardSet.format(each.getValue())))
                .sorted()
                .collect(Collectors.joining(", "));
    }

    private static Map<Integer, Refusal> refusals(Job job, int rangeFiles) throws IOException {
        Layout layout = new Layout(job);
        List<ListingFindings> findings = new ArrayList<>();
        try (Store store = Stores.open()) {
            for (String root : layout.roots()) {
                List<StoredFile> files = new ArrayList<>();
                store.listing().visit(root, PathRange.ALL, files::add);
                for (int from = 0; from <= files.size(); from += rangeFiles) {
                    var check = new ListingCheck(layout, store);
                    files.subList(from, Math.min(files.size(), from + rangeFiles))
                            .forEach(check::visit);
                    findings.add(Json.parse(Json.bytes(check.finish(root, from == 0)), ListingFindings.class));
                }
            }
        }
        Collections.shuffle(findings, new Random(rangeFiles));
        var all = new ListingRefusals();
        findings.forEach(all::add);
        return all.byOwner();
    }
}
