package shardproof.log.raft.ratis;

import com.google.common.collect.Sets;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import shardproof.log.raft.Position;
import shardproof.log.raft.Quorum;
import shardproof.log.raft.Roster;

/**
 * Keeps Ratis's configuration, the nodes whose votes it counts, in step with this node's log. Ratis follows the entries
 * by itself, but sends no configuration with a snapshot, and its copy on disk has no checksum. So each snapshot begins with one.
 */
final class Voters {
    /** A snapshot without a configuration begins with 1. */
    private static final int SNAPSHOT_VERSION = 2;

    /** Held from the check of a request's term until its entries are in the log's memory, where a vote sees them. */
    final Lock turn = new ReentrantLock(true);

    private final Supplier<RaftServer.Division> division;
    private final Supplier<Roster> roster;

    Voters(Supplier<RaftServer.Division> division, Supplier<Roster> roster) {
        this.division = division;
        this.roster = roster;
    }

    static List<RaftPeer> peers(Map<String, String> addresses) {
        return addresses.entrySet().stream()
                .map(peer -> RaftPeer.newBuilder()
                        .setId(peer.getKey())
                        .setAddress(peer.getValue())
                        .build())
                .toList();
    }

    /** Writes the configuration as if it were the snapshot's last entry, so that it outranks every earlier one. */
    static void writeHeader(OutputStream snapshot, RaftConfigurationProto configuration, long lastIndex)
            throws IOException {
        new DataOutputStream(snapshot).writeInt(SNAPSHOT_VERSION);
        entry(configuration, lastIndex).writeDelimitedTo(snapshot);
    }

    /** Leaves the stream, which must support marks, at the machine's state. */
    static Optional<LogEntryProto> readHeader(InputStream snapshot) throws IOException {
        snapshot.mark(Integer.BYTES);
        if (new DataInputStream(snapshot).readInt() == SNAPSHOT_VERSION) {
            return Optional.ofNullable(LogEntryProto.parseDelimitedFrom(snapshot));
        }
        snapshot.reset();
        return Optional.empty();
    }

    Quorum current() {
        RaftConfiguration configuration = division.get().getRaftConf();
        Set<String> after = names(configuration.getCurrentPeers());
        Set<String> before = names(configuration.getPreviousPeers());
        return new Quorum(before.isEmpty() ? after : before, after);
    }

    /** For use when snapshots take the log's place. */
    void replaceAll(List<LogEntryProto> headers) {
        dropFrom(0);
        headers.forEach(header -> add(LogProtoUtils.toRaftConfiguration(header)));
    }

    /** Has a recovery's members count in place of those in the log that it began from, until the epoch logs its own. */
    void beginEpoch(Map<String, String> members, Position base) {
        turn.lock();
        try {
            if (currentIndex() <= base.index()) {
                put(members, base.index());
            }
        } finally {
            turn.unlock();
        }
    }

    /**
     * Ratis refuses a candidate that this node's log does not name, though only that candidate may be able to win. So a
     * node that has missed a change counts by the roster, until the next entry arrives. It lacks a settled entry, and so
     * cannot win under any configuration. The caller holds the {@link #turn}.
     */
    void recognize(String candidate, Position candidateLast, Position ownLast) {
        Roster known = roster.get();
        if (ownLast.reaches(known.version())) {
            if (!ownLast.reaches(candidateLast)) {
                widen(candidate, ownLast);
            }
        } else if (known.includes(candidate) && !current().after().contains(candidate)) {
            put(known.addresses(), ownLast.index() + 1);
        }
    }

    /** Lets this node stand, unless its log shows its removal to be complete. The cluster may no longer ask it then. */
    void takePart(String name, Position ownLast) {
        if (!roster.get().members().containsKey(name) || current().before().contains(name)) {
            widen(name, ownLast);
        }
    }

    /**
     * The node that joins or leaves may be left with the best log, and Ratis lets it neither stand nor be voted for. So
     * this node counts by the change's larger side, until the next entry arrives. Each majority of that side meets each of
     * the other. If this node wins, it logs that side, which completes an addition and undoes a removal. The caller holds
     * the {@link #turn}, and its log reaches the roster's barrier.
     */
    private void widen(String subject, Position ownLast) {
        Map<String, String> larger = roster.get().addresses();
        synchronized (division.get()) {
            Set<String> counted = current().after();
            if (!counted.contains(subject)
                    && Sets.union(counted, Set.of(subject)).equals(larger.keySet())
                    && currentIndex() <= ownLast.index()
                    && !division.get().getInfo().isLeader()) {
                put(larger, ownLast.index() + 1);
            }
        }
    }

    /** The configurations that Ratis would forget on a second copy of entries up to this one, although they stay in its log. */
    @SuppressWarnings("unchecked") // It is the map of Ratis's ConfigurationManager.
    List<RaftConfiguration> following(LogEntryProto repeated) {
        if (currentIndex() <= repeated.getIndex()
                || !division.get().getRaftLog().contains(TermIndex.valueOf(repeated))) {
            return List.of();
        }
        var byIndex = (NavigableMap<Long, RaftConfiguration>)
                RatisInternals.get(RatisInternals.get(state(), "configurationManager"), "configurations");
        return List.copyOf(byIndex.tailMap(repeated.getIndex(), false).values());
    }

    void add(RaftConfiguration configuration) {
        RatisInternals.call(state(), "setRaftConf", RaftConfiguration.class, configuration);
    }

    private void put(Map<String, String> members, long index) {
        var configuration = RaftConfigurationProto.newBuilder();
        peers(members).forEach(peer -> configuration.addPeers(peer.getRaftPeerProto()));
        synchronized (division.get()) {
            dropFrom(index);
            add(LogProtoUtils.toRaftConfiguration(entry(configuration.build(), index)));
        }
    }

    private long currentIndex() {
        return division.get().getRaftConf().getLogEntryIndex();
    }

    private void dropFrom(long index) {
        RatisInternals.call(state(), "truncate", long.class, index);
    }

    private Object state() {
        return RatisInternals.get(division.get(), "state");
    }

    private static LogEntryProto entry(RaftConfigurationProto configuration, long index) {
        return LogEntryProto.newBuilder()
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build();
    }

    private static Set<String> names(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet());
    }
}
