package shardproof.cluster;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Failures;
import shardproof.store.Store;
import shardproof.store.StoreAccessException;
import shardproof.workstore.EvidenceStore;

/**
 * Keeps a control node from starting on a work store that denies it writes. A store that is down, slow or full is no
 * mistake in the settings, so the node starts and waits for it.
 */
final class WorkStoreCheck {
    private static final Logger LOG = LoggerFactory.getLogger(WorkStoreCheck.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private WorkStoreCheck() {}

    /** The file that a node writes as it starts. */
    static String startFile(Store store, String workFolder, String node) {
        return new EvidenceStore(store, workFolder).markFolder() + node + ".started";
    }

    static void requireWritable(Store store, String path) {
        var write = new FutureTask<>(() -> {
            store.write(path, MemorySegment.ofArray(new byte[0]), Store.Durability.CACHED);
            return path;
        });
        Thread.ofPlatform().name("work-store-check").daemon().start(write);
        try {
            write.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            IOException failure = Failures.unwrap(e);
            if (!mayPass(failure)) {
                throw new BadInputException(
                        "--work: this node cannot write to the work store: " + failure.getMessage());
            }
            LOG.warn("The work store takes no write at the moment: {}", failure.getMessage());
        } catch (TimeoutException e) {
            LOG.warn("The work store has not answered a write of {} in {} s.", path, TIMEOUT.toSeconds());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Java tells a full disk from other failures only by the system's words. */
    private static boolean mayPass(IOException failure) {
        return failure instanceof StoreAccessException access
                ? access.code() != Code.CREDENTIALS
                : String.valueOf(failure.getMessage()).matches("(?is).*(no space left|quota exceeded|storagefull).*");
    }
}
