package shardproof.log.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import shardproof.store.Store;

/**
 * One control node of a replicated log.
 *
 * @param peers {@code host:port} by name, this node included. They are the members only of a new cluster, since a {@link
 *     Roster} outranks them. But their addresses outrank the roster's.
 * @param group tells this cluster from all others
 * @param release nodes that differ in it do not hear each other
 * @param issued orders the credentials of this node's name
 * @param trustManager must trust control nodes only
 * @param revoked {@code trustManager} must refuse the same nodes
 * @param markFolder a folder of {@code workStore} that all control nodes share, ending in a slash
 * @param recover normally null
 */
public record ReplicaConfig(
        String name,
        InetSocketAddress bind,
        Map<String, String> peers,
        Path folder,
        UUID group,
        String release,
        Instant issued,
        KeyManager keyManager,
        TrustManager trustManager,
        Revocations revoked,
        Store workStore,
        String markFolder,
        @Nullable Recovery recover) {
    public ReplicaConfig {
        peers = ImmutableSortedMap.copyOf(peers);
        checkArgument(peers.containsKey(name), "%s is not one of the control nodes %s", name, peers.keySet());
        // Ratis sends a snapshot's files under their paths, which it shortens only if they are absolute.
        folder = folder.toAbsolutePath();
        checkArgument(markFolder.endsWith("/"), "%s does not end in a slash", markFolder);
    }

    public String address() {
        return requireNonNull(peers.get(name));
    }
}
