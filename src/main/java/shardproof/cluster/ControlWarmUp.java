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

/**
 * Three control nodes in one process, which the build takes through an election and the loss of a node, so that the JVM can cache their classes.
 * A node's first term as leader otherwise loads hundreds of them, which on an overloaded machine takes seconds.
 */
public final class ControlWarmUp {
    private static final int NODES = 3;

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
            Api api = ClusterClient.connect(servers, credentials.of(Role.READER));
            awaitAnswer(api);
            nodes.getFirst().close();
            awaitAnswer(api);
        }
    }

    /** The build limits the time. */
    private static void awaitAnswer(Api api) throws InterruptedException {
        while (true) {
            try {
                api.call(new Request.Overview());
                return;
            } catch (UnavailableException e) {
                Thread.sleep(100);
            }
        }
    }
}
