package shardproof.worker.read;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.format.RowReader.RowGroups;
import shardproof.input.RowSource;
import shardproof.input.Split;
import shardproof.job.FileRole;
import shardproof.scan.RowBatch;
import shardproof.scan.RowScanner;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.ReadAhead;

/** Turns one task's open splits into hashed rows, sharing a large file's row groups among as many threads as are free. */
public final class FileParser implements AutoCloseable {
    /** A file gets one more thread for each of these. */
    public static final long BYTES_PER_THREAD = 24 << 20;

    /** While all cores are busy, a further reader only takes memory. A file must be so many times larger to get one, for the job's end. */
    private static final int CROWDED_FACTOR = 8;

    /** The process's open parsers and their helpers. */
    private static final AtomicInteger THREADS = new AtomicInteger();

    private static final int CORES = Runtime.getRuntime().availableProcessors();

    private final TaskContext context;
    private final RowScanner.@Nullable RowFilter filter;

    /** Kept from file to file: one that went round among the tasks would always be in another core's cache. */
    private @Nullable RowScanner ownScanner;

    /** Takes rows one call at a time. Each of a file's threads hands over its row groups in order. */
    public interface Sink {
        void accept(int thread, RowBatch batch);
    }

    private record Part(
            RowScanner.@Nullable Result result, @Nullable FileFault fault) {
        RowScanner.Result get() throws FileFault {
            if (result == null) {
                throw Objects.requireNonNull(fault);
            }
            return result;
        }
    }

    /** Hands over the rows that {@code filter} wants, or all compared rows if it is null. */
    public FileParser(TaskContext context, RowScanner.@Nullable RowFilter filter) {
        this.context = context;
        this.filter = filter;
        THREADS.incrementAndGet();
    }

    /** Parses a whole split, whose file has been fetched. */
    public RowScanner.Result parse(Split split, FileRole.Data role, InputReader.Fetched fetched, Sink sink)
            throws IOException, FileFault {
        RowSource source = context.inputOf(split).open(split, role, fetched::content);
        return parse(source, split.file().size() / BYTES_PER_THREAD, role, null, sink);
    }

    /** Parses the {@code chosen} row groups, or all if that is null. */
    public RowScanner.Result parse(
            RowSource source, long mostHelpers, FileRole.Data role, @Nullable BitSet chosen, Sink sink)
            throws IOException, FileFault {
        int helpers = 0;
        long wanted = Math.min(mostHelpers, Math.max(CORES - THREADS.get(), mostHelpers / CROWDED_FACTOR));
        while (helpers < wanted && context.helpers.tryAcquire()) {
            helpers++;
        }
        if (helpers == 0) {
            ownScanner = ownScanner != null ? ownScanner : context.borrowScanner();
            return parse(ownScanner, source, role, share(chosen, 0, 1), batch -> sink.accept(0, batch))
                    .get();
        }
        giveBackScanner();
        return parseOnThreads(helpers, source, role, chosen, sink);
    }

    @Override
    public void close() {
        THREADS.decrementAndGet();
        giveBackScanner();
    }

    private void giveBackScanner() {
        if (ownScanner != null) {
            context.giveBack(ownScanner);
            ownScanner = null;
        }
    }

    private RowScanner.Result parseOnThreads(
            int helpers, RowSource source, FileRole.Data role, @Nullable BitSet chosen, Sink sink)
            throws IOException, FileFault {
        List<FutureTask<Part>> tasks = new ArrayList<>();
        for (int index = 0; index <= helpers; index++) {
            int thread = index;
            tasks.add(new FutureTask<>(() -> {
                RowScanner scanner = context.borrowScanner();
                try {
                    return parse(scanner, source, role, share(chosen, thread, helpers + 1), batch -> {
                        synchronized (sink) {
                            sink.accept(thread, batch);
                        }
                    });
                } finally {
                    context.giveBack(scanner);
                }
            }));
        }
        THREADS.addAndGet(helpers);
        // The buffer must outlive every thread that reads it, even when one of them has failed.
        tasks.stream().map(Thread.ofPlatform().daemon()::start).toList().forEach(Uninterruptibles::joinUninterruptibly);
        THREADS.addAndGet(-helpers);
        context.helpers.release(helpers);
        List<Part> parts = new ArrayList<>();
        for (FutureTask<Part> task : tasks) {
            parts.add(ReadAhead.await(task));
        }
        RowScanner.Result whole = parts.getFirst().get();
        for (Part part : parts.subList(1, parts.size())) {
            whole = plus(whole, part.get());
        }
        return whole;
    }

    private static RowGroups share(@Nullable BitSet chosen, int thread, int threads) {
        if (chosen == null) {
            return RowGroups.part(thread, threads);
        }
        BitSet own = new BitSet();
        int[] groups = chosen.stream().toArray();
        for (int index = thread; index < groups.length; index += threads) {
            own.set(groups[index]);
        }
        return (group, _) -> own.get(group);
    }

    private static RowScanner.Result plus(RowScanner.Result left, RowScanner.Result right) {
        Map<String, Long> unmapped = new TreeMap<>(left.unmapped());
        right.unmapped().forEach((value, rows) -> unmapped.merge(value, rows, Long::sum));
        FileFault first = left.deferredFault();
        FileFault second = right.deferredFault();
        // A fault that stops every shard must not hide behind one that stops only a few.
        boolean secondCounts =
                first == null || (second != null && first.code() == Code.READ_BACK && second.code() != first.code());
        return new RowScanner.Result(
                left.rows() + right.rows(),
                left.outsideRows() + right.outsideRows(),
                unmapped,
                left.unmappedRows() + right.unmappedRows(),
                left.extent() == null || right.extent() == null
                        ? null
                        : left.extent().plus(right.extent()),
                secondCounts ? second : first);
    }

    private Part parse(
            RowScanner scanner, RowSource source, FileRole.Data role, RowGroups groups, Consumer<RowBatch> sink) {
        // A second read hands over few of its rows, so there they count when the file ends.
        Consumer<RowBatch> counted =
                filter != null ? sink : sink.andThen(batch -> context.counters.readRows(batch.size()));
        try {
            RowScanner.Result result = scanner.scan(source, role, groups, filter, counted);
            context.counters.readRows(filter != null ? result.rows() : result.outsideRows());
            return new Part(result, null);
        } catch (FileFault fault) {
            return new Part(null, fault);
        }
    }
}
