package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ReleaseArchiveTest {
    private static final Pattern TOOL = Pattern.compile("(?<![.\\w])(scripts|tools)/[\\w-]+");

    @Test
    void runsTheMainJobOnAClusterOutsideTheCheckout(@TempDir Path root) throws Exception {
        String archive = Result.of(Result.process(Path.of("."), "scripts/package", root))
                .expect(0)
                .out()
                .strip();
        Path home = Files.createDirectory(root.resolve("some where"));
        Result.of(Result.process(home, "tar", "--strip-components=1", "-xf", archive))
                .expect(0);
        assertThat(home.resolve("docs/commands.md")).exists();
        assertThat(home.resolve("pom.xml")).doesNotExist();
        assertThat(home.resolve("lib")).isDirectoryRecursivelyContaining("glob:**/iceberg-core*.jar");
        try (Stream<Path> files = Files.walk(home.resolve("lib"))) {
            assertThat(files.map(file -> file.getFileName().toString()))
                    .noneMatch(name -> name.startsWith("hadoop") || name.contains("spark"));
        }
        String licences = Files.readString(home.resolve("THIRD-PARTY.txt"));
        assertThat(licences).contains("LGPL").doesNotContain("hadoop-client", "junit");
        assertThat(licences).contains(":bcprov-", "The Legion of the Bouncy Castle", "Permission is hereby granted");
        assertThat(home.resolve("lib").toFile().list())
                .filteredOn(name -> name.endsWith(".jar") && !name.equals("shardproof.jar"))
                .isNotEmpty()
                .allSatisfy(jar -> assertThat(licences).contains(":" + jar.replaceFirst("-\\d+\\..*", "") + ":"));
        for (String page : List.of("docs/walk-through.md", "docs/stores.md", "docs/tables.md")) {
            assertThat(TOOL.matcher(Files.readString(home.resolve(page)))
                            .results()
                            .map(MatchResult::group))
                    .isNotEmpty()
                    .allSatisfy(tool -> assertThat(home.resolve(tool)).isExecutable());
        }

        Path temporary = Files.createDirectory(root.resolve("tmp"));
        ProcessBuilder demo = Result.process(root, home.resolve("shardproof"), "demo");
        demo.environment().put("SHARDPROOF_JAVA_OPTS", "-Djava.io.tmpdir=" + temporary);
        Result result = Result.of(demo).expect(0);
        assertThat(result.out()).contains("MISMATCH", "exactly the injected damage", "145 shards have signed");
        assertThat(result.err()).doesNotContain("building");
        assertNothingIsLeft(temporary);

        Process ended = demo.redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        Path cluster = temporary.resolve("shardproof-");
        while (ended.isAlive() && ended.descendants().noneMatch(child -> mentions(child, cluster))) {
            Thread.sleep(20);
        }
        ended.destroy();
        assertThat(ended.waitFor()).as("ended while it starts its nodes").isGreaterThan(128);
        assertNothingIsLeft(temporary);
    }

    private static void assertNothingIsLeft(Path temporary) {
        assertThat(temporary).isDirectoryNotContaining("glob:**/shardproof-*");
        assertThat(ProcessHandle.allProcesses()).noneMatch(process -> mentions(process, temporary));
    }

    private static boolean mentions(ProcessHandle process, Path folder) {
        return process.info().commandLine().orElse("").contains(folder.toString());
    }
}
