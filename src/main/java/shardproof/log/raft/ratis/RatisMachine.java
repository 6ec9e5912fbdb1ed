package shardproof.log.raft.ratis;

import com.google.common.collect.Comparators;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import shardproof.common.PrivateFiles;
import shardproof.log.Machine;
import shardproof.log.raft.Batch;
import shardproof.log.raft.HostedMachine;
import shardproof.log.raft.Position;

/** Applies Ratis's entries to the machine, and keeps its snapshots. */
final class RatisMachine extends BaseStateMachine {
    private static final int BUFFER_BYTES = 1 << 16;

    /** What Ratis's index of an entry costs, so that a run of empty entries leads to a snapshot too. */
    private static final int ENTRY_OVERHEAD_BYTES = 512;

    private final HostedMachine machine;
    private final Consumer<List<LogEntryProto>> replaceVoters;
    private final SnapshotStorage storage = new SnapshotStorage();
    private final AtomicLong bytesSinceSnapshot = new AtomicLong();
    private volatile long snapshotBytes;
    private volatile boolean paused;
    private volatile boolean overruled;
    private volatile Position lastBeforeSwap = Position.EMPTY;
    private volatile Position lastChange = Position.EMPTY;
    private volatile @Nullable SnapshotWriter draft;
    private volatile @Nullable Path incoming;
    private volatile @Nullable String failure;

    /** The last that was applied. It is null only up to the end of what releases without changes of members wrote. */
    private volatile @Nullable RaftConfigurationProto configuration;

    /** @param replaceVoters see {@link Voters#replaceAll} */
    RatisMachine(HostedMachine machine, Consumer<List<LogEntryProto>> replaceVoters) {
        this.replaceVoters = replaceVoters;
        this.machine = machine;
    }

    /** Why this run of Ratis cannot go on. */
    Optional<String> failure() {
        return Optional.ofNullable(failure);
    }

    void fail(String reason) {
        if (failure == null) {
            failure = reason;
        }
    }

    /** The end of what this node holds. */
    Position last(RaftLog log) {
        // Installing a snapshot moves entries from the log to "overlooked" to the snapshot. Reading in that order
        // misses none.
        Position logged = Position.of(log.getLastEntryTermIndex());
        return Comparators.max(logged.equals(Position.EMPTY) ? overlooked() : logged, snapshot());
    }

    /**
     * The end of the entries that Ratis overlooks while its log is empty. It empties the log for a snapshot at once, but
     * knows of the snapshot only when the machine turns to it.
     */
    Position overlooked() {
        Position dropped = lastBeforeSwap;
        return dropped.index() > snapshot().index() ? dropped : Position.EMPTY;
    }

    Position lastChange() {
        return lastChange;
    }

    Position snapshot() {
        SnapshotInfo snapshot = getLatestSnapshot();
        return snapshot == null ? Position.EMPTY : Position.of(snapshot.getTermIndex());
    }

    /** Holds the snapshot against an entry that the present leader has committed. Terms never fall along a log. */
    void compareWith(Position committed) {
        Position own = snapshot();
        if (committed.index() == own.index()
                ? committed.term() != own.term()
                : committed.index() < own.index() && committed.term() > own.term()) {
            overruled = true;
        }
    }

    boolean isOverruled() {
        return overruled;
    }

    /** Waiting for as many bytes as the last snapshot had keeps the cost per entry constant. */
    boolean isSnapshotDue(long minBytes) {
        SnapshotWriter written = draft;
        return written != null ? written.isDone() : bytesSinceSnapshot.get() >= Math.max(minBytes, snapshotBytes);
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage) throws IOException {
        super.initialize(server, group, raftStorage);
        incoming = raftStorage.getStorageDir().getTmpDir().toPath();
        storage.init(raftStorage);
        SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
        load(snapshot);
        if (snapshot != null) {
            replaceVoters.accept(headers(List.of(snapshot.getFile().getPath())));
        }
        Position covered = snapshot == null ? Position.EMPTY : Position.of(snapshot.getTermIndex());
        LogSegments.joinTo(raftStorage, covered.index());
        LogSegments.protectIfWhole(raftStorage);
        TermFile.raise(raftStorage, covered.term());
        TermFile.raise(raftStorage, LogSegments.last(raftStorage).term());
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        var content = entry.getStateMachineLogEntry().getLogData();
        Message reply = Message.EMPTY;
        try {
            Batch batch = Batch.decode(content);
            if (!batch.items().isEmpty()) {
                lastChange = new Position(entry.getTerm(), entry.getIndex());
            }
            // The node may have lost and won an election between a caller's append and Ratis's.
            if (batch.term() == entry.getTerm()) {
                reply = Message.valueOf(new Batch(batch.epoch(), batch.term(), machine.apply(batch)).encode());
            }
        } catch (IllegalStateException e) {
            failure = e.getMessage();
            throw e;
        }
        bytesSinceSnapshot.addAndGet(content.size() + ENTRY_OVERHEAD_BYTES);
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(reply);
    }

    /**
     * Ratis applies nothing during this call, and writing a large ledger takes seconds. So one call only freezes the
     * state, for another thread to write, and a later one publishes the file.
     */
    @Override
    public synchronized long takeSnapshot() throws IOException {
        SnapshotWriter written = draft;
        if (paused || (written != null && !written.isDone())) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        if (written == null) {
            // The count restarts even if the write fails, so that a full disk is not tried again at once.
            bytesSinceSnapshot.set(0);
            TermIndex last = getLastAppliedTermIndex();
            draft = new SnapshotWriter(
                    freeze(last.getIndex()),
                    last,
                    storage.getSnapshotFile(last.getTerm(), last.getIndex()).toPath());
            return RaftLog.INVALID_LOG_INDEX;
        }
        draft = null;
        SingleFileSnapshotInfo snapshot = written.publish();
        storage.updateLatestSnapshot(snapshot);
        snapshotBytes = Files.size(snapshot.getFile().getPath());
        return snapshot.getIndex();
    }

    private Machine.Frozen freeze(long lastIndex) throws IOException {
        RaftConfigurationProto voters = configuration;
        Machine.Frozen state = machine.freeze();
        return out -> {
            if (voters != null) {
                Voters.writeHeader(out, voters, lastIndex);
            }
            state.write(out);
        };
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto applied) {
        configuration = applied;
    }

    @Override
    public void close() throws IOException {
        dropDraft();
        super.close();
    }

    private synchronized void dropDraft() throws IOException {
        SnapshotWriter dropped = draft;
        draft = null;
        if (dropped != null) {
            dropped.drop();
        }
    }

    /** Ratis calls this just before it swaps in a snapshot from the leader, which it acknowledges without a flush. */
    @Override
    public synchronized void pause() {
        paused = true;
        try (Stream<Path> files = Files.walk(Objects.requireNonNull(incoming))) {
            dropDraft();
            RaftLog log = getServer().join().getDivision(getGroupId()).getRaftLog();
            LogSegments.awaitFlushed(log);
            lastBeforeSwap = last(log);
            List<Path> arrived = files.toList();
            for (Path file : arrived) {
                PrivateFiles.sync(file);
            }
            // The machine turns to the snapshot only later, and the node must not stand meanwhile among its former
            // peers.
            replaceVoters.accept(headers(arrived));
        } catch (IOException e) {
            failure = "cannot flush a snapshot: " + e.getMessage();
            throw new UncheckedIOException(e);
        }
    }

    /** Ratis does not call again for a snapshot that arrives during this call, so this loops until none has. */
    @Override
    public void reinitialize() throws IOException {
        SingleFileSnapshotInfo snapshot;
        do {
            snapshot = Objects.requireNonNull(storage.loadLatestSnapshot());
            load(snapshot);
        } while (storage.loadLatestSnapshot().getIndex() > snapshot.getIndex());
        paused = false;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    /** Ratis refuses every write after the first failure, even when the disk has room again. */
    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        fail("cannot write the log: " + cause.getMessage());
    }

    @Override
    public String toStateMachineLogEntryString(StateMachineLogEntryProto entry) {
        return entry.getLogData().size() + " bytes";
    }

    private void load(@Nullable SingleFileSnapshotInfo snapshot) throws IOException {
        if (snapshot == null) {
            machine.clear();
            return;
        }
        Path file = snapshot.getFile().getPath();
        if (!MD5FileUtil.computeMd5ForFile(file.toFile())
                .equals(snapshot.getFile().getFileDigest())) {
            throw new IOException(file + " fails its checksum");
        }
        // The next snapshot from the leader may delete the file once it is open.
        snapshotBytes = Files.size(file);
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
            configuration = Voters.readHeader(in)
                    .map(LogEntryProto::getConfigurationEntry)
                    .orElse(null);
            machine.restore(in);
        }
        lastChange = Position.of(snapshot.getTermIndex());
        bytesSinceSnapshot.set(0);
        setLastAppliedTermIndex(snapshot.getTermIndex());
    }

    /** Snapshots whose transfer broke off may be among the files. What their headers say was committed all the same. */
    private static List<LogEntryProto> headers(List<Path> files) throws IOException {
        List<LogEntryProto> headers = new ArrayList<>();
        for (Path file : files) {
            if (SnapshotStorage.SNAPSHOT_REGEX
                    .matcher(file.getFileName().toString())
                    .matches()) {
                try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
                    Voters.readHeader(in).ifPresent(headers::add);
                } catch (EOFException | InvalidProtocolBufferException cutShort) {
                    // Ratis will not install this one.
                }
            }
        }
        return headers;
    }
}
