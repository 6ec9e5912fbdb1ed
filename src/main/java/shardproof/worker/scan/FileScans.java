package shardproof.worker.scan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.format.FileFault;
import shardproof.format.Flaw;
import shardproof.input.Split;
import shardproof.job.FileRole;
import shardproof.job.ShardRule;
import shardproof.job.Staging;
import shardproof.manifest.FileEntry;
import shardproof.reconcile.BlockChecksums;
import shardproof.reconcile.FileRecord;
import shardproof.reconcile.KeyIndex;
import shardproof.reconcile.LeftOutRows;
import shardproof.reconcile.Summary;
import shardproof.scan.RowScanner;
import shardproof.store.StoreAccessException;
import shardproof.store.StoredFile;
import shardproof.worker.read.FileBlocks;
import shardproof.worker.read.FileParser;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.ReadAhead;

/** Reads the files of one scan, each whole, into its summary and key index. It parses only confirmed bytes. */
final class FileScans {
    private final TaskContext context;
    private final InputReader reader;
    private final Summary summary;
    private final KeyIndex index;
    private final @Nullable TenantDigests tenants;
    private final ScanFaults faults;
    private int nextSerial;

    /** A file that is read in blocks has failed or changed, and some of its rows are in the sums. */
    static final class BadRead extends RuntimeException {
        final transient Refusal refusal;

        BadRead(Refusal refusal) {
            this.refusal = refusal;
        }
    }

    /**
     * @param known what is known of the files, in order; it lacks some if the scan has stopped short
     * @param files how many of the first files have had their turn
     */
    record Reached(List<ScannedFile> known, int files) {}

    FileScans(
            TaskContext context,
            InputReader reader,
            Summary summary,
            KeyIndex index,
            @Nullable TenantDigests tenants,
            ScanFaults faults) {
        this.tenants = tenants;
        this.context = context;
        this.reader = reader;
        this.summary = summary;
        this.index = index;
        this.faults = faults;
    }

    /**
     * Reads one of so many {@code parts} of the chunk, from the file number {@code begun} on. The last part also does all
     * that the others have left out. Files that are inherited or skipped are not read.
     */
    Reached scan(List<Split> splits, Map<StoredFile, ScannedFile> inherited, SkippedFiles skipped, int begun, int parts)
            throws IOException {
        nextSerial = inherited.values().stream()
                .mapToInt(file -> file.record().serial() + 1)
                .max()
                .orElse(0);
        ScannedFile[] done = new ScannedFile[splits.size()];
        NavigableMap<Integer, FileRole.Data> toRead = new TreeMap<>();
        List<Integer> unread = new ArrayList<>();
        Map<Integer, FileRole> toExamine = new TreeMap<>();
        for (int number = 0; number < splits.size(); number++) {
            Split split = splits.get(number);
            ScannedFile known = inherited.isEmpty() ? null : inherited.get(split.identity());
            if (known != null) {
                done[number] = known;
                continue;
            }
            FileRole role = Staging.unlessStaged(
                    split.file().path(), context.inputOf(split).roleOf(split));
            if (role instanceof FileRole.Data data) {
                done[number] = skipped.asIfRead(split.identity(), data, context.job, nextSerial);
                if (done[number] == null) {
                    toRead.put(number, data);
                } else {
                    unread.add(number);
                    nextSerial++;
                }
            } else {
                toExamine.put(number, role);
            }
        }
        int end = endOfPart(splits, toRead.tailMap(begun).keySet(), parts);
        boolean last = end == splits.size();
        if (last && !toExamine.isEmpty()) {
            ReadAhead.forPath(splits.getFirst().file().path())
                    .within(context.budgetBytes / 2)
                    .forEach(
                            List.copyOf(toExamine.entrySet()),
                            each -> splits.get(each.getKey()).file().size(),
                            each -> Optional.ofNullable(
                                    examine(splits.get(each.getKey()).file(), each.getValue())),
                            (each, fault) ->
                                    done[each.getKey()] = withoutRows(splits.get(each.getKey()), fault.orElse(null)));
        }
        try (FileParser parser = new FileParser(context, null)) {
            reader.forEachConfirmedWhileStaying(
                    List.copyOf((last ? toRead : toRead.subMap(begun, end)).entrySet()),
                    each -> splits.get(each.getKey()).file(),
                    faults.findings,
                    (each, fetched) -> done[each.getKey()] = fetched.failure() != null
                            ? withoutRows(splits.get(each.getKey()), fetched.failure())
                            : read(splits.get(each.getKey()), fetched, each.getValue(), parser));
        }
        if (Arrays.asList(done).contains(null)) {
            // The scan's result vouches for the terms on which files were skipped, so only its last part skips any.
            unread.forEach(number -> done[number] = null);
        }
        return new Reached(
                Arrays.stream(done).filter(Objects::nonNull).toList(),
                toRead.tailMap(begun).keySet().stream()
                        .filter(number -> done[number] == null)
                        .findFirst()
                        .orElse(splits.size()));
    }

    /** The number of the first file of the next part, or that of all files. A part has at least one. */
    private static int endOfPart(List<Split> splits, Set<Integer> ahead, int parts) {
        long bytesLeft = splits.stream().mapToLong(split -> split.file().size()).sum() / parts;
        for (int number : ahead) {
            if (bytesLeft < 0) {
                return number;
            }
            bytesLeft -= splits.get(number).file().size();
        }
        return splits.size();
    }

    /** The fault of a file that is not to be parsed, if it has one. */
    private @Nullable Refusal examine(StoredFile file, FileRole role) throws StoreAccessException {
        try {
            return switch (role) {
                case FileRole.Faulty faulty -> faulty.refusal(file.path());
                case FileRole.Skipped _ -> examineSkipped(file);
                case FileRole.PassedOver(int owner)
                when owner != FileRole.ARCHIVE && file.size() > 0 ->
                    examineSkipped(file) == null
                            ? null
                            : Refusal.at(
                                    Code.SKIP_HOLDS_ROWS,
                                    file.path(),
                                    "is named like a marker, but holds Parquet rows; rename it");
                default -> null;
            };
        } catch (StoreAccessException e) {
            throw e;
        } catch (IOException e) {
            return InputReader.unreadable(file.path(), e);
        }
    }

    /** A file is passed over only if two reads allow it. */
    private @Nullable Refusal examineSkipped(StoredFile file) throws IOException {
        Refusal fault = context.layout.examineSkipped(file, context.store);
        if (fault != null) {
            return fault;
        }
        context.store.uncache(file);
        return context.layout.examineSkipped(file, context.store);
    }

    private ScannedFile withoutRows(Split split, @Nullable Refusal fault) {
        if (fault != null) {
            faults.note(fault, fault.code() != Code.FILE_UNREADABLE && fault.code() != Code.FILE_UNSTABLE);
        }
        return new ScannedFile(FileEntry.unread(split.identity()), FileRecord.withoutRows(nextSerial++, fault == null));
    }

    private ScannedFile read(Split split, InputReader.Fetched fetched, FileRole.Data role, FileParser parser)
            throws IOException {
        StoredFile file = split.identity();
        String sha256 = fetched.sha256();
        int serial = nextSerial++;
        summary.beginFile(file.size(), context.job.mapSha256() != null);
        RowScanner.Result result;
        try {
            result = parser.parse(split, role, fetched, (thread, batch) -> {
                summary.add(batch);
                index.add(thread, serial, batch);
                if (tenants != null) {
                    tenants.add(batch, false);
                }
            });
        } catch (FileBlocks.Failure failure) {
            throw new BadRead(failure.refusal);
        } catch (FileFault fault) {
            faults.findings.read(file, sha256);
            faults.note(ChunkScan.refusal(file, fault), fault.liesInFile());
            // Its checksum is kept, since another job may have read other bytes.
            return new ScannedFile(
                    new FileEntry(file, sha256, 0, FileEntry.ANY_SHARD),
                    summary.endFile(serial, false, BlockChecksums.NONE, null));
        }
        boolean sound =
                result.unmapped().isEmpty() || (role.owner() == FileRole.ARCHIVE && context.job.ignoresUnmapped());
        FileRecord record = summary.endFile(serial, sound, fetched.blockChecksums(), deferredFault(file, role, result))
                .with(LeftOutRows.of(result))
                .withWarnings(Flaw.withPath(result.warnings(), file.path(), role, context.job));
        faults.findings.read(file, sha256);
        faults.noteUnmapped(file, sound ? Map.of() : result.unmapped());
        int shard = record.shards().size() == 1 ? record.shards().getFirst() : FileEntry.ANY_SHARD;
        long outside = result.outsideRows();
        long compared = result.rows() - outside - result.unmappedRows();
        String key = role.owner() == FileRole.ARCHIVE ? fetched.encryptionKey() : null;
        faults.findings.expires(role.owner() == FileRole.ARCHIVE ? fetched.expires() : null);
        return new ScannedFile(new FileEntry(file, sha256, compared, shard, outside, key), record);
    }

    /** Whether rows were left out by their stored values, although their folder would have them compared. */
    private boolean hidesRows(FileRole.Data role, RowScanner.Result result) throws IOException {
        if (result.outsideRows() > 0 && role.liesInRangeOf(context.job)) {
            return true;
        }
        return result.unmappedRows() > 0 && namesMappedValue(role, context);
    }

    static boolean namesMappedValue(FileRole.Data role, TaskContext context) throws IOException {
        ShardRule rule = context.rule();
        return role.namedValues(context.job.shardColumn())
                .anyMatch(value -> rule.shardOf(value, 0, value.length) != ShardRule.UNPLACED);
    }

    private @Nullable Refusal deferredFault(StoredFile file, FileRole.Data role, RowScanner.Result result)
            throws IOException {
        if (role.owner() == FileRole.ARCHIVE && hidesRows(role, result)) {
            return Refusal.at(
                    Code.PATH_UNMATCHED,
                    file.path(),
                    "holds rows outside the job's range or shard map, but its folder's name puts them inside, and query engines go by that name. Move those rows to their own folder");
        }
        if (result.deferredFault() != null) {
            return ChunkScan.refusal(file, result.deferredFault());
        }
        return role.emptySegment()
                ? Refusal.at(
                        Code.READ_BACK,
                        file.path(),
                        "has an empty segment in its path, which query engines cannot open. Move it to a path without //")
                : null;
    }
}
