package shardproof.log.local;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import shardproof.common.PrivateFiles;
import shardproof.log.BatchingLog;
import shardproof.log.FolderLock;
import shardproof.log.Log;
import shardproof.log.Machine;

/** A log in one folder of this machine, with one writer at a time. After a failed write it must be opened again. */
public final class LocalLog implements Log, AutoCloseable {
    private final FolderLock lock;
    private final LedgerFile file;
    private final BatchingLog calls;
    private final AtomicBoolean closed = new AtomicBoolean();
    private final AtomicReference<Runnable> beforeReply = new AtomicReference<>(() -> {});
    private volatile @Nullable RollbackWitness witness;

    private LocalLog(Path folder, FolderLock lock, LedgerFile file, Machine machine) {
        this.lock = lock;
        this.file = file;
        this.calls = BatchingLog.start(new Writer(folder, file, machine, beforeReply));
    }

    /**
     * Loads the folder into an empty machine, creating it if need be. Waits while anyone else has it open.
     *
     * @throws IOException if anything that was acknowledged is damaged or missing
     */
    public static LocalLog open(Path folder, Machine machine) throws IOException {
        refuseFile(folder);
        PrivateFiles.createFolder(folder);
        FolderLock lock = FolderLock.acquire(folder);
        try {
            return new LocalLog(folder, lock, LedgerFile.open(folder, machine), machine);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Loads all that is committed into an empty machine, even while another process writes. Creates nothing. */
    public static void read(Path folder, Machine machine) throws IOException {
        refuseFile(folder);
        LedgerFile.read(folder, machine);
    }

    /** From now on, the step runs whenever entries have been committed and applied, before they are answered. */
    public void beforeEachReply(Runnable step) {
        beforeReply.set(step);
    }

    /** From now on, no deletion rests on this log while the rollback marker could miss a rollback. */
    public void witnessedBy(RollbackWitness given) {
        witness = given;
    }

    @Override
    public CompletableFuture<Optional<String>> ruleOutRecovery(Stake stake) {
        return CompletableFuture.completedFuture(Optional.ofNullable(witness)
                .filter(_ -> stake == Stake.DELETION)
                .flatMap(RollbackWitness::gap)
                .map(cause -> "a rollback of the state could go unnoticed, since " + cause + "."));
    }

    @Override
    public CompletableFuture<byte[]> append(byte[] entry) {
        return calls.append(entry);
    }

    @Override
    public CompletableFuture<Void> barrier() {
        return calls.barrier();
    }

    /** Commits what has been appended, and lets the next writer in. */
    @Override
    public void close() throws IOException {
        if (closed.compareAndSet(false, true)) {
            try (lock;
                    file) {
                calls.finish();
            }
        }
    }

    private static void refuseFile(Path folder) throws IOException {
        if (Files.exists(folder) && !Files.isDirectory(folder)) {
            throw new IOException(folder + " is a file, and the state needs a folder.");
        }
    }

    private record Writer(Path folder, LedgerFile file, Machine machine, AtomicReference<Runnable> beforeReply)
            implements BatchingLog.Committer {
        @Override
        public List<byte[]> commit(List<byte[]> entries) throws IOException {
            try {
                if (!entries.isEmpty()) {
                    file.append(entries);
                }
            } catch (IOException e) {
                throw LedgerFile.cannotWrite(folder, e);
            }
            List<byte[]> replies = entries.stream().map(machine::apply).toList();
            if (!entries.isEmpty()) {
                requireNonNull(beforeReply.get()).run();
            }
            return replies;
        }

        @Override
        public void tidy() throws IOException {
            try {
                file.snapshotIfDue(machine);
            } catch (IOException e) {
                throw LedgerFile.cannotWrite(folder, e);
            }
        }
    }
}
