package shardproof.cli.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;

/**
 * How {@code cancel} reaches a run on a state folder, which another process has locked. It holds a lock on a file there,
 * and that process tests the lock whenever it polls its run. The lock ends with its holder, so a {@code cancel} that was
 * killed cancels nothing later.
 */
public final class CancelSignal implements Api {
    private final Path state;
    private final Api service;

    /** An audit is polled under a name of its own, and cancelled under its job's. */
    private final Map<String, String> jobsByAudit = new ConcurrentHashMap<>();

    public CancelSignal(Path state, Api service) {
        this.state = state;
        this.service = service;
    }

    /** Returns once the job has no run, and no other process has the folder. */
    public static void send(Path state, String job) throws IOException {
        Path draft = Files.createTempFile(state, "cancel", ".draft");
        try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE);
                var _ = channel.lock()) {
            Files.move(draft, file(state, job), StandardCopyOption.ATOMIC_MOVE);
            try (Connection service = Connection.local(state)) {
                service.call(new Request.Cancel(job));
            } finally {
                Files.deleteIfExists(file(state, job));
            }
        }
    }

    @Override
    public <R> R call(Request<R> request) {
        if (request instanceof Request.Status poll) {
            String job = jobsByAudit.getOrDefault(poll.name(), poll.name());
            Path file = file(state, job);
            if (isLocked(file) && file.toFile().delete()) {
                service.call(new Request.Cancel(job));
            }
        }
        R reply = service.call(request);
        if (request instanceof Request.Audit audit && reply instanceof Reply.Auditing started) {
            jobsByAudit.put(started.job().name(), audit.job().name());
        }
        return reply;
    }

    private static boolean isLocked(Path file) {
        try (FileChannel channel = FileChannel.open(file);
                FileLock lock = channel.tryLock(0, Long.MAX_VALUE, true)) {
            return lock == null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return true;
        } catch (IOException absent) {
            return false;
        }
    }

    private static Path file(Path state, String job) {
        return state.resolve("cancel-" + job);
    }
}
