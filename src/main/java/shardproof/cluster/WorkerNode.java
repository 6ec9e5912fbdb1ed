package shardproof.cluster;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import shardproof.api.Role;
import shardproof.cluster.access.Credential;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.worker.Worker;

/** A {@link Worker} that pulls its tasks over HTTPS. It listens on no port. */
public final class WorkerNode {
    private WorkerNode() {}

    public static Closeable start(String name, Path folder, Credential credential, String servers, int slots)
            throws IOException {
        credential.token(Role.WORKER);
        ClusterClient client = ClusterClient.connect(servers, credential);
        Closer parts = Closer.create();
        try {
            NodeFolder claimed = parts.register(NodeFolder.claim(folder));
            Store store = Stores.open();
            parts.register(store::close);
            Worker worker = Worker.start(name, client, store, folder.resolve("spill"), slots);
            parts.register(worker::close);
            parts.register(worker::drain);
            claimed.markStarted();
        } catch (IOException | RuntimeException e) {
            try (parts) {
                throw e;
            }
        }
        LoggerFactory.getLogger(WorkerNode.class).info("Worker {} has {} slots, and asks {}", name, slots, servers);
        return parts;
    }
}
