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

/**
 * Three control nodes in one process, which the build takes through an election, a job, the loss of a node and a restart, so that the JVM can cache their classes.
 * A node's first term as leader otherwise loads hundreds of them, which on an overloaded machine takes seconds.
 */
public final class ControlWarmUp {
    private static final int NODES = 3;

    private final Path folder;
    private final CredentialSet credentials;
    private final List<Member> members;

    /** Takes a folder that it may fill. */
    public ControlWarmUp(Path parent) throws IOException {
        folder = Files.createDirectories(parent.resolve("controls").toAbsolutePath());
        credentials = new CredentialSet(folder.resolve("credentials"));
        int firstPort = LoopbackPorts.freeBlock();
        members = IntStream.range(0, NODES)
                .mapToObj(n -> new Member("control-" + n, HostAndPort.fromParts(LoopbackPorts.HOST, firstPort + 2 * n)))
                .toList();
    }

    /** This is left to another JVM, since nodes lack the library for it. */
    public void makeCredentials() throws IOException {
        credentials.complete(members);
    }

    public void run(Job job) throws IOException, InterruptedException {
        String servers = members.stream().map(Member::url).collect(Collectors.joining(","));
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
