package shardproof.log.raft.ratis;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import shardproof.log.BatchingLog;
import shardproof.log.raft.ReplicaConfig;

/** Where Ratis's defaults do not fit. Its default of a flush before every acknowledgement stays. */
public final class RatisSettings {
    private static final long MEBIBYTE = 1 << 20;

    static final SizeInBytes MAX_APPEND = SizeInBytes.valueOf(BatchingLog.MAX_BATCH_BYTES + MEBIBYTE);

    private RatisSettings() {}

    /** The timeout grows with a batch's size, since a batch that no leader commits in time would be resent for ever. */
    static Duration commitTimeout(long batchBytes) {
        return Duration.ofSeconds(3 + batchBytes / MEBIBYTE);
    }

    public static GrpcTlsConfig tls(ReplicaConfig config) {
        return GrpcTlsConfig.newBuilder()
                .setKeyManager(config.keyManager())
                .setTrustManager(config.trustManager())
                .setMutualTls(true)
                .setSslProvider(SslProvider.JDK)
                .setProtocols("TLSv1.3")
                .build();
    }

    static RaftProperties properties(ReplicaConfig config, Path root, long minSnapshotGapBytes) {
        // Ratis keeps its folders as text, which it splits at commas and searches for variables.
        var properties = new RaftProperties() {
            @Override
            public List<File> getFiles(String key, List<File> otherwise) {
                return key.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                        ? List.of(root.toFile())
                        : super.getFiles(key, otherwise);
            }
        };
        GrpcConfigKeys.Server.setHost(properties, config.bind().getHostString());
        GrpcConfigKeys.Server.setPort(properties, config.bind().getPort());

        // A follower notices a dead leader after one to two timeouts.
        Rpc.setTimeoutMin(properties, millis(400));
        Rpc.setTimeoutMax(properties, millis(600));
        // After the default of three seconds, a leader sends a large batch again and its heartbeats stop.
        Rpc.setRequestTimeout(
                properties, millis(commitTimeout(BatchingLog.MAX_BATCH_BYTES).toMillis()));
        // By default a leader that lost its majority sits out ten seconds, though only its log may be able to win.
        LeaderElection.setLeaderStepDownWaitTime(properties, millis(1000));
        // By default a pause of a minute closes the server for good.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
        // By default a leader tries a returning follower only every five seconds.
        Log.Appender.setRetryPolicy(properties, "1ms,5, 100ms," + (Integer.MAX_VALUE - 10));
        // By default a newcomer has less time for its first answer than a handshake may take, and may vote a thousand
        // batches behind.
        RaftServerConfigKeys.setStagingTimeout(properties, millis(20_000));
        RaftServerConfigKeys.setStagingCatchupGap(properties, 16);
        // Nothing is ever retried, so replies need not be kept.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1000));

        Log.Appender.setBufferByteLimit(properties, MAX_APPEND);
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(BatchingLog.MAX_BATCH_BYTES + 2 * MEBIBYTE));
        // The AppendSerializer orders appends. Ratis's own chain of them fails for good with the first that fails.
        Log.setAppendEntriesComposeEnabled(properties, false);
        // Recording the commit index would double the flushes.
        Log.setLogMetadataEnabled(properties, false);
        // A power loss can tear the last write on every node at once. Admission treats that as an old disk.
        Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);

        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(minSnapshotGapBytes / 2));
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf(minSnapshotGapBytes / 16));
        // A dead follower must not hold the log back, and a live one just behind should not need the snapshot.
        Log.setPurgeUptoSnapshotIndex(properties, true);
        Log.setPurgePreservationLogNum(properties, 8);
        Log.setPurgeGap(properties, 1);
        Snapshot.setCreationGap(properties, 1);
        Snapshot.setRetentionFileNum(properties, 2);
        // No heartbeat is sent during a snapshot, so each chunk must arrive well within an election timeout.
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(MEBIBYTE));
        // After a failed attempt the next one waits three seconds for each chunk in flight, by default for eight.
        GrpcConfigKeys.Server.setInstallSnapshotRequestElementLimit(properties, SnapshotSender.CHUNKS_IN_FLIGHT);
        RaftConfigKeys.Rpc.setType(properties, new SnapshotSender.Transport());
        return properties;
    }

    static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
