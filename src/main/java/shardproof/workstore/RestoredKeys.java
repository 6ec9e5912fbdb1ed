package shardproof.workstore;

import java.io.IOException;
import java.util.Optional;
import shardproof.store.Store;

/**
 * The key indexes that bundles have brought. They lie apart from any job's scratch, since the restored job and each copy
 * that audits it have their own.
 */
public record RestoredKeys(Store store, String workFolder) {
    /** It takes the place of a job's id. */
    public static final String FOLDER = "restored-keys";

    /** One run of a key index, from the job's scratch or from here. Empty if neither has it whole. */
    public Optional<byte[]> find(String jobId, Ref run) throws IOException {
        Optional<byte[]> own = new Scratch(store, workFolder, jobId).findObject(run);
        return own.isPresent() ? own : new Scratch(store, workFolder, FOLDER).findObject(run);
    }

    public void put(Ref run, byte[] content) throws IOException {
        new Scratch(store, workFolder, FOLDER).putObject(run, content);
    }

    /** Keeps a run from a job's scratch that is too large for the heap. */
    public void putLarge(String jobId, Ref run) throws IOException {
        new Scratch(store, workFolder, jobId).copyObject(run, new Scratch(store, workFolder, FOLDER));
    }
}
