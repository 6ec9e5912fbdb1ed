package shardproof.worker;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.parquet.ColumnBytes;
import shardproof.job.FileRole;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.ArchiveIndex;
import shardproof.reconcile.BlockChecksums;
import shardproof.reconcile.Collisions;
import shardproof.reconcile.FileRecord;
import shardproof.reconcile.JoinRecords;
import shardproof.reconcile.KeyIndex;
import shardproof.reconcile.Leads;
import shardproof.reconcile.RunWriter;
import shardproof.reconcile.SecondTables;
import shardproof.reconcile.Side;
import shardproof.reconcile.SourceIndex;
import shardproof.reconcile.Uniqueness;
import shardproof.reconcile.Wanted;
import shardproof.store.StoredFile;
import shardproof.store.Stores;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.workstore.ReadAhead;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** The tasks that read scanned files again. Each holds what it fetches to the checksums of the scan before it parses. */
record SecondRead(TaskContext context, TaskStores stores, InputReader reader) {
    private static final long SMALL_SEARCH_BYTES = 1 << 20;

    /** A remote file up to this size is fetched with one request, while earlier ones are parsed. */
    private static final long MOST_WHOLE_REMOTE_BYTES = 8 << 20;

    /** A file of the scan with that {@code page}, and the row groups to parse, or null for all. */
    private record Target(
            String page, ScannedFile scanned, @Nullable BitSet rowGroups) {
        StoredFile file() {
            return scanned.entry().file();
        }

        BlockChecksums checksums() {
            return scanned.record().checksums();
        }

        boolean isFetchedWhole() {
            return checksums().isEmpty()
                    || (Stores.isRemote(file().path())
                            && (rowGroups == null || file().size() <= MOST_WHOLE_REMOTE_BYTES));
        }

        long mostHelpers() {
            long bySize = file().size() / FileParser.BYTES_PER_THREAD;
            return rowGroups == null ? bySize : Math.min(bySize, rowGroups.cardinality() - 1);
        }
    }

    private interface Parse {
        void accept(Target target, Supplier<FileContent> content, FileRole.Data role) throws IOException, FileFault;
    }

    Result.Extracted extract(Task.Extract task) throws IOException {
        Scratch scratch = stores.scratch();
        Wanted wanted = context.wanted(scratch, task.leads(), task.side());
        JoinRecords records = new JoinRecords(new RunWriter(scratch, context.budgetBytes), wanted);
        SecondTables tables = new SecondTables(scratch, wanted, context.job.offenderCap(), context.budgetBytes / 2);
        try (FileParser parser = new FileParser(context, wanted)) {
            read(targets(task.scans(), wanted), (target, content, role) -> {
                records.beginFile(target.file().path());
                parser.parse(content, target.mostHelpers(), role, target.rowGroups(), (_, batch) -> {
                    records.add(batch);
                    tables.add(batch);
                });
            });
        }
        return new Result.Extracted(Stream.concat(records.finish().stream(), tables.finish().stream())
                .toList());
    }

    Result.Counted countCollisions(Task.CountCollisions task) throws IOException {
        List<Long> keys = Uniqueness.readRepeated(stores.scratch(), task.repeated());
        Wanted wanted = new Wanted(List.of(new Leads(task.shard(), keys, List.of(), List.of())), Side.SOURCE);
        Collisions collisions = new Collisions();
        try (FileParser parser = new FileParser(context, wanted)) {
            read(
                    targets(task.scans(), wanted),
                    (target, content, role) -> parser.parse(
                            content,
                            target.mostHelpers(),
                            role,
                            target.rowGroups(),
                            (_, batch) -> collisions.add(batch)));
        }
        return new Result.Counted(collisions.count());
    }

    Result.Done reread(Task.Reread task) throws IOException {
        Set<Integer> shards = Set.copyOf(task.shards());
        List<Target> targets = files(task.scans(), null).stream()
                .filter(target -> target.scanned().record().shards().stream().anyMatch(shards::contains)
                        || couldHideRows(target.scanned().entry()))
                .toList();
        reader.forEach(targets, Target::file, this::requireSameSha256);
        return new Result.Done();
    }

    Result.Done confirmPlacement(Task.ConfirmPlacement task) throws IOException {
        Placement placement = new Placement(context, context.rule(), task);
        read(
                files(task.scans(), new BitSet()).stream()
                        .filter(target -> !placement.columns(target.scanned()).isEmpty())
                        .toList(),
                (target, content, _) -> ColumnBytes.fetch(content.get(), placement.columns(target.scanned())));
        return new Result.Done();
    }

    Result.Redigested redigest(Task.Redigest task) throws IOException {
        try (FormerReading reading = new FormerReading(context, task)) {
            read(
                    files(task.scans(), null).stream()
                            .filter(target -> target.scanned().record().shards().contains(task.shard()))
                            .toList(),
                    (_, content, role) -> reading.add(content.get(), role));
            return reading.result();
        }
    }

    private List<Target> files(List<Task.Stored> scans, @Nullable BitSet rowGroups) throws IOException {
        List<Target> all = new ArrayList<>();
        for (Task.Stored scan : scans) {
            ScannedFile.read(context.job, stores, scan.page(), stores.scratch().open(scan.summary()))
                    .forEach(file -> all.add(new Target(scan.page(), file, rowGroups)));
        }
        return all;
    }

    /** Whether a wrong bit could have moved a row out of the range, or to another shard without making it misplaced. */
    private boolean couldHideRows(FileEntry entry) {
        return context.layout.classify(entry.file()) instanceof FileRole.Data role
                && (entry.outside() > 0
                        || (role.pathShard() < 0 && !role.pathValues().containsKey(context.job.shardColumn())));
    }

    private void read(List<Target> targets, Parse parse) throws IOException {
        reader.forEach(targets.stream().filter(Target::isFetchedWhole).toList(), Target::file, (target, fetched) -> {
            // The blocks' checksums cost a tenth of the SHA-256.
            if (fetched.failure() != null
                    || target.checksums().isEmpty()
                    || !target.checksums().equals(fetched.blockChecksums())) {
                requireSameSha256(target, fetched);
            }
            parse(target, fetched::content, parse);
        });
        for (Target target : targets) {
            if (!target.isFetchedWhole()) {
                readBlocks(target, parse);
            }
        }
    }

    private void readBlocks(Target target, Parse parse) throws IOException {
        context.writeProbe.requireWritable();
        reader.begin(target.file());
        Queue<FileBlocks> opened = new ConcurrentLinkedQueue<>();
        Supplier<FileContent> content = () -> {
            FileBlocks blocks = new FileBlocks(context, target.file(), target.checksums(), false);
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
            parse.accept(target, content, (FileRole.Data) context.layout.classify(target.file()));
        } catch (FileBlocks.Failure failure) {
            throw contradiction(target, failure.refusal);
        } catch (FileFault fault) {
            throw new RefusalException(Result.Refused.of(ChunkScan.refusal(target.file(), fault)));
        }
    }

    private List<Target> targets(List<Task.Stored> scans, Wanted wanted) throws IOException {
        Scratch scratch = stores.scratch();
        List<Target> targets = new ArrayList<>();
        // A search holds one run of an index at a time, or a small part of it for a few keys.
        long searchBytes =
                wanted.side() == Side.SOURCE && wanted.hasFewKeys() ? SMALL_SEARCH_BYTES : context.budgetBytes / 2;
        new ReadAhead(scratch.readAhead().requests(), context.budgetBytes)
                .forEach(scans, _ -> searchBytes, scan -> targets(scan, wanted), (_, found) -> targets.addAll(found));
        return targets;
    }

    private List<Target> targets(Task.Stored scan, Wanted wanted) throws IOException {
        Map<Integer, BitSet> rowGroups = new HashMap<>();
        Consumer<KeyIndex.Place> found = place ->
                rowGroups.computeIfAbsent(place.serial(), _ -> new BitSet()).set(place.rowGroup());
        for (Ref run : wanted.hasKeys() ? scan.index() : List.<Ref>of()) {
            if (wanted.side() == Side.ARCHIVE) {
                ArchiveIndex.find(stores.scratch().open(run), wanted, found);
            } else {
                SourceIndex.find(stores.scratch(), stores.scratch().open(run), wanted, found);
            }
        }
        List<Target> targets = new ArrayList<>();
        if (rowGroups.isEmpty() && !wanted.hasBuckets()) {
            return targets;
        }
        List<FileRecord> records = FileRecord.read(stores.scratch().open(scan.summary()));
        if (!rowGroups.isEmpty() || records.stream().anyMatch(wanted::wantsBucketsOf)) {
            for (ScannedFile file : ScannedFile.of(context.job, stores, scan.page(), records)) {
                if (wanted.wantsBucketsOf(file.record())) {
                    targets.add(new Target(scan.page(), file, null));
                } else if (rowGroups.containsKey(file.record().serial())) {
                    targets.add(new Target(
                            scan.page(), file, rowGroups.get(file.record().serial())));
                }
            }
        }
        return targets;
    }

    private void requireSameSha256(Target target, InputReader.Fetched fetched) throws IOException {
        if (fetched.failure() != null) {
            throw contradiction(target, fetched.failure());
        }
        String before = requireNonNull(target.scanned().entry().sha256());
        String now = reader.checksum(fetched);
        if (!now.equals(before) && reader.stability(fetched, before, now) != InputReader.Stability.AS_BEFORE) {
            throw contradiction(target, InputReader.unstable(target.file()));
        }
    }

    /** Unless the file has merely changed, a failure also disowns the scan, so that the file counts as unread. */
    private static RefusalException contradiction(Target target, Refusal failure) {
        return new RefusalException(
                failure.code() == Code.FILE_CHANGED
                        ? Result.Refused.finding(failure)
                        : new Result.Lost(List.of(target.page()), failure));
    }
}
