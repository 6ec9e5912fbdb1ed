package shardproof.format.parquet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.Flaw;
import shardproof.format.MemoryBudget;
import shardproof.format.codec.Codecs;

/** What all columns of one reader share. */
final class ReadContext implements AutoCloseable {
    /** This many entries take 14 MB. Sharing only saves time, so it must not be why a file needs more memory than there is. */
    private static final int MOST_SHARED_ENTRIES = 1 << 17;

    final FileWindow file = new FileWindow();
    final Codecs codecs = new Codecs();
    final Memory memory;

    /** For values that are converted at once. */
    final StoredValues values = new StoredValues();

    /** For dictionary entries that are looked at while {@link #values} is in use. */
    final StoredValues entries = new StoredValues();

    /** Null unless the file is the archive's. */
    @Nullable
    EngineChecks engines;

    /** Those of the file that is being read. */
    final Set<Flaw> warnings = new HashSet<>();

    private int sharedEntries;
    private boolean archive;
    private boolean checksReadBack;
    private @Nullable FileFault deferred;
    private final Map<Boolean, ChunkReader> spareReaders = new HashMap<>();

    ReadContext(MemoryBudget budget) {
        memory = new Memory(budget);
    }

    void startFile(boolean ofArchive, boolean readWhole) {
        archive = ofArchive;
        checksReadBack = ofArchive && readWhole;
        deferred = null;
        warnings.clear();
    }

    /** For a look at one leaf between two row groups. */
    ChunkReader spareReader(boolean flat) {
        return spareReaders.computeIfAbsent(flat, _ -> new ChunkReader(this, flat));
    }

    boolean isArchive() {
        return archive;
    }

    /** A file's first fault ends the checks. */
    boolean checksReadBack() {
        return checksReadBack && deferred == null;
    }

    /** Notes a fault that lets the read go on. */
    void defer(FileFault fault) {
        deferred = FileFault.graver(deferred, fault);
    }

    void deferReadBack(String column, String cause) {
        defer(FileFault.readBack(cause).inColumn(column));
    }

    @Nullable
    FileFault deferred() {
        return deferred;
    }

    /** Whether the row group's columns may share one more dictionary with the reader's client. */
    boolean tryShare(int entries) {
        boolean room = sharedEntries + entries <= MOST_SHARED_ENTRIES;
        sharedEntries += room ? entries : 0;
        return room;
    }

    /** Ends a row group. */
    void release() {
        sharedEntries = 0;
        values.data = entries.data = Memory.EMPTY;
        memory.release();
    }

    @Override
    public void close() {
        codecs.close();
        memory.close();
    }
}
