package shardproof.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.row.Values;
import shardproof.store.StoredFile;

class LayoutTest {
    private JobFolder folder;

    /** Nothing in the job's own folder may be taken for a placeholder, an escape or a hidden name. */
    @BeforeEach
    void makeFolder(@TempDir Path temporary) throws IOException {
        folder = new JobFolder(temporary.toRealPath().resolve("_{shard} 100%41}"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            source/shard=1/a.parquet | 9 | data 1 1 {}
            source/shard=001/deep/er/a | 9 | data 1 1 {}
            source/shard=000/_temporary/.a | 9 | data 0 0 {}
            source/shard=1/empty | 0 | data 1 1 {}
            source/shard=4/a | 9 | faulty -2
            source/shard=4294967297/a | 9 | faulty -2
            source/shard=-1/a | 9 | faulty -2
            source/shard=+1/a | 9 | faulty -2
            source/shard=1x/a | 9 | faulty -2
            source/shard=/a | 9 | faulty -2
            source/shard=1 | 9 | faulty -2
            source/x/shard=1/a | 9 | faulty -2
            source/export_info_x.json | 9 | passed -2
            source/shard=2/export_tables_info_x_from_1_to_2.json | 9 | passed 2
            source/shard=2/export_info_x.parquet | 9 | data 2 2 {}
            source/shard=2/_delta_log/.0.json.crc | 9 | faulty 2
            source/_SUCCESS | 0 | passed -2
            source/shard=2/ | 0 | passed 2
            source/shard=2/ | 9 | faulty 2
            source/shard=2/_SUCCESS | 9 | passed 2
            source/shard=2/.a.crc | 9 | passed 2
            source/shard=2/a.crc | 9 | data 2 2 {}
            source/shard=2/.crc | 9 | data 2 2 {}
            source/shard=2/.x/a.crc | 9 | data 2 2 {}
            source/shard=2/a_SUCCESS | 9 | data 2 2 {}
            source/shard=2/_SUCCESS/a | 9 | data 2 2 {}
            archive/workspace=7/a | 9 | data -1 -1 {workspace_id=7}
            archive/workspace=0/x/y/a_b.c | 9 | data -1 -1 {workspace_id=0}
            archive/workspace=%2D7/a | 9 | data -1 -1 {workspace_id=-7}
            archive/workspace=18446744073709551615/a | 9 | data -1 -1 {workspace_id=18446744073709551615}
            archive/workspace=07/a | 9 | faulty -1
            archive/workspace=+7/a | 9 | faulty -1
            archive/workspace=-0/a | 9 | faulty -1
            archive/workspace=7.0/a | 9 | faulty -1
            archive/workspace=/a | 9 | faulty -1
            archive/workspace=7 | 9 | faulty -1
            archive/README | 0 | faulty -1
            archive/_temporary/workspace=7/a | 9 | faulty -1
            archive/workspace=7/_temporary/a | 9 | faulty -1
            archive/workspace=7/x/.a | 9 | faulty -1
            archive/workspace=7/_a | 0 | faulty -1
            archive/ | 0 | passed -1
            archive/_SUCCESS | 0 | passed -1
            archive/workspace=7_$folder$ | 0 | passed -1
            archive/workspace=7/x_$folder$ | 9 | faulty -1
            archive/workspace=7/x/ | 9 | faulty -1
            archive/workspace=7/_temporary/ | 0 | passed -1
            archive/workspace=7/_temporary/.a.crc | 9 | passed -1
            """)
    void classifies(String path, long size, String role) {
        assertThat(describe(folder.load().job(), path, size, true)).isEqualTo(role);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {workspace_id:03} | 007 | data -1 -1 {workspace_id=7}
            {workspace_id:03} | 000 | data -1 -1 {workspace_id=0}
            {workspace_id:03} | -07 | data -1 -1 {workspace_id=-7}
            {workspace_id:03} | 1234 | data -1 -1 {workspace_id=1234}
            {workspace_id:03} | 7 | faulty -1
            {workspace_id:03} | 0007 | faulty -1
            {title} | a+b%20%2F%C3%A9é | data -1 -1 {title=a+b /éé}
            {title} | _a | data -1 -1 {title=_a} PATH_HIDDEN
            {title} | %2541 | data -1 -1 {title=%41}
            {title} | 100% | faulty -1
            {title} | %zz | faulty -1
            {title} | %FF | faulty -1
            {document_id} | 1-1-1-1-1 | faulty -1
            {shard}/{workspace_id} | 03/7 | data -1 3 {workspace_id=7}
            {shard}/{workspace_id} | 4/7 | faulty -1
            {workspace_id}/{workspace_id} | 7/7 | data -1 -1 {workspace_id=7}
            {workspace_id}/{workspace_id} | 7/8 | faulty -1
            {title}-{workspace_id}x | a-b-7x | data -1 -1 {title=a-b, workspace_id=7}
            {title}-{workspace_id}x | a--7x | faulty -1
            {title}/x | a/b/x | faulty -1
            all | all/7 | data -1 -1 {}
            year={*}/{workspace_id} | year=2024/7 | data -1 -1 {workspace_id=7}
            year={*}/{workspace_id} | year=__HIVE_DEFAULT_PARTITION__/7 | data -1 -1 {workspace_id=7}
            {*}/{workspace_id} | _temporary/7 | faulty -1
            {*}/{workspace_id} | .x/7 | faulty -1
            {*}/{workspace_id} | a/b/7 | faulty -1
            {*}-{*}/{workspace_id} | a-b-c/7 | data -1 -1 {workspace_id=7}
            {*}-{title} | a-b-c | faulty -1
            {shard}/x{shard} | 1/x01 | data -1 1 {}
            {shard}/x{shard} | 1/x2 | faulty -1
            t={title} | t=__HIVE_DEFAULT_PARTITION__ | data -1 -1 {title=__HIVE_DEFAULT_PARTITION__} NULL_KEY
            {{x}} | {x} | data -1 -1 {}
            """)
    void readsValuesFromAnArchivePath(String pattern, String actual, String role) {
        Job job = folder.load("workspace={workspace_id}", pattern).job();
        assertThat(describe(job, "archive/" + actual + "/part", 9, true)).isEqualTo(role);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            source/db1/table/part | faulty 1
            source/db1/table/_SUCCESS | faulty 1
            source/db1/table | faulty 1
            source/db001 | faulty 1
            source/db1/other | faulty -2
            source/other | faulty -2
            archive/workspace=7 | faulty -1
            archive/workspace=7/.a.crc | faulty -1
            """)
    void aLinkRefusesWhoeverItCouldHideRowsOf(String path, String role) {
        Job job = folder.load("shard={shard}", "db{shard}/table").job();
        assertThat(describe(job, path, 0, false)).isEqualTo(role);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            source/shard=1/_started_1 | skipped 1
            source/shard=1/logs/a | skipped 1
            source/logs/a | skipped -2
            source/shard=1/catalogs | data 1 1 {}
            archive/_started_1/workspace=7/a | passed -1
            archive/workspace=7/logs/_started_1 | passed -1
            archive/workspace=7/logs/a | skipped -1
            archive/workspace=7/_other | faulty -1
            archive/_delta_log/0.json | faulty -1
            """)
    void skipsNamesBelowTheTopFolder(String path, String role) {
        String skip = "  skip: ['_started_*', logs, source, archive, _delta_log]\n";
        Job job = folder.load("archive:\n", skip + "archive:\n" + skip).job();
        assertThat(describe(job, path, 9, true)).isEqualTo(role);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            n={n} | n=7 | {n=7} | {}
            n={n} | n=__HIVE_DEFAULT_PARTITION__ | {n=NULL} | {}
            m={n} | m=7/n=8 | {n=7} | {n=8}
            n={n}x | n=7x | {n=7} | {n=none}
            n={*} | n=007/other=1 | {} | {n=7}
            x | x/N=7/number=7 | {} | {n=7}
            x | x/n=7/n=8 | {} | {n=none}
            x | x/n=__HIVE_DEFAULT_PARTITION__/title=a%3Db | {} | {n=NULL, title=a=b}
            """)
    void findsTheFoldersThatEnginesTakeAColumnFrom(String pattern, String actual, String bound, String unbound) {
        Job job = folder.load(
                        "columns:",
                        "columns:\n  n: int",
                        "workspace={workspace_id}/",
                        pattern + "\n  names: {n: number}")
                .job();
        var data = (FileRole.Data) classify(job, "archive/" + actual + "/n=9", 9, true);
        assertThat(texts(job, data.pathValues())).isEqualTo(bound);
        assertThat(texts(job, data.folderValues())).isEqualTo(unbound);
    }

    @Test
    void marksAnEmptyNameInAnArchivePath() {
        Job job = folder.load().job();
        assertThat(((FileRole.Data) classify(job, "archive/workspace=7//a", 9, true)).emptySegment())
                .isTrue();
        assertThat(((FileRole.Data) classify(job, "archive/workspace=7/a", 9, true)).emptySegment())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            archive/year=2024/workspace=7/a | 'year={*}/' in the path
            archive/workspace=007/a | {workspace_id:03} would fit
            archive/workspace=x/a | its value is no int
            archive/_temporary/a | skip
            archive/README | skip
            """)
    void saysWhyAPathDoesNotMatch(String path, String cause) {
        assertThat(((FileRole.Faulty) classify(folder.load().job(), path, 9, true)).cause())
                .contains(cause);
    }

    @Test
    void aShardOwnsOnlyWhatLiesBelowItsOwnPath() {
        Job job = folder.load("archive:", """
                          shards:
                            1: {path: 'source/again/{shard}'}
                            2: {path: late}
                        archive:""").job();
        Layout layout = new Layout(job);
        assertThat(layout.archiveRoot()).isEqualTo(folder.path() + "/archive/");
        assertThat(layout.sourceRoots()).containsExactly(folder.path() + "/late/", folder.path() + "/source/");
        assertThat(layout.sourceFolder(1)).isEqualTo(folder.path() + "/source/again/1/");
        assertThat(describe(job, "source/shard=0/a", 9, true)).isEqualTo("data 0 0 {}");
        assertThat(describe(job, "source/shard=1/a", 9, true)).isEqualTo("faulty -2");
        assertThat(describe(job, "source/again/01/a", 9, true)).isEqualTo("data 1 1 {}");
        assertThat(describe(job, "source/again/0/a", 9, true)).isEqualTo("faulty -2");
        assertThat(describe(job, "late/a", 9, true)).isEqualTo("data 2 2 {}");
    }

    @Test
    void oneShardNeedsNoPlaceholder() {
        Job job = folder.load("count: 4", "count: 1", "shard={shard}/", "").job();
        assertThat(describe(job, "source/a", 9, true)).isEqualTo("data 0 0 {}");
    }

    private FileRole classify(Job job, String path, long size, boolean regular) {
        return new Layout(job).classify(new StoredFile(folder.path() + "/" + path, size, "v", regular));
    }

    private static String texts(Job job, Map<String, byte[]> values) {
        TreeMap<String, String> texts = new TreeMap<>();
        values.forEach(
                (name, value) -> texts.put(name, value.length == 0 ? "none" : Values.text(job.typeOf(name), value)));
        return texts.toString();
    }

    private String describe(Job job, String path, long size, boolean regular) {
        return switch (classify(job, path, size, regular)) {
            case FileRole.Data data ->
                "data " + data.owner() + " " + data.pathShard() + " " + texts(job, data.pathValues())
                        + (data.pathFault() == null
                                ? ""
                                : " " + data.pathFault().code().name());
            case FileRole.PassedOver passed -> "passed " + passed.owner();
            case FileRole.Skipped skipped -> "skipped " + skipped.owner();
            case FileRole.Faulty faulty -> "faulty " + faulty.owner();
        };
    }
}
