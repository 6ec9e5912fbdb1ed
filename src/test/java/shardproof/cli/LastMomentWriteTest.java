package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The guarded deletion loses no write to a local file, at whichever of its steps the write or a kill comes. */
@Tag("slow")
@Tag("tools")
class LastMomentWriteTest {
    /** Lists the files of the folder {@code source} as a release would. */
    static final String LIST = """
            read -r root point < <(findmnt -nr -o FSROOT,TARGET -T source | tail -n 1)
            folder="$(stat -c '%d %i' source) ${root%/}${PWD#"${point%/}"}/source/"
            for file in "$PWD"/source/*; do
              printf '{"path": "%s", "sha256": "%.64s", "fileId": "%s", "folderId": "%s"}\\n' \\
                "$file" "$(sha256sum < "$file")" "$(LC_ALL=C stat -c '%i %.9Z' "$file")" "$folder"
            done > list
            """;

    private static final String ONE_FILE = """
            mkdir source
            echo verified > source/a
            export TMPDIR=$PWD
            """ + LIST + """
            # File times advance in steps of some milliseconds.
            sleep 0.05
            """;

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            mv | echo late > b; command mv b a | stopped a:late
            mv | echo late >> a                | stopped a:verified a:late
            mv | echo verified > a             | stopped a:verified
            rm | echo late > b; command mv b a | a:late
            rm | echo late >> a                | a:late
            rm | true                          | ''
            """)
    void aWriteAfterTheLastLookStays(String program, String write, String left) throws Exception {
        // The write comes just before the script's first call of the program for the file.
        String wrapper = """
                %1$s() { if [[ $* == *deleting-* || $* == *./a* ]] && mkdir "$TMPDIR/once" 2> /dev/null; then %2$s; fi; command %1$s "$@"; }
                export -f %1$s
                """.formatted(program, write);

        assertThat(String.join(" ", run(wrapper))).isEqualTo(left);
    }

    @Test
    void soDoesOneByAWriterThatHasTheFileOpen() throws Exception {
        assertThat(run("exec 7>> source/a\n", "echo late >&7\n")).containsExactly("stopped", "a:verified", "a:late");
    }

    @Test
    void andOneByAWriterThatOpensItWhileTheScriptRuns() throws Exception {
        assertThat(run("""
                        mv() { [[ $2 != ./a ]] || exec 7>> a; command mv "$@"; }
                        rm() { [[ $2 != ./deleting-* ]] || echo late >&7; command rm "$@"; }
                        export -f mv rm
                        """)).containsExactly("stopped", "a:verified");
    }

    @Test
    void aFileWhoseWriterWritesNothingIsDeletedOnceThatHasClosedIt() throws Exception {
        assertThat(run("exec 7>> source/a\n", "exec 7>&-; delete-released list\n"))
                .containsExactly("stopped");
    }

    @Test
    void aReaderDoesNotStopTheDeletion() throws Exception {
        assertThat(run("exec 7< source/a\n")).isEmpty();
    }

    /** The script is killed just after it has set the file aside. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true                          | stopped
            echo late > b; command mv b a | stopped a:late
            echo verified > a             | stopped a:verified
            """)
    void aSecondRunEndsWhatAKilledOneBegan(String write, String left) throws Exception {
        assertThat(String.join(" ", run("""
                        mv() { %s; command mv "$@"; kill -KILL $$ $BASHPID; }
                        (export -f mv; delete-released list) || true
                        [[ $(ls source) == deleting-*-a ]]
                        """.formatted(write)))).isEqualTo(left);
    }

    @Test
    void aFileThatHasLostItsNameReplacesNoLaterOne() throws Exception {
        assertThat(run("""
                        mv() {
                          [[ $2 == ./a ]] || { command mv "$@"; return; }
                          echo late >> a; command mv "$@"; echo later >> a
                        }
                        export -f mv
                        """, "command mv source/deleting-*-a source/b\n"))
                .containsExactly("stopped", "a:later", "b:verified", "b:late");
    }

    @Test
    void aLongNameIsDeleted() throws Exception {
        String script = "mkdir source; echo verified > source/" + "x".repeat(255) + "\n" + LIST
                + "delete-released list; rmdir source";

        assertThat(Manual.bash(script, root, Map.of()).expect(0).err()).contains("Deleted 1 files.");
    }

    /** Its parent is busy with something else, so the dead script keeps its process number. */
    @Test
    void theLanesEndWithAScriptThatNobodyHasCollected() throws Exception {
        assertThat(Manual.bash(ONE_FILE + """
                        sha256sum() {
                          kill -KILL $$
                          until [[ $(cut -d ' ' -f 3 /proc/$$/stat) == Z ]]; do sleep 0.05; done
                          command sha256sum
                        }
                        export -f sha256sum
                        mkfifo output
                        (delete-released list > output & exec cat output)
                        ls source
                        """, root, Map.of()).expect(0).out().lines())
                .containsExactly("a");
    }

    private List<String> run(String before) throws Exception {
        return run(before, "");
    }

    private List<String> run(String before, String after) throws Exception {
        String script = ONE_FILE + before + "delete-released list || echo stopped\n" + after
                + "cd source; ls | xargs -r grep -H .";
        return Manual.bash(script, root, Map.of()).expect(0).out().lines().toList();
    }
}
