package shardproof.cluster;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import shardproof.api.Role;
import shardproof.cluster.access.Authenticator;
import shardproof.cluster.access.Credential;
import shardproof.cluster.http.ApiServer;
import shardproof.common.BadInputException;
import shardproof.control.ControlService;
import shardproof.log.raft.Recovery;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.admission.HighWaterMarkStore;
import shardproof.log.raft.replica.ReplicatedLog;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.task.JobContext;
import shardproof.workstore.EvidenceStore;

/** A replica of the ledger, an HTTPS port, and a {@link ControlService} for each spell in which this node leads. */
public final class ControlNode implements Closeable {
    /** Control nodes run together only if this is the same. */
    static final String RELEASE =
            ControlNode.class.getPackage().getImplementationVersion() + "+" + JobContext.SOFTWARE.substring(0, 8);

    private static final Logger LOG = LoggerFactory.getLogger(ControlNode.class);

    private static final int RENEW_WITHIN_DAYS = 90;

    private final Closer parts = Closer.create();

    /**
     * How to run a control node.
     *
     * @param credential names this node, which must be among {@code controls}
     * @param listen {@code HOST[:PORT]} to bind, if that is not the node's address in {@code controls}
     * @param work an absolute path or a URL, ending in a slash
     * @param relistEvery zero for never
     * @param recover normally null
     */
    public record Config(
            Path folder,
            Credential credential,
            List<Member> controls,
            @Nullable String listen,
            String work,
            Duration relistEvery,
            @Nullable Recovery recover) {}

    private ControlNode() {}

    public static ControlNode start(Config config) throws IOException {
        return start(config, Stores::open);
    }

    @VisibleForTesting
    static ControlNode start(Config config, Supplier<Store> store) throws IOException {
        var node = new ControlNode();
        try {
            node.open(config, store);
            return node;
        } catch (IOException | RuntimeException e) {
            try (node) {
                throw e;
            }
        }
    }

    @Override
    public void close() throws IOException {
        parts.close();
    }

    private void open(Config config, Supplier<Store> stores) throws IOException {
        Credential credential = config.credential();
        String name = credential.token(Role.CONTROL).name();
        Member self = config.controls().stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new BadInputException(
                        credential.folder() + " is the credential of " + name + ", which --controls does not list"));
        Member bound = config.listen() == null
                ? self
                : new Member(
                        name, Member.parseAddress(config.listen(), self.api().getPort()));
        Map<String, String> peers = new LinkedHashMap<>();
        config.controls()
                .forEach(member -> peers.put(member.name(), member.log().toString()));

        NodeFolder folder = parts.register(NodeFolder.claim(config.folder()));
        Store store = stores.get();
        parts.register(store::close);
        var authenticator = new Authenticator(credential);
        String markFolder = new EvidenceStore(store, config.work()).markFolder();
        NodeBackend backend = parts.register(new NodeBackend(name, config, store, authenticator.revoked()));
        var log = new ReplicaConfig(
                name,
                resolve(bound.log()),
                peers,
                config.folder().resolve("log"),
                credential.clusterId(),
                RELEASE,
                credential.validFrom(),
                credential.keyManager(),
                authenticator.peerTrust(),
                backend.peerRevocations,
                store,
                markFolder,
                config.recover());
        backend.notices.beginReading(() -> HighWaterMarkStore.findUnmarked(log));
        WorkStoreCheck.requireWritable(store, WorkStoreCheck.startFile(store, config.work(), name));
        backend.notices.awaitFirstReading();
        // Each takes most of a second to set up its libraries, so the log loads while the HTTPS server starts.
        ApiServer.requireFree(resolve(bound.api()));
        ReplicatedLog replica = ReplicatedLog.start(log, backend.ledger, backend);
        parts.register(replica::close);
        backend.replica = replica;
        parts.register(ApiServer.start(resolve(bound.api()), credential, authenticator, backend, config.folder()));
        folder.markStarted();
        LOG.info("Control node {} listens on {}", name, bound.url());
        Instant expiry = credential.expiry();
        ScheduledExecutorService daily = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("certificate-expiry").daemon().factory());
        parts.register(daily::shutdownNow);
        var _ = daily.scheduleAtFixedRate(() -> logExpiry(expiry), 0, 1, TimeUnit.DAYS);
    }

    static void requireMembers(String option, Collection<String> names, List<Member> controls) {
        for (String name : names) {
            if (controls.stream().noneMatch(member -> member.name().equals(name))) {
                throw new BadInputException(option + ": the cluster has no control node named '" + name + "'");
            }
        }
    }

    private static void logExpiry(Instant expiry) {
        long days = Duration.between(Instant.now(), expiry).toDays();
        LOG.atLevel(days < RENEW_WITHIN_DAYS ? Level.WARN : Level.INFO)
                .log(
                        "This node's certificate expires in {} days, at {}. 'credentials renew' extends it.",
                        days,
                        expiry);
    }

    private static InetSocketAddress resolve(HostAndPort address) {
        var resolved = new InetSocketAddress(address.getHost(), address.getPort());
        if (resolved.isUnresolved()) {
            throw new BadInputException("cannot listen on " + address + ": no such host");
        }
        return resolved;
    }
}
