package shardproof.log.raft.ratis;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.exceptions.GroupMismatchException;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;
import shardproof.log.raft.Position;
import shardproof.log.raft.admission.Peers;

/**
 * Lets Ratis see one request at a time, and holds entries back until those before them are on disk. Left to itself,
 * Ratis acknowledges a request unread if one with the same first index waits for the disk, and votes as if it lacked
 * entries that it then acknowledges. Heartbeats and requests for its state change no entry, and do not wait.
 */
final class AppendSerializer implements ServerInterceptor {
    private static final Duration POLL = Duration.ofSeconds(1);

    private final Supplier<RaftServer.Division> division;
    private final RatisMachine machine;
    private final Rejoining rejoining;

    private final Voters voters;
    private final Lock turn;

    /** Held until a request's entries are flushed. */
    private final Lock disk = new ReentrantLock(true);

    /** The term of the latest leader that was told of stored entries, and the highest index that it was told. */
    private volatile Position acknowledged = Position.EMPTY;

    AppendSerializer(Supplier<RaftServer.Division> division, RatisMachine machine, Rejoining rejoining, Voters voters) {
        this.voters = voters;
        this.turn = voters.turn;
        this.rejoining = rejoining;
        this.machine = machine;
        this.division = division;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        ServerCall.Listener<Q> ratis = next.startCall(call, headers);
        if (Peers.SERVICE.equals(call.getMethodDescriptor().getServiceName())) {
            return ratis;
        }
        return new SimpleForwardingServerCallListener<>(ratis) {
            private boolean answered;
            private boolean failed;
            private @Nullable RequestVoteRequestProto vote;

            @Override
            @SuppressWarnings("unchecked") // Only the call for appends carries such a message.
            public void onMessage(Q message) {
                if (message instanceof RequestVoteRequestProto request) {
                    vote = request;
                }
                if (!(message instanceof AppendEntriesRequestProto append)) {
                    inTurn(() -> super.onMessage(message));
                } else if (!failed) {
                    try {
                        rejoining.hear(append);
                        var reply = append.getEntriesCount() == 0 ? heartbeat(append) : store(append);
                        rejoining.answer(append, reply);
                        if (reply.getResult() == AppendResult.INCONSISTENCY
                                && append.hasPreviousLog()
                                && append.getPreviousLog().getIndex() <= append.getLeaderCommit()) {
                            machine.compareWith(Position.of(TermIndex.valueOf(append.getPreviousLog())));
                        }
                        if (!answered) {
                            answered = true;
                            call.sendHeaders(new Metadata());
                        }
                        call.sendMessage((R) reply);
                        call.request(1);
                    } catch (IOException e) {
                        refuse("cannot append");
                    }
                }
            }

            // A call with one request, such as for a vote, is served only now.
            @Override
            public void onHalfClose() {
                if (answered && !failed) {
                    call.close(Status.OK, new Metadata());
                } else if (!failed) {
                    inTurn(() -> {
                        if (vote != null) {
                            voters.recognize(
                                    vote.getServerRequest().getRequestorId().toStringUtf8(),
                                    Position.of(TermIndex.valueOf(vote.getCandidateLastEntry())),
                                    machine.last(division.get().getRaftLog()));
                        }
                        if (vote != null && wouldMisjudge(vote)) {
                            refuse("loading a snapshot");
                        } else {
                            super.onHalfClose();
                        }
                    });
                }
            }

            private void refuse(String reason) {
                failed = true;
                call.close(Status.UNAVAILABLE.withDescription(reason), new Metadata());
            }
        };
    }

    private boolean wouldMisjudge(RequestVoteRequestProto vote) {
        return division.get().getRaftLog().getLastEntryTermIndex() == null
                && !Position.of(TermIndex.valueOf(vote.getCandidateLastEntry())).reaches(machine.overlooked());
    }

    private void inTurn(Runnable request) {
        turn.lock();
        try {
            request.run();
        } finally {
            turn.unlock();
        }
    }

    private AppendEntriesReplyProto store(AppendEntriesRequestProto append) throws IOException {
        disk.lock();
        try {
            // Entries that the disk refused stay in Ratis's memory, and a second copy would be acknowledged at once.
            if (machine.failure().isPresent()) {
                throw new IOException("the log has failed");
            }
            CompletableFuture<AppendEntriesReplyProto> flushed;
            turn.lock();
            try {
                List<RaftConfiguration> kept =
                        voters.following(append.getEntriesList().getLast());
                flushed = submit(append);
                kept.forEach(voters::add);
            } finally {
                turn.unlock();
            }
            AppendEntriesReplyProto reply = await(flushed);
            if (reply.getResult() == AppendResult.SUCCESS) {
                acknowledged =
                        Comparators.max(acknowledged, new Position(append.getLeaderTerm(), reply.getMatchIndex()));
            }
            return reply;
        } catch (IOException e) {
            Throwable cause = Throwables.getRootCause(e);
            if (!(cause instanceof GroupMismatchException)) {
                // The message of a failed assertion may quote an entry, and so a key.
                machine.fail("cannot append: "
                        + (cause instanceof IOException
                                ? cause.getMessage()
                                : cause.getClass().getName()));
            }
            throw e;
        } finally {
            disk.unlock();
        }
    }

    /** Repeats the last acknowledgement to the same leader, which never asks again for one that was lost. */
    private AppendEntriesReplyProto heartbeat(AppendEntriesRequestProto heartbeat) throws IOException {
        AppendEntriesReplyProto reply = await(submit(heartbeat));
        Position last = acknowledged;
        return reply.getResult() == AppendResult.SUCCESS && last.term() == heartbeat.getLeaderTerm()
                ? reply.toBuilder().setMatchIndex(last.index()).build()
                : reply;
    }

    private CompletableFuture<AppendEntriesReplyProto> submit(AppendEntriesRequestProto append) throws IOException {
        return division.get().getRaftServer().appendEntriesAsync(append);
    }

    private AppendEntriesReplyProto await(CompletableFuture<AppendEntriesReplyProto> reply) throws IOException {
        while (true) {
            try {
                return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(reply, POLL));
            } catch (ExecutionException e) {
                throw new IOException(e);
            } catch (TimeoutException e) {
                // A log that closes drops its queued writes, and never completes their futures.
                if (!division.get().getInfo().isAlive()) {
                    throw new IOException("the log has closed");
                }
            }
        }
    }
}
