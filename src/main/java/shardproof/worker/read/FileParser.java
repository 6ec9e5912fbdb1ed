package shardproof.worker.read;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.RowReader.RowGroups;
import shardproof.format.parquet.SharedFile;
import shardproof.input.RowSource;
import shardproof.input.Split;
import shardproof.job.FileRole;
import shardproof.scan.RowBatch;
import shardproof.scan.RowScanner;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.ReadAhead;

/** Turns one task's open splits into hashed rows, sharing a large file's rows among as many threads as are free. */
public final class FileParser implements AutoCloseable {
    /** A file gets one more thread for each of these. */
    public static final long BYTES_PER_THREAD = 24 << 20;

    private final TaskContext context;
    private final RowScanner.@Nullable RowFilter filter;

    /** Kept from file to file: one that went round among the tasks would always be in another core's cache. */
    private @Nullable RowScanner ownScanner;

    /** Takes rows one call at a time. Each of a file's threads has a number, and hands over runs of rows. */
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
        Crew.THREADS.incrementAndGet();
    }

    /** Parses a whole split, whose file has been fetched. */
    public RowScanner.Result parse(Split split, FileRole.Data role, InputReader.Fetched fetched, Sink sink)
            throws IOException, FileFault {
        // One for each thread and not for each part, since each keeps its buffers until the file is closed.
        Map<Thread, FileContent> contents = new ConcurrentHashMap<>();
        RowSource source = context.inputOf(split)
                .open(split, role, () -> contents.computeIfAbsent(Thread.currentThread(), _ -> fetched.content()));
        return parse(source, split.file().size() / BYTES_PER_THREAD, role, null, sink);
    }

    /** Parses the {@code chosen} row groups, or all if that is null. */
    public RowScanner.Result parse(
            RowSource source, long mostHelpers, FileRole.Data role, @Nullable BitSet chosen, Sink sink)
            throws IOException, FileFault {
        Crew crew = new Crew(context.helpers, mostHelpers);
        int parts = crew.parts();
        if (parts == 1) {
            ownScanner = ownScanner != null ? ownScanner : context.borrowScanner();
            return parse(ownScanner, source, role, share(chosen, 0, 1), batch -> sink.accept(0, batch))
                    .get();
        }
        giveBackScanner();
        return parseOnThreads(crew, shares(chosen, role, parts), source, role, sink);
    }

    @Override
    public void close() {
        Crew.THREADS.decrementAndGet();
        giveBackScanner();
    }

    private void giveBackScanner() {
        if (ownScanner != null) {
            context.giveBack(ownScanner);
            ownScanner = null;
        }
    }

    private RowScanner.Result parseOnThreads(
            Crew crew, List<RowGroups> shares, RowSource source, FileRole.Data role, Sink sink)
            throws IOException, FileFault {
        AtomicReferenceArray<FutureTask<Part>> tasks = new AtomicReferenceArray<>(shares.size());
        List<IntConsumer> parts = new ArrayList<>();
        for (RowGroups share : shares) {
            int number = parts.size();
            parts.add(thread -> {
                FutureTask<Part> task = new FutureTask<>(() -> parseOnThread(thread, source, role, share, sink));
                tasks.set(number, task);
                task.run();
                if (task.state() != Future.State.SUCCESS || task.resultNow().fault != null) {
                    crew.stop();
                }
            });
        }
        // The buffer must outlive every thread that reads it, even when one of them has failed.
        crew.run(parts);
        // A file that has changed must not be blamed for what its earlier parts showed.
        List<Part> done = new ArrayList<>();
        for (int number = 0; number < tasks.length() && tasks.get(number) != null; number++) {
            done.add(ReadAhead.await(tasks.get(number)));
        }
        RowScanner.Result whole = done.getFirst().get();
        for (Part part : done.subList(1, done.size())) {
            whole = plus(whole, part.get());
        }
        checkState(done.size() == shares.size(), "a part of a file was not read");
        return whole;
    }

    private Part parseOnThread(int thread, RowSource source, FileRole.Data role, RowGroups share, Sink sink)
            throws IOException {
        RowScanner scanner = context.borrowScanner();
        try {
            return parse(scanner, source, role, share, batch -> {
                synchronized (sink) {
                    sink.accept(thread, batch);
                }
            });
        } finally {
            context.giveBack(scanner);
        }
    }

    /**
     * Only a first read cuts row groups. Under a range, a part of an archive's file may be read again by fewer columns, which
     * would leave a gap in the checks of its row group.
     */
    private List<RowGroups> shares(@Nullable BitSet chosen, FileRole.Data role, int parts) {
        boolean cuts = chosen == null
                && filter == null
                && (role.owner() != FileRole.ARCHIVE || context.job.rangeBounds() == null);
        SharedFile shared = new SharedFile(parts);
        return IntStream.range(0, parts)
                .mapToObj(part -> cuts ? shared.part(part) : share(chosen, part, parts))
                .toList();
    }

    private static RowGroups share(@Nullable BitSet chosen, int part, int parts) {
        if (chosen == null) {
            return RowGroups.part(part, parts);
        }
        BitSet own = new BitSet();
        int[] groups = chosen.stream().toArray();
        for (int index = part; index < groups.length; index += parts) {
            own.set(groups[index]);
        }
        return (group, _) -> own.get(group);
    }

    private static RowScanner.Result plus(RowScanner.Result left, RowScanner.Result right) {
        Map<String, Long> unmapped = new TreeMap<>(left.unmapped());
        right.unmapped().forEach((value, rows) -> unmapped.merge(value, rows, Long::sum));
        return new RowScanner.Result(
                left.rows() + right.rows(),
                left.outsideRows() + right.outsideRows(),
                unmapped,
                left.unmappedRows() + right.unmappedRows(),
                left.extent() == null || right.extent() == null
                        ? null
                        : left.extent().plus(right.extent()),
                FileFault.graver(left.deferredFault(), right.deferredFault()),
                Sets.union(left.warnings(), right.warnings()).immutableCopy());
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
