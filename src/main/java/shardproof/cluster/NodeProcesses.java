package shardproof.cluster;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import shardproof.cluster.access.Credential;
import shardproof.common.PrivateFiles;

/**
 * The processes of a local cluster. A node is known by the folder on its command line, never by a recorded pid, which
 * may since belong to a stranger, nor by a file in its folder, which may have been wiped.
 */
final class NodeProcesses {
    private static final String JAVA_OPTIONS = "SHARDPROOF_JAVA_OPTS";
    private static final Duration GRACE = Duration.ofSeconds(2);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);

    private NodeProcesses() {}

    /** The nodes that run in a cluster's folder, by name. */
    static Map<String, ProcessHandle> running(Path cluster) {
        Map<String, ProcessHandle> nodes = new HashMap<>();
        ProcessHandle.allProcesses()
                .forEach(process -> folderOf(process)
                        .filter(folder -> cluster.equals(folder.getParent()))
                        .ifPresent(
                                folder -> nodes.putIfAbsent(folder.getFileName().toString(), process)));
        return nodes;
    }

    /** Unlike {@link ProcessHandle#isAlive}, this is false of a zombie that no parent has reaped. */
    static boolean isRunning(ProcessHandle node) {
        return folderOf(node).isPresent();
    }

    /** False where there is no /proc. */
    static boolean isPaused(ProcessHandle node) {
        try {
            return Files.readString(Path.of("/proc/" + node.pid() + "/status")).contains("\nState:\tT");
        } catch (IOException ended) {
            return false;
        }
    }

    /** Starts a node that outlives this process and its terminal, and holds none of its streams open. */
    static Process start(ClusterFile.Node node, List<String> javaOptions, List<String> arguments) throws IOException {
        var builder = new ProcessBuilder();
        Map<String, String> environment = builder.environment();
        List<String> command = new ArrayList<>();
        onPath("setsid").ifPresent(command::add);
        String launcher = System.getProperty("shardproof.launcher");
        if (launcher != null) {
            command.add(launcher);
            // Where two flags disagree the JVM takes the later one, so the user's own come last.
            environment.put(
                    JAVA_OPTIONS, String.join(" ", javaOptions) + " " + environment.getOrDefault(JAVA_OPTIONS, ""));
        } else {
            command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
            command.addAll(javaOptions);
            ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                    .filter(flag -> flag.startsWith("--"))
                    .forEach(command::add);
            command.add("shardproof.cli.Main");
            // The JDK cannot read back a command line as long as a class path.
            environment.put("CLASSPATH", System.getProperty("java.class.path"));
        }
        command.addAll(List.of("node", node.role(), "--dir", node.data()));
        command.addAll(arguments);
        environment.remove(Credential.VARIABLE);

        Path log = Path.of(node.log());
        PrivateFiles.open(log).close();
        return builder.command(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start();
    }

    /** A paused node ignores the polite signal. Killing it loses nothing: nodes are built to crash. */
    static void stop(Collection<ProcessHandle> nodes) throws IOException, InterruptedException {
        nodes.forEach(ProcessHandle::destroy);
        if (!awaitEnd(nodes, GRACE)) {
            nodes.forEach(ProcessHandle::destroyForcibly);
            if (!awaitEnd(nodes, KILL_TIMEOUT)) {
                throw new IOException("these processes do not end: "
                        + nodes.stream().filter(NodeProcesses::isRunning).toList());
            }
        }
    }

    private static boolean awaitEnd(Collection<ProcessHandle> nodes, Duration timeout) throws InterruptedException {
        long start = System.nanoTime();
        while (nodes.stream().anyMatch(NodeProcesses::isRunning)) {
            if (System.nanoTime() - start > timeout.toNanos()) {
                return false;
            }
            Thread.sleep(20);
        }
        // A process loses its command line just before its ports and its pid.
        for (int i = 0; i < 25 && nodes.stream().anyMatch(ProcessHandle::isAlive); i++) {
            Thread.sleep(20);
        }
        return true;
    }

    static List<String> arguments(ProcessHandle process) {
        return process.info().arguments().map(List::of).orElse(List.of());
    }

    private static Optional<Path> folderOf(ProcessHandle process) {
        List<String> arguments = arguments(process);
        for (int i = 1; i + 3 < arguments.size(); i++) {
            if (arguments.get(i - 1).contains("shardproof")
                    && arguments.get(i).equals("node")
                    && arguments.get(i + 2).equals("--dir")) {
                return Optional.of(Path.of(arguments.get(i + 3)));
            }
        }
        return Optional.empty();
    }

    static Optional<String> onPath(String program) {
        Stream<String> folders = Splitter.on(File.pathSeparatorChar)
                .omitEmptyStrings()
                .splitToStream(System.getenv().getOrDefault("PATH", ""));
        return folders.map(folder -> Path.of(folder, program))
                .filter(Files::isExecutable)
                .map(Path::toString)
                .findFirst();
    }
}
