package shardproof.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.BadInputException;

/** A CSV file means what it says, or is refused by line and cause. A slash stands for a line's end. */
class MatchFileTest {
    private JobFolder folder;

    @BeforeEach
    void open(@TempDir Path path) {
        folder = new JobFolder(path);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "workspace_id,title/7,a b/8,c",
                "\uFEFFWorkspace_ID; Title;\r/ 7 ;a b;\r/;;\r/8.0;c;\r/",
                ",workspace_id,title/,7, \"a b\" /,\"8\",c/\"\",\"\",\"\"",
                "Closed accounts,//workspace_id,title/7,a b//8,c/"
            })
    void theWayOfSavingChangesNothing(String csv) {
        assertThat(read(csv)).containsExactly(List.of("7", "a b"), List.of("8", "c"));
    }

    @Test
    void quotesKeepAnyText() {
        assertThat(read("workspace_id,title/1,\" a \"/1,\"\"/1,\"NULL\"/1,\"a\"\",\r/b\"/1,CORP\\xbarnes/1,5\" disk"))
                .map(List::getLast)
                .containsExactly(" a ", "", "NULL", "a\",\r\nb", "CORP\\xbarnes", "5\" disk");
    }

    @Test
    void aValueMayBeGivenAsAReportShowsIt() {
        assertThat(read("title:escaped/CORP\\x5cxbarnes/\"\""))
                .map(List::getFirst)
                .containsExactly("CORP\\xbarnes", "");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ,title/2,a | 2 | has no name
            title/a/acme /b | 3 | blank
            workspace_id,title/1, bob | 2 | blank
            workspace_id,title/1,bob/1, | 3 | empty
            workspace_id,title/1,NULL | 2 | NULL
            workspace_id,title/1,\\N | 2 | NULL
            title/a/"" | 3 | NULL
            title/acme, | 2 | 2 fields
            acme/title/zed | 1 | above the header
            /7/8/workspace_id/9 | 2 | above the header
            title/a/title/b | 3 | repeats the header
            title/"a/b"/"c"d | 4 | quote
            workspace_id/9007199254740992.0 | 2 | rounded
            title/CORP\\x5cxbarnes | 2 | title:escaped
            """)
    void whatCouldMeanTwoThingsIsRefused(String csv, int line, String cause) {
        assertThatThrownBy(() -> read(csv))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll(", line " + line + ": ", cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            value,shard/acme ,1 | 2 | blank
            value,shard/a,0/,1 | 3 | empty
            acme,1/value,shard/zed,2 | 1 | above the header
            """)
    void soIsItInAMap(String csv, int line, String cause) {
        assertThatThrownBy(() -> folder.loadMap("title", csv.replace('/', '\n')))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll(", line " + line + ": ", cause);
    }

    @Test
    void aValueThatIsNotUtf8MayBeGivenToo() {
        assertThatCode(() -> read("title:escaped/caf\\xe9")).doesNotThrowAnyException();
    }

    @Test
    void aCountAboveTheHeaderIsRefused() {
        assertThatThrownBy(() -> CountsFile.load(folder.write("counts.csv", "0,5\nshard,rows\n0,6\n"), 1))
                .hasMessageContaining("line 1: ");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aPipeLosesNoLine() throws Exception {
        String tenants =
                IntStream.range(10_000, 12_000).mapToObj(id -> id + "\n").collect(Collectors.joining());

        assertThat(MatchFile.read(
                                pipe("match", "workspace_id\n" + tenants),
                                folder.load().job())
                        .lines())
                .hasSize(2000);
        assertThat(CountsFile.load(pipe("counts", "shard,rows\n0,5\n"), 1)).isEqualTo(Map.of(0, 5L));
        assertThatThrownBy(() -> CountsFile.load(pipe("long", "9".repeat(100_000)), 1))
                .hasMessageContaining("a line of over");
    }

    private Path pipe(String name, String text) throws Exception {
        Path pipe = folder.path().resolve(name);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Thread.ofPlatform().daemon().start(new FutureTask<>(() -> Files.writeString(pipe, text)));
        return pipe;
    }

    private List<List<String>> read(String csv) {
        return MatchFile.read(
                        folder.write("match.csv", csv.replace('/', '\n')),
                        folder.load().job())
                .lines();
    }
}
