package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import shardproof.cli.client.CheckpointHome;
import shardproof.common.Json;
import shardproof.common.StateHome;
import tools.jackson.databind.JsonNode;

/** How a command ended. */
public record Result(int exitCode, String out, String err) {
    private static final Pattern TEMPORARY_FOLDER = Pattern.compile("junit-?\\d+");

    /** Runs a shardproof command in this process. */
    public static Result run(Object... arguments) {
        var out = new StringWriter();
        var err = new StringWriter();
        int exitCode = Main.run(new PrintWriter(out), new PrintWriter(err), checkpoints(arguments), strings(arguments));
        return new Result(exitCode, out.toString(), err.toString());
    }

    /**
     * Each temporary folder has an account of its own, since tests that copy one stored state would otherwise see each
     * other's releases. That of the state counts, or else that of the first path.
     */
    public static CheckpointHome checkpoints(Object... arguments) {
        List<String> all = List.of(strings(arguments));
        return Stream.concat(all.stream().dropWhile(each -> !each.startsWith("--state")), all.stream())
                .flatMap(each -> TEMPORARY_FOLDER.matcher(each).results())
                .findFirst()
                .map(folder -> new CheckpointHome(StateHome.folder("accounts").resolve(folder.group())))
                .orElseGet(CheckpointHome::ofAccount);
    }

    public static Result of(ProcessBuilder builder) throws IOException, InterruptedException {
        // Pipes would stay open for as long as any node that the command left running.
        Path out = Files.createTempFile("shardproof", ".out");
        Path err = Files.createTempFile("shardproof", ".err");
        Process process =
                builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
        try {
            process.getOutputStream().close();
            assertThat(process.waitFor(10, TimeUnit.MINUTES))
                    .as("%s ends", builder.command())
                    .isTrue();
            return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
        } finally {
            process.destroyForcibly();
            Files.delete(out);
            Files.delete(err);
        }
    }

    public static ProcessBuilder process(Path directory, Object... command) {
        return new ProcessBuilder(strings(command)).directory(directory.toFile());
    }

    public Result expect(int expectedExitCode) {
        assertThat(exitCode).as("exit code, after printing:%n%s%n%s", out, err).isEqualTo(expectedExitCode);
        assertThat(err).doesNotContain("\tat ");
        return this;
    }

    public JsonNode json() {
        return Json.MAPPER.readTree(out);
    }

    private static String[] strings(Object... arguments) {
        return Stream.of(arguments).map(String::valueOf).toArray(String[]::new);
    }
}
