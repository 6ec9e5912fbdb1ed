package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Gives each act that a message spells out with options to the real parser. */
public final class AdvisedActs {
    private static final Pattern COMMAND = Pattern.compile(
            "\\b(withdraw|retire|erase)( JOB)? --[a-z-]+( (--[a-z-]+|[A-Z]{3,}|[0-9a-f-]{16,}|[0-9][0-9,-]*)\\b)*+");

    /** Simulations repeat their refusals, and a parser is slow to build. */
    private static final Set<String> PASSED = ConcurrentHashMap.newKeySet();

    private AdvisedActs() {}

    public static void check(String message) {
        COMMAND.matcher(message).results().forEach(found -> {
            String command = found.group().replaceAll("[0-9a-f-]{16,}", "ID");
            if (!PASSED.contains(command)) {
                String[] arguments = (command.substring(command.indexOf(' ') + 1) + " --state DIR")
                        .replace("DATE", "2030-01-01")
                        .split(" ");
                assertThatCode(() -> new CommandLine(Main.commands().get(found.group(1))).parseArgs(arguments))
                        .as(command)
                        .doesNotThrowAnyException();
                assertThat(command).containsPattern("--id| JOB .*--(shards|match|before)");
                PASSED.add(command);
            }
        });
    }
}
