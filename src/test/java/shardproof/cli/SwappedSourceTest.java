package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive has the source's names and bytes. The guarded deletion takes none of its files, whatever leads there. */
@Tag("slow")
@Tag("tools")
class SwappedSourceTest {
    private static final String GENERATE = """
            shardproof generate --out "é data" --rows 100 --workspaces 4 --shards 1 --damage none > /dev/null
            cd "é data"
            rm -r archive
            sed -i 's#path: archive/.*#path: archive/#' job.yaml
            """;

    private static final String RELEASE = """
            shardproof verify job.yaml --shards 0 --release --out ../evidence --state ../state > /dev/null
            list=$PWD/../evidence/released.files.jsonl
            first=$(jq -rs 'first.path' "$list")
            first=${first#"$PWD"/source/}
            inner=${first%%/*}
            count() { find "$1/" -name '*.parquet' | wc -l; }
            files=$(count archive)
            kept=archive
            """;

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            -a  | delete-released "$list"; rm -r source; ln -s archive source
            -al | mv source old; ln -s archive source
            -al | mv "source/$inner" old; ln -s "../archive/$inner" source/
            -a  | ln -sf "$PWD/archive/$first" "source/$first"
            -a  | mv source old; mv archive source; kept=source
            -al | mv source old; mv archive source; kept=source
            -a  | rm -r archive; mv source archive; ln -s archive source
            -al | delete-released "$list"; cp -al archive/. source; rm -r archive; kept=source
            """)
    void nothingThatTakesTheSourcesPlaceIsDeleted(String copying, String swap) throws Exception {
        assertThat(run(copying, swap + "\ndelete-released \"$list\" || echo $?"))
                .containsExactly("1", "whole");
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "rm -r archive; mv source archive; mkdir source"})
    void norIsAnArchiveThatIsMountedThere(String before) throws Exception {
        assumeTrue(Manual.bash("unshare -rm true", root, Map.of()).exitCode() == 0);

        assertThat(run("-al", before + """

                        unshare -rm sh -c 'mount --bind archive source && delete-released "$0"' "$list" 2>&1 |
                          grep -c 'not the one that was released' || true
                        """)).containsExactly("1", "whole");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"mv source old; ln -s archive source", "rm -r archive; mv source archive; ln -s archive source"})
    void norOneThatComesWhileAFileIsHashed(String swap) throws Exception {
        assertThat(run("-a", """
                        export top=$PWD
                        sha256sum() { command sha256sum; cd "$top"; %s; }
                        export -f sha256sum
                        delete-released "$list" || echo $?
                        """.formatted(swap))).containsExactly("1", "whole");
    }

    @Test
    void aListOfAnEarlierVersionPermitsNothing() throws Exception {
        assertThat(run("-a", """
                        jq -c '{path, sha256}' "$list" > ../old
                        delete-released ../old || echo $?
                        kept=source
                        """)).containsExactly("2", "whole");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TERM", "KILL"})
    void noLaneOutlivesTheScript(String signal) throws Exception {
        assertThat(run("-a", """
                        export TMPDIR=$PWD
                        sha256sum() {
                          kill -%s $$
                          while kill -0 $$ && ! read -rt 0 -u 6; do sleep 0.1; done
                          command sha256sum
                        }
                        export -f sha256sum
                        # The pipe stays open until the last lane has ended.
                        delete-released "$list" | cat || true
                        kept=source
                        """.formatted(signal))).containsExactly("whole");
    }

    @Test
    void aSourceThatWasReleasedBehindALinkAndWithHardLinksIsDeleted() throws Exception {
        String script = GENERATE + """
                mv source real
                ln -s real source
                cp -al real archive
                """ + RELEASE + """
                delete-released "$list"
                count real
                [[ $(count archive) == "$files" ]]
                """;

        assertThat(Manual.bash(script, root, Map.of()).expect(0).out().lines()).containsExactly("0");
    }

    /** More files than one batch has, of which some are names of one file. */
    @Test
    void everyLaneDeletesItsFiles() throws Exception {
        String script = """
                mkdir source
                for number in {1..250}; do echo "$number" > "source/$number"; done
                for number in {1..250..10}; do ln "source/$number" "source/twin $number"; done
                """ + LastMomentWriteTest.LIST + """
                delete-released list
                rmdir source
                """;

        assertThat(Manual.bash(script, root, Map.of()).expect(0).err()).contains("Deleted 275 files.");
    }

    private List<String> run(String copying, String story) throws Exception {
        String script = GENERATE + "cp " + copying + " source archive\n" + RELEASE + story
                + "\n[[ $files -gt 0 && $(count \"$kept\") == \"$files\" ]] && echo whole";
        return Manual.bash(script, root, Map.of()).expect(0).out().lines().toList();
    }
}
