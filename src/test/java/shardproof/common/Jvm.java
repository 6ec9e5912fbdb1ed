package shardproof.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts a class of this JVM's class path in a JVM of its own. */
public final class Jvm {
    private Jvm() {}

    public static ProcessBuilder process(List<String> flags, Class<?> main, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + Path.of("src/main/jvm.options").toAbsolutePath());
        command.addAll(flags);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
        command.addAll(arguments);
        return new ProcessBuilder(command);
    }

    /** How a process ended, and all that it printed. */
    public record Ended(int exit, String output) {
        public void assertSucceeded() {
            assertThat(exit).as(output).isZero();
        }
    }

    /** Runs a class until it ends or its heap is full. Its first argument is the folder, which also takes its log. */
    public static Ended runOnSmallHeap(int heapMegabytes, Class<?> main, Path folder, String... more)
            throws IOException, InterruptedException {
        return run(
                List.of("-Xmx" + heapMegabytes + "m", "-XX:+UseSerialGC", "-XX:+ExitOnOutOfMemoryError"),
                main,
                folder,
                more);
    }

    /** The same with any flags. */
    public static Ended run(List<String> flags, Class<?> main, Path folder, String... more)
            throws IOException, InterruptedException {
        Path log = folder.resolve("log");
        Process process = process(flags, main, Lists.asList(folder.toString(), more))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            return new Ended(process.waitFor(), Files.readString(log));
        } finally {
            process.destroyForcibly();
        }
    }
}
