package shardproof.cluster;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import shardproof.api.Role;
import shardproof.api.UnavailableException;
import shardproof.cluster.ClusterFile.Node;
import shardproof.cluster.access.RecordedRevocations;
import shardproof.cluster.access.RevocationList;
import shardproof.cluster.access.Token;
import shardproof.common.BadInputException;
import shardproof.common.PrivateFiles;
import shardproof.log.raft.Recovery;

/** A whole cluster in one folder of this machine, on loopback, each node its own process. */
public final class LocalCluster {
    public static final Duration DEFAULT_RELIST_EVERY = Duration.ofMinutes(15);

    private static final int MAX_WORKERS = 256;
    private static final Duration QUIET_WAIT = Duration.ofSeconds(15);
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
    private static final int LOG_LINES_SHOWN = 8;
    private static final String RECOVER = "--recover=";

    private final Path folder;
    private final CredentialSet credentials;
    private final Map<String, Process> started = new HashMap<>();

    /** What is null stays as it is, or in a new cluster takes its default. */
    public record Options(
            @Nullable Integer controls,
            @Nullable Integer workers,
            @Nullable String work,
            @Nullable Duration relistEvery) {}

    /** Restarts one control node so that the cluster goes on from its log, whatever the others have lost. */
    public record Restart(String node, Recovery recovery) {}

    private LocalCluster(Path folder) throws IOException {
        this.folder = folder.toRealPath();
        credentials = credentials(this.folder);
    }

    public static CredentialSet credentials(Path folder) {
        return new CredentialSet(folder.resolve("credentials"));
    }

    public static ClusterFile up(Path folder, int controls, int workers) throws IOException, InterruptedException {
        return up(folder, new Options(controls, workers, null, null));
    }

    public static ClusterFile up(Path folder, Options options) throws IOException, InterruptedException {
        return up(folder, options, null, _ -> {});
    }

    /**
     * Starts the nodes that are down, and returns once all have joined and the cluster answers.
     *
     * @param waiting told what holds the cluster up, if that takes long
     */
    public static ClusterFile up(Path folder, Options options, @Nullable Restart restart, Consumer<String> waiting)
            throws IOException, InterruptedException {
        if (options.controls() != null) {
            Member.requireCount(options.controls());
        }
        if (options.workers() != null && (options.workers() < 0 || options.workers() > MAX_WORKERS)) {
            throw new BadInputException(
                    "--workers: one machine takes 0 to " + MAX_WORKERS + ", not " + options.workers());
        }
        if (!Files.isDirectory(folder)) {
            Files.createDirectories(folder);
            PrivateFiles.createFolder(folder);
        }
        var cluster = new LocalCluster(folder);
        try (FileChannel _ = cluster.lock()) {
            return cluster.start(options, restart, waiting);
        }
    }

    /** Stops every node, and returns how many ran. All state stays. */
    public static int down(Path folder) throws IOException, InterruptedException {
        if (Files.notExists(folder.resolve(ClusterFile.NAME))
                && NodeProcesses.running(folder.toRealPath()).isEmpty()) {
            throw new BadInputException(folder + " holds no cluster: it has no " + ClusterFile.NAME);
        }
        var cluster = new LocalCluster(folder);
        try (FileChannel _ = cluster.lock()) {
            Map<String, ProcessHandle> running = NodeProcesses.running(cluster.folder);
            NodeProcesses.stop(running.values());
            Optional<ClusterFile> file = ClusterFile.read(cluster.folder);
            if (file.isPresent()) {
                cluster.record(file.get(), Map.of());
            }
            return running.size();
        }
    }

    private FileChannel lock() throws IOException {
        FileChannel file = PrivateFiles.open(folder.resolve("cluster.lock"));
        try {
            file.lock();
            return file;
        } catch (IOException | RuntimeException e) {
            try (file) {
                throw e;
            }
        }
    }

    private ClusterFile start(Options options, @Nullable Restart restart, Consumer<String> waiting)
            throws IOException, InterruptedException {
        Map<String, ProcessHandle> running = NodeProcesses.running(folder);
        ClusterFile plan =
                new LocalLayout(folder, credentials).plan(ClusterFile.read(folder), options, !running.isEmpty());
        refuseOtherReleases(running);
        if (restart != null) {
            List<Member> members = LocalLayout.members(plan.servers());
            ControlNode.requireMembers("--from", List.of(restart.node()), members);
            ControlNode.requireMembers("--lost", restart.recovery().lostNodes(), members);
            // A refusal must not leave a recovery under way.
            refusePaused(running);
            // A node named by mistake a moment ago could recover from its own log while the right one restarts.
            NodeProcesses.stop(
                    Maps.filterValues(running, LocalCluster::wasToldToRecover).values());
            NodeProcesses.stop(Maps.filterKeys(running, restart.node()::equals).values());
        }
        credentials.complete(LocalLayout.members(plan.servers()));
        Set<String> revoked = revoked(plan);
        refuseRevoked(Role.READER, revoked);
        if (!plan.nodes().stream().allMatch(Node::isControl)) {
            refuseRevoked(Role.WORKER, revoked);
        }
        reportRevokedControls(plan, revoked, waiting);
        PrivateFiles.createFolder(folder.resolve("logs"));
        if (plan.work() == null) {
            PrivateFiles.createFolder(folder.resolve("work"));
        }
        List<String> wanted = plan.nodes().stream().map(Node::name).toList();
        NodeProcesses.stop(
                Maps.filterKeys(running, name -> !wanted.contains(name)).values());

        ClusterFile cluster = record(plan, running);
        var readiness = new Readiness(plan.servers(), credentials.of(Role.READER));
        long start = System.nanoTime();
        Set<String> told = new HashSet<>();
        while (true) {
            if (startMissing(cluster, running, restart)) {
                cluster = record(plan, running);
            }
            refusePaused(Maps.filterKeys(running, wanted::contains));
            Optional<String> obstacle = readiness.obstacle(cluster.nodes(), started.keySet(), revoked);
            // A node that was killed a moment ago may have looked alive until now.
            if (obstacle.isEmpty() && wanted.stream().map(running::get).allMatch(NodeProcesses::isRunning)) {
                return cluster;
            }
            if (System.nanoTime() - start > READY_TIMEOUT.toNanos()) {
                throw new UnavailableException("the cluster runs, but is not ready: " + obstacle.orElse("")
                        + ". Its logs are in " + folder.resolve("logs"));
            }
            if (System.nanoTime() - start > QUIET_WAIT.toNanos()) {
                obstacle.filter(told::add).ifPresent(waiting);
            }
            Thread.sleep(50);
        }
    }

    /** The names that any control node will refuse. */
    private Set<String> revoked(ClusterFile plan) throws IOException {
        Set<String> names = new HashSet<>();
        for (Member control : LocalLayout.members(plan.servers())) {
            names.addAll(new RevocationList(credentials.of(control)).names());
            names.addAll(new RecordedRevocations(folder.resolve(control.name())).names());
        }
        return names;
    }

    private static void reportRevokedControls(ClusterFile plan, Set<String> revoked, Consumer<String> told) {
        List<Member> controls = LocalLayout.members(plan.servers());
        List<String> out =
                controls.stream().map(Member::name).filter(revoked::contains).toList();
        if (out.size() > controls.size() / 2) {
            throw new BadInputException("the control nodes " + String.join(", ", out)
                    + " are revoked, so no majority is" + " left. Make a new cluster, and 'restore' the bundles there");
        }
        out.forEach(name -> told.accept(name + " is revoked, so only the other nodes count"));
    }

    /** The cluster would never be seen to be ready. */
    private void refuseRevoked(Role role, Set<String> revoked) {
        String name = credentials.of(role).token(role).name();
        if (revoked.contains(name)) {
            throw new BadInputException(
                    "the credential " + name + " is revoked. Make another with 'credentials add --role "
                            + Token.label(role) + "', and put its folder in the place of "
                            + credentials.of(role).folder());
        }
    }

    private void refuseOtherReleases(Map<String, ProcessHandle> running) throws IOException {
        for (var node : running.entrySet()) {
            if (NodeFolder.runsAnotherRelease(
                    folder.resolve(node.getKey()), node.getValue().pid())) {
                throw new UnavailableException(node.getKey() + " runs another release of shardproof, and nodes of two"
                        + " releases must not run together. Run 'cluster down' first.");
            }
        }
    }

    private static boolean wasToldToRecover(ProcessHandle node) {
        return NodeProcesses.arguments(node).stream().anyMatch(argument -> argument.startsWith(RECOVER));
    }

    /** Someone stopped such a node on purpose, so it is neither woken nor waited for. */
    private static void refusePaused(Map<String, ProcessHandle> running) {
        running.forEach((name, process) -> {
            if (NodeProcesses.isPaused(process)) {
                throw new UnavailableException("the cluster runs, but is not ready: " + name
                        + " is paused. Wake it with 'kill -CONT " + process.pid() + "'.");
            }
        });
    }

    /** Returns whether it started any. */
    private boolean startMissing(ClusterFile cluster, Map<String, ProcessHandle> running, @Nullable Restart restart)
            throws IOException, InterruptedException {
        boolean any = false;
        for (Node node : cluster.nodes()) {
            Process own = started.get(node.name());
            ProcessHandle found = running.get(node.name());
            if (own == null && (found == null || !NodeProcesses.isRunning(found))) {
                Process process = launch(cluster, node, restart);
                started.put(node.name(), process);
                running.put(node.name(), process.toHandle());
                any = true;
            } else if (own != null && !own.isAlive()) {
                // Half a new cluster is of no use, and whoever sees this failure does not expect to have to stop it.
                if (started.size() == cluster.nodes().size()) {
                    NodeProcesses.stop(running.values());
                }
                record(cluster, NodeProcesses.running(folder));
                throw new IOException(node.name() + " ended with status " + own.exitValue() + ". The end of "
                        + node.log() + ":\n" + lastLines(Path.of(node.log())));
            }
        }
        return any;
    }

    private Process launch(ClusterFile cluster, Node node, @Nullable Restart restart) throws IOException {
        List<Member> members = LocalLayout.members(cluster.servers());
        int position = cluster.nodes().indexOf(node);
        Shares shares = Shares.ofThisMachine(cluster.nodes().size() - members.size());
        if (node.isControl()) {
            List<String> arguments = Lists.newArrayList(
                    "--credential=" + credentials.of(members.get(position)).folder(),
                    "--controls=" + Member.format(members),
                    "--work=" + Objects.requireNonNullElse(cluster.work(), folder.resolve("work")),
                    "--relist-every=" + cluster.relistEverySeconds() + "s");
            if (restart != null && restart.node().equals(node.name())) {
                arguments.add(RECOVER + restart.recovery().reason());
                restart.recovery().lost().forEach(lost -> arguments.add("--lost=" + lost));
            }
            return NodeProcesses.start(node, shares.controlOptions(), arguments);
        }
        int worker = position - members.size();
        return NodeProcesses.start(
                node,
                shares.workerOptions(worker),
                List.of(
                        "--credential=" + credentials.of(Role.WORKER).folder(),
                        "--server=" + cluster.servers(),
                        "--name=" + node.name(),
                        "--slots=" + shares.slots(worker)));
    }

    private ClusterFile record(ClusterFile plan, Map<String, ProcessHandle> running) throws IOException {
        ClusterFile cluster = plan.withNodes(plan.nodes().stream()
                .map(node -> {
                    ProcessHandle process = running.get(node.name());
                    Long pid = process == null ? null : process.pid();
                    return new Node(node.name(), node.role(), pid, node.data(), node.log(), node.url());
                })
                .toList());
        cluster.write(folder);
        return cluster;
    }

    private static String lastLines(Path log) throws IOException {
        List<String> lines = new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
                .lines()
                .toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
    }
}
