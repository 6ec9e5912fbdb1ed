package shardproof.control.tasks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.control.runtime.Futures;
import shardproof.ledger.Command;
import shardproof.ledger.KeptResult;
import shardproof.ledger.Ledger;
import shardproof.ledger.TaskCommand;
import shardproof.log.Log;
import shardproof.task.Chunk;
import shardproof.task.Result;

/**
 * A job's task results: those in the ledger, and those on their way to it, in batches that also carry the counters and
 * the bounds of chunks that are scanned during a listing.
 */
final class KeptResults {
    /** Ids or chunks in one entry. */
    static final int ENTRY_ITEMS = 2000;

    private static final int ENTRY_BYTES = Log.MAX_ENTRY_BYTES / 4;

    /** Larger arrays need adjacent regions of the heap, for which a leader may have to stop and compact it. */
    private static final int BATCH_BYTES = 1 << 20;

    /** Results wait this long, to share an entry. */
    private static final int LINGER_TICKS = 3;

    private final String job;
    private final Ledger ledger;
    private final Function<Command, CompletableFuture<Void>> append;

    /** Results that the ledger does not have yet. */
    private final Map<String, KeptResult> uncommitted = new HashMap<>();

    /** Those of them that no entry carries yet. */
    private final Map<String, KeptResult> batch = new LinkedHashMap<>();

    /** Results that others supersede. They leave the ledger after those have reached it. */
    private final List<String> dropped = new ArrayList<>();

    private final List<Chunk> planned = new ArrayList<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private CompletableFuture<Void> flushed = Futures.done();
    private int batchBytes;
    private int batchTicks;

    /** {@code append} must complete on the leader's loop. */
    KeptResults(String job, Ledger ledger, Function<Command, CompletableFuture<Void>> append) {
        this.job = job;
        this.ledger = ledger;
        this.append = append;
    }

    @Nullable
    Result find(String id) {
        KeptResult kept = kept(id);
        return kept == null ? null : kept.result();
    }

    /** See {@link KeptResult#readAtMillis}. */
    OptionalLong readAtMillis(String id) {
        KeptResult kept = kept(id);
        return kept == null ? OptionalLong.empty() : OptionalLong.of(kept.readAtMillis());
    }

    private @Nullable KeptResult kept(String id) {
        KeptResult kept = uncommitted.get(id);
        return kept != null ? kept : ledger.result(job, id);
    }

    /** Tells on any thread whether a task has its result. It may miss one that is kept after this call. */
    Predicate<String> finished() {
        Set<String> onTheirWay = Set.copyOf(uncommitted.keySet());
        return id -> onTheirWay.contains(id) || ledger.result(job, id) != null;
    }

    /** A result too large for an entry is not kept. */
    void keep(String id, KeptResult result) {
        int bytes = Json.bytes(result).length;
        if (bytes <= ENTRY_BYTES) {
            uncommitted.put(id, result);
            batch.put(id, result);
            batchBytes += bytes;
        }
        if (batchBytes >= BATCH_BYTES || dropped.size() >= ENTRY_ITEMS) {
            flush();
        }
    }

    /** Takes back these of the results that the ledger does not have yet, and returns their ids. An entry may carry some already. */
    List<String> recall(Predicate<Result> which) {
        List<String> ids = uncommitted.entrySet().stream()
                .filter(each -> which.test(each.getValue().result()))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        ids.forEach(uncommitted::remove);
        ids.forEach(batch::remove);
        return ids;
    }

    void drop(String id) {
        dropped.add(id);
    }

    /** The chunk reaches the ledger before any later result, so a resumed run finds the scan that it belongs to. */
    void plan(Chunk chunk) {
        planned.add(chunk);
        if (planned.size() >= ENTRY_ITEMS) {
            flush();
        }
    }

    void count(String counter, long amount) {
        if (amount != 0) {
            counts.merge(counter, amount, Long::sum);
        }
    }

    void tick() {
        if (!(batch.isEmpty() && planned.isEmpty()) && ++batchTicks >= LINGER_TICKS) {
            flush();
        }
    }

    /** Completes once the ledger has every result so far. */
    CompletableFuture<Void> settle() {
        flush();
        return flushed;
    }

    void flush() {
        if (!planned.isEmpty()) {
            flushed = append.apply(new TaskCommand.Plan(job, List.of(), List.copyOf(planned)));
        }
        if (!batch.isEmpty() || !counts.isEmpty()) {
            Map<String, KeptResult> results = new LinkedHashMap<>(batch);
            flushed = append.apply(new TaskCommand.RecordResults(job, results, new TreeMap<>(counts)))
                    .thenRun(() -> results.forEach(uncommitted::remove));
        }
        if (!dropped.isEmpty()) {
            flushed = append.apply(new TaskCommand.Forget(job, List.copyOf(dropped), List.of()));
        }
        dropped.clear();
        planned.clear();
        batch.clear();
        counts.clear();
        batchBytes = 0;
        batchTicks = 0;
    }
}
