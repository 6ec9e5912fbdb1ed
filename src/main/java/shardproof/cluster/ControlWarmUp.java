package shardproof.cluster;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.Role;
import shardproof.api.UnavailableException;
import shardproof.job.Job;
import shardproof.job.JobFile;

/**
 * Three control nodes in one process, which the build takes through an election, a job, the loss of a node and a restart, so that the JVM can cache their classes.
 * A node's first term as leader otherwise loads hundreds of them, which on an overloaded machine takes seconds.
 */
public final class ControlWarmUp {
    private static final int NODES = 3;
    private static final String JOB = """
            name: absent
            columns: {id: int}
            key: [id]
            shards: {count: 1, column: id, rule: modulo}
            source: {path: source/}
            archive: {path: archive/}
            """;

    private ControlWarmUp() {}

    /** Takes a folder that it may fill. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        run(Files.createDirectories(Path.of(arguments[0], "controls").toAbsolutePath()));
        System.exit(0);
    }

    private static void run(Path folder) throws IOException, InterruptedException {
        int firstPort = LoopbackPorts.freeBlock();
        List<Member> members = IntStream.range(0, NODES)
                .mapToObj(n -> new Member("control-" + n, HostAndPort.fromParts(LoopbackPorts.HOST, firstPort + 2 * n)))
                .toList();
        var credentials = new CredentialSet(folder.resolve("credentials"));
        credentials.complete(members);
        String servers = members.stream().map(Member::url).collect(Collectors.joining(","));
        Job job =
                JobFile.load(Files.writeString(folder.resolve("job.yaml"), JOB)).job();
        // The second start loads the disks.
        for (int start = 0; start < 2; start++) {
            try (Closer running = Closer.create()) {
                List<ControlNode> nodes = new ArrayList<>();
                for (Member member : members) {
                    nodes.add(running.register(ControlNode.start(new ControlNode.Config(
                            folder.resolve(member.name()),
                            credentials.of(member),
                            members,
                            null,
                            folder.resolve("work") + "/",
                            Duration.ZERO,
                            null))));
                }
                running.register(
                        WorkerNode.start("worker", folder.resolve("worker"), credentials.of(Role.WORKER), servers, 1));
                Api api = ClusterClient.connect(servers, credentials.of(Role.OPERATOR));
                long run = awaitAnswer(api, new Request.Verify(job, null, job.shards(), false, false))
                        .run();
                while (awaitAnswer(api, new Request.Status(job.name(), job, null, true))
                                .finishedRun()
                        < run) {
                    Thread.sleep(100);
                }
                nodes.getFirst().close();
                awaitAnswer(api, new Request.Overview());
            }
        }
    }

    /** The build limits the time. */
    private static <R> R awaitAnswer(Api api, Request<R> request) throws InterruptedException {
        while (true) {
            try {
                return api.call(request);
            } catch (UnavailableException e) {
                Thread.sleep(100);
            }
        }
    }
}
