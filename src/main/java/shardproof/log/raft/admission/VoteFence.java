package shardproof.log.raft.admission;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Position;

/** Stands between the network and Ratis, and lets through only what this node's {@link Floor} allows. */
public final class VoteFence implements ServerInterceptor {
    private final Peers peers;
    private final HighWaterMarkStore marks;
    private final Epoch epoch;
    private final LongSupplier currentTerm;

    /**
     * By the identity of a connection, which never outlives its candidate's run. The floor that a pre-vote asked for then
     * serves the vote too. On a busy machine, asking again made the vote miss the election timeout, round after round.
     */
    private final Cache<Attributes, Floor> candidateFloors =
            CacheBuilder.newBuilder().weakKeys().build();

    private final PreVoteWatch preVotes = new PreVoteWatch(Ticker.systemTicker());
    private volatile @Nullable Floor floor;

    public VoteFence(Peers peers, HighWaterMarkStore marks, Epoch epoch, LongSupplier currentTerm) {
        this.peers = peers;
        this.marks = marks;
        this.epoch = epoch;
        this.currentTerm = currentTerm;
    }

    public Optional<Floor> floor() {
        return Optional.ofNullable(floor);
    }

    public void set(@Nullable Floor floor) {
        this.floor = floor;
    }

    /** It hears what this fence lets through. */
    public PreVoteWatch preVotes() {
        return preVotes;
    }

    private void note(Object message) {
        if (message instanceof RequestVoteRequestProto vote && vote.getPreVote()) {
            preVotes.hearPreVote();
        } else if (!(message instanceof PeerStateRequest)) {
            preVotes.hearProgress();
        }
    }

    private boolean allows(Object message, Attributes connection) {
        Floor own = floor;
        if (own == null) {
            return message instanceof PeerStateRequest;
        }
        return switch (message) {
            case PeerStateRequest _, StartLeaderElectionRequestProto _ -> true;
            case AppendEntriesRequestProto append -> allowsLeader(own, append.getLeaderTerm());
            case InstallSnapshotRequestProto snapshot -> allowsLeader(own, snapshot.getLeaderTerm());
            case RequestVoteRequestProto vote ->
                allowsVote(own, vote) && isCovered(vote) && candidateMayStand(vote, connection);
            // Ratis's own client and admin calls would bypass the leader's log.
            default -> false;
        };
    }

    /** Ratis refuses the leader of an earlier term by itself, and its refusal makes that leader step down. */
    private boolean allowsLeader(Floor own, long leaderTerm) {
        return own.allowsFollowing(leaderTerm) || leaderTerm < currentTerm.getAsLong();
    }

    /** A pre-vote is for the next term. Refusing it too keeps the candidate's term from running ahead of a slow store. */
    private boolean isCovered(RequestVoteRequestProto vote) {
        marks.seeTerm(epoch, vote.getCandidateTerm());
        return marks.coversVote(epoch, vote.getCandidateTerm() + (vote.getPreVote() ? 1 : 0));
    }

    /** Ratis has no hook on the vote that a candidate gives itself, so each voter checks that one too. */
    private boolean candidateMayStand(RequestVoteRequestProto vote, Attributes connection) {
        Floor known = candidateFloors.getIfPresent(connection);
        if (known != null && allowsVote(known, vote)) {
            return true;
        }
        Optional<Floor> asked = peers.ask(
                        vote.getServerRequest().getRequestorId().toStringUtf8(), null)
                .join()
                .map(PeerState::floor);
        asked.ifPresent(theirs -> candidateFloors.put(connection, theirs));
        return asked.filter(theirs -> allowsVote(theirs, vote)).isPresent();
    }

    private static boolean allowsVote(Floor floor, RequestVoteRequestProto vote) {
        // A pre-vote promises nothing, and it is how the best log's owner gets its term above the floor.
        long term = vote.getPreVote() ? Long.MAX_VALUE : vote.getCandidateTerm();
        return floor.allowsVote(term, Position.of(TermIndex.valueOf(vote.getCandidateLastEntry())));
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return new SimpleForwardingServerCallListener<>(next.startCall(new HidingEmptyLog<>(call), headers)) {
            private boolean refused;

            @Override
            public void onMessage(Q message) {
                if (refused) {
                    return;
                }
                if (allows(message, call.getAttributes())) {
                    note(message);
                    super.onMessage(message);
                } else {
                    refused = true;
                    call.close(Status.UNAVAILABLE.withDescription("refused by the fence"), new Metadata());
                }
            }

            @Override
            public void onHalfClose() {
                if (!refused) {
                    super.onHalfClose();
                }
            }
        };
    }

    /**
     * A Ratis candidate ignores a voter that reports an empty log. The floor guards against more than that, and a
     * recovery needs such votes.
     */
    private static final class HidingEmptyLog<Q, R> extends SimpleForwardingServerCall<Q, R> {
        HidingEmptyLog(ServerCall<Q, R> call) {
            super(call);
        }

        @Override
        @SuppressWarnings("unchecked") // The copy has the type of the original.
        public void sendMessage(R reply) {
            super.sendMessage(
                    reply instanceof RequestVoteReplyProto vote
                            ? (R) vote.toBuilder().clearLastEntry().build()
                            : reply);
        }
    }
}
