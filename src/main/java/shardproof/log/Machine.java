package shardproof.log;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A deterministic state machine behind a {@link Log}. The log makes one call at a time. */
public interface Machine {
    /** A state that no longer changes. */
    interface Frozen {
        /** Writes what {@link #snapshot} would have written. */
        void write(OutputStream out) throws IOException;
    }

    /** Applies a committed entry, and returns the reply to whoever appended it. */
    byte[] apply(byte[] entry);

    /** Writes the whole state, leaving the stream open. */
    void snapshot(OutputStream out) throws IOException;

    /** The state as it is now, which another thread may write while later entries are applied. */
    default Frozen freeze() throws IOException {
        var copy = new ByteArrayOutputStream();
        snapshot(copy);
        return copy::writeTo;
    }

    /** Replaces the whole state. */
    void restore(InputStream in) throws IOException;

    /** The entry that a log appends, before any other, after a recovery that may have lost committed entries. */
    byte[] recoveryEntry(String cause);

    /** The entry that a log appends when nothing shows a loss, but nothing could have shown one either. */
    default byte[] doubtEntry(String cause) {
        return recoveryEntry(cause);
    }
}
