package shardproof.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.any.AnyReader;
import shardproof.input.Input;
import shardproof.input.RangedContent;
import shardproof.input.RowSource;
import shardproof.input.Split;
import shardproof.input.archive.ArchiveTable;
import shardproof.input.database.Database;
import shardproof.input.database.KeyLookup;
import shardproof.input.folder.FolderInput;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.SourceDatabase;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;

/**
 * One occurrence of a key in a file.
 *
 * @param row from 1; 0 in a database's table, whose rows have no order
 * @param values each column's canonical encoding, in the job's order
 */
record RowCopy(String side, String file, long row, List<byte[]> values) {
    private static final long MOST_HELD_BYTES = 256 << 20;
    private static final int MAX_COPIES_PER_FILE = 16;

    /**
     * The copies of a key in some files.
     *
     * @param omitted how many more there are. None of them differs in a column in which the {@code shown} agree.
     * @param outside by file, the key's rows outside the job's range, which are not among the copies
     */
    record Found(List<RowCopy> shown, long omitted, ListMultimap<String, Long> outside) {}

    /** Whether the copies differ in a column. */
    static boolean differ(List<RowCopy> copies, int column) {
        byte[] first = copies.getFirst().values().get(column);
        return copies.stream()
                .anyMatch(copy -> !Arrays.equals(first, copy.values().get(column)));
    }

    /**
     * Reads a key's rows from files. A database's table is read as it is now.
     *
     * @param compared by path, the files as the verdict's manifest names them
     * @throws IOException if one of those has changed since, so that nothing is said of other rows than the verdict's
     */
    static Found find(Job job, Map<String, String> key, Set<String> paths, Map<String, StoredFile> compared)
            throws IOException {
        var layout = new Layout(job);
        List<RowCopy> copies = new ArrayList<>();
        ListMultimap<String, Long> outside = LinkedListMultimap.create();
        Set<String> tables = new HashSet<>();
        var omitted = new AtomicLong();
        try (Store stores = Stores.open();
                var reader = new AnyReader(job.columns())) {
            Store store = stores.withProfiles(job.profiles());
            Input<?> folders = new FolderInput(layout, store::listing);
            ArchiveTable table = ArchiveTable.of(job, store).orElse(null);
            Map<String, List<Split>> inTable = table == null
                    ? Map.of()
                    : table
                            .select(split -> Optional.of(split)
                                    .filter(_ -> paths.contains(split.file().path())))
                            .stream()
                            .collect(groupingBy(split -> split.file().path()));
            for (String path : paths) {
                if (Stores.isDatabase(path)) {
                    if (tables.add(Layout.folderOf(path))) {
                        copies.addAll(inTable(job, layout.ownerOf(new StoredFile(path, 0, "", true)), key));
                    }
                    continue;
                }
                boolean ofTable = table != null && path.startsWith(layout.archiveRoot());
                Input<?> input = ofTable ? requireNonNull(table) : folders;
                Split split = (ofTable ? inTable.getOrDefault(path, List.of()) : list(store, path))
                        .stream()
                                .findFirst()
                                .orElseThrow(() -> new IOException(path + ": is gone since the verdict; run verify"));
                if (!split.identity().equals(compared.getOrDefault(path, split.identity()))) {
                    throw new IOException(path + ": has changed since the verdict; run verify");
                }
                StoredFile file = split.file();
                if (!(input.roleOf(split) instanceof FileRole.Data data)) {
                    throw new IOException(path + ": is no longer a data file of this job");
                }
                String side = data.owner() == FileRole.ARCHIVE ? "archive" : "source";
                int limit = copies.size() + MAX_COPIES_PER_FILE;
                try (Arena arena = Arena.ofConfined()) {
                    FileContent content = fetch(store, file, arena);
                    // Only the key's rows are converted, since one outside the job's range need not fit its types.
                    var rows = new KeyRows(job, key);
                    RowSource source = input.open(split, data, () -> content);
                    source.read(reader, ReadOptions.of(job, data.owner()), RowReader.RowGroups.ALL, rows, batch -> {
                        for (int row = 0; row < batch.size(); row++) {
                            List<byte[]> values = rows.values(batch, row);
                            long number = source.positionOf(rows.nextNumber() - 1) + 1;
                            if (copies.size() < limit || differsAnew(copies, values)) {
                                copies.add(new RowCopy(side, path, number, values));
                            } else {
                                omitted.incrementAndGet();
                            }
                        }
                    });
                    rows.outsideTheRange().forEach(number -> outside.put(path, source.positionOf(number - 1) + 1));
                } catch (FileFault fault) {
                    throw new IOException(path + ": " + fault.getMessage(), fault);
                }
            }
        }
        return new Found(copies, omitted.get(), outside);
    }

    private static List<RowCopy> inTable(Job job, int shard, Map<String, String> key) throws IOException {
        SourceDatabase source = requireNonNull(job.sources().get(shard).database());
        var rows = new KeyRows(job, key);
        List<RowCopy> copies = new ArrayList<>();
        try (var database = Database.of(source)) {
            KeyLookup.read(database, source.table(), key, job.columns(), ReadOptions.of(job, shard), rows, batch -> {
                for (int row = 0; row < batch.size(); row++) {
                    copies.add(new RowCopy("source", source.path(), 0, rows.values(batch, row)));
                }
            });
        } catch (FileFault fault) {
            throw new IOException(source.path() + ": " + fault.getMessage(), fault);
        }
        return copies;
    }

    /** Whether the row differs in a column in which all the copies agree. */
    private static boolean differsAnew(List<RowCopy> copies, List<byte[]> values) {
        List<byte[]> first = copies.getFirst().values();
        return IntStream.range(0, values.size())
                .anyMatch(column -> !Arrays.equals(first.get(column), values.get(column)) && !differ(copies, column));
    }

    private static List<Split> list(Store store, String path) throws IOException {
        List<Split> found = new ArrayList<>();
        String folder = path.substring(0, path.lastIndexOf('/') + 1);
        String justBefore = path.substring(0, path.offsetByCodePoints(path.length(), -1));
        store.listing().visit(folder, new PathRange(justBefore, path), file -> {
            if (file.path().equals(path)) {
                found.add(Split.of(file));
            }
            return found.isEmpty();
        });
        return found;
    }

    /** A file may be larger than the machine's memory. */
    private static FileContent fetch(Store store, StoredFile file, Arena arena) throws IOException {
        if (file.size() > MOST_HELD_BYTES) {
            return new RangedContent(store, file);
        }
        MemorySegment content = arena.allocate(file.size());
        store.read(file, content);
        return FileContent.of(content);
    }
}
