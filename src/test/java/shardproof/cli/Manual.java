package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Runs the manual's own commands, so that they cannot go stale. */
final class Manual {

    private Manual() {}

    /** Runs every {@code bash} block of the page in one shell, which stops at the first failure. */
    static Result run(String page, Path directory, Map<String, String> environment)
            throws IOException, InterruptedException {
        return bash(String.join("", blocks(page)), directory, environment);
    }

    static List<String> blocks(String page) throws IOException {
        return blocks(page, "bash");
    }

    static List<String> blocks(String page, String language) throws IOException {
        return Pattern.compile("^```" + language + "\n(.*?)^```$", Pattern.DOTALL | Pattern.MULTILINE)
                .matcher(Files.readString(Path.of("docs", page)))
                .results()
                .map(block -> block.group(1))
                .toList();
    }

    /** Runs a script with the tools that the manual puts on the path, and ends what it left in the background. */
    static Result bash(String script, Path directory, Map<String, String> environment)
            throws IOException, InterruptedException {
        assertThat(script).isNotBlank();
        Path checkout = Path.of("").toAbsolutePath();
        Result.of(Result.process(checkout, "scripts/install-tools", "jq", "aws"))
                .expect(0);
        ProcessBuilder shell = Result.process(
                directory, "bash", "-euo", "pipefail", "-c", "trap 'jobs -p | xargs -r kill || true' EXIT\n" + script);
        shell.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        shell.environment().putAll(environment);
        shell.environment()
                .compute(
                        "PATH",
                        (_, path) ->
                                "%1$s:%1$s/scripts:%1$s/tools/example:%1$s/.tools/jq/bin:%1$s/.tools/aws/bin:%1$s/.tools/postgres/bin:%2$s"
                                        .formatted(checkout, path));
        return Result.of(shell);
    }
}
