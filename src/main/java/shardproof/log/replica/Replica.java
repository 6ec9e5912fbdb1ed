package shardproof.log.replica;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import shardproof.log.NotLeaderException;

/**
 * A Ratis server behind its gate, from one loading of the disk to the next. It starts <i>closed</i>, is <i>catching
 * up</i> once it has a floor, and is <i>open</i> once its own log and term reach that floor.
 */
final class Replica implements AutoCloseable {
    private final String name;
    private final UUID run = UUID.randomUUID();
    private final ReplicaFolder folder;
    private final Epoch epoch;
    private final Gate gate;
    private final RatisServer ratis;
    private volatile boolean open;
    private volatile boolean founder;

    Replica(ReplicaConfig config, ReplicaFolder folder, HostedMachine machine, Peers peers, long minSnapshotGapBytes)
            throws IOException {
        this.name = config.name();
        this.folder = folder;
        this.epoch = folder.member().epoch();
        this.gate = new Gate(peers);
        this.ratis = new RatisServer(
                config,
                folder.prepare(),
                epoch,
                machine,
                minSnapshotGapBytes,
                server -> server.addService(Peers.service(config, this::answer)).intercept(gate));
    }

    RatisServer ratis() {
        return ratis;
    }

    Epoch epoch() {
        return epoch;
    }

    boolean isOpen() {
        return open;
    }

    Optional<Floor> floor() {
        return gate.floor();
    }

    /** Each floor is sound by itself, so a later one may replace one that has become impossible to reach. */
    void admit(Floor floor) throws IOException {
        boolean hasEntries = ratis.last().reaches(floor.last());
        if (hasEntries) {
            // Before any vote, so that a first start that is cut short never looks like a wiped majority.
            folder.markJoined();
        }
        gate.set(floor);
        open = hasEntries && ratis.info().getCurrentTerm() >= floor.term();
    }

    /** Opens on an operator's word, as the only log of a new epoch. */
    void found() throws IOException {
        admit(new Floor(ratis.info().getCurrentTerm(), ratis.last()));
        founder = true;
    }

    void shut() {
        open = false;
        founder = false;
        gate.set(null);
    }

    Report report() {
        return report(null);
    }

    /** What this run leaves to the next in the same process. Valid once it is closed. */
    Optional<Bequest> bequest() {
        return gate.floor().map(floor -> new Bequest(floor, ratis.info().getCurrentTerm(), ratis.flushedIndex()));
    }

    @Override
    public void close() throws IOException {
        open = false;
        ratis.close();
    }

    private Report answer(Question question) {
        Question.CatchUp catchUp = question.catchUp();
        long term = ratis.info().getCurrentTerm();
        if (catchUp == null || !catchUp.epoch().equals(epoch.id()) || !open || !ratis.leads(term)) {
            return report();
        }
        Position voucher = null;
        try {
            voucher = ratis.commit(term, List.of()).position();
            if (catchUp.stuckAt() != null) {
                ratis.handOverIfMisled(question.from(), catchUp.stuckAt());
            }
        } catch (NotLeaderException e) {
            // The asker tries again, unless the voucher was committed before that.
        }
        return report(voucher);
    }

    private Report report(@Nullable Position voucher) {
        // The log is read first, so that the term is at least that of its last entry.
        Position last = ratis.last();
        long term = ratis.info().getCurrentTerm();
        boolean founding = founder && last.equals(epoch.base());
        return new Report(
                name,
                run,
                epoch,
                folder.member().joined(),
                term,
                last,
                gate.floor().orElse(null),
                founding,
                voucher);
    }
}
