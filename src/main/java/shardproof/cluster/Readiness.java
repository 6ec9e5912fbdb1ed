package shardproof.cluster;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.cluster.access.Credential;
import shardproof.cluster.http.ControlTransport;
import shardproof.cluster.http.NodeHealth;
import shardproof.cluster.http.Problem;
import shardproof.cluster.http.Routes;

/** Tells whether a local cluster answers, and all its nodes have joined it. */
final class Readiness {
    private final ControlTransport transport;
    private final ClusterClient client;

    Readiness(String servers, Credential credential) {
        transport = new ControlTransport(credential);
        client = ClusterClient.toLeader(servers, transport, EpochFence.remembered(credential));
    }

    /**
     * What there is still to wait for, if anything. A revoked or removed control node never joins, and is not waited for.
     *
     * @throws UnavailableException if no waiting can help
     */
    Optional<String> obstacle(List<ClusterFile.Node> nodes, Set<String> started, Set<String> revoked)
            throws IOException {
        for (ClusterFile.Node node : nodes) {
            if (started.contains(node.name())
                    && !NodeFolder.hasStarted(Path.of(node.data()), Objects.requireNonNull(node.pid()))) {
                return Optional.of(node.name() + " is still starting");
            }
        }
        List<String> waiting = new ArrayList<>();
        boolean allNeedRecovery = true;
        for (ClusterFile.Node node : nodes) {
            if (node.url() != null && !revoked.contains(node.name())) {
                NodeHealth health = health(node.name(), node.url());
                if (health.servers() != null && !health.servers().contains(node.url())) {
                    continue;
                }
                if (health.state() == NodeHealth.State.WAITING) {
                    waiting.add(node.name() + ": " + health.detail());
                }
                allNeedRecovery &= Boolean.TRUE.equals(health.needsRecovery());
            }
        }
        if (allNeedRecovery && !waiting.isEmpty()) {
            throw new UnavailableException("the cluster runs, but cannot open by itself.\n" + String.join("\n", waiting)
                    + "\nPut the control nodes' folders back, or run 'cluster up' with --recover REASON --from NODE.");
        }
        if (!waiting.isEmpty()) {
            return Optional.of(waiting.getFirst());
        }
        try {
            List<String> joined = client.call(new Request.Overview()).workers().stream()
                    .map(Reply.WorkerStatus::name)
                    .toList();
            return nodes.stream()
                    .filter(node -> !node.isControl() && !joined.contains(node.name()))
                    .map(node -> node.name() + " has not reached the leader")
                    .findFirst();
        } catch (UnavailableException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** A node that gives no answer counts as waiting. */
    private NodeHealth health(String name, String url) {
        try {
            ControlTransport.Response response = transport.get(URI.create(url), Routes.NODE);
            if (response.status() != HttpURLConnection.HTTP_OK) {
                throw new IOException(response.parse(Problem.class).error());
            }
            return response.parse(NodeHealth.class);
        } catch (IOException e) {
            return new NodeHealth(name, NodeHealth.State.WAITING, e.getMessage(), null, null);
        }
    }
}
