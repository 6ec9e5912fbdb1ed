package shardproof.log.raft.ratis;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerStreamTracer;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** Counts what Ratis's peers send as it arrives, even within one message. That tells a slow link from a dead one. */
public final class InboundBytes extends ServerStreamTracer.Factory {
    private static final String SNAPSHOT =
            RaftServerProtocolServiceGrpc.getInstallSnapshotMethod().getFullMethodName();
    private static final ServerStreamTracer UNCOUNTED = new ServerStreamTracer() {};

    private final AtomicLong total = new AtomicLong();
    private final Set<AtomicLong> snapshots = ConcurrentHashMap.newKeySet();

    InboundBytes() {}

    public long total() {
        return total.get();
    }

    /** How far the furthest transfer of a snapshot has come, or 0 if none is under way. */
    public long ofSnapshot() {
        return snapshots.stream().mapToLong(AtomicLong::get).max().orElse(0);
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        if (!method.startsWith(RaftServerProtocolServiceGrpc.SERVICE_NAME)) {
            return UNCOUNTED;
        }
        var own = new AtomicLong();
        if (method.equals(SNAPSHOT)) {
            snapshots.add(own);
        }
        return new ServerStreamTracer() {
            @Override
            public void inboundWireSize(long bytes) {
                own.addAndGet(bytes);
                total.addAndGet(bytes);
            }

            @Override
            public void streamClosed(Status status) {
                snapshots.remove(own);
            }
        };
    }
}
