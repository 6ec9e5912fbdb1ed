package shardproof.worker.runtime;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import shardproof.store.Store;
import shardproof.workstore.ObjectWriter;

/**
 * Keeps a worker from reading input whose results it could not store. After a failed write, no task reads until that
 * very write has succeeded. Objects are named by their content, so repeating one does no harm.
 */
public final class WriteProbe implements ObjectWriter {
    private static final int MAX_STAND_IN_BYTES = 8 << 20;

    private final Store store;
    private volatile @Nullable Write failed;

    private record Write(String path, MemorySegment content, Store.Durability durability, boolean standsIn) {
        /** Memory outside the heap ends with its task, so zeros under another name stand in for it. */
        static Write lasting(String path, MemorySegment content, Store.Durability durability) {
            return content.isNative()
                    ? new Write(
                            path + ".probe",
                            MemorySegment.ofArray(new byte[Math.clamp(content.byteSize(), 0, MAX_STAND_IN_BYTES)]),
                            durability,
                            true)
                    : new Write(path, content, durability, false);
        }
    }

    WriteProbe(Store store) {
        this.store = store;
    }

    @Override
    public void write(String path, MemorySegment content, Store.Durability durability) throws IOException {
        try {
            store.write(path, content, durability);
        } catch (IOException e) {
            // A task that was stopped says nothing of the store.
            if (Thread.currentThread().isInterrupted()) {
                throw e;
            }
            if (failed == null) {
                LoggerFactory.getLogger(WriteProbe.class)
                        .warn("Reading no input until the work store takes writes again: {}", e.getMessage());
            }
            failed = Write.lasting(path, content, durability);
            throw e;
        }
    }

    /** Throws while the work store still refuses what it refused last. */
    public void requireWritable() throws IOException {
        if (failed != null) {
            repeat();
        }
    }

    private synchronized void repeat() throws IOException {
        Write last = failed;
        if (last != null) {
            store.write(last.path(), last.content(), last.durability());
            failed = null;
            if (last.standsIn()) {
                store.delete(last.path());
            }
            LoggerFactory.getLogger(WriteProbe.class).info("The work store takes writes again");
        }
    }
}
