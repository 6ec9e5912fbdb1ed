package shardproof.worker.runtime;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.LoggerFactory;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;

/**
 * Repeats each finding until a leader has committed it. The task's report cannot stand in for it, because a leader drops
 * the reports of a cancelled run. Until then a note of it lies in the work store, for the case that this worker dies or is cut off.
 */
public final class FindingOutbox {
    private static final String FOLDER = "findings/";

    private final Api leader;
    private final Store store;
    private final Queue<Note> unanswered = new ConcurrentLinkedQueue<>();

    private record Note(String path, Request.Finding finding) {}

    public FindingOutbox(Api leader, Store store) {
        this.leader = leader;
        this.store = store;
    }

    void send(String workFolder, Request.Finding finding) {
        Note note = new Note(workFolder + FOLDER + Json.sha256(finding) + ".json", finding);
        try {
            store.writeOnce(note.path, MemorySegment.ofArray(Json.bytes(finding)));
        } catch (IOException e) {
            warn("The work store takes no note of a finding", e);
        }
        try {
            deliver(note);
        } catch (RuntimeException e) {
            unanswered.add(note);
        }
    }

    /** One thread calls this before each poll, so that the worker takes no gate's task while it knows of a bad file. */
    public void repeat() {
        while (!unanswered.isEmpty()) {
            deliver(unanswered.element());
            unanswered.remove();
        }
    }

    /** Delivers the notes of all workers. Each gate has this done before it decides. */
    void relay(String workFolder) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        store.listing().visit(workFolder + FOLDER, PathRange.ALL, files::add);
        for (StoredFile file : files) {
            try {
                byte[] content = file.path().endsWith(".json") ? store.read(file.path()) : new byte[0];
                if (content.length > 0) {
                    deliver(new Note(file.path(), Json.parse(content, Request.Finding.class)));
                }
            } catch (NoSuchFileException e) {
                // Another worker has delivered it.
            } catch (UnavailableException e) {
                throw new CancellationException(e.getMessage());
            }
        }
    }

    private void deliver(Note note) {
        try {
            leader.call(note.finding);
        } catch (BadInputException e) {
            warn("The leader refuses a finding", e);
            return;
        }
        try {
            // A note that cannot be deleted must not stop every later gate.
            store.writeOnce(note.path, MemorySegment.ofArray(new byte[0]));
            store.deleteOnce(note.path);
        } catch (IOException e) {
            warn("The note of a finding stays in the work store", e);
        }
    }

    private static void warn(String what, Exception cause) {
        LoggerFactory.getLogger(FindingOutbox.class).warn("{}: {}", what, cause.getMessage());
    }
}
