package shardproof.log.raft;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import shardproof.log.Machine;

/** The caller's machine, one call at a time, and the last epoch in which it applied anything. Outlives restarts of Ratis. */
public final class HostedMachine {
    private static final int SNAPSHOT_VERSION = 1;
    private static final String UNWITNESSED =
            "every control node restarted, and the work store had no mark to show that their disks are current";

    /** The machine refused undamaged data, as after a downgrade. Setting the disk aside would cure nothing. */
    public static final class RefusedException extends IllegalStateException {
        RefusedException(String what, Exception cause) {
            // The cause's message may quote the data, which holds keys.
            super("this release cannot " + what + " (" + cause.getClass().getName() + " at "
                    + Arrays.stream(cause.getStackTrace()).limit(5).toList() + ")");
        }
    }

    /** Keeps one committed batch from the machine, so that reads need not wait for what they cannot see. */
    public final class Deferral {
        private final long term;
        private @Nullable Batch batch;
        private @Nullable List<byte[]> replies;

        private Deferral(long term) {
            this.term = term;
        }

        /** Applies the batch, if that is still to do. Empty if it never came, or a snapshot has taken its place. */
        public Optional<List<byte[]>> end() {
            synchronized (HostedMachine.this) {
                if (equals(deferral)) {
                    applyDeferred();
                }
                return Optional.ofNullable(replies);
            }
        }
    }

    private final Machine machine;
    private final ByteArrayOutputStream empty = new ByteArrayOutputStream();
    private long epoch;
    private boolean touched;
    private volatile long doubtedTerm;
    private volatile long lastBatchTerm;
    private @Nullable Deferral deferral;
    private final AtomicLong batches = new AtomicLong();

    public HostedMachine(Machine machine) throws IOException {
        this.machine = machine;
        freeze().write(empty);
    }

    /** Defers the next batch of that term. A later batch or a snapshot ends the deferral early. */
    public synchronized Deferral deferNext(long term) {
        applyDeferred();
        deferral = new Deferral(term);
        return deferral;
    }

    /** Returns no replies for a batch that is deferred. */
    public synchronized List<byte[]> apply(Batch batch) {
        if (batch.items().isEmpty()) {
            return List.of();
        }
        touched = true;
        if (deferral != null && deferral.batch == null && deferral.term == batch.term()) {
            deferral.batch = batch;
            return List.of();
        }
        applyDeferred();
        return applyNow(batch);
    }

    private void applyDeferred() {
        Deferral ended = deferral;
        deferral = null;
        if (ended != null && ended.batch != null) {
            ended.replies = applyNow(ended.batch);
        }
    }

    private List<byte[]> applyNow(Batch batch) {
        batches.incrementAndGet();
        epoch = batch.epoch();
        lastBatchTerm = batch.term();
        try {
            return batch.items().stream().map(machine::apply).toList();
        } catch (RuntimeException e) {
            throw new RefusedException("apply a committed entry", e);
        }
    }

    /** How many batches with entries the machine has begun to apply. */
    public long batchCount() {
        return batches.get();
    }

    /** Whether a leader has committed the recovery that began this epoch. The first epoch needs none. */
    public synchronized boolean hasRecorded(Epoch current) {
        applyDeferred();
        return epoch == current.number();
    }

    /** What a new leader must commit before it serves. Any leader does, since the one that recovered may have died. */
    public synchronized List<byte[]> openingEntries(Epoch current) {
        if (!hasRecorded(current)) {
            return List.of(machine.recoveryEntry(current.cause()));
        }
        return doubtedTerm() == 0 ? List.of() : List.of(machine.doubtEntry(UNWITNESSED));
    }

    /** Has the next leader record that entries up to that term may have been lost unnoticed. Only one thread may call. */
    public void doubt(long term) {
        if (term > doubtedTerm) {
            doubtedTerm = term;
        }
    }

    /** 0 unless a doubt has yet to be recorded. A later term's first batch is its record. */
    public long doubtedTerm() {
        long term = doubtedTerm;
        return term >= lastBatchTerm ? term : 0;
    }

    public synchronized Machine.Frozen freeze() throws IOException {
        if (deferral != null && deferral.batch != null) {
            applyDeferred();
        }
        long frozenEpoch = epoch;
        Machine.Frozen state = machine.freeze();
        return out -> {
            var header = new DataOutputStream(out);
            header.writeInt(SNAPSHOT_VERSION);
            header.writeLong(frozenEpoch);
            state.write(out);
        };
    }

    public synchronized void restore(InputStream in) {
        deferral = null;
        touched = true;
        try {
            var header = new DataInputStream(in);
            if (header.readInt() != SNAPSHOT_VERSION) {
                throw new IOException("unknown format version");
            }
            epoch = header.readLong();
            machine.restore(in);
        } catch (IOException | RuntimeException e) {
            throw new RefusedException("load the snapshot", e);
        }
    }

    public synchronized void clear() {
        if (touched) {
            restore(new ByteArrayInputStream(empty.toByteArray()));
            touched = false;
        }
    }
}
