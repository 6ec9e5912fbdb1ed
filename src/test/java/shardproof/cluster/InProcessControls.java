package shardproof.cluster;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import shardproof.api.Api;
import shardproof.api.Role;
import shardproof.cluster.http.ControlTransport;
import shardproof.cluster.http.Exchange;
import shardproof.store.Store;

/** Real control nodes in this process, each with a store of its own. */
public final class InProcessControls implements AutoCloseable {
    private final List<Member> members;
    private final List<String> urls;
    private final CredentialSet credentials;
    private final List<ControlNode> nodes = new ArrayList<>();

    public InProcessControls(Path folder, List<? extends Store> stores) throws IOException {
        int firstPort = LoopbackPorts.freeBlock();
        members = IntStream.range(0, stores.size())
                .mapToObj(i -> new Member("control-" + i, HostAndPort.fromParts(LoopbackPorts.HOST, firstPort + 2 * i)))
                .toList();
        urls = members.stream().map(Member::url).toList();
        credentials = new CredentialSet(folder.resolve("credentials"));
        credentials.complete(members);
        for (Member member : members) {
            Store store = stores.get(nodes.size());
            var config = new ControlNode.Config(
                    folder.resolve(member.name()),
                    credentials.of(member),
                    members,
                    null,
                    folder.resolve("work") + "/",
                    Duration.ZERO,
                    null);
            nodes.add(ControlNode.start(config, () -> store));
        }
    }

    public Api api(Role role) throws IOException {
        return ClusterClient.connect(String.join(",", urls), credentials.of(role));
    }

    /** The status with which the first node answers a request without a body. */
    public int post(Role role, String path) throws IOException {
        return new ControlTransport(credentials.of(role))
                .post(URI.create(urls.getFirst()), path, new byte[0], true, null, new Exchange())
                .status();
    }

    /** Waits for there to be one. */
    public int leader() {
        var finder = new LeaderFinder(
                new ControlTransport(credentials.of(Role.READER)),
                _ -> {},
                urls.stream().map(URI::create).toList(),
                false);
        try {
            return urls.indexOf(String.valueOf(finder.find(Duration.ofMinutes(1))));
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    public void stop(int node) throws IOException {
        nodes.get(node).close();
    }

    @Override
    public void close() throws IOException {
        for (ControlNode node : nodes) {
            node.close();
        }
    }
}
