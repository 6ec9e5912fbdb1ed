package shardproof.log.raft.ratis;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcHttp2ConnectionHandler;
import org.apache.ratis.thirdparty.io.grpc.netty.InternalProtocolNegotiator;
import org.apache.ratis.thirdparty.io.grpc.netty.InternalProtocolNegotiators;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelFuture;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandler;
import org.apache.ratis.thirdparty.io.netty.channel.DefaultChannelPromise;
import org.apache.ratis.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.util.AsciiString;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.ImmediateEventExecutor;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import shardproof.log.ListMachine;
import shardproof.log.raft.Batch;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.HostedMachine;
import shardproof.log.raft.Membership;
import shardproof.log.raft.Position;
import shardproof.log.raft.ReplicaConfig;
import shardproof.log.raft.replica.Hooks;
import shardproof.log.raft.replica.TestCluster;

/** One follower with no fence, whose peers the test plays. Sleeps only give a fault time to show. */
@Tag("slow")
class RatisServerTest {
    private static final long PATIENCE_SECONDS = 60;

    @TempDir
    Path root;

    private final ListMachine machine = new ListMachine();
    private HostedMachine hosted;
    private TestCluster cluster;
    private ReplicaConfig config;
    private RatisServer server;
    private ManagedChannel channel;

    @BeforeEach
    void configure() throws IOException {
        hosted = new HostedMachine(machine);
        cluster = new TestCluster(root, 3);
        config = cluster.nodes.getFirst().config(null);
        channel = NettyChannelBuilder.forAddress("127.0.0.1", config.bind().getPort())
                .sslContext(GrpcUtil.buildSslContextForClient(RatisSettings.tls(config)))
                .build();
    }

    @AfterEach
    void stop() throws IOException {
        channel.shutdownNow();
        server.close();
        cluster.close();
    }

    @Test
    @Execution(CONCURRENT)
    void aLongerCopyOfARequestThatWaitsForTheDiskIsStoredBeforeItIsAcknowledged() throws Exception {
        CountDownLatch disk = startWithEntryZeroUnwritten();
        var longer = send(append(1, 0, 3));
        TestCluster.sleep(500);
        assertThat(longer).isNotDone();
        disk.countDown();

        assertThat(await(longer).getMatchIndex()).isEqualTo(2);
        assertThat(server.flushedIndex()).isEqualTo(2);
    }

    @Test
    @Execution(CONCURRENT)
    void aFollowerNeverBothAcknowledgesAnEntryAndVotesForALogWithoutIt() throws Exception {
        CountDownLatch disk = startWithEntryZeroUnwritten();
        var second = send(append(1, 1, 1));
        TestCluster.sleep(500);
        var vote = askForVote(0);
        TestCluster.sleep(500);
        disk.countDown();

        boolean voted = vote.get(PATIENCE_SECONDS, SECONDS);
        assertThat(await(second).getResult() == AppendResult.SUCCESS).isNotEqualTo(voted);
    }

    @Test
    @Execution(CONCURRENT)
    void aHeartbeatRepeatsWhatIsOnDiskToTheSameLeaderOnly() throws Exception {
        CountDownLatch disk = startWithEntryZeroUnwritten();
        assertThat(await(send(append(1, 1, 0))).getMatchIndex()).isEqualTo(-1);
        disk.countDown();
        await(send(append(1, 1, 1)));

        assertThat(await(send(append(1, 2, 0))).getMatchIndex()).isEqualTo(1);
        assertThat(await(send(append(2, 2, 0))).getMatchIndex()).isEqualTo(-1);
    }

    @Test
    @Execution(CONCURRENT)
    void anEntryThatTheDiskRefusedIsNotAcknowledgedWhenItComesAgain() throws Exception {
        start(UnaryOperator.identity());
        Files.createDirectories(root.resolve("ratis/" + config.group() + "/current/log_inprogress_0/obstacle"));

        assertThatThrownBy(() -> await(send(append(1, 0, 1)))).isInstanceOf(ExecutionException.class);
        assertThatThrownBy(() -> await(send(append(1, 0, 1)))).isInstanceOf(ExecutionException.class);
        assertThat(server.failure()).isPresent();
    }

    @Test
    @Execution(CONCURRENT)
    void anAppendThatFailsEndsTheRunUnlessItIsOfAnotherEpoch() throws Exception {
        start(UnaryOperator.identity());
        var foreign = append(1, 0, 1).setServerRequest(from("control-1", UUID.randomUUID()));
        assertThatThrownBy(() -> await(send(foreign))).isInstanceOf(ExecutionException.class);
        await(send(append(2, 0, 1)));
        assertThat(server.failure()).isEmpty();

        var older = append(2, 1, 1).setPreviousLog(TermIndex.valueOf(2, 0).toProto());
        older.getEntriesBuilder(0).setTerm(1);
        assertThatThrownBy(() -> await(send(older))).isInstanceOf(ExecutionException.class);
        assertThat(server.failure()).isPresent();
    }

    @Test
    @Execution(CONCURRENT)
    void aSnapshotThatArrivesWhileTheLastIsBeingLoadedIsLoadedToo() throws Exception {
        start(UnaryOperator.identity());
        synchronized (machine) {
            installWhileTheMachineIsBusy(10);
            install(20);
        }
        cluster.await("the second snapshot", () -> machine.entries().equals(List.of("up to 20")));
    }

    @Test
    @Execution(CONCURRENT)
    void entriesThatGaveWayToASnapshotStillCountBeforeItIsLoaded() throws Exception {
        start(UnaryOperator.identity());
        synchronized (machine) {
            installWhileTheMachineIsBusy(10);
            assertThat(await(send(append(1, 11, 2))).getMatchIndex()).isEqualTo(12);
            install(20);

            assertThat(askForVote(11).get(PATIENCE_SECONDS, SECONDS)).isFalse();
            assertThat(server.last()).isGreaterThanOrEqualTo(new Position(1, 12));
            assertThat(askForVote(20).get(PATIENCE_SECONDS, SECONDS)).isTrue();
        }
    }

    /** Setting up the first connection takes a cold JVM a good part of a second. */
    @Test
    @Execution(CONCURRENT)
    void itClosesWhileAConnectionIsBeingSetUp() throws Exception {
        var accepted = new CountDownLatch(1);
        var told = new CountDownLatch(1);
        var boss = new NioEventLoopGroup(1);
        var worker = new NioEventLoopGroup(1);
        var tls = InternalProtocolNegotiators.serverTls(GrpcUtil.buildSslContextForServer(RatisSettings.tls(config)));
        var slow = new InternalProtocolNegotiator.ProtocolNegotiator() {
            @Override
            public ChannelHandler newHandler(GrpcHttp2ConnectionHandler handler) {
                accepted.countDown();
                Uninterruptibles.awaitUninterruptibly(told);
                return tls.newHandler(handler);
            }

            @Override
            public AsciiString scheme() {
                return tls.scheme();
            }

            @Override
            public void close() {
                boss.execute(told::countDown);
            }
        };
        start(builder -> builder.protocolNegotiator(slow)
                .bossEventLoopGroup(boss)
                .workerEventLoopGroup(worker)
                .channelFactory(SlowToReport::new));
        try {
            channel.getState(true);
            accepted.await();
            var closing = new FutureTask<>(() -> {
                server.close();
                return server.failure();
            });
            Thread.startVirtualThread(closing);
            assertThat(closing.get(PATIENCE_SECONDS, SECONDS)).isPresent();
        } finally {
            var _ = worker.shutdownGracefully();
            var _ = boss.shutdownGracefully();
        }
    }

    /** Its thread is busy just after it has stopped listening, so gRPC goes straight to its forceful close. */
    private static final class SlowToReport extends NioServerSocketChannel {
        @Override
        public ChannelFuture close() {
            var _ = super.close().syncUninterruptibly();
            eventLoop().execute(() -> TestCluster.sleep(500));
            return new DefaultChannelPromise(this, ImmediateEventExecutor.INSTANCE).setSuccess();
        }
    }

    private void start(UnaryOperator<NettyServerBuilder> front) throws IOException {
        server = new RatisServer(
                config,
                new Membership(config),
                root.resolve("ratis"),
                Epoch.first(config.group()),
                hosted,
                TestCluster.SNAPSHOT_GAP_BYTES,
                _ -> new CompletableFuture<>(),
                front);
        server.start();
    }

    private CountDownLatch startWithEntryZeroUnwritten() throws IOException {
        CountDownLatch disk = Hooks.holdDisk(config.name(), config.group());
        start(UnaryOperator.identity());
        var _ = send(append(1, 0, 1));
        cluster.await("a queued entry", () -> server.last().index() == 0);
        return disk;
    }

    private void installWhileTheMachineIsBusy(long index) throws Exception {
        install(index);
        cluster.await(
                "the load to begin",
                () -> Thread.getAllStackTraces().keySet().stream()
                        .filter(thread -> Hooks.runsFor(thread, config.name(), config.group()))
                        .anyMatch(thread ->
                                thread.getName().endsWith("Updater") && thread.getState() == Thread.State.BLOCKED));
    }

    private void install(long index) throws Exception {
        var leaders = new HostedMachine(new ListMachine());
        leaders.apply(new Batch(0, 1, List.of(ListMachine.entry("up to " + index))));
        var state = new ByteArrayOutputStream();
        leaders.freeze().write(state);
        var file = FileChunkProto.newBuilder()
                .setFilename("sm/snapshot.1_" + index)
                .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(state.toByteArray())))
                .setData(ByteString.copyFrom(state.toByteArray()))
                .setDone(true);
        var reply = new CompletableFuture<InstallSnapshotReplyProto>();
        RaftServerProtocolServiceGrpc.newStub(channel)
                .installSnapshot(completing(reply))
                .onNext(InstallSnapshotRequestProto.newBuilder()
                        .setServerRequest(from("control-1", config.group()))
                        .setLeaderTerm(1)
                        .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                                .setRequestId(UUID.randomUUID().toString())
                                .setTermIndex(TermIndex.valueOf(1, index).toProto())
                                .addFileChunks(file)
                                .setDone(true))
                        .build());
        assertThat(await(reply).getResult()).isEqualTo(InstallSnapshotResult.SUCCESS);
    }

    /** Whether a candidate for term 2, whose log of term 1 ends there, gets it. */
    private CompletableFuture<Boolean> askForVote(long lastIndex) {
        var reply = new CompletableFuture<RequestVoteReplyProto>();
        RaftServerProtocolServiceGrpc.newStub(channel)
                .requestVote(
                        RequestVoteRequestProto.newBuilder()
                                .setServerRequest(from("control-2", config.group()))
                                .setCandidateTerm(2)
                                .setCandidateLastEntry(
                                        TermIndex.valueOf(1, lastIndex).toProto())
                                .build(),
                        completing(reply));
        return reply.handle((vote, _) -> vote != null && vote.getServerReply().getSuccess());
    }

    private AppendEntriesRequestProto.Builder append(long term, long first, int entries) {
        var append = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(from("control-" + term, config.group()))
                .setLeaderTerm(term)
                .setLeaderCommit(-1);
        if (first > 0) {
            append.setPreviousLog(TermIndex.valueOf(1, first - 1).toProto());
        }
        for (long index = first; index < first + entries; index++) {
            append.addEntries(LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index)
                    .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                            .setClientId(ClientId.randomId().toByteString())
                            .setLogData(new Batch(0, term, List.of()).encode())));
        }
        return append;
    }

    private RaftRpcRequestProto.Builder from(String peer, UUID epoch) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(peer))
                .setReplyId(ByteString.copyFromUtf8(config.name()))
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(epoch)));
    }

    /** On a stream of its own, as after a broken connection. */
    private CompletableFuture<AppendEntriesReplyProto> send(AppendEntriesRequestProto.Builder append) {
        var reply = new CompletableFuture<AppendEntriesReplyProto>();
        RaftServerProtocolServiceGrpc.newStub(channel)
                .appendEntries(completing(reply))
                .onNext(append.build());
        return reply;
    }

    private static <T> StreamObserver<T> completing(CompletableFuture<T> reply) {
        return new StreamObserver<>() {
            @Override
            public void onNext(T value) {
                reply.complete(value);
            }

            @Override
            public void onError(Throwable error) {
                reply.completeExceptionally(error);
            }

            @Override
            public void onCompleted() {}
        };
    }

    private static <T> T await(CompletableFuture<T> reply) throws Exception {
        return reply.get(PATIENCE_SECONDS, SECONDS);
    }
}
