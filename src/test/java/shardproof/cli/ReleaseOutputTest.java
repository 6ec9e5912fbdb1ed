package shardproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.cli.output.FileList;
import shardproof.cli.output.RelayedOutput;
import shardproof.cli.output.StandardOutput;
import shardproof.common.BadInputException;
import shardproof.common.Jvm;
import shardproof.evidence.EvidenceFolder;

/** What reaches the program that deletes, whatever the names are and however the command ends. */
@Tag("slow")
class ReleaseOutputTest {
    private static final String FOLDER = "/" + "a-long-folder-name/".repeat(50);

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(strings = {"a b", "a\tb", "it's", "\"a\"", "a\\b", "a\nb", "a\u2028b"})
    void aNameThatXargsWouldChangeNeedsNul(String name) {
        var nowhere = new PrintWriter(new StringWriter());
        assertThat(new FileList(nowhere, false).obstacle(List.of("/plain", "/" + name)))
                .get()
                .asString()
                .contains("-0");
        assertThat(new FileList(nowhere, true).obstacle(List.of("/" + name))).isEmpty();
    }

    @Test
    void noListHoldsANameWithANul() {
        List<String> names = List.of("s3://bucket/a\0b");
        assertThat(new FileList(new PrintWriter(new StringWriter()), true).obstacle(names))
                .isPresent();
        assertThatThrownBy(() -> new EvidenceFolder(root).saveSourceFiles(0, names))
                .isInstanceOf(BadInputException.class);
        assertThat(root).isEmptyDirectory();
    }

    @Test
    void aBlankInAParentFolderPrintsNothingWithoutNul() throws IOException {
        Site site = Site.clean(root.resolve("history export"));
        site.onJob("verify").expect(0);
        Path certificate = site.saveCertificate(0);
        assertThat(site.run("release", certificate, "--shard", 0).expect(2).out())
                .isEmpty();
        assertThat(site.run("release", certificate, "--shard", 0, "-0")
                        .expect(0)
                        .out()
                        .split("\0"))
                .containsExactlyInAnyOrderElementsOf(Site.dataFiles(site.sourceFolder(0)).stream()
                        .map(Path::toString)
                        .toList());
    }

    @Test
    void aReleaseThatIsKilledOnAFullPipeHasWrittenWholeNames() throws Exception {
        Site site = Site.generate(root.resolve(FOLDER.substring(1)), "--damage", "none", "--file-rows", 1);
        site.onJob("verify").expect(0);
        Path wave = root.resolve("wave");
        site.onJob("certificate", "--shards", "0-3", "--out", wave).expect(0);

        Process release = Jvm.process(
                        List.of(),
                        Main.class,
                        List.of("release", wave.toString(), "--shards=0-3", "--state=" + site.state()))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        InputStream pipe = release.getInputStream();
        for (int seen = -1; release.isAlive() && (seen <= 0 || seen != pipe.available()); Thread.sleep(200)) {
            seen = pipe.available();
        }
        release.toHandle().destroyForcibly();
        assertThat(release.waitFor()).as("killed while it printed").isEqualTo(137);

        String printed = new String(pipe.readAllBytes(), UTF_8);
        assertThat(printed).endsWith("\n");
        assertThat(printed.lines()).allSatisfy(name -> assertThat(Path.of(name)).isRegularFile());
    }

    /** A kill within a write cannot be forced, so this shows that another process writes the file, even after a kill. */
    @Test
    void namesThatAKilledProcessHasPrintedReachTheirFileWhole() throws Exception {
        Path list = root.resolve("list");
        Process printer = Jvm.process(List.of(), EndlessNames.class, List.of())
                .redirectOutput(list.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        while (printer.isAlive() && Files.size(list) == 0) {
            Thread.sleep(1);
        }
        ProcessHandle relay = printer.children().findFirst().orElseThrow();
        printer.destroyForcibly();
        assertThat(printer.waitFor()).isEqualTo(137);
        while (relay.isAlive() && relay.info().command().isPresent()) {
            Thread.sleep(1);
        }
        assertThat(Files.readString(list)).endsWith("\n");
        assertThat(Files.readAllLines(list)).containsOnly(FOLDER + "file");
    }

    @Test
    void aReleaseIntoAFileIsWholeWhenItExitsAndFailsIfTheFileIsNot() throws Exception {
        Site site = Site.generate(root.resolve(FOLDER.substring(1)), "--damage", "none", "--file-rows", 5);
        site.onJob("verify").expect(0);
        List<String> release =
                List.of("release", site.saveCertificate(0).toString(), "--shard=0", "--state=" + site.state());
        assertThat(Result.of(Jvm.process(List.of(), Main.class, release))
                        .expect(0)
                        .out()
                        .lines())
                .containsExactlyInAnyOrderElementsOf(Site.dataFiles(site.sourceFolder(0)).stream()
                        .map(Path::toString)
                        .toList());

        // The list is appended to a file that is a few names short of the limit, which the state stays far below.
        Path list = root.resolve("list");
        Files.writeString(list, "\n".repeat((16 << 20) - 2500));
        ProcessBuilder limited = Jvm.process(List.of(), Main.class, release);
        limited.command().addAll(0, List.of("bash", "-c", "ulimit -f 16384 && exec \"$@\" >>\"$0\"", list.toString()));
        assertThat(Result.of(limited).expect(ExitCode.CRASHED).err()).contains("standard output could not be written");
        assertThat(Files.readString(list).strip().lines())
                .hasSize(2)
                .allSatisfy(name -> assertThat(Path.of(name)).isRegularFile());
    }

    @Test
    void aFileThatCannotGrowKeepsWholeNames() throws Exception {
        Result result = withTinyFiles(Names.class);
        assertThat(result.out().lines()).isNotEmpty().hasSizeLessThan(100).containsOnly(FOLDER + "file");
    }

    @Test
    void aFailedWriteUnderOutNamesThePath() throws Exception {
        Site site = Site.generate(root, "--damage", "none", "--file-rows", 5);
        site.onJob("verify").expect(0);
        Path saved = Files.createDirectory(root.resolve("saved"));
        Result result = withTinyFiles(
                Main.class, "manifest", site.job().toString(), "--out=" + saved, "--state=" + site.state());
        assertThat(result.expect(4).err()).contains(saved.toString(), "File too large");
        assertThat(saved).isEmptyDirectory();
    }

    private Result withTinyFiles(Class<?> main, String... arguments) throws Exception {
        ProcessBuilder process = Jvm.process(List.of("-XX:-UsePerfData"), main, List.of(arguments));
        process.command().addAll(0, List.of("bash", "-c", "ulimit -f 4 && exec \"$@\"", "bash"));
        return Result.of(process);
    }

    static final class EndlessNames {
        private EndlessNames() {}

        public static void main(String[] arguments) {
            new FileList(new PrintWriter(new RelayedOutput(), true, UTF_8), false)
                    .print(Collections.nCopies(Integer.MAX_VALUE, FOLDER + "file"));
        }
    }

    /** Prints a hundred long names, as a release does. */
    static final class Names {
        private Names() {}

        public static void main(String[] arguments) {
            new FileList(new PrintWriter(new StandardOutput(), true, UTF_8), false)
                    .print(Collections.nCopies(100, FOLDER + "file"));
        }
    }
}
