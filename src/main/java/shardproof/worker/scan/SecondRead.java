package shardproof.worker.scan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.input.RowSource;
import shardproof.input.Split;
import shardproof.job.FileRole;
import shardproof.manifest.Changes;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Page;
import shardproof.reconcile.Collisions;
import shardproof.reconcile.JoinRecords;
import shardproof.reconcile.Leads;
import shardproof.reconcile.RunWriter;
import shardproof.reconcile.SecondTables;
import shardproof.reconcile.Side;
import shardproof.reconcile.Uniqueness;
import shardproof.reconcile.Wanted;
import shardproof.task.Chunk;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.Result;
import shardproof.task.ScanTask;
import shardproof.worker.read.FileBlocks;
import shardproof.worker.read.FileParser;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.RefusalException;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.workstore.Scratch;

/** The tasks that read scanned files again. Each holds what it fetches to the checksums of the scan before it parses. */
public record SecondRead(TaskContext context, TaskStores stores, InputReader reader) {
    public interface Parse {
        void accept(Target target, Function<FileRole.Data, RowSource> rows, FileRole.Data role)
                throws IOException, FileFault;
    }

    public CompareResult.Extracted extract(CompareTask.Extract task) throws IOException {
        Scratch scratch = stores.scratch();
        Wanted wanted = context.wanted(scratch, task.leads(), task.side());
        JoinRecords records =
                new JoinRecords(new RunWriter(scratch, context.budgetBytes), wanted, context.job.keysRepeat());
        SecondTables tables = new SecondTables(scratch, wanted, context.job.offenderCap(), context.budgetBytes / 2);
        RowCountdown countdown = new RowCountdown(wanted);
        try (FileParser parser = new FileParser(context, countdown)) {
            read(Target.find(context, stores, task.scans(), wanted, task.located()), (target, rows, role) -> {
                countdown.beginFile(target);
                records.beginFile(target.file().path());
                parser.parse(rows.apply(role), target.mostHelpers(), role, target.rowGroups(), (_, batch) -> {
                    countdown.count(batch);
                    records.add(batch);
                    tables.add(batch);
                });
            });
        }
        return new CompareResult.Extracted(Stream.concat(records.finish().stream(), tables.finish().stream())
                .toList());
    }

    public CompareResult.Counted countCollisions(CompareTask.CountCollisions task) throws IOException {
        List<Long> keys = Uniqueness.readRepeated(stores.scratch(), task.repeated());
        Wanted wanted = new Wanted(List.of(new Leads(task.shard(), keys, List.of(), List.of())), Side.SOURCE);
        Collisions collisions = new Collisions();
        try (FileParser parser = new FileParser(context, wanted)) {
            read(
                    Target.find(context, stores, task.scans(), wanted),
                    (target, rows, role) -> parser.parse(
                            rows.apply(role),
                            target.mostHelpers(),
                            role,
                            target.rowGroups(),
                            (_, batch) -> collisions.add(batch)));
        }
        return new CompareResult.Counted(collisions.count());
    }

    /** A file that is gone or has another version is left to the listing. */
    Result.Named reread(ScanTask.Reread task) throws IOException {
        List<String> changed = new ArrayList<>();
        for (Page page : task.pages()) {
            List<FileEntry> files = FileEntry.parsePage(stores.evidence().get(page.sha256())).stream()
                    .filter(entry -> entry.sha256() != null)
                    .toList();
            reader.forEach(files, FileEntry::file, _ -> {}, (entry, fetched) -> {
                if (reader.isAsScanned(fetched, requireNonNull(entry.sha256()))) {
                    return;
                }
                Refusal failure = fetched.failure();
                if (failure != null && failure.code() != Code.FILE_CHANGED) {
                    throw new RefusalException(Result.Refused.of(failure));
                }
                if (failure == null && changed.size() < Changes.MAX_NAMES) {
                    changed.add(entry.path());
                }
            });
        }
        return new Result.Named(changed);
    }

    public void read(List<Target> targets, Parse parse) throws IOException {
        read(targets, false, parse);
    }

    /** With {@code fewRows}, most rows may be read no further than their keys. */
    public void read(List<Target> targets, boolean fewRows, Parse parse) throws IOException {
        reader.forEach(
                targets.stream()
                        .filter(target -> target.isFetchedWhole(fewRows))
                        .toList(),
                Target::file,
                this::tell,
                (target, fetched) -> {
                    // The blocks' checksums cost a tenth of the SHA-256.
                    if (fetched.failure() != null || !target.checksums().equals(fetched.blockChecksums())) {
                        requireSameSha256(target, fetched);
                    }
                    parse(target, fetched::content, parse);
                });
        readInBlocks(
                targets.stream()
                        .filter(target -> !target.isFetchedWhole(fewRows))
                        .toList(),
                parse);
    }

    /** Fetches only the blocks that are parsed, for a read that may need no more than a file's footer. */
    public void readInBlocks(List<Target> targets, Parse parse) throws IOException {
        for (Target target : targets) {
            readBlocks(target, parse);
        }
    }

    private void readBlocks(Target target, Parse parse) throws IOException {
        context.writeProbe.requireWritable();
        reader.begin(target.file());
        Queue<FileBlocks> opened = new ConcurrentLinkedQueue<>();
        Supplier<FileContent> content = () -> {
            FileBlocks blocks = new FileBlocks(context, target.file(), target.checksums()::match, false);
            opened.add(blocks);
            return blocks;
        };
        try {
            parse(target, content, parse);
        } finally {
            opened.forEach(FileBlocks::close);
        }
        reader.end(opened.stream().mapToLong(FileBlocks::bytesRead).sum());
    }

    private void parse(Target target, Supplier<FileContent> content, Parse parse) throws IOException {
        try {
            Split split = target.split();
            parse.accept(target, role -> context.inputOf(split).open(split, role, content), (FileRole.Data)
                    context.inputOf(split).roleOf(split));
        } catch (FileBlocks.Failure failure) {
            throw contradiction(target, failure.refusal);
        } catch (FileFault fault) {
            throw new RefusalException(Result.Refused.of(ChunkScan.refusal(target.file(), fault)));
        }
    }

    private void requireSameSha256(Target target, InputReader.Fetched fetched) throws IOException {
        if (!reader.isAsScanned(fetched, requireNonNull(target.scanned().entry().sha256()))) {
            throw contradiction(target, requireNonNullElse(fetched.failure(), InputReader.unstable(target.file())));
        }
    }

    /** Unless the file has merely changed, a failure also discards the scan, so that the file counts as unread. */
    private RefusalException contradiction(Target target, Refusal failure) {
        tell(failure);
        return new RefusalException(
                failure.code() == Code.FILE_CHANGED
                        ? Result.Refused.finding(failure)
                        : new Result.Lost(List.of(target.page()), failure));
    }

    /** The task's own report counts only while a run waits for it. */
    public void tell(Refusal failure) {
        String path = failure.path();
        if (failure.code() != Code.FILE_CHANGED && path != null && context.places.isUnmoved()) {
            int owner = path.startsWith(context.layout.archiveRoot()) ? FileRole.ARCHIVE : FileRole.NO_SHARD;
            context.tell(Chunk.ofFile(owner, path), failure);
        }
    }
}
